package volume

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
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
