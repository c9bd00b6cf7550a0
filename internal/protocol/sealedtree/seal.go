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
	// CopySites is a bit set.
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
	seal, extents, err := build.storeManifest()
	if err != nil {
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
		return nil, err
	}
	return seal, addReferences(build.cluster, batchCopies(extents, build.draft, build.options.CopySites))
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

// InspectRoot returns the current fragment of a sealed root, from its owner.
func InspectRoot(cluster Cluster, root uint64) (*pb.Inode, error) {
	reply, err := cluster.Call(&pb.Message{Fragment: root, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Inspect{Inspect: &pb.Inspect{Fragments: []uint64{root}}}})
	if err != nil {
		return nil, err
	}
	if len(reply.Grants) == 0 || reply.Grants[0].Inode.Seal == nil {
		return nil, syscall.ESTALE
	}
	return reply.Grants[0].Inode, nil
}

// loadPermittedTree returns the tree of root if caller may unseal it.
func loadPermittedTree(cluster Cluster, caller *pb.Credentials, root uint64) (*Tree, error) {
	tree, err := cluster.LoadTree(root)
	if err == nil && !state.MayUnseal(caller, tree.Root) {
		err = errNotOwner
	}
	return tree, err
}

// AddCopies starts copies of the sealed tree root at the sites in the bit set siteMask.
func AddCopies(cluster Cluster, caller *pb.Credentials, root uint64, siteMask uint32) error {
	tree, err := loadPermittedTree(cluster, caller, root)
	if err != nil || siteMask == 0 {
		return err
	}
	extents, err := tree.ListExtents()
	if err != nil {
		return err
	}
	// A copy is complete when it has no pending reference, so all must exist before it is recorded.
	if err := addReferences(cluster, batchCopies(extents, root, siteMask)); err != nil {
		return err
	}
	change := &pb.Operation{Fragment: root, Kind: &pb.Operation_SetCopies{SetCopies: &pb.SetCopies{CopySites: siteMask}}}
	_, err = cluster.Mutate(&pb.Mutation{Credentials: caller, Kind: &pb.Mutation_Update{Update: change}})
	return err
}

// AdvanceCopies returns the bytes that the copies of root still lack. At 0 they are durable, and their paths pinned.
func AdvanceCopies(cluster Cluster, root uint64) (pendingBytes uint64, err error) {
	reply, err := callTree(cluster, root, pb.Class_CLASS_DEMAND, &pb.TreeRequest{Kind: &pb.TreeRequest_AdvanceCopies{AdvanceCopies: true}})
	return reply.GetTree().GetPendingBytes(), err
}

const (
	referenceBatchLength    = 512
	maxConcurrentReferences = 32
)

// batchCopies returns the requests that make each site of siteMask copy those of extents that it lacks.
func batchCopies(extents []*pb.Extent, root uint64, siteMask uint32) (batches []*pb.AddReferences) {
	for _, site := range fragment.ListSites(siteMask) {
		foreign := slices.DeleteFunc(slices.Clone(extents), func(extent *pb.Extent) bool { return extent.Site == site })
		batches = append(batches, batchReferences(foreign, root, site)...)
	}
	return batches
}

// batchReferences groups the references of root by shard. They are for copySite or, if that is 0, for the sites of their extents.
func batchReferences(extents []*pb.Extent, root uint64, copySite uint32) (batches []*pb.AddReferences) {
	open := map[shardAddress]*pb.AddReferences{}
	for _, extent := range extents {
		address := shardAddress{cmp.Or(copySite, extent.Site), fragment.GetShard(extent.ClaimFile)}
		batch := open[address]
		if batch == nil || len(batch.References) == referenceBatchLength {
			batch = &pb.AddReferences{Site: address.site, IsDeferred: copySite != 0}
			open[address], batches = batch, append(batches, batch)
		}
		batch.References = append(batch.References, &pb.Reference{Extent: extent, Holder: root})
	}
	return batches
}

func addReferences(cluster Cluster, batches []*pb.AddReferences) error {
	return cluster.RunAll(len(batches), maxConcurrentReferences, func(index int) error {
		batch := batches[index]
		_, err := callTree(cluster, batch.References[0].Extent.ClaimFile, pb.Class_CLASS_DEMAND, &pb.TreeRequest{Kind: &pb.TreeRequest_AddReferences{AddReferences: batch}})
		return err
	})
}
