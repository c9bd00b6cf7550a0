package control

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// The methods of sealed trees.
const (
	Seal   Method[SealParameters, struct{}]   = "seal"
	Unseal Method[UnsealParameters, struct{}] = "unseal"
	// ListSources returns the inode number of the source of a snapshot's directory and of each of its entries, by their inode numbers.
	ListSources Method[struct{}, map[uint64]uint64] = "list-sources"
	// canonicalize resolves the second path of a command, which may leave and enter mounts.
	canonicalize Method[struct{}, CanonicalPath] = "canonicalize"
)

// SealParameters are those of Seal.
type SealParameters struct {
	// Snapshot, if not nil, is the new name of the sealed tree, from FindNewPath.
	Snapshot *CanonicalPath `json:"snapshot,omitempty"`
	// StagedPaths is that of sealedtree.SealOptions. Its elements need not be UTF-8.
	StagedPaths [][]byte `json:"staged_paths,omitempty"`
	CopySites   []string `json:"copy_sites"`
	Wait        bool     `json:"wait"`
}

// UnsealParameters are those of Unseal.
type UnsealParameters struct {
	Remove bool `json:"remove"`
	// RequireRemovable fails unless the caller could delete all of the unsealed tree.
	RequireRemovable bool `json:"require_removable,omitempty"`
	// IsStaged states that the tree will be renamed into the parent of its parent. IsMerged and Overwrites are those of volume.RestoreTarget.
	IsStaged   bool `json:"is_staged,omitempty"`
	IsMerged   bool `json:"is_merged,omitempty"`
	Overwrites bool `json:"overwrites,omitempty"`
}

// CanonicalPath is a path from a mount point, without symbolic links.
type CanonicalPath struct {
	// Mount identifies the mount that resolved it.
	Mount int    `json:"mount"`
	Path  []byte `json:"path"`
	// ResolvedID is the fragment at Path or, from FindNewPath, at its parent. It is 0 from a mount of format version 4.
	ResolvedID uint64 `json:"resolved_id,omitempty"`
}

// FindNewPath resolves all of newPath but its last component.
func FindNewPath(ctx context.Context, newPath string) (*CanonicalPath, error) {
	directory, name := path.Split(strings.TrimRight(newPath, "/"))
	if newPath == "" {
		return nil, fmt.Errorf("%q: %w", newPath, syscall.ENOENT)
	}
	if name == "" || name == "." || name == ".." {
		return nil, fmt.Errorf("%q: %w", newPath, syscall.EEXIST)
	}
	if directory == "" {
		directory = "."
	}
	found, err := canonicalize.Invoke(ctx, directory, struct{}{}, nil)
	found.Path = append(found.Path, "/"+name...)
	return &found, err
}

// SealInfo describes the sealed tree that has a file or directory.
type SealInfo struct {
	Time time.Time `json:"time"`
	UID  uint32    `json:"uid"`
	// Files counts the files and directories of the whole tree, and Bytes sums their sizes.
	Files uint64 `json:"files"`
	Bytes uint64 `json:"bytes"`
	// Copies names the sites whose copy is durable and has a pinned path, and PendingCopies the others.
	Copies        []string `json:"copies"`
	PendingCopies []string `json:"pending_copies"`
}

// describeSeal returns nil if seal is.
func describeSeal(seal *pb.Seal, config *cluster.Config) *SealInfo {
	if seal == nil {
		return nil
	}
	return &SealInfo{
		Time: time.Unix(0, seal.TimeNs).UTC(), UID: seal.Uid, Files: seal.NodeCount, Bytes: seal.Size,
		Copies: config.ListSiteNames(fragment.ListSites(seal.CompleteSites)), PendingCopies: config.ListSiteNames(fragment.ListSites(seal.CopySites &^ seal.CompleteSites)),
	}
}

func (*placement) canonicalizePath(ctx context.Context, call *Call, _ struct{}) (CanonicalPath, error) {
	steps, err := call.resolveSteps(ctx)
	if err != nil {
		return CanonicalPath{}, err
	}
	return CanonicalPath{Mount: call.mount.id, Path: []byte(strings.TrimPrefix(formatSteps(steps), call.mount.root)), ResolvedID: steps[len(steps)-1].inode.ID}, nil
}

func (methods *placement) listSources(ctx context.Context, call *Call, _ struct{}) (map[uint64]uint64, error) {
	directory, err := call.ResolvePath(ctx)
	if err == nil {
		err = call.CheckAccess(directory, permission.Read|permission.Search)
	}
	if err != nil || !directory.IsSealed {
		return nil, err
	}
	return methods.volume.ListSnapshotSources(ctx, directory.ID)
}

// getChangeableName returns the name of the last of steps, if the caller may replace it.
func (call *Call) getChangeableName(steps []step) (volume.Name, error) {
	if len(steps) == 1 {
		return volume.Name{}, fmt.Errorf("it is the root directory: %w", syscall.EBUSY)
	}
	if err := call.mount.checkWritable(); err != nil {
		return volume.Name{}, err
	}
	parent, last := steps[len(steps)-2].inode, steps[len(steps)-1]
	return volume.Name{Directory: parent.ID, Name: last.name}, volume.CheckNameChange(call.Caller, parent, last.inode)
}

// getReplaceableName is getChangeableName for a tree that is detached. Its mount points would be too.
func (call *Call) getReplaceableName(ctx context.Context, steps []step) (volume.Name, error) {
	name, err := call.getChangeableName(steps)
	if err == nil {
		err = call.addCurrentMountPoints(ctx)
	}
	if err != nil {
		return name, err
	}
	return name, call.mount.checkNoMountPoint(formatSteps(steps))
}

// resolveInSameMount resolves the second path of a command, which is the part of canonical.Path that has been resolved before.
func (call *Call) resolveInSameMount(ctx context.Context, canonical *CanonicalPath, path string) ([]step, error) {
	if canonical.Mount != call.mount.id {
		return nil, fmt.Errorf("it is in another mount: %w", syscall.EXDEV)
	}
	second := &Call{Caller: call.Caller, namespace: call.namespace, mount: call.mount, path: path}
	if canonical.ResolvedID != 0 {
		second.start, second.path = pathStart{id: canonical.ResolvedID, path: path}, ""
	}
	steps, err := second.resolveSteps(ctx)
	if _, isRedirect := errors.AsType[redirectError](err); isRedirect {
		return nil, fmt.Errorf("it leaves the mount: %w", syscall.EXDEV)
	}
	return steps, err
}

func (call *Call) resolveSnapshotName(ctx context.Context, snapshot *CanonicalPath) (volume.Name, error) {
	directory, name := path.Split(string(snapshot.Path))
	steps, err := call.resolveInSameMount(ctx, snapshot, directory)
	if err != nil {
		return volume.Name{}, err
	}
	return call.getChangeableName(append(steps, step{name: name}))
}

func (methods *placement) sealTree(ctx context.Context, call *Call, parameters SealParameters) (none struct{}, err error) {
	request := volume.SealRequest{IsSnapshot: parameters.Snapshot != nil, Wait: parameters.Wait, Report: call.ReportProgress}
	for _, path := range parameters.StagedPaths {
		request.StagedPaths = append(request.StagedPaths, string(path))
	}
	if request.CopySites, err = methods.volume.GetConnection().GetConfig().FindSiteNumbers(parameters.CopySites); err != nil {
		return none, err
	}
	steps, err := call.resolveSteps(ctx)
	if err != nil {
		return none, err
	}
	switch request.Source = steps[len(steps)-1].inode; {
	case request.IsSnapshot:
		if request.Target, err = call.resolveSnapshotName(ctx, parameters.Snapshot); err != nil {
			return none, fmt.Errorf("the new path: %w", err)
		}
	case request.Source.IsSealed:
		request.Target, err = call.getChangeableName(steps)
	default:
		request.Target, err = call.getReplaceableName(ctx, steps)
	}
	if err != nil {
		return none, err
	}
	return none, methods.volume.Seal(ctx, call.Caller, request)
}

func (methods *placement) unsealTree(ctx context.Context, call *Call, parameters UnsealParameters) (none struct{}, err error) {
	steps, err := call.resolveSteps(ctx)
	if err != nil {
		return none, err
	}
	name, err := call.getReplaceableName(ctx, steps)
	if err == nil && parameters.RequireRemovable {
		err = methods.volume.CheckRemovable(ctx, call.Caller, steps[len(steps)-1].inode.ID)
	}
	if err != nil {
		return none, err
	}
	if parameters.IsStaged {
		if len(steps) < 3 || parameters.Remove {
			return none, fmt.Errorf("is_staged needs a tree in a subdirectory, and excludes remove: %w", syscall.EINVAL)
		}
		target := volume.RestoreTarget{Directory: steps[len(steps)-3].inode.ID, IsMerged: parameters.IsMerged, Overwrites: parameters.Overwrites}
		err = methods.volume.UnsealForRestore(ctx, call.Caller, name, target, call.ReportProgress)
		if err != nil && ctx.Err() != nil { // The command may have been killed, and rm cannot delete a sealed tree.
			_ = methods.volume.Unseal(context.WithoutCancel(ctx), call.Caller, name, true, nil)
		}
		return none, err
	}
	return none, methods.volume.Unseal(ctx, call.Caller, name, parameters.Remove, call.ReportProgress)
}
