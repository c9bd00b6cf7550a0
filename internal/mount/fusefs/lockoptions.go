package fusefs

import (
	"context"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The argument of ioctlSetLockOptions gives a descriptor the lock semantics of SMB. packaging/samba/vfs_roamfs.c has the same numbers.
const (
	ioctlSetLockOptions = 0x52f1 // _IO('R', 0xf1)
	// lockOptionMandatory has reads and writes respect the locks of other owners.
	lockOptionMandatory = 1
	// lockOptionExclusive turns F_RDLCK into F_WRLCK, which the kernel refuses on a read-only descriptor. It needs root.
	lockOptionExclusive = 2
)

// lockOptions is the state of one handle. It suits open file description locks, which have one owner per handle.
type lockOptions struct {
	flags atomic.Uint64
	// owner is that of the handle's latest fcntl(2) request.
	owner atomic.Uint64
}

func (fs *fileSystem) setLockOptions(request request) error {
	input, _ := fusedev.ParseInput[fuse.IoctlIn](request.Request)
	switch {
	case input.Cmd != ioctlSetLockOptions || input.Flags&fuse.IOCTL_DIR != 0:
		return syscall.ENOTTY
	case input.Arg&^(lockOptionMandatory|lockOptionExclusive) != 0:
		return syscall.EINVAL
	case input.Arg&lockOptionExclusive != 0 && request.Uid != 0:
		return syscall.EPERM
	}
	fs.files.getState(input.Fh).lockOptions.flags.Store(input.Arg)
	fusedev.NewOutput[fuse.IoctlOut](request.Request)
	return nil
}

// applyToLock records the owner of lock, and may change its type.
func (options *lockOptions) applyToLock(lock *pb.Lock) {
	if lock.IsFlock {
		return
	}
	options.owner.Store(lock.Owner)
	if lock.Type == pb.LockType_LOCK_TYPE_SHARED && options.flags.Load()&lockOptionExclusive != 0 {
		lock.Type = pb.LockType_LOCK_TYPE_EXCLUSIVE
	}
}

// applyToAccess returns the context for one read or write.
func (options *lockOptions) applyToAccess(ctx context.Context) context.Context {
	if options.flags.Load()&lockOptionMandatory == 0 {
		return ctx
	}
	return volume.WithMandatoryLocks(ctx, options.owner.Load())
}
