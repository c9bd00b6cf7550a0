package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
)

// ByteRange is the bytes [Offset, Offset+Length) of a file.
type ByteRange struct {
	Offset, Length int64
}

// FileSystem is the disk of a Store.
type FileSystem interface {
	vfs.FS
	// PunchHoles durably deallocates ranges of the file at path, which then read as zeros.
	PunchHoles(path string, ranges []ByteRange) error
	// StartWriteback starts to write dirty bytes of file to the disk. It makes nothing durable.
	StartWriteback(file vfs.File, dirty ByteRange) error
	// DropCachedPages advises the kernel to free the clean pages of a range of file.
	DropCachedPages(file vfs.File, clean ByteRange)
}

// NewLocalFileSystem returns the operating system's FileSystem. It needs FALLOC_FL_PUNCH_HOLE, which ext4,
// XFS, Btrfs, ZFS and tmpfs support.
func NewLocalFileSystem(onFailure diskio.FailureHandler) FileSystem {
	return localFileSystem{onFailure.WrapFileSystem(vfs.Default)}
}

type localFileSystem struct{ vfs.FS }

// Lock replaces that of Pebble, which holds a mutex of the whole process while it creates the file, so a stalled disk would block the others.
// Their locks exclude each other.
func (localFileSystem) Lock(path string) (io.Closer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (localFileSystem) PunchHoles(path string, ranges []ByteRange) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, hole := range ranges {
		if err := diskio.PunchHole(file, hole.Offset, hole.Length); err != nil {
			return err
		}
	}
	return file.Sync()
}

// StartWriteback does not wait for the writes, because that would consume the error that the next
// fsync must report.
func (localFileSystem) StartWriteback(file vfs.File, dirty ByteRange) error {
	return os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(file.Fd()), dirty.Offset, dirty.Length, unix.SYNC_FILE_RANGE_WRITE))
}

func (localFileSystem) DropCachedPages(file vfs.File, clean ByteRange) {
	_ = unix.Fadvise(int(file.Fd()), clean.Offset, clean.Length, unix.FADV_DONTNEED) // After a failure the pages stay cached.
}

type fileID struct{ device, inode uint64 }

// getFileID returns zero for a file that is not the operating system's.
func getFileID(info fs.FileInfo) fileID {
	if status, isLocal := info.Sys().(*syscall.Stat_t); isLocal {
		return fileID{status.Dev, status.Ino}
	}
	return fileID{}
}

// createDirectories durably creates directory and its ancestors.
func createDirectories(fileSystem FileSystem, directory string) error {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for ; ; directory = fileSystem.PathDir(directory) {
		err := syncDirectory(fileSystem, directory)
		// An unreadable ancestor was not created by this process.
		if errors.Is(err, fs.ErrPermission) {
			return nil
		}
		if err != nil || directory == fileSystem.PathDir(directory) {
			return err
		}
	}
}

func syncDirectory(fileSystem FileSystem, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
