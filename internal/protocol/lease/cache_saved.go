package lease

import "github.com/guhl-pictures/roamfs/internal/rpc/pb"

// ExtractData returns the whole listing or the inline content of grant in the form that RestoreData takes,
// or nil if it has none that is worth keeping. The result shares only immutable parts with grant.
func ExtractData(grant *pb.Grant) *pb.Grant {
	hasData := grant.HasAllEntries && len(grant.Entries) > 0 || len(grant.InlineContent) > 0
	if inode := grant.Inode; hasData && grant.Serial != 0 && !grant.IsPatch && inode.Writer == nil {
		return &pb.Grant{
			Inode:   &pb.Inode{Id: inode.Id, DataVersion: inode.DataVersion, Size: inode.Size, MtimeNs: inode.MtimeNs, CtimeNs: inode.CtimeNs},
			Entries: grant.Entries, HasAllEntries: grant.HasAllEntries, InlineContent: grant.InlineContent,
		}
	}
	return nil
}

// hasSameData is stricter than data_version, which an owner that was restored from a backup uses again,
// like the inode number. Users can set the modification time, but not the change time.
func hasSameData(left, right *pb.Inode) bool {
	return left.DataVersion == right.DataVersion && left.Size == right.Size && left.MtimeNs == right.MtimeNs && left.CtimeNs == right.CtimeNs
}

// RestoreData adds a result of ExtractData, of any age, unless the cache knows another version. It gives no
// lease, but a value for GetKnownDataVersion. A cache with restored data needs CheckRestoredData before each Accept.
func (cache *Cache) RestoreData(saved *pb.Grant) {
	cached := cache.objects[saved.Inode.Id]
	if cached == nil {
		cached = &object{inode: saved.Inode}
		cached.element = cache.recency.PushFront(cached)
		cache.objects[saved.Inode.Id] = cached
	} else if cached.mutationCount > 0 || !hasSameData(cached.inode, saved.Inode) {
		return
	}
	cached.mergeData(saved)
	cache.markUsed(cached)
	cache.updateUsage(cached)
}

// CheckRestoredData discards the data of inode if that has been restored, has had no lease since, and differs.
func (cache *Cache) CheckRestoredData(inode *pb.Inode) {
	if cached := cache.objects[inode.Id]; cached != nil && cached.session == nil && !hasSameData(cached.inode, inode) {
		cache.Forget(inode.Id)
	}
}
