package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/server/fsck"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func newSiteRemoveCommand() *cobra.Command {
	var acceptsLoss bool
	command := newClusterFileCommand(&cobra.Command{
		Use:   "remove NAME[,NAME...] --cert FILE",
		Short: "Retire a site, or declare it lost for good",
		Long: `List what only the site has: the files and directories that it owns, and the files and sealed trees
of which it alone stores bytes, and its trash. Remove it if that list is empty, or with --accept-loss.

The site must be unreachable, and all other sites must answer, so name all lost sites together. While it
runs, the command only lists. It can never rejoin, even if its disks reappear; "site add" can use its name
for a new site. Run "roamfs fsck PATH --repair" next.` + membershipHelp,
		Example: `  roamfs site remove london --cert admin.pem
  roamfs site remove london --accept-loss --cert admin.pem`,
	}, func(change *membershipChange, argument string) error {
		return removeSites(change, argument, acceptsLoss)
	})
	command.Flags().BoolVar(&acceptsLoss, "accept-loss", false, "remove the site although that loses the listed files")
	return command
}

func removeSites(change *membershipChange, argument string, acceptsLoss bool) error {
	if err := change.reconcileClusterFile(); err != nil {
		return err
	}
	siteMask, err := change.findSiteMask(strings.Split(argument, ","))
	if err != nil {
		return err
	}
	ctx := change.command.Context()
	if err := change.recordRemoval(siteMask, acceptsLoss); err != nil {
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

// recordRemoval lists what the sites in the bit set siteMask would take with them, and removes them if that is nothing or acceptsLoss.
func (change *membershipChange) recordRemoval(siteMask uint32, acceptsLoss bool) error {
	ctx, client, output := change.command.Context(), change.client, change.command.OutOrStdout()
	sites, refusal := client.CheckRemoval(ctx, siteMask)
	if refusal != nil && !errors.Is(refusal, admin.ErrSiteReachable) {
		return refusal
	}
	// A removal that any site has recorded cannot be stopped, and is only completed.
	pendingMask := siteMask &^ client.GetConfig().GetRemovedSiteMask()
	if pendingMask == 0 {
		return client.RemoveSites(ctx, siteMask, nil)
	}
	var block *admin.SiteBlock
	if refusal == nil && !acceptsLoss {
		block = client.BlockSites(ctx, pendingMask)
		defer block.Close(ctx)
	}
	lossCount, err := fsck.ListLosses(ctx, client, sites, pendingMask, output)
	if err != nil {
		change.printProgress("Cannot list what the removal would lose: %v", err)
	} else {
		change.printProgress("The removal would lose or damage %d listed names. A directory stands for all that the site owns below it.", lossCount)
	}
	switch {
	case refusal != nil:
		return refusal
	case err != nil && !acceptsLoss:
		return errors.New("nothing was removed, because the loss is unknown: repeat the command, with --accept-loss if the site is lost for good")
	case lossCount > 0 && !acceptsLoss:
		return errors.New(`nothing was removed. To keep the listed files, start the site, "move --wait" them to another site, ` +
			`and copy the sealed trees with "seal --copy-at --wait". A trash lasts until its entries expire, and "trash restore" at another site copies one. An unlinked file lasts until it is closed. To give them up, repeat the command with --accept-loss`)
	}
	return client.RemoveSites(ctx, siteMask, block)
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
