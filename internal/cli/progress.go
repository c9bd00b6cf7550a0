package cli

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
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

// invokeWithProgress calls method under runWithProgress.
func invokeWithProgress[Parameters any](command *cobra.Command, method control.Method[Parameters, struct{}], path string, parameters Parameters, outcome string) error {
	return runWithProgress(command, fmt.Sprintf("%q %s", path, outcome), func(report func(volume.Progress)) error {
		_, err := method.Invoke(command.Context(), path, parameters, report)
		return err
	})
}

// runWithProgress writes the progress of operation. At the end it writes outcome or, with --json, the totals.
func runWithProgress(command *cobra.Command, outcome string, operation func(report func(volume.Progress)) error) error {
	var latest volume.Progress
	start, printProgress := time.Now(), newProgressPrinter(command)
	err := operation(func(progress volume.Progress) {
		latest = progress
		printProgress(progress)
	})
	if err != nil {
		return err
	}
	seconds := time.Since(start).Seconds()
	if hasJSONFlag(command) {
		totals := map[string]any{"fragments": latest.TotalFragments, "bytes": latest.TotalBytes, "seconds": seconds}
		if latest.SkippedSealedTrees > 0 {
			totals["skipped_sealed_trees"] = latest.SkippedSealedTrees
		}
		return printJSON(command.OutOrStdout(), totals)
	}
	if latest.TotalFragments > 0 {
		outcome += fmt.Sprintf(" (%s, %s, %.1f s)", english.Plural(int(latest.TotalFragments), "fragment", ""), humanize.IBytes(latest.TotalBytes), seconds)
	}
	if latest.SkippedSealedTrees > 0 {
		outcome += fmt.Sprintf(`, except for %s wholly or partly at other sites. Sealed trees do not move; "roamfs seal --copy-at" copies them`,
			english.Plural(int(latest.SkippedSealedTrees), "sealed tree", ""))
	}
	fmt.Fprintln(command.ErrOrStderr(), outcome)
	return nil
}
