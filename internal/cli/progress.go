package cli

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/control"
	"github.com/guhl-pictures/roamfs/internal/volume"
)

const progressLineInterval = time.Second

// newProgressPrinter returns a function that writes at most one line of progress a second.
func newProgressPrinter(command *cobra.Command) func(volume.Progress) {
	nextLineTime := time.Now().Add(progressLineInterval)
	return func(progress volume.Progress) {
		if time.Now().After(nextLineTime) {
			nextLineTime = time.Now().Add(progressLineInterval)
			fmt.Fprintf(command.ErrOrStderr(), "%d of %d fragments, %s of %s\n",
				progress.DoneFragments, progress.TotalFragments, humanize.IBytes(progress.DoneBytes), humanize.IBytes(progress.TotalBytes))
		}
	}
}

// addTotalsFlag adds the --json flag that invokeWithProgress reads.
func addTotalsFlag(command *cobra.Command) {
	command.Flags().Bool("json", false, "print the fragments, bytes and seconds as JSON")
}

// invokeWithProgress calls method, and writes its progress and, at the end, outcome.
func invokeWithProgress[Parameters any](command *cobra.Command, method control.Method[Parameters, struct{}], path string, parameters Parameters, outcome string) error {
	var latest volume.Progress
	start, printProgress := time.Now(), newProgressPrinter(command)
	_, err := method.Invoke(command.Context(), path, parameters, func(progress volume.Progress) {
		latest = progress
		printProgress(progress)
	})
	if err != nil {
		return err
	}
	seconds := time.Since(start).Seconds()
	if asJSON, _ := command.Flags().GetBool("json"); asJSON {
		return printJSON(command.OutOrStdout(), map[string]any{"fragments": latest.TotalFragments, "bytes": latest.TotalBytes, "seconds": seconds})
	}
	if latest.TotalFragments > 0 {
		outcome += fmt.Sprintf(" (%d fragments, %s, %.1f s)", latest.TotalFragments, humanize.IBytes(latest.TotalBytes), seconds)
	}
	fmt.Fprintf(command.ErrOrStderr(), "%q %s\n", path, outcome)
	return nil
}

// addSiteCompletion completes a flag with the sites of the mount that contains the PATH argument.
func addSiteCompletion(command *cobra.Command, flagName string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flagName, func(command *cobra.Command, arguments []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		if client, err := control.NewAdminClient(command.Context(), append(arguments, ".")[0]); err == nil {
			for _, site := range client.GetConfig().Sites {
				names = append(names, site.Name)
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}))
}
