package volume

import (
	"syscall"
	"testing"
)

func TestRefusedCreateKeepsThePathToOwnFiles(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	ctx, shows := t.Context(), near.makeDirectory("shows")
	shot, err := near.MakeNode(ctx, nil, shows, "shot", syscall.S_IFDIR|0o755, 0)
	requireErrno(t, err, 0)
	requireErrno(t, far.HoldTree(ctx, nil, Subtree{Root: shot.Attributes.ID}, 2), 0)
	_, handle := far.createPending(cluster, shows, []byte("line"))
	cluster.SetSiteDown(2, true)
	requireErrno(t, handle.Sync(ctx), syscall.EHOSTUNREACH)
	_, err = far.GetPermissions(ctx, shows)
	requireErrno(t, err, 0)
	far.lookUpName(shows, "shot")
	cluster.SetSiteDown(2, false)
	requireErrno(t, syncAfterHeal(t, cluster, handle), 0)
	requireErrno(t, handle.Release(ctx), 0)
}

// The owner learns of the refusals from the answers to its probes.
func TestReleaseRequestCountsRefusedCommits(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	ctx, created := t.Context(), near.createFile(near.makeDirectory("shot"), "log", nil)
	requireErrno(t, created.Release(ctx), 0)
	handle := far.openFile(created.GetFile(), syscall.O_RDWR)
	requireErrno(t, handle.Write(ctx, []byte("one"), 0), 0)
	far.overwriteInBuffer(cluster, handle, []byte("old"), []byte("new"))
	fence := stopTimer(handle).Fence
	cluster.SetSiteDown(2, true)
	requireErrno(t, handle.Sync(ctx), syscall.EHOSTUNREACH)
	if refusalCount := (sessionHandler{volume: far.Volume}).RequestRelease(handle.GetFile(), fence); refusalCount == 0 {
		t.Error("refusalCount is 0 after a refused fsync")
	}
	cluster.SetSiteDown(2, false)
	requireErrno(t, syncAfterHeal(t, cluster, handle), 0)
	requireErrno(t, handle.Release(ctx), 0)
}
