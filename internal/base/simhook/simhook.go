// Package simhook lets the simulator change a duration inside a running process. Linux has one wall
// clock per machine, and slows the disk of one process only for root.
//
// A duration is a file of nanoseconds in the machine's byte order, which both processes map.
// The machine's load can be replaced too, since simulated machines share that of their host.
package simhook

import (
	"cmp"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const fileLength = 8

// The durations of a process. Outside a simulation they are 0.
var (
	// WallOffset is added to the wall clock.
	WallOffset = Duration{Variable: "ROAMFS_SIM_CLOCK_FILE", valueNs: new(atomic.Int64)}
	// SyncDelay is added to each sync of a node's stores.
	SyncDelay = Duration{Variable: "ROAMFS_SIM_DISK_FILE", valueNs: new(atomic.Int64)}
)

// LoadVariable is the environment variable that names a replacement of /proc/loadavg.
const LoadVariable = "ROAMFS_SIM_LOAD_FILE"

// GetLoadPath returns the path of /proc/loadavg or of its replacement.
func GetLoadPath() string { return cmp.Or(os.Getenv(LoadVariable), "/proc/loadavg") }

// Duration follows the file that the environment variable Variable names.
type Duration struct {
	Variable string
	valueNs  *atomic.Int64
}

// GetValue returns the current content of the file.
func (duration *Duration) GetValue() time.Duration { return time.Duration(duration.valueNs.Load()) }

// FollowFiles maps the files whose variables are set. It must return before any call of GetValue.
func FollowFiles() error {
	for _, duration := range []*Duration{&WallOffset, &SyncDelay} {
		if path := os.Getenv(duration.Variable); path != "" {
			valueNs, err := mapFile(path, os.O_RDONLY, unix.PROT_READ)
			if err != nil {
				return fmt.Errorf("%s: %w", duration.Variable, err)
			}
			duration.valueNs = valueNs
		}
	}
	return nil
}

// CreateFile writes a duration of 0 at path, and returns its content for atomic changes.
func CreateFile(path string) (valueNs *atomic.Int64, err error) {
	if err := os.WriteFile(path, make([]byte, fileLength), 0o600); err != nil {
		return nil, err
	}
	return mapFile(path, os.O_RDWR, unix.PROT_READ|unix.PROT_WRITE)
}

// mapFile returns a shared mapping that lasts as long as the process.
func mapFile(path string, flags, protection int) (*atomic.Int64, error) {
	file, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != fileLength {
		return nil, fmt.Errorf("file %q has %d bytes, expected %d", path, info.Size(), fileLength)
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, fileLength, protection, unix.MAP_SHARED)
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: path, Err: err}
	}
	return (*atomic.Int64)(unsafe.Pointer(unsafe.SliceData(mapping))), nil
}
