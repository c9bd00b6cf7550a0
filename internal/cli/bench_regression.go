package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
)

func newBenchRegressionCommand() *cobra.Command {
	var options bench.RegressionOptions
	command := &cobra.Command{
		Use:   "regression --program OLD [CASE]...",
		Short: "Compare this program's speed with an earlier one's",
		Long: `Run short cases alternately on a cluster of OLD and on one of this program, and verify their
results. Print each measurement's times, slowest calls and median ratio. Fail if a ratio is above
1.2; such a case first gets three times the rounds, all of which count. A case that OLD lacks or
fails is not compared. It takes about five minutes, and needs an idle machine with 8 cores.

With this program as OLD, --features gives the cost of those features. They apply to the whole
tree, and protection copies a snapshot to the other site every 10 s.

CASE is one of these names, or the part before or after its slash:

  ` + strings.Join(bench.ListRegressionCases(), "\n  "),
		Example: `  roamfs bench regression --program /usr/bin/roamfs
  roamfs bench regression --program /usr/bin/roamfs frames mount/loads --rounds 5 --json
  roamfs bench regression --program ./roamfs overwrites --scale 20 --features trash,protection,quota,acl`,
		RunE: runWithLauncher(func(command *cobra.Command, launcher bench.Launcher) error {
			if !command.Flag("program").Changed {
				return errors.New("--program is required: it names the roamfs binary to compare with")
			}
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			options.Names, options.OldProgram, launcher.Program = command.Flags().Args(), launcher.Program, operator.Program(executable)
			report, err := launcher.RunRegression(command.Context(), options)
			if err != nil {
				return err
			}
			return printReport(command, report)
		}),
	}
	flags := command.Flags()
	flags.String("program", "", "the earlier roamfs binary")
	flags.StringSliceVar((*[]string)(&options.NewFeatures), "features", nil, "features of this program's cluster: "+strings.Join(bench.AllFeatures, ", "))
	flags.StringSliceVar((*[]string)(&options.OldFeatures), "old-features", nil, "features of the cluster of OLD")
	flags.IntVar(&options.RoundCount, "rounds", 3, "number of trials of each case with each program")
	flags.DurationVar(&options.RTT, "rtt", 40*time.Millisecond, "round-trip time between the two sites")
	flags.String("dir", "", "new directory for the simulations, which is kept (default: temporary directories)")
	addTrialFlags(command, &options.Seed, &options.Scale)
	return command
}

func addTrialFlags(command *cobra.Command, seed *uint64, scale *float64) {
	command.Flags().Uint64Var(seed, "seed", 1, "seed of the files' sizes, content and access order")
	command.Flags().Float64Var(scale, "scale", 1, "factor for the number of files or calls, or the size of a single file")
	addJSONFlag(command)
}

func newBenchTrialCommand() *cobra.Command {
	var options bench.TrialOptions
	command := &cobra.Command{
		Use:   bench.TrialCommand + " CASE",
		Short: `Run one case of "bench regression" on a running simulation`,
		Long: `Run one case of "bench regression" once, for example while a profiler runs. The simulation needs
two sites with two mounts each. With "sim up --metrics", the output also counts FUSE requests,
WAN round trips, log entries, and waits that a timeout has ended. Each trial of a case on one
simulation needs another --seed.`,
		Example: `  roamfs sim up --sites 2 --mounts-per-site 2 --metrics --detach
  roamfs bench trial mount/frames --seed 7`,
		Args: cobra.ExactArgs(1),
		RunE: runWithLauncher(func(command *cobra.Command, launcher bench.Launcher) error {
			options.Case, options.Program, options.Directory = command.Flags().Arg(0), launcher.Program, launcher.Directory
			measurements, err := bench.RunTrial(command.Context(), options)
			if err != nil {
				return err
			}
			return printTableOrJSON(command, measurements, writeMeasurementRows)
		}),
	}
	command.Flags().String("program", "", "the roamfs binary that runs the simulation (default: this one)")
	command.Flags().String("dir", defaultSimDirectory, "directory of the running simulation")
	addTrialFlags(command, &options.Seed, &options.Scale)
	return command
}

func writeMeasurementRows(table io.Writer, measurements []bench.Measurement) {
	fmt.Fprintln(table, "MEASUREMENT\tMS\tSLOWEST CALL\tCOUNTS")
	for _, measurement := range measurements {
		fmt.Fprintf(table, "%s\t%.0f\t%.1f\t", measurement.Name, 1e3*measurement.Seconds, 1e3*measurement.SlowestCallSeconds)
		for _, key := range slices.Sorted(maps.Keys(measurement.Counts)) {
			fmt.Fprintf(table, "%s=%.0f ", key, measurement.Counts[key])
		}
		fmt.Fprintln(table)
	}
}
