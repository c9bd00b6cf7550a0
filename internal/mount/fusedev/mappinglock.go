package fusedev

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A mount gets no request when another one serves a read into one of its mappings, so that one must protect the read. Each mount
// that can have writable mappings therefore has shared locks on the device node, which end with its processes. One covers the byte
// deviceLockOffset plus its minor number. The other covers the offsets from 0 to a MachineTime that follows its latest fill of such a page.

const (
	deviceLockOffset = 1 << 62
	// fillHorizonLead saves a system call for the fills that follow within that time.
	fillHorizonLead = 10 * time.Millisecond
)

// MachineTime is a reading of CLOCK_MONOTONIC that all mounts of the machine can compare.
type MachineTime int64

// hasTimeOffset reports whether a time namespace shifts the clocks of this process. A kernel without those has no such file.
var hasTimeOffset = sync.OnceValue(func() bool {
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	return strings.ContainsAny(string(offsets), "123456789")
})

// getMachineTimeRange returns bounds of the present.
func getMachineTimeRange() (earliest, latest MachineTime) {
	var now unix.Timespec
	if hasTimeOffset() || unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) != nil {
		return 0, deviceLockOffset - MachineTime(fillHorizonLead)
	}
	return MachineTime(now.Nano()), MachineTime(now.Nano())
}

// GetMachineTime returns a time that is not after the present.
func GetMachineTime() MachineTime {
	earliest, _ := getMachineTimeRange()
	return earliest
}

// fillHorizon is the end of the lock for the fills. The zero value is no lock.
type fillHorizon struct {
	// mutex orders the changes of end with those of the lock.
	mutex sync.Mutex
	end   atomic.Int64
}

// setLock ignores a failure: only an exclusive lock refuses it, which no mount takes, and which has the same effect.
func (device *Device) setLock(lock unix.Flock_t) {
	_ = device.useDescriptor(func(descriptor int) error { return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &lock) })
}

// AnnounceMappings sets what HasForeignMappings and IsDeviceAnnounced report to the other mounts that use the same device node.
func (device *Device) AnnounceMappings(mayExist bool) {
	if mayExist {
		device.setLock(unix.Flock_t{Type: unix.F_RDLCK, Start: deviceLockOffset + int64(device.minor), Len: 1})
		return
	}
	horizon := &device.fillHorizon
	horizon.mutex.Lock()
	defer horizon.mutex.Unlock()
	horizon.end.Store(0)
	device.setLock(unix.Flock_t{Type: unix.F_UNLCK})
}

// AnnounceFill precedes the reply to a READ of pages that can receive stores, and follows AnnounceMappings(true).
func (device *Device) AnnounceFill() {
	horizon := &device.fillHorizon
	_, now := getMachineTimeRange()
	horizon.mutex.Lock()
	defer horizon.mutex.Unlock()
	if int64(now) >= horizon.end.Load() {
		horizon.end.Store(int64(now) + int64(fillHorizonLead))
		device.setLock(unix.Flock_t{Type: unix.F_RDLCK, Len: horizon.end.Load()})
	}
}

// isLocked reports whether another mount has a lock among length bytes at start. A length of 0 has no limit.
func isLocked(descriptor int, start, length int64) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: length}
	return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_GETLK, &lock) != nil || lock.Type != unix.F_UNLCK
}

// HasForeignMappings reports whether another mount has announced mappings.
func (request *Request) HasForeignMappings() bool {
	return isLocked(request.worker.device.descriptor, 0, 0)
}

// MayHaveFilledSince reports whether this or another mount that still has mappings may have called AnnounceFill after start.
func (request *Request) MayHaveFilledSince(start MachineTime) bool {
	device := request.worker.device
	return device.fillHorizon.end.Load() > int64(start) || isLocked(device.descriptor, int64(start), deviceLockOffset-int64(start))
}

// IsDeviceAnnounced reports whether the device 0:minor is that of this or another mount that has announced mappings.
func (request *Request) IsDeviceAnnounced(minor int) bool {
	device := request.worker.device
	return minor == device.minor && device.fillHorizon.end.Load() != 0 || isLocked(device.descriptor, deviceLockOffset+int64(minor), 1)
}
