package cli

import (
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

func newSimSiteCommand() *cobra.Command {
	return newGroupCommand("site", "Destroy a site, or add it again as a new one", `  roamfs sim site destroy london
  roamfs site remove london --accept-loss --cluster .roamfs-sim/private/admin.toml --cert .roamfs-sim/private/admin.pem
  roamfs fsck .roamfs-sim/mnt/tokyo-1 --repair
  roamfs sim site add london`,
		newSimSiteActionCommand("destroy", "Kill the nodes and mounts of a site, and empty its disks", (*sim.Simulation).DestroySite),
		newSimSiteActionCommand("add", `Start a site again after "site remove", with new numbers and empty disks`, (*sim.Simulation).AddSite),
	)
}

func newSimSiteActionCommand(verb, summary string, action func(*sim.Simulation, string) error) *cobra.Command {
	return &cobra.Command{
		Use:     verb + " SITE",
		Short:   summary,
		Example: "  roamfs sim site " + verb + " london",
		Args:    cobra.ExactArgs(1),
		RunE: runWithSimulation(func(_ *cobra.Command, simulation *sim.Simulation, arguments []string) error {
			return action(simulation, arguments[0])
		}),
	}
}
