package procfs

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const pageMapEntrySize = 8

// Segment is a range of a thread's memory. It has the layout of struct iovec on a 64-bit machine.
type Segment struct{ Address, Length uint64 }

// ReadMemory fills buffer from address. It takes the thread's mmap_lock, and a page fault that it takes can send a request to any
// mount. So the caller must hold nothing that the READ of a page or a write-back waits for (journal/caller-memory.md).
func (thread Thread) ReadMemory(address uint64, buffer []byte) error {
	if len(buffer) == 0 {
		return nil
	}
	local := unix.Iovec{Base: &buffer[0]}
	local.SetLen(len(buffer))
	length, err := unix.ProcessVMReadv(int(thread), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(buffer)}}, 0)
	if err == nil && length < len(buffer) {
		return syscall.EFAULT
	}
	return err
}

// ReadValue is ReadMemory of a value with a fixed size, or of a slice of such values.
func (thread Thread) ReadValue(address uint64, value any) error {
	buffer := make([]byte, binary.Size(value))
	if err := thread.ReadMemory(address, buffer); err != nil {
		return err
	}
	_, err := binary.Decode(buffer, binary.NativeEndian, value)
	return err
}

// IsPrivateMemory reports whether each page of segments is present and belongs to no file.
func (thread Thread) IsPrivateMemory(segments []Segment) bool {
	const presentBit, fileBit = 1 << 63, 1 << 61
	pageMap, err := thread.OpenFile("pagemap")
	if err != nil {
		return false
	}
	defer pageMap.Close()
	pageSize := uint64(os.Getpagesize())
	for _, segment := range segments {
		firstPage, endPage := segment.Address/pageSize, (segment.Address+segment.Length+pageSize-1)/pageSize
		entries := make([]byte, (endPage-firstPage)*pageMapEntrySize)
		if _, err := pageMap.ReadAt(entries, int64(firstPage*pageMapEntrySize)); err != nil {
			return false
		}
		for entry := range slices.Chunk(entries, pageMapEntrySize) {
			if binary.NativeEndian.Uint64(entry)&(presentBit|fileBit) != presentBit {
				return false
			}
		}
	}
	return true
}

// WaitForMappingChanges returns once each mmap(2) that the process of thread had begun is complete. Reading "maps" does not ensure that on recent kernels.
func (thread Thread) WaitForMappingChanges() error {
	pageMap, err := thread.OpenFile("pagemap")
	if err != nil {
		return err
	}
	defer pageMap.Close()
	_, err = pageMap.ReadAt(make([]byte, pageMapEntrySize), 0) // It takes mmap_lock.
	return err
}

// SharedMapping is a mapping with MAP_SHARED.
type SharedMapping struct {
	Segment
	Major, Minor int
	Inode        uint64
	// IsRing states that it is the ring of an AIO context or of io_uring.
	IsRing, IsWritable bool
}

// ListSharedMappings returns the shared mappings of thread, in the order of their addresses.
func (thread Thread) ListSharedMappings() (mappings []SharedMapping, err error) {
	content, err := thread.ReadFile("maps")
	for line := range strings.Lines(content) {
		_, permissions, _ := strings.Cut(line, " ")
		if len(permissions) < len("rwxs") || permissions[3] != 's' {
			continue
		}
		var mapping SharedMapping
		var end, fileOffset uint64
		_, err := fmt.Sscanf(line, "%x-%x %s %x %x:%x %d", &mapping.Address, &end, &permissions, &fileOffset, &mapping.Major, &mapping.Minor, &mapping.Inode)
		if err != nil {
			return nil, fmt.Errorf("parse the mapping %q of thread %d: %w", line, thread, err)
		}
		mapping.Length, mapping.IsWritable = end-mapping.Address, permissions[1] == 'w'
		mapping.IsRing = strings.HasSuffix(line, " /[aio] (deleted)\n") || strings.HasSuffix(line, ":[io_uring]\n")
		mappings = append(mappings, mapping)
	}
	return mappings, err
}
