package fusefs

// ListReferenced is the value of volume.Config.ListReferenced.
func (mount *Mount) ListReferenced(orphans []uint64) []uint64 {
	return mount.cache.ListReferenced(orphans)
}
