package volume

import (
	"cmp"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// loseWrite makes a write that exceeds the capacity of startLimitedSite, and discards it as a recall would.
func loseWrite(t *testing.T, handle *Handle) {
	t.Helper()
	// A write that finds no read lease is committed at once, and its refusal is no loss.
	for attempt := 0; handle.Write(t.Context(), make([]byte, excessLength), 0) != nil; attempt++ {
		if time.Sleep(50 * time.Millisecond); attempt == 100 {
			t.Fatal("no write has been buffered")
		}
	}
	requireErrno(t, stopTimer(handle).runCommit(commitAndRelease), syscall.ENOSPC)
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

// createFileWithLoss returns a file without handles, whose lost write only closes have reported.
func createFileWithLoss(t *testing.T, own testVolume, name string) (file uint64) {
	t.Helper()
	file = own.saveFile(fragment.RootID, name, []byte("saved"))
	written := own.openFile(file, syscall.O_WRONLY)
	loseWrite(t, written)
	requireErrno(t, written.Flush(t.Context(), 0), syscall.ENOSPC)
	requireErrno(t, written.Release(t.Context()), syscall.ENOSPC)
	return file
}

func TestLossOutlivesTheLastClose(t *testing.T) {
	_, own := startLimitedSite(t)
	ctx, file := t.Context(), createFileWithLoss(t, own, "file")
	_, err := own.SetAttributes(ctx, nil, file, &pb.SetAttributes{Size: new(uint64(1))})
	requireErrno(t, err, 0)
	_, err = own.SetAttributes(WithPrecondition(ctx, func() error { return syscall.EPERM }), nil, file, &pb.SetAttributes{Size: new(uint64)})
	requireErrno(t, err, syscall.EPERM)
	reopened := own.openFile(file, syscall.O_WRONLY)
	requireErrno(t, reopened.Write(ctx, []byte("x"), 1), 0)
	requireErrno(t, reopened.Sync(ctx), syscall.ENOSPC)
	requireErrno(t, reopened.Sync(ctx), syscall.ENOSPC)
	requireErrno(t, own.openFile(file, syscall.O_RDONLY).Sync(ctx), 0)
	own.requireContent(file, []byte("sx"))
}

func TestTruncationToSizeZeroClearsTheLoss(t *testing.T) {
	_, own := startLimitedSite(t)
	ctx := t.Context()
	for name, truncateFile := range map[string]func(*Handle) error{
		"open": func(handle *Handle) error {
			return own.openFile(handle.GetFile(), syscall.O_WRONLY|syscall.O_TRUNC).Sync(ctx)
		},
		"replace": func(handle *Handle) error { return handle.ReplaceContent(ctx, []byte("new")) },
		"truncate": func(handle *Handle) error {
			_, err := own.SetAttributes(ctx, nil, handle.GetFile(), &pb.SetAttributes{Size: new(uint64)})
			return err
		},
	} {
		reopened := own.openFile(createFileWithLoss(t, own, name), syscall.O_WRONLY)
		requireErrno(t, truncateFile(reopened), 0)
		requireErrno(t, reopened.Sync(ctx), 0)
	}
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

// These are the steps of a write that finds the read lease withheld.
func TestRefusedWriteIsNoLoss(t *testing.T) {
	_, own := startLimitedSite(t)
	ctx, file := t.Context(), own.saveFile(fragment.RootID, "file", []byte("saved"))
	written := own.openFile(file, syscall.O_WRONLY)
	writer := own.getFileWriter(written.state)
	writer.operation.Lock()
	err := cmp.Or(writer.prepareChange(ctx, written, false), writer.applyAndCommit(ctx, written, &pb.Inode{Id: file}, func(*pb.Inode) error {
		writer.writeLocked(make([]byte, excessLength), 0, 1)
		return nil
	}))
	writer.operation.Unlock()
	requireErrno(t, err, syscall.ENOSPC)
	requireErrno(t, own.openFile(file, syscall.O_RDONLY).Sync(ctx), 0)
	requireErrno(t, written.Sync(ctx), 0)
	own.requireContent(file, []byte("saved"))
}
