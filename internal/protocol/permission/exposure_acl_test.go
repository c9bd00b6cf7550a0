package permission

import (
	"math/rand/v2"
	"syscall"
	"testing"
)

func newDirectoryWithACL(groupAccess, mask, otherAccess Access, named ...ACLEntry) Attributes {
	entries := []ACLEntry{{Tag: TagOwner, Access: allAccess}}
	for _, tag := range []ACLTag{TagUser, TagGroup} {
		for _, entry := range named {
			if entry.Tag == tag {
				entries = append(entries, entry)
			}
		}
		if tag == TagUser {
			entries = append(entries, ACLEntry{Tag: TagOwningGroup, Access: groupAccess})
		}
	}
	acl := EncodeACL(append(entries, ACLEntry{Tag: TagMask, Access: mask}, ACLEntry{Tag: TagOther, Access: otherAccess})...)
	return Attributes{Mode: syscall.S_IFDIR | acl.GetMode(), UID: 1, GID: 1, ACL: acl}
}

func TestStricterACLAdmitsNoMoreUsers(t *testing.T) {
	first, second := ACLEntry{TagUser, allAccess, 2}, ACLEntry{TagUser, allAccess, 3}
	before := newDirectoryWithACL(allAccess, allAccess, 0, first, second)
	for name, after := range map[string]Attributes{
		"revocation": newDirectoryWithACL(allAccess, allAccess, 0, first), "chmod": newDirectoryWithACL(allAccess, Read|Search, 0, first, second),
	} {
		if MayAdmitMoreUsers(before, after) {
			t.Errorf("the %s counts as an opening", name)
		}
	}
}

func TestEachOpeningOfARandomACLIsFound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawAccess := func() Access { return []Access{0, Search, Read | Search, allAccess}[random.IntN(4)] }
	drawDirectory := func() Attributes {
		var named []ACLEntry
		for _, tag := range []ACLTag{TagUser, TagGroup} {
			if random.IntN(2) == 0 {
				named = append(named, ACLEntry{tag, drawAccess(), 2})
			}
		}
		return newDirectoryWithACL(drawAccess(), drawAccess(), drawAccess(), named...)
	}
	for range 20_000 {
		before, after := drawDirectory(), drawDirectory()
		for index := range uint32(16) {
			caller, access := NewCaller(2+index&1, 9, [][]uint32{nil, {1}, {2}, {1, 2}}[index>>1&3]), []Access{Read, Search}[index>>3]
			if IsGranted(caller, access, after) && !IsGranted(caller, access, before) && !MayAdmitMoreUsers(before, after) {
				t.Fatalf("%v gains access %d unnoticed from %+q to %+q", caller, access, before.ACL, after.ACL)
			}
		}
	}
}
