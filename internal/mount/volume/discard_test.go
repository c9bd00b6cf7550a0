package volume

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestSyncReportsWritesThatWereLostAfterARefusedClose(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	ctx, handle := t.Context(), far.createDirtyFile(cluster, "file", []byte("old"))
	file := handle.GetFile()
	cluster.GetLink(1, 2).SetDown(true)
	requireErrno(t, handle.Release(ctx), syscall.EHOSTUNREACH)
	near.replaceContent(file, "other")
	cluster.GetLink(1, 2).SetDown(false)
	cluster.WaitUntil("the mount has learnt of the fence", func() bool {
		_ = handle.state.fileWriter.Load().runCommit(commitAndRelease) // This is the retry of the stopped timer.
		return far.states.findState(file) == &emptyState
	})
	requireErrno(t, far.openFile(file, syscall.O_WRONLY).Sync(ctx), syscall.EIO)
	requireErrno(t, far.openFile(file, syscall.O_WRONLY).Sync(ctx), 0)
	requireErrno(t, handle.reportFailure(), syscall.EIO)
}

// fileInvalidator counts the invalidations of one file.
type fileInvalidator struct {
	nullInvalidator
	file  atomic.Uint64
	count atomic.Int32
}

func (invalidator *fileInvalidator) InvalidateFragments(fragments []uint64) {
	if slices.Contains(fragments, invalidator.file.Load()) {
		invalidator.count.Add(1)
	}
}

func TestDiscardedBytesAreInvalidated(t *testing.T) {
	cluster, _, _ := startTwoSites(t)
	invalidator := new(fileInvalidator)
	volume := startVolume(t, cluster, 1, Config{Invalidator: invalidator})
	handle := volume.createFile(fragment.RootID, "file", nil)
	volume.overwriteInBuffer(cluster, handle, []byte("saved"), []byte("other"))
	writer := handle.state.fileWriter.Load()
	writer.operation.Lock()
	defer writer.operation.Unlock()
	invalidator.file.Store(handle.GetFile())
	if writer.discardBuffer(syscall.ENOSPC); invalidator.count.Load() == 0 {
		t.Error("the file was not invalidated, expected that before the failure is returned")
	}
	requireErrno(t, handle.reportFailure(), syscall.ENOSPC)
}

func TestTruncationFailsThroughAHandleWithDiscardedWrites(t *testing.T) {
	cluster, near, _ := startTwoSites(t)
	handle := near.createFile(fragment.RootID, "file", nil)
	near.overwriteInBuffer(cluster, handle, []byte("saved"), []byte("other"))
	writer := handle.state.fileWriter.Load()
	writer.operation.Lock()
	writer.discardBuffer(syscall.EIO)
	writer.operation.Unlock()
	_, err := near.SetAttributes(handle.BindTruncation(t.Context()), nil, handle.GetFile(), &pb.SetAttributes{Size: new(uint64)})
	requireErrno(t, err, syscall.EIO)
	near.requireContent(handle.GetFile(), []byte("saved"))
	requireErrno(t, handle.reportFailure(), syscall.EIO)
}
