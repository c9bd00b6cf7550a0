package sealedtree

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxRemovalsPerStep keeps a backlog of expired snapshots from delaying the next one.
const maxRemovalsPerStep = 16

// scheduledSnapshot is a sealed tree in a snapshot directory, as it was last inspected.
type scheduledSnapshot struct {
	root, directory uint64
	// seal has no manifest. It is nil until an inspection has succeeded.
	seal *pb.Seal
	// top has the permissions that readers see.
	top                 *pb.Inode
	version             uint64
	ownerSite, uid, gid uint32
}

// inspectSeal fails with ESTALE if the tree has no name.
func (snapshot *scheduledSnapshot) inspectSeal(cluster Cluster) error {
	inode, ownerSite, err := inspectRoot(cluster, snapshot.root)
	if err != nil {
		return err
	}
	if state.IsOrphan(inode) {
		return syscall.ESTALE
	}
	tree, err := LoadInline(inode)
	if err != nil {
		return err
	}
	top, err := tree.decodeNode(snapshot.root)
	if err != nil {
		return err
	}
	snapshot.seal, snapshot.top, snapshot.version = inode.Seal, top.Inode, inode.Version
	snapshot.ownerSite, snapshot.uid, snapshot.gid = ownerSite, inode.Uid, inode.Gid
	snapshot.seal.InlineManifest, snapshot.seal.ManifestExtents = nil, nil
	return nil
}

// isBeingCopied reports whether the tree has a copy that is not complete, and can become so.
func (snapshot *scheduledSnapshot) isBeingCopied(remainingSites uint32) bool {
	return snapshot.seal.CopySites&remainingSites&^snapshot.seal.CompleteSites != 0 && !state.LacksExtents(snapshot.seal, ^remainingSites)
}

// findOwnSnapshots sets step.own from the entries of the snapshot directory, and those of the tree's top directory in displaced. It leaves
// out a tree whose owner has not answered yet. That can only make the recovery point older, and keep more snapshots.
func (step *scheduleStep) findOwnSnapshots(entries, displaced []*pb.Entry) {
	entries = slices.DeleteFunc(slices.Concat(entries, displaced), func(entry *pb.Entry) bool {
		return !fragment.MayBeScheduled(entry.Name, entry.Child) || fragment.GetShard(entry.Child) != fragment.GetShard(step.source) // A snapshot is in the shard of its source.
	})
	listed := make(map[uint64]*scheduledSnapshot, len(entries))
	isDisplaced := map[uint64]bool{}
	for _, entry := range displaced {
		if fragment.IsSealed(entry.Child) {
			isDisplaced[entry.Child] = true
		}
	}
	var outdated []*scheduledSnapshot
	for _, entry := range entries {
		if listed[entry.Child] != nil { // It has moved between the two listings.
			continue
		}
		snapshot := cmp.Or(step.snapshots[entry.Child], &scheduledSnapshot{root: entry.Child})
		listed[entry.Child], snapshot.directory = snapshot, step.policy.SnapshotDirectory
		if isDisplaced[entry.Child] {
			snapshot.directory = step.source
		}
		// The identity in the mark of a tree never changes, and a complete copy lasts as long as its site. A repair can supply lost extents.
		if snapshot.seal == nil || step.isOwn(snapshot, entry.Name) && (!step.isDurable(snapshot) || state.LacksExtents(snapshot.seal, step.cluster.GetRemovedSites())) {
			outdated = append(outdated, snapshot)
		}
	}
	_ = step.cluster.RunAll(len(outdated), maxConcurrentBatches, func(index int) error {
		_ = outdated[index].inspectSeal(step.cluster)
		return nil
	})
	step.snapshots, step.own, step.inherited = listed, nil, nil
	step.mayHaveDisplaced = false
	for _, entry := range entries {
		snapshot := listed[entry.Child]
		isOwn := step.isOwn(snapshot, entry.Name)
		if isOwn {
			step.own = append(step.own, snapshot)
		} else if step.caller.Uid == 0 && step.hasMarkOfSource(snapshot, entry.Name) {
			step.inherited = append(step.inherited, snapshot)
		}
		step.mayHaveDisplaced = step.mayHaveDisplaced || isDisplaced[entry.Child] && (isOwn || snapshot.seal == nil)
	}
	slices.SortFunc(step.own, func(a, b *scheduledSnapshot) int {
		return cmp.Or(cmp.Compare(a.seal.Scheduled.Order, b.seal.Scheduled.Order), cmp.Compare(a.root, b.root))
	})
	step.own = slices.Compact(step.own)
}

// isOwn also compares the user, which the owner has set. Any mount can write a mark.
func (step *scheduleStep) isOwn(snapshot *scheduledSnapshot, name []byte) bool {
	return step.hasMarkOfSource(snapshot, name) && snapshot.seal.Uid == step.caller.Uid &&
		(snapshot.seal.Scheduled.IsDisplaced || snapshot.directory == step.policy.SnapshotDirectory)
}

// hasMarkOfSource reports whether a policy of the directory has published snapshot as name.
func (step *scheduleStep) hasMarkOfSource(snapshot *scheduledSnapshot, name []byte) bool {
	mark := snapshot.seal.GetScheduled()
	return mark.GetSource() == step.source && bytes.Equal(mark.Name, name)
}

// isDurable reports whether snapshot survives the loss of any one site, or the policy does not ask for that.
func (step *scheduleStep) isDurable(snapshot *scheduledSnapshot) bool {
	return step.policy.CopySites == 0 || state.IsRedundant(snapshot.seal, snapshot.ownerSite, getSiteMask(step.cluster))
}

func (step *scheduleStep) isComplete(snapshot *scheduledSnapshot) bool {
	return step.isDurable(snapshot) && snapshot.seal.Scheduled.OmissionCauses == 0
}

// findNewest returns the index of the last of step.own that isSelected accepts, or -1.
func (step *scheduleStep) findNewest(isSelected func(*scheduledSnapshot) bool) int {
	for index, snapshot := range slices.Backward(step.own) {
		if isSelected(snapshot) {
			return index
		}
	}
	return -1
}

// retentionClass has what decides whether a snapshot makes an earlier one dispensable.
type retentionClass struct {
	gaps                           state.SnapshotGaps
	isDurable, isIntact            bool
	isBeingCopied, precedesRemoval bool
}

// verdict says whether an expired snapshot may be removed.
type verdict int

const (
	verdictKeep verdict = iota
	verdictRemoveIfUncopied
	verdictRemove
)

// judgeEarlier returns what a snapshot of class allows for an earlier one.
func (class retentionClass) judgeEarlier(earlier retentionClass) verdict {
	switch {
	case !class.gaps.IsWithin(earlier.gaps) || earlier.isIntact && !class.isIntact:
		return verdictKeep
	case class.isDurable || class.precedesRemoval && !earlier.isDurable && !earlier.isBeingCopied: // Neither will become durable.
		return verdictRemove
	}
	return verdictRemoveIfUncopied
}

// judgeSnapshots returns a verdict for each of step.own. Only a later snapshot that lacks nothing for a further reason makes one dispensable.
// So the newest complete one stays, the last one before each removal of a site, and the last one without each cause of omissions.
//
// A snapshot that precedes such a durable one is not the newest complete one, and never will be. Any other is removed only on the
// condition that it has no copy, which its owner checks. So no other schedule can have seen it complete, and relied on it.
func (step *scheduleStep) judgeSnapshots() []verdict {
	verdicts, removedSites, remainingSites := make([]verdict, len(step.own)), step.cluster.GetRemovedSites(), getSiteMask(step.cluster)
	var laterClasses []retentionClass
	for index, snapshot := range slices.Backward(step.own) {
		class := retentionClass{
			gaps: state.GetSnapshotGaps(snapshot.seal.Scheduled), isDurable: step.isDurable(snapshot), isIntact: !state.LacksExtents(snapshot.seal, removedSites),
			isBeingCopied: snapshot.isBeingCopied(remainingSites), precedesRemoval: state.PrecedesRemoval(snapshot.seal.Scheduled, removedSites),
		}
		for _, later := range laterClasses {
			verdicts[index] = max(verdicts[index], later.judgeEarlier(class))
		}
		if verdicts[index] == verdictRemoveIfUncopied && snapshot.seal.CopySites != 0 {
			verdicts[index] = verdictKeep
		}
		if !slices.Contains(laterClasses, class) {
			laterClasses = append(laterClasses, class)
		}
	}
	return verdicts
}

// listPreLossSnapshots returns those of step.own that do not expire because a site has been removed.
func (step *scheduleStep) listPreLossSnapshots() (snapshots []*scheduledSnapshot) {
	if !step.cluster.IsFormatActive(format.Version5) {
		return nil
	}
	for index, verdict := range step.judgeSnapshots() {
		if verdict == verdictKeep && state.MayPrecedeRemoval(step.own[index].seal.Scheduled, step.cluster.GetRemovedSites()) {
			snapshots = append(snapshots, step.own[index])
		}
	}
	return snapshots
}

// removeExpired removes the snapshots that are older than the retention. It keeps as many of the newest as that has intervals,
// so neither an outage nor a wrong clock ends the history at once.
func (step *scheduleStep) removeExpired() error {
	keptCount, verdicts := int(max(step.policy.RetentionNs/step.policy.IntervalNs, 1)), step.judgeSnapshots()
	var indices []int
	for index, snapshot := range step.own[:max(len(step.own)-keptCount, 0)] {
		isExpired := getAge(snapshot.seal.Scheduled.StartTimeNs, step.cluster.GetWallTime()) >= time.Duration(step.policy.RetentionNs)
		if isExpired && verdicts[index] != verdictKeep {
			indices = append(indices, index)
		}
	}
	// The newest are first, because those with a copy at an unreachable site, which cannot be removed, are the oldest.
	slices.Reverse(indices)
	for _, index := range indices[:min(len(indices), maxRemovalsPerStep)] {
		if err := step.removeSnapshot(step.own[index], verdicts[index] == verdictRemoveIfUncopied); err != nil {
			return fmt.Errorf("remove %q: %w", step.own[index].seal.Scheduled.Name, err)
		}
		step.status.SnapshotCount--
		step.own = slices.Delete(step.own, index, index+1) // The indices descend.
	}
	return nil
}

// clearOldestRetained stops quotas from counting what only a predecessor of the oldest snapshot had. They count nothing of root's policies.
func (step *scheduleStep) clearOldestRetained() error {
	if len(step.own) == 0 || step.caller.Uid == 0 || step.targetPath == nil {
		return nil
	}
	oldest := step.own[0]
	mark := oldest.seal.Scheduled
	if mark.RetainedBytes|mark.RetainedFileCount == 0 && !mark.IsLast {
		return nil
	}
	change := &pb.Operation{Fragment: oldest.root, Kind: &pb.Operation_ClearRetained{ClearRetained: true}}
	if _, err := step.cluster.Mutate(&pb.Mutation{Credentials: step.caller, Kind: &pb.Mutation_Update{Update: change}}); err != nil && !errors.Is(err, syscall.ESTALE) {
		return fmt.Errorf("update the usage of %q: %w", mark.Name, err)
	}
	mark.RetainedBytes, mark.RetainedFileCount, mark.IsLast = 0, 0, false
	return nil
}

// NeedsLastStep reports whether the schedule has a snapshot that quotas count.
func (schedule *Schedule) NeedsLastStep() bool {
	return schedule.newestRoot != 0 && state.GetProtectionCaller(schedule.status.Protection).Uid != 0
}

// RunLastStep follows the last RunStep. If no other schedule continues the series of snapshots, it makes quotas count all that the newest has.
func (schedule *Schedule) RunLastStep(cluster ScheduleCluster) error {
	if !schedule.NeedsLastStep() || !cluster.IsFormatActive(format.Version5) {
		return nil
	}
	ended := schedule.status.Protection
	caller := state.GetProtectionCaller(ended)
	source, _, err := inspectFragment(cluster, schedule.source)
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return err
	}
	if current := source.GetProtection(); current != nil && !state.IsOrphan(source) &&
		current.SnapshotDirectory == ended.SnapshotDirectory && state.GetProtectionCaller(current).Uid == caller.Uid {
		return nil
	}
	change := &pb.Operation{Fragment: schedule.newestRoot, Kind: &pb.Operation_RetainTree{RetainTree: true}}
	if _, err := cluster.Mutate(&pb.Mutation{Credentials: caller, Kind: &pb.Mutation_Update{Update: change}}); !errors.Is(err, syscall.ESTALE) {
		return err
	}
	return nil
}

// claimOwnership returns the credentials with which the policy's user changes the name of snapshot.
func (step *scheduleStep) claimOwnership(snapshot *scheduledSnapshot) *pb.Credentials {
	claimant := step.caller.CloneVT()
	if claimant.Owned = nil; permission.HasOwnerRights(claimant, snapshot.uid, snapshot.gid) {
		claimant.Owned = []uint64{snapshot.root}
	}
	return claimant
}

func (step *scheduleStep) removeSnapshot(snapshot *scheduledSnapshot, requiresNoCopy bool) error {
	removal := &pb.Publish{Directory: snapshot.directory, Name: snapshot.seal.Scheduled.Name, Replaced: snapshot.root, RequiresNoCopy: requiresNoCopy}
	if err := publishDraft(step.cluster, step.claimOwnership(snapshot), removal); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil // It was renamed, removed or copied meanwhile.
}
