package writeback

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

const (
	fileID   = 7
	pageSize = 4096
)

// testFile is a handle of a file in memory, and a kernel that only counts notifications.
type testFile struct {
	*Tracker
	hasNotification atomic.Bool
	dropCount       atomic.Int32
	// isOvertaken states that another mount has changed the file since each patch, and afterRead follows each read.
	isOvertaken bool
	afterRead   func()
	// leaseGranted blocks ApplyPatches until it is closed.
	leaseGranted chan struct{}
	applyCount   atomic.Int32

	mutex          sync.Mutex
	content        []byte
	applyErr, loss error
}

func newTestFile(maxQueuedBytes int, content []byte) *testFile {
	file := &testFile{content: content, leaseGranted: make(chan struct{}), afterRead: func() {}}
	close(file.leaseGranted)
	file.Tracker = New(file, maxQueuedBytes)
	file.AddHandle(fileID, file)
	return file
}

func (*testFile) IsDropUrgent(uint64) bool { return true }

func (*testFile) ForgetWriteBacks(uint64) {}

func (*testFile) AnnounceMappings(bool) {}

func (*testFile) AnnounceFill() {}

func (file *testFile) HasPageNotification(uint64) bool { return file.hasNotification.Load() }

func (file *testFile) DropPages(uint64) { file.dropCount.Add(1) }

func (file *testFile) IsPatchCurrent(filebuffer.Patch, *volume.Attributes) bool {
	return !file.isOvertaken
}

func (file *testFile) Read(_ context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error) {
	defer file.afterRead()
	file.mutex.Lock()
	defer file.mutex.Unlock()
	return copy(buffer, file.content[offset:]), volume.Attributes{}, nil
}

func (file *testFile) ApplyPatches(_ context.Context, listPatches func() []filebuffer.Patch) error {
	<-file.leaseGranted
	file.applyCount.Add(1)
	file.mutex.Lock()
	defer file.mutex.Unlock()
	patches := listPatches()
	if file.applyErr == nil {
		for _, patch := range patches {
			patch.Apply(file.content, 0)
		}
	}
	return file.applyErr
}

func (file *testFile) ReportLostStores(cause error) { file.loss = cause }

func (file *testFile) setApplyError(err error) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.applyErr = err
}

func (file *testFile) fillPages() []byte {
	pages := make([]byte, (len(file.content)+pageSize-1)/pageSize*pageSize)
	length, _, _ := file.WrapRead(fileID, file)(context.Background(), pages, 0)
	return pages[:length]
}

func (file *testFile) writeBack(pages []byte) {
	file.QueuePages(fileID, file, filebuffer.Patch{Data: pages})()
}

// applyWrite is a write of this mount up to the drop of its pages.
func (file *testFile) applyWrite(data []byte, offset int) *Write {
	write := file.BeginWrite(fileID)
	file.mutex.Lock()
	defer file.mutex.Unlock()
	copy(file.content[offset:], data)
	write.ObserveWrite(filebuffer.Range{Start: uint64(offset), End: uint64(offset + len(data))})
	return write
}

// storeFirstByte fills the pages, changes one byte and writes them back.
func (file *testFile) storeFirstByte(value byte) {
	pages := file.fillPages()
	pages[0] = value
	file.writeBack(pages)
}

func (file *testFile) expectState(t *testing.T, prefix string, loss error) {
	t.Helper()
	synctest.Wait()
	if !bytes.HasPrefix(file.content, []byte(prefix)) || !errors.Is(file.loss, loss) {
		t.Errorf("got the content %.8q and the loss %v, expected %q and %v", file.content, file.loss, prefix, loss)
	}
}

func TestWriteBackThatArrivesAfterAWriteDoesNotRevertIt(t *testing.T) {
	file := newTestFile(DefaultMaxQueuedBytes, []byte("...."))
	pages := file.fillPages()
	pages[0] = 'S'
	file.applyWrite([]byte("W"), 1).Finish()
	if file.writeBack(pages); string(file.content) != "SW.." {
		t.Errorf("the file has %q, expected the store and the write", file.content)
	}
	for range 2 * keptWriteCount {
		file.applyWrite([]byte("W"), 1).Finish()
	}
	if writeCount := len(file.findFile(fileID).writes); writeCount > keptWriteCount {
		t.Errorf("%d writes are kept, expected at most %d", writeCount, keptWriteCount)
	}
}

func TestFillThatAWriteOvertakesIsRepeated(t *testing.T) {
	file := newTestFile(DefaultMaxQueuedBytes, []byte("...."))
	file.afterRead = sync.OnceFunc(func() { file.applyWrite([]byte("WW"), 0) })
	file.storeFirstByte('S')
	if err := file.WaitForStores(fileID); err != nil || string(file.content) != "SW.." {
		t.Errorf("the file has %q (error %v), expected the store on top of the write", file.content, err)
	}
}

func TestOvertakenPatchHidesNoWriteOfAnotherMount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(DefaultMaxQueuedBytes, []byte("...."))
		file.setApplyError(syscall.EHOSTUNREACH)
		file.storeFirstByte('S')
		file.content[1], file.isOvertaken = 'W', true
		if pages := file.fillPages(); string(pages) != ".W.." {
			t.Errorf("a new page has %q, expected only the other mount's write", pages)
		}
		file.RemoveHandle(fileID, file)
	})
}

func TestWriteBackDoesNotBlockANotification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(DefaultMaxQueuedBytes, []byte("...."))
		file.leaseGranted = make(chan struct{})
		time.AfterFunc(time.Second, func() { file.hasNotification.Store(true) })
		start := time.Now()
		file.storeFirstByte('S')
		if duration := time.Since(start); duration < time.Second || duration > time.Second+notificationPollInterval {
			t.Errorf("the write-back took %v, expected it to end with the notification after 1s", duration)
		}
		file.applyWrite([]byte("W"), 1).Finish()
		if pages := file.fillPages(); string(pages) != "SW.." {
			t.Errorf("a new page has %q, expected the queued store and the other write", pages)
		}
		close(file.leaseGranted)
		file.expectState(t, "SW..", nil)
	})
}

func TestStoresThatWaitForTheLeaseShareItsAcquisition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(DefaultMaxQueuedBytes, []byte("old"))
		file.leaseGranted = make(chan struct{})
		file.hasNotification.Store(true)
		for index := range byte(maxBatchCount + 1) {
			file.storeFirstByte('0' + index)
			synctest.Wait()
		}
		close(file.leaseGranted)
		file.expectState(t, string(rune('0'+maxBatchCount))+"ld", nil)
		if applyCount := file.applyCount.Load(); applyCount != 2 {
			t.Errorf("%d patches took %d calls of ApplyPatches, expected 2", maxBatchCount+1, applyCount)
		}
	})
}

func TestRefusedStoresAreRetriedUntilTheirHandleEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(DefaultMaxQueuedBytes, []byte("...."))
		file.setApplyError(syscall.EHOSTUNREACH)
		file.storeFirstByte('S')
		if err := file.WaitForStores(fileID); !errors.Is(err, syscall.EHOSTUNREACH) {
			t.Errorf("WaitForStores returned %v, expected EHOSTUNREACH", err)
		}
		file.setApplyError(nil)
		time.Sleep(retryInterval)
		file.expectState(t, "S...", nil)

		file.setApplyError(syscall.EHOSTUNREACH)
		file.storeFirstByte('T')
		file.RemoveHandle(fileID, file)
		file.expectState(t, "S...", syscall.EHOSTUNREACH)
		if queuedBytes := file.queuedBytes.Load(); queuedBytes != 0 {
			t.Errorf("%d queued bytes remain, expected none", queuedBytes)
		}
	})
}

func TestRefusedStoresPassToAnotherHandle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(DefaultMaxQueuedBytes, []byte("...."))
		file.AddHandle(fileID, &struct{ *testFile }{file})
		file.setApplyError(syscall.EHOSTUNREACH)
		file.storeFirstByte('S')
		file.RemoveHandle(fileID, file)
		file.setApplyError(nil)
		time.Sleep(retryInterval)
		file.expectState(t, "S...", nil)
	})
}

func TestLostStoresAreReportedAndLeaveThePageCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(DefaultMaxQueuedBytes, []byte("...."))
		file.setApplyError(syscall.ENOSPC)
		file.storeFirstByte('S')
		file.expectState(t, "....", syscall.ENOSPC)
		if count := file.dropCount.Load(); count != 1 {
			t.Errorf("the pages were dropped %d times, expected once", count)
		}
	})
}

func TestStoresAboveTheQueueLimitDelayReadsAndSurviveACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(0, []byte("...."))
		file.setApplyError(syscall.EHOSTUNREACH)
		file.storeFirstByte('S')
		start := time.Now()
		if file.fillPages(); time.Since(start) < maxFillDelay {
			t.Errorf("the READ took %v, expected %v", time.Since(start), maxFillDelay)
		}
		file.setApplyError(nil)
		time.Sleep(retryInterval)
		file.expectState(t, "S...", nil)
	})
}

func TestCleanPagesTakeNoMemoryAndAreNeverDropped(t *testing.T) {
	file := newTestFile(DefaultMaxQueuedBytes, nil)
	file.content = bytes.Repeat([]byte("."), 1<<20)
	buffer := make([]byte, pageSize)
	_, _, _ = file.WrapRead(fileID+1, file)(t.Context(), buffer, 0)
	if file.MayHaveMappings() {
		t.Error("a file without a writable handle counts as mapped")
	}
	read, offset := file.WrapRead(fileID, file), uint64(0)
	allocationCount := testing.AllocsPerRun(len(file.content)/pageSize-1, func() {
		_, _, _ = read(t.Context(), buffer, offset)
		offset += pageSize
	})
	// The attributes are the one allocation, and are not kept.
	if dropCount := file.dropCount.Load(); allocationCount > 1 || dropCount != 0 || !file.MayHaveMappings() {
		t.Errorf("got %v allocations per page and %d drops, expected at most 1 and 0 of a file that counts as mapped", allocationCount, dropCount)
	}
}
