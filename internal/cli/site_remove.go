package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/server/fsck"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func newSiteRemoveCommand() *cobra.Command {
	return newClusterFileCommand(&cobra.Command{
		Use:   "remove NAME[,NAME...] --cert FILE",
		Short: "Declare a site lost for good",
		Long: `Give up a site and all that it owns. It must be unreachable, and all other sites must answer, so name
all lost sites together. It can never rejoin, even if its disks reappear; "site add" can use its name
for a new site. Run "roamfs fsck PATH --repair" next.` + membershipHelp,
		Example: "  roamfs site remove london --cert admin.pem",
	}, removeSites)
}

func removeSites(change *membershipChange, argument string) error {
	if err := change.reconcileClusterFile(); err != nil {
		return err
	}
	var siteMask uint32
	for name := range strings.SplitSeq(argument, ",") {
		number, err := change.config.FindSiteNumber(name)
		if err == nil {
			siteMask |= 1 << number
		} else if !slices.ContainsFunc(change.config.RemovedSites, func(site cluster.Site) bool { return site.Name == name }) {
			return err
		}
	}
	ctx := change.command.Context()
	if err := change.client.RemoveSites(ctx, siteMask); err != nil {
		return err
	}
	change.config.RemoveSites(change.client.GetConfig().GetRemovedSiteMask())
	if err := change.writeClusterFile(); err != nil {
		return err
	}
	if err := fsck.NewRecovery(change.client, change.command.OutOrStdout()).DetachSites(ctx); err != nil {
		return fmt.Errorf("%s is removed, but the other sites still wait for it; repeat the command: %w", argument, err)
	}
	change.printProgress("Removed %s. Run \"roamfs fsck PATH --repair\" to list what was lost and to free those names.", argument)
	return nil
}
