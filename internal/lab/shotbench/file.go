package shotbench

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
)

// File is a file with content derived from a seed and its path, for workloads outside this package.
// Offsets must be multiples of 8.
type File struct{ spec fileSpec }

// NewFile describes a file. relativePath is relative to the root argument of its methods.
func NewFile(seed uint64, relativePath string, size int64) File {
	return File{newFileSpec(seed, relativePath, size, 0)}
}

// GetPath returns the path of the file below root.
func (file File) GetPath(root string) string { return filepath.Join(root, file.spec.relativePath) }

// GetSize returns the length of the content.
func (file File) GetSize() int64 { return file.spec.size }

// Write creates the file in writes of len(buffer) bytes.
func (file File) Write(root string, buffer []byte) error {
	return writeFile(file.GetPath(root), createFlags, file.spec, buffer, false)
}

// Verify reads the whole file in reads of len(buffer) bytes and returns their sum.
func (file File) Verify(root string, buffer []byte) (int64, error) {
	return verifyFile(file.GetPath(root), file.spec, noByteLimit, buffer)
}

// VerifyRanges reads len(buffer) bytes at each offset and returns their sum.
func (file File) VerifyRanges(root string, buffer []byte, offsets []int64) (byteCount int64, err error) {
	opened, err := openFile(file.GetPath(root), syscall.O_RDONLY)
	if err != nil {
		return 0, err
	}
	for index := 0; index < len(offsets) && err == nil; index++ {
		var length int64
		length, err = opened.verifyBlock(buffer, file.spec, offsets[index])
		byteCount += length
	}
	return byteCount, errors.Join(err, opened.closeDescriptor())
}

// VerifyMapping reads the whole file through mmap.
func (file File) VerifyMapping(root string) (int64, error) {
	opened, err := openFile(file.GetPath(root), syscall.O_RDONLY)
	if err != nil {
		return 0, err
	}
	mapping, err := syscall.Mmap(opened.descriptor, 0, int(file.spec.size), syscall.PROT_READ, syscall.MAP_PRIVATE)
	if err == nil {
		if !file.spec.key.verifyBuffer(mapping, 0) {
			err = fmt.Errorf("%w: %s: the mapping differs", errMismatch, opened.path)
		}
		err = errors.Join(err, syscall.Munmap(mapping))
	}
	return file.spec.size, errors.Join(err, opened.closeDescriptor())
}

// VerifyMissing checks that a name which differs from the file's by suffix does not exist.
func (file File) VerifyMissing(root, suffix string) error {
	return verifyExistence(file.GetPath(root)+suffix, false)
}

// BuildContent returns the whole content.
func (file File) BuildContent() []byte {
	content := make([]byte, file.spec.size)
	file.spec.key.fillBuffer(content, 0)
	return content
}

// VerifyContent fails unless content is the whole content.
func (file File) VerifyContent(content []byte) error {
	if int64(len(content)) != file.spec.size || !file.spec.key.verifyBuffer(content, 0) {
		return fmt.Errorf("%w: %s has %d bytes that differ from the %d written", errMismatch, file.spec.relativePath, len(content), file.spec.size)
	}
	return nil
}
