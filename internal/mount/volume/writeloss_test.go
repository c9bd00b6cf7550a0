package volume

import (
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// loseWrite makes a write that exceeds the capacity of startLimitedSite, and discards it as a recall would.
func loseWrite(t *testing.T, handle *Handle) {
	t.Helper()
	err := handle.Write(t.Context(), make([]byte, excessLength), 0)
	if err == nil { // A write that finds no read lease is committed at once.
		err = stopTimer(handle).runCommit(commitAndRelease)
	}
	requireErrno(t, err, syscall.ENOSPC)
}

func TestSyncReportsTheLostWriteOfAnotherHandle(t *testing.T) {
	_, own := startLimitedSite(t)
	ctx, file := t.Context(), own.saveFile(fragment.RootID, "file", []byte("saved"))
	written, earlier := own.openFile(file, syscall.O_WRONLY), own.openFile(file, syscall.O_RDONLY)
	loseWrite(t, written)
	requireErrno(t, own.openFile(file, syscall.O_WRONLY).Sync(ctx), syscall.ENOSPC)
	requireErrno(t, earlier.Sync(ctx), syscall.ENOSPC)
	requireErrno(t, own.openFile(file, syscall.O_WRONLY).Sync(ctx), 0)
	requireErrno(t, written.Release(ctx), syscall.ENOSPC)
}

func TestCloseCountsAsTheReportOfItsOwnLossOnly(t *testing.T) {
	_, own := startLimitedSite(t)
	ctx, file := t.Context(), own.saveFile(fragment.RootID, "file", []byte("saved"))
	first, second, third := own.openFile(file, syscall.O_WRONLY), own.openFile(file, syscall.O_WRONLY), own.openFile(file, syscall.O_WRONLY)
	loseWrite(t, first)
	requireErrno(t, first.Flush(ctx, 0), syscall.ENOSPC)
	reopened := own.openFile(file, syscall.O_WRONLY) // close(2) does not wait for the release.
	requireErrno(t, first.Release(ctx), syscall.ENOSPC)
	requireErrno(t, reopened.Sync(ctx), 0)
	loseWrite(t, second)
	loseWrite(t, third)
	requireErrno(t, second.Release(ctx), syscall.ENOSPC)
	requireErrno(t, own.openFile(file, syscall.O_WRONLY).Sync(ctx), syscall.ENOSPC)
	requireErrno(t, third.Release(ctx), syscall.ENOSPC)
}

func TestCloseOfADuplicateIsNoReport(t *testing.T) {
	_, own := startLimitedSite(t)
	ctx, file := t.Context(), own.saveFile(fragment.RootID, "file", []byte("saved"))
	written := own.openFile(file, syscall.O_WRONLY)
	loseWrite(t, written)
	requireErrno(t, written.Flush(ctx, 0), syscall.ENOSPC)
	requireErrno(t, own.openFile(file, syscall.O_RDONLY).Sync(ctx), syscall.ENOSPC)
	requireErrno(t, written.Release(ctx), syscall.ENOSPC)
}

func TestSyncOfAReadOnlyHandleReportsLostStores(t *testing.T) {
	_, own := startOneSite(t)
	ctx, file := t.Context(), own.saveFile(fragment.RootID, "file", []byte("saved"))
	mapped, other := own.openFile(file, syscall.O_RDWR), own.openFile(file, syscall.O_RDONLY)
	mapped.ReportLostStores(syscall.EIO)
	requireErrno(t, mapped.Flush(ctx, 0), syscall.EIO)
	requireErrno(t, own.openFile(file, syscall.O_RDWR).Sync(ctx), syscall.EIO)
	requireErrno(t, own.openFile(file, syscall.O_RDWR).Sync(ctx), 0)
	requireErrno(t, other.Sync(ctx), syscall.EIO)
}
