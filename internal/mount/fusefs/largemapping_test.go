package fusefs

import (
	"bytes"
	"os"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func countCachedPages(t *testing.T, mapping []byte) (pageCount int) {
	states := make([]byte, len(mapping)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&states[0])))
	if errno != 0 {
		t.Fatalf("mincore: %v", errno)
	}
	return len(states) - bytes.Count(states, []byte{0})
}

// A direct read of another file system pins the pages of its destination, and loses its bytes if they are dropped.
func TestLargeMappingKeepsItsPages(t *testing.T) {
	const length = 80 << 20
	mount := startMount(t, longLeaseVariable+"=1")
	mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Size: length})
	mapping := mount.mapForStores(mount.openFile("file", os.O_RDWR), length)
	checkError(t, unix.Madvise(mapping, unix.MADV_POPULATE_READ))
	if actual, expected := countCachedPages(t, mapping), length/os.Getpagesize(); actual != expected {
		t.Errorf("%d pages are cached, expected all %d", actual, expected)
	}
}

const testPageLimit = 8 << 20

func TestMappingsStayWithinThePageLimitAndKeepTheirStores(t *testing.T) {
	const length, maxCachedLength = 2 * testPageLimit, testPageLimit + 2<<20 // The READ requests in progress exceed it.
	mount, pageSize := startMount(t, longLeaseVariable+"=1", pageLimitVariable+"=1"), os.Getpagesize()
	var mappings [][]byte
	for _, name := range []string{"first", "second"} {
		mount.callDaemon("WriteFile", RemoteWrite{Name: name, Size: length})
		mapping := mount.mapForStores(mount.openFile(name, os.O_RDWR), length)
		checkError(t, unix.Madvise(mapping[:pageSize], unix.MADV_POPULATE_WRITE))
		mapping[0] = 'S'
		checkError(t, unix.Madvise(mapping, unix.MADV_POPULATE_READ))
		mappings = append(mappings, mapping)
	}
	countCachedBytes := func() int { return (countCachedPages(t, mappings[0]) + countCachedPages(t, mappings[1])) * pageSize }
	for deadline := time.Now().Add(hangTimeout); countCachedBytes() > maxCachedLength; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are cached, expected at most %d", countCachedBytes(), maxCachedLength)
		}
	}
	for index, mapping := range mappings {
		if checkError(t, unix.Madvise(mapping[:pageSize], unix.MADV_POPULATE_READ)); mapping[0] != 'S' {
			t.Errorf("mapping %d begins with %q, expected the store", index, mapping[0])
		}
	}
}

func (daemon *Daemon) StartWriteBack(_ bool, _ *bool) error {
	finished := make(chan struct{})
	close(finished)
	cacheBackend{fs: daemon.fs}.WriteBackUntil(finished)
	return nil
}

func (daemon *Daemon) ReadFirstByte(name string, value *byte) error {
	entry, err := daemon.backend.Lookup(uninterruptible, fragment.RootID, name)
	daemon.backend.mutex.Lock()
	defer daemon.backend.mutex.Unlock()
	*value = daemon.backend.files[entry.Attributes.ID].data[0]
	return err
}

func TestBatchWriteBackSavesStoresAndDropsNoPage(t *testing.T) {
	mount := startMount(t)
	mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Size: os.Getpagesize()})
	mapping := mount.mapForStores(mount.openFile("file", os.O_RDWR), os.Getpagesize())
	checkError(t, unix.Madvise(mapping, unix.MADV_POPULATE_WRITE))
	mapping[0] = 'S'
	mount.callDaemon("StartWriteBack", true)
	var value byte
	for deadline := time.Now().Add(hangTimeout); value != 'S' && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		checkError(t, mount.client.Call("Daemon.ReadFirstByte", "file", &value))
	}
	if pageCount := countCachedPages(t, mapping); value != 'S' || pageCount != 1 {
		t.Errorf("the file begins with %q and has %d cached pages, expected the store and 1", value, pageCount)
	}
}
