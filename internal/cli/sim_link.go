package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/base/tomlfile"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

func newSimLinkCommand() *cobra.Command {
	var (
		rtt                    tomlfile.Duration
		mbit                   float64
		isDown, isUp, isOneWay bool
	)
	command := &cobra.Command{
		Use:   "link A B",
		Short: "Change the latency, bandwidth or state of the link between two sites",
		Example: `  roamfs sim link vancouver tokyo --rtt 150ms --mbit 100
  roamfs sim link vancouver tokyo --down --one-way
  roamfs sim link vancouver tokyo --up`,
		Args: cobra.ExactArgs(2),
		RunE: runWithSimulation(func(command *cobra.Command, simulation *sim.Simulation, sites []string) error {
			change := sim.LinkChange{LinkTopology: sim.LinkTopology{A: sites[0], B: sites[1]}, IsOneWay: isOneWay}
			if command.Flags().Changed("rtt") {
				change.RTT = &rtt
			}
			if command.Flags().Changed("mbit") {
				change.Mbit = &mbit
			}
			if isDown || isUp || isOneWay {
				change.IsDown = new(!isUp)
			}
			return simulation.ChangeLink(change)
		}),
	}
	flags := command.Flags()
	flags.DurationVar(&rtt.Duration, "rtt", 0, "round-trip time")
	flags.Float64Var(&mbit, "mbit", 0, "bandwidth of each direction in Mbit/s, shared by all connections")
	flags.BoolVar(&isDown, "down", false, "drop all traffic silently, without resetting connections")
	flags.BoolVar(&isUp, "up", false, "bring the link up")
	flags.BoolVar(&isOneWay, "one-way", false, "cut, or with --up restore, only the direction from A to B")
	command.MarkFlagsMutuallyExclusive("down", "up")
	command.MarkFlagsOneRequired("rtt", "mbit", "down", "up", "one-way")
	return command
}

func newSimPartitionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "partition SITE[,SITE...] SITE[,SITE...]...",
		Short:   "Cut all links between groups of sites",
		Long:    "Cut all links between groups of sites. A site in no group keeps its links, and can relay traffic.",
		Example: "  roamfs sim partition tokyo,seoul vancouver,london,montreal,paris",
		Args:    cobra.MinimumNArgs(2),
		RunE: runWithSimulation(func(_ *cobra.Command, simulation *sim.Simulation, arguments []string) error {
			groups := make([][]string, len(arguments))
			for index, argument := range arguments {
				groups[index] = strings.Split(argument, ",")
			}
			return simulation.PartitionSites(groups...)
		}),
	}
}

func newSimHealCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "heal",
		Short:   "Bring all links up, and end the isolation of every node and mount",
		Example: "  roamfs sim heal",
		Args:    cobra.NoArgs,
		RunE: runWithSimulation(func(_ *cobra.Command, simulation *sim.Simulation, _ []string) error {
			return simulation.HealNetwork()
		}),
	}
}
