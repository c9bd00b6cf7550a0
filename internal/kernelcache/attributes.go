package kernelcache

import (
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/volume"
)

// sentAttributes describes the latest attributes of an inode that the kernel was sent.
type sentAttributes struct {
	permissions permissions
	content     contentStamp
	// The kernel may still be applying a change of those until these times.
	permissionsSettleAt, contentSettlesAt instant
}

// permissions are the attributes that the kernel reads from its inode, and not from a reply, to check access.
type permissions struct{ mode, uid, gid uint32 }

// contentStamp differs after any change of a file. It is zero for a directory.
type contentStamp struct {
	size    uint64
	ctimeNs int64
}

func getPermissions(attributes *volume.Attributes) permissions {
	return permissions{attributes.Mode, attributes.UID, attributes.GID}
}

func (sent *sentAttributes) record(attributes *volume.Attributes) {
	next := *sent
	if next.permissions = getPermissions(attributes); !fragment.IsDirectory(attributes.ID) {
		next.content = contentStamp{attributes.Size, attributes.CtimeNs}
	}
	if isFirst := sent.permissions.mode == 0; !isFirst && next != *sent {
		if next.contentSettlesAt = getNow().add(ReplyMargin); next.permissions != sent.permissions {
			next.permissionsSettleAt = next.contentSettlesAt
		}
	}
	*sent = next
}

// isChanging reports whether a reply must have no timeout. The kernel marks an inode's attributes as
// valid before it stores them, and a stat(2) in between would take the old ones from the cache.
// On Linux 6.12 and later that is still possible while the previous timeout lasts (journal/kernel-cache.md).
func (sent *sentAttributes) isChanging() bool {
	return sent.contentSettlesAt != 0 && getNow() < sent.contentSettlesAt
}

// hasPermissions reports whether the kernel's inode has the permissions of attributes.
func (sent *sentAttributes) hasPermissions(attributes *volume.Attributes) bool {
	return sent.permissions == getPermissions(attributes) && getNow() >= sent.permissionsSettleAt
}
