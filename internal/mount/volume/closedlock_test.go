package volume

import (
	"context"
	"sync"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// withheldRelease is a kernel that reports the close of handle only when it is asked.
type withheldRelease struct {
	handle *Handle
	once   sync.Once
}

func (release *withheldRelease) waitForCloses(uint64) {
	release.once.Do(func() { _ = release.handle.Release(context.Background()) })
}

func TestClosedDescriptorOfTheSameMountCausesNoConflict(t *testing.T) {
	var release withheldRelease
	volume := startVolume(t, testcluster.Start(t, testcluster.Options{NodesPerSite: 1}), 1, Config{WaitForCloses: release.waitForCloses})
	release.handle = volume.createFile(fragment.RootID, "lock", nil)
	other := volume.openFile(release.handle.GetFile(), syscall.O_RDWR)
	requireErrno(t, release.handle.SetLock(t.Context(), newByteLock(1, 0, pb.LockType_LOCK_TYPE_EXCLUSIVE), false), 0)
	requireErrno(t, other.SetLock(t.Context(), newByteLock(2, 0, pb.LockType_LOCK_TYPE_EXCLUSIVE), false), 0)
}

func TestClosedDescriptorOfAnUnreachableMountCausesNoConflict(t *testing.T) {
	const exclusive = pb.LockType_LOCK_TYPE_EXCLUSIVE
	cluster, near, far := startTwoSites(t)
	other := near.createFile(fragment.RootID, "lock", nil)
	requireErrno(t, other.Sync(t.Context()), 0)
	holder := far.openFile(other.GetFile(), syscall.O_RDWR)
	requireErrno(t, holder.SetLock(t.Context(), newByteLock(1, 0, exclusive), false), 0)
	requireErrno(t, other.SetLock(t.Context(), newByteLock(2, 0, exclusive), false), syscall.EAGAIN)
	cluster.SetSiteDown(2, true)
	var closes sync.WaitGroup
	closes.Go(func() { _ = holder.Release(context.Background()) })
	err := other.SetLock(t.Context(), newByteLock(2, 0, exclusive), false)
	cluster.SetSiteDown(2, false)
	closes.Wait()
	requireErrno(t, err, 0)
	cluster.WaitUntil("the link has healed", func() bool {
		_, err := far.inspectFragment(t.Context(), other.GetFile())
		return err == nil
	})
}
