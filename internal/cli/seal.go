package cli

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

func newSealCommand() *cobra.Command {
	var parameters control.SealParameters
	var newPath string
	command := &cobra.Command{
		Use:   "seal PATH [--as NEW_PATH] [--copy-at SITE,...]",
		Short: "Make a directory tree immutable, or take a snapshot of it",
		Long: `Replace the directory PATH by a sealed tree with the same content, atomically. Every change in it then
fails with EROFS. With --as, PATH stays writable and the sealed tree is a snapshot at NEW_PATH. Both
share the files' stored data. Sealing in place fails if a file is open for writing. A snapshot has
what was saved at one instant, and shares what is unchanged with the previous snapshot of PATH.

A site with a copy reads the tree while it is cut off, and after the loss of all other sites. If it
alone would have part of the tree, a second site gets a copy too, which "roamfs where" shows. To add
a copy later, run the command again on the sealed tree.

You must be able to read each file and directory, and without --as to write it, or own it.`,
		Example: `  roamfs seal /studio/library/oak/v012 --copy-at tokyo,london --wait
  roamfs seal /studio/shots/s010 --as /studio/snapshots/s010-monday`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			outcome := "is sealed"
			if command.Flags().Changed("as") {
				if parameters.Snapshot, err = control.FindNewPath(command.Context(), newPath); err != nil {
					return err
				}
				outcome = fmt.Sprintf("has a snapshot at %q", newPath)
			}
			if sites := strings.Join(parameters.CopySites, ", "); sites != "" && parameters.Wait {
				outcome += ", with a copy at " + sites
			} else if sites != "" {
				outcome += ", and is being copied to " + sites
			}
			return invokeWithProgress(command, control.Seal, arguments[0], parameters, outcome)
		},
	}
	command.Flags().StringVar(&newPath, "as", "", "leave PATH writable, and create the sealed tree at `NEW_PATH`")
	command.Flags().StringSliceVar(&parameters.CopySites, "copy-at", nil, "keep a durable copy at each of these `sites`")
	command.Flags().BoolVar(&parameters.Wait, "wait", false, "return only when each copy is durable and its path pinned")
	addSiteCompletion(command, "copy-at")
	addJSONFlag(command)
	return command
}

// trailingDotComponents matches the slashes and "." components that make the kernel follow a final symbolic link.
var trailingDotComponents = regexp.MustCompile(`(/\.?)+$`)

func newUnsealCommand() *cobra.Command {
	var parameters control.UnsealParameters
	command := &cobra.Command{
		Use:   "unseal PATH",
		Short: "Replace a sealed tree by a writable one with the same content",
		Long: `Replace the sealed tree at PATH by an ordinary one that this site owns, atomically. Open files and
working directories keep the sealed tree, whose copies are freed after the last of them.

You must own the top directory or have sealed it, and every site with a copy must be reachable.`,
		Example: "  roamfs unseal /studio/library/oak/v012\n  roamfs unseal /studio/snapshots/s010-monday --remove",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			outcome := "is writable"
			if parameters.Remove {
				outcome = "is removed"
				if _, err := os.Readlink(trailingDotComponents.ReplaceAllString(arguments[0], "")); err == nil {
					return fmt.Errorf("%q is a symbolic link; --remove needs the path of the tree itself: %w", arguments[0], syscall.ENOTDIR)
				}
			}
			return invokeWithProgress(command, control.Unseal, arguments[0], parameters, outcome)
		},
	}
	command.Flags().BoolVar(&parameters.Remove, "remove", false, "delete the tree instead, which needs no free space")
	addJSONFlag(command)
	return command
}

func writeSeal(table io.Writer, seal *control.SealInfo) {
	fmt.Fprintf(table, "sealed\t%s by user %d, in a tree of %d files and directories (%s)\n",
		seal.Time.Local().Format(time.DateTime), seal.UID, seal.Files, humanize.IBytes(seal.Bytes))
	for _, site := range seal.Copies {
		fmt.Fprintf(table, "copy\t%s\n", site)
	}
	for _, site := range seal.PendingCopies {
		fmt.Fprintf(table, "copy\t%s (incomplete)\n", site)
	}
}
