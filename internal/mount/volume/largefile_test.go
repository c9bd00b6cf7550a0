package volume

import (
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestLocksAndAttributeChangesOfALargeFileTransferNoSlices(t *testing.T) {
	const sliceCount, stride = 20_000, 128 << 10
	_, near, far := startTwoSites(t)
	ctx, writer := t.Context(), near.createFile(fragment.RootID, "cache", nil)
	file := writer.GetFile()
	for index := range uint64(sliceCount) {
		requireErrno(t, writer.Write(ctx, []byte{byte(index) | 1}, (index+1)*stride), 0)
	}
	requireErrno(t, writer.Release(ctx), 0)
	near.holdAtFirstSite(file)
	for _, volume := range []testVolume{far, near, far} {
		reader, lock := volume.openFile(file, syscall.O_RDONLY), newByteLock(1, 0, pb.LockType_LOCK_TYPE_SHARED)
		for _, operation := range []*pb.Operation{
			{Fragment: file, Kind: &pb.Operation_SetLock{SetLock: newUnlock(lockOwner{id: 1})}},
			{Fragment: file, Kind: &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{Mode: new(uint32(0o600))}}},
		} {
			reply, err := volume.sendMutation(ctx, newUpdate(nil, operation))
			requireErrno(t, err, 0)
			if count := len(session.FindGrant(reply, file).GetInode().GetSlices()); count > 0 {
				t.Errorf("the reply to {%v} has %d slices, expected none", operation, count)
			}
			for _, index := range []uint64{0, 12_345, sliceCount - 1} {
				actual := make([]byte, 1)
				if _, _, err := reader.Read(ctx, actual, (index+1)*stride); err != nil || actual[0] != byte(index)|1 {
					t.Errorf("after {%v}, range %d has %v (error %v), expected %d", operation, index, actual, err, byte(index)|1)
				}
			}
		}
		if location, err := volume.Locate(ctx, file); err != nil || len(location.Inode.Slices) > 0 || location.BytesBySite[1] != sliceCount {
			t.Errorf("Locate returned %d slices, the bytes %v and the error %v, expected only %d bytes", len(location.Inode.GetSlices()), location.BytesBySite, err, sliceCount)
		}
		if distribution, err := volume.LocateTree(ctx, Subtree{Root: fragment.RootID}); err != nil || distribution.BytesBySite[1] != sliceCount {
			t.Errorf("LocateTree returned %v and the error %v, expected %d bytes", distribution, err, sliceCount)
		}
		if grant, err := volume.inspectFragment(ctx, file); err != nil || len(grant.Inode.Slices) > 0 {
			t.Errorf("inspectFragment returned %d slices and the error %v, expected neither", len(grant.GetInode().GetSlices()), err)
		}
		if grant, err := volume.inspectWithLock(ctx, file, lock); err != nil || len(grant.Inode.Slices) > 0 {
			t.Errorf("the test of a lock returned %d slices and the error %v, expected neither", len(grant.GetInode().GetSlices()), err)
		}
		requireErrno(t, reader.Release(ctx), 0)
	}
}
