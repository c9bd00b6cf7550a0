package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/fsck"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const fsckProgressInterval = 2 * time.Second

func newFsckCommand() *cobra.Command {
	var options adminOptions
	var auditOptions fsck.Options
	var isRepair bool
	command := &cobra.Command{
		Use:   "fsck PATH",
		Short: "Audit ownership, names, replicas and checksums from the stored state",
		Long: `Audit the whole cluster of the mount that contains PATH, while it runs. With --cert instead of
PATH, ask each site directly, which also works while the sites are cut off from each other.

The command fails if it finds damage or cannot reach a site or shard. Fragments in transfer and
missing replicas are reported, but are not damage: the cluster resolves both by itself.

--repair copies each replica of a shard again whose rows differ from those of the others.
After "site remove", it first lists what was lost and frees those names. It gives what has
survived below a lost directory a path again. It prints each path before it changes it, with --json
to standard error. It may be repeated, and needs all remaining sites.`,
		Example: `  roamfs fsck /mnt/show
  roamfs fsck /mnt/show --repair
  roamfs fsck --cluster cluster.toml --cert admin.pem --skip-data --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			lastReport := time.Now()
			auditOptions.ReportProgress = func(finishedShardCount, shardCount, fragmentCount int) {
				if time.Since(lastReport) >= fsckProgressInterval {
					lastReport = time.Now()
					fmt.Fprintf(command.ErrOrStderr(), "Scanned %d of %d shards, %d fragments\n", finishedShardCount, shardCount, fragmentCount)
				}
			}
			return options.runWithClient(command, arguments, func(client *admin.Client) error {
				var repair *fsck.RepairReport
				var err error
				if output := command.OutOrStdout(); isRepair {
					if hasJSONFlag(command) {
						output = command.ErrOrStderr()
					}
					if repair, err = fsck.Repair(command.Context(), client, &pb.Credentials{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())}, output); err != nil {
						return err
					}
				}
				report, err := fsck.Run(command.Context(), client, auditOptions)
				if err != nil {
					return err
				}
				report.Repair = repair
				return errors.Join(printTableOrJSON(command, report, writeFsckReport), report.GetError())
			})
		},
	}
	options.addFlags(command)
	command.Flags().BoolVar(&auditOptions.SkipData, "skip-data", false, "check that the replicas of file data exist, without reading them")
	command.Flags().BoolVar(&isRepair, "repair", false, `replace diverged replicas; after "site remove", list what was lost and free those names`)
	addJSONFlag(command)
	return command
}

func writeFsckReport(table io.Writer, report *fsck.Report) {
	fmt.Fprintf(table, "fragments\t%d\nextents\t%d\nin transfer\t%d\nunder-replicated\t%d\n",
		report.Fragments, report.Extents, report.InTransfer, report.UnderReplicated)
	fmt.Fprintf(table, "multiple owners\t%d\nno owner\t%d\ndangling entries\t%d\ncorrupt\t%d\n",
		report.MultipleOwners, report.NoOwner, report.DanglingEntries, report.Corrupt)
	if report.IncompleteFiles > 0 {
		fmt.Fprintf(table, "incomplete files\t%d\n", report.IncompleteFiles)
	}
	if report.SealedTrees > 0 {
		fmt.Fprintf(table, "sealed trees\t%d\n", report.SealedTrees)
	}
	for _, description := range report.Unreachable {
		fmt.Fprintln(table, "not audited:", description)
	}
	for _, detail := range slices.Concat(report.Details, report.RackViolations, report.DiskProblems) {
		fmt.Fprintln(table, detail)
	}
}
