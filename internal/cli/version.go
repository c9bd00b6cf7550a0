package cli

import (
	"cmp"
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by packaging/build.sh. Other builds report their module version.
var releaseVersion string

func newVersionCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this program",
		Example: "  roamfs version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			build, ok := debug.ReadBuildInfo()
			if !ok {
				return errors.New("the binary has no build information")
			}
			version := cmp.Or(releaseVersion, build.Main.Version)
			if asJSON {
				return printJSON(command.OutOrStdout(), map[string]string{"version": version, "go_version": build.GoVersion})
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "roamfs %s, built with %s\n", version, build.GoVersion)
			return err
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}
