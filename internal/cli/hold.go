package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

func newHoldCommand() *cobra.Command {
	var parameters control.HoldParameters
	var isCleared bool
	command := &cobra.Command{
		Use:   "hold PATH (--at SITE | --clear)",
		Short: "Keep the ownership of a subtree at a site, whatever the demand",
		Long: `Move PATH and everything below it to a site, and exclude it from automatic placement. New files
inherit the hold. Other sites still read copies and send their writes to the owner. You must own
each file and directory, or be able to write it.`,
		Example: "  roamfs hold /studio/library --at london\n  roamfs hold /studio/library --clear",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if isCleared == (parameters.Site != "") {
				return errors.New("exactly one of --at SITE and --clear is required")
			}
			outcome := "is held at " + parameters.Site
			if isCleared {
				outcome = "follows its use again"
			}
			return invokeWithProgress(command, control.Hold, arguments[0], parameters, outcome)
		},
	}
	command.Flags().StringVar(&parameters.Site, "at", "", "owning `site`")
	command.Flags().BoolVar(&isCleared, "clear", false, "return the subtree to automatic placement")
	addSiteCompletion(command, "at")
	addJSONFlag(command)
	return command
}
