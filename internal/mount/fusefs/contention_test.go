package fusefs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

// Contention imitates a file that other mounts queue to write.
type Contention struct {
	// DemandDelay, if not 0, is the duration of AcquireReadLease, without which a file gets no new lease.
	DemandDelay time.Duration
	// StoreDelay is how long the stores of a mapping wait for the write lease.
	StoreDelay time.Duration
	// IsMutating gives attributes no expiry although the lease is kept, as during a mutation of this mount.
	IsMutating bool
}

func (daemon *Daemon) SetContention(contention Contention, _ *bool) error {
	daemon.backend.mutex.Lock()
	defer daemon.backend.mutex.Unlock()
	daemon.backend.contention = contention
	return nil
}

// lookupCounter counts the calls of LookUpFile in progress.
type lookupCounter struct {
	kernelcache.Backend
	count *atomic.Int64
}

func (counter lookupCounter) LookUpFile(file uint64, onReply func(uint64, uint32)) (uint64, error) {
	counter.count.Add(1)
	defer counter.count.Add(-1)
	return counter.Backend.LookUpFile(file, onReply)
}

// WaitForLookups keeps the lease of every file meanwhile, so that no page is dropped.
func (daemon *Daemon) WaitForLookups(timeout time.Duration, _ *bool) error {
	for deadline := time.Now().Add(timeout); daemon.lookupCount.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%d lookups are in progress after %v, expected none", daemon.lookupCount.Load(), timeout)
		}
		daemon.backend.mutex.Lock()
		for id := range daemon.backend.files {
			daemon.backend.getExpiryLocked(id)
		}
		daemon.backend.mutex.Unlock()
	}
	return nil
}

func TestSendfileDuringLocalAndRemoteAppends(t *testing.T) {
	for name, hasRemoteAppends := range map[string]bool{"local": false, "both": true} {
		t.Run(name, func(t *testing.T) {
			mount := startMount(t, directReadsVariable+"=1")
			record := bytes.Repeat([]byte("x"), 100)
			mount.addFile("file", string(record))
			reader, writer := mount.openFile("file", os.O_RDONLY), mount.openFile("file", os.O_WRONLY|os.O_APPEND)
			var size atomic.Int64
			size.Store(int64(len(record)))
			runReaders(t, func() error {
				minSize := int(size.Load())
				data, err := readWithSendfile(reader, 1<<20, 0)
				if index := bytes.IndexByte(data, 0); err != nil || index >= 0 || len(data) < minSize {
					return fmt.Errorf("sendfile returned %d bytes, a zero at index %d and error %w, expected %d bytes or more and no zero", len(data), index, err, minSize)
				}
				return nil
			}, func(version int) {
				if offset := int(size.Load()); hasRemoteAppends {
					mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Data: record, Offset: offset, Size: offset + len(record)})
					size.Add(int64(len(record)))
				}
				time.Sleep(time.Duration(version%8) * time.Millisecond)
				_, err := writer.Write(record)
				checkError(t, err)
				size.Add(int64(len(record)))
			})
		})
	}
}

func TestLastPageIsReadWhileAMutationOfThisMountWaits(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "old")
	file := mount.openFile("file", os.O_RDONLY)
	mount.writeRemotely("file", "content")
	mount.callDaemon("SetContention", Contention{IsMutating: true})
	data, err := readWithSendfile(file, 100, 0)
	expectBytes(t, "sendfile", data, err, "content")
}

func TestRecallDoesNotWaitForALookupThatWaitsForTheLeaseOfADirtyPage(t *testing.T) {
	const storeDelay = 5 * time.Second
	pageSize := os.Getpagesize()
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "old")
	file := mount.openFile("file", os.O_RDWR)
	mount.writeRemotely("file", strings.Repeat("x", 1<<20))
	time.Sleep(memoryLeaseDuration) // The new size is stored only after the old timeout.
	mapping, err := unix.Mmap(int(file.Fd()), 0, pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	checkError(t, err)
	mount.callDaemon("SetContention", Contention{StoreDelay: storeDelay})
	mapping[0] = 'y' // A full page leaves the marker in place.
	if size, err := file.Seek(0, io.SeekEnd); err != nil || size != 1<<20 {
		t.Errorf("SEEK_END returned %d and error %v, expected %d", size, err, 1<<20)
	}
	start := time.Now()
	mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Data: []byte("z"), Offset: 1, Size: 1 << 20})
	if duration := time.Since(start); duration > storeDelay/2 {
		t.Errorf("the recall took %v, expected it to end long before the write lease is granted", duration)
	}
	mount.callDaemon("WaitForLookups", storeDelay/2)
	checkError(t, unix.Munmap(mapping))
}

func TestCallOfManyReadsDoesNotQueueBehindWritersForEach(t *testing.T) {
	const readCount, readAheadSize = 32, 128 << 10
	mount := startMount(t, directReadsVariable+"=1")
	content := strings.Repeat("x", readCount*readAheadSize)
	mount.addFile("file", content)
	file := mount.openFile("file", os.O_RDONLY)
	mount.callDaemon("SetContention", Contention{DemandDelay: 300 * time.Millisecond})
	change := RemoteWrite{Name: "file", Data: []byte("x"), Size: len(content)}
	mount.callDaemon("WriteFile", change)
	var isFinished atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for !isFinished.Load() {
			mount.callDaemon("WriteFile", change)
		}
	})
	data, err := readWithSendfile(file, len(content), 0)
	isFinished.Store(true)
	writer.Wait()
	if count := mount.takeCounts().Demands; err != nil || string(data) != content || count > readCount/4 {
		t.Errorf("sendfile returned %d bytes and error %v after %d demands for a lease, expected %d bytes after at most %d", len(data), err, count, len(content), readCount/4)
	}
}

func expectAppendPosition(t *testing.T, file *os.File, expected int64) {
	t.Helper()
	_, writeErr := file.WriteString("c")
	if position, err := file.Seek(0, io.SeekCurrent); errors.Join(writeErr, err) != nil || position != expected {
		t.Errorf("the position is %d (error %v), expected %d", position, errors.Join(writeErr, err), expected)
	}
}

func TestAppendPositionFollowsARemoteChange(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "a")
	file := mount.openFile("file", os.O_RDWR|os.O_APPEND)
	for _, content := range []string{"abbb", "a"} {
		mount.writeRemotely("file", content)
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			if size, _ := getKernelSize(int(file.Fd()), ""); size < kernelcache.SizeMarker {
				break
			}
		}
		expectAppendPosition(t, file, int64(len(content)+1))
	}
}

func TestAppendPositionIsExactAfterAnOpen(t *testing.T) {
	for name, flags := range map[string]int{"O_WRONLY": unix.O_WRONLY, "O_RDWR": unix.O_RDWR} {
		t.Run(name, func(t *testing.T) {
			mount := startMount(t, directReadsVariable+"=1")
			mount.addFile("file", "a")
			mount.openFile("file", os.O_RDONLY)
			mount.writeRemotely("file", "ab")
			expectAppendPosition(t, mount.openFile("file", flags|os.O_APPEND), 3)
		})
	}
}
