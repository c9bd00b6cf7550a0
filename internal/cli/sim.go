package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

const defaultSimDirectory = ".roamfs-sim"

func newSimCommand() *cobra.Command {
	command := newGroupCommand("sim", "Run a cluster of several sites on this machine, and inject faults",
		`  roamfs sim up --detach
  echo hello > .roamfs-sim/mnt/vancouver-1/file
  cat .roamfs-sim/mnt/tokyo-1/file
  roamfs sim down`,
		newSimUpCommand(),
		newSimDownCommand(),
		newSimStatusCommand(),
		newSimLinkCommand(),
		newSimPartitionCommand(),
		newSimHealCommand(),
		newSimNodeCommand(),
		newSimMountCommand(),
		newSimSiteCommand(),
		newSimSuperviseCommand(),
	)
	command.PersistentFlags().String("dir", defaultSimDirectory, "directory that holds all of the simulation's state")
	return command
}

// runWithSimulation returns a RunE function that passes the simulation selected by --dir to run.
func runWithSimulation(run func(*cobra.Command, *sim.Simulation, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		simulation, err := sim.Open(command.Flag("dir").Value.String())
		if err != nil {
			return fmt.Errorf("--dir: %w", err)
		}
		return run(command, simulation, arguments)
	}
}

func newSimDownCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "down",
		Short:   "Unmount and stop everything, and keep the data",
		Example: "  roamfs sim down",
		Args:    cobra.NoArgs,
		RunE: runWithSimulation(func(_ *cobra.Command, simulation *sim.Simulation, _ []string) error {
			return simulation.Stop()
		}),
	}
}

func newSimSuperviseCommand() *cobra.Command {
	return &cobra.Command{
		Use:    sim.SuperviseCommand,
		Short:  `Run the supervisor process that "sim up" starts`,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: runWithSimulation(func(command *cobra.Command, simulation *sim.Simulation, _ []string) error {
			return sim.Supervise(command.Context(), simulation.Directory, command.InOrStdin(), command.OutOrStdout())
		}),
	}
}
