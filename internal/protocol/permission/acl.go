package permission

import (
	"encoding/binary"
	"iter"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// An inode stores its POSIX ACLs as these extended attributes, so whatever copies those also copies the ACLs.
const (
	AccessACLXattr  = "system.posix_acl_access"
	DefaultACLXattr = "system.posix_acl_default"
)

// IsACLXattr reports whether the extended attribute name holds an ACL.
func IsACLXattr(name string) bool { return name == AccessACLXattr || name == DefaultACLXattr }

// ACL is a POSIX access control list in the encoding of Linux's extended attributes, or empty for none.
// It is a string so that attributes stay immutable and comparable.
type ACL string

// ACLTag is the kind of an ACLEntry. The entries of an ACL are sorted by it.
type ACLTag uint16

// The values are those of Linux.
const (
	TagOwner ACLTag = 1 << iota
	TagUser
	TagOwningGroup
	TagGroup
	TagMask
	TagOther
)

// ACLEntry is one entry of an ACL. Only TagUser and TagGroup use ID.
type ACLEntry struct {
	Tag    ACLTag
	Access Access
	ID     uint32
}

const (
	aclVersion     = 2
	aclHeaderBytes = 4
	aclEntryBytes  = 8
	undefinedID    = 1<<32 - 1
	// MaxACLEntryCount fills the page of 4 KiB in which FUSE transfers an ACL. The kernel would fail each access to an inode with a longer one.
	MaxACLEntryCount = (4096 - aclHeaderBytes) / aclEntryBytes

	allAccess             = Read | Write | Search
	userShift, groupShift = 6, 3
)

// EncodeACL returns the ACL with entries, in their order. ParseACL checks it.
func EncodeACL(entries ...ACLEntry) ACL {
	encoded := binary.LittleEndian.AppendUint32(nil, aclVersion)
	for _, entry := range entries {
		if entry.Tag != TagUser && entry.Tag != TagGroup {
			entry.ID = undefinedID
		}
		encoded = binary.LittleEndian.AppendUint16(encoded, uint16(entry.Tag))
		encoded = binary.LittleEndian.AppendUint16(encoded, uint16(entry.Access))
		encoded = binary.LittleEndian.AppendUint32(encoded, entry.ID)
	}
	return ACL(encoded)
}

// ListEntries iterates over the entries of acl.
func (acl ACL) ListEntries() iter.Seq[ACLEntry] {
	return func(yield func(ACLEntry) bool) {
		for offset := aclHeaderBytes; offset+aclEntryBytes <= len(acl); offset += aclEntryBytes {
			encoded := []byte(acl[offset : offset+aclEntryBytes])
			tag, access := binary.LittleEndian.Uint16(encoded), binary.LittleEndian.Uint16(encoded[2:])
			if !yield(ACLEntry{Tag: ACLTag(tag), Access: Access(access), ID: binary.LittleEndian.Uint32(encoded[4:])}) {
				return
			}
		}
	}
}

// IsExtended reports whether acl says more than a mode can. Each such ACL has a mask.
func (acl ACL) IsExtended() bool {
	const modeEntryCount = 3
	return len(acl) > aclHeaderBytes+modeEntryCount*aclEntryBytes
}

// getModeShift returns the position of the permission bits that mirror the entry with tag, if any do.
func (acl ACL) getModeShift(tag ACLTag) (shift int, isMirrored bool) {
	switch {
	case tag == TagOwner:
		return userShift, true
	case tag == TagMask, tag == TagOwningGroup && !acl.IsExtended():
		return groupShift, true
	}
	return 0, tag == TagOther
}

// GetMode returns the nine permission bits that mirror acl.
func (acl ACL) GetMode() (mode uint32) {
	for entry := range acl.ListEntries() {
		if shift, isMirrored := acl.getModeShift(entry.Tag); isMirrored {
			mode |= uint32(entry.Access&allAccess) << shift
		}
	}
	return mode
}

// ApplyMode returns acl as a chmod to mode leaves it.
func (acl ACL) ApplyMode(mode uint32) ACL {
	entries := slices.Collect(acl.ListEntries())
	for index, entry := range entries {
		if shift, isMirrored := acl.getModeShift(entry.Tag); isMirrored {
			entries[index].Access = Access(mode>>shift) & allAccess
		}
	}
	return EncodeACL(entries...)
}

// FindACL returns the ACL that inode has under name, which is AccessACLXattr or DefaultACLXattr.
func FindACL(inode *pb.Inode, name string) ACL {
	for _, xattr := range inode.GetXattrs() {
		if string(xattr.GetName()) == name {
			return ACL(xattr.Value)
		}
	}
	return ""
}

// Attributes is the part of an inode that decides who may access it.
type Attributes struct {
	// Mode includes the S_IFMT bits. Its permission bits override the entries of ACL that mirror them.
	Mode, UID, GID uint32
	ACL            ACL
}

// GetAttributes returns the Attributes of inode.
func GetAttributes(inode *pb.Inode) Attributes {
	return Attributes{Mode: inode.Mode, UID: inode.Uid, GID: inode.Gid, ACL: FindACL(inode, AccessACLXattr)}
}

// hasAccess reports whether the class of the mode at shift has all of access.
func (inode Attributes) hasAccess(shift int, access Access) bool {
	return Access(inode.Mode>>shift)&access == access
}

// listGroupClass iterates over the entries that the group bits of the mode limit, with that limit applied and with the
// owning group as a TagGroup. Like Linux, it ignores the ACL of an inode whose group bits are all clear.
func (inode Attributes) listGroupClass() iter.Seq[ACLEntry] {
	return func(yield func(ACLEntry) bool) {
		mask := Access(inode.Mode>>groupShift) & allAccess
		if inode.ACL == "" || mask == 0 {
			yield(ACLEntry{Tag: TagGroup, Access: mask, ID: inode.GID})
			return
		}
		for entry := range inode.ACL.ListEntries() {
			if entry.Tag == TagOwningGroup {
				entry.Tag, entry.ID = TagGroup, inode.GID
			}
			entry.Access &= mask
			if (entry.Tag == TagUser || entry.Tag == TagGroup) && !yield(entry) {
				return
			}
		}
	}
}

// isGrantedToNonOwner applies the first that matches caller: its own entry, its groups, the others. One group must have all of access.
// A group that caller may be in grants its access, and does not exclude that of the others.
func (inode Attributes) isGrantedToNonOwner(caller *pb.Credentials, access Access) bool {
	isInGroupClass := false
	for entry := range inode.listGroupClass() {
		isSufficient := entry.Access&access == access
		if entry.Tag == TagUser {
			if entry.ID == caller.Uid {
				return isSufficient
			}
			continue
		}
		isMember := IsMember(caller, entry.ID)
		if isSufficient && (isMember || mayBeUnknownMember(caller, entry.ID)) {
			return true
		}
		isInGroupClass = isInGroupClass || isMember
	}
	return !isInGroupClass && inode.hasAccess(0, access)
}

// IsGrantedToEveryone reports whether all users have access, whatever their groups.
func (inode Attributes) IsGrantedToEveryone(access Access) bool {
	for entry := range inode.listGroupClass() {
		if entry.Access&access != access {
			return false
		}
	}
	return inode.hasAccess(userShift, access) && inode.hasAccess(0, access)
}

// IsGrantedWithAnyGroups reports whether a user with the primary group gid has access without capabilities, whatever its supplementary groups.
func (inode Attributes) IsGrantedWithAnyGroups(uid, gid uint32, access Access) bool {
	if uid == inode.UID {
		return inode.hasAccess(userShift, access)
	}
	mayBeDenied := !inode.hasAccess(0, access)
	for entry := range inode.listGroupClass() {
		isSufficient := entry.Access&access == access
		switch {
		case entry.Tag == TagUser && entry.ID == uid:
			return isSufficient
		case entry.Tag == TagUser:
		case entry.ID == gid && isSufficient:
			return true
		case !isSufficient:
			mayBeDenied = true
		}
	}
	return !mayBeDenied
}

// ParseACL returns value as an ACL, or the error of Linux. A value without entries is no ACL.
func ParseACL(value []byte) (ACL, error) {
	entryCount := (len(value) - aclHeaderBytes) / aclEntryBytes
	switch {
	case len(value) == 0:
		return "", nil
	case len(value) < aclHeaderBytes:
		return "", syscall.EINVAL
	case binary.LittleEndian.Uint32(value) != aclVersion:
		return "", syscall.EOPNOTSUPP
	case len(value) != aclHeaderBytes+entryCount*aclEntryBytes:
		return "", syscall.EINVAL
	case entryCount == 0:
		return "", nil
	case entryCount > MaxACLEntryCount:
		return "", syscall.E2BIG
	}
	const namedTags, requiredTags = TagUser | TagGroup, TagOwner | TagOwningGroup | TagOther
	var entries []ACLEntry
	var seenTags, previous ACLTag
	for entry := range ACL(value).ListEntries() {
		isKnown := entry.Tag != 0 && entry.Tag <= TagOther && entry.Tag&(entry.Tag-1) == 0
		isNamed := entry.Tag&namedTags != 0
		isOrdered := previous < entry.Tag || isNamed && previous == entry.Tag
		if !isKnown || !isOrdered || entry.Access&^allAccess != 0 || isNamed && entry.ID == undefinedID {
			return "", syscall.EINVAL
		}
		entries, seenTags, previous = append(entries, entry), seenTags|entry.Tag, entry.Tag
	}
	if seenTags&requiredTags != requiredTags || seenTags&namedTags != 0 && seenTags&TagMask == 0 {
		return "", syscall.EINVAL
	}
	return EncodeACL(entries...), nil
}
