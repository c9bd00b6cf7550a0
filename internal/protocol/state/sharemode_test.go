package state

import (
	"math"
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestShareModesConflictExactlyIfAnAccessIsDenied(t *testing.T) {
	hasConflict := func(held, requested []*pb.Lock) bool {
		return slices.ContainsFunc(requested, func(lock *pb.Lock) bool { return len(ListConflictingLocks(held, lock)) > 0 })
	}
	wholeFile := []*pb.Lock{
		{Owner: 3, Type: pb.LockType_LOCK_TYPE_EXCLUSIVE, End: math.MaxInt64}, {Owner: 3, Type: pb.LockType_LOCK_TYPE_EXCLUSIVE, End: math.MaxUint64, IsFlock: true},
	}
	for combination := range 1 << 12 {
		getSet := func(index int) AccessSet { return AccessSet(combination>>(3*index)) & AllAccesses }
		held, requested := ListShareModeLocks(0, getSet(0), getSet(1)), ListShareModeLocks(math.MaxUint64, getSet(2), getSet(3))
		if expected := getSet(0)&getSet(3) != 0 || getSet(1)&getSet(2) != 0; hasConflict(held, requested) != expected || hasConflict(held, wholeFile) {
			t.Errorf("combination %04o: the locks %v and %v, expected conflict %t", combination, held, requested, expected)
		}
	}
	for _, denied := range []AccessSet{0, AccessWrite, AccessDelete, AccessWrite | AccessDelete} {
		if locks := ListShareModeLocks(1, AccessRead, denied); len(locks) != 1 || locks[0].Type != pb.LockType_LOCK_TYPE_SHARED {
			t.Errorf("a reader that denies %03b has %v, expected one shared lock", denied, locks)
		}
	}
}

func TestShareModeBlocksAMoveOnlyBeforeFormat5(t *testing.T) {
	for version, expected := range map[format.Version]bool{format.Version5 - 1: false, format.Version5: true} {
		owner, file := newReplicaWithFile()
		owner.editInode(file, func(inode *pb.Inode) { inode.Writer = nil })
		operation := &pb.Operation{Fragment: file, Kind: &pb.Operation_SetLock{SetLock: ListShareModeLocks(1, AccessWrite, 0)[0]}}
		execute := &pb.Execute{Origin: &pb.Origin{Site: 1, Mount: 1, Sequence: 1}, Operations: []*pb.Operation{operation}}
		owner.applyCommand(&pb.Command{Format: version.Encode(), Kind: &pb.Command_Execute{Execute: execute}})
		if inode := owner.GetHeader(file); len(inode.Locks) != 1 || owner.IsMovable(inode, nil, 2) != expected {
			t.Errorf("format %d: the locks are %v, expected one and IsMovable %t", version, inode.Locks, expected)
		}
	}
}
