package volume

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func startOneSite(t *testing.T) (*testcluster.Cluster, testVolume) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	return cluster, startVolume(t, cluster, 1, Config{})
}

func TestSymlinkTargetLimit(t *testing.T) {
	cluster, own := startOneSite(t)
	target := strings.Repeat("t", fragment.MaxSymlinkLength)
	_, err := own.MakeSymlink(t.Context(), nil, fragment.RootID, "link", target+"t")
	requireErrno(t, err, syscall.ENAMETOOLONG)
	entry, err := own.MakeSymlink(t.Context(), nil, fragment.RootID, "link", target)
	requireErrno(t, err, 0)
	if actual, err := startVolume(t, cluster, 1, Config{}).ReadSymlink(t.Context(), entry.Attributes.ID); string(actual) != target {
		t.Errorf("got a target of %d bytes (error %v), expected %d", len(actual), err, len(target))
	}
}

func TestFirstCreateInOwnNewDirectoryIsBuffered(t *testing.T) {
	cluster, own := startOneSite(t)
	attempt := 0
	cluster.WaitUntil("the first create in a directory is buffered", func() bool {
		attempt++
		directory := own.makeDirectory(strconv.Itoa(attempt))
		own.lookUpName(directory, "first")
		handle := own.createFile(directory, "first", nil)
		defer func() { requireErrno(t, handle.Release(t.Context()), 0) }()
		return stopTimer(handle).isPending()
	})
}

func TestOnlyTheFirstCreateInANewDirectoryMayFollowAPause(t *testing.T) {
	const pause = 10 * directoryIdleTimeout
	var history createHistory
	start := clock.Now()
	history.recordNewDirectory(1, start)
	history.recordNewDirectory(2, start)
	acquires := []bool{history.recordCreate(1, start.Add(pause)), history.recordCreate(1, start.Add(2*pause)), history.recordCreate(2, start.Add(2*maxNewAge))}
	if expected := []bool{true, false, false}; !slices.Equal(acquires, expected) {
		t.Errorf("the first create, the second, and the first in an old directory acquire the write lease: %v, expected %v", acquires, expected)
	}
}

func TestCreateIsNotBufferedBeyondTheEntryLimit(t *testing.T) {
	cluster, own := startOneSite(t)
	directory := own.makeDirectory("directory")
	_, first := own.createPending(cluster, directory, nil)
	own.lookUpName(directory, "second")
	view, isCached := own.session.PeekKept(directory, false)
	if !isCached {
		t.Fatal("the directory of a buffered create has no read lease")
	}
	view.Inode.EntryCount = fragment.MaxEntryCount - 1 // Only the cached copy is nearly full.

	second := own.createFile(directory, "second", nil)
	if stopTimer(second).isPending() {
		t.Error("the create was buffered, so its ENOSPC would come only from close")
	}
	for _, handle := range []*Handle{first, second} {
		requireErrno(t, handle.Release(t.Context()), 0)
	}
}

func TestSynchronousWriteIsSavedWhenItReturns(t *testing.T) {
	_, own := startOneSite(t)
	for name, flag := range map[string]int{"sync": syscall.O_SYNC, "dsync": syscall.O_DSYNC} {
		_, handle, err := own.Create(t.Context(), nil, fragment.RootID, name, 0o644, syscall.O_WRONLY|flag)
		requireErrno(t, err, 0)
		var expectedSize uint64
		for _, length := range []int{10, 2 * fragment.MaxInlineLength} {
			_, err := handle.Append(t.Context(), make([]byte, length))
			requireErrno(t, err, 0)
			stopTimer(handle)
			if expectedSize += uint64(length); own.inspectInode(handle.GetFile()).Size != expectedSize {
				t.Errorf("%s: the owner has %v, expected size %d", name, own.inspectInode(handle.GetFile()), expectedSize)
			}
		}
		requireErrno(t, handle.Release(t.Context()), 0)
	}
}

type emptyWriteHook struct{}

func (emptyWriteHook) PrepareWrite()        {}
func (emptyWriteHook) ObserveWriteThrough() {}
func (emptyWriteHook) ObserveSize(uint64)   {}

func TestSynchronousWriteWithHookLeavesTheCommitToItsCaller(t *testing.T) {
	_, own := startOneSite(t)
	_, handle, err := own.Create(t.Context(), nil, fragment.RootID, "file", 0o644, syscall.O_WRONLY|syscall.O_SYNC)
	requireErrno(t, err, 0)
	requireErrno(t, handle.Write(t.Context(), []byte{1}, 0), 0)
	stopTimer(handle)
	requireErrno(t, handle.Write(WithWriteHook(t.Context(), emptyWriteHook{}), []byte{2}, 1), 0)
	if size := own.inspectInode(handle.GetFile()).Size; size != 1 {
		t.Errorf("before Sync, the owner has size %d, expected 1", size)
	}
	requireErrno(t, handle.Sync(t.Context()), 0)
	if size := own.inspectInode(handle.GetFile()).Size; size != 2 {
		t.Errorf("after Sync, the owner has size %d, expected 2", size)
	}
	requireErrno(t, handle.Release(t.Context()), 0)
}

func TestTimerSavesBufferedWrites(t *testing.T) {
	cluster, own := startOneSite(t)
	handle := own.createFile(fragment.RootID, "file", nil)
	// The second write depends on the timer being set again.
	for size := uint64(1); size <= 2; size++ {
		_, err := handle.Append(t.Context(), []byte{1})
		requireErrno(t, err, 0)
		cluster.WaitUntil("the owner has the write", func() bool { return own.inspectInode(handle.GetFile()).Size == size })
	}
	requireErrno(t, handle.Release(t.Context()), 0)
}
