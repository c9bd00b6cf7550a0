package state

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// editInode changes a stored inode directly, because reaching a limit through commands takes too long.
func (r *replica) editInode(id uint64, edit func(*pb.Inode)) {
	inode := r.GetInode(id)
	edit(inode)
	r.rows.Set(makeRowKey(id, rowInode), Encode(inode))
}

// expectErrno executes operations. If expected is not 0, it also checks that their fragments are unchanged.
func (r *replica) expectErrno(t *testing.T, expected syscall.Errno, operations ...*pb.Operation) {
	t.Helper()
	before := r.GetInode(operations[0].Fragment)
	result := r.executeOperations(nil, operations...)
	if result.Errno != expected || expected == 0 && result.Code != pb.Code_CODE_OK {
		t.Fatalf("result = %+v, expected errno %d (%v)", result, uintptr(expected), expected)
	}
	if expected != 0 && string(Encode(before)) != string(Encode(r.GetInode(before.Id))) {
		t.Fatalf("the operation changed %s although it failed", fragment.Format(before.Id))
	}
}

func newReplicaWithFile() (shard *replica, file uint64) {
	shard = newReplica(1)
	return shard, shard.executeOperations(nil, makeCreate("file")...).Created
}

func makeRootLink(name string) *pb.ParentLink {
	return &pb.ParentLink{Directory: fragment.RootID, Name: []byte(name)}
}

func TestLinkLimit(t *testing.T) {
	shard, file := newReplicaWithFile()
	shard.editInode(file, func(inode *pb.Inode) {
		for len(inode.Links) < fragment.MaxLinkCount-1 {
			inode.Links = append(inode.Links, makeRootLink(fmt.Sprint(len(inode.Links))))
		}
	})
	changeLink := func(removed, added *pb.ParentLink) *pb.Operation {
		return &pb.Operation{Fragment: file, Kind: &pb.Operation_ChangeLink{ChangeLink: &pb.ChangeLink{Removed: removed, Added: added}}}
	}
	shard.expectErrno(t, 0, changeLink(nil, makeRootLink("last")))
	shard.expectErrno(t, syscall.EMLINK, changeLink(nil, makeRootLink("excess")))
	shard.expectErrno(t, 0, changeLink(makeRootLink("last"), makeRootLink("renamed")))
	shard.expectErrno(t, 0, changeLink(makeRootLink("renamed"), nil))
	shard.expectErrno(t, 0, changeLink(nil, makeRootLink("excess")))
}

func TestLockLimit(t *testing.T) {
	const stride = 10
	shard, file := newReplicaWithFile()
	makeLock := func(lockType pb.LockType, start, end uint64) *pb.Operation {
		return &pb.Operation{Fragment: file, Kind: &pb.Operation_SetLock{SetLock: &pb.Lock{Type: lockType, Start: start, End: end}}}
	}
	const shared, unlock, end = pb.LockType_LOCK_TYPE_SHARED, pb.LockType_LOCK_TYPE_UNLOCK, stride * fragment.MaxLockCount
	shard.editInode(file, func(inode *pb.Inode) {
		for start := uint64(stride); start < end; start += stride {
			inode.Locks = append(inode.Locks, makeLock(shared, start, start+2).GetSetLock())
		}
	})
	shard.expectErrno(t, 0, makeLock(shared, 0, 2))
	shard.expectErrno(t, syscall.ENOLCK, makeLock(shared, end, end))
	shard.expectErrno(t, syscall.ENOLCK, makeLock(unlock, 1, 1)) // It splits a lock.
	shard.expectErrno(t, 0, makeLock(shared, 3, 4))              // It extends one.
	shard.expectErrno(t, 0, makeLock(unlock, 0, 4))
	shard.expectErrno(t, 0, makeLock(shared, end, end))
}

func TestEntryLimit(t *testing.T) {
	shard, file := newReplicaWithFile()
	shard.editInode(fragment.RootID, func(inode *pb.Inode) { inode.EntryCount = fragment.MaxEntryCount - 1 })
	setEntry := func(name string, previous, next uint64) *pb.Operation {
		change := &pb.SetEntry{Entry: &pb.Entry{Name: []byte(name), Child: next}, ExpectedChild: previous}
		return &pb.Operation{Fragment: fragment.RootID, Kind: &pb.Operation_SetEntry{SetEntry: change}}
	}
	shard.expectErrno(t, 0, makeCreate("last")...)
	shard.expectErrno(t, syscall.ENOSPC, makeCreate("excess")...)
	shard.expectErrno(t, 0, setEntry("renamed", 0, file), setEntry("file", file, 0))
	shard.expectErrno(t, 0, setEntry("renamed", file, 0))
	shard.expectErrno(t, 0, makeCreate("excess")...)
}

func TestSliceLimit(t *testing.T) {
	shard, file := newReplicaWithFile()
	extent := &pb.Extent{Sequence: 1, Length: 1, Site: 1}
	makeSlice := func(index int) *pb.Slice { return &pb.Slice{FileOffset: uint64(2 * index), Length: 1, Extent: extent} }
	shard.editInode(file, func(inode *pb.Inode) {
		for index := range fragment.MaxSliceCount - 1 {
			inode.Slices = append(inode.Slices, makeSlice(index))
		}
	})
	commitSlice := func(index int) *pb.Operation {
		change := &pb.ContentChange{Slices: []*pb.Slice{makeSlice(index)}, Size: 4 * fragment.MaxSliceCount}
		return &pb.Operation{Fragment: file, Kind: &pb.Operation_CommitWrite{CommitWrite: &pb.CommitWrite{Fence: 1, Change: change}}}
	}
	shard.expectErrno(t, 0, commitSlice(fragment.MaxSliceCount-1))
	shard.expectErrno(t, syscall.EFBIG, commitSlice(fragment.MaxSliceCount))
}

func TestXattrLimit(t *testing.T) {
	shard, file := newReplicaWithFile()
	setXattr := func(name string, byteCount int) *pb.Operation {
		change := &pb.SetXattr{Name: []byte(name), Value: make([]byte, byteCount-len(name))}
		return &pb.Operation{Fragment: file, Kind: &pb.Operation_SetXattr{SetXattr: change}}
	}
	const half = fragment.MaxXattrBytes / 2
	shard.expectErrno(t, 0, setXattr("user.a", half))
	shard.expectErrno(t, syscall.ENOSPC, setXattr("user.b", half+1))
	shard.expectErrno(t, 0, setXattr("user.b", half))
	shard.expectErrno(t, syscall.ENOSPC, setXattr("user.a", half+1))
	shard.expectErrno(t, 0, setXattr("user.a", half))
}
