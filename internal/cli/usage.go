package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

func newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "usage PATH",
		Short: "Show the bytes and files below a directory, by the site that owns them",
		Long: `Show the sum of the saved sizes of the files below PATH, their number, and its quota. The nodes keep
these totals, so the command reads no directory. You must be able to list PATH.

If a site does not answer, the command prints the totals of the others and exits with 1.`,
		Example: "  roamfs usage /studio/shows/alab",
		Args:    cobra.ExactArgs(1),
		RunE:    printUsage,
	}
	addJSONFlag(command)
	return command
}

func printUsage(command *cobra.Command, arguments []string) error {
	usage, err := control.GetUsage.Invoke(command.Context(), arguments[0], struct{}{}, nil)
	if err == nil {
		err = printTableOrJSON(command, usage, writeUsageRows)
	}
	if err != nil || usage.IsComplete {
		return err
	}
	var causes []string
	for _, site := range slices.Sorted(maps.Keys(usage.Failures)) {
		causes = append(causes, site+", because "+usage.Failures[site])
	}
	return fmt.Errorf("the totals may lack files of %s", strings.Join(causes, "; of "))
}

func writeUsageRows(table io.Writer, usage control.TreeUsage) {
	writeRow := func(name string, byteCount, fileCount, directoryCount uint64) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", name, humanize.IBytes(byteCount), humanize.Comma(int64(fileCount)), humanize.Comma(int64(directoryCount)))
	}
	fmt.Fprintln(table, "SITE\tSIZE\tFILES\tDIRECTORIES")
	sites := slices.AppendSeq(slices.Collect(maps.Keys(usage.FilesBySite)), maps.Keys(usage.DirectoriesBySite))
	slices.Sort(sites)
	for _, site := range slices.Compact(sites) {
		writeRow(site, usage.BytesBySite[site], usage.FilesBySite[site], usage.DirectoriesBySite[site])
	}
	writeRow("total", usage.ByteCount, usage.FileCount, usage.DirectoryCount)
	if usage.Quota != nil {
		fmt.Fprintf(table, "The quota is %s.\n", formatQuota(*usage.Quota))
	}
	fmt.Fprintf(table, "Changes of the last %.1f s may be missing.\n", usage.AgeSeconds)
}

func formatQuota(quota control.Quota) string {
	var limits []string
	if quota.ByteLimit != 0 {
		limits = append(limits, humanize.IBytes(quota.ByteLimit))
	}
	if quota.FileLimit != 0 {
		limits = append(limits, humanize.Comma(int64(quota.FileLimit))+" files and directories")
	}
	return strings.Join(limits, ", and ")
}

func newQuotaCommand() *cobra.Command {
	return newGroupCommand("quota", "Limit the bytes and files below a directory", `  roamfs quota set /studio/shows/alab --bytes 10TiB
  roamfs quota clear /studio/shows/alab`, newQuotaSetCommand(), newQuotaClearCommand())
}

func newQuotaSetCommand() *cobra.Command {
	var quota control.Quota
	var size string
	command := &cobra.Command{
		Use:   "set PATH [--bytes SIZE] [--files N]",
		Short: "Replace the quota of a directory",
		Long: `Replace the quota of the directory PATH. A few seconds after its tree has reached a limit, creating a
name in it gives EDQUOT, and at the limit of bytes so does saving a file that has grown. "roamfs usage"
shows the quota. You must be root, on a mount without root squash.`,
		Example: "  roamfs quota set /studio/shows/alab --bytes 10TiB --files 5000000",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			flags := command.Flags()
			if flags.Changed("bytes") {
				quota.ByteLimit, err = humanize.ParseBytes(size)
			}
			switch {
			case err != nil:
				return fmt.Errorf("--bytes %q is not a size such as 500GB or 10TiB", size)
			case !flags.Changed("bytes") && !flags.Changed("files"):
				return errors.New("at least one of --bytes SIZE and --files N is required")
			case flags.Changed("bytes") && quota.ByteLimit == 0, flags.Changed("files") && quota.FileLimit == 0:
				return errors.New(`a limit must be at least 1; "roamfs quota clear" removes the quota`)
			case max(quota.ByteLimit, quota.FileLimit) > math.MaxInt64:
				return fmt.Errorf("a limit must be at most %d", math.MaxInt64)
			}
			return invokeWithProgress(command, control.SetQuota, arguments[0], quota, "has a quota of "+formatQuota(quota))
		},
	}
	command.Flags().StringVar(&size, "bytes", "", "limit of the files' `size`, such as 10TiB")
	command.Flags().Uint64Var(&quota.FileLimit, "files", 0, "limit of the `number` of files and directories")
	addJSONFlag(command)
	return command
}

func newQuotaClearCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "clear PATH",
		Short:   "Remove the quota of a directory",
		Example: "  roamfs quota clear /studio/shows/alab",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return invokeWithProgress(command, control.SetQuota, arguments[0], control.Quota{}, "has no quota")
		},
	}
	addJSONFlag(command)
	return command
}
