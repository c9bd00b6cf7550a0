package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// stagedLinkName is a temporary name in the staging directory.
	stagedLinkName       = "link"
	comparisonChunkBytes = 1 << 20
)

// linkRestorer replaces the staged names that the target lacks by hard links to their files, if those have survived unchanged.
type linkRestorer struct {
	// stagingDirectory and staging are the same directory.
	stagingDirectory *os.File
	staging, target  *os.Root
	// linkPaths has the paths below stagedTreeName of each staged file with several names, by inode number.
	linkPaths map[uint64][]string
	// isReplaced has the paths of target that count as missing.
	isReplaced map[string]bool
	warnings   io.Writer
}

func getDescriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

func linkToSurvivors(ctx context.Context, staging, target *os.File, isReplaced map[string]bool, warnings io.Writer) (err error) {
	restorer := &linkRestorer{stagingDirectory: staging, linkPaths: map[uint64][]string{}, isReplaced: isReplaced, warnings: warnings}
	if restorer.staging, err = os.OpenRoot(getDescriptorPath(staging)); err != nil {
		return err
	}
	defer restorer.staging.Close()
	if restorer.target, err = os.OpenRoot(getDescriptorPath(target)); err != nil {
		return err
	}
	defer restorer.target.Close()
	if err := restorer.collectLinks(ctx, staging, stagedTreeName, "."); err != nil {
		return err
	}
	for _, paths := range restorer.linkPaths {
		if err := restorer.linkMissingNames(ctx, paths); err != nil {
			return fmt.Errorf("restore the hard links of %q: %w", filepath.Join(target.Name(), paths[0]), err)
		}
	}
	return nil
}

// collectLinks adds the files below the directory name in parent, which has path, to linkPaths.
func (restorer *linkRestorer) collectLinks(ctx context.Context, parent *os.File, name, path string) error {
	directory, err := openDirectoryAt(parent, name)
	if errors.Is(err, os.ErrPermission) {
		return nil // Its owner may restore a directory that nobody can list.
	} else if err != nil {
		return err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(-1)
	if err != nil {
		return err
	}
	for _, child := range names {
		var status unix.Stat_t
		switch err = unix.Fstatat(int(directory.Fd()), child, &status, unix.AT_SYMLINK_NOFOLLOW); {
		case errors.Is(err, os.ErrPermission):
			return nil
		case err != nil:
			err = &os.PathError{Op: "stat", Path: filepath.Join(directory.Name(), child), Err: err}
		case status.Mode&unix.S_IFMT == unix.S_IFDIR:
			err = restorer.collectLinks(ctx, directory, child, filepath.Join(path, child))
		case status.Nlink > 1:
			restorer.linkPaths[status.Ino] = append(restorer.linkPaths[status.Ino], filepath.Join(path, child))
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// linkMissingNames handles the paths of one staged file.
func (restorer *linkRestorer) linkMissingNames(ctx context.Context, paths []string) error {
	var missingPaths, survivingPaths []string
	for _, path := range paths {
		_, err := restorer.target.Lstat(path)
		switch errno, isErrno := errors.AsType[syscall.Errno](err); {
		case restorer.isReplaced[path]:
			missingPaths = append(missingPaths, path)
		case err == nil:
			survivingPaths = append(survivingPaths, path)
		case errors.Is(err, os.ErrNotExist):
			missingPaths = append(missingPaths, path)
		case isErrno && !slices.Contains([]syscall.Errno{unix.ENOTDIR, unix.ELOOP, unix.ENAMETOOLONG, unix.EACCES}, errno):
			return err // The other errors are about a directory of path, which moveStagedNames skips or reports.
		}
	}
	if len(missingPaths) == 0 || len(survivingPaths) == 0 {
		return nil
	}
	for _, path := range survivingPaths {
		if isLinked, err := restorer.linkToSurvivor(ctx, path, missingPaths); isLinked || err != nil {
			return err
		}
	}
	fmt.Fprintf(restorer.warnings, "%q becomes a separate file: its hard link %q has changed since the snapshot, or cannot be linked.\n", missingPaths[0], survivingPaths[0])
	return nil
}

// linkToSurvivor compares and links through one descriptor, so a file that replaces the survivor meanwhile is not linked.
func (restorer *linkRestorer) linkToSurvivor(ctx context.Context, survivingPath string, missingPaths []string) (isLinked bool, err error) {
	survivor, err := restorer.target.OpenFile(survivingPath, unix.O_PATH|unix.O_NOFOLLOW, 0)
	if err != nil {
		return false, err
	}
	defer survivor.Close()
	staged, err := restorer.staging.OpenFile(filepath.Join(stagedTreeName, survivingPath), unix.O_PATH|unix.O_NOFOLLOW, 0)
	if err != nil {
		return false, err
	}
	defer staged.Close()
	isLinked, err = areFilesEqual(ctx, staged, survivor)
	for index := 0; isLinked && err == nil && index < len(missingPaths); index++ {
		if err = unix.Linkat(unix.AT_FDCWD, getDescriptorPath(survivor), int(restorer.stagingDirectory.Fd()), stagedLinkName, unix.AT_SYMLINK_FOLLOW); err == nil {
			if err := restorer.replaceStagedName(filepath.Join(stagedTreeName, missingPaths[index])); err != nil {
				return false, err
			}
		}
	}
	// The survivor is unreadable, incomplete, sealed or in another mount, or it may get no further name.
	if slices.ContainsFunc([]error{os.ErrPermission, unix.EIO, unix.EROFS, unix.EXDEV, unix.EMLINK}, func(cause error) bool { return errors.Is(err, cause) }) {
		return false, nil
	}
	return isLinked, err
}

// replaceStagedName renames stagedLinkName to path. Its directory keeps its mode and, if the caller may set that, its modification time.
func (restorer *linkRestorer) replaceStagedName(path string) error {
	staging, directory := restorer.staging, filepath.Dir(path)
	info, err := staging.Lstat(directory)
	if err != nil {
		return err
	}
	if err = staging.Rename(stagedLinkName, path); errors.Is(err, unix.EACCES) && staging.Chmod(directory, info.Mode()|0o200) == nil {
		err = errors.Join(staging.Rename(stagedLinkName, path), staging.Chmod(directory, info.Mode()))
	}
	if timeErr := staging.Chtimes(directory, time.Time{}, info.ModTime()); !errors.Is(timeErr, os.ErrPermission) {
		return errors.Join(err, timeErr)
	}
	return err
}

// areFilesEqual compares the type, mode, owner, modification time and content of two O_PATH descriptors.
func areFilesEqual(ctx context.Context, left, right *os.File) (bool, error) {
	var leftStatus, rightStatus syscall.Stat_t
	if err := errors.Join(syscall.Fstat(int(left.Fd()), &leftStatus), syscall.Fstat(int(right.Fd()), &rightStatus)); err != nil {
		return false, err
	}
	selectFields := func(status *syscall.Stat_t) syscall.Stat_t {
		return syscall.Stat_t{Mode: status.Mode, Uid: status.Uid, Gid: status.Gid, Rdev: status.Rdev, Size: status.Size, Mtim: status.Mtim}
	}
	if selectFields(&leftStatus) != selectFields(&rightStatus) {
		return false, nil
	}
	switch leftStatus.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		return areContentsEqual(ctx, getDescriptorPath(left), getDescriptorPath(right), leftStatus.Size)
	case unix.S_IFLNK:
		var leftTarget, rightTarget [unix.PathMax]byte
		_, leftErr := unix.Readlinkat(int(left.Fd()), "", leftTarget[:])
		_, rightErr := unix.Readlinkat(int(right.Fd()), "", rightTarget[:])
		return leftTarget == rightTarget, errors.Join(leftErr, rightErr)
	}
	return true, nil
}

func areContentsEqual(ctx context.Context, leftPath, rightPath string, byteCount int64) (bool, error) {
	left, err := os.Open(leftPath)
	if err != nil {
		return false, err
	}
	defer left.Close()
	right, err := os.Open(rightPath)
	if err != nil {
		return false, err
	}
	defer right.Close()
	chunkBytes := min(byteCount, comparisonChunkBytes)
	leftChunk, rightChunk := make([]byte, chunkBytes), make([]byte, chunkBytes)
	for offset := int64(0); offset < byteCount; offset += chunkBytes {
		length := min(chunkBytes, byteCount-offset)
		_, leftErr := left.ReadAt(leftChunk[:length], offset)
		_, rightErr := right.ReadAt(rightChunk[:length], offset)
		if errors.Is(rightErr, io.EOF) {
			return false, nil // It has been truncated meanwhile.
		}
		if err := errors.Join(leftErr, rightErr, ctx.Err()); err != nil || !bytes.Equal(leftChunk, rightChunk) {
			return false, err
		}
	}
	return true, nil
}
