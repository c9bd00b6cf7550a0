package lease

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// BeginMutation returns the value for mutation.kept: the leases that this cache has on the affected
// fragments. Until EndMutation it withholds what the mutation changes, so the grantor need not
// recall them. The holder must first invalidate the same in the caches below it, and must not have
// two unresolved mutations of one name.
func (cache *Cache) BeginMutation(mutation *pb.Mutation, now clock.Instant) []*pb.LeaseSerial {
	var kept []*pb.LeaseSerial
	for _, id := range fragment.ListAffected(mutation) {
		cached, _ := cache.getLeased(id, now)
		if cached == nil || IsRelayed(cached.session.number) {
			continue // A relay sends no patch, so its lease is recalled.
		}
		names := fragment.ListChangedNames(mutation, id)
		if slices.ContainsFunc(names, func(name string) bool { return cached.changingNames[name] > 0 }) {
			continue // Two patches of one name could arrive in the wrong order.
		}
		if cached.changingNames == nil && len(names) > 0 {
			cached.changingNames = map[string]int{}
		}
		for _, name := range names {
			cached.changingNames[name]++
		}
		if cached.mutationCount++; len(names) == 0 {
			cached.inodeChangeCount++
		}
		// No recall will end a delayed grant that predates the mutation.
		cached.session.rejectGrantsBelow(id, cached.serial+1)
		kept = append(kept, &pb.LeaseSerial{Fragment: id, Serial: cached.serial, Session: cached.session.number})
	}
	return kept
}

// IsKept reports whether an unresolved mutation of the holder keeps its lease on id.
func (cache *Cache) IsKept(id uint64) bool {
	cached := cache.objects[id]
	return cached != nil && cached.mutationCount > 0 && cached.isLeased()
}

// EndMutation resolves a mutation whose kept field came from BeginMutation. reply is nil if the
// outcome is unknown. Call it before Accept. It applies the patches, clears the serial of each patch
// that it rejects, and ends the kept leases that have none.
func (cache *Cache) EndMutation(mutation *pb.Mutation, reply *pb.Reply) {
	var patched []uint64
	for _, kept := range mutation.Kept {
		if cache.endKeptLease(mutation, kept, reply) {
			patched = append(patched, kept.Fragment)
		}
	}
	for _, grant := range reply.GetGrants() {
		if grant.IsPatch && !slices.Contains(patched, grant.Inode.Id) {
			grant.Serial = 0
		}
	}
}

// DropKeptLease resolves mutation for a lease that BeginMutation returned and that gets no patch.
func (cache *Cache) DropKeptLease(mutation *pb.Mutation, kept *pb.LeaseSerial) {
	cache.endKeptLease(mutation, kept, nil)
}

func (cache *Cache) endKeptLease(mutation *pb.Mutation, kept *pb.LeaseSerial, reply *pb.Reply) (isPatched bool) {
	cached := cache.objects[kept.Fragment]
	names := fragment.ListChangedNames(mutation, kept.Fragment)
	if cached.mutationCount--; len(names) == 0 {
		cached.inodeChangeCount--
	}
	for _, name := range names {
		if cached.changingNames[name]--; cached.changingNames[name] == 0 {
			delete(cached.changingNames, name)
		}
	}
	isIntact := cached.isLeased() && cached.session.number == kept.Session && cached.serial == kept.Serial
	index := slices.IndexFunc(reply.GetGrants(), func(grant *pb.Grant) bool {
		return grant.IsPatch && grant.Inode.Id == kept.Fragment && grant.Serial == kept.Serial
	})
	isPatched = isIntact && index >= 0 && reply.Session == kept.Session && cached.applyPatch(reply.Grants[index])
	if !isPatched && (isIntact || !cached.isLeased()) {
		// Patches of other mutations may have advanced data_version past this one's change.
		cached.serial = 0
		cached.discardData()
	}
	cache.updateUsage(cached)
	return isPatched
}

// applyPatch returns false, and changes nothing, if cached lacks the slices that grant omits.
func (cached *object) applyPatch(grant *pb.Grant) (isApplied bool) {
	if grant.Inode.Version >= cached.inode.Version {
		inode := completeInode(grant, cached.inode)
		if inode == nil {
			return false
		}
		if grant.Inode.DataVersion != cached.inode.DataVersion {
			cached.content, cached.hasContent = nil, false
		}
		cached.inode = inode
	}
	cached.mergeData(grant)
	return true
}

// completeInode returns the inode of grant with all its slices, or nil if they do not follow from those of base.
// A handoff changes the sites in the slices, but not the version.
func completeInode(grant *pb.Grant, base *pb.Inode) *pb.Inode {
	patch, fileSlices := grant.SlicePatch, base.Slices
	switch {
	case patch == nil:
		return grant.Inode
	case base.Epoch != grant.Inode.Epoch || base.Version != patch.BaseVersion && base.Version != patch.Version:
		return nil
	case base.Version != patch.Version && (len(patch.Slices) > 0 || patch.RetainedSize < base.Size):
		fileSlices = fragment.PatchSlices(fileSlices, patch)
	}
	inode := grant.Inode.CloneVT()
	inode.Slices, inode.OmittedSliceCount = fileSlices, 0
	return inode
}
