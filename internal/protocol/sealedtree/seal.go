package sealedtree

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxSnapshotAttempts includes a last one that shares nothing with an earlier snapshot.
const maxSnapshotAttempts = 3

var errNotOwner = fmt.Errorf("only the owner of a sealed tree, the user who sealed it and root may change it: %w", syscall.EPERM)

// SealOptions describes a call of Seal.
type SealOptions struct {
	// Caller needs read access to all of Source, and with IsInPlace write access. The owner of an inode always passes.
	Caller *pb.Credentials
	// Source is a directory, which has the permission bits Mode, the owners UID and GID, and the access ACL.
	Source         uint64
	Mode, UID, GID uint32
	ACL            permission.ACL
	// Directory and Name are the link of the sealed tree. With IsInPlace they are that of Source, and otherwise free.
	Directory uint64
	Name      string
	IsInPlace bool
	// CopySites is a bit set. Seal adds a site if the tree would not be at two otherwise.
	CopySites uint32
	// StagedPaths, unless it is empty, makes a snapshot that a restore will unseal. That has only these paths below Source, and
	// belongs with all its extents to the mount's site. So it needs no other site if that has a copy of Source.
	StagedPaths []string

	// MaxNodeCount, if not 0, lowers the limit of the files and directories.
	MaxNodeCount int

	// A Schedule sets these. guard applies to the draft. finishCapture takes the captured top directory, adds to mark, and returns the
	// guard of the pb.Seal.
	scheduled     *pb.ScheduledSnapshot
	guard         *pb.AccessGuard
	omissions     *omissionPolicy
	finishCapture func(top *pb.Inode, mark *pb.ScheduledSnapshot) (*pb.AccessGuard, error)
	// previousSnapshot is the root of the newest snapshot of the policy, or 0.
	previousSnapshot uint64
}

func (options SealOptions) getMaxNodeCount() int {
	return cmp.Or(options.MaxNodeCount, fragment.MaxSealedNodeCount)
}

func (options SealOptions) isStaged() bool { return len(options.StagedPaths) > 0 }

// Seal publishes a sealed tree with the content of options.Source and returns its root. The sites finish
// the copies by themselves. The caller has checked that the user may change the name.
func Seal(cluster Cluster, options SealOptions) (root uint64, err error) {
	root, err = attemptSeal(cluster, options, true)
	// Nothing holds back the removal of a snapshot's base or of a sealed tree in its source, and a file that moves can lose its old extents.
	for attempt := 1; attempt < maxSnapshotAttempts && !options.IsInPlace && isSourceLoss(err); attempt++ {
		root, err = attemptSeal(cluster, options, attempt < maxSnapshotAttempts-1)
	}
	return root, err
}

// sourceLoss marks a failure that the loss of something which the walk has read can cause.
type sourceLoss struct{ error }

func (loss sourceLoss) Unwrap() error { return loss.error }

func isSourceLoss(err error) bool {
	_, isLoss := errors.AsType[sourceLoss](err)
	return isLoss && !errors.Is(err, syscall.ENOSPC)
}

func attemptSeal(cluster Cluster, options SealOptions, mayUseBase bool) (root uint64, err error) {
	template := &pb.Inode{Mode: options.Mode, Uid: options.UID, Gid: options.GID, Seal: new(pb.Seal)}
	if options.ACL != "" {
		template.Xattrs = []*pb.Xattr{{Name: []byte(permission.AccessACLXattr), Value: []byte(options.ACL)}}
	}
	state.ApplyGuard(template, options.guard)
	request := &pb.TreeRequest{
		Credentials: options.Caller, Kind: &pb.TreeRequest_CreateDraft{CreateDraft: template},
		IsSnapshot: !options.IsInPlace && !options.isStaged(), IsLocal: options.isStaged(),
	}
	draft, earlierSnapshots, err := createDraft(cluster, fragment.GetFragmentID(options.Source), request)
	if err != nil {
		return 0, err
	}
	build := &builder{cluster: cluster, options: options, draft: draft, bySource: map[uint64]*builtNode{}, frozen: map[shardAddress]uint64{}}
	defer build.thawFragments()
	defer cluster.HoldDraft(draft)()
	if !mayUseBase {
		earlierSnapshots = nil
	}
	build.packer = newPacker(cluster, draft, loadBase(cluster, options.Caller, draft, earlierSnapshots))
	build.extentOrigins = map[fragment.ExtentID]uint32{}
	maps.Copy(build.extentOrigins, build.packer.base.packSites)
	seal, err := build.prepareSeal()
	if err != nil {
		return 0, err
	}
	seal.Scheduled, seal.Guard = build.mark, build.guard
	publish := &pb.Publish{Directory: options.Directory, Name: []byte(options.Name), Draft: draft, Seal: seal}
	if options.IsInPlace {
		publish.Replaced = options.Source
	}
	return draft, publishDraft(cluster, options.Caller, publish)
}

func (build *builder) prepareSeal() (*pb.Seal, error) {
	if err := build.readSource(); err != nil {
		return nil, err
	}
	if err := build.assignExtentSites(); err != nil {
		return nil, err
	}
	build.omitUnavailableFiles()
	if build.mark != nil && build.mark.RemovedSites != nil { // The mark has format version 5.
		build.loadPreviousSnapshot().recordRetained(build.mark, build.bySource)
	}
	seal, extents, err := build.storeManifest()
	if err != nil {
		return nil, err
	}
	if seal.CopySites, err = chooseCopySites(build.cluster, build.options.CopySites, fragment.GetHome(build.draft), extents); err != nil {
		return nil, err
	}
	batches := batchReferences(extents, build.draft, 0)
	var origins []*pb.Extent
	for _, batch := range batches {
		for _, reference := range batch.References {
			site := build.extentOrigins[fragment.GetExtentID(reference.Extent)]
			if reference.Extent.ClaimFile == build.draft { // The root's site may have to fetch the packs from the mount's.
				site = build.cluster.GetSite()
			}
			if site != 0 {
				reference.Extent = reference.Extent.CloneVT()
				reference.Extent.Site = site
			}
			origins = append(origins, reference.Extent)
		}
	}
	if build.options.isStaged() {
		if err := checkSpace(build.cluster, origins, build.draft, fragment.GetHome(build.draft)); err != nil {
			return nil, err
		}
	}
	if err := addReferences(build.cluster, batches); err != nil {
		return nil, sourceLoss{cmp.Or(build.findLostFile(errors.Is(err, holder.ErrExtentLost)), err)}
	}
	return seal, startCopies(build.cluster, extents, build.draft, seal.CopySites)
}

func (build *builder) readSnapshotSource() (err error) {
	if build.captured, err = captureTree(build.cluster, build.options, build.draft, build.packer); err != nil {
		return err
	}
	if top := build.captured[build.options.Source]; build.options.scheduled != nil && top.node != nil {
		build.mark = build.options.scheduled.CloneVT()
		if build.guard, err = build.options.finishCapture(top.node.Inode, build.mark); err != nil {
			return err
		}
		if err := build.omitScheduledSnapshots(); err != nil {
			return err
		}
	}
	return build.walkTree()
}

func (build *builder) readSource() error {
	if !build.options.IsInPlace {
		return build.readSnapshotSource()
	}
	if err := build.walkTree(); err != nil {
		return err
	}
	// This follows the walk, because a file can be opened during it, and would then be writable in a replaced tree.
	reply, err := callTree(build.cluster, fragment.RootID, pb.Class_CLASS_DEMAND, &pb.TreeRequest{Kind: &pb.TreeRequest_ListWriters{ListWriters: true}})
	for _, file := range reply.GetFragments() {
		if node := build.bySource[file]; node != nil {
			return fmt.Errorf("%q is open for writing: %w", build.formatPath(node), syscall.EBUSY)
		}
	}
	return err
}

// thawFragments only saves the shards the time to find out, so that a cut right after the command holds nothing back.
func (build *builder) thawFragments() {
	ids := slices.Sorted(maps.Values(build.frozen))
	_ = build.cluster.RunAll(len(ids), len(ids), func(index int) error {
		_, _ = callTree(build.cluster, ids[index], pb.Class_CLASS_DEMAND, &pb.TreeRequest{Kind: &pb.TreeRequest_Thaw{Thaw: build.draft}})
		return nil
	})
}

// createDraft creates a draft in the shard of source: at the owner of source if it will be sealed, unless request is local, and otherwise at the mount's site.
func createDraft(cluster Cluster, source uint64, request *pb.TreeRequest) (draft uint64, earlierSnapshots []uint64, err error) {
	reply, err := callTree(cluster, source, pb.Class_CLASS_DEMAND, request)
	return reply.GetCreated(), reply.GetFragments(), err
}

func publishDraft(cluster Cluster, caller *pb.Credentials, publish *pb.Publish) error {
	_, err := cluster.Mutate(&pb.Mutation{Credentials: caller, Kind: &pb.Mutation_Publish{Publish: publish}})
	switch {
	case errors.Is(err, syscall.ESTALE) && publish.Replaced == 0:
		return syscall.EEXIST
	case errors.Is(err, syscall.ESTALE):
		return fmt.Errorf("the directory was renamed or replaced meanwhile: %w", syscall.ENOENT)
	case errors.Is(err, syscall.EHOSTUNREACH) && publish.Draft != 0 && releaseDraft(cluster, publish.Draft) == nil:
		return fmt.Errorf("nothing has changed: %w", err)
	case errors.Is(err, syscall.EHOSTUNREACH), errors.Is(err, syscall.EINTR):
		return fmt.Errorf("the change took effect whole or not at all: %w", err)
	case errors.Is(err, syscall.EBUSY):
		return fmt.Errorf("the directory that gets the tree is being sealed by another command: %w", err)
	case errors.Is(err, syscall.EIO):
		return fmt.Errorf("nothing has changed, because the mount was silent or took too long: %w", err)
	}
	return err
}

// releaseDraft succeeds only if draft has not been published. It never will be then.
func releaseDraft(cluster Cluster, draft uint64) error {
	release := &pb.Operation{Fragment: draft, Kind: &pb.Operation_CommitWrite{CommitWrite: &pb.CommitWrite{Fence: firstFence, Release: true}}}
	_, err := cluster.Mutate(&pb.Mutation{Kind: &pb.Mutation_Update{Update: release}})
	return err
}

// inspectRoot is inspectFragment for a sealed root.
func inspectRoot(cluster Cluster, root uint64) (inode *pb.Inode, ownerSite uint32, err error) {
	if inode, ownerSite, err = inspectFragment(cluster, root); err == nil && inode.Seal == nil {
		return nil, 0, syscall.ESTALE
	}
	return inode, ownerSite, err
}

// inspectFragment returns the current inode of id, from its owner.
func inspectFragment(cluster Cluster, id uint64) (inode *pb.Inode, ownerSite uint32, err error) {
	reply, err := cluster.Call(&pb.Message{Fragment: id, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Inspect{Inspect: &pb.Inspect{Fragments: []uint64{id}}}})
	if err != nil {
		return nil, 0, err
	}
	if len(reply.Grants) == 0 {
		return nil, 0, syscall.ESTALE
	}
	return reply.Grants[0].Inode, reply.Grants[0].OwnerSite, nil
}

// loadPermittedTree returns the tree of root if caller may unseal it.
func loadPermittedTree(cluster Cluster, caller *pb.Credentials, root uint64) (*Tree, error) {
	tree, err := cluster.LoadTree(root)
	if err == nil && !state.MayUnseal(caller, tree.Root) {
		err = errNotOwner
	}
	return tree, err
}
