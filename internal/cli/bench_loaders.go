package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
)

func newBenchLoadersCommand() *cobra.Command {
	return newSuiteCommand("loaders", "Measure the handover of programs with other access patterns",
		`Write a tree at vancouver and load it there. Then load it at tokyo, and on a second machine there, verifying
every byte. Each loader has one thread, and runs through mounts and through Go clients.

  headers    1,000 of 8,000 small files in random order, as a compiler reads them
  records    2,000 random pages of 4 KiB in two files of 100 MiB, as a database reads them
  caches     the header, the index at the end and an eighth of each of 96 frames of 3 MiB`,
		bench.ListLoaderNames(), bench.Launcher.RunLoaders)
}

func newBenchPlaybackCommand() *cobra.Command {
	var options bench.PlaybackOptions
	command := &cobra.Command{
		Use:   "playback",
		Short: "Play clips of another site at 24 frames/s",
		Long: `Write clips at vancouver, as numbered files and as one file, and play each once at tokyo: alone, while
another mount there reads as much as the link carries, and from the moment when a node there is paused.
The player reads on one thread, and starts to show frames when it has one second of them.`,
		Example: "  roamfs bench playback --sites 2 --frame-bytes 3000000",
		Args:    cobra.NoArgs,
		RunE: runWithLauncher(func(command *cobra.Command, launcher bench.Launcher) error {
			report, err := launcher.RunPlayback(command.Context(), options)
			if err != nil {
				return err
			}
			return printOutput(command, report, report.PrintTable)
		}),
	}
	addLinkFlags(command, &options.ShotOptions)
	command.Flags().Int64Var(&options.FrameBytes, "frame-bytes", 3_000_000, "length of a frame")
	command.Flags().DurationVar(&options.Duration, "duration", 6*time.Second, "length of each clip")
	addJSONFlag(command)
	return command
}

func newBenchLaunchCommand() *cobra.Command {
	var options bench.LaunchOptions
	command := &cobra.Command{
		Use:   "launch",
		Short: "Measure what it costs a site's nodes when a farm loads one scene",
		Long: `Write 3,000 files of 16 KiB and 16 of 8 MiB at vancouver. Go clients at tokyo, each with its own sockets and
four threads, then read them all at the same time. As many new clients repeat that from the site's cache.`,
		Example: "  roamfs bench launch --sites 2 --clients 32",
		Args:    cobra.NoArgs,
		RunE: runWithLauncher(func(command *cobra.Command, launcher bench.Launcher) error {
			report, err := launcher.RunLaunch(command.Context(), options)
			if err != nil {
				return err
			}
			return printOutput(command, report, report.PrintTable)
		}),
	}
	addLinkFlags(command, &options.ShotOptions)
	command.Flags().IntVar(&options.ClientCount, "clients", 64, "number of clients")
	command.Flags().Uint32Var(&options.NodeCount, "nodes", 8, "number of nodes at tokyo")
	command.AddCommand(newBenchLaunchRunCommand(), newBenchLaunchJobCommand(), newBenchLaunchReportCommand())
	command.Flags().Float64Var(&options.Scale, "scale", 1, "factor for the number of files")
	addJSONFlag(command)
	return command
}
