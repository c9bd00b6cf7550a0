package kernelcache

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// stalledFile is a leasedFile whose lock an unknown thread holds until unlocked is closed.
type stalledFile struct {
	*leasedFile
	unlocked   chan struct{}
	kernelSize atomic.Uint64
}

func (*stalledFile) WatchBacklog() func() bool { return func() bool { return false } }

func (file *stalledFile) RaiseSize(_, size uint64) error {
	file.kernelSize.Store(max(size, file.kernelSize.Load()))
	return nil
}

func (file *stalledFile) LookUpFile(uint64, func(uint64, uint32)) (uint64, error) {
	file.kernelSize.Store(min(file.size.Load(), file.kernelSize.Load()))
	return file.kernelSize.Load(), nil
}

func (file *stalledFile) UseInode(_ uint64, _ func() bool, use func(func() (uint64, error))) error {
	use(func() (uint64, error) {
		<-file.unlocked
		return file.kernelSize.Load(), nil
	})
	return nil
}

func TestPageIsNotFilledWhileACallMayStoreAnOutdatedSize(t *testing.T) {
	const oldSize, newSize = 100, 200
	for name, reply := range map[string]func(*stalledFile, *LockedCall) (size uint64){
		"chmod": func(file *stalledFile, call *LockedCall) uint64 {
			file.cache.PrepareImposedSize(new(file.buildAttributes()), call)
			return oldSize
		},
		"truncation": func(file *stalledFile, call *LockedCall) uint64 {
			file.cache.MarkAfterTruncation(file.id, call, oldSize-1)
			return oldSize - 1
		},
		"extension": func(file *stalledFile, call *LockedCall) uint64 {
			file.cache.BeginExtension(file.id, oldSize+1, call).FinishExtension(oldSize + 1)
			return oldSize + 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := &stalledFile{leasedFile: openLeasedFile(oldSize), unlocked: make(chan struct{})}
			file.cache.kernel, file.cache.backend = file, file
			call := file.cache.BeginLockedCall(file.id, 0, 1)
			repliedSize := reply(file, call)
			call.RecordReply()
			file.cache.InvalidateFragments([]uint64{file.id})
			file.size.Store(newSize)
			read := func(context.Context, []byte, uint64) (int, volume.Attributes, error) {
				return newSize, file.buildAttributes(), nil
			}
			if _, err := file.cache.FillPages(t.Context(), file.id, 0, read, func() {}, nil, make([]byte, 4096), 0); !errors.Is(err, syscall.EINTR) {
				t.Errorf("the READ during the call returned %v, expected EINTR", err)
			}
			file.kernelSize.Store(repliedSize)
			close(file.unlocked)
			file.cache.waitWhile(file.id, time.Minute, func(pages *pageState) bool { return len(pages.size.outdated) > 0 })
			if file.fillFirstPage(t, func() {}); file.kernelSize.Load() != newSize {
				t.Errorf("the kernel has size %d after the next READ, expected %d", file.kernelSize.Load(), newSize)
			}
		})
	}
}

func TestLateMarkerOfAnUnknownThreadDropsThePaddedPage(t *testing.T) {
	file := &stalledFile{leasedFile: openLeasedFile(100), unlocked: make(chan struct{})}
	file.cache.kernel, file.cache.backend = file, file
	write := file.cache.BeginWrite(file.id, 0, SizeMarker, 1, true)
	write.Finish(99, 1)
	write.Call.RecordReply()
	file.fillFirstPage(t, func() {})
	file.cache.waitWhile(file.id, time.Minute, func(pages *pageState) bool { return pages.size.pendingLookupCount > 0 })
	file.kernelSize.Store(SizeMarker + 1)
	close(file.unlocked)
	var hasLastPage bool
	file.cache.waitWhile(file.id, time.Minute, func(pages *pageState) bool {
		hasLastPage = pages.kernel.HasPaddedPage()
		return hasLastPage
	})
	if hasLastPage {
		t.Error("the kernel has the marker and a padded page, expected a drop")
	}
}

// unmountedFile is a leasedFile that the mount cannot look up.
type unmountedFile struct{ *leasedFile }

func (unmountedFile) RetainWriteLease(uint64) bool { return true }

func (unmountedFile) LookUpFile(uint64, func(uint64, uint32)) (uint64, error) {
	return 0, syscall.ENOENT
}

func TestFailedLookupLetsNoReplyLowerTheSizeOfAFileWithStores(t *testing.T) {
	for storerCount, expected := range []error{nil, syscall.EIO} {
		file := unmountedFile{openLeasedFile(100)}
		file.cache.SetBackend(file)
		file.cache.updateNode(file.id, func(node *node) { node.pages.storerCount = storerCount; ignoreDecrease(node) })
		grant := file.cache.BeginGrant()
		err := grant.admitAttributes(t.Context(), new(file.buildAttributes()), SizeFromKernel, Requester{}, getNow().addDuration(2*ReplyMargin))
		if !errors.Is(err, expected) {
			t.Errorf("SEEK_END with storerCount %d returned %v, expected %v", storerCount, err, expected)
		}
	}
}
