package cli

import (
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
