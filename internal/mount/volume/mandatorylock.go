package volume

import (
	"context"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var errRangeLocked = fmt.Errorf("another owner has locked a part of the range: %w", syscall.EACCES)

// mandatoryAccess is one read or write that must respect the fcntl(2) locks of other owners. Its methods accept nil,
// which stands for an ordinary access.
type mandatoryAccess struct {
	owner uint64
	// locks are those of the file at an instant at which the access can take effect.
	locks []*pb.Lock
}

type mandatoryAccessKey struct{}

// WithMandatoryLocks returns a context for one read or write, which fails with EACCES if it conflicts with a lock that
// does not belong to owner. The check is atomic with the access. It costs a request to the file's owner, except for a read
// under a lease that delegates locks.
func WithMandatoryLocks(ctx context.Context, owner uint64) context.Context {
	return context.WithValue(ctx, mandatoryAccessKey{}, &mandatoryAccess{owner: owner})
}

// getMandatoryAccess returns nil for an ordinary access, and for a sealed file, which has no exclusive locks.
func getMandatoryAccess(ctx context.Context, file uint64) *mandatoryAccess {
	access, _ := ctx.Value(mandatoryAccessKey{}).(*mandatoryAccess)
	if fragment.IsSealed(file) {
		return nil
	}
	return access
}

// delayLocalLocks keeps SetLock on this mount from returning until finish is called. The holder of a lock
// at another mount needs no such delay: it cannot use the file before this mount has given up its write lease.
func (access *mandatoryAccess) delayLocalLocks(file *inodeState) (finish func()) {
	if access == nil {
		return func() {}
	}
	accesses := &file.getLockTable().mandatoryAccesses
	accesses.RLock()
	return accesses.RUnlock
}

// waitForMandatoryAccesses returns once the accesses that may have missed a new lock have ended.
func (table *lockTable) waitForMandatoryAccesses() {
	table.mandatoryAccesses.Lock()
	defer table.mandatoryAccesses.Unlock()
}

// fetchLocks asks the owner of file for its locks. The caller keeps the write lease from now until its write.
func (access *mandatoryAccess) fetchLocks(ctx context.Context, volume *Volume, file uint64) error {
	if access == nil {
		return nil
	}
	reply, err := volume.inspectBatch(ctx, &pb.Inspect{Fragments: []uint64{file}, ListsAllLocks: true})
	if err != nil {
		return err
	}
	if len(reply.Grants) == 0 {
		return syscall.ESTALE
	}
	access.locks = reply.Grants[0].Inode.Locks
	return nil
}

// checkRange fails if a lock of lockType on length bytes at offset would conflict with one of the locks.
func (access *mandatoryAccess) checkRange(volume *Volume, lockType pb.LockType, offset uint64, length int) error {
	if access == nil || length == 0 {
		return nil
	}
	needed := &pb.Lock{Mount: volume.session.GetMountID(), Owner: access.owner, Type: lockType, Start: offset, End: offset + uint64(length) - 1}
	if len(state.ListConflictingLocks(access.locks, needed)) > 0 {
		return errRangeLocked
	}
	return nil
}
