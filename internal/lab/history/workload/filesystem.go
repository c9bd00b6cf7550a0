package workload

import (
	"context"
	"io/fs"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// FileSystem is one mount. Paths are relative to its root. Each method makes as few calls as it
// can and never retries, and its errors wrap a syscall.Errno. It is safe for concurrent use.
type FileSystem interface {
	// OpenFile takes the flags of open(2). The File's ReadAt, WriteAt and Append use method.
	OpenFile(path string, flags int, method history.Method) (File, error)
	// GetSize is stat(2).
	GetSize(path string) (int64, error)
	// GetMode returns at least the permission bits.
	GetMode(path string) (fs.FileMode, error)
	SetMode(path string, mode fs.FileMode) error
	GetXattr(path, name string) ([]byte, error)
	SetXattr(path, name string, value []byte) error
	ListNames(path string) ([]string, error)
	MakeDirectory(path string) error
	Unlink(path string) error
	// Rename takes the flags of renameat2(2).
	Rename(source, target string, flags uint) error
	// MoveTree requests the migration of a subtree. It need not wait for it.
	MoveTree(ctx context.Context, path, site string) error
	// HoldTree returns once site owns the subtree and will keep it.
	HoldTree(ctx context.Context, path, site string) error
	// SealTree is "roamfs seal", with "--as snapshotPath" and "--copy-at copySite --wait" unless they are "".
	SealTree(ctx context.Context, path, snapshotPath, copySite string) error
	UnsealTree(ctx context.Context, path string) error
}

// LockKind selects the system call of a lock.
type LockKind int

// The kinds of lock. The Go client has only LockFlock.
const (
	LockOpenFileDescription LockKind = iota
	LockFlock
	// LockProcess is F_SETLK, which does not exclude the other clients of the same process.
	LockProcess
)

// File is an open file.
type File interface {
	// ReadAt is pread(2): the end of the file is no error.
	ReadAt(buffer []byte, offset int64) (int, error)
	// WriteAt is pwrite(2). It fails unless it writes all of data.
	WriteAt(data []byte, offset int64) error
	// Append writes all of data to a file that was opened with O_APPEND.
	Append(data []byte) error
	Truncate(size int64) error
	// Extend is fallocate(2) of the first size bytes. The Go client lacks it.
	Extend(size int64) error
	GetSize() (int64, error)
	Sync() error
	// TryLock locks the whole file until Close, or fails with EAGAIN.
	TryLock(kind LockKind, isExclusive bool) error
	Close() error
}
