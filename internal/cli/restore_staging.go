package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
)

// These are the entries of a staging directory. Its command locks stagingLockName before it creates stagedTreeName.
const (
	stagedTreeName  = "tree"
	stagingLockName = "lock"
)

// lockStaging passes openFlags to open, and lockFlags to flock. Closing the result releases the lock.
func lockStaging(staging *os.File, openFlags, lockFlags int) (*os.File, error) {
	path := filepath.Join(staging.Name(), stagingLockName)
	descriptor, err := unix.Openat(int(staging.Fd()), stagingLockName, openFlags|unix.O_RDWR|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	lock := os.NewFile(uintptr(descriptor), path)
	if err := unix.Flock(descriptor, unix.LOCK_EX|lockFlags); err != nil {
		return nil, errors.Join(&os.PathError{Op: "flock", Path: path, Err: err}, lock.Close())
	}
	return lock, nil
}

// removeAbandonedStaging removes the sealed trees of the killed commands of this user in parent, which rm cannot, and then their staging directories.
// It leaves an unsealed tree: a command that has only lost its lock would restore a part of that. A failure leaves the directory as it was.
func removeAbandonedStaging(ctx context.Context, parent *os.File) {
	entries, _ := os.ReadDir(getDescriptorPath(parent))
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), sealedtree.StagingPrefix) {
			continue
		}
		if staging, err := openDirectoryAt(parent, entry.Name()); err == nil {
			if removeAbandonedTree(ctx, staging) == nil {
				_ = unix.Unlinkat(int(parent.Fd()), entry.Name(), unix.AT_REMOVEDIR)
			}
			_ = staging.Close()
		}
	}
}

func removeAbandonedTree(ctx context.Context, staging *os.File) error {
	var status unix.Stat_t
	_, markErr := unix.Fgetxattr(int(staging.Fd()), sealedtree.StagingXattr, nil)
	if err := errors.Join(markErr, unix.Fstat(int(staging.Fd()), &status)); err != nil {
		return err
	}
	if status.Uid != uint32(os.Geteuid()) { // Its owner could redirect the removal by a symbolic link.
		return unix.EPERM
	}
	lock, err := lockStaging(staging, 0, unix.LOCK_NB)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := control.Unseal.Invoke(ctx, getDescriptorPath(staging)+"/"+stagedTreeName, control.UnsealParameters{Remove: true}, nil); err != nil {
		return err
	}
	return unix.Unlinkat(int(staging.Fd()), stagingLockName, 0)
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
