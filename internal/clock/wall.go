package clock

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// OffsetFileVariable is the environment variable by which the simulator names a process's offset
// file. Linux has one wall clock per machine, which not even a time namespace shifts.
const OffsetFileVariable = "ROAMFS_SIM_CLOCK_FILE"

// offsetFileLength is the size of an offset file: nanoseconds, in the machine's byte order.
const offsetFileLength = 8

// wallOffsetNs is 0 outside a simulation.
var wallOffsetNs = new(atomic.Int64)

// GetWallTime returns the time of day, which can jump and has no monotonic reading. Nodes and mounts
// read it only here, and use time.Now only for durations.
func GetWallTime() time.Time { return time.Now().Round(0).Add(time.Duration(wallOffsetNs.Load())) }

// FollowOffsetFile makes GetWallTime add the current content of the file that OffsetFileVariable
// names, if it is set. It must return before any other goroutine calls GetWallTime.
func FollowOffsetFile() error {
	path := os.Getenv(OffsetFileVariable)
	if path == "" {
		return nil
	}
	offsetNs, err := mapOffsetFile(path, os.O_RDONLY, unix.PROT_READ)
	if err != nil {
		return fmt.Errorf("%s: %w", OffsetFileVariable, err)
	}
	wallOffsetNs = offsetNs
	return nil
}

// CreateOffsetFile writes an offset file of 0 at path, and returns its content for atomic changes.
func CreateOffsetFile(path string) (offsetNs *atomic.Int64, err error) {
	if err := os.WriteFile(path, make([]byte, offsetFileLength), 0o600); err != nil {
		return nil, err
	}
	return mapOffsetFile(path, os.O_RDWR, unix.PROT_READ|unix.PROT_WRITE)
}

// mapOffsetFile returns a shared mapping that lasts as long as the process.
func mapOffsetFile(path string, flags, protection int) (*atomic.Int64, error) {
	file, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != offsetFileLength {
		return nil, fmt.Errorf("offset file %q has %d bytes, expected %d", path, info.Size(), offsetFileLength)
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, offsetFileLength, protection, unix.MAP_SHARED)
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: path, Err: err}
	}
	return (*atomic.Int64)(unsafe.Pointer(unsafe.SliceData(mapping))), nil
}
