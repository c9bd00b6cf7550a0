package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

func newSimNodeCommand() *cobra.Command {
	command := newSimProcessCommand(sim.KindNode)
	command.AddCommand(newSimActionCommand(sim.KindNode, sim.ActionWipe, "Empty the disk of a %s that is down"), newSimSlowCommand())
	return command
}

func newSimSlowCommand() *cobra.Command {
	var slowdown sim.Slowdown
	command := &cobra.Command{
		Use:   "slow NODE",
		Short: "Slow the disk, network or CPU of a node; without flags, end that",
		Example: `  roamfs sim node slow tokyo-1 --disk-delay 400ms
  roamfs sim node slow tokyo-1 --stop 1400ms --run 100ms
  roamfs sim node slow tokyo-1`,
		Args: cobra.ExactArgs(1),
		RunE: runWithSimulation(func(_ *cobra.Command, simulation *sim.Simulation, arguments []string) error {
			return simulation.SetSlowdown(arguments[0], slowdown)
		}),
	}
	flags := command.Flags()
	flags.DurationVar(&slowdown.DiskDelay, "disk-delay", 0, "time added to each sync")
	flags.DurationVar(&slowdown.NetworkDelay, "network-delay", 0, `time added to all that the node sends (needs "sim up --lan-faults")`)
	flags.DurationVar(&slowdown.StopDuration, "stop", 0, "time for which the process is stopped, in turns with --run")
	flags.DurationVar(&slowdown.RunDuration, "run", 100*time.Millisecond, "time for which the process runs between two stops")
	return command
}

func newSimMountCommand() *cobra.Command { return newSimProcessCommand(sim.KindMount) }

func newSimProcessCommand(kind sim.ProcessKind) *cobra.Command {
	return newGroupCommand(string(kind), fmt.Sprintf("Kill, start, pause, resume or isolate one %s, or set its clock", kind),
		fmt.Sprintf("  roamfs sim %[1]s kill tokyo-1\n  roamfs sim %[1]s start tokyo-1", kind),
		newSimActionCommand(kind, sim.ActionKill, "End a %s with SIGKILL"),
		newSimActionCommand(kind, sim.ActionStart, "Start a %s that is down"),
		newSimActionCommand(kind, sim.ActionPause, "Stop a %s with SIGSTOP"),
		newSimActionCommand(kind, sim.ActionResume, "Continue a paused %s with SIGCONT"),
		newSimActionCommand(kind, sim.ActionIsolate, `Cut a %s off from all other processes until "reconnect" or "sim heal" (needs "sim up --lan-faults")`),
		newSimActionCommand(kind, sim.ActionReconnect, "End the isolation of a %s"),
		newSimSetClockCommand(kind),
	)
}

func newSimSetClockCommand(kind sim.ProcessKind) *cobra.Command {
	var offset time.Duration
	command := &cobra.Command{
		Use:     "set-clock " + strings.ToUpper(string(kind)),
		Short:   fmt.Sprintf("Step the wall clock of a %s, without changing this machine's", kind),
		Example: fmt.Sprintf("  roamfs sim %s set-clock tokyo-1 --offset -2h", kind),
		Args:    cobra.ExactArgs(1),
		RunE: runWithSimulation(func(_ *cobra.Command, simulation *sim.Simulation, arguments []string) error {
			return simulation.SetClockOffset(kind, arguments[0], offset)
		}),
	}
	command.Flags().DurationVar(&offset, "offset", 0, "difference from this machine's wall clock")
	return command
}

func newSimActionCommand(kind sim.ProcessKind, action sim.Action, summaryFormat string) *cobra.Command {
	return &cobra.Command{
		Use:     fmt.Sprintf("%s %s", action, strings.ToUpper(string(kind))),
		Short:   fmt.Sprintf(summaryFormat, kind),
		Example: fmt.Sprintf("  roamfs sim %s %s tokyo-1", kind, action),
		Args:    cobra.ExactArgs(1),
		RunE: runWithSimulation(func(_ *cobra.Command, simulation *sim.Simulation, arguments []string) error {
			return simulation.ControlProcess(kind, arguments[0], action)
		}),
	}
}
