package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
)

func newBenchSharedDirectoryCommand() *cobra.Command {
	var options bench.SharedDirectoryOptions
	command := &cobra.Command{
		Use:   "shared-directory",
		Short: "Measure creates by many clients in one directory that others read",
		Long: `Let separate clients at vancouver create small files in one directory as fast as they can, first
alone and then beside readers, a quarter of which are at tokyo. Each reader looks up a missing name
and reads a file that was just saved 20 times a second, and lists the directory every 10 s.`,
		Example: "  roamfs bench shared-directory --json",
	}
	command.Flags().IntVar(&options.WriterCount, "writers", 500, "number of clients that create files")
	command.Flags().IntVar(&options.ReaderCount, "readers", 100, "number of clients that read")
	command.Flags().DurationVar(&options.Duration, "duration", 10*time.Second, "length of each phase")
	return completeFailureCommand(command, &options, &options.Seed, bench.Launcher.RunSharedDirectory)
}

func newTwoSiteOptions() bench.ShotOptions {
	return bench.ShotOptions{SiteCount: 2, Link: wan.Shape{RTT: 150 * time.Millisecond, Mbit: sim.DefaultMbit}}
}

func newBenchNodeKillCommand() *cobra.Command {
	options := newTwoSiteOptions()
	command := &cobra.Command{
		Use:   "node-kill",
		Short: "Measure the longest stall when a node is killed at peak load",
		Long: `Save small and large files on one mount and read a shot on another, as fast as possible, and kill
one of the site's nodes meanwhile. Each node is killed once.`,
		Example: "  roamfs bench node-kill --json",
	}
	command.Flags().IntVar(&options.FileCount, "files", 5000, "number of files in the shot that is read")
	command.Flags().DurationVar(&options.Duration, "duration", 6*time.Second, "length of the load around each kill")
	return completeFailureCommand(command, &options, &options.Seed, bench.Launcher.RunNodeKill)
}

func newBenchInterferenceCommand() *cobra.Command {
	options := newTwoSiteOptions()
	command := &cobra.Command{
		Use:   "move-interference",
		Short: "Measure how a move that fills the link delays other work",
		Long: `Let an artist at each end of the link read and save local files, and let tokyo read small files of
vancouver that it cannot have cached. Compare an idle link with the move of a shot to tokyo. The
simulated sites share one disk, so the artist at vancouver also waits for the writes of tokyo.`,
		Example: "  roamfs bench move-interference --json",
	}
	command.Flags().IntVar(&options.FileCount, "files", 10_000, "number of files in the shot that moves, besides two of 64 MiB")
	command.Flags().DurationVar(&options.Duration, "duration", 10*time.Second, "length of the idle phase")
	command.Flags().Float64Var(&options.Link.Mbit, "mbit", options.Link.Mbit, "bandwidth of the link in Mbit/s")
	return completeFailureCommand(command, &options, &options.Seed, bench.Launcher.RunInterference)
}
