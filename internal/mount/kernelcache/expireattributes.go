package kernelcache

// ExpireAttributes makes the next stat(2) of nodeID send a request, unless a later reply gives a timeout.
func (cache *Cache) ExpireAttributes(nodeID uint64) {
	cache.rejectGrants(cache.getStripe(nodeID))
	cache.invalidateAttributes(nodeID)
}
