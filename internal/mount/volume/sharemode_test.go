package volume

import (
	"errors"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestShareModeStartsNoTransactionAndNeedsNoVerificationAtClose(t *testing.T) {
	const owner, process = 1, 100
	_, _, far := startTwoSites(t)
	handle, sibling := far.createFile(fragment.RootID, "scene", nil), far.createFile(fragment.RootID, "scene.bak", nil)
	lock := state.ListShareModeLocks(owner, state.AllAccesses, state.AllAccesses)[0]
	lock.Pid = process
	requireErrno(t, handle.SetLock(t.Context(), lock, false), 0)
	if lockedFile := far.findLockedFile(t.Context(), process, Name{fragment.RootID, "scene.bak"}, sibling.GetFile()); lockedFile != 0 {
		t.Errorf("findLockedFile returned %d, expected 0", lockedFile)
	}
	if handle.reliesOnLocks() {
		t.Error("a close would ask the file's owner for the share mode")
	}
}

func TestLostShareModeFailsStoresOnlyWithAnotherLostLock(t *testing.T) {
	for name, expected := range map[string]syscall.Errno{"share mode": 0, "share mode and byte-range lock": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			cluster, near, far := startTwoSites(t)
			ctx, holder := t.Context(), far.createFile(fragment.RootID, "file", []byte("old"))
			file, store := holder.GetFile(), buildPatchLister(filebuffer.Patch{Data: []byte("map")})
			lock := state.ListShareModeLocks(1, state.AllAccesses, state.AllAccesses)[0]
			requireErrno(t, errors.Join(holder.Flush(ctx, 0), holder.SetLock(ctx, lock.CloneVT(), false)), 0)
			if expected != 0 {
				requireErrno(t, holder.SetLock(ctx, newByteLock(2, 0, pb.LockType_LOCK_TYPE_EXCLUSIVE), false), 0)
			}
			earlier := far.openFile(file, syscall.O_RDWR)
			cluster.SetSiteDown(2, true)
			requireErrno(t, near.openFile(file, syscall.O_RDWR).SetLock(ctx, lock, true), 0)
			cluster.SetSiteDown(2, false)
			cluster.WaitUntil("the site is reachable", func() bool { _, err := far.inspectFragment(ctx, file); return err == nil })
			requireErrno(t, earlier.ApplyPatches(ctx, store), expected)
			requireErrno(t, far.openFile(file, syscall.O_RDWR).ApplyPatches(ctx, store), expected)
			requireErrno(t, holder.Write(ctx, []byte("smb"), 0), syscall.EIO)
			near.requireContent(file, []byte(map[syscall.Errno]string{0: "map", syscall.EIO: "old"}[expected]))
		})
	}
}
