package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

// trashEntry is one element of the output of "trash list".
type trashEntry struct {
	ID   string `json:"id"`
	Path string `json:"path"`
	// PathBytes is present only if Path is not UTF-8, which JSON cannot carry in a string.
	PathBytes []byte    `json:"path_base64,omitempty"`
	Type      string    `json:"type"`
	Reason    string    `json:"reason"`
	Size      uint64    `json:"size"`
	UID       uint32    `json:"uid"`
	Modified  time.Time `json:"modified"`
	Time      time.Time `json:"time"`
	Expires   time.Time `json:"expires"`
	ByUID     uint32    `json:"by_uid"`
	Site      string    `json:"site"`
}

type trashListing struct {
	Entries []trashEntry `json:"entries"`
	// Complete is false if a site has not answered.
	Complete bool `json:"complete"`
}

func newTrashCommand() *cobra.Command {
	return newGroupCommand("trash", "List and restore removed, replaced and truncated files", `  roamfs trash list /studio/shots/s010
  roamfs trash restore /studio/shots/s010/anim`, newTrashListCommand(), newTrashRestoreCommand())
}

func newTrashListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list DIRECTORY",
		Short: "List what was removed or replaced below a directory",
		Long: `List the trash entries below DIRECTORY that you could have read, oldest first. DIRECTORY may itself
have been removed. Each entry is the last saved state of a name before it was removed, replaced by a
rename or truncated to 0 bytes. It lasts for trash_retention, or until its site needs the space.

If a site does not answer, the command prints the entries of the others and exits with 1.`,
		Example: "  roamfs trash list /studio/shots/s010",
		Args:    cobra.ExactArgs(1),
		RunE:    listTrash,
	}
	addJSONFlag(command)
	return command
}

func listTrash(command *cobra.Command, arguments []string) error {
	listed, err := control.ListTrash.Invoke(command.Context(), arguments[0], struct{}{}, nil)
	if err != nil {
		return err
	}
	listing := trashListing{Entries: make([]trashEntry, len(listed.Entries)), Complete: listed.Refusal == ""}
	for index, entry := range listed.Entries {
		listing.Entries[index] = convertTrashEntry(arguments[0], entry)
	}
	if err := printTableOrJSON(command, listing, writeTrashRows); err != nil {
		return err
	}
	if listed.Retention == 0 && len(listed.Entries) == 0 {
		fmt.Fprintln(command.ErrOrStderr(), "This mount's cluster file has no trash_retention, which turns the trash on.")
	}
	if !listing.Complete {
		return fmt.Errorf("the list may be incomplete: %s", listed.Refusal)
	}
	return nil
}

// convertTrashEntry gives entry a path that "trash restore" accepts from the same working directory.
func convertTrashEntry(directory string, entry control.TrashEntry) trashEntry {
	converted := trashEntry{
		ID: entry.ID, Path: strings.TrimRight(directory, "/") + "/" + string(entry.Path), Type: "special",
		Reason: strings.ToLower(strings.TrimPrefix(entry.Reason.String(), "TRASH_REASON_")), Size: entry.Size, UID: entry.UID, ByUID: entry.ChangerUID, Site: entry.Site,
		Modified: time.Unix(0, entry.MtimeNs).UTC(), Time: time.Unix(0, entry.TimeNs).UTC(), Expires: time.Unix(0, entry.ExpiryTimeNs).UTC(),
	}
	if !utf8.ValidString(converted.Path) {
		converted.PathBytes = []byte(converted.Path)
	}
	switch entry.Mode & syscall.S_IFMT {
	case syscall.S_IFREG:
		converted.Type = "file"
	case syscall.S_IFDIR:
		converted.Type = "directory"
	case syscall.S_IFLNK:
		converted.Type = "symlink"
	}
	return converted
}

func writeTrashRows(output io.Writer, listing trashListing) {
	fmt.Fprintln(output, "ENTRY\tTIME\tREASON\tBY USER\tTYPE\tSIZE\tPATH")
	for _, entry := range listing.Entries {
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\t%s\t%q\n",
			entry.ID, entry.Time.Local().Format(time.DateTime), entry.Reason, entry.ByUID, entry.Type, humanize.IBytes(entry.Size), entry.Path)
	}
}

type trashRestoreOptions struct {
	control.TrashRestore
	newPath string
}

func newTrashRestoreCommand() *cobra.Command {
	var options trashRestoreOptions
	command := &cobra.Command{
		Use:   "restore PATH",
		Short: "Restore a file or a removed tree from the trash",
		Long: `Restore the newest trash entry of PATH, or the one of --entry, to PATH or to the path of --as. That
must not exist: a restore overwrites nothing. You must have been able to read the entry, and may create
the path. The result shares the entry's bytes, and has the owners that "cp -p" would give it.

A directory comes back with what the same process had removed below it, as "rm -r" does. With --since,
it comes back with all that was removed in that time. If PATH is a directory that exists, --since
restores the missing names below it, as after "rm -r PATH/*".

If the trash has lost a part of the tree, or a name would come into a directory that admits more users
than its own did, the command restores the rest, names what is missing and exits with 1.`,
		Example: `  roamfs trash restore /studio/shots/s010/anim
  roamfs trash restore scene.ma --entry 2.17.4051 --as scene.before.ma
  roamfs trash restore /studio/shots/s010 --since 10m`,
		Args: cobra.ExactArgs(1),
		RunE: options.restoreTrash,
	}
	flags := command.Flags()
	flags.StringVar(&options.EntryID, "entry", "", "the `ID` of the entry in \"trash list\" (default: the newest)")
	flags.StringVar(&options.newPath, "as", "", "restore to this `NEW_PATH`")
	flags.DurationVar(&options.Since, "since", 0, "restore all that was removed below a directory within this time")
	addJSONFlag(command)
	return command
}

func (options *trashRestoreOptions) restoreTrash(command *cobra.Command, arguments []string) (err error) {
	switch flags := command.Flags(); {
	case flags.Changed("since") && options.Since <= 0:
		return fmt.Errorf("--since must be positive, not %v", options.Since)
	case flags.Changed("entry") && options.EntryID == "":
		return errors.New("--entry must not be empty")
	case flags.Changed("as"):
		if options.NewPath, err = control.FindNewPath(command.Context(), options.newPath); err != nil {
			return err
		}
	}
	result, err := control.RestoreTrash(command.Context(), arguments[0], options.TrashRestore, newProgressPrinter(command))
	if err != nil {
		return err
	}
	err = printOutput(command, result, func(io.Writer) error {
		fmt.Fprintf(command.ErrOrStderr(), "Restored %s, %s\n", english.Plural(int(result.RestoredCount), "name", ""), humanize.IBytes(result.ByteCount))
		for _, missing := range result.Missing {
			fmt.Fprintf(command.ErrOrStderr(), "Missing: %q %s\n", missing.Path, missing.Cause)
		}
		if omittedCount := result.MissingCount - uint64(len(result.Missing)); omittedCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "Missing: %d more\n", omittedCount)
		}
		if result.UnselectedCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "The trash has %s from earlier removals or transactions there; --since selects by time, and each can be restored by its path\n", english.Plural(int(result.UnselectedCount), "more name", ""))
		}
		return nil
	})
	if err == nil && result.ForbiddenCount > 0 {
		err = fmt.Errorf("%q lacks %s that you could not have read or may not create: %w", arguments[0], english.Plural(int(result.ForbiddenCount), "name", ""), syscall.EACCES)
	} else if err == nil && result.MissingCount > 0 {
		err = fmt.Errorf("the restore of %q is incomplete at %s", arguments[0], english.Plural(int(result.MissingCount), "path", ""))
	}
	return err
}
