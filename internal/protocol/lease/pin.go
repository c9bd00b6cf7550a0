package lease

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// storePin keeps the lease on a path pin apart from that on its directory. The pin belongs to the
// grantor's site, so its lease has that site's expiry.
func (cache *Cache) storePin(session *heldSession, grantorSite uint32, grant *pb.Grant) {
	key := fragment.GetPinKey(grant.Inode.Id)
	if cache.storeGrant(session, &pb.Grant{Inode: &pb.Inode{Id: key}, OwnerSite: grantorSite, Serial: grant.PinSerial, Entries: grant.Entries}) {
		cache.objects[key].pin = grant
	}
}

// GetPin returns the inode in the leased path pin of directory and the directory's owner site, or nil.
// Only the permissions and the parent link are current.
func (cache *Cache) GetPin(directory uint64, now clock.Instant) (inode *pb.Inode, ownerSite uint32) {
	if cached, _ := cache.getLeased(fragment.GetPinKey(directory), now); cached != nil {
		return cached.pin.Inode, cached.pin.OwnerSite
	}
	return nil, 0
}

// GetLastPinnedEntry returns the entry that the leased path pin of directory last gave for name, or nil.
// No lease on the pin covers it: it is current only if the child's cache confirms it with HasLink.
func (cache *Cache) GetLastPinnedEntry(directory uint64, name string, now clock.Instant) *pb.Entry {
	entry, _ := cache.GetEntry(fragment.GetPinKey(directory), name, now)
	return entry
}

// HasLink reports whether a lease on child, or on its path pin, proves that name in directory is child.
// Every change of that entry first ends both.
func (cache *Cache) HasLink(child, directory uint64, name string, now clock.Instant) bool {
	inode, _, _ := cache.GetInode(child, now)
	if inode == nil {
		inode, _ = cache.GetPin(child, now)
	}
	return slices.ContainsFunc(inode.GetLinks(), func(link *pb.ParentLink) bool {
		return link.Directory == directory && string(link.Name) == name
	})
}
