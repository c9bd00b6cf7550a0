package procfs

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// executionCheckInterval is the period at which InspectUnlessExecuting checks a thread whose inspection has not ended.
const executionCheckInterval = 5 * time.Millisecond

var errNotValidated = errors.New("the thread is not in the expected call")

// Identity stands for one thread, and never for a later one with the same ID. It is safe for concurrent use.
type Identity struct{ directory *os.File }

// OpenIdentity returns the thread that has the ID now. Close must follow.
func (thread Thread) OpenIdentity() (Identity, error) {
	directory, err := thread.OpenFile(".")
	return Identity{directory}, err
}

// IsAlive reports whether the thread still has its ID. It returns false after Close.
func (identity Identity) IsAlive() (isAlive bool) {
	connection, err := identity.directory.SyscallConn()
	if err != nil {
		return false
	}
	// The directory has no entry once its thread has ended.
	err = connection.Control(func(directory uintptr) { isAlive = unix.Fstatat(int(directory), "mem", new(unix.Stat_t), 0) == nil })
	return err == nil && isAlive
}

// Close releases the descriptor of identity, which may be the zero value.
func (identity Identity) Close() {
	_ = identity.directory.Close() // It has nothing to flush.
}

// AddressSpace is the memory that a thread had at OpenAddressSpace. It never refers to that of a program which
// the thread executes later, or of another thread that gets its ID.
type AddressSpace struct {
	memory   *os.File
	mappings []SharedMapping
}

// OpenAddressSpace returns the address space of thread. isValid may inspect thread by its ID. It must return true both before
// and after the open, and the ID must belong to one thread throughout. Close must follow.
func (thread Thread) OpenAddressSpace(isValid func() bool) (*AddressSpace, error) {
	identity, err := thread.OpenIdentity()
	if err != nil {
		return nil, err
	}
	defer identity.Close()
	if !isValid() {
		return nil, errNotValidated
	}
	descriptor, err := unix.Openat(int(identity.directory.Fd()), "mem", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open the memory of thread %d: %w", thread, err)
	}
	space := &AddressSpace{memory: os.NewFile(uintptr(descriptor), fmt.Sprintf("/proc/%d/mem", thread))}
	space.mappings, err = thread.ListSharedMappings()
	if err == nil && (!isValid() || !identity.IsAlive()) {
		err = errNotValidated
	}
	if err != nil {
		space.Close()
		return nil, err
	}
	return space, nil
}

// Close releases the descriptor of the memory. space may be nil.
func (space *AddressSpace) Close() {
	if space != nil {
		_ = space.memory.Close() // It has nothing to flush.
	}
}

// ListSharedParts returns the parts of segment that were in writable shared mappings at the open. Only those may be written: by default the kernel
// lets this descriptor change a private mapping without PROT_WRITE, such as the program's code. It refuses that for a shared one.
func (space *AddressSpace) ListSharedParts(segment Segment) (parts []Segment) {
	for _, mapping := range space.mappings {
		start, end := max(segment.Address, mapping.Address), min(segment.Address+segment.Length, mapping.Address+mapping.Length)
		if start < end && mapping.IsWritable {
			parts = append(parts, Segment{start, end - start})
		}
	}
	return parts
}

// ReadMemory is Thread.ReadMemory. It holds mmap_lock throughout a page fault.
func (space *AddressSpace) ReadMemory(address uint64, buffer []byte) error {
	_, err := space.memory.ReadAt(buffer, int64(address))
	return err
}

// WriteMemory is the inverse of ReadMemory, for a result of ListSharedParts.
func (space *AddressSpace) WriteMemory(address uint64, data []byte) error {
	// File.WriteAt would repeat for good the empty write with which the kernel answers once the address space has ended.
	length, err := unix.Pwrite(int(space.memory.Fd()), data, int64(address))
	if err == nil && length < len(data) {
		return unix.EFAULT
	}
	return err
}

// InspectUnlessExecuting returns the result of inspect, or the zero value if thread is in execve(2). That call holds exec_update_lock, which
// most files of the thread take, while it waits for the AIO requests of the old program. inspect then ends later, and its result goes to discard.
func InspectUnlessExecuting[Result any](thread Thread, inspect func() Result, discard func(Result)) (result Result) {
	results := make(chan Result, 1)
	go func() { results <- inspect() }()
	ticker := time.NewTicker(executionCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case result = <-results:
			return result
		case <-ticker.C:
		}
		if thread.isExecuting() {
			go func() { discard(<-results) }()
			return result
		}
	}
}

// isExecuting reports whether thread has an address space without a program, as it has while execve(2) ends the old one. It takes no lock.
func (thread Thread) isExecuting() bool {
	return strings.TrimSpace(thread.ReadStatus().getField("VmExe")) == "0 kB"
}
