package sealedtree

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// drawDirectory has the user 1, one of the groups 10 to 12, and sometimes an ACL that names user 5 and group 12.
func drawDirectory(random *rand.Rand, id uint64) *pb.Inode {
	drawAccess := func() permission.Access { return []permission.Access{0, 1, 5, 5, 7}[random.IntN(5)] }
	group, other := drawAccess(), drawAccess()
	inode := &pb.Inode{Id: id, Mode: syscall.S_IFDIR | 0o700 | uint32(group<<3|other), Uid: 1, Gid: 10 + random.Uint32N(3)}
	if random.IntN(3) == 0 {
		inode.Xattrs = []*pb.Xattr{{Name: []byte(permission.AccessACLXattr), Value: []byte(permission.EncodeACL(
			permission.ACLEntry{Tag: permission.TagOwner, Access: 7}, permission.ACLEntry{Tag: permission.TagUser, ID: 5, Access: drawAccess()},
			permission.ACLEntry{Tag: permission.TagOwningGroup, Access: drawAccess()}, permission.ACLEntry{Tag: permission.TagGroup, ID: 12, Access: drawAccess()},
			permission.ACLEntry{Tag: permission.TagMask, Access: group}, permission.ACLEntry{Tag: permission.TagOther, Access: other},
		))}}
	}
	return inode
}

func TestGuardedSnapshotAdmitsNobodyThatItsSourceDenies(t *testing.T) {
	random, guardedGrantCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 20000 {
		root := drawDirectory(random, 1)
		sourcePath, targetPath := []*pb.Inode{drawDirectory(random, 2), drawDirectory(random, 3), drawDirectory(random, 4), root}, []*pb.Inode{drawDirectory(random, 5), root}
		top := sourcePath[0].CloneVT()
		if random.IntN(2) == 0 { // The source has changed since the snapshot.
			top = drawDirectory(random, 2)
		}
		guard := computeGuard(new(pb.Credentials), top, sourcePath, targetPath)
		unguarded := top.CloneVT()
		state.ApplyGuard(top, guard)
		if next := computeGuard(new(pb.Credentials), top, sourcePath, targetPath); next != nil {
			t.Fatalf("the guard %v is followed by %v for the source %v", guard, next, sourcePath)
		}
		for groupMask := range 16 {
			groups := slices.DeleteFunc([]uint32{10, 11, 12}, func(gid uint32) bool { return groupMask>>(gid-10)&1 == 0 })
			user := permission.NewCaller(5+uint32(groupMask>>3), 100, groups)
			for _, access := range []permission.Access{permission.Read, permission.Search} {
				mayUse := func(directory *pb.Inode, ancestors []*pb.Inode) bool {
					return checkSearchable(user, ancestors) == nil && permission.IsGranted(user, access, permission.GetAttributes(directory))
				}
				if mayUse(top, targetPath) && (!mayUse(sourcePath[0], sourcePath[1:]) || !mayUse(unguarded, nil)) {
					t.Fatalf("%v has the access %d to %v, but not to the source %v", user, access, top, sourcePath)
				}
				if guard != nil && mayUse(top, targetPath) {
					guardedGrantCount++
				}
			}
		}
	}
	if guardedGrantCount == 0 {
		t.Fatal("no guard has admitted a group")
	}
}
