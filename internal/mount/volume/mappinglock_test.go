package volume

import (
	"errors"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const mappingOwner = 1

func (volume testVolume) createAndOpen(directory uint64, name string) *Handle {
	created := volume.createFile(directory, name, []byte("old"))
	requireErrno(volume.t, created.Sync(volume.t.Context()), 0)
	opened := volume.openFile(created.GetFile(), syscall.O_RDWR)
	requireErrno(volume.t, created.Release(volume.t.Context()), 0)
	return opened
}

func readPage(t *testing.T, handle *Handle) error {
	_, _, err := handle.Read(WithPageRead(t.Context()), make([]byte, 1), 0)
	return err
}

func mapAndLock(t *testing.T, handle *Handle) {
	t.Helper()
	requireErrno(t, errors.Join(readPage(t, handle), handle.SetLock(t.Context(), newByteLock(mappingOwner, 0, pb.LockType_LOCK_TYPE_SHARED), false)), 0)
}

func TestLostMappingLockRefusesPageReadsAndKeepsWriteBacks(t *testing.T) {
	_, own := startOneSite(t)
	index, holder := own.createAndOpen(fragment.RootID, "index"), own.createAndOpen(fragment.RootID, "data")
	unrelated := own.openFile(holder.GetFile(), syscall.O_RDWR)
	mapAndLock(t, index)
	requireErrno(t, errors.Join(holder.CheckLockOwner(mappingOwner), readPage(t, holder), readPage(t, unrelated)), 0)
	own.reportLockLoss(index.state, lockCondition{isExclusive: true})
	requireErrno(t, readPage(t, unrelated), syscall.EIO)
	requireErrno(t, holder.Write(t.Context(), []byte("bad"), 0), syscall.EIO)
	requireErrno(t, holder.ApplyPatches(t.Context(), func() []filebuffer.Patch { return []filebuffer.Patch{{Data: []byte("new")}} }), 0)
	own.requireContent(holder.GetFile(), []byte("new"))
	requireErrno(t, holder.Release(t.Context()), 0)
	requireErrno(t, readPage(t, unrelated), 0)
}

func TestOwnChangesNeedNoOwnerOfAMappedFile(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	data := near.createAndOpen(fragment.RootID, "data")
	index := near.createAndOpen(fragment.RootID, "index")
	requireErrno(t, far.HoldTree(t.Context(), nil, Subtree{Root: index.GetFile()}, 2), 0)
	requireErrno(t, far.MoveTree(t.Context(), Subtree{Root: index.GetFile()}, 2, true), 0)
	mapAndLock(t, index)
	cluster.SetSiteDown(2, true)
	cluster.WaitUntil("the lease of index has expired", func() bool { _, isCached := near.session.PeekKept(index.GetFile(), false); return !isCached })
	for range 2 {
		requireErrno(t, errors.Join(data.CheckLockOwner(mappingOwner), data.Write(t.Context(), []byte("new"), 0), data.Sync(t.Context()), readPage(t, data)), 0)
	}
	cluster.SetSiteDown(2, false)
}

func TestAccessIgnoresLockedMappingsOfOtherDirectories(t *testing.T) {
	_, own := startOneSite(t)
	index, created := own.createAndOpen(own.makeDirectory("indexes"), "index"), own.createFile(fragment.RootID, "data", []byte("old"))
	mapAndLock(t, index)
	requireErrno(t, errors.Join(created.Sync(t.Context()), readPage(t, created), created.CheckLockOwner(mappingOwner)), 0)
	if created.hasMappingLocks() {
		t.Error("the created handle has recorded a lock of another directory")
	}
}

func TestLostMappingLockRefusesPagesThatACachedLockHolderWouldRead(t *testing.T) {
	_, own := startOneSite(t)
	own.config.HasCachedReads = true
	index, unrelated := own.createAndOpen(fragment.RootID, "index"), own.createAndOpen(fragment.RootID, "data")
	holder := own.openFile(unrelated.GetFile(), syscall.O_RDONLY)
	requireErrno(t, holder.SetLock(t.Context(), newByteLock(mappingOwner, 0, pb.LockType_LOCK_TYPE_SHARED), false), 0)
	mapAndLock(t, index)
	own.reportLockLoss(index.state, lockCondition{isExclusive: true})
	requireErrno(t, readPage(t, unrelated), syscall.EIO)
	requireErrno(t, holder.Release(t.Context()), 0)
	requireErrno(t, readPage(t, unrelated), 0)
}

func TestLostMappingLockRefusesPageReadsAfterATakeover(t *testing.T) {
	cluster, _ := startOneSite(t)
	run := startInheritedRun(t, cluster, "data")
	index, holder := run.createAndOpen(fragment.RootID, "index"), run.openFile(run.file, syscall.O_RDWR)
	mapAndLock(t, index)
	requireErrno(t, errors.Join(holder.CheckLockOwner(mappingOwner), readPage(t, holder)), 0)
	run.handles = []*Handle{holder, index}
	run.takeOver()
	run.reportLockLoss(run.states.findState(index.GetFile()), lockCondition{isExclusive: true})
	requireErrno(t, readPage(t, run.openFile(run.file, syscall.O_RDWR)), syscall.EIO)
}
