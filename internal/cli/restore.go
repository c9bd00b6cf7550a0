package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

const stagingPrefix = ".roamfs-restore-"

func newRestoreCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "restore SNAPSHOT DIRECTORY",
		Short: "Add the names of a snapshot that a directory lacks",
		Long: `Give DIRECTORY each file and directory of SNAPSHOT whose name it lacks, and print those paths. Nothing that
exists is changed. If DIRECTORY is absent, it becomes a writable copy of SNAPSHOT. Both are in one mount.

Each name appears with its whole content, owner and permissions, so an interrupted command can be repeated. It
works in a directory ` + stagingPrefix + `* in or beside DIRECTORY, which you must delete if the command was killed.`,
		Example: "  roamfs restore /studio/backups/work-monday /studio/shows/alpha/work",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return restoreSnapshot(command, arguments[0], arguments[1])
		},
	}
}

func restoreSnapshot(command *cobra.Command, snapshotPath, targetPath string) (err error) {
	ctx, stagingParent := command.Context(), targetPath
	target, err := os.OpenFile(targetPath, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if errors.Is(err, os.ErrNotExist) && targetPath != "" {
		stagingParent = filepath.Dir(filepath.Clean(targetPath))
	} else if err != nil {
		return err
	} else {
		defer target.Close()
	}
	stagingPath, err := os.MkdirTemp(stagingParent, stagingPrefix)
	if err != nil {
		return err
	}
	treePath := filepath.Join(stagingPath, "tree")
	defer func() { err = errors.Join(err, removeStaging(context.WithoutCancel(ctx), treePath)) }()
	if err := cloneTree(command, snapshotPath, treePath); err != nil {
		return err
	}
	restoredCount := 0
	reportName := func(path string) {
		restoredCount++
		fmt.Fprintf(command.OutOrStdout(), "restored %q\n", path)
	}
	if target != nil {
		err = addMissingNames(ctx, unix.AT_FDCWD, treePath, target, reportName)
	} else if err = unix.Renameat2(unix.AT_FDCWD, treePath, unix.AT_FDCWD, targetPath, unix.RENAME_NOREPLACE); err == nil {
		reportName(targetPath)
	} else {
		err = fmt.Errorf("restore %q: %w", targetPath, err)
	}
	if err == nil {
		fmt.Fprintf(command.ErrOrStderr(), "Restored %s.\n", english.Plural(restoredCount, "name", ""))
	}
	return err
}

// cloneTree creates a writable tree at treePath that shares the extents of sourcePath.
func cloneTree(command *cobra.Command, sourcePath, treePath string) error {
	snapshot, err := control.FindNewPath(command.Context(), treePath)
	if err != nil {
		return err
	}
	if _, err := control.Seal.Invoke(command.Context(), sourcePath, control.SealParameters{Snapshot: snapshot}, newProgressPrinter(command)); err != nil {
		return err
	}
	_, err = control.Unseal.Invoke(command.Context(), treePath, control.UnsealParameters{}, newProgressPrinter(command))
	return err
}

// removeStaging removes treePath, which may be absent or still sealed, and its parent.
func removeStaging(ctx context.Context, treePath string) error {
	_, _ = control.Unseal.Invoke(ctx, treePath, control.UnsealParameters{Remove: true}, nil) // RemoveAll reports a tree that stays sealed.
	return os.RemoveAll(filepath.Dir(treePath))
}

// openDirectoryAt follows no symbolic link, by which a user could redirect root's restore.
func openDirectoryAt(parent int, name, path string) (*os.File, error) {
	descriptor, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// addMissingNames moves the entries of the directory sourceName in sourceParent to target, and descends where both have a directory.
func addMissingNames(ctx context.Context, sourceParent int, sourceName string, target *os.File, reportName func(path string)) error {
	source, err := openDirectoryAt(sourceParent, sourceName, sourceName)
	if err != nil {
		return err
	}
	defer source.Close()
	entries, err := source.ReadDir(-1)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := ctx.Err(); err != nil {
			return err
		}
		name, path := entry.Name(), filepath.Join(target.Name(), entry.Name())
		switch err := unix.Renameat2(int(source.Fd()), name, int(target.Fd()), name, unix.RENAME_NOREPLACE); {
		case err == nil:
			reportName(path)
		case errors.Is(err, unix.EROFS): // A sealed tree has survived whole.
		case !errors.Is(err, unix.EEXIST):
			return fmt.Errorf("restore %q: %w", path, err)
		case entry.IsDir():
			child, err := openDirectoryAt(int(target.Fd()), name, path)
			if err == nil {
				err = errors.Join(addMissingNames(ctx, int(source.Fd()), name, child, reportName), child.Close())
			} else if errors.Is(err, unix.ENOTDIR) {
				err = nil
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
