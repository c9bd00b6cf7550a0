package cli

import (
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
)

func newBenchCommand() *cobra.Command {
	return newGroupCommand("bench", "Measure a scenario on a new simulated cluster", "  roamfs bench handover --json",
		newBenchHandoverCommand(),
		newBenchShapesCommand(),
		newBenchLoadersCommand(),
		newBenchPlaybackCommand(),
		newBenchLaunchCommand(),
		newBenchToolsCommand(),
		newBenchTakeoverCommand(),
		newBenchLargeDirectoryCommand(),
		newBenchPublishCommand(),
		newBenchOpensCommand(),
		newBenchPromisesCommand(),
		newBenchPeakFaultsCommand(),
		newBenchFarmCommand(),
		newBenchPingPongCommand(),
		newBenchPointerStormCommand(),
		newBenchSplitOwnershipCommand(),
		newBenchSharedDirectoryCommand(),
		newBenchSaveCostCommand(),
		newBenchMovesCommand(),
		newBenchNodeKillCommand(),
		newBenchInterferenceCommand(),
		newBenchSealCommand(),
		newBenchProtectCommand(),
		newBenchRegressionCommand(),
		newBenchTrialCommand(),
	)
}

func newBenchHandoverCommand() *cobra.Command {
	options := bench.HandoverOptions{ShotOptions: bench.ShotOptions{FileCount: 5000, Duration: 5 * time.Second}}
	command := &cobra.Command{
		Use:   "handover",
		Short: "Measure how tokyo takes over a shot that was written at vancouver",
		Long: `Write a shot at vancouver, then measure at tokyo: the cold read against the link's limit, a
second mount's read, the time until ownership follows, and reads and saves after the move
against those of a shot born at tokyo. The workloads are shotbench's, and verify every byte.`,
		Example: `  roamfs bench handover --json
  roamfs bench handover --background --rtt 40ms --mbit 100 --seed 7`,
		Args: cobra.NoArgs,
		RunE: runWithLauncher(func(command *cobra.Command, launcher bench.Launcher) error {
			report, err := launcher.RunHandover(command.Context(), options)
			if err != nil {
				return err
			}
			return printOutput(command, report, report.PrintTable)
		}),
	}
	addShotFlags(command, &options.ShotOptions)
	command.Flags().BoolVar(&options.HasBackground, "background", false,
		"meanwhile, every site reads a shared library and works on its own shot")
	addJSONFlag(command)
	return command
}

// addShotFlags takes the defaults of --files and --duration from options.
func addShotFlags(command *cobra.Command, options *bench.ShotOptions) {
	addLinkFlags(command, options)
	command.Flags().IntVar(&options.FileCount, "files", options.FileCount, "number of files in the shot, besides two of 64 MiB")
	command.Flags().DurationVar(&options.Duration, "duration", options.Duration, "length of each timed workload")
}

func addLinkFlags(command *cobra.Command, options *bench.ShotOptions) {
	flags := command.Flags()
	flags.IntVar(&options.SiteCount, "sites", sim.DefaultSiteCount, "number of sites")
	flags.DurationVar(&options.Link.RTT, "rtt", 150*time.Millisecond, "round-trip time between vancouver and tokyo")
	flags.Float64Var(&options.Link.Mbit, "mbit", sim.DefaultMbit, "bandwidth between vancouver and tokyo in Mbit/s")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the layout, the content and the access order")
	flags.String("program", "", "another roamfs binary to measure (default: this one)")
	flags.String("dir", "", "new directory for the simulation, which is kept (default: a temporary directory)")
}

// runWithLauncher returns a RunE function for a command that has the flag --dir.
func runWithLauncher(run func(*cobra.Command, bench.Launcher) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		if program := command.Flag("program"); program != nil && program.Changed {
			if executable, err = filepath.Abs(program.Value.String()); err != nil {
				return err
			}
		}
		return run(command, bench.Launcher{
			Program:   operator.Program(executable),
			Directory: command.Flag("dir").Value.String(),
			Progress:  command.ErrOrStderr(),
		})
	}
}
