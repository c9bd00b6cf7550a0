package cli

import (
	"errors"
	"fmt"
	"maps"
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
	siteMask, err := change.findSiteMask(strings.Split(argument, ","))
	if err != nil {
		return err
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

// findSiteMask returns the bit set of the sites in names. If concurrent additions have given one number to two sites, names must have both.
func (change *membershipChange) findSiteMask(names []string) (siteMask uint32, err error) {
	nameErrors := map[string]error{}
	for _, name := range names {
		if number, err := change.config.FindSiteNumber(name); err == nil {
			siteMask |= 1 << number
		} else if !slices.ContainsFunc(change.config.RemovedSites, func(site cluster.Site) bool { return site.Name == name }) {
			nameErrors[name] = err
		}
	}
	for _, site := range change.sites {
		for _, added := range site.Map.GetAddedNodes() {
			if (siteMask|site.Map.RemovedSites)&(1<<added.Site) != 0 {
				delete(nameErrors, added.SiteName)
			}
			if siteMask&(1<<added.Site) != 0 && !slices.Contains(names, added.SiteName) {
				return 0, fmt.Errorf("site %q knows site number %d as %q, which would be removed too, with all that it owns: name it too if that is intended",
					site.Name, added.Site, added.SiteName)
			}
		}
	}
	return siteMask, errors.Join(slices.Collect(maps.Values(nameErrors))...)
}
