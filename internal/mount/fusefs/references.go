package fusefs

// ListReferenced is the value of volume.Config.ListReferenced.
func (mount *Mount) ListReferenced(orphans []uint64) []uint64 {
	return mount.cache.ListReferenced(orphans)
}

// FindKernelPath returns the path from the mount's root by which the kernel last knew the fragment id. It may be outdated.
func (mount *Mount) FindKernelPath(id uint64) (path string, isKnown bool) {
	if id == mount.cache.GetRoot() {
		return ".", true
	}
	return mount.cache.GetKernelPath(id)
}

// FindKernelInode is the value of control.Server.FindKernelInode.
func (mount *Mount) FindKernelInode(path string) uint64 { return mount.cache.FindKernelInode(path) }
