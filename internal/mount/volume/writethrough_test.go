package volume

import (
	"bytes"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestSmallWriteDoesNotTakeTheLeaseOfAnotherMount(t *testing.T) {
	for name, length := range map[string]int{"inline": 100, "extent": 100 << 10} {
		t.Run(name, func(t *testing.T) {
			cluster, near, far := startTwoSites(t)
			ctx, content := t.Context(), generateBytes(1, length)
			holder := near.createFile(fragment.RootID, "file", nil)
			file := holder.GetFile()
			requireErrno(t, holder.Release(ctx), 0)
			_, err := near.SetAttributes(ctx, nil, file, &pb.SetAttributes{Mode: new(uint32(0o4777))})
			requireErrno(t, err, 0)
			appender := far.openFile(file, syscall.O_WRONLY) // Its read would recall the write lease.
			holder = near.openFile(file, syscall.O_WRONLY)
			requireErrno(t, holder.Write(ctx, content[:length-1], 0), 0)
			stopTimer(holder)
			requireErrno(t, holder.Sync(ctx), 0)
			cluster.WaitUntil("a write is buffered", func() bool {
				requireErrno(t, holder.Write(ctx, content[length-1:], uint64(length-1)), 0)
				return near.inspectInode(file).Writer != nil
			})
			fence := near.inspectInode(file).Fence

			offset, err := appender.Append(WithSetIDRight(ctx, false), []byte("more"))
			requireErrno(t, err, 0)
			if inode := near.inspectInode(file); offset != uint64(length) || inode.Fence != fence || inode.Mode&syscall.S_ISUID != 0 {
				t.Errorf("the append went to offset %d and left fence %d and mode %o, expected %d, %d and no S_ISUID", offset, inode.Fence, inode.Mode, length, fence)
			}
			requireErrno(t, appender.WriteAtEnd(ctx, []byte("x"), uint64(length)), syscall.EAGAIN)
			requireErrno(t, appender.Write(ctx, []byte("M"), uint64(length)), 0)
			for _, reader := range []testVolume{near, far} {
				reader.requireContent(file, append(content[:length:length], "More"...))
			}
		})
	}
}

func TestStreamOfWritesToAContendedFileTakesTheLease(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	rival := near.createFile(fragment.RootID, "file", nil)
	requireErrno(t, rival.Sync(t.Context()), 0)
	streamer := far.openFile(rival.GetFile(), syscall.O_WRONLY)
	cluster.WaitUntil("the stream has the lease", func() bool {
		requireErrno(t, rival.Write(t.Context(), []byte("a"), 0), 0)
		for range 2 * maxWriteThroughRun {
			requireErrno(t, streamer.Write(t.Context(), []byte("b"), 0), 0)
		}
		return near.inspectInode(rival.GetFile()).GetWriter().GetMount() == far.GetMountID()
	})
	near.requireContent(rival.GetFile(), []byte("b"))
}

// The file outgrows its inline content meanwhile. Pauses make some writes part of a stream, and others not.
func TestConcurrentAppendsLandWhereTheyReport(t *testing.T) {
	const mountCount, appendCount, recordLength = 6, 12, 2 << 10
	cluster, near, _ := startTwoSites(t)
	created := near.createFile(fragment.RootID, "file", nil)
	requireErrno(t, created.Release(t.Context()), 0)
	var group errgroup.Group
	var mutex sync.Mutex
	expected := make([]byte, mountCount*appendCount*recordLength)
	for mount := range mountCount {
		handle := startVolume(t, cluster, uint32(1+mount%2), Config{}).openFile(created.GetFile(), syscall.O_WRONLY)
		group.Go(func() error {
			for index := range appendCount {
				time.Sleep(time.Duration(mount/2*(index%2)) * maxStreamGap)
				record := bytes.Repeat(fmt.Appendf(nil, "%d.%02d", mount, index), recordLength/4)
				offset, err := handle.Append(t.Context(), record)
				if err != nil {
					return err
				}
				mutex.Lock()
				copy(expected[offset:], record)
				mutex.Unlock()
			}
			return handle.Release(t.Context())
		})
	}
	requireErrno(t, group.Wait(), 0)
	near.requireContent(created.GetFile(), expected)
}
