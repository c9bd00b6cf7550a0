package sealedtree

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// scheduledTimeLayout starts the name of a scheduled snapshot. It is in UTC, and has no colon, which SMB forbids.
	scheduledTimeLayout = "2006-01-02T150405Z"
	// CopyPollInterval is the pause between the steps of a schedule while its copy is in progress.
	CopyPollInterval = time.Second
	// scheduleRetryDelay is the least pause after a failure.
	scheduleRetryDelay = 5 * time.Second
	// maxStepDelay bounds for how long the status lacks a rename or the removal of a snapshot.
	maxStepDelay = time.Minute
	// lateIntervalCount allows each snapshot one interval for being taken and copied.
	lateIntervalCount = 2
)

// ErrUnprotected means that a directory has no policy, or no path.
var ErrUnprotected = errors.New("the directory is not protected")

// ScheduleCluster is the Cluster of a Schedule.
type ScheduleCluster interface {
	Cluster
	Now() clock.Instant
	// GetWallTime returns Unix nanoseconds.
	GetWallTime() int64
	// ReadDirectory returns the permissions and the link of id, which a path pin may supply, and with listsEntries its entries.
	ReadDirectory(id uint64, listsEntries bool) (*pb.Inode, []*pb.Entry, error)
	// TakeSnapshot calls Seal.
	TakeSnapshot(options SealOptions) error
}

// Schedule carries out the pb.Protection of one directory. All its state that matters is in that policy and in the snapshots,
// so another process can take over at any time. Its invariants hold even if several run at once:
//   - It reports a snapshot as complete only if that survives the loss of any one site, or the policy names no copy site.
//   - It never removes the newest complete snapshot.
//   - It removes only snapshots that this policy's user has published for this directory, and that still have their first name.
type Schedule struct {
	source uint64
	report func(*pb.ProtectionStatus)
	status *pb.ProtectionStatus
	// snapshots has the inspected sealed trees of the snapshot directory, by root.
	snapshots map[uint64]*scheduledSnapshot
	// snapshotErr is the result of the last attempt to take a snapshot. The next one does not start before nextAttempt.
	snapshotErr error
	nextAttempt clock.Instant
}

// NewSchedule returns the schedule of the directory source, which has policy. report owns its argument.
func NewSchedule(source uint64, policy *pb.Protection, report func(*pb.ProtectionStatus)) *Schedule {
	return &Schedule{source: source, report: report, status: &pb.ProtectionStatus{Directory: source, Protection: policy}}
}

// scheduleStep has what one call of RunStep has read.
type scheduleStep struct {
	*Schedule
	cluster ScheduleCluster
	policy  *pb.Protection
	caller  *pb.Credentials
	// sourcePath and targetPath lead from the source and from the snapshot directory up to the root.
	sourcePath, targetPath []*pb.Inode
	// own has the snapshots of the policy, oldest first.
	own []*scheduledSnapshot
}

// RunStep takes a snapshot if one is due, advances a copy, and removes the expired snapshots. It returns the pause before the next call.
func (schedule *Schedule) RunStep(cluster ScheduleCluster) (delay time.Duration, err error) {
	step := &scheduleStep{Schedule: schedule, cluster: cluster}
	delay, err = step.advanceSnapshots()
	if err != nil {
		delay = max(delay, scheduleRetryDelay)
	}
	err = cmp.Or(err, schedule.snapshotErr)
	schedule.status.Failure = nil
	if err != nil {
		schedule.status.Failure = []byte(err.Error())
	}
	if !errors.Is(err, ErrUnprotected) {
		schedule.reportStatus()
	}
	return delay, err
}

func (schedule *Schedule) reportStatus() {
	status := schedule.status.CloneVT()
	status.Protection.Credentials = nil
	schedule.report(status)
}

// SetAge completes status for the wall time nowNs. A recovery point in the future is from a wrong clock, and proves nothing.
func SetAge(status *pb.ProtectionStatus, nowNs int64) {
	status.AgeNs = int64(getAge(cmp.Or(status.RecoveryPointNs, status.Protection.TimeNs), nowNs))
	status.IsLate = status.AgeNs > lateIntervalCount*status.Protection.IntervalNs
}

func getAge(timeNs, nowNs int64) time.Duration {
	return time.Unix(0, nowNs).Sub(time.Unix(0, timeNs)).Abs()
}

func (step *scheduleStep) advanceSnapshots() (delay time.Duration, err error) {
	if err := step.readState(); err != nil {
		return 0, err
	}
	if step.getSnapshotDelay() == 0 {
		startedAt := step.cluster.Now()
		step.snapshotErr = step.takeSnapshot()
		// A tree that takes longer than its interval occupies the nodes for at most half of the time.
		step.nextAttempt = step.cluster.Now().Add(max(step.cluster.Now().Sub(startedAt), scheduleRetryDelay))
		if err := step.readState(); err != nil {
			return 0, err
		}
	}
	isCopying, copyErr := step.advanceCopy()
	step.recordRecoveryPoint()
	if err := cmp.Or(copyErr, step.removeExpired()); err != nil {
		return 0, err
	}
	if isCopying {
		return CopyPollInterval, nil
	}
	return min(step.getSnapshotDelay(), maxStepDelay), nil
}

// readState reads the policy, both paths and the snapshots, and reports them.
func (step *scheduleStep) readState() error {
	source, _, err := inspectFragment(step.cluster, step.source)
	if errors.Is(err, syscall.ESTALE) || err == nil && source.Protection == nil {
		return ErrUnprotected
	} else if err != nil {
		return err
	}
	step.policy, step.caller, step.status.Protection = source.Protection, state.GetProtectionCaller(source.Protection), source.Protection
	step.sourcePath, err = readPath(step.cluster, source)
	if errors.Is(err, syscall.ESTALE) {
		return ErrUnprotected
	} else if err != nil {
		return fmt.Errorf("read the path of the directory: %w", err)
	}
	step.status.Path = []byte(formatPath(step.sourcePath))
	target, entries, err := step.cluster.ReadDirectory(step.policy.SnapshotDirectory, true)
	if err == nil {
		step.targetPath, err = readPath(step.cluster, target)
	}
	if errors.Is(err, syscall.ESTALE) {
		step.own = nil
		step.recordRecoveryPoint()
		return fmt.Errorf(`the snapshot directory was removed, so repeat "roamfs protect" with another: %w`, syscall.ENOENT)
	} else if err != nil {
		return fmt.Errorf("read the snapshot directory: %w", err)
	}
	step.status.SnapshotDirectoryPath = []byte(formatPath(step.targetPath))
	step.findOwnSnapshots(entries)
	step.recordRecoveryPoint()
	return nil
}

func (step *scheduleStep) recordRecoveryPoint() {
	var newest *pb.ScheduledSnapshot
	if index := step.findNewestComplete(); index >= 0 {
		newest = step.own[index].seal.Scheduled
	}
	step.status.SnapshotCount, step.status.RecoverySnapshot, step.status.RecoveryPointNs = uint32(len(step.own)), newest.GetName(), newest.GetStartTimeNs()
	step.reportStatus()
}

// getSnapshotDelay returns the time until the next snapshot is due, or 0.
func (step *scheduleStep) getSnapshotDelay() time.Duration {
	delay := max(step.nextAttempt.Sub(step.cluster.Now()), 0)
	if len(step.own) == 0 {
		return delay
	}
	return max(delay, time.Duration(step.policy.IntervalNs)-getAge(step.own[len(step.own)-1].seal.Scheduled.StartTimeNs, step.cluster.GetWallTime()))
}

func (step *scheduleStep) takeSnapshot() error {
	if err := checkSearchable(step.caller, slices.Concat(step.sourcePath[1:], step.targetPath)); err != nil {
		return err
	}
	source, nowNs := step.sourcePath[0], step.cluster.GetWallTime()
	mark := &pb.ScheduledSnapshot{Source: source.Id, StartTimeNs: nowNs, Order: nowNs, Name: formatScheduledName(source, nowNs)}
	if len(step.own) > 0 {
		mark.Order = max(nowNs, step.own[len(step.own)-1].seal.Scheduled.Order+1)
	}
	// Copies are added afterwards, so that the outage of a copy site stops no snapshot.
	err := step.cluster.TakeSnapshot(SealOptions{
		Caller: step.caller, Source: source.Id, Mode: source.Mode, UID: source.Uid, GID: source.Gid, ACL: permission.FindACL(source, permission.AccessACLXattr),
		Directory: step.policy.SnapshotDirectory, Name: string(mark.Name), scheduled: mark, guard: computeGuard(step.caller, step.sourcePath, step.targetPath),
	})
	if err != nil {
		return fmt.Errorf("take a snapshot: %w", err)
	}
	return nil
}

// formatScheduledName appends the name of source to the time, so that several policies can share a directory.
func formatScheduledName(source *pb.Inode, timeNs int64) []byte {
	name := time.Unix(0, timeNs).UTC().AppendFormat(nil, scheduledTimeLayout)
	if len(source.Links) > 0 && len(name)+1+len(source.Links[0].Name) <= fragment.MaxNameLength {
		name = append(append(name, '-'), source.Links[0].Name...)
	}
	return name
}

// mayBeScheduled selects the entries whose seals can show that a policy has published them.
func mayBeScheduled(entry *pb.Entry) bool {
	_, err := time.Parse(scheduledTimeLayout, string(entry.Name[:min(len(entry.Name), len(scheduledTimeLayout))]))
	return fragment.IsSealedRoot(entry.Child) && err == nil
}

// advanceCopy works on one snapshot that is not complete, or else adds the missing copies of the newest. Several at once would
// share a slow link, and all be late.
func (step *scheduleStep) advanceCopy() (isCopying bool, err error) {
	if step.policy.CopySites == 0 || len(step.own) == 0 {
		return false, nil
	}
	remainingSites := getSiteMask(step.cluster)
	if step.policy.CopySites&remainingSites == 0 {
		return false, fmt.Errorf(`each copy site was removed, so repeat "roamfs protect" with another: %w`, syscall.EINVAL)
	}
	newer, copied := step.own[step.findNewestComplete()+1:], step.own[len(step.own)-1]
	if index := slices.IndexFunc(newer, func(snapshot *scheduledSnapshot) bool { return snapshot.isBeingCopied(remainingSites) }); index >= 0 {
		copied = newer[index]
	}
	err = step.addMissingCopies(copied, step.policy.CopySites&remainingSites&^copied.seal.CopySites)
	if !step.isComplete(copied) {
		_, advanceErr := AdvanceCopies(step.cluster, copied.root)
		if inspectErr := copied.inspectSeal(step.cluster); !step.isComplete(copied) {
			err = cmp.Or(err, advanceErr, inspectErr)
		}
	}
	if err != nil {
		return false, fmt.Errorf("copy %q: %w", copied.seal.Scheduled.Name, err)
	}
	return !step.isComplete(step.own[len(step.own)-1]), nil
}

// addMissingCopies adds the sites in the bit set siteMask, after a failure one by one, so that an unreachable one keeps no other from its copy.
// That skips the owner: as the only copy site, it would cause a copy at a site that the policy does not name.
func (step *scheduleStep) addMissingCopies(snapshot *scheduledSnapshot, siteMask uint32) (err error) {
	if siteMask == 0 || AddCopies(step.cluster, step.caller, snapshot.root, siteMask) == nil {
		return nil
	}
	for _, site := range fragment.ListSites(cmp.Or(siteMask&^(1<<snapshot.ownerSite), siteMask)) {
		err = cmp.Or(err, AddCopies(step.cluster, step.caller, snapshot.root, 1<<site))
	}
	return err
}
