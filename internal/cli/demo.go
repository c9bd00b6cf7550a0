package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
)

func newDemoCommand() *cobra.Command {
	options := bench.ShotOptions{FileCount: 1000, Duration: 2 * time.Second}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Hand a shot from one simulated site to another, cut and heal the links, and print the figures",
		Example: `  roamfs demo
  roamfs demo --files 5000 --mbit 200`,
		Args: cobra.NoArgs,
		RunE: runWithLauncher(func(command *cobra.Command, launcher bench.Launcher) error {
			return launcher.RunDemo(command.Context(), options, command.OutOrStdout())
		}),
	}
	addShotFlags(command, &options)
	return command
}
