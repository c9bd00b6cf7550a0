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

// invokeWithProgress calls method, and writes a line of progress each second and outcome at the end.
func invokeWithProgress[Parameters any](command *cobra.Command, method control.Method[Parameters, struct{}], path string, parameters Parameters, outcome string) error {
	var latest volume.Progress
	start := time.Now()
	nextLineTime := start.Add(progressLineInterval)
	_, err := method.Invoke(command.Context(), path, parameters, func(progress volume.Progress) {
		if latest = progress; time.Now().After(nextLineTime) {
			nextLineTime = time.Now().Add(progressLineInterval)
			fmt.Fprintf(command.ErrOrStderr(), "%d of %d fragments, %s of %s\n",
				progress.DoneFragments, progress.TotalFragments, humanize.IBytes(progress.DoneBytes), humanize.IBytes(progress.TotalBytes))
		}
	})
	if err != nil {
		return err
	}
	if latest.TotalFragments > 0 {
		outcome += fmt.Sprintf(" (%d fragments, %s, %.1f s)", latest.TotalFragments, humanize.IBytes(latest.TotalBytes), time.Since(start).Seconds())
	}
	fmt.Fprintf(command.ErrOrStderr(), "%q %s\n", path, outcome)
	return nil
}
