package permission

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestACLAppliesTheFirstMatchingClassUnderTheMask(t *testing.T) {
	acl := EncodeACL(ACLEntry{TagOwner, Read, 0}, ACLEntry{TagUser, 0, 11}, ACLEntry{TagUser, allAccess, 12}, ACLEntry{TagOwningGroup, 0, 0},
		ACLEntry{TagGroup, Read, 21}, ACLEntry{TagGroup, Write, 22}, ACLEntry{TagMask, Read | Write, 0}, ACLEntry{TagOther, Search, 0})
	for _, test := range []struct {
		mode, uid uint32
		groups    []uint32
		access    Access
		expected  bool
	}{
		{0o461, 10, []uint32{22}, Write, false}, {0o461, 11, []uint32{21}, Read, false}, {0o461, 12, nil, Read | Write, true},
		{0o461, 12, nil, Search, false}, {0o461, 13, []uint32{20}, Read, false}, {0o461, 13, []uint32{20}, Search, false},
		{0o461, 13, []uint32{20, 22}, Write, true}, {0o461, 13, []uint32{21, 22}, Read | Write, false}, {0o461, 13, nil, Search, true},
		{0o441, 12, nil, Write, false}, {0o401, 11, nil, Search, true}, {0o401, 13, []uint32{20}, Search, false},
	} {
		if isGranted := IsGranted(NewCaller(test.uid, 1, test.groups), test.access, Attributes{test.mode, 10, 20, acl}); isGranted != test.expected {
			t.Errorf("%+v: IsGranted returned %t", test, isGranted)
		}
	}
}

func TestShortcutsAgreeWithAllSetsOfGroups(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawAccess := func() Access { return Access(random.IntN(8) | random.IntN(8)) }
	for range 5000 {
		inode, access := Attributes{Mode: uint32(drawAccess()<<6 | drawAccess()<<3 | drawAccess()), UID: 1, GID: 1}, Access(1+random.IntN(7))
		if random.IntN(4) > 0 {
			inode.ACL = EncodeACL(ACLEntry{Tag: TagOwner}, ACLEntry{TagUser, drawAccess(), 2}, ACLEntry{TagOwningGroup, drawAccess(), 0},
				ACLEntry{TagGroup, drawAccess(), 2}, ACLEntry{Tag: TagMask}, ACLEntry{Tag: TagOther})
		}
		isPublic := true
		for index := range uint32(9) {
			uid, gid, expected := 1+index/3, 1+index%3, true
			for _, groups := range [][]uint32{nil, {1}, {2}, {1, 2}} {
				expected = expected && IsGranted(&pb.Credentials{Uid: uid, Gid: gid, Groups: groups}, access, inode)
			}
			if isPublic = isPublic && expected; inode.IsGrantedWithAnyGroups(uid, gid, access) != expected {
				t.Fatalf("IsGrantedWithAnyGroups(%d, %d, %03b) is not %t for %+v", uid, gid, access, expected, inode)
			}
		}
		if inode.IsGrantedToEveryone(access) != isPublic {
			t.Fatalf("IsGrantedToEveryone(%03b) is not %t for %+v", access, isPublic, inode)
		}
	}
}

func TestParseACLRejectsWhatLinuxRejects(t *testing.T) {
	owner, user, group, mask, other := ACLEntry{Tag: TagOwner}, ACLEntry{Tag: TagUser}, ACLEntry{Tag: TagOwningGroup}, ACLEntry{Tag: TagMask}, ACLEntry{Tag: TagOther}
	for acl, expected := range map[ACL]error{
		EncodeACL(owner, user, group, mask, other): nil, EncodeACL(owner, group, other): nil, EncodeACL(): nil,
		EncodeACL(owner, user, group, other): syscall.EINVAL, EncodeACL(owner, owner, group, other): syscall.EINVAL,
		EncodeACL(group, owner, other): syscall.EINVAL, EncodeACL(owner, group): syscall.EINVAL, EncodeACL(owner, group, other) + "x": syscall.EINVAL,
		EncodeACL(owner, ACLEntry{Tag: 3}, group, other): syscall.EINVAL, EncodeACL(owner, group, ACLEntry{TagOther, 8, 0}): syscall.EINVAL,
		"\x01\x00\x00\x00": syscall.EOPNOTSUPP, "\x02": syscall.EINVAL, EncodeACL(make([]ACLEntry, MaxACLEntryCount+1)...): syscall.E2BIG,
	} {
		if _, err := ParseACL([]byte(acl)); !errors.Is(err, expected) {
			t.Errorf("ParseACL(%q) returned %v, expected %v", acl, err, expected)
		}
	}
}
