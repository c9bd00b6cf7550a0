package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
)

func newRestoreCommand() *cobra.Command {
	var overwrites, isForced bool
	command := &cobra.Command{
		Use:   "restore SNAPSHOT_PATH PATH [--overwrite] [--force]",
		Short: "Bring back files and directories from a snapshot",
		Long: `Give the directory PATH each file and directory below SNAPSHOT_PATH whose name it lacks, and print those paths.
SNAPSHOT_PATH is a snapshot, or any directory or file in one. If PATH is absent, it becomes a writable copy.
Both are in one mount, and a symbolic link in a snapshot is restored as a link. A site with a copy of the snapshot does not need its owner.

Without --overwrite nothing that exists is changed, except that a file which is as in the snapshot gets its missing
hard links back. With it, each file that differs from the snapshot is replaced too. An existing directory is never
removed, and keeps its attributes.

An old file can undo newer ones, as a database's journal does. So the restore of a directory refuses, and lists the
paths, if that would keep a file which was created or changed after the snapshot. That of one file refuses only for
newer names that extend its own, or that it extends, such as "notes.db-wal". It also refuses to put the files of a private
directory into a more open one that has taken its name. Restoring to a path that is absent avoids all three.

Each name appears with its whole content, owner and permissions, so an interrupted command can be repeated. It
works in a directory ` + sealedtree.StagingPrefix + `* in or beside PATH, which remains if the command is killed.
Repeat the command, and then delete that directory.`,
		Example: `  roamfs restore /studio/backups/work-monday /studio/shows/alpha/work
  roamfs restore /studio/backups/work-monday/scene.usd /studio/shows/alpha/work/scene.usd --overwrite`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			ignoreBrokenPipes()
			defer cancelOnHangup(command)()
			return (&restoration{command: command, overwrites: overwrites, isForced: isForced}).restorePath(arguments[0], arguments[1])
		},
	}
	command.Flags().BoolVar(&overwrites, "overwrite", false, "also replace the files that differ from the snapshot")
	command.Flags().BoolVar(&isForced, "force", false, "restore beside newer files, and into more open directories")
	return command
}

// restoration clones what differs into a staging directory, and renames it from there.
type restoration struct {
	command       *cobra.Command
	overwrites    bool
	isForced      bool
	plan          *restorePlan
	restoredCount int
}

func (run *restoration) restorePath(sourcePath, targetPath string) (err error) {
	sourcePath = resolveLinkToSnapshot(sourcePath)
	source, err := os.Lstat(sourcePath)
	if err != nil {
		return err
	}
	// As in any call, a final slash follows a symbolic link. Without it, a link such as "latest" is the name to restore.
	target, err := os.Lstat(targetPath)
	isAbsent := errors.Is(err, os.ErrNotExist) && targetPath != ""
	switch {
	case isAbsent && (source.IsDir() || !strings.HasSuffix(targetPath, "/")):
		err = run.restoreName(sourcePath, source, targetPath)
	case err != nil:
	case source.IsDir() && run.overwrites && target.Mode()&os.ModeSymlink != 0:
		err = fmt.Errorf("%q is a symbolic link; add a slash to overwrite the files of its target: %w", targetPath, unix.ELOOP)
	case source.IsDir():
		err = run.mergeDirectory(sourcePath, targetPath)
	case target.IsDir():
		err = run.restoreName(sourcePath, source, targetPath+"/"+source.Name())
	default:
		err = run.restoreName(sourcePath, source, targetPath)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(run.command.ErrOrStderr(), "Restored %s.\n", english.Plural(run.restoredCount, "name", ""))
	if len(run.plan.blockedPaths) > 0 {
		return fmt.Errorf("%q was not restored, because it is a directory where the snapshot has a file, or is in a sealed tree", run.plan.blockedPaths)
	}
	return nil
}

// resolveLinkToSnapshot follows an ordinary link to a directory, such as "latest" beside the snapshots. A link inside a
// snapshot is restored as a link.
func resolveLinkToSnapshot(path string) string {
	var link, target unix.Stat_t
	if unix.Lstat(path, &link) == nil && !fragment.IsSealed(link.Ino) && unix.Stat(path, &target) == nil && target.Mode&unix.S_IFMT == unix.S_IFDIR {
		return path + "/."
	}
	return path
}

func (run *restoration) mergeDirectory(sourcePath, targetPath string) error {
	target, err := os.OpenFile(targetPath, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer target.Close()
	ctx := run.command.Context()
	if run.plan, err = planMerge(ctx, sourcePath, target, restoreMode{run.overwrites, run.isForced}); err != nil {
		return err
	}
	if err := run.plan.checkConflicts(run.overwrites); err != nil {
		return err
	}
	removeAbandonedStaging(ctx, target)
	if len(run.plan.paths) > 0 {
		err = run.useStagedTree(sourcePath, target, true, func(staging *os.File) error {
			if err := linkToSurvivors(ctx, staging, target, run.plan.isReplaced, run.command.ErrOrStderr()); err != nil {
				return err
			}
			return run.moveStagedNames(staging, stagedTreeName, target, ".")
		})
	}
	if err != nil {
		return err
	}
	if err := restoreRebuiltDirectories(sourcePath, target, run.plan.rebuiltPaths); errors.Is(err, os.ErrPermission) {
		fmt.Fprintf(run.command.ErrOrStderr(), "Root must repeat the command to %v.\n", err)
	} else if err != nil {
		return err
	}
	return nil
}

// restoreName restores a file, or a directory whose targetPath is absent.
func (run *restoration) restoreName(sourcePath string, source os.FileInfo, targetPath string) error {
	parentPath, targetName := filepath.Split(strings.TrimRight(targetPath, "/"))
	parent, err := os.OpenFile(parentPath+".", os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer parent.Close()
	removeAbandonedStaging(run.command.Context(), parent)
	if source.IsDir() {
		run.plan = &restorePlan{paths: []string{""}}
		return run.useStagedTree(sourcePath, parent, false, func(staging *os.File) error {
			return run.moveName(staging, stagedTreeName, parent, targetName, false)
		})
	}
	sourceParentPath, sourceName := filepath.Split(sourcePath)
	if run.plan, err = planFile(run.command.Context(), sourceParentPath+".", sourceName, parent, targetName, restoreMode{run.overwrites, run.isForced}); err != nil {
		return err
	}
	if err := run.plan.checkConflicts(run.overwrites); err != nil {
		return err
	}
	if len(run.plan.paths) == 0 {
		return nil
	}
	return run.useStagedTree(sourceParentPath+".", parent, false, func(staging *os.File) error {
		tree, err := openDirectoryAt(staging, stagedTreeName)
		if err != nil {
			return err
		}
		defer tree.Close()
		_ = tree.Chmod(0o700) // It stays in the staging directory. A rename reports a lack of permission.
		return run.moveName(tree, sourceName, parent, targetName, run.plan.isReplaced[sourceName])
	})
}

// useStagedTree calls use with a new directory in parent, whose entry stagedTreeName is a writable clone of the planned
// paths below sourcePath. isMerged is that of control.UnsealParameters.
func (run *restoration) useStagedTree(sourcePath string, parent *os.File, isMerged bool, use func(staging *os.File) error) (err error) {
	ctx := run.command.Context()
	resolvedPath, err := filepath.EvalSymlinks(parent.Name()) // filepath.Join would cancel ".." against a symbolic link.
	if err != nil {
		return err
	}
	stagingPath, err := os.MkdirTemp(resolvedPath, sealedtree.StagingPrefix)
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
	if err := unix.Fsetxattr(int(staging.Fd()), sealedtree.StagingXattr, nil, 0); err != nil {
		return &os.PathError{Op: "setxattr", Path: stagingPath, Err: err}
	}
	lock, err := lockStaging(staging, unix.O_CREAT|unix.O_EXCL, 0)
	if err != nil {
		return err
	}
	defer lock.Close()
	seal := control.SealParameters{StagedPaths: run.plan.encodePaths()}
	if seal.Snapshot, err = control.FindNewPath(ctx, treePath); err != nil {
		return err
	}
	if _, err := control.Seal.Invoke(ctx, sourcePath, seal, newProgressPrinter(run.command)); err != nil {
		return err
	}
	unseal := control.UnsealParameters{RequireRemovable: true, IsStaged: true, IsMerged: isMerged, Overwrites: run.overwrites}
	if _, err := control.Unseal.Invoke(ctx, treePath, unseal, newProgressPrinter(run.command)); err != nil {
		return err
	}
	return use(staging)
}

func openDirectoryAt(parent *os.File, name string) (*os.File, error) {
	return openAt(parent, name, unix.O_RDONLY|unix.O_DIRECTORY)
}

// openAt follows no symbolic link, by which a user could redirect root's restore.
func openAt(parent *os.File, name string, flags int) (*os.File, error) {
	path := filepath.Join(parent.Name(), name)
	descriptor, err := unix.Openat(int(parent.Fd()), name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// moveName moves one staged name into target, and prints its path. With isReplaced, it replaces anything but a directory.
func (run *restoration) moveName(source *os.File, sourceName string, target *os.File, targetName string, isReplaced bool) error {
	path := filepath.Join(target.Name(), targetName)
	err := moveEntry(source, sourceName, target, targetName, unix.RENAME_NOREPLACE)
	if isReplaced && errors.Is(err, unix.EEXIST) {
		err = replaceEntry(source, sourceName, target, targetName)
	}
	if err != nil {
		return fmt.Errorf("restore %q: %w", path, err)
	}
	run.restoredCount++
	fmt.Fprintf(run.command.OutOrStdout(), "restored %q\n", path)
	return nil
}

// replaceEntry cannot remove a directory that has entries, whatever happens to targetName meanwhile.
func replaceEntry(source *os.File, sourceName string, target *os.File, targetName string) error {
	err := moveEntry(source, sourceName, target, targetName, 0)
	if !errors.Is(err, unix.ENOTDIR) {
		return err
	}
	if err := unix.Unlinkat(int(target.Fd()), targetName, 0); err != nil { // No rename puts a directory in the place of a file.
		return err
	}
	return moveEntry(source, sourceName, target, targetName, unix.RENAME_NOREPLACE)
}

// moveEntry is renameat2. A directory gets another parent only if it is writable, so a read-only one is for that moment.
func moveEntry(source *os.File, sourceName string, target *os.File, targetName string, flags uint) error {
	renameEntry := func() error {
		return unix.Renameat2(int(source.Fd()), sourceName, int(target.Fd()), targetName, flags)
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

// moveStagedNames moves the entries of the directory sourceName in sourceParent to target, and descends where both have a
// directory. directoryPath is that of both within their trees.
func (run *restoration) moveStagedNames(sourceParent *os.File, sourceName string, target *os.File, directoryPath string) error {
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
		if err := run.command.Context().Err(); err != nil {
			return err
		}
		name, path := entry.Name(), filepath.Join(directoryPath, entry.Name())
		switch err := run.moveName(source, name, target, name, run.plan.isReplaced[path]); {
		case err == nil:
		case errors.Is(err, unix.EROFS) && run.overwrites:
			run.plan.blockedPaths = append(run.plan.blockedPaths, filepath.Join(target.Name(), name))
		case errors.Is(err, unix.EROFS): // A sealed tree has survived whole.
		case !errors.Is(err, unix.EEXIST):
			return err
		case entry.IsDir():
			child, err := openDirectoryAt(target, name)
			if err == nil {
				err = errors.Join(run.moveStagedNames(source, name, child, path), child.Close())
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
