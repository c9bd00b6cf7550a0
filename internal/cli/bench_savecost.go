package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
)

func newBenchSaveCostCommand() *cobra.Command {
	var options bench.SaveCostOptions
	command := &cobra.Command{
		Use:   "save-cost",
		Short: "Measure the CPU time of a small save at the nodes and the mount",
		Long: `Let threads on one mount create, write, sync, close and rename files as fast as they can, each in
its own directory, at one site of three nodes.`,
		Example: "  roamfs bench save-cost --threads 16 --json",
	}
	command.Flags().IntSliceVar(&options.ThreadCounts, "threads", []int{1, 16, 64}, "number of threads in each phase")
	command.Flags().DurationVar(&options.Duration, "duration", 10*time.Second, "length of each phase")
	command.Flags().Int64Var(&options.FileBytes, "file-bytes", 4096, "size of each file")
	return completeFailureCommand(command, &options, &options.Seed, bench.Launcher.RunSaveCost)
}
