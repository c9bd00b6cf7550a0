package workload

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// methodFile is a File that transfers bytes with other system calls than pread and pwrite.
type methodFile struct {
	mountFile
	method history.Method
}

// transfer is the arguments of one read or write.
type transfer struct {
	file    mountFile
	isWrite bool
	buffer  []byte
	offset  int64
	// flags are those of pwritev2(2).
	flags int
}

func (f methodFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.runTransfer(transfer{file: f.mountFile, buffer: buffer, offset: offset})
}

func (f methodFile) WriteAt(data []byte, offset int64) error {
	return f.runWrite(transfer{buffer: data, offset: offset})
}

// Append does not need O_APPEND.
func (f methodFile) Append(data []byte) error {
	return f.runWrite(transfer{buffer: data, flags: unix.RWF_APPEND})
}

func (f methodFile) runWrite(t transfer) error {
	t.file, t.isWrite = f.mountFile, true
	length, err := f.runTransfer(t)
	return checkWritten("write", length, len(t.buffer), err)
}

// runTransfer repeats an asynchronous read after EINTR, which a write-back of any of this process's mappings can cause.
func (f methodFile) runTransfer(t transfer) (length int, err error) {
	const maxAttemptCount = 100
	for range maxAttemptCount {
		if length, err = f.attemptTransfer(t); t.isWrite || !errors.Is(err, unix.EINTR) || f.method != history.MethodAIO && f.method != history.MethodIOUring {
			break
		}
	}
	return length, err
}

func (f methodFile) attemptTransfer(t transfer) (length int, err error) {
	switch {
	case f.method == history.MethodAIO:
		length, err = t.submitAIO()
	case f.method == history.MethodIOUring:
		length, err = t.submitIOUring()
	case f.method == history.MethodVectored && t.isWrite:
		length, err = unix.Pwritev2(int(t.file), [][]byte{t.buffer}, t.offset, t.flags)
	case f.method == history.MethodSendfile && !t.isWrite:
		length, err = t.readBySendfile()
	case f.method == history.MethodSplice && !t.isWrite:
		length, err = t.readBySplice()
	default:
		err = fmt.Errorf("no transfer with isWrite=%t", t.isWrite)
	}
	return length, os.NewSyscallError(string(f.method), err)
}

// repeatCopy calls copyPart with the count of bytes so far until count bytes are copied, as an
// application must: a short result of these calls is no end of the file.
func repeatCopy(count int, copyPart func(length int) (int, error)) (length int, err error) {
	for length < count {
		partLength, err := copyPart(length)
		if partLength <= 0 || err != nil {
			return length, err
		}
		length += partLength
	}
	return length, nil
}

func (t transfer) readBySendfile() (int, error) {
	output, err := unix.MemfdCreate("sendfile", unix.MFD_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer mountFile(output).Close() //nolint:errcheck // A memory file has no writes to report.
	return repeatCopy(len(t.buffer), func(length int) (int, error) {
		partLength, err := unix.Sendfile(output, int(t.file), &t.offset, len(t.buffer)-length)
		if partLength <= 0 {
			return 0, err
		}
		return unix.Pread(output, t.buffer[length:][:partLength], int64(length))
	})
}

func (t transfer) readBySplice() (int, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	defer writer.Close()
	return repeatCopy(len(t.buffer), func(length int) (int, error) {
		partLength, err := unix.Splice(int(t.file), &t.offset, int(writer.Fd()), nil, len(t.buffer)-length, 0)
		if partLength <= 0 {
			return 0, err
		}
		return reader.Read(t.buffer[length:][:partLength])
	})
}

// rangeCopier is a File that is the source of copy_file_range(2).
type rangeCopier interface {
	// CopyRange copies up to count bytes from offset to the start of output, which is on the same mount.
	CopyRange(output File, offset int64, count int) (int, error)
}

func (f methodFile) CopyRange(output File, offset int64, count int) (int, error) {
	var outputOffset int64
	return repeatCopy(count, func(length int) (int, error) {
		partLength, err := unix.CopyFileRange(int(f.mountFile), &offset, int(output.(mountFile)), &outputOffset, count-length, 0)
		return partLength, os.NewSyscallError("copy_file_range", err)
	})
}
