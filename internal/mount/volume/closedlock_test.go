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
