package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The methods of the trash. Their paths need not exist.
const (
	ListTrash    Method[struct{}, TrashListing]                  = "list-trash"
	restoreTrash Method[trashRestoreRequest, TrashRestoreResult] = "restore-trash"
)

// TrashListing is volume.TrashListing in JSON.
type TrashListing struct {
	Entries []TrashEntry `json:"entries"`
	// Refusal, if not empty, is why Entries may be incomplete.
	Refusal string `json:"refusal,omitempty"`
	// Retention is trash_retention in the mount's cluster file.
	Retention time.Duration `json:"retention"`
}

// TrashEntry is one earlier state of a name.
type TrashEntry struct {
	ID string `json:"id"`
	// Path is relative to the listed directory.
	Path   []byte         `json:"path"`
	Reason pb.TrashReason `json:"reason"`
	// Mode includes the S_IFMT bits.
	Mode         uint32 `json:"mode"`
	UID          uint32 `json:"uid"`
	Size         uint64 `json:"size"`
	MtimeNs      int64  `json:"mtime_ns"`
	TimeNs       int64  `json:"time_ns"`
	ExpiryTimeNs int64  `json:"expiry_time_ns"`
	// ChangerUID has removed, replaced or truncated it.
	ChangerUID uint32 `json:"changer_uid"`
	Site       string `json:"site"`
}

// TrashRestore has the fields of volume.TrashRestore with these names.
type TrashRestore struct {
	EntryID string        `json:"entry_id,omitempty"`
	Since   time.Duration `json:"since,omitempty"`
	// NewPath, if not nil, is from FindNewPath.
	NewPath *CanonicalPath `json:"new_path,omitempty"`
}

type trashRestoreRequest struct {
	TrashRestore
	// Name, if not empty, is the last component of the path. It may be a symbolic link.
	Name []byte `json:"name,omitempty"`
}

// TrashRestoreResult is volume.TrashRestoreResult in JSON.
type TrashRestoreResult struct {
	EntryID         string               `json:"entry,omitempty"`
	RestoredCount   uint64               `json:"restored"`
	ByteCount       uint64               `json:"bytes"`
	UnselectedCount uint64               `json:"unselected"`
	ForbiddenCount  uint64               `json:"forbidden"`
	Missing         []volume.MissingName `json:"missing_names,omitempty"`
	MissingCount    uint64               `json:"missing"`
}

// RestoreTrash restores an entry of path.
func RestoreTrash(ctx context.Context, path string, restore TrashRestore, report func(volume.Progress)) (TrashRestoreResult, error) {
	directory, name := filepath.Split(strings.TrimRight(path, "/"))
	if name == "" || name == "." || name == ".." {
		return restoreTrash.Invoke(ctx, path, trashRestoreRequest{TrashRestore: restore}, report)
	}
	result, err := restoreTrash.Invoke(ctx, directory+".", trashRestoreRequest{restore, []byte(name)}, report)
	if errors.Is(err, errOutsideMount) { // It may be the mount point.
		return restoreTrash.Invoke(ctx, path, trashRestoreRequest{TrashRestore: restore}, report)
	}
	if err != nil {
		err = fmt.Errorf("%q: %w", path, errors.Unwrap(err))
	}
	return result, err
}

// resolveTrashPath returns the command's path, followed by name unless that is empty, and the steps of its existing part.
func (call *Call) resolveTrashPath(ctx context.Context, name string) (resolved volume.TrashPath, steps []step, err error) {
	call.acceptsMissingNames = true
	if steps, err = call.resolveSteps(ctx); err != nil {
		return resolved, nil, err
	}
	if name != "" && len(call.missingNames) == 0 {
		if steps, err = call.appendChild(ctx, steps, name); err != nil {
			return resolved, nil, err
		}
	} else if name != "" {
		call.missingNames = append(call.missingNames, name)
	}
	if slices.Contains(call.missingNames, "..") {
		return resolved, nil, syscall.ENOENT
	}
	resolved.Names = append(splitPath(formatSteps(steps)), call.missingNames...)
	for _, step := range steps {
		if fragment.IsDirectory(step.inode.ID) {
			resolved.Directories = append(resolved.Directories, step.inode.ID)
		}
	}
	return resolved, steps, nil
}

// appendChild extends steps or missingNames by name. It follows no symbolic link.
func (call *Call) appendChild(ctx context.Context, steps []step, name string) ([]step, error) {
	directory := steps[len(steps)-1].inode
	if !fragment.IsDirectory(directory.ID) {
		return nil, syscall.ENOTDIR
	}
	if errno := fragment.CheckName(directory.ID, name); errno != 0 {
		return nil, errno
	}
	if err := call.CheckAccess(directory, permission.Search); err != nil {
		return nil, err
	}
	child, _, err := call.lookUpChild(ctx, directory.ID, name)
	if errors.Is(err, syscall.ENOENT) {
		call.missingNames = []string{name}
		return steps, nil
	}
	return append(steps, step{name, child}), err
}

func (methods *placement) listTrash(ctx context.Context, call *Call, _ struct{}) (result TrashListing, err error) {
	directory, steps, err := call.resolveTrashPath(ctx, "")
	if err != nil {
		return result, err
	}
	if last := steps[len(steps)-1].inode; !fragment.IsDirectory(last.ID) {
		return result, syscall.ENOTDIR
	} else if err := call.CheckAccess(last, permission.Search); err != nil {
		return result, err
	}
	listing, exists, err := methods.volume.ListTrash(ctx, call.Caller, directory)
	if err != nil || !exists {
		return result, cmp.Or[error](err, syscall.ENOENT)
	}
	config := methods.volume.GetConnection().GetConfig()
	if result.Retention = config.TrashRetention.Duration; listing.Refusal != nil {
		result.Refusal = listing.Refusal.Error()
	}
	for _, item := range listing.Items {
		result.Entries = append(result.Entries, TrashEntry{
			ID: volume.FormatTrashID(item.TrashEntry), Path: []byte(item.Path), Reason: item.Reason, Mode: item.Inode.Mode, UID: item.Inode.Uid, Size: item.Inode.Size,
			MtimeNs: item.Inode.MtimeNs, TimeNs: item.TimeNs, ExpiryTimeNs: item.ExpiryTimeNs, ChangerUID: item.Uid, Site: config.GetSiteName(item.Key.Site),
		})
	}
	return result, nil
}

// findRestoreTarget returns the value of volume.TrashRestore.Target. steps is the existing part of the source.
func (call *Call) findRestoreTarget(ctx context.Context, steps []step, requested TrashRestore) (target volume.Name, err error) {
	isLiveDirectory := len(call.missingNames) == 0 && fragment.IsDirectory(steps[len(steps)-1].inode.ID)
	switch {
	case requested.NewPath != nil:
		if target, err = call.resolveSnapshotName(ctx, requested.NewPath); err != nil {
			err = fmt.Errorf("the new path: %w", err)
		}
		return target, err
	case isLiveDirectory && requested.Since != 0 && requested.EntryID == "":
		return target, cmp.Or(call.mount.checkWritable(), call.mount.checkNoNestedMountPoint(formatSteps(steps)))
	case isLiveDirectory:
		return target, fmt.Errorf("it exists; --since restores what is missing below it, and --as takes a new path: %w", syscall.EEXIST)
	case len(call.missingNames) == 0:
		return target, fmt.Errorf("it exists, and a restore overwrites nothing; --as takes a new path: %w", syscall.EEXIST)
	case len(call.missingNames) > 1:
		return target, fmt.Errorf("its ancestor %q is missing; restore that, or give --as a new path: %w", call.missingNames[0], syscall.ENOENT)
	}
	return call.getChangeableName(append(steps, step{name: call.missingNames[0]}))
}

func (methods *placement) restoreTrash(ctx context.Context, call *Call, requested trashRestoreRequest) (TrashRestoreResult, error) {
	request := volume.TrashRestore{EntryID: requested.EntryID, Since: requested.Since, Report: call.ReportProgress}
	var steps []step
	var err error
	if request.Source, steps, err = call.resolveTrashPath(ctx, string(requested.Name)); err != nil {
		return TrashRestoreResult{}, err
	}
	if request.Target, err = call.findRestoreTarget(ctx, steps, requested.TrashRestore); err != nil {
		return TrashRestoreResult{}, err
	}
	result, err := methods.volume.RestoreTrash(ctx, call.Caller, request)
	if err != nil && result.RestoredCount > 0 {
		err = fmt.Errorf("%w; %d names are restored, and --since restores the missing ones", err, result.RestoredCount)
	}
	return TrashRestoreResult(result), err
}
