package cli

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// failureReport is the report of a scenario with requirements.
type failureReport interface {
	PrintTable(io.Writer) error
	GetError() error
}

// printReport also returns the report's error.
func printReport(command *cobra.Command, report failureReport) error {
	return errors.Join(printOutput(command, report, report.PrintTable), report.GetError())
}

// completeFailureCommand makes command run a scenario with options, whose seed is given too.
func completeFailureCommand[Options any, Report failureReport](
	command *cobra.Command, options *Options, seed *uint64, run func(bench.Launcher, context.Context, Options) (Report, error),
) *cobra.Command {
	command.Args = cobra.NoArgs
	command.Long += `

Every read is verified. The command fails if a promise is broken. A missed target, which depends
on the speed of the machine or on the size, is only reported.`
	command.RunE = runWithLauncher(func(command *cobra.Command, launcher bench.Launcher) error {
		report, err := run(launcher, command.Context(), *options)
		if err != nil {
			return err
		}
		return printReport(command, report)
	})
	command.Flags().Uint64Var(seed, "seed", 1, "seed of the files' sizes, content and access order")
	command.Flags().String("dir", "", "new directory for the simulations, which is kept (default: temporary directories)")
	addJSONFlag(command)
	return command
}

func newBenchPingPongCommand() *cobra.Command {
	var options bench.PingPongOptions
	command := &cobra.Command{
		Use:   "ping-pong",
		Short: "Measure migration while two sites read and write the same files",
		Long: `Let vancouver and tokyo read and write the same files over 1 Gbit/s, at once and in turns. Each
turn length has its own share of the files and the rate, and all run concurrently. Placement
settles for two of the longest turns and is measured for two more. The site that owns a share
then stops, until the other owns all of it. The policy on-access is measured for comparison.`,
		Example: `  roamfs bench ping-pong --json
  roamfs bench ping-pong --turns 30s --policies demand`,
	}
	flags := command.Flags()
	flags.IntVar(&options.FileCount, "files", 50_000, "number of files, of 15 KiB on average")
	flags.Float64Var(&options.Rate, "rate", 2000, "operations per second of a site in its turn, of which a fifth are saves")
	flags.DurationSliceVar(&options.Turns, "turns", []time.Duration{0, time.Second, 10 * time.Second, 30 * time.Second, time.Minute},
		"lengths of a turn; 0s means at once")
	flags.StringSliceVar(&options.Policies, "policies", []string{cluster.PlacementByDemand, cluster.PlacementOnAccess}, "placement policies to run")
	return completeFailureCommand(command, &options, &options.Seed, bench.Launcher.RunPingPong)
}

func newBenchPointerStormCommand() *cobra.Command {
	var options bench.PointerStormOptions
	command := &cobra.Command{
		Use:   "pointer-storm",
		Short: "Measure the repair of stale pointers after a partition",
		Long: `Move files from tokyo to vancouver, cut tokyo off, and move them on one to three more times.
Then heal while tokyo reads them, and while tokyo and london read and save other files. The
pointers are audited from tokyo's stored state before and after.`,
		Example: "  roamfs bench pointer-storm --json",
	}
	command.Flags().IntVar(&options.FileCount, "pointers", 200_000, "number of files that move")
	command.Flags().Float64Var(&options.Rate, "rate", 2000, "reads per second of the moved files")
	command.Flags().Float64Var(&options.UnrelatedRate, "unrelated-rate", 1000, "operations per second of each site on other files, of which a fifth are saves")
	return completeFailureCommand(command, &options, &options.Seed, bench.Launcher.RunPointerStorm)
}

func newBenchSplitOwnershipCommand() *cobra.Command {
	var options bench.SplitOwnershipOptions
	command := &cobra.Command{
		Use:   "split-ownership",
		Short: "Cut handoffs in flight, and audit their owners",
		Long: `Cut handoffs from vancouver to tokyo, write and read every file from both sides, and audit the
stored state during the cut and after the heal. In the rounds "link" and "site" the handoffs are
spread over all steps, and one link or all links of tokyo fail. "sources" is "site" with handoffs
from five sites to tokyo, and "destinations" with handoffs from tokyo to five sites. Each other
round first holds them at the step that it is named for. A source admits only a thirteenth of its
handoffs to the last three steps, so those rounds start 17 times as many.`,
		Example: `  roamfs bench split-ownership --json
  roamfs bench split-ownership --rounds link,site`,
	}
	command.Flags().IntVar(&options.HandoffCount, "handoffs", 3000, "least number of handoffs that the cut hits")
	command.Flags().StringSliceVar(&options.Rounds, "rounds", bench.ListSplitRounds(), "rounds to run")
	return completeFailureCommand(command, &options, &options.Seed, bench.Launcher.RunSplitOwnership)
}
