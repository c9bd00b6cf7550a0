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
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// scheduledSnapshotTimeout bounds the time for which a snapshot keeps its slot.
const scheduledSnapshotTimeout = 30 * time.Minute

// ProtectRequest describes a policy.
type ProtectRequest struct {
	SnapshotDirectory   Attributes
	Interval, Retention time.Duration
	// CopySites has names of sites.
	CopySites []string
}

// buildPolicy requires that caller may list the snapshot directory and add names to it. It returns nil if request is.
func (volume *Volume) buildPolicy(caller *pb.Credentials, request *ProtectRequest) (*pb.Protection, error) {
	if request == nil {
		return nil, nil
	}
	target := request.SnapshotDirectory
	err := permission.CheckAccess(caller, permission.Read|permission.Write|permission.Search, target.GetPermissions())
	if !fragment.IsDirectory(target.ID) {
		err = syscall.ENOTDIR
	} else if target.IsSealed {
		err = syscall.EROFS
	}
	if err != nil {
		return nil, fmt.Errorf("the snapshot directory: %w", err)
	}
	policy := &pb.Protection{IntervalNs: int64(request.Interval), RetentionNs: int64(request.Retention), SnapshotDirectory: target.ID}
	sites, err := volume.config.Connection.GetConfig().FindSiteNumbers(request.CopySites)
	for _, site := range sites {
		policy.CopySites |= 1 << site
	}
	return policy, err
}

// Protect sets the policy of directory, or removes it if request is nil. Its snapshots are taken with the rights of caller.
func (volume *Volume) Protect(ctx context.Context, caller *pb.Credentials, directory uint64, request *ProtectRequest) error {
	caller = volume.getEffectiveCaller(caller)
	policy, err := volume.buildPolicy(caller, request)
	switch {
	case err != nil:
		return err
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
	_, err = volume.session.MutateWithRecall(ctx, newUpdate(caller, change))
	if errors.Is(err, syscall.EPERM) {
		return fmt.Errorf("only root, the user who has set the policy and, if there is none, the owner of the directory may change it: %w", err)
	}
	return err
}

// SnapshotSlots bounds the trees that a process has in memory. A small tree never waits for a large one.
type SnapshotSlots struct{ Small, Large *semaphore.Weighted }

// RunScheduleStep calls schedule.RunStep. A snapshot takes one of snapshotSlots.
func (volume *Volume) RunScheduleStep(ctx context.Context, schedule *sealedtree.Schedule, snapshotSlots SnapshotSlots) (delay time.Duration, err error) {
	return schedule.RunStep(scheduleCluster{&treeCluster{volume: volume, ctx: ctx}, snapshotSlots})
}

// RunLastScheduleStep is sealedtree.Schedule.RunLastStep.
func (volume *Volume) RunLastScheduleStep(ctx context.Context, schedule *sealedtree.Schedule) error {
	return schedule.RunLastStep(scheduleCluster{treeCluster: &treeCluster{volume: volume, ctx: ctx}})
}

// scheduleCluster implements sealedtree.ScheduleCluster for one step.
type scheduleCluster struct {
	*treeCluster
	snapshotSlots SnapshotSlots
}

func (scheduleCluster) Now() clock.Instant { return clock.Now() }
func (scheduleCluster) GetWallTime() int64 { return clock.GetWallTime().UnixNano() }

func (cluster scheduleCluster) GetRemovedSites() uint32 {
	return cluster.volume.config.Connection.GetConfig().GetRemovedSiteMask()
}

func (cluster scheduleCluster) ReadDirectory(id uint64, listsEntries bool) (*pb.Inode, []*pb.Entry, error) {
	view, err := cluster.volume.session.Read(cluster.ctx, id, session.Query{List: listsEntries, IsWalk: !listsEntries, IsExact: true})
	return view.Inode, view.Entries, err
}

func (cluster scheduleCluster) TakeSnapshot(options sealedtree.SealOptions) error {
	slots := cluster.snapshotSlots.Large
	if options.MaxNodeCount != 0 {
		slots = cluster.snapshotSlots.Small
	}
	if slots.Acquire(cluster.ctx, 1) != nil {
		return session.NewInterruptError(cluster.ctx)
	}
	defer slots.Release(1)
	_, err := cluster.sealWithTimeout(options, scheduledSnapshotTimeout)
	return err
}
