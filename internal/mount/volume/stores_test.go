package volume

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func buildPatchLister(patches ...filebuffer.Patch) func() []filebuffer.Patch {
	return func() []filebuffer.Patch { return patches }
}

func TestOverlappingPatchesAreAppliedInOrder(t *testing.T) {
	_, near, far := startTwoSites(t)
	ctx, handle := t.Context(), far.createFile(fragment.RootID, "file", []byte("......"))
	requireErrno(t, handle.ApplyPatches(ctx, buildPatchLister(
		filebuffer.Patch{Data: []byte("A.BC")},
		filebuffer.Patch{Offset: 2, Data: []byte("BD.E")},
	)), 0)
	near.requireContent(handle.GetFile(), []byte("A.BD.E"))
}

func TestPatchChangesOnlyBytesWithinTheFile(t *testing.T) {
	_, near, far := startTwoSites(t)
	ctx, handle := t.Context(), far.createFile(fragment.RootID, "file", []byte("......"))
	requireErrno(t, handle.Sync(ctx), 0)
	near.replaceContent(handle.GetFile(), "abcd")
	requireErrno(t, handle.ApplyPatches(ctx, buildPatchLister(filebuffer.Patch{Offset: 1, Data: []byte("ScTUV")})), 0)
	requireErrno(t, handle.ApplyPatches(ctx, buildPatchLister(filebuffer.Patch{Offset: 5, Data: []byte("V")})), 0)
	near.requireContent(handle.GetFile(), []byte("aScT"))
}

func TestFencedStoresFailEachHandleThatMayHaveMadeThem(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	ctx, carrier := t.Context(), far.createDirtyFile(cluster, "file", []byte("old"))
	file := carrier.GetFile()
	mapper, reader, writer := far.openFile(file, syscall.O_RDWR), far.openFile(file, syscall.O_RDONLY), far.openFile(file, syscall.O_WRONLY)
	requireErrno(t, carrier.ApplyPatches(ctx, buildPatchLister(filebuffer.Patch{Data: []byte("new")})), 0)
	openedAfterStore := far.openFile(file, syscall.O_RDWR)
	cluster.GetLink(1, 2).SetDown(true)
	near.replaceContent(file, "other")
	cluster.GetLink(1, 2).SetDown(false)
	requireErrno(t, syncAfterHeal(t, cluster, carrier), syscall.EIO)
	for range 2 {
		requireErrno(t, mapper.Sync(ctx), syscall.EIO)
		requireErrno(t, mapper.Flush(ctx, 0), syscall.EIO)
	}
	for _, handle := range []*Handle{reader, writer, openedAfterStore} {
		requireErrno(t, handle.Sync(ctx), syscall.EIO)
		requireErrno(t, handle.Flush(ctx, 0), 0)
	}
	requireErrno(t, far.openFile(file, syscall.O_RDWR).Sync(ctx), 0)
	far.requireContent(file, []byte("other"))
}

func TestStoresFailAfterALostLockOfAnotherHandle(t *testing.T) {
	const exclusive = pb.LockType_LOCK_TYPE_EXCLUSIVE
	cluster, near, far := startTwoSites(t)
	ctx, locker := t.Context(), far.createFile(fragment.RootID, "file", []byte("old"))
	file, store := locker.GetFile(), buildPatchLister(filebuffer.Patch{Data: []byte("bad")})
	requireErrno(t, errors.Join(locker.Flush(ctx, 0), locker.SetLock(ctx, newByteLock(1, 0, exclusive), false)), 0)
	mapper := far.openFile(file, syscall.O_RDWR)
	cluster.SetSiteDown(2, true)
	requireErrno(t, near.openFile(file, syscall.O_RDWR).SetLock(ctx, newByteLock(1, 0, exclusive), true), 0)
	near.replaceContent(file, "new")
	cluster.SetSiteDown(2, false)
	cluster.WaitUntil("the site is reachable", func() bool { _, err := far.inspectFragment(ctx, file); return err == nil })
	requireErrno(t, mapper.ApplyPatches(ctx, store), syscall.EIO)
	later := far.openFile(file, syscall.O_RDWR)
	requireErrno(t, later.ApplyPatches(ctx, store), syscall.EIO)
	requireErrno(t, locker.Release(ctx), syscall.EIO)
	requireErrno(t, mapper.ApplyPatches(ctx, store), syscall.EIO)
	near.requireContent(file, []byte("new"))
	requireErrno(t, later.ApplyPatches(ctx, store), 0)
	mapper.ReportLostStores(errLockLost)
	requireErrno(t, mapper.Write(ctx, []byte("x"), 0), syscall.EIO)
	requireErrno(t, mapper.ApplyPatches(ctx, store), syscall.EIO)
	requireErrno(t, mapper.Sync(ctx), syscall.EIO)
}

func TestChangesOfContentClearPrivilegesThatAnotherMountHasSet(t *testing.T) {
	_, near, far := startTwoSites(t)
	ctx, user, handle := t.Context(), &pb.Credentials{Uid: 7}, far.createFile(fragment.RootID, "file", nil)
	file := handle.GetFile()
	requireErrno(t, handle.Sync(ctx), 0)
	changes := map[string]func(context.Context) error{
		"write":  func(ctx context.Context) error { return handle.Write(ctx, []byte("x"), 0) },
		"extend": func(ctx context.Context) error { return handle.Extend(ctx, 100) },
		"truncate": func(ctx context.Context) error {
			_, err := far.SetAttributes(ctx, user, file, &pb.SetAttributes{Size: new(uint64)})
			return err
		},
		"O_TRUNC": func(ctx context.Context) error {
			_, _, err := far.Open(ctx, user, file, syscall.O_WRONLY|syscall.O_TRUNC)
			return err
		},
	}
	for name, change := range changes {
		for _, test := range []struct {
			ctx            context.Context
			mode, expected uint32
		}{{ctx, 0o6755, 0o755}, {ctx, 0o6745, 0o2745}, {WithSetIDRight(ctx, true), 0o6755, 0o6755}} {
			_, err := near.SetAttributes(ctx, nil, file, &pb.SetAttributes{Mode: &test.mode})
			requireErrno(t, err, 0)
			requireErrno(t, near.SetXattr(ctx, nil, file, &pb.SetXattr{Name: []byte(state.CapabilityXattr), Value: []byte{1}}), 0)
			requireErrno(t, change(test.ctx), 0)
			if inode := near.inspectInode(file); inode.Mode&permissionMask != test.expected || len(inode.Xattrs) != 0 {
				t.Errorf("%s changed the mode %o to %o and left %v, expected %o and no attribute", name, test.mode, inode.Mode&permissionMask, inode.Xattrs, test.expected)
			}
		}
	}
}

func TestStoresUnderAFencedLeaseAreAppliedUnlessAnotherMountHasWritten(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	ctx, handles, patches := t.Context(), map[string]*Handle{}, map[string]filebuffer.Patch{}
	for _, name := range []string{"read", "written"} {
		handles[name] = far.createDirtyFile(cluster, name, []byte("old"))
		requireErrno(t, handles[name].Sync(ctx), 0)
		patches[name] = filebuffer.Patch{Data: []byte("S"), PageOrigin: filebuffer.PageOrigin{DataVersion: far.inspectInode(handles[name].GetFile()).DataVersion}}
		requireErrno(t, errors.Join(handles[name].Write(ctx, []byte("own bytes"), 0), handles[name].Sync(ctx)), 0)
	}
	cluster.GetLink(1, 2).SetDown(true)
	near.requireContent(handles["read"].GetFile(), []byte("own bytes"))
	near.replaceContent(handles["written"].GetFile(), "other")
	cluster.GetLink(1, 2).SetDown(false)
	for name, expected := range map[string]syscall.Errno{"read": 0, "written": syscall.EIO} {
		var err error
		cluster.WaitUntil("the owner is reachable", func() bool {
			err = handles[name].ApplyPatches(ctx, buildPatchLister(patches[name]))
			return !errors.Is(err, syscall.EHOSTUNREACH)
		})
		requireErrno(t, err, expected)
		_, attributes, err := handles[name].Read(ctx, make([]byte, 1), 0)
		requireErrno(t, err, 0)
		if isCurrent := handles[name].IsPatchCurrent(patches[name], &attributes); isCurrent != (expected == 0) {
			t.Errorf("IsPatchCurrent of the %s file returned %t, expected %t", name, isCurrent, expected == 0)
		}
	}
	near.requireContent(handles["read"].GetFile(), []byte("Swn bytes"))
	near.requireContent(handles["written"].GetFile(), []byte("other"))
}

func TestStoresUnderAReleasedLockDoNotOutliveAFence(t *testing.T) {
	const exclusive = pb.LockType_LOCK_TYPE_EXCLUSIVE
	cluster, near, far := startTwoSites(t)
	// The owner's request for the lease can arrive after the heal.
	far.config.WriteBackPages = func(_ uint64, stopFills func()) error { stopFills(); return nil }
	ctx, handle := t.Context(), far.createDirtyFile(cluster, "file", []byte("old"))
	file := handle.GetFile()
	requireErrno(t, errors.Join(handle.Sync(ctx), handle.SetLock(ctx, newByteLock(1, 0, exclusive), false), far.AcquireWriteLease(ctx, file)), 0)
	patch := filebuffer.Patch{Data: []byte("S"), PageOrigin: filebuffer.PageOrigin{FilledAt: clock.Now()}}
	patch.DataVersion = far.inspectInode(file).DataVersion
	requireErrno(t, handle.SetLock(ctx, newByteLock(1, 0, pb.LockType_LOCK_TYPE_UNLOCK), false), 0)
	cluster.GetLink(1, 2).SetDown(true)
	requireErrno(t, near.openFile(file, syscall.O_RDWR).SetLock(ctx, newByteLock(1, 0, exclusive), true), 0)
	near.requireContent(file, []byte("old"))
	cluster.GetLink(1, 2).SetDown(false)
	var err error
	cluster.WaitUntil("the owner is reachable", func() bool {
		err = handle.ApplyPatches(ctx, buildPatchLister(patch))
		return !errors.Is(err, syscall.EHOSTUNREACH)
	})
	requireErrno(t, err, syscall.EIO)
	patch.FilledAt = clock.Now()
	requireErrno(t, handle.ApplyPatches(ctx, buildPatchLister(patch)), 0)
}

func TestSyncReportsLostStoresOfAClosedHandle(t *testing.T) {
	_, near, _ := startTwoSites(t)
	ctx := t.Context()
	for _, name := range []string{"refused close", "earlier close", "later close"} {
		handle := near.createFile(fragment.RootID, name, []byte("old"))
		requireErrno(t, handle.Flush(ctx, 0), 0)
		if name == "refused close" {
			handle.RecordRefusedStores()
		}
		if handle.ReportLostStores(syscall.EHOSTUNREACH); name == "later close" {
			requireErrno(t, handle.Flush(ctx, 0), syscall.EIO)
		}
		if name != "refused close" {
			requireErrno(t, handle.Release(ctx), syscall.EIO)
		}
		requireErrno(t, near.openFile(handle.GetFile(), syscall.O_RDWR).Sync(ctx), syscall.EIO)
		requireErrno(t, near.openFile(handle.GetFile(), syscall.O_RDWR).Sync(ctx), 0)
	}
}

func TestPagesWithDiscardedWritesAreNotApplied(t *testing.T) {
	_, near, _ := startTwoSites(t)
	ctx, mapper := t.Context(), near.createFile(fragment.RootID, "file", []byte("old"))
	requireErrno(t, mapper.Sync(ctx), 0)
	writingHandle := near.openFile(mapper.GetFile(), syscall.O_WRONLY)
	requireErrno(t, writingHandle.Write(ctx, []byte("bad"), 0), 0)
	origin := filebuffer.PageOrigin{DataVersion: near.inspectInode(mapper.GetFile()).DataVersion, FilledAt: clock.Now()}
	writer := near.getFileWriter(mapper.state)
	writer.operation.Lock()
	writer.discardBuffer(syscall.ENOSPC)
	writer.operation.Unlock()
	requireErrno(t, writingHandle.reportFailure(), syscall.ENOSPC)
	requireErrno(t, mapper.ApplyPatches(ctx, buildPatchLister(filebuffer.Patch{Data: []byte("Sad"), PageOrigin: origin})), syscall.EIO)
	near.requireContent(mapper.GetFile(), []byte("old"))
}

type rangeRecorder []filebuffer.Range

func (recorder *rangeRecorder) ObserveWrite(written filebuffer.Range) {
	*recorder = append(*recorder, written)
}

func TestWriteObserverGetsTheRangeOfEachWriteThatTakesEffect(t *testing.T) {
	_, near, _ := startTwoSites(t)
	var actual rangeRecorder
	ctx, handle := WithWriteObserver(t.Context(), &actual), near.createFile(fragment.RootID, "file", []byte("old"))
	requireErrno(t, handle.Write(ctx, []byte("a"), 1), 0)
	requireErrno(t, handle.WriteAtEnd(ctx, []byte("b"), 2), syscall.EAGAIN)
	_, err := handle.Append(ctx, []byte("cd"))
	requireErrno(t, err, 0)
	if expected := (rangeRecorder{{Start: 1, End: 2}, {Start: 3, End: 5}}); !slices.Equal(actual, expected) {
		t.Errorf("the observer got %v, expected %v", actual, expected)
	}
}
