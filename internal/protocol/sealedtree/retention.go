package sealedtree

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxRemovalsPerStep keeps a backlog of expired snapshots from delaying the next one.
const maxRemovalsPerStep = 16

// scheduledSnapshot is a sealed tree in a snapshot directory, as it was last inspected.
type scheduledSnapshot struct {
	root uint64
	// seal has no manifest. It is nil until an inspection has succeeded.
	seal                *pb.Seal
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
	snapshot.seal, snapshot.ownerSite, snapshot.uid, snapshot.gid = inode.Seal, ownerSite, inode.Uid, inode.Gid
	snapshot.seal.InlineManifest, snapshot.seal.ManifestExtents = nil, nil
	return nil
}

// isBeingCopied reports whether the tree has a copy that is not complete, and can become so.
func (snapshot *scheduledSnapshot) isBeingCopied(remainingSites uint32) bool {
	return snapshot.seal.CopySites&remainingSites&^snapshot.seal.CompleteSites != 0 && !state.LacksExtents(snapshot.seal, ^remainingSites)
}

// findOwnSnapshots sets step.own from the entries of the snapshot directory. It leaves out a tree whose owner has not answered yet.
// That can only make the recovery point older, and keep more snapshots.
func (step *scheduleStep) findOwnSnapshots(entries []*pb.Entry) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry *pb.Entry) bool {
		return !mayBeScheduled(entry) || fragment.GetShard(entry.Child) != fragment.GetShard(step.source) // A snapshot is in the shard of its source.
	})
	listed := make(map[uint64]*scheduledSnapshot, len(entries))
	var outdated []*scheduledSnapshot
	for _, entry := range entries {
		snapshot := cmp.Or(step.snapshots[entry.Child], &scheduledSnapshot{root: entry.Child})
		listed[entry.Child] = snapshot
		// The mark of a tree never changes, and a complete copy lasts as long as its site.
		if snapshot.seal == nil || step.isOwn(snapshot, entry.Name) && !step.isComplete(snapshot) {
			outdated = append(outdated, snapshot)
		}
	}
	_ = step.cluster.RunAll(len(outdated), maxConcurrentBatches, func(index int) error {
		_ = outdated[index].inspectSeal(step.cluster)
		return nil
	})
	step.snapshots, step.own = listed, nil
	for _, entry := range entries {
		if step.isOwn(listed[entry.Child], entry.Name) {
			step.own = append(step.own, listed[entry.Child])
		}
	}
	slices.SortFunc(step.own, func(a, b *scheduledSnapshot) int {
		return cmp.Or(cmp.Compare(a.seal.Scheduled.Order, b.seal.Scheduled.Order), cmp.Compare(a.root, b.root))
	})
}

// isOwn also compares the user, which the owner has set. Any mount can write a mark.
func (step *scheduleStep) isOwn(snapshot *scheduledSnapshot, name []byte) bool {
	mark := snapshot.seal.GetScheduled()
	return mark.GetSource() == step.source && bytes.Equal(mark.Name, name) && snapshot.seal.Uid == step.caller.Uid
}

func (step *scheduleStep) isComplete(snapshot *scheduledSnapshot) bool {
	return step.policy.CopySites == 0 || state.IsRedundant(snapshot.seal, snapshot.ownerSite, getSiteMask(step.cluster))
}

// findNewestComplete returns an index of step.own, or -1.
func (step *scheduleStep) findNewestComplete() int {
	for index, snapshot := range slices.Backward(step.own) {
		if step.isComplete(snapshot) {
			return index
		}
	}
	return -1
}

// removeExpired removes the snapshots that are older than the retention. It keeps as many of the newest as that has intervals,
// so neither an outage nor a wrong clock ends the history at once.
//
// A snapshot that precedes a complete one is not the newest complete one, and never will be. A later one is removed only on the
// condition that it has no copy, which its owner checks. So no other schedule can have seen it complete, and relied on it.
func (step *scheduleStep) removeExpired() error {
	keptCount, completeIndex := int(max(step.policy.RetentionNs/step.policy.IntervalNs, 1)), step.findNewestComplete()
	var indices []int
	for index, snapshot := range step.own[:max(len(step.own)-keptCount, 0)] {
		isExpired := getAge(snapshot.seal.Scheduled.StartTimeNs, step.cluster.GetWallTime()) >= time.Duration(step.policy.RetentionNs)
		if isExpired && (index < completeIndex || index > completeIndex && snapshot.seal.CopySites == 0) {
			indices = append(indices, index)
		}
	}
	// The newest are first, because those with a copy at an unreachable site, which cannot be removed, are the oldest.
	slices.Reverse(indices)
	for _, index := range indices[:min(len(indices), maxRemovalsPerStep)] {
		if err := step.removeSnapshot(step.own[index], index > completeIndex); err != nil {
			return fmt.Errorf("remove %q: %w", step.own[index].seal.Scheduled.Name, err)
		}
		step.status.SnapshotCount--
	}
	return nil
}

func (step *scheduleStep) removeSnapshot(snapshot *scheduledSnapshot, requiresNoCopy bool) error {
	claimant := step.caller.CloneVT()
	if claimant.Owned = nil; permission.HasOwnerRights(claimant, snapshot.uid, snapshot.gid) {
		claimant.Owned = []uint64{snapshot.root}
	}
	removal := &pb.Publish{Directory: step.policy.SnapshotDirectory, Name: snapshot.seal.Scheduled.Name, Replaced: snapshot.root, RequiresNoCopy: requiresNoCopy}
	if err := publishDraft(step.cluster, claimant, removal); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil // It was renamed, removed or copied meanwhile.
}
