package cli

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

const (
	// comparisonThreadCount hides the round trips to the owners of the target's directories.
	comparisonThreadCount = 64
	// maxStagedPathBytes fits into one request to the mount. A restore of more names clones the whole source.
	maxStagedPathBytes = 8 << 20
	// maxXattrBytes is the kernel's limit for a value, and for a list of names.
	maxXattrBytes = 64 << 10
)

// restorePlan is the difference between a source and a target. Its paths are relative to the source.
type restorePlan struct {
	// paths are to be cloned, each with all that is below it. They include the other names of their hard-linked files.
	paths []string
	// isReplaced has those of paths that overwrite an existing name.
	isReplaced map[string]bool
	// blockedPaths has the names of the target that are to be overwritten, and cannot be.
	blockedPaths []string
	// newerPaths has the names that would remain in the target, and are not as in the source.
	newerPaths []string
	// exposingPaths has the directories of the target that admit more users than those of the source.
	exposingPaths []string
	// rebuiltPaths has the directories of the target that a repair has rebuilt since the snapshot.
	rebuiltPaths []string
}

func (plan *restorePlan) encodePaths() (encoded [][]byte) {
	byteCount := 0
	for _, path := range plan.paths {
		encoded, byteCount = append(encoded, []byte(path)), byteCount+len(path)+1
	}
	if byteCount > maxStagedPathBytes {
		return [][]byte{{}}
	}
	return encoded
}

// restoreMode has the flags that affect a plan.
type restoreMode struct {
	// isForced omits the search for conflicts, which needs the owner of each existing name.
	overwrites, isForced bool
}

// restorePlanner compares a source with a target.
type restorePlanner struct {
	restoreMode
	ctx     context.Context
	threads *errgroup.Group

	mutex sync.Mutex
	plan  restorePlan
	// linkPaths has the paths of each source file with several names, by inode number. isLinkPlanned has those that are cloned.
	linkPaths     map[uint64][]string
	isLinkPlanned map[uint64]bool
}

func newRestorePlanner(ctx context.Context, mode restoreMode) *restorePlanner {
	threads, ctx := errgroup.WithContext(ctx)
	threads.SetLimit(comparisonThreadCount)
	return &restorePlanner{
		ctx: ctx, restoreMode: mode, threads: threads,
		plan: restorePlan{isReplaced: map[string]bool{}}, linkPaths: map[uint64][]string{}, isLinkPlanned: map[uint64]bool{},
	}
}

// planMerge compares the directories sourcePath and target.
func planMerge(ctx context.Context, sourcePath string, target *os.File, mode restoreMode) (*restorePlan, error) {
	source, err := os.OpenFile(sourcePath, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if errors.Is(err, os.ErrPermission) && !mode.overwrites {
		return &restorePlan{paths: []string{""}}, nil
	} else if err != nil {
		return nil, err
	}
	defer source.Close()
	planner := newRestorePlanner(ctx, mode)
	planner.threads.Go(func() error { return planner.compareDirectories(source, target, "") })
	if err := planner.threads.Wait(); err != nil {
		return nil, err
	}
	for inodeNumber := range planner.isLinkPlanned {
		planner.plan.paths = append(planner.plan.paths, planner.linkPaths[inodeNumber]...)
	}
	slices.Sort(planner.plan.blockedPaths)
	return &planner.plan, nil
}

// planFile compares the file sourceName in sourceDirectoryPath with targetName in target.
func planFile(ctx context.Context, sourceDirectoryPath, sourceName string, target *os.File, targetName string, mode restoreMode) (*restorePlan, error) {
	source, err := os.OpenFile(sourceDirectoryPath, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	planner := newRestorePlanner(ctx, mode)
	isPlanned, err := planner.compareFiles(planner.newSourceDirectory(source), sourceName, target, targetName, sourceName)
	if (isPlanned || mode.overwrites) && !mode.isForced && err == nil {
		err = planner.findFileConflicts(source, sourceName, target, targetName)
	}
	return &planner.plan, err
}

func (planner *restorePlanner) addPath(path string, isReplaced bool) {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	planner.plan.paths = append(planner.plan.paths, path)
	if isReplaced {
		planner.plan.isReplaced[path] = true
	}
}

// compareDirectories takes a nil target below a path that is planned whole, where it only looks for hard links.
func (planner *restorePlanner) compareDirectories(source, target *os.File, path string) error {
	entries, err := source.ReadDir(-1)
	if err != nil {
		return err
	}
	// One listing answers for all names, where each lookup could take a round trip.
	isDirectoryByName := map[string]bool{}
	var existing []os.DirEntry
	if target != nil {
		if existing, err = target.ReadDir(-1); err != nil {
			return err
		}
		for _, entry := range existing {
			isDirectoryByName[entry.Name()] = entry.IsDir()
		}
	}
	files := planner.newSourceDirectory(source)
	var subdirectories sync.WaitGroup
	defer subdirectories.Wait() // They use the descriptors.
	for _, entry := range entries {
		name, childPath := entry.Name(), filepath.Join(path, entry.Name())
		isDirectory, exists := isDirectoryByName[name]
		isPlanned := !exists || planner.overwrites && entry.IsDir() && !isDirectory
		if isPlanned && target != nil {
			planner.addPath(childPath, exists)
		}
		switch {
		case entry.IsDir() && isPlanned:
			err = planner.startSubdirectory(&subdirectories, source, nil, name, childPath)
		case entry.IsDir() && isDirectory:
			err = planner.startSubdirectory(&subdirectories, source, target, name, childPath)
		case !entry.IsDir():
			if exists && planner.overwrites {
				isPlanned, err = planner.compareFiles(files, name, target, name, childPath)
			}
			err = errors.Join(err, planner.recordLink(source, name, childPath, isPlanned))
		}
		if err = errors.Join(err, planner.ctx.Err()); err != nil {
			return err
		}
	}
	if target == nil {
		return nil
	}
	if isRebuilt(target) && !isRebuilt(source) {
		planner.appendPath(&planner.plan.rebuiltPaths, path)
	}
	if planner.isForced {
		return nil
	}
	return planner.findDirectoryConflicts(files, target, existing, path)
}

// startSubdirectory compares the subdirectory name on another thread, or on this one if all are busy.
func (planner *restorePlanner) startSubdirectory(running *sync.WaitGroup, sourceParent, targetParent *os.File, name, path string) error {
	running.Add(1)
	compare := func() error {
		defer running.Done()
		err := planner.compareSubdirectory(sourceParent, targetParent, name, path)
		// The owner may restore a directory that nobody can list. The renames then find what is missing.
		if errors.Is(err, os.ErrPermission) && (targetParent == nil || !planner.overwrites) {
			planner.addPath(path, false)
			return nil
		}
		return err
	}
	if planner.threads.TryGo(compare) {
		return nil
	}
	return compare()
}

func (planner *restorePlanner) compareSubdirectory(sourceParent, targetParent *os.File, name, path string) error {
	source, err := openDirectoryAt(sourceParent, name)
	if err != nil {
		return err
	}
	defer source.Close()
	if targetParent == nil {
		return planner.compareDirectories(source, nil, path)
	}
	target, err := openDirectoryAt(targetParent, name)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ENOTDIR) { // It has changed since the listing.
		planner.addPath(path, false)
		return planner.compareDirectories(source, nil, path)
	} else if err != nil {
		return err
	}
	defer target.Close()
	return planner.compareDirectories(source, target, path)
}

func (planner *restorePlanner) recordLink(source *os.File, name, path string, isPlanned bool) error {
	var status unix.Stat_t
	if err := unix.Fstatat(int(source.Fd()), name, &status, unix.AT_SYMLINK_NOFOLLOW); err != nil || status.Nlink < 2 {
		return newPathError("stat", source, name, err)
	}
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	planner.linkPaths[status.Ino] = append(planner.linkPaths[status.Ino], path)
	if isPlanned {
		planner.isLinkPlanned[status.Ino] = true
	}
	return nil
}

// newPathError returns nil if err is.
func newPathError(operation string, directory *os.File, name string, err error) error {
	if err == nil {
		return nil
	}
	return &os.PathError{Op: operation, Path: filepath.Join(directory.Name(), name), Err: err}
}

// compareFiles plans path, which is no directory in the source, if targetName is missing or is to be overwritten.
func (planner *restorePlanner) compareFiles(directory sourceDirectory, sourceName string, target *os.File, targetName, path string) (isPlanned bool, err error) {
	source := directory.File
	var sourceStatus, targetStatus unix.Stat_t
	if err := unix.Fstatat(int(source.Fd()), sourceName, &sourceStatus, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return false, newPathError("stat", source, sourceName, err)
	}
	switch err := unix.Fstatat(int(target.Fd()), targetName, &targetStatus, unix.AT_SYMLINK_NOFOLLOW); {
	case errors.Is(err, unix.ENOENT):
		planner.addPath(path, false)
		return true, nil
	case err != nil:
		return false, newPathError("stat", target, targetName, err)
	case !planner.overwrites:
		return false, nil
	case targetStatus.Mode&unix.S_IFMT == unix.S_IFDIR:
		planner.mutex.Lock()
		defer planner.mutex.Unlock()
		planner.plan.blockedPaths = append(planner.plan.blockedPaths, filepath.Join(target.Name(), targetName))
		return false, nil
	case directory.isUnchangedSource(&sourceStatus, &targetStatus):
		return false, nil
	}
	isEqual, err := areEntriesEqual(planner.ctx, source, sourceName, target, targetName)
	if isEqual || err != nil && !errors.Is(err, unix.EIO) && !errors.Is(err, os.ErrPermission) { // An unreadable file is replaced.
		return false, err
	}
	planner.addPath(path, true)
	return true, nil
}

// sourceDirectory is a directory of the source, with the result of control.ListSources.
type sourceDirectory struct {
	*os.File
	listSources func() map[uint64]uint64
}

func (planner *restorePlanner) newSourceDirectory(directory *os.File) sourceDirectory {
	return sourceDirectory{directory, sync.OnceValue(func() map[uint64]uint64 {
		sources, _ := control.ListSources.Invoke(planner.ctx, directory.Name(), struct{}{}, nil) // Without them, the bytes are compared.
		return sources
	})}
}

// isUnchangedSource reports whether existing is the file of which sealed is a snapshot, and has not changed since. A snapshot
// keeps the time of the last change, which each later one advances. Different files can have equal times.
func (directory sourceDirectory) isUnchangedSource(sealed, existing *unix.Stat_t) bool {
	return sealed.Ctim == existing.Ctim && sealed.Mtim == existing.Mtim && sealed.Size == existing.Size && sealed.Mode == existing.Mode &&
		directory.listSources()[sealed.Ino] == existing.Ino
}

// areEntriesEqual is areFilesEqual for two names, and also compares their extended attributes.
func areEntriesEqual(ctx context.Context, leftDirectory *os.File, leftName string, rightDirectory *os.File, rightName string) (bool, error) {
	left, err := openAt(leftDirectory, leftName, unix.O_PATH)
	if err != nil {
		return false, err
	}
	defer left.Close()
	right, err := openAt(rightDirectory, rightName, unix.O_PATH)
	if err != nil {
		return false, err
	}
	defer right.Close()
	if isEqual, err := areFilesEqual(ctx, left, right); !isEqual || err != nil {
		return false, err
	}
	leftXattrs, leftErr := readXattrs(getDescriptorPath(leftDirectory) + "/" + leftName)
	rightXattrs, rightErr := readXattrs(getDescriptorPath(rightDirectory) + "/" + rightName)
	return leftErr == nil && rightErr == nil && maps.Equal(leftXattrs, rightXattrs), errors.Join(leftErr, rightErr)
}

func readXattrs(path string) (map[string]string, error) {
	buffer, values := make([]byte, maxXattrBytes), map[string]string{}
	length, err := unix.Llistxattr(path, buffer)
	if err != nil {
		return nil, os.NewSyscallError("listxattr", err)
	}
	for name := range strings.FieldsFuncSeq(string(buffer[:length]), func(character rune) bool { return character == 0 }) {
		if length, err = unix.Lgetxattr(path, name, buffer); err != nil {
			return nil, os.NewSyscallError("getxattr", err)
		}
		values[name] = string(buffer[:length])
	}
	return values, nil
}
