package kernelcache

// The attributes of a root that is a subdirectory also depend on the leases of its ancestors, which the kernel does not have.

// AddRootAncestor precedes the read of the directory id. Each later invalidation of id includes the attributes of the root.
func (cache *Cache) AddRootAncestor(id uint64) { cache.rootAncestors.LoadOrStore(id, nil) }

// invalidateRootBelow is part of the invalidation of the fragment id.
func (cache *Cache) invalidateRootBelow(id uint64) {
	if _, isAncestor := cache.rootAncestors.Load(id); isAncestor {
		cache.rejectGrants(cache.getStripe(cache.rootNodeID))
		cache.invalidateAttributes(cache.rootNodeID)
	}
}

// InvalidateInheritedRoot follows Import. An older program gave a root inside a sealed tree UnlimitedTimeout.
func (cache *Cache) InvalidateInheritedRoot() {
	cache.checkNotification(cache.kernel.InvalidateAttributes(cache.rootNodeID))
}
