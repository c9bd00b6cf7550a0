package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

const (
	stagingPrefix  = ".roamfs-restore-"
	stagedTreeName = "tree"
)

func newRestoreCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "restore SNAPSHOT DIRECTORY",
		Short: "Add the names of a snapshot that a directory lacks",
		Long: `Give DIRECTORY each file and directory of SNAPSHOT whose name it lacks, and print those paths. Nothing that
exists is changed, except that a file which is as in SNAPSHOT gets its missing hard links back. If DIRECTORY is
absent, it becomes a writable copy of SNAPSHOT. Both are in one mount.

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
	ignoreBrokenPipes()
	ctx := command.Context()
	if !signal.Ignored(unix.SIGHUP) { // nohup ignores it.
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, unix.SIGHUP)
		defer stop() // It follows removeStaging, because both the shell and the kernel send the signal.
		command.SetContext(ctx)
	}
	// parent gets the staging directory. It is the target, unless that is absent.
	parent, err := os.OpenFile(targetPath, os.O_RDONLY|unix.O_DIRECTORY, 0)
	isAbsent := errors.Is(err, os.ErrNotExist) && targetPath != ""
	if isAbsent {
		parentPath, _ := filepath.Split(strings.TrimRight(targetPath, "/"))
		parent, err = os.OpenFile(parentPath+".", os.O_RDONLY|unix.O_DIRECTORY, 0)
	}
	if err != nil {
		return err
	}
	defer parent.Close()
	resolvedPath, err := filepath.EvalSymlinks(parent.Name()) // filepath.Join would cancel ".." against a symbolic link.
	if err != nil {
		return err
	}
	stagingPath, err := os.MkdirTemp(resolvedPath, stagingPrefix)
	if err != nil {
		return err
	}
	treePath := filepath.Join(stagingPath, stagedTreeName)
	defer func() { err = errors.Join(err, removeStaging(context.WithoutCancel(ctx), treePath)) }()
	staging, err := openDirectoryAt(parent, filepath.Base(stagingPath))
	if err != nil {
		return err
	}
	defer staging.Close()
	if err := cloneTree(command, snapshotPath, treePath, !isAbsent); err != nil {
		return err
	}
	restoredCount := 0
	reportName := func(path string) {
		restoredCount++
		fmt.Fprintf(command.OutOrStdout(), "restored %q\n", path)
	}
	if isAbsent {
		if err := moveEntry(staging, stagedTreeName, parent, filepath.Base(targetPath)); err != nil {
			return fmt.Errorf("restore %q: %w", targetPath, err)
		}
		reportName(targetPath)
	} else if err := linkToSurvivors(ctx, staging, parent, command.ErrOrStderr()); err != nil {
		return err
	} else if err := addMissingNames(ctx, staging, stagedTreeName, parent, reportName); err != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "Restored %s.\n", english.Plural(restoredCount, "name", ""))
	return nil
}

// cloneTree creates a writable tree at treePath that shares the extents of sourcePath, and that the caller can remove.
// isMerged is that of control.UnsealParameters.
func cloneTree(command *cobra.Command, sourcePath, treePath string, isMerged bool) error {
	snapshot, err := control.FindNewPath(command.Context(), treePath)
	if err != nil {
		return err
	}
	if _, err := control.Seal.Invoke(command.Context(), sourcePath, control.SealParameters{Snapshot: snapshot}, newProgressPrinter(command)); err != nil {
		return err
	}
	_, err = control.Unseal.Invoke(command.Context(), treePath, control.UnsealParameters{RequireRemovable: true, IsStaged: true, IsMerged: isMerged}, newProgressPrinter(command))
	return err
}

// removeStaging removes treePath, which may be absent or still sealed, and its parent.
func removeStaging(ctx context.Context, treePath string) error {
	_, _ = control.Unseal.Invoke(ctx, treePath, control.UnsealParameters{Remove: true}, nil) // RemoveAll reports a tree that stays sealed.
	err := os.RemoveAll(filepath.Dir(treePath))
	if !errors.Is(err, os.ErrPermission) || os.Geteuid() == 0 {
		return err
	}
	// The owner can empty a read-only directory only after a chmod. RemoveAll reports one that has failed.
	_ = filepath.WalkDir(treePath, func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700)
		}
		return nil
	})
	return os.RemoveAll(filepath.Dir(treePath))
}

// openDirectoryAt follows no symbolic link, by which a user could redirect root's restore.
func openDirectoryAt(parent *os.File, name string) (*os.File, error) {
	path := filepath.Join(parent.Name(), name)
	descriptor, err := unix.Openat(int(parent.Fd()), name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// moveEntry replaces nothing. A directory gets another parent only if it is writable, so a read-only one is for that moment.
func moveEntry(source *os.File, sourceName string, target *os.File, targetName string) error {
	renameEntry := func() error {
		return unix.Renameat2(int(source.Fd()), sourceName, int(target.Fd()), targetName, unix.RENAME_NOREPLACE)
	}
	err := renameEntry()
	if !errors.Is(err, unix.EACCES) {
		return err
	}
	moved, openErr := openDirectoryAt(source, sourceName)
	if openErr != nil {
		return err
	}
	defer moved.Close()
	info, statErr := moved.Stat()
	if statErr != nil || moved.Chmod(info.Mode()|0o200) != nil {
		return err
	}
	return errors.Join(renameEntry(), moved.Chmod(info.Mode()))
}

// addMissingNames moves the entries of the directory sourceName in sourceParent to target, and descends where both have a directory.
func addMissingNames(ctx context.Context, sourceParent *os.File, sourceName string, target *os.File, reportName func(path string)) error {
	source, err := openDirectoryAt(sourceParent, sourceName)
	if err != nil {
		return err
	}
	defer source.Close()
	_ = source.Chmod(0o700) // It stays in the staging directory. A rename reports a lack of permission.
	entries, err := source.ReadDir(-1)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := ctx.Err(); err != nil {
			return err
		}
		name, path := entry.Name(), filepath.Join(target.Name(), entry.Name())
		switch err := moveEntry(source, name, target, name); {
		case err == nil:
			reportName(path)
		case errors.Is(err, unix.EROFS): // A sealed tree has survived whole.
		case !errors.Is(err, unix.EEXIST):
			return fmt.Errorf("restore %q: %w", path, err)
		case entry.IsDir():
			child, err := openDirectoryAt(target, name)
			if err == nil {
				err = errors.Join(addMissingNames(ctx, source, name, child, reportName), child.Close())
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
