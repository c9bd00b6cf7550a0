package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

const filesFromFlag = "files-from"

func newPrefetchCommand() *cobra.Command {
	var parameters control.PrefetchParameters
	var listName string
	command := &cobra.Command{
		Use:   "prefetch {PATH | --files-from FILE}",
		Short: "Copy a subtree or listed files to this mount's site without moving their ownership",
		Long: `Copy PATH and everything below it into the caches of this mount's site, behind other traffic.
You must be able to read each file and directory. The copy fails if the data does not fit in the
caches. Without --wait, the mount process does the work and logs any failure.

With --files-from, copy the files that FILE lists, one path per line. Relative paths start at the
working directory, and symbolic links are followed. A listed directory brings only its names.
Each path that is missing or outside a mount is reported and fails the command; the rest is copied.`,
		Example: `  roamfs prefetch /studio/shots/s010 --wait
  find /studio/library -name '*.tx' | roamfs prefetch --files-from - --wait`,
		Args: func(command *cobra.Command, arguments []string) error {
			if !command.Flags().Changed(filesFromFlag) {
				return cobra.ExactArgs(1)(command, arguments)
			} else if len(arguments) > 0 {
				return fmt.Errorf("--files-from takes the place of PATH, but %q is given too", arguments[0])
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			outcome := "is being copied to this site"
			if parameters.Wait {
				outcome = "is cached at this site"
			}
			if len(arguments) == 0 {
				return prefetchList(command, listName, parameters, outcome)
			}
			return invokeWithProgress(command, control.Prefetch, arguments[0], parameters, outcome)
		},
	}
	command.Flags().BoolVar(&parameters.Wait, "wait", false, "return only when the copy is complete")
	command.Flags().StringVar(&listName, filesFromFlag, "", "copy the files that `FILE` lists; - is standard input")
	addJSONFlag(command)
	return command
}

func prefetchList(command *cobra.Command, listName string, parameters control.PrefetchParameters, outcome string) error {
	paths, err := readPathList(listName, command.InOrStdin())
	if err != nil {
		return err
	}
	return runWithProgress(command, "each listed file "+outcome, func(report func(volume.Progress)) error {
		pathErrors, err := control.PrefetchPaths(command.Context(), paths, parameters, report)
		if len(pathErrors) > 0 {
			err = errors.Join(fmt.Errorf("%d of %d listed paths cannot be copied:\n%w", len(pathErrors), len(paths), errors.Join(pathErrors...)), err)
		}
		return err
	})
}
