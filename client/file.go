package client

import (
	"context"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// MaxAtomicWrite is the longest write that readers see whole or not at all. A longer one is split.
const MaxAtomicWrite = 16 << 20

// lastLockOwner numbers the files of the process that have taken a lock.
var lastLockOwner atomic.Uint64

// File is an open file or directory, with the methods of os.File. It is safe for concurrent use. Every
// read sees the latest write of any client. A call whose owner is unreachable fails as the package comment says.
type File struct {
	client *Client
	path   string
	flags  int
	id     uint64
	// handle is nil for a directory.
	handle   *volume.Handle
	openedAt clock.Instant

	// lifetime is held shared by every call and exclusively by Close. It guards isClosed.
	lifetime sync.RWMutex
	isClosed bool
	// lockOwner is 0 until the first lock.
	lockOwner atomic.Uint64

	positionMutex sync.Mutex
	position      int64
	// entries is nil until ReadDir has taken its snapshot. position then indexes it.
	entries []fs.DirEntry
}

func (file *File) isReadable() bool { return file.flags&syscall.O_ACCMODE != os.O_WRONLY }
func (file *File) isWritable() bool { return file.flags&syscall.O_ACCMODE != os.O_RDONLY }

// useOpen calls use unless the file is closed, and returns io.EOF or an *fs.PathError.
func (file *File) useOpen(operation string, use func(ctx context.Context) error) error {
	file.lifetime.RLock()
	defer file.lifetime.RUnlock()
	err := fs.ErrClosed
	if !file.isClosed {
		err = use(context.Background())
	}
	if err == io.EOF { //nolint:errorlint // Only this package's own, unwrapped io.EOF is the end of the file.
		return err
	}
	return newPathError(operation, file.path, err)
}

// useHandle is useOpen for a regular file whose access mode permits the operation.
func (file *File) useHandle(operation string, isPermitted bool, use func(ctx context.Context) error) error {
	return file.useOpen(operation, func(ctx context.Context) error {
		switch {
		case file.handle == nil:
			return syscall.EISDIR
		case !isPermitted:
			return syscall.EBADF
		}
		return use(ctx)
	})
}

// Name returns the path that the file was opened with.
func (file *File) Name() string { return file.path }

// Stat describes the file.
func (file *File) Stat() (info fs.FileInfo, err error) {
	err = file.useOpen("stat", func(ctx context.Context) error {
		attributes, err := file.client.volume.GetAttributes(ctx, file.id)
		if err == nil {
			info, err = newFileInfo(file.path, attributes)
		}
		return err
	})
	return info, err
}

// ReadAt implements io.ReaderAt. The bytes are those that the file has at one instant.
func (file *File) ReadAt(buffer []byte, offset int64) (length int, err error) {
	err = file.useHandle("read", file.isReadable(), func(ctx context.Context) (err error) {
		if offset < 0 {
			return syscall.EINVAL
		}
		if length, _, err = file.handle.Read(ctx, buffer, uint64(offset)); err == nil && length < len(buffer) {
			return io.EOF
		}
		return err
	})
	return length, err
}

// Read implements io.Reader.
func (file *File) Read(buffer []byte) (int, error) {
	file.positionMutex.Lock()
	defer file.positionMutex.Unlock()
	length, err := file.ReadAt(buffer, file.position)
	if file.position += int64(length); length > 0 {
		return length, nil
	}
	return 0, err
}

// WriteAt implements io.WriterAt. It fails for a file that was opened with os.O_APPEND.
func (file *File) WriteAt(data []byte, offset int64) (length int, err error) {
	return file.writeParts(data, func(ctx context.Context, part []byte, partOffset int) error {
		if offset < 0 || file.flags&os.O_APPEND != 0 {
			return syscall.EINVAL
		}
		return file.handle.Write(ctx, part, uint64(offset)+uint64(partOffset))
	})
}

// Write implements io.Writer. With os.O_APPEND it appends atomically, whichever clients write at the same time.
func (file *File) Write(data []byte) (int, error) {
	file.positionMutex.Lock()
	defer file.positionMutex.Unlock()
	return file.writeParts(data, func(ctx context.Context, part []byte, _ int) (err error) {
		offset := uint64(file.position)
		if file.flags&os.O_APPEND != 0 {
			offset, err = file.handle.Append(ctx, part)
		} else {
			err = file.handle.Write(ctx, part, offset)
		}
		if err == nil {
			file.position = int64(offset) + int64(len(part))
		}
		return err
	})
}

func (file *File) writeParts(data []byte, write func(ctx context.Context, part []byte, partOffset int) error) (length int, err error) {
	err = file.useHandle("write", file.isWritable(), func(ctx context.Context) error {
		for part := range slices.Chunk(data, MaxAtomicWrite) {
			if err := write(ctx, part, length); err != nil {
				return err
			}
			length += len(part)
		}
		return nil
	})
	return length, err
}

// Seek implements io.Seeker. For a directory, a seek to 0 makes ReadDir take a new snapshot.
func (file *File) Seek(offset int64, whence int) (position int64, err error) {
	file.positionMutex.Lock()
	defer file.positionMutex.Unlock()
	err = file.useOpen("seek", func(ctx context.Context) error {
		switch whence {
		case io.SeekStart:
		case io.SeekCurrent:
			offset += file.position
		case io.SeekEnd:
			attributes, err := file.client.volume.GetAttributes(ctx, file.id)
			if err != nil {
				return err
			}
			offset += int64(attributes.Size)
		default:
			return syscall.EINVAL
		}
		if offset < 0 || file.handle == nil && offset != 0 {
			return syscall.EINVAL
		}
		position, file.position, file.entries = offset, offset, nil
		return nil
	})
	return position, err
}

// ReadDir implements fs.ReadDirFile. All calls return parts of one snapshot, sorted by name.
func (file *File) ReadDir(maxCount int) (entries []fs.DirEntry, err error) {
	file.positionMutex.Lock()
	defer file.positionMutex.Unlock()
	err = file.useOpen("readdir", func(ctx context.Context) error {
		if file.entries == nil {
			snapshot, err := file.client.listDirectory(ctx, file.id)
			if err != nil {
				return err
			}
			file.entries = snapshot
		}
		if entries = file.entries[file.position:]; maxCount > 0 {
			if entries = slices.Clip(entries[:min(maxCount, len(entries))]); len(entries) == 0 {
				return io.EOF
			}
		}
		file.position += int64(len(entries))
		return nil
	})
	return entries, err
}

// Truncate sets the size of the file.
func (file *File) Truncate(size int64) error {
	return file.useHandle("truncate", file.isWritable(), func(ctx context.Context) error {
		if err := file.handle.CheckLockOwner(0); err != nil {
			return err
		}
		return file.client.setSize(file.handle.BindTruncation(ctx), file.id, size, true)
	})
}

// Sync saves the file's writes, or the names created in a directory. After syscall.EHOSTUNREACH they
// are kept, and Sync can be called again.
func (file *File) Sync() error {
	return file.useOpen("sync", func(ctx context.Context) error {
		if file.handle == nil {
			return file.client.volume.SyncDirectory(file.id, file.openedAt)
		}
		return file.handle.Sync(ctx)
	})
}

// Close waits for the calls in progress, saves the file's writes and releases its lock.
func (file *File) Close() error {
	file.lifetime.Lock()
	defer file.lifetime.Unlock()
	var err error
	if file.isClosed {
		err = fs.ErrClosed
	} else if file.handle != nil {
		err = file.handle.Release(context.Background())
	}
	file.isClosed = true
	return newPathError("close", file.path, err)
}

// LockMode is the kind of a file's advisory lock.
type LockMode int32

// The modes of flock(2).
const (
	LockShared    = LockMode(pb.LockType_LOCK_TYPE_SHARED)
	LockExclusive = LockMode(pb.LockType_LOCK_TYPE_EXCLUSIVE)
)

// Lock takes or converts the file's flock(2) lock, and waits until that is possible or ctx ends. The
// lock holds against all clients and mounts at all sites. It ends when its holder dies. A conversion that fails may have lost the earlier lock.
func (file *File) Lock(ctx context.Context, mode LockMode) error {
	return file.takeLock(ctx, mode, true)
}

// TryLock is Lock that fails with syscall.EAGAIN instead of waiting.
func (file *File) TryLock(mode LockMode) error {
	return file.takeLock(context.Background(), mode, false)
}

// Unlock releases the file's lock.
func (file *File) Unlock() error {
	return file.setLock(context.Background(), pb.LockType_LOCK_TYPE_UNLOCK, false)
}

func (file *File) takeLock(ctx context.Context, mode LockMode, wait bool) error {
	if mode != LockShared && mode != LockExclusive {
		return file.useHandle("flock", true, func(context.Context) error { return syscall.EINVAL })
	}
	return file.setLock(ctx, pb.LockType(mode), wait)
}

func (file *File) setLock(ctx context.Context, lockType pb.LockType, wait bool) error {
	file.lockOwner.CompareAndSwap(0, lastLockOwner.Add(1))
	lock := &pb.Lock{Owner: file.lockOwner.Load(), Type: lockType, End: math.MaxUint64, IsFlock: true}
	return file.useHandle("flock", true, func(context.Context) error {
		if wait {
			return file.handle.WaitForFlock(ctx, lock)
		}
		return file.handle.SetLock(ctx, lock, false)
	})
}
