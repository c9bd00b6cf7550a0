package sealedtree

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// CopyPollInterval is the pause between the steps of a schedule while its copy is in progress.
	CopyPollInterval = time.Second
	// scheduleRetryDelay is the least pause after a failure.
	scheduleRetryDelay = 5 * time.Second
	// maxStepDelay bounds for how long the status lacks a rename or the removal of a snapshot.
	maxStepDelay = time.Minute
	// lateIntervalCount allows each snapshot one interval for being taken and copied.
	lateIntervalCount = 2
	// smallTreeNodeCount is SealOptions.MaxNodeCount for a tree whose last snapshot was within it.
	smallTreeNodeCount = 1 << 14
)

// ErrUnprotected means that a directory has no policy, or no path.
var ErrUnprotected = errors.New("the directory is not protected")

// ScheduleCluster is the Cluster of a Schedule.
type ScheduleCluster interface {
	Cluster
	Now() clock.Instant
	// GetWallTime returns Unix nanoseconds.
	GetWallTime() int64
	// GetRemovedSites returns a bit set.
	GetRemovedSites() uint32
	// ReadDirectory returns the permissions and the link of id, which a path pin may supply, and with listsEntries its entries.
	ReadDirectory(id uint64, listsEntries bool) (*pb.Inode, []*pb.Entry, error)
	// TakeSnapshot calls Seal. It needs little memory if options has a MaxNodeCount.
	TakeSnapshot(options SealOptions) error
}

// Schedule carries out the pb.Protection of one directory. All its state that matters is in that policy and in the snapshots,
// so another process can take over at any time. Its invariants hold even if several run at once:
//   - It reports a snapshot as complete only if that omits no name and is durable: it survives the loss of any one site, or the policy names no copy site.
//   - It never removes the newest complete snapshot, nor the newest intact one without omissions that precedes the removal of a site.
//   - A snapshot admits no user whom the tree excluded while it was read, or has excluded at a later step.
//   - It removes only snapshots that this policy's user has published for this directory, and that still have their first name.
type Schedule struct {
	source uint64
	report func(*pb.ProtectionStatus)
	status *pb.ProtectionStatus
	// snapshots has the inspected sealed trees of the snapshot directory, by root.
	snapshots map[uint64]*scheduledSnapshot
	// newestRoot is that of the policy's newest snapshot, or 0.
	newestRoot uint64
	// snapshotErr is the result of the last attempt to take a snapshot. The next one does not start before nextAttempt.
	snapshotErr error
	nextAttempt clock.Instant
	retryDelay  time.Duration
	// mayHaveDisplaced is false once the tree's top directory is known to have none of the snapshots.
	mayHaveDisplaced bool
	copyProgress     copyProgress
}

// NewSchedule returns the schedule of the directory source, which has policy. report owns its argument.
func NewSchedule(source uint64, policy *pb.Protection, report func(*pb.ProtectionStatus)) *Schedule {
	return &Schedule{source: source, report: report, mayHaveDisplaced: true, status: &pb.ProtectionStatus{Directory: source, Protection: policy}}
}

// policyPaths lead from the source and from the snapshot directory up to the root. targetPath is nil if it is unreachable.
type policyPaths struct{ sourcePath, targetPath []*pb.Inode }

// scheduleStep has what one call of RunStep has read.
type scheduleStep struct {
	*Schedule
	cluster ScheduleCluster
	policy  *pb.Protection
	caller  *pb.Credentials
	policyPaths
	// targetErr is why targetPath is nil.
	targetErr error
	// own has the snapshots of the policy, oldest first.
	own []*scheduledSnapshot
	// inherited has those that another user's policy has published for the directory, if this one is root's. They are only restricted.
	inherited []*scheduledSnapshot
}

// RunStep takes a snapshot if one is due, advances a copy, and removes the expired snapshots. It returns the pause before the next call.
func (schedule *Schedule) RunStep(cluster ScheduleCluster) (delay time.Duration, err error) {
	step := &scheduleStep{Schedule: schedule, cluster: cluster}
	delay, err = step.advanceSnapshots()
	if err != nil {
		delay = max(delay, scheduleRetryDelay)
	}
	err = cmp.Or(err, schedule.snapshotErr, step.targetErr, explainOmissions(schedule.status.NewestSnapshot))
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
	guardErr := step.restrictSnapshots()
	if step.getSnapshotDelay() == 0 {
		startedAt := step.cluster.Now()
		step.snapshotErr = step.takeSnapshot()
		// A tree that takes longer than its interval occupies the nodes for at most half of the time.
		step.nextAttempt = step.cluster.Now().Add(max(step.cluster.Now().Sub(startedAt), step.advanceRetryDelay()))
		if err := step.readState(); err != nil {
			return 0, err
		}
		guardErr = step.restrictSnapshots()
	}
	if guardErr == nil {
		guardErr = step.returnDisplacedSnapshots()
	}
	isCopying, copyErr := step.advanceCopy()
	step.recordRecoveryPoint()
	if err := cmp.Or(copyErr, guardErr, step.removeExpired(), step.clearOldestRetained()); err != nil {
		return 0, err
	}
	if isCopying {
		return CopyPollInterval, nil
	}
	return min(step.getSnapshotDelay(), maxStepDelay), nil
}

// advanceRetryDelay doubles with each consecutive failure, because each attempt uses one of its shard's numbers for sealed trees.
func (step *scheduleStep) advanceRetryDelay() time.Duration {
	if step.snapshotErr == nil {
		step.retryDelay = 0
		return scheduleRetryDelay
	}
	step.retryDelay = max(min(2*step.retryDelay, time.Duration(step.policy.IntervalNs)/2, maxStepDelay), scheduleRetryDelay)
	return step.retryDelay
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
	var entries, displaced []*pb.Entry
	step.targetErr = nil
	switch step.targetPath, entries, err = readDirectoryPath(step.cluster, step.policy.SnapshotDirectory, true); {
	case errors.Is(err, syscall.ESTALE):
		step.own = nil
		step.recordRecoveryPoint()
		return fmt.Errorf(`the snapshot directory was removed, so repeat "roamfs protect" with another: %w`, syscall.ENOENT)
	case errors.Is(err, syscall.EHOSTUNREACH) && step.source != step.policy.SnapshotDirectory && step.cluster.IsFormatActive(format.Version5):
		step.targetErr = fmt.Errorf("new snapshots are in the tree until the snapshot directory can be read: %w", err)
	case err != nil:
		return fmt.Errorf("read the snapshot directory: %w", err)
	}
	if step.mayHaveDisplaced && step.source != step.policy.SnapshotDirectory {
		if _, displaced, err = step.cluster.ReadDirectory(step.source, true); err != nil {
			return fmt.Errorf("list the directory: %w", err)
		}
	}
	step.findOwnSnapshots(entries, displaced)
	step.recordRecoveryPoint()
	return nil
}

// recordRecoveryPoint keeps the earlier one while that is in an unreachable snapshot directory.
func (step *scheduleStep) recordRecoveryPoint() {
	status := step.status
	if step.targetPath != nil {
		status.SnapshotDirectoryPath = []byte(formatPath(step.targetPath))
	}
	if index := step.findNewest(step.isComplete); index >= 0 {
		mark := step.own[index].seal.Scheduled
		status.RecoverySnapshot, status.RecoveryPointNs = mark.Name, mark.StartTimeNs
		if step.own[index].directory == step.source {
			status.SnapshotDirectoryPath = status.Path
		}
	} else if step.targetErr == nil {
		status.RecoverySnapshot, status.RecoveryPointNs = nil, 0
	}
	if len(step.own) > 0 {
		step.newestRoot = step.own[len(step.own)-1].root
	}
	status.SnapshotCount, status.NewestSnapshot, status.PreLossSnapshots = uint32(len(step.own)), step.getNewestSeal().GetScheduled(), nil
	for _, snapshot := range step.listPreLossSnapshots() {
		status.PreLossSnapshots = append(status.PreLossSnapshots, snapshot.seal.Scheduled.Name)
	}
	step.reportStatus()
}

// getNewestSeal returns nil without a snapshot.
func (step *scheduleStep) getNewestSeal() *pb.Seal {
	if len(step.own) == 0 {
		return nil
	}
	return step.own[len(step.own)-1].seal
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
	source, newest, nowNs := step.sourcePath[0], step.getNewestSeal(), step.cluster.GetWallTime()
	name := time.Unix(0, nowNs).UTC().Format(fragment.ScheduledTimeLayout) + formatNameSuffix(source, step.targetPath == nil)
	mark := &pb.ScheduledSnapshot{Source: source.Id, StartTimeNs: nowNs, Order: max(nowNs, newest.GetScheduled().GetOrder()+1), Name: []byte(name)}
	// Copies are added afterwards, so that the outage of a copy site stops no snapshot.
	options := SealOptions{
		Caller: step.caller, Source: source.Id, Mode: source.Mode, UID: source.Uid, GID: source.Gid, ACL: permission.FindACL(source, permission.AccessACLXattr),
		Directory: step.policy.SnapshotDirectory, Name: name,
		scheduled: mark, guard: computeGuard(step.caller, source, step.sourcePath, step.targetPath), finishCapture: step.finishCapture,
	}
	if len(step.own) > 0 {
		options.previousSnapshot = step.own[len(step.own)-1].root
	}
	if step.targetPath == nil {
		options.Directory, mark.IsDisplaced, step.mayHaveDisplaced = source.Id, true, true
	}
	if step.cluster.IsFormatActive(format.Version5) {
		wasUnreachable := newest.GetScheduled().GetOmissionCauses()&(1<<pb.OmissionCause_OMISSION_CAUSE_UNREACHABLE) != 0
		options.omissions = &omissionPolicy{
			omitsUnreachable: wasUnreachable || step.snapshotErr != nil, lostExtents: map[storedExtent]bool{}, isPresumedScheduled: step.isPresumedScheduled,
		}
	}
	if newest.GetNodeCount() <= smallTreeNodeCount {
		options.MaxNodeCount = smallTreeNodeCount
	}
	err := step.cluster.TakeSnapshot(options)
	if options.MaxNodeCount != 0 && errors.Is(err, errTooManyNodes) {
		options.MaxNodeCount = 0
		err = step.cluster.TakeSnapshot(options)
	}
	if err != nil {
		return fmt.Errorf("take a snapshot: %w", err)
	}
	return nil
}

// finishCapture reads the paths and the removed sites again, because the capture may have seen what was saved after a change of either.
func (step *scheduleStep) finishCapture(top *pb.Inode, mark *pb.ScheduledSnapshot) (guard *pb.AccessGuard, err error) {
	if step.cluster.IsFormatActive(format.Version5) {
		mark.RemovedSites = new(step.cluster.GetRemovedSites())
	}
	var current policyPaths
	source, _, err := inspectFragment(step.cluster, step.source)
	if err == nil {
		current.sourcePath, err = readPath(step.cluster, source)
	}
	if err == nil && step.targetPath != nil {
		current.targetPath, _, err = readDirectoryPath(step.cluster, step.policy.SnapshotDirectory, false)
	}
	if err != nil {
		return nil, fmt.Errorf("read the paths again: %w", err)
	}
	return computeCaptureGuard(step.caller, top, step.policyPaths, current), checkSearchable(step.caller, current.sourcePath[1:])
}

// formatNameSuffix returns what follows the time in the name of a snapshot of source, so that several policies can share a directory.
// A displaced snapshot cannot choose another time if its name is in use there, so it also has the ID of source.
func formatNameSuffix(source *pb.Inode, isDisplaced bool) (suffix string) {
	if isDisplaced {
		suffix = fmt.Sprintf("-%x", source.Id)
	}
	if len(source.Links) > 0 && len(fragment.ScheduledTimeLayout)+1+len(source.Links[0].Name)+len(suffix) <= fragment.MaxNameLength {
		suffix = "-" + string(source.Links[0].Name) + suffix
	}
	return suffix
}

// isPresumedScheduled decides for an entry that fragment.MayBeScheduled selects, and whose owner does not answer. It accepts one that
// was seen with its mark, or has the shard and the name of a snapshot of this policy.
func (step *scheduleStep) isPresumedScheduled(entry *pb.Entry) bool {
	if snapshot := step.snapshots[entry.Child]; snapshot != nil && snapshot.seal != nil {
		return bytes.Equal(snapshot.seal.Scheduled.GetName(), entry.Name)
	}
	suffix := string(entry.Name[len(fragment.ScheduledTimeLayout):])
	return fragment.GetShard(entry.Child) == fragment.GetShard(step.source) &&
		(suffix == formatNameSuffix(step.sourcePath[0], false) || suffix == formatNameSuffix(step.sourcePath[0], true))
}
