package procfs

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Segment is a range of a thread's memory. It has the layout of struct iovec on a 64-bit machine.
type Segment struct{ Address, Length uint64 }

// ReadMemory fills buffer from address. A page fault that it takes can send a request to any mount.
func (thread Thread) ReadMemory(address uint64, buffer []byte) error {
	return thread.copyMemory(unix.ProcessVMReadv, address, buffer)
}

// WriteMemory is the inverse of ReadMemory.
func (thread Thread) WriteMemory(address uint64, data []byte) error {
	return thread.copyMemory(unix.ProcessVMWritev, address, data)
}

func (thread Thread) copyMemory(transfer func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), address uint64, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	local := unix.Iovec{Base: &data[0]}
	local.SetLen(len(data))
	length, err := transfer(int(thread), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(data)}}, 0)
	if err == nil && length < len(data) {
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
	const entrySize, presentBit, fileBit = 8, 1 << 63, 1 << 61
	pageMap, err := thread.OpenFile("pagemap")
	if err != nil {
		return false
	}
	defer pageMap.Close()
	pageSize := uint64(os.Getpagesize())
	for _, segment := range segments {
		firstPage, endPage := segment.Address/pageSize, (segment.Address+segment.Length+pageSize-1)/pageSize
		entries := make([]byte, (endPage-firstPage)*entrySize)
		if _, err := pageMap.ReadAt(entries, int64(firstPage*entrySize)); err != nil {
			return false
		}
		for entry := range slices.Chunk(entries, entrySize) {
			if binary.NativeEndian.Uint64(entry)&(presentBit|fileBit) != presentBit {
				return false
			}
		}
	}
	return true
}

// ListWritableMappings returns the inode numbers of the files on the device major:minor that thread has mapped shared and writable.
func (thread Thread) ListWritableMappings(major, minor int) (inodes []uint64, err error) {
	const permissionsIndex, deviceIndex, inodeIndex = 1, 3, 4
	content, err := thread.ReadFile("maps")
	device := fmt.Sprintf("%02x:%02x", major, minor)
	for line := range strings.Lines(content) {
		fields := strings.Fields(line)
		if len(fields) <= inodeIndex || fields[deviceIndex] != device || !strings.Contains(fields[permissionsIndex], "w") || !strings.HasSuffix(fields[permissionsIndex], "s") {
			continue
		}
		inode, err := strconv.ParseUint(fields[inodeIndex], 10, 64)
		if err != nil {
			return nil, err
		}
		inodes = append(inodes, inode)
	}
	return inodes, err
}
