package cli

import "github.com/spf13/cobra"

func newSiteAcceptCommand() *cobra.Command {
	return newMembershipCommand(&cobra.Command{
		Use:   "accept-disks NAME --cert FILE",
		Short: "Found a new site, or let a suspended one serve from disks that cannot be proved current",
		Long: `Declare that the disks of the site's running nodes are the ones to serve from, and return once it serves.
A new site needs this once, while all its nodes run on empty disks. Never put it into a start script.
Whatever the site has saved on other disks since these were copied or emptied is lost. The site still
serves nothing if another site has seen a later state. Use it only when "roamfs status" names it.`,
		Example: "  roamfs site accept-disks tokyo --cert admin.pem",
	}, func(change *membershipChange, name string) error {
		site, err := change.config.FindSiteNumber(name)
		if err != nil {
			return err
		}
		if err := change.client.AcceptDisks(change.command.Context(), site); err != nil {
			return err
		}
		change.printProgress("%s serves.", name)
		return change.client.CompleteAddition(change.command.Context(), site)
	})
}
