package shotbench

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"syscall"
)

// This file uses package syscall because os.File issues additional fcntl and epoll_ctl
// calls on open, and os.Rename an additional lstat.

const (
	blockSize   = mebibyte
	noByteLimit = math.MaxInt64
	createFlags = syscall.O_WRONLY | syscall.O_CREAT | syscall.O_TRUNC
)

// errMismatch marks a call that succeeded but returned an incorrect result.
var errMismatch = errors.New("mismatch")

// invokeSyscall calls function until it returns a result other than EINTR.
func invokeSyscall(operation, path string, function func() error) error {
	for {
		switch err := function(); {
		case err == nil:
			return nil
		case !errors.Is(err, syscall.EINTR):
			return &os.PathError{Op: operation, Path: path, Err: err}
		}
	}
}

type posixFile struct {
	descriptor int
	path       string
}

func openFile(path string, flags int) (posixFile, error) {
	file := posixFile{path: path}
	err := invokeSyscall("open", path, func() (err error) {
		file.descriptor, err = syscall.Open(path, flags|syscall.O_CLOEXEC, 0o644)
		return err
	})
	return file, err
}

func (file posixFile) closeDescriptor() error {
	if err := syscall.Close(file.descriptor); err != nil {
		return &os.PathError{Op: "close", Path: file.path, Err: err}
	}
	return nil
}

func (file posixFile) syncData() error {
	return invokeSyscall("fsync", file.path, func() error { return syscall.Fsync(file.descriptor) })
}

// writeBlock fills buffer with the content of key at offset and writes it at offset.
func (file posixFile) writeBlock(buffer []byte, key contentKey, offset int64) error {
	key.fillBuffer(buffer, offset)
	for len(buffer) > 0 {
		var byteCount int
		err := invokeSyscall("pwrite", file.path, func() (err error) {
			byteCount, err = syscall.Pwrite(file.descriptor, buffer, offset)
			return err
		})
		if err != nil {
			return err
		}
		if byteCount == 0 {
			return &os.PathError{Op: "pwrite", Path: file.path, Err: io.ErrShortWrite}
		}
		buffer, offset = buffer[byteCount:], offset+int64(byteCount)
	}
	return nil
}

// verifyBlock reads up to len(buffer) bytes at offset and compares them with expected.
// A buffer that extends past expected.size also detects trailing data.
func (file posixFile) verifyBlock(buffer []byte, expected fileSpec, offset int64) (int64, error) {
	expectedLength := int(min(int64(len(buffer)), expected.size-offset))
	length := 0
	for {
		var byteCount int
		err := invokeSyscall("pread", file.path, func() (err error) {
			byteCount, err = syscall.Pread(file.descriptor, buffer[length:], offset+int64(length))
			return err
		})
		if err != nil {
			return 0, err
		}
		if length += byteCount; byteCount == 0 || length >= expectedLength {
			break
		}
	}
	if length != expectedLength {
		return 0, fmt.Errorf("%w: %s: read %d bytes at offset %d, expected %d", errMismatch, file.path, length, offset, expectedLength)
	}
	if !expected.key.verifyBuffer(buffer[:length], offset) {
		return 0, fmt.Errorf("%w: %s: content differs in %d bytes at offset %d", errMismatch, file.path, length, offset)
	}
	return int64(length), nil
}

// writeFile opens path with flags, writes the content of spec, calls fsync if
// syncBeforeClose is set, and closes the file.
func writeFile(path string, flags int, spec fileSpec, buffer []byte, syncBeforeClose bool) error {
	file, err := openFile(path, flags)
	if err != nil {
		return err
	}
	for offset := int64(0); offset < spec.size && err == nil; offset += int64(len(buffer)) {
		err = file.writeBlock(buffer[:min(int64(len(buffer)), spec.size-offset)], spec.key, offset)
	}
	if err == nil && syncBeforeClose {
		err = file.syncData()
	}
	return errors.Join(err, file.closeDescriptor())
}

// verifyFile opens path, verifies its first byteLimit bytes in reads of len(buffer),
// closes it and returns the number of verified bytes.
func verifyFile(path string, expected fileSpec, byteLimit int64, buffer []byte) (int64, error) {
	file, err := openFile(path, syscall.O_RDONLY)
	if err != nil {
		return 0, err
	}
	offset, length := int64(0), int64(len(buffer))
	for offset < byteLimit && length == int64(len(buffer)) && err == nil {
		length, err = file.verifyBlock(buffer, expected, offset)
		offset += length
	}
	return offset, errors.Join(err, file.closeDescriptor())
}

// verifyExistence calls stat and returns errMismatch unless the existence of path
// equals expected.
func verifyExistence(path string, expected bool) error {
	var status syscall.Stat_t
	err := invokeSyscall("stat", path, func() error { return syscall.Stat(path, &status) })
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return err
	}
	if exists := err == nil; exists != expected {
		return fmt.Errorf("%w: stat %s: exists=%t, expected %t", errMismatch, path, exists, expected)
	}
	return nil
}

func renameFile(oldPath, newPath string) error {
	return invokeSyscall("rename", oldPath, func() error { return syscall.Rename(oldPath, newPath) })
}
