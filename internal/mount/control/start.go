package control

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

// maxStartAttemptCount bounds the searches for a start whose ancestors are being renamed.
const maxStartAttemptCount = 8

// pathStart is the inode where a command's path starts. Its zero value is the mount point.
type pathStart struct {
	id uint64
	// path led from the mount point to id at some time. It is only a hint.
	path string
}

// splitAtStart divides the value of request.Path.
func splitAtStart(path []byte, startLength int) (startPath, rest string, err error) {
	if startLength < 0 || startLength > min(len(path), maxPathLength) {
		return "", "", fmt.Errorf("start_length %d does not fit a path of %d bytes: %w", startLength, len(path), syscall.EINVAL)
	}
	return string(path[:startLength]), strings.TrimPrefix(string(path[startLength:]), "/"), nil
}

// resolveStart returns the current steps of call.start. The first rootLength are those of the mount point.
func (call *Call) resolveStart(ctx context.Context) (steps []step, rootLength int, err error) {
	root, err := call.resolveMountRoot(ctx)
	if err != nil || call.start.id == 0 {
		return root, len(root), err
	}
	names := splitPath(call.start.path)
	for range maxStartAttemptCount {
		steps, hintErr := call.walkNames(ctx, root, names)
		if hintErr == nil && steps[len(steps)-1].inode.ID == call.start.id {
			return steps, len(root), nil
		}
		if errors.Is(hintErr, syscall.EHOSTUNREACH) {
			return nil, 0, hintErr
		}
		currentNames, err := call.findStartNames(ctx, root[len(root)-1].inode.ID)
		switch {
		case err != nil:
			return nil, 0, err
		case hintErr != nil && !errors.Is(hintErr, syscall.ENOENT) && slices.Equal(currentNames, names):
			return nil, 0, hintErr
		case call.mount.checkMountPoints(call.mount.busyPaths, filepath.Join(call.mount.root, call.start.path)+"/") != nil:
			return nil, 0, fmt.Errorf("%q has been renamed, and the kernel still lists its mount points by that name: %w", call.start.path, syscall.ESTALE)
		}
		names = currentNames
	}
	return nil, 0, fmt.Errorf("%q has been renamed during each of %d searches for it: %w", call.start.path, maxStartAttemptCount, syscall.ESTALE)
}

// walkNames extends ancestors by names. Unlike walkPath it follows no symbolic link, and enters the directories that mounts cover.
func (call *Call) walkNames(ctx context.Context, ancestors []step, names []string) ([]step, error) {
	steps := slices.Clone(ancestors)
	for _, name := range names {
		directory := steps[len(steps)-1].inode
		if directory.Mode&syscall.S_IFMT != syscall.S_IFDIR || name == ".." {
			return nil, syscall.ENOENT
		}
		if err := call.CheckAccess(directory, permission.Search); err != nil {
			return nil, err
		}
		child, _, err := call.lookUpChild(ctx, directory.ID, name)
		if err != nil {
			return nil, nameLookupFailure(err, steps, name)
		}
		steps = append(steps, step{name, child})
	}
	return steps, nil
}

// findStartNames follows the links of call.start up to the directory rootID.
func (call *Call) findStartNames(ctx context.Context, rootID uint64) ([]string, error) {
	names, err := call.findNames(ctx, rootID, call.start.id)
	if errors.Is(err, errOutsideRoot) {
		return nil, fmt.Errorf("%q has been moved out of the mount %q: %w", call.start.path, call.mount.mountPoint, syscall.ESTALE)
	}
	return names, volume.NameFragments(err, nil, filepath.Join(call.mount.root, call.start.path))
}
