package volume

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// scheduledSnapshotTimeout is longer than defaultSealTimeout, because a snapshot freezes nothing and nobody waits for it.
const scheduledSnapshotTimeout = 30 * time.Minute

// Protect sets the policy of directory, or removes it if policy is nil. Its snapshots are taken with the rights of caller.
func (volume *Volume) Protect(ctx context.Context, caller *pb.Credentials, directory uint64, policy *pb.Protection) error {
	switch {
	case !fragment.IsDirectory(directory):
		return fmt.Errorf("only a directory can be protected: %w", syscall.ENOTDIR)
	case fragment.IsSealed(directory):
		return fmt.Errorf(`it is sealed, and "roamfs seal --copy-at" copies it: %w`, syscall.EROFS)
	case policy.GetCopySites() != 0 && len(volume.config.Connection.GetConfig().GetSiteNumbers()) < 2:
		return sealedtree.ErrSingleSite
	case !state.IsValidProtection(directory, policy):
		return fmt.Errorf("the interval (%v) must be at least %v, the retention (%v) positive, and both at most %v: %w",
			time.Duration(policy.GetIntervalNs()), state.MinProtectionInterval, time.Duration(policy.GetRetentionNs()), state.MaxProtectionDuration, syscall.EINVAL)
	}
	change := &pb.Operation{Fragment: directory, Kind: &pb.Operation_SetProtection{SetProtection: &pb.SetProtection{Protection: policy}}}
	_, err := volume.session.MutateWithRecall(ctx, newUpdate(volume.getEffectiveCaller(caller), change))
	if errors.Is(err, syscall.EPERM) {
		return fmt.Errorf("only root, the user who has set the policy and, if there is none, the owner of the directory may change it: %w", err)
	}
	return err
}

// RunScheduleStep calls schedule.RunStep. A snapshot takes one of snapshotSlots.
func (volume *Volume) RunScheduleStep(ctx context.Context, schedule *sealedtree.Schedule, snapshotSlots *semaphore.Weighted) (delay time.Duration, err error) {
	return schedule.RunStep(scheduleCluster{&treeCluster{volume: volume, ctx: ctx}, snapshotSlots})
}

// scheduleCluster implements sealedtree.ScheduleCluster for one step.
type scheduleCluster struct {
	*treeCluster
	snapshotSlots *semaphore.Weighted
}

func (scheduleCluster) Now() clock.Instant { return clock.Now() }
func (scheduleCluster) GetWallTime() int64 { return clock.GetWallTime().UnixNano() }

func (cluster scheduleCluster) ReadDirectory(id uint64, listsEntries bool) (*pb.Inode, []*pb.Entry, error) {
	view, err := cluster.volume.session.Read(cluster.ctx, id, session.Query{List: listsEntries, IsWalk: !listsEntries, IsExact: true})
	return view.Inode, view.Entries, err
}

func (cluster scheduleCluster) TakeSnapshot(options sealedtree.SealOptions) error {
	if cluster.snapshotSlots.Acquire(cluster.ctx, 1) != nil {
		return session.NewInterruptError(cluster.ctx)
	}
	defer cluster.snapshotSlots.Release(1)
	_, err := cluster.sealWithTimeout(options, scheduledSnapshotTimeout)
	return err
}
