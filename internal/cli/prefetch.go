package cli

import (
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/control"
)

func newPrefetchCommand() *cobra.Command {
	var parameters control.PrefetchParameters
	command := &cobra.Command{
		Use:   "prefetch PATH",
		Short: "Copy a subtree to this mount's site without moving its ownership",
		Long: `Copy PATH and everything below it into the caches of this mount's site, behind other traffic.
You must be able to read each file and directory. The copy fails if the data does not fit in the
caches. Without --wait, the mount process does the work and logs any failure.`,
		Example: "  roamfs prefetch /studio/shots/s010 --wait",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			outcome := "is being copied to this site"
			if parameters.Wait {
				outcome = "is cached at this site"
			}
			return invokeWithProgress(command, control.Prefetch, arguments[0], parameters, outcome)
		},
	}
	command.Flags().BoolVar(&parameters.Wait, "wait", false, "return only when the copy is complete")
	addJSONFlag(command)
	return command
}
