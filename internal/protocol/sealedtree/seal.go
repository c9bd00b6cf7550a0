package sealedtree

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var errNotOwner = fmt.Errorf("only the owner of a sealed tree, the user who sealed it and root may change it: %w", syscall.EPERM)

// SealOptions describes a call of Seal.
type SealOptions struct {
	// Caller needs read access to all of Source, and with IsInPlace write access. The owner of an inode always passes.
	Caller *pb.Credentials
	// Source is a directory, which has the permission bits Mode and the owners UID and GID.
	Source         uint64
	Mode, UID, GID uint32
	// Directory and Name are the link of the sealed tree. With IsInPlace they are that of Source, and otherwise free.
	Directory uint64
	Name      string
	IsInPlace bool
	// CopySites is a bit set. Seal adds a site if the tree would not be at two otherwise.
	CopySites uint32
}

// Seal publishes a sealed tree with the content of options.Source and returns its root. The sites finish
// the copies by themselves. The caller has checked that the user may change the name.
func Seal(cluster Cluster, options SealOptions) (root uint64, err error) {
	draft, err := createDraft(cluster, options.Caller, fragment.GetFragmentID(options.Source), &pb.Inode{Mode: options.Mode, Uid: options.UID, Gid: options.GID, Seal: new(pb.Seal)})
	if err != nil {
		return 0, err
	}
	build := &builder{cluster: cluster, options: options, draft: draft, bySource: map[uint64]*builtNode{}, frozen: map[shardAddress]uint64{}}
	defer build.thawFragments()
	defer cluster.HoldDraft(draft)()
	seal, err := build.prepareSeal()
	if err != nil {
		return 0, err
	}
	publish := &pb.Publish{Directory: options.Directory, Name: []byte(options.Name), Draft: draft, Seal: seal}
	if options.IsInPlace {
		publish.Replaced = options.Source
	}
	return draft, publishDraft(cluster, options.Caller, publish)
}

func (build *builder) prepareSeal() (*pb.Seal, error) {
	// A replacement must not catch a file that was opened during the walk. For a snapshot that open only waits.
	writers, err := build.listWriters(!build.options.IsInPlace)
	if err != nil {
		return nil, err
	}
	if err := build.walkTree(); err != nil {
		return nil, err
	}
	laterWriters, err := build.listWriters(build.options.IsInPlace)
	if err != nil {
		return nil, err
	}
	for _, file := range slices.Concat(writers, laterWriters) {
		if node := build.bySource[file]; node != nil {
			return nil, fmt.Errorf("%q is open for writing: %w", build.formatPath(node), syscall.EBUSY)
		}
	}
	if err := build.assignExtentSites(); err != nil {
		return nil, err
	}
	seal, extents, err := build.storeManifest()
	if err != nil {
		return nil, err
	}
	if seal.CopySites, err = chooseCopySites(build.cluster, build.options.CopySites, fragment.GetHome(build.draft), extents); err != nil {
		return nil, err
	}
	batches := batchReferences(extents, build.draft, 0)
	for _, batch := range batches {
		for _, reference := range batch.References {
			if reference.Extent.ClaimFile == build.draft { // The root's site may have to fetch the packs from the mount's.
				reference.Extent = reference.Extent.CloneVT()
				reference.Extent.Site = build.cluster.GetSite()
			}
		}
	}
	if err := addReferences(build.cluster, batches); err != nil {
		return nil, cmp.Or(build.findLostFile(), err)
	}
	return seal, startCopies(build.cluster, extents, build.draft, seal.CopySites)
}

// listWriters returns the files that any mount has open for writing, or none without isNeeded.
func (build *builder) listWriters(isNeeded bool) ([]uint64, error) {
	if !isNeeded {
		return nil, nil
	}
	reply, err := callTree(build.cluster, fragment.RootID, pb.Class_CLASS_DEMAND, &pb.TreeRequest{Kind: &pb.TreeRequest_ListWriters{ListWriters: true}})
	return reply.GetFragments(), err
}

// thawFragments only saves the shards the time to find out, so that a cut right after the command holds nothing back.
func (build *builder) thawFragments() {
	ids := slices.Sorted(maps.Values(build.frozen))
	_ = build.cluster.RunAll(len(ids), len(ids), func(index int) error {
		_, _ = callTree(build.cluster, ids[index], pb.Class_CLASS_DEMAND, &pb.TreeRequest{Kind: &pb.TreeRequest_Thaw{Thaw: build.draft}})
		return nil
	})
}

// createDraft creates a draft in the shard of source: at the owner of source if it will be sealed, and otherwise at the mount's site.
func createDraft(cluster Cluster, caller *pb.Credentials, source uint64, template *pb.Inode) (uint64, error) {
	reply, err := callTree(cluster, source, pb.Class_CLASS_DEMAND, &pb.TreeRequest{Credentials: caller, Kind: &pb.TreeRequest_CreateDraft{CreateDraft: template}})
	return reply.GetCreated(), err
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

// inspectRoot returns the current fragment of a sealed root, from its owner.
func inspectRoot(cluster Cluster, root uint64) (inode *pb.Inode, ownerSite uint32, err error) {
	reply, err := cluster.Call(&pb.Message{Fragment: root, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Inspect{Inspect: &pb.Inspect{Fragments: []uint64{root}}}})
	if err != nil {
		return nil, 0, err
	}
	if len(reply.Grants) == 0 || reply.Grants[0].Inode.Seal == nil {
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
