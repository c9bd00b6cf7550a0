package protosim

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// kernelEntry is an answer that the cache below a session serves until its expiry or its invalidation.
type kernelEntry struct {
	asked  query
	result view
	expiry clock.Instant
}

func (mount *mount) storeInKernel(id uint64, stored kernelEntry) {
	isReplaced := func(other kernelEntry) bool {
		return other.asked.name == stored.asked.name && other.asked.list == stored.asked.list
	}
	if stored.expiry != 0 {
		mount.kernelCache[id] = append(slices.DeleteFunc(mount.kernelCache[id], isReplaced), stored)
	}
}

func (mount *mount) checkKernelCache(id uint64) {
	for _, stored := range mount.kernelCache[id] {
		if mount.Now() < stored.expiry {
			mount.sim.counts["read of the kernel's cache"]++
			mount.sim.model.checkView(mount, id, mount.sim.takeTick(), stored.asked, stored.result)
		}
	}
}

func (mount *mount) dropFromKernel(ids []uint64) {
	for _, id := range ids {
		delete(mount.kernelCache, id)
	}
}

func (mount *mount) InvalidateFragments(ids []uint64) {
	mount.sleepForInvalidation()
	mount.dropFromKernel(ids)
	mount.commitDelegatedLocks(func(file uint64) bool { return slices.Contains(ids, file) })
}

func (mount *mount) InvalidateShard(shard uint32) {
	mount.sim.counts["invalidation of a shard"]++
	mount.sleepForInvalidation()
	maps.DeleteFunc(mount.kernelCache, func(id uint64, _ []kernelEntry) bool { return fragment.GetShard(id) == shard })
	mount.commitDelegatedLocks(func(file uint64) bool { return fragment.GetShard(file) == shard })
}
