package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

func newUpgradeCommand() *cobra.Command {
	return newGroupCommand("upgrade", "Show the versions of nodes and mounts, or start to use a new format",
		"  roamfs upgrade status /mnt/show\n  roamfs upgrade finalize --cert admin.pem", newUpgradeStatusCommand(), newUpgradeFinalizeCommand())
}

func newUpgradeStatusCommand() *cobra.Command {
	var options adminOptions
	command := &cobra.Command{
		Use:   "status [PATH]",
		Short: "Show the active format, the version of each node, and what keeps an upgrade from being finalized",
		Long: `Show the cluster as the mount that contains PATH sees it. With --cert instead of PATH, ask each
site directly. The command fails only if no site answers.`,
		Example: `  roamfs upgrade status /mnt/show
  roamfs upgrade status --cluster cluster.toml --cert admin.pem --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.runWithClient(command, arguments, func(client *admin.Client) (err error) {
				status := client.GetUpgradeStatus(command.Context())
				if status.ActiveFormat == 0 {
					err = errors.New("no site answers")
				}
				return errors.Join(err, printTableOrJSON(command, status, writeUpgradeStatus))
			})
		},
	}
	options.addFlags(command)
	addJSONFlag(command)
	return command
}

func newUpgradeFinalizeCommand() *cobra.Command {
	var options adminOptions
	command := &cobra.Command{
		Use:   "finalize --cert FILE",
		Short: "Start to use the new format, after which older programs are refused",
		Long: `Activate this program's format at all sites, while the cluster runs. Every node must answer, and all nodes and
connected mounts must run the new version. Otherwise the command names them and changes nothing. Once it has
passed that check, no node can go back. After a failure or an interruption, repeat the command.`,
		Example: "  roamfs upgrade finalize --cluster cluster.toml --cert admin.pem",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.runWithCertificate(pki.RoleAdmin, func(client *admin.Client) error {
				status, err := client.FinalizeUpgrade(command.Context(), func(description string) { fmt.Fprintln(command.ErrOrStderr(), description) })
				if err != nil && !hasJSONFlag(command) {
					return err
				}
				return errors.Join(err, printTableOrJSON(command, status, writeUpgradeSummary))
			})
		},
	}
	options.addFlags(command)
	markFlagsRequired(command, "cert")
	addJSONFlag(command)
	return command
}

func writeUpgradeStatus(table io.Writer, status *admin.UpgradeStatus) {
	fmt.Fprintln(table, "NODE\tVERSION\tKNOWS FORMAT\tUSES FORMAT")
	for _, site := range status.Sites {
		for _, node := range site.Nodes {
			if node.Error != "" {
				fmt.Fprintf(table, "%s\tdown\t-\t-\n", node.Name)
			} else {
				fmt.Fprintf(table, "%s\t%s\t%d\t%d\n", node.Name, node.Program, node.LatestFormat, node.ActiveFormat)
			}
		}
	}
	fmt.Fprintln(table)
	writeUpgradeSummary(table, status)
}

func writeUpgradeSummary(output io.Writer, status *admin.UpgradeStatus) {
	switch {
	case status.IsFinalized:
		fmt.Fprintf(output, "Format %d is active at all sites.\n", status.ActiveFormat)
	case status.ActiveFormat == 0 || status.ActiveFormat == status.TargetFormat:
		fmt.Fprintln(output, "The format of some sites is unknown:")
	case status.CanGoBack:
		fmt.Fprintf(output, "Format %d is active, and nodes can go back. \"roamfs upgrade finalize\" activates format %d.\n", status.ActiveFormat, status.TargetFormat)
	default:
		fmt.Fprintf(output, "The change from format %d to %d has begun, and nodes cannot go back. Repeat \"roamfs upgrade finalize\".\n", status.ActiveFormat, status.TargetFormat)
	}
	for _, obstacle := range status.Obstacles {
		fmt.Fprintf(output, "  %s\n", obstacle)
	}
}

// formatNodeVersion is a cell of the output of "status".
func formatNodeVersion(version admin.NodeVersion) string {
	switch {
	case version.LatestFormat == 0:
		return "-"
	case version.LatestFormat > version.ActiveFormat:
		return fmt.Sprintf("%s, format %d of %d", version.Program, version.ActiveFormat, version.LatestFormat)
	default:
		return fmt.Sprintf("%s, format %d", version.Program, version.ActiveFormat)
	}
}
