package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

const treeCommandHelp = `

The owners make the changes in batches, so the command is fast from any site, and nothing moves.
Each entry needs the rights that its system call needs. After a failure, the command goes on with
the other entries, lists what it has left, and exits with 1. Sealed trees give EROFS.`

// treeCommand runs one change on each of its paths.
type treeCommand struct {
	change control.TreeChange
	// action completes "cannot", and outcome the path.
	action, outcome string
	ignoresMissing  bool
}

func newRemoveCommand() *cobra.Command {
	remove := &treeCommand{change: control.TreeChange{Removes: true}, action: "remove", outcome: "is removed"}
	command := &cobra.Command{
		Use:     "rm -r PATH...",
		Short:   "Remove a subtree at its owners",
		Long:    `Remove each PATH and everything below it, as "rm -r" does, but without any prompt.` + treeCommandHelp,
		Example: "  roamfs rm -r /studio/shots/s010/renders",
		Args:    cobra.MinimumNArgs(1),
		RunE:    remove.changeTrees,
	}
	command.Flags().BoolVarP(&remove.ignoresMissing, "force", "f", false, "ignore a PATH that does not exist")
	return addTreeFlags(command, "r")
}

func newChangeModeCommand() *cobra.Command {
	return addTreeFlags(&cobra.Command{
		Use:   "chmod -R MODE PATH...",
		Short: "Change the modes of a subtree at its owners",
		Long: `Change the mode of each PATH and everything below it, as "chmod -R" does. MODE is octal or
symbolic. Put "--" before one that starts with "-".` + treeCommandHelp,
		Example: "  roamfs chmod -R g+rwX /studio/shots/s010",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			umask := syscall.Umask(0) // The process creates no file.
			change := control.TreeChange{Mode: &arguments[0], Umask: uint32(umask)}
			if _, err := permission.ParseModeChange(arguments[0], change.Umask); err != nil {
				return err
			}
			tree := treeCommand{change: change, action: "change the mode of", outcome: "is changed"}
			return tree.changeTrees(command, arguments[1:])
		},
	}, "R")
}

func newChangeOwnerCommand() *cobra.Command {
	return addTreeFlags(&cobra.Command{
		Use:   "chown -R OWNER PATH...",
		Short: "Change the user and group of a subtree at its owners",
		Long: `Change the user or group of each PATH and everything below it, as "chown -R" does. OWNER is
USER, USER:GROUP, :GROUP, or USER: for that user's login group, by name or number.` + treeCommandHelp,
		Example: "  roamfs chown -R :lighting /studio/shots/s010",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			change, err := parseOwner(arguments[0])
			if err = errors.Join(err, checkIDsAreUnmapped()); err != nil {
				return err
			}
			tree := treeCommand{change: change, action: "change the owner of", outcome: "is changed"}
			return tree.changeTrees(command, arguments[1:])
		},
	}, "R")
}

func addTreeFlags(command *cobra.Command, recursiveShorthand string) *cobra.Command {
	command.Flags().BoolP("recursive", recursiveShorthand, false, "include everything below PATH (required)")
	markFlagsRequired(command, "recursive")
	addJSONFlag(command)
	return command
}

func (tree *treeCommand) changeTrees(command *cobra.Command, paths []string) (err error) {
	if isRecursive, _ := command.Flags().GetBool("recursive"); !isRecursive {
		return errors.New("--recursive must be true")
	}
	defer cancelOnHangup(command)()
	for _, path := range paths {
		pathErr := runWithProgress(command, fmt.Sprintf("%q %s", path, tree.outcome), func(report func(volume.Progress)) error {
			return tree.changeTree(command, path, report)
		})
		if command.Context().Err() != nil {
			return errors.Join(err, cmp.Or(pathErr, command.Context().Err()))
		}
		if !tree.ignoresMissing || !errors.Is(pathErr, syscall.ENOENT) {
			err = errors.Join(err, pathErr)
		}
	}
	return err
}

func (tree *treeCommand) changeTree(command *cobra.Command, path string, report func(volume.Progress)) error {
	result, err := control.ChangeTree(command.Context(), path, tree.change, report)
	if err != nil || result.FailureCount == 0 {
		return err
	}
	slices.SortStableFunc(result.Failures, func(a, b control.TreeFailure) int { return bytes.Compare(a.Path, b.Path) })
	for _, failure := range result.Failures {
		action, failedPath := tree.action, path
		if failure.IsListing {
			action = "read directory"
		}
		if len(failure.Path) > 0 {
			failedPath = strings.TrimRight(path, "/") + "/" + string(failure.Path)
		}
		fmt.Fprintf(command.ErrOrStderr(), "%s: cannot %s %q: %s\n", command.CommandPath(), action, failedPath, failure.Cause)
	}
	summary := english.Plural(int(result.FailureCount), "failure", "")
	if int(result.FailureCount) > len(result.Failures) {
		summary += fmt.Sprintf(", of which %d are listed", len(result.Failures))
	}
	return fmt.Errorf("%q has had %s", path, summary)
}

// parseOwner looks a name up before it takes it for a number, as POSIX requires.
func parseOwner(owner string) (change control.TreeChange, err error) {
	userName, groupName, hasGroup := strings.Cut(owner, ":")
	if userName == "" && groupName == "" {
		return change, fmt.Errorf("OWNER %q names neither a user nor a group", owner)
	}
	if group, lookupErr := user.LookupGroup(groupName); lookupErr == nil {
		groupName = group.Gid
	}
	if found, lookupErr := user.Lookup(userName); lookupErr == nil {
		if userName = found.Uid; hasGroup && groupName == "" {
			groupName = found.Gid
		}
	}
	if userName != "" {
		change.UID, err = parseID("user", userName)
	}
	if hasGroup && err == nil {
		change.GID, err = parseID("group", groupName)
	}
	return change, err
}

func parseID(kind, text string) (*uint32, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return nil, fmt.Errorf("unknown %s %q", kind, text)
	}
	return new(uint32(id)), nil
}

// checkIDsAreUnmapped fails in a user namespace, where the mount would take an ID for another one than the user means.
func checkIDsAreUnmapped() error {
	mapping, err := os.ReadFile("/proc/self/uid_map")
	if err == nil && !slices.Equal(strings.Fields(string(mapping)), []string{"0", "0", "4294967295"}) {
		return errors.New("the command cannot map the IDs of a user namespace, so use chown(1) there")
	}
	return nil // A kernel without that file has no user namespaces.
}
