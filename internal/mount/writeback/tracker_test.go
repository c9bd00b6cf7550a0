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

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

const fileID = 7

// testFile is a handle of a file in memory, and a kernel that only counts notifications.
type testFile struct {
	*Tracker
	hasNotification atomic.Bool
	dropCount       atomic.Int32
	dropDuration    time.Duration
	// leaseGranted blocks ApplyPatches until it is closed.
	leaseGranted chan struct{}
	applyCount   atomic.Int32

	mutex          sync.Mutex
	content        []byte
	applyErr, loss error
}

func newTestFile(limits Limits, content []byte) *testFile {
	file := &testFile{content: content, leaseGranted: make(chan struct{})}
	close(file.leaseGranted)
	file.Tracker = New(file, limits)
	file.AddHandle(fileID, file)
	return file
}

func (*testFile) IsDropUrgent(uint64) bool { return true }

func (*testFile) ForgetWriteBacks(uint64) {}

func (*testFile) AnnounceMappings(bool) {}

func (file *testFile) HasPageNotification(uint64) bool { return file.hasNotification.Load() }

func (file *testFile) DropPages(uint64) {
	file.dropCount.Add(1)
	time.Sleep(file.dropDuration)
}

func (file *testFile) Read(_ context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	return copy(buffer, file.content[offset:]), volume.Attributes{}, nil
}

func (file *testFile) ApplyPatches(_ context.Context, listPatches func() []filebuffer.Patch) error {
	<-file.leaseGranted
	file.applyCount.Add(1)
	patches := listPatches()
	file.mutex.Lock()
	defer file.mutex.Unlock()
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
	length, _, _ := file.WrapRead(fileID, file.Read)(context.Background(), pages, 0)
	return pages[:length]
}

// storeFirstByte fills the pages, changes one byte and writes them back.
func (file *testFile) storeFirstByte(value byte) {
	pages := file.fillPages()
	pages[0] = value
	file.QueuePages(fileID, file, pages, 0)()
}

func (file *testFile) expectState(t *testing.T, prefix string, loss error) {
	t.Helper()
	synctest.Wait()
	if !bytes.HasPrefix(file.content, []byte(prefix)) || !errors.Is(file.loss, loss) {
		t.Errorf("got the content %.8q and the loss %v, expected %q and %v", file.content, file.loss, prefix, loss)
	}
}

func TestWriteBackChangesOnlyStoredBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		file := newTestFile(DefaultLimits, make([]byte, rapid.IntRange(1, 3*pageSize).Draw(t, "size")))
		pages, expected := file.fillPages(), bytes.Clone(file.content)
		for round := range rapid.ByteRange(1, 5).Draw(t, "roundCount") {
			for _, offset := range rapid.SliceOfDistinct(rapid.IntRange(0, len(pages)-1), rapid.ID).Draw(t, "offsets") {
				if expected[offset] = round + 1; rapid.Bool().Draw(t, "isStore") {
					pages[offset] = round + 1
				} else {
					file.content[offset] = round + 1
				}
			}
			file.QueuePages(fileID, file, pages, 0)()
			if !bytes.Equal(file.content, expected) || file.loss != nil {
				t.Fatalf("round %d left other bytes than expected, with the loss %v", round, file.loss)
			}
		}
	})
}

func TestWriteBackDoesNotBlockANotification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(DefaultLimits, []byte("...."))
		file.leaseGranted = make(chan struct{})
		time.AfterFunc(time.Second, func() { file.hasNotification.Store(true) })
		start := time.Now()
		file.storeFirstByte('S')
		if duration := time.Since(start); duration < time.Second || duration > time.Second+notificationPollInterval {
			t.Errorf("the write-back took %v, expected it to end with the notification after 1s", duration)
		}
		file.content[1] = 'W'
		if pages := file.fillPages(); string(pages) != "SW.." {
			t.Errorf("a new page has %q, expected the queued store and the other write", pages)
		}
		close(file.leaseGranted)
		file.expectState(t, "SW..", nil)
	})
}

func TestStoresThatWaitForTheLeaseShareItsAcquisition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(DefaultLimits, []byte("old"))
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
		file := newTestFile(DefaultLimits, []byte("...."))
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
		if pageCount, queuedBytes := file.pageCount.Load(), file.queuedBytes.Load(); pageCount != 0 || queuedBytes != 0 {
			t.Errorf("%d pages and %d queued bytes remain, expected none", pageCount, queuedBytes)
		}
	})
}

func TestRefusedStoresPassToAnotherHandle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(DefaultLimits, []byte("...."))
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
		file := newTestFile(DefaultLimits, []byte("...."))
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
		file := newTestFile(Limits{PageCount: 1}, []byte("...."))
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

func TestStoreIntoAPageAboveTheLimitSurvivesAnotherMountsWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(Limits{PageCount: 1, QueuedBytes: 100}, bytes.Repeat([]byte("."), pageSize+1))
		file.dropDuration = time.Millisecond
		pages := file.fillPages()
		synctest.Wait()
		pages[0], file.content[1] = 'S', 'W'
		file.QueuePages(fileID, file, pages[:pageSize], 0)()
		file.expectState(t, "SW..", nil)
		time.Sleep(file.dropDuration)
	})
}

func TestMemoryIsBoundedAndUsedOnlyForWritableFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newTestFile(Limits{PageCount: 4}, make([]byte, 5*pageSize))
		_, _, _ = file.WrapRead(fileID+1, file.Read)(t.Context(), make([]byte, pageSize), 0)
		if count := file.pageCount.Load(); count != 0 || file.MayHaveMappings() {
			t.Errorf("a file without a writable handle has %d copies or counts as mapped, expected neither", count)
		}
		file.fillPages()
		synctest.Wait()
		if pageCount, dropCount := file.pageCount.Load(), file.dropCount.Load(); pageCount != 0 || dropCount != 1 || !file.MayHaveMappings() {
			t.Errorf("got %d copies and %d drops, expected 0 and 1 of a file that counts as mapped", pageCount, dropCount)
		}
	})
}
