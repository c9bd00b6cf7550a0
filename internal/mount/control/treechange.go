package control

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

const changeTree Method[treeChangeRequest, TreeChangeResult] = "change_tree"

// waitsAfterInterruption reports whether the command must outlive the changes that the mount has in flight for it.
// They would otherwise undo what the user does next, such as a restore.
func (message request) waitsAfterInterruption() bool { return message.Method == string(changeTree) }

// TreeChange is "chmod -R" if it has Mode, "chown -R" if it has UID or GID, and "rm -r" with Removes.
type TreeChange struct {
	Removes bool    `json:"removes,omitempty"`
	Mode    *string `json:"mode,omitempty"`
	Umask   uint32  `json:"umask,omitempty"`
	UID     *uint32 `json:"uid,omitempty"`
	GID     *uint32 `json:"gid,omitempty"`
}

type treeChangeRequest struct {
	TreeChange
	// Name, if not empty, is the top of the tree in the directory at the command's path. It may be a symbolic link.
	Name           []byte `json:"name,omitempty"`
	NeedsDirectory bool   `json:"needs_directory,omitempty"`
}

// TreeChangeResult has up to volume.MaxListedFailureCount of the entries that were not changed.
type TreeChangeResult struct {
	FailureCount uint64        `json:"failure_count"`
	Failures     []TreeFailure `json:"failures"`
}

// TreeFailure is volume.TreeFailure in JSON.
type TreeFailure struct {
	Path      []byte `json:"path"`
	IsListing bool   `json:"is_listing"`
	Cause     string `json:"cause"`
}

// ChangeTree applies change at and below path. If path is a symbolic link, only chmod follows it, as in coreutils.
func ChangeTree(ctx context.Context, path string, change TreeChange, report func(volume.Progress)) (TreeChangeResult, error) {
	trimmed := strings.TrimRight(path, "/")
	directory, name := filepath.Split(trimmed)
	hasName, hasSlash := name != "" && name != "." && name != "..", trimmed != path
	switch {
	case change.Removes && !hasName:
		return TreeChangeResult{}, fmt.Errorf(`%q: the path must end in a name other than "." and "..": %w`, path, syscall.EINVAL)
	case !change.Removes && (change.Mode != nil || !hasName || hasSlash):
		return changeTree.Invoke(ctx, path, treeChangeRequest{TreeChange: change}, report)
	}
	request := treeChangeRequest{TreeChange: change, Name: []byte(name), NeedsDirectory: hasSlash}
	result, err := changeTree.Invoke(ctx, directory+".", request, report)
	if errors.Is(err, errOutsideMount) && !change.Removes {
		if _, linkErr := os.Readlink(path); errors.Is(linkErr, syscall.EINVAL) { // It may be the mount point.
			return changeTree.Invoke(ctx, path, treeChangeRequest{TreeChange: change}, report)
		}
	}
	if err != nil {
		err = fmt.Errorf("%q: %w", path, errors.Unwrap(err))
	}
	return result, err
}

// convertChange validates the change of call.
func (call *Call) convertChange(requested treeChangeRequest) (change volume.TreeChange, err error) {
	change = volume.TreeChange{Caller: call.Caller, UID: requested.UID, GID: requested.GID, Report: call.ReportProgress}
	isInvalidID := func(id *uint32) bool { return id != nil && *id == math.MaxUint32 }
	switch setsOwners, setsMode := change.UID != nil || change.GID != nil, requested.Mode != nil; {
	case requested.Removes == (setsOwners || setsMode), setsOwners && setsMode, requested.Removes && len(requested.Name) == 0:
		err = fmt.Errorf("the request must have exactly one of a removal with a name, a mode and owners: %w", syscall.EINVAL)
	case isInvalidID(change.UID) || isInvalidID(change.GID):
		err = fmt.Errorf("%d is no user or group: %w", uint32(math.MaxUint32), syscall.EINVAL)
	case setsOwners && call.Caller.UserNamespace != nil:
		err = fmt.Errorf("the command cannot map the IDs of a user namespace, so use chown(1) there: %w", syscall.EPERM)
	case setsMode:
		change.Mode, err = permission.ParseModeChange(*requested.Mode, requested.Umask)
	}
	return change, errors.Join(err, call.mount.checkWritable())
}

// resolveTop returns the top of the requested tree, its name if the request has one, and its path from the root of the file system.
func (call *Call) resolveTop(ctx context.Context, requested treeChangeRequest) (top uint64, name volume.Name, path string, err error) {
	inode, err := call.ResolvePath(ctx)
	if err != nil || len(requested.Name) == 0 {
		return inode.ID, name, call.resolvedPath, err
	}
	if inode.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		return 0, name, "", syscall.ENOTDIR
	}
	if err := call.CheckAccess(inode, permission.Search); err != nil {
		return 0, name, "", err
	}
	name = volume.Name{Directory: inode.ID, Name: string(requested.Name)}
	child, _, err := call.lookUpChild(ctx, name.Directory, name.Name)
	if err == nil && requested.NeedsDirectory && child.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		err = syscall.ENOTDIR
	}
	return child.ID, name, filepath.Join(call.resolvedPath, name.Name), err
}

func (methods *placement) changeTree(ctx context.Context, call *Call, requested treeChangeRequest) (result TreeChangeResult, err error) {
	call.unresolvedName = string(requested.Name)
	change, err := call.convertChange(requested)
	if err != nil {
		return result, err
	}
	top, name, path, err := call.resolveTop(ctx, requested)
	if err != nil {
		return result, err
	}
	call.resolvedID, call.resolvedPath, call.unresolvedName = top, path, ""
	if err := call.addCurrentMountPoints(ctx); err != nil {
		return result, err
	}
	// The caller sees another file system there, and the command would change the entries that it covers.
	if err = call.mount.checkNoNestedMountPoint(path); err == nil && requested.Removes {
		err = call.mount.checkNoMountPoint(path)
	}
	if err != nil {
		return result, err
	}
	changed, err := methods.volume.ChangeTree(ctx, top, name, change)
	if result.FailureCount = changed.FailureCount; result.FailureCount > 0 {
		call.partialFailure = fmt.Errorf("the change has failed for %d of the entries", result.FailureCount)
	}
	for _, failure := range changed.Failures {
		cause := volume.NameFragments(failure.Err, nil, filepath.Join(path, failure.Path)).Error()
		if errno := volume.GetErrno(failure.Err).Error(); !strings.HasSuffix(cause, errno) {
			cause += ": " + errno // Each line ends like that of coreutils.
		}
		result.Failures = append(result.Failures, TreeFailure{[]byte(failure.Path), failure.IsListing, cause})
	}
	return result, err
}
