package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func addHelpHint(command *cobra.Command, err error) error {
	return fmt.Errorf("%w (see %q)", err, command.CommandPath()+" --help")
}

// explainArgumentErrors adds the usage line, or for a group the help hint, to the errors about
// positional arguments of all commands below parent.
func explainArgumentErrors(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		explainArgumentErrors(command)
		checkArguments := command.Args
		if checkArguments == nil {
			continue
		}
		command.Args = func(command *cobra.Command, arguments []string) error {
			switch err := checkArguments(command, arguments); {
			case err == nil:
				return nil
			case command.HasSubCommands():
				return addHelpHint(command, err)
			default:
				return fmt.Errorf("%w\nUsage: %s", err, command.UseLine())
			}
		}
	}
}

// addSiteCompletion completes a flag with the sites of the mount that contains the PATH argument.
func addSiteCompletion(command *cobra.Command, flagName string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flagName, func(command *cobra.Command, arguments []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		if client, err := control.NewAdminClient(command.Context(), append(arguments, ".")[0]); err == nil {
			names = client.GetConfig().GetSiteNames()
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}))
}
