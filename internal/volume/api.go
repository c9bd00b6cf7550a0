// Package volume is the inode-level engine of a mount.
//
// Every error unwraps to a syscall.Errno (see GetErrno). The engine checks no POSIX permissions:
// the kernel or package client does. Pass context.Background() unless the call may be abandoned.
package volume

import (
	"context"
	"errors"
	"log/slog"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/cluster"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// Config configures a Volume.
type Config struct {
	Cluster *cluster.Config
	// CertificateFile is the PEM bundle of the mount. It names the site.
	CertificateFile string
	// Invalidator may be nil.
	Invalidator Invalidator
	Logger      *slog.Logger
}

// Volume is one mount's view of the file system. It is safe for concurrent use.
type Volume struct{}

// Handle is an open file. It is safe for concurrent use.
type Handle struct{}

var errPending = syscall.ENOSYS

// GetErrno returns the errno that err wraps, 0 for nil, and EIO for any other error.
func GetErrno(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return errno
	}
	return syscall.EIO
}

// New returns a Volume. It connects in the background.
func New(config Config) (*Volume, error) { return &Volume{}, nil }

// Close commits all buffered writes, releases all leases and locks, and disconnects.
func (volume *Volume) Close(ctx context.Context) error { return nil }

// GetSite returns the number of the mount's site.
func (volume *Volume) GetSite() uint32 { return 0 }

// Lookup resolves name in directory. A missing name is no error: Entry.Attributes.ID is then 0.
func (volume *Volume) Lookup(ctx context.Context, directory uint64, name string) (Entry, error) {
	return Entry{}, errPending
}

// GetAttributes returns the attributes of id.
func (volume *Volume) GetAttributes(ctx context.Context, id uint64) (Attributes, error) {
	return Attributes{}, errPending
}

// GetCachedAttributes returns the attributes of id if that needs no request.
func (volume *Volume) GetCachedAttributes(id uint64) (attributes Attributes, isCached bool) {
	return Attributes{}, false
}

// SetAttributes is chmod, chown, truncate and utimens.
func (volume *Volume) SetAttributes(ctx context.Context, caller *pb.Credentials, id uint64, change *pb.SetAttributes) (Attributes, error) {
	return Attributes{}, errPending
}

// Create creates a regular file and opens it with the open(2) flags. It fails with EEXIST if name
// exists, whatever flags says.
func (volume *Volume) Create(ctx context.Context, caller *pb.Credentials, directory uint64, name string, mode uint32, flags int) (Entry, *Handle, error) {
	return Entry{}, nil, errPending
}

// MakeNode is mknod, and mkdir if mode has S_IFDIR.
func (volume *Volume) MakeNode(ctx context.Context, caller *pb.Credentials, directory uint64, name string, mode, rdev uint32) (Entry, error) {
	return Entry{}, errPending
}

// MakeSymlink creates a symbolic link to target.
func (volume *Volume) MakeSymlink(ctx context.Context, caller *pb.Credentials, directory uint64, name, target string) (Entry, error) {
	return Entry{}, errPending
}

// ReadSymlink returns the target of id, which never changes.
func (volume *Volume) ReadSymlink(ctx context.Context, id uint64) ([]byte, error) {
	return nil, errPending
}

// Link adds name in directory as a hard link to file.
func (volume *Volume) Link(ctx context.Context, caller *pb.Credentials, file, directory uint64, name string) (Entry, error) {
	return Entry{}, errPending
}

// Unlink removes a name that is not a directory.
func (volume *Volume) Unlink(ctx context.Context, caller *pb.Credentials, directory uint64, name string) error {
	return errPending
}

// RemoveDirectory removes an empty directory.
func (volume *Volume) RemoveDirectory(ctx context.Context, caller *pb.Credentials, directory uint64, name string) error {
	return errPending
}

// Rename is renameat2. flags is 0, unix.RENAME_NOREPLACE or unix.RENAME_EXCHANGE.
func (volume *Volume) Rename(ctx context.Context, caller *pb.Credentials, source, target Name, flags uint32) error {
	return errPending
}

// ListDirectory returns a snapshot of directory.
func (volume *Volume) ListDirectory(ctx context.Context, directory uint64) (Listing, error) {
	return Listing{}, errPending
}

// GetXattr returns the value of an extended attribute, or ENODATA. The caller must not modify it.
func (volume *Volume) GetXattr(ctx context.Context, id uint64, name string) ([]byte, error) {
	return nil, errPending
}

// ListXattrs returns the names of the extended attributes of id.
func (volume *Volume) ListXattrs(ctx context.Context, id uint64) ([]string, error) {
	return nil, errPending
}

// SetXattr sets or removes an extended attribute.
func (volume *Volume) SetXattr(ctx context.Context, caller *pb.Credentials, id uint64, change *pb.SetXattr) error {
	return errPending
}

// GetStatistics returns the capacity of the mount's site.
func (volume *Volume) GetStatistics(ctx context.Context) (Statistics, error) {
	return Statistics{}, errPending
}

// Open opens a regular file with the open(2) flags, of which it uses the access mode, O_TRUNC and
// O_SYNC. It returns the attributes after any truncation.
func (volume *Volume) Open(ctx context.Context, caller *pb.Credentials, file uint64, flags int) (*Handle, Attributes, error) {
	return nil, Attributes{}, errPending
}

// GetFile returns the ID of the open file.
func (handle *Handle) GetFile() uint64 { return 0 }

// Read is pread: it returns fewer than len(buffer) bytes only at the end of the file. The
// attributes belong to the same instant as the bytes.
func (handle *Handle) Read(ctx context.Context, buffer []byte, offset uint64) (int, Attributes, error) {
	return 0, Attributes{}, errPending
}

// Write writes all of data at offset, or nothing. It does not retain data.
func (handle *Handle) Write(ctx context.Context, data []byte, offset uint64) error { return errPending }

// Append writes all of data at the end of the file, atomically, and returns the offset it chose.
func (handle *Handle) Append(ctx context.Context, data []byte) (offset uint64, err error) {
	return 0, errPending
}

// Seek is lseek with unix.SEEK_DATA or unix.SEEK_HOLE.
func (handle *Handle) Seek(ctx context.Context, offset uint64, whence int) (uint64, error) {
	return 0, errPending
}

// Sync is fsync.
func (handle *Handle) Sync(ctx context.Context) error { return errPending }

// Flush is close(2) of one descriptor: it commits the buffered writes, and then releases the
// fcntl(2) locks of lockOwner on the file. The handle stays usable.
func (handle *Handle) Flush(ctx context.Context, lockOwner uint64) error { return errPending }

// Release ends the handle: it commits what was written since Flush, and releases the flock(2)
// and open file description locks that were taken through the handle.
func (handle *Handle) Release(ctx context.Context) error { return errPending }

// SetLock takes or releases a lock, of which the caller sets owner, type, start, end, is_flock and
// pid. A conflict is EAGAIN or, with wait, blocks until ctx ends (EINTR).
func (handle *Handle) SetLock(ctx context.Context, lock *pb.Lock, wait bool) error { return errPending }

// FindConflictingLock is F_GETLK. It returns nil if lock could be taken.
func (handle *Handle) FindConflictingLock(ctx context.Context, lock *pb.Lock) (*pb.Lock, error) {
	return nil, errPending
}

// Location is where one fragment is owned.
type Location struct {
	// Inode has the epoch, the hold and the last move.
	Inode     *pb.Inode
	OwnerSite uint32
	// Replicas are the nodes that store the fragment's shard at OwnerSite.
	Replicas []uint32
	// BytesBySite sums the inline content and the slices by the site that stores them.
	BytesBySite map[uint32]uint64
}

// Distribution is where a subtree is owned.
type Distribution struct {
	FragmentsBySite, BytesBySite map[uint32]uint64
}

// Progress is the state of a subtree operation. The totals grow while the subtree is walked.
type Progress struct {
	DoneFragments, TotalFragments, DoneBytes, TotalBytes uint64
}

// Locate returns the location of id. It does not count as use.
func (volume *Volume) Locate(ctx context.Context, id uint64) (Location, error) {
	return Location{}, errPending
}

// LocateTree returns the distribution of root and everything below it. It does not count as use.
func (volume *Volume) LocateTree(ctx context.Context, root uint64) (Distribution, error) {
	return Distribution{}, errPending
}

// MoveTree hands root and everything below it to site. With wait, it returns once site owns them.
// report may be nil. It is called serially and must not block.
func (volume *Volume) MoveTree(ctx context.Context, root uint64, site uint32, wait bool, report func(Progress)) error {
	return errPending
}

// HoldTree excludes the subtree from automatic placement and moves it to site. Site 0 clears the hold.
func (volume *Volume) HoldTree(ctx context.Context, caller *pb.Credentials, root uint64, site uint32, report func(Progress)) error {
	return errPending
}

// PrefetchTree copies the subtree into the caches of the mount's site.
func (volume *Volume) PrefetchTree(ctx context.Context, root uint64, report func(Progress)) error {
	return errPending
}
