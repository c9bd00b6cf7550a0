package fusefs

import (
	"errors"
	"math"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// maxControlBlockCount limits the control blocks of one io_submit(2) that are read.
const maxControlBlockCount = 1 << 12

var errTooManyControlBlocks = errors.New("io_submit has too many control blocks")

// transfer is one read or write of a system call.
type transfer struct {
	descriptor uint32
	// With isVector, buffer has the address and the number of the segments.
	buffer            procfs.Segment
	isVector, isWrite bool
	// is32Bit states that the address and the length of each segment have 32 bits.
	is32Bit bool
	// offset is math.MaxUint64 for the descriptor's position.
	offset uint64
	// flags has the RWF_ bits.
	flags uint32
}

// controlBlock is the start of struct iocb on a little-endian machine.
type controlBlock struct {
	_          uint64
	_          uint32
	Flags      uint32
	Opcode     uint16
	_          uint16
	Descriptor uint32
	Buffer     procfs.Segment
	Offset     uint64
}

// nativeWriteCalls maps the writes of i386 to those of this architecture. The first two have the same numbers on 32-bit Arm. A 64-bit
// thread can have 32-bit addresses too, but no number is that of a write on one of the two, and of a call that writes a file on the other.
var nativeWriteCalls = map[int]int{4: unix.SYS_WRITE, 146: unix.SYS_WRITEV, 181: unix.SYS_PWRITE64, 334: unix.SYS_PWRITEV, 379: unix.SYS_PWRITEV2}

// parseTransfer reports whether call is read(2), write(2) or one of their positional and vector forms. Of a 32-bit thread, it knows only the writes.
func parseTransfer(call procfs.SystemCall) (parsed transfer, isTransfer bool) {
	arguments := call.Arguments
	parsed = transfer{descriptor: uint32(arguments[0]), buffer: procfs.Segment{Address: arguments[1], Length: arguments[2]}, offset: arguments[3]}
	if number, isWrite := nativeWriteCalls[call.Number]; isWrite && call.MayBe32Bit {
		call.Number, parsed.is32Bit, parsed.offset = number, true, arguments[3]&math.MaxUint32|arguments[4]<<32
	}
	switch call.Number {
	case unix.SYS_READ, unix.SYS_WRITE:
		parsed.isWrite, parsed.offset = call.Number == unix.SYS_WRITE, math.MaxUint64
	case unix.SYS_READV, unix.SYS_WRITEV:
		parsed.isWrite, parsed.offset, parsed.isVector = call.Number == unix.SYS_WRITEV, math.MaxUint64, true
	case unix.SYS_PREAD64, unix.SYS_PWRITE64:
		parsed.isWrite = call.Number == unix.SYS_PWRITE64
	case unix.SYS_PREADV, unix.SYS_PWRITEV:
		parsed.isWrite, parsed.isVector = call.Number == unix.SYS_PWRITEV, true
	case unix.SYS_PREADV2, unix.SYS_PWRITEV2:
		parsed.isWrite, parsed.isVector, parsed.flags = call.Number == unix.SYS_PWRITEV2, true, uint32(arguments[5])
	default:
		return parsed, false
	}
	return parsed, parsed.isWrite || !call.MayBe32Bit
}

// isAppend reports whether a write goes to the end of the file. descriptorFlags are those of open(2).
func (current *transfer) isAppend(descriptorFlags uint32) bool {
	return current.flags&unix.RWF_APPEND != 0 || descriptorFlags&unix.O_APPEND != 0 && current.flags&unix.RWF_NOAPPEND == 0
}

// resolvePosition replaces an offset of math.MaxUint64, and returns the open(2) flags of the descriptor.
func (current *transfer) resolvePosition(thread procfs.Thread) (flags uint32, err error) {
	position, flags, err := thread.ReadDescriptor(current.descriptor)
	if current.offset == math.MaxUint64 {
		current.offset = position
	}
	return flags, err
}

// listSegments returns the buffers of a transfer of thread, or nil if it cannot read them.
func (fs *fileSystem) listSegments(thread procfs.Thread, current transfer) []procfs.Segment {
	if !current.isVector {
		return []procfs.Segment{current.buffer}
	}
	segments := make([]procfs.Segment, min(current.buffer.Length, maxSegmentCount))
	readSegments := func(string) error {
		if !current.is32Bit {
			return thread.ReadValue(current.buffer.Address, segments)
		}
		words := make([][2]uint32, len(segments))
		err := thread.ReadValue(current.buffer.Address, words)
		for index, pair := range words {
			segments[index] = procfs.Segment{Address: uint64(pair[0]), Length: uint64(pair[1])}
		}
		return err
	}
	if fs.device.UseOwnMount(readSegments) != nil {
		return nil
	}
	return segments
}

// readSubmittedWrites returns the writes among the count control blocks whose pointers thread has at address.
func (fs *fileSystem) readSubmittedWrites(thread procfs.Thread, count, address uint64) (transfers []transfer, err error) {
	const opcodeWrite, opcodeWriteVector = 1, 8
	if count > maxControlBlockCount {
		return nil, errTooManyControlBlocks
	}
	err = fs.device.UseOwnMount(func(string) error {
		pointers := make([]uint64, count)
		if err := thread.ReadValue(address, pointers); err != nil {
			return err
		}
		for _, pointer := range pointers {
			var block controlBlock
			if err := thread.ReadValue(pointer, &block); err != nil {
				return err
			}
			if isVector := block.Opcode == opcodeWriteVector; isVector || block.Opcode == opcodeWrite {
				transfers = append(transfers, transfer{descriptor: block.Descriptor, buffer: block.Buffer, isVector: isVector, isWrite: true, offset: block.Offset, flags: block.Flags})
			}
		}
		return nil
	})
	return transfers, err
}

// isDescriptorOf reports whether descriptor of the thread of request is known to refer to the file of request.
func (fs *fileSystem) isDescriptorOf(request request, descriptor uint32) bool {
	return fs.isThreadDescriptorOf(procfs.Thread(request.Pid), descriptor, request.id)
}

func (fs *fileSystem) isThreadDescriptorOf(thread procfs.Thread, descriptor uint32, file uint64) bool {
	status, err := thread.StatDescriptor(descriptor)
	major, minor := fs.device.GetNumber()
	return err == nil && int(status.Dev_major) == major && int(status.Dev_minor) == minor && status.Ino == file
}
