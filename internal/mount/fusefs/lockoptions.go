package fusefs

import (
	"context"
	"sync/atomic"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The argument of ioctlSetLockOptions gives a descriptor the lock semantics of SMB.
const (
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

func (options *lockOptions) setFlags(uid uint32, flags uint64) error {
	switch {
	case flags&^(lockOptionMandatory|lockOptionExclusive) != 0:
		return syscall.EINVAL
	case flags&lockOptionExclusive != 0 && uid != 0:
		return syscall.EPERM
	}
	options.flags.Store(flags)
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
