package workload

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// mappingLength exceeds the size of every file, so that one mapping also covers later appends.
const mappingLength = 1 << 32

// mappedFile is a File whose ReadAt and WriteAt access a mapping, and make no system call. They must
// stay within the file's size.
type mappedFile struct {
	mountFile
	memory []byte
}

// mapFile closes file if it fails.
func mapFile(file mountFile, flags int, method history.Method) (File, error) {
	protection, sharing := unix.PROT_READ, unix.MAP_SHARED
	if flags&unix.O_ACCMODE == unix.O_RDWR {
		protection |= unix.PROT_WRITE
	}
	if method == history.MethodPrivateMapping {
		sharing = unix.MAP_PRIVATE
	}
	memory, err := unix.Mmap(int(file), 0, mappingLength, protection, sharing)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), file.Close())
	}
	return mappedFile{file, memory}, nil
}

// accessMemory returns history.ErrnoBusError if access raises SIGBUS.
func accessMemory(access func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = fmt.Errorf("SIGBUS: %w", history.ErrnoBusError)
		default:
			panic(cause)
		}
	}()
	access()
	return nil
}

// ReadAt copies each page until the copy equals the mapping, because the kernel may replace a page
// between any two loads.
func (f mappedFile) ReadAt(buffer []byte, offset int64) (length int, err error) {
	const pageSize = blocksPerPage * history.BlockSize
	err = accessMemory(func() {
		for length < len(buffer) {
			start := int(offset) + length
			page := f.memory[start:min(start-start%pageSize+pageSize, int(offset)+len(buffer))]
			if copied := buffer[length:][:copy(buffer[length:], page)]; bytes.Equal(copied, page) {
				length += len(page)
			}
		}
	})
	return length, err
}

// WriteAt stores one aligned slot with one instruction, so that no write-back can take a part of it.
func (f mappedFile) WriteAt(data []byte, offset int64) error {
	return accessMemory(func() {
		(*atomic.Uint64)(unsafe.Pointer(&f.memory[offset])).Store(binary.NativeEndian.Uint64(data))
	})
}

func (f mappedFile) Sync() error {
	return os.NewSyscallError("msync", unix.Msync(f.memory, unix.MS_SYNC))
}

func (f mappedFile) Close() error {
	return cmp.Or(os.NewSyscallError("munmap", unix.Munmap(f.memory)), f.mountFile.Close())
}
