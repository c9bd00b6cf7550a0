package fusedev

import (
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// pageLimitPath exists since Linux 6.13. A connection keeps the value that it has at mount(2).
	pageLimitPath    = "/proc/sys/fs/fuse/max_pages_limit"
	defaultPageLimit = 256
	// maxSegmentCount is IOV_MAX.
	maxSegmentCount = 1024
	lockTimeout     = 2 * time.Second
)

// WholeTransferPageCount is the page limit at which the kernel splits no call of up to MaxTransferSize.
// It counts each page that a segment of the caller's buffer touches, and a segment has two partial ones.
var WholeTransferPageCount = MaxTransferSize/os.Getpagesize() + 2*maxSegmentCount

// GetPageLimit returns the number of pages, counted for each buffer segment, above which the kernel splits a call.
func (device *Device) GetPageLimit() int { return device.pageLimit }

// GetMinPartLength returns the lowest length at which the kernel splits a call with one buffer.
func (device *Device) GetMinPartLength() int {
	return min(MaxTransferSize, (device.pageLimit-1)*os.Getpagesize()+1)
}

// GetMinVectorPartLength returns the lowest length at which the kernel splits any call. Below WholeTransferPageCount, that is one byte for each segment.
func (device *Device) GetMinVectorPartLength() int {
	if device.pageLimit < WholeTransferPageCount {
		return device.pageLimit
	}
	return device.GetMinPartLength()
}

// MayBeReadPart reports whether a direct READ can reach GetMinVectorPartLength, or follow one that has.
func (device *Device) MayBeReadPart(input *fuse.ReadIn) bool {
	return max(input.Offset, uint64(input.Size)) >= uint64(device.GetMinVectorPartLength())
}

// readPageLimit returns the part of WholeTransferPageCount that the limit at path permits.
func readPageLimit(path string) int {
	text, _ := os.ReadFile(path)
	limit, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		limit = defaultPageLimit
	}
	return min(limit, WholeTransferPageCount)
}

// raisePageLimit raises the limit at path to WholeTransferPageCount until restoreLimit is called. It leaves
// a limit that an administrator has chosen, or that this user may not change. GetPageLimit tells the result.
func raisePageLimit(path string) (restoreLimit func()) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return func() {}
	}
	// The lock keeps a concurrent mount from relying on a limit that is about to be restored.
	mustRaise := lockFile(file) && readPageLimit(path) == defaultPageLimit
	setLimit := func(limit int) {
		if mustRaise {
			_, _ = file.WriteAt([]byte(strconv.Itoa(limit)+" \n"), 0)
		}
	}
	setLimit(WholeTransferPageCount)
	return func() {
		setLimit(defaultPageLimit)
		_ = file.Close() // A sysctl has nothing to flush.
	}
}

// lockFile gives up after lockTimeout, because any user who may read the file can hold its lock.
func lockFile(file *os.File) (isLocked bool) {
	deadline := time.Now().Add(lockTimeout)
	waitWhile(func() bool {
		isLocked = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
		return !isLocked && time.Now().Before(deadline)
	})
	return isLocked
}
