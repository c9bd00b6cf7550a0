package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
)

func newBenchSealCommand() *cobra.Command {
	var options bench.SealOptions
	command := &cobra.Command{
		Use:   "seal",
		Short: "Measure sealing, copying and unsealing a tree, and the return of its space",
		Long: `Write a tree at vancouver, take a snapshot of it from each site, and seal it. At tokyo, walk it
while it is cold, read its copy during a partition, and unseal it. Then remove the snapshots and
the tree, and wait until the nodes store only the extents that are still needed.`,
		Example: "  roamfs bench seal --json",
	}
	command.Flags().IntVar(&options.FileCount, "files", 100_000, "number of files, of which one in 20 has an extent")
	return completeFailureCommand(command, &options, &options.Seed, bench.Launcher.RunSeal)
}

func newBenchProtectCommand() *cobra.Command {
	var options bench.ProtectOptions
	command := &cobra.Command{
		Use:   "protect",
		Short: "Measure what scheduled snapshots cost saves, and the recovery point that they reach",
		Long: `Write a tree at vancouver, and save a hundredth of its files from 16 threads without a pause. Do that
three times for one interval without a policy, and for one in which the cluster takes a snapshot, copies
it to tokyo, and removes the previous one.`,
		Example: "  roamfs bench protect --every 10s --json",
	}
	command.Flags().IntVar(&options.FileCount, "files", 100_000, "number of files, of which one in 20 has an extent")
	command.Flags().DurationVar(&options.Interval, "every", time.Minute, "interval of the policy, at least 10s")
	return completeFailureCommand(command, &options, &options.Seed, bench.Launcher.RunProtect)
}
