package lease

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// MaxMountListing is the number of entries up to which a lookup brings the whole directory.
	MaxMountListing = 2048
	// MaxPeerListing is that number for a peer shard, which each further miss costs a WAN round trip.
	MaxPeerListing = 1 << 17
	// MaxLoadCount bounds Load.fragments.
	MaxLoadCount = 1024
)

// IncludesData reports whether load asks for the entries or the inline content of inode.
func IncludesData(load *pb.Load, inode *pb.Inode) bool {
	return inode.EntryCount <= uint64(min(load.MaxEntries, MaxPeerListing)) && inode.InlineLength <= load.MaxContent
}

// BuildGrant returns the answer to read that a holder passes on to its own holders, without a serial. It is nil unless the
// lease on id covers read. A directory of up to maxListing entries comes with all of them.
func (cache *Cache) BuildGrant(id uint64, read *pb.Read, maxListing uint64, now clock.Instant) *pb.Grant {
	inode, ownerSite, expiry := cache.GetInode(id, now)
	if expiry == 0 {
		return nil
	}
	grant := &pb.Grant{Inode: inode, OwnerSite: ownerSite}
	isKnown := read.KnownDataVersion == inode.DataVersion
	if fragment.IsDirectory(id) {
		if !isKnown && (read.List || inode.EntryCount <= maxListing) {
			entries, expiry := cache.ListEntries(id, now)
			grant.Entries, grant.HasAllEntries = entries, expiry != 0
		}
		if read.List && !isKnown && !grant.HasAllEntries {
			return nil
		}
		if len(read.Name) > 0 && !grant.HasAllEntries {
			entry, expiry := cache.GetEntry(id, string(read.Name), now)
			if expiry == 0 {
				return nil
			}
			grant.Entries = []*pb.Entry{{Name: read.Name, Child: entry.GetChild(), FileType: entry.GetFileType()}}
		}
	} else if read.Content && !isKnown {
		content, found := cache.GetContent(id, inode.DataVersion)
		switch {
		case len(content) > 0:
			grant.InlineContent = content
		case found || inode.InlineLength == 0:
			grant.InlineContent = []byte{}
		case !read.IsContentOptional:
			return nil
		}
	}
	return grant
}
