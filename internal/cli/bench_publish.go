package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
)

func newBenchPublishCommand() *cobra.Command {
	options := bench.SuiteOptions{Scale: 1}
	command := &cobra.Command{
		Use:   fmt.Sprintf("publish [%s]...", strings.Join(bench.ListPublishNames(), "|")),
		Short: "Measure readers of what another site changes",
		Long: `Change something once a second, and time the calls of other sites meanwhile.

  versions  vancouver adds a version to an asset and flips its link "latest"; all other sites read the library
  assets    the same readers, while vancouver renames new assets into the library's top directory
  farm      vancouver runs ls -l on a directory into which tokyo writes frames and logs
  large-farm
            the same with 64 tasks instead of 8
  logs      tokyo runs ls -l on eight logs that have grown at vancouver
  stat      tokyo calls stat right after vancouver's write or chmod`,
		Example:   "  roamfs bench publish --json\n  roamfs bench publish versions --sites 3",
		ValidArgs: bench.ListPublishNames(),
		RunE: runWithLauncher(func(command *cobra.Command, launcher bench.Launcher) error {
			options.Names = command.Flags().Args()
			report, err := launcher.RunPublish(command.Context(), options)
			if err != nil {
				return err
			}
			return errors.Join(printOutput(command, report, report.PrintTable), report.GetError())
		}),
	}
	addLinkFlags(command, &options.ShotOptions)
	command.Flags().DurationVar(&options.Duration, "duration", 20*time.Second, "length of each case")
	addJSONFlag(command)
	return command
}
