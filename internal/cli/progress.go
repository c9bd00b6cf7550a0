package cli

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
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

// invokeWithProgress calls method and writes its progress. At the end it writes outcome or, with --json, the totals.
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
	if hasJSONFlag(command) {
		return printJSON(command.OutOrStdout(), map[string]any{"fragments": latest.TotalFragments, "bytes": latest.TotalBytes, "seconds": seconds})
	}
	if latest.TotalFragments > 0 {
		outcome += fmt.Sprintf(" (%s, %s, %.1f s)", english.Plural(int(latest.TotalFragments), "fragment", ""), humanize.IBytes(latest.TotalBytes), seconds)
	}
	fmt.Fprintf(command.ErrOrStderr(), "%q %s\n", path, outcome)
	return nil
}
