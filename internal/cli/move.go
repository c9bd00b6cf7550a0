package cli

import (
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

func newMoveCommand() *cobra.Command {
	var parameters control.MoveParameters
	command := &cobra.Command{
		Use:   "move PATH --to SITE",
		Short: "Move the ownership of a subtree to a site",
		Long: `Hand PATH and everything below it to a site. The files stay usable everywhere during the move,
and may later follow their use again; "roamfs hold" prevents that. Held files move too, and then
stay at the destination until the next "roamfs hold". You must own each file and directory, or be
able to write it. Sealed trees stay where they are, and the result counts those that SITE does
not own or does not store completely.

Without --wait, the command returns once the owners have stored the move. They finish it also
after cuts and restarts. "roamfs where -r PATH" shows what has not arrived, and why it failed.`,
		Example: "  roamfs move /studio/shots/s010 --to tokyo --wait",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			outcome := "is moving to "
			if parameters.Wait {
				outcome = "is owned by "
			}
			return invokeWithProgress(command, control.Move, arguments[0], parameters, outcome+parameters.Site)
		},
	}
	command.Flags().StringVar(&parameters.Site, "to", "", "destination `site`")
	command.Flags().BoolVar(&parameters.Wait, "wait", false, "return only when the site owns the subtree")
	markFlagsRequired(command, "to")
	addSiteCompletion(command, "to")
	addJSONFlag(command)
	return command
}
