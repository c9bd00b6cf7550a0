package lease

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestCacheCountsTheListsOfAnInode(t *testing.T) {
	const maxBytes, inodeCount = 256 << 10, 100
	for name, template := range map[string]*pb.Inode{
		"extended attributes": {Xattrs: []*pb.Xattr{{Name: []byte("user.stream"), Value: make([]byte, 60_000)}}},
		"links":               {Links: make([]*pb.ParentLink, 1000)},
		"locks":               {Locks: make([]*pb.Lock, 1000)},
	} {
		table, cache, cachedCount := NewTable(1, inodeCount), NewCache(maxBytes), 0
		for id := range uint64(inodeCount) {
			cache.Accept(ownerSite, makeReply(table, &pb.Inode{Id: 2 * id, Xattrs: template.Xattrs, Links: template.Links, Locks: template.Locks}, 1))
		}
		for id := range uint64(inodeCount) {
			if inode, _ := cache.GetRetained(2 * id); inode != nil {
				cachedCount++
			}
		}
		if cachedCount == 0 || cachedCount > 4 {
			t.Errorf("a cache of %d bytes has %d inodes with at least 60,000 bytes of %s, expected 1 to 4", maxBytes, cachedCount, name)
		}
	}
}
