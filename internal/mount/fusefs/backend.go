package fusefs

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Backend is the part of volume.Volume that a mount uses. Tests replace it.
type Backend interface {
	kernelcache.Leases
	Lookup(ctx context.Context, directory uint64, name string) (volume.Entry, error)
	LookUpForWalk(ctx context.Context, directory uint64, name string) (volume.Entry, error)
	GetPermissions(ctx context.Context, id uint64) (volume.Attributes, error)
	InspectAttributes(ctx context.Context, id uint64) (volume.Attributes, error)
	GetLinks(ctx context.Context, id uint64) (map[volume.Name]bool, error)
	GetCachedAttributes(id uint64) (volume.Attributes, bool)
	GetLossTime(file uint64) clock.Instant
	SetAttributes(ctx context.Context, caller *pb.Credentials, id uint64, change *pb.SetAttributes) (volume.Attributes, error)
	Create(ctx context.Context, caller *pb.Credentials, directory uint64, name string, mode uint32, flags int) (volume.Entry, Handle, error)
	CreateUnnamed(ctx context.Context, caller *pb.Credentials, directory uint64, mode uint32, flags int) (volume.Attributes, Handle, error)
	Open(ctx context.Context, caller *pb.Credentials, file uint64, flags int) (Handle, volume.Attributes, error)
	MakeNode(ctx context.Context, caller *pb.Credentials, directory uint64, name string, mode, rdev uint32) (volume.Entry, error)
	MakeSymlink(ctx context.Context, caller *pb.Credentials, directory uint64, name, target string) (volume.Entry, error)
	ReadSymlink(ctx context.Context, id uint64) ([]byte, error)
	Link(ctx context.Context, caller *pb.Credentials, file, directory uint64, name string) (volume.Entry, error)
	Unlink(ctx context.Context, caller *pb.Credentials, directory uint64, name string) error
	RemoveDirectory(ctx context.Context, caller *pb.Credentials, directory uint64, name string) error
	Rename(ctx context.Context, caller *pb.Credentials, source, target volume.Name, flags uint32) error
	ListDirectory(ctx context.Context, directory uint64) (volume.Listing, error)
	SyncDirectory(directory uint64, openedAt clock.Instant) error
	GetXattr(ctx context.Context, id uint64, name string) ([]byte, error)
	ListXattrs(ctx context.Context, id uint64) ([]string, error)
	SetXattr(ctx context.Context, caller *pb.Credentials, id uint64, change *pb.SetXattr) error
	GetStatistics(ctx context.Context) (volume.Statistics, error)
}

// Handle is the part of volume.Handle that a mount uses.
type Handle interface {
	Read(ctx context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error)
	ReadVector(ctx context.Context, buffer []byte, offset uint64, writer volume.VectorWriter) error
	Write(ctx context.Context, data []byte, offset uint64) error
	WriteAtEnd(ctx context.Context, data []byte, size uint64) error
	Append(ctx context.Context, data []byte) (uint64, error)
	ApplyPatches(ctx context.Context, listPatches func() []filebuffer.Patch) error
	IsPatchCurrent(patch filebuffer.Patch, attributes *volume.Attributes) bool
	ReportLostStores(cause error)
	RecordRefusedStores()
	BindTruncation(ctx context.Context) context.Context
	Extend(ctx context.Context, size uint64) error
	ZeroRange(ctx context.Context, offset, length uint64, keepsSize bool) error
	ReadForCopy(ctx context.Context, offset, length uint64) (*volume.CopiedRange, error)
	PrepareCopy(ctx context.Context, copied *volume.CopiedRange) error
	WriteCopy(ctx context.Context, copied *volume.CopiedRange, offset uint64) error
	Seek(ctx context.Context, offset uint64, whence int) (uint64, error)
	Sync(ctx context.Context) error
	Flush(ctx context.Context, lockOwner uint64) error
	Release(ctx context.Context) error
	SetLock(ctx context.Context, lock *pb.Lock, wait bool) error
	CheckLockOwner(owner uint64) error
	RecordLockThread(thread uint32)
	FindConflictingLock(ctx context.Context, lock *pb.Lock) (*pb.Lock, error)
}

// VolumeBackend makes a volume.Volume a Backend.
type VolumeBackend struct{ *volume.Volume }

// Create implements Backend.
func (backend VolumeBackend) Create(ctx context.Context, caller *pb.Credentials, directory uint64, name string, mode uint32, flags int) (volume.Entry, Handle, error) {
	return backend.Volume.Create(ctx, caller, directory, name, mode, flags)
}

// CreateUnnamed implements Backend.
func (backend VolumeBackend) CreateUnnamed(ctx context.Context, caller *pb.Credentials, directory uint64, mode uint32, flags int) (volume.Attributes, Handle, error) {
	return backend.Volume.CreateUnnamed(ctx, caller, directory, mode, flags)
}

// Open implements Backend.
func (backend VolumeBackend) Open(ctx context.Context, caller *pb.Credentials, file uint64, flags int) (Handle, volume.Attributes, error) {
	return backend.Volume.Open(ctx, caller, file, flags)
}
