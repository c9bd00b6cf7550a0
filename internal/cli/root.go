// Package cli implements the commands of the roamfs program, one file per command or group of commands.
//
// A command writes its result to standard output and its progress to standard error, and returns
// an error instead of exiting. Every command has an example. The first SIGINT or SIGTERM cancels
// the command's context; the second ends the process.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/base/simhook"
	"github.com/guhl-pictures/roamfs/internal/mount/watchdog"
)

// Run executes the command line, given without the program name, and returns the exit status.
func Run(arguments []string) int {
	watchdog.RunIfRequested()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	if err := simhook.FollowFiles(); err != nil {
		fmt.Fprintf(os.Stderr, "roamfs: %v\n", err)
		return 1
	}
	root := newRootCommand()
	root.SetArgs(translateMountHelperCall(arguments))
	if command, err := root.ExecuteContextC(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", command.CommandPath(), err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "roamfs",
		Short: "A shared file system for many sites whose files move to the site that uses them",
		Example: `  roamfs demo
  roamfs sim up --detach`,
		Version:       getVersionInfo().Version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(addHelpHint)
	root.SetVersionTemplate(getVersionInfo().String() + "\n")
	root.AddCommand(
		newInitCommand(),
		newCertCommand(),
		newNodeCommand(),
		newMountCommand(),
		newExitReportCommand(),
		newWhereCommand(),
		newMoveCommand(),
		newHoldCommand(),
		newRemoveCommand(),
		newChangeModeCommand(),
		newChangeOwnerCommand(),
		newPrefetchCommand(),
		newSealCommand(),
		newProtectCommand(),
		newUnsealCommand(),
		newRestoreCommand(),
		newTrashCommand(),
		newUsageCommand(),
		newQuotaCommand(),
		newGenerationCommand(),
		newSiteCommand(),
		newStatusCommand(),
		newClientsCommand(),
		newLocksCommand(),
		newTopCommand(),
		newAuditCommand(),
		newEvictCommand(),
		newUpgradeCommand(),
		newDashboardCommand(),
		newFsckCommand(),
		newSimCommand(),
		newDemoCommand(),
		newBenchCommand(),
		newVersionCommand(),
	)
	explainArgumentErrors(root)
	return root
}

// newGroupCommand returns a command that only holds subcommands. Unlike a cobra command without
// RunE, it fails on a missing or unknown subcommand.
func newGroupCommand(name, summary, example string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:     name,
		Short:   summary,
		Example: example,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return fmt.Errorf("a subcommand is required\n\n%s", command.UsageString())
		},
	}
	group.AddCommand(subcommands...)
	return group
}
