package sealedtree

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// copyStallTimeout is the time without progress after which a copy stops delaying that of a later snapshot.
const copyStallTimeout = 15 * time.Minute

// copyProgress describes the copy that a Schedule has last advanced.
type copyProgress struct {
	root, pendingBytes uint64
	changedAt          clock.Instant
	// comparedRoot is the latest snapshot whose missing bytes were compared with pendingBytes.
	comparedRoot uint64
}

// advanceCopy works on one snapshot that is not durable, or else adds the missing copies of the newest. Several at once would
// share a slow link, and all be late. It gives one up that does not fit, is blocked, or lacks more bytes than the newest would.
func (step *scheduleStep) advanceCopy() (isCopying bool, err error) {
	if step.policy.CopySites == 0 || len(step.own) == 0 {
		return false, nil
	}
	remainingSites := getSiteMask(step.cluster)
	if step.policy.CopySites&remainingSites == 0 {
		return false, fmt.Errorf(`each copy site was removed, so repeat "roamfs protect" with another: %w`, syscall.EINVAL)
	}
	newest := step.own[len(step.own)-1]
	copied := newest
	if pending := step.listPendingCopies(); len(pending) > 0 {
		copied = pending[len(pending)-1]
	}
	addErr, advanceErr := step.copySnapshot(copied)
	err = cmp.Or(addErr, advanceErr)
	switch {
	case step.isDurable(copied) || !step.cluster.IsFormatActive(format.Version5):
	case errors.Is(advanceErr, syscall.ENOSPC):
		for _, pending := range step.listPendingCopies() {
			_ = step.cancelCopies(pending) // The next step fails in the same way, and repeats it.
		}
	case copied == newest || advanceErr != nil:
	case step.isCopyBlocked(copied):
		copied, err = newest, cmp.Or(step.copySnapshot(newest))
	case step.lacksFewerBytes(newest):
		// The newest gets its references first, so the site keeps what it has received of both.
		if err = cmp.Or(step.copySnapshot(newest)); err == nil {
			err = step.cancelCopies(copied)
		} else {
			copied = newest
		}
	}
	if err != nil {
		return false, fmt.Errorf("copy %q: %w", copied.seal.Scheduled.Name, err)
	}
	return !step.isDurable(newest), nil
}

// listPendingCopies returns the snapshots after the newest durable one that are being copied, oldest first.
func (step *scheduleStep) listPendingCopies() []*scheduledSnapshot {
	remainingSites := getSiteMask(step.cluster)
	return slices.DeleteFunc(slices.Clone(step.own[step.findNewest(step.isDurable)+1:]), func(snapshot *scheduledSnapshot) bool {
		return !snapshot.isBeingCopied(remainingSites)
	})
}

// copySnapshot adds the copies that snapshot lacks, and records the progress of those that it has.
func (step *scheduleStep) copySnapshot(snapshot *scheduledSnapshot) (addErr, advanceErr error) {
	addErr = step.addMissingCopies(snapshot, step.policy.CopySites&getSiteMask(step.cluster)&^snapshot.seal.CopySites)
	if step.isDurable(snapshot) {
		return addErr, nil
	}
	pendingBytes, advanceErr := AdvanceCopies(step.cluster, snapshot.root)
	if progress := &step.copyProgress; advanceErr == nil && (progress.root != snapshot.root || progress.pendingBytes != pendingBytes) {
		progress.root, progress.pendingBytes, progress.changedAt = snapshot.root, pendingBytes, step.cluster.Now()
	}
	if inspectErr := snapshot.inspectSeal(step.cluster); !step.isDurable(snapshot) {
		return addErr, cmp.Or(advanceErr, inspectErr)
	}
	return addErr, nil
}

// addMissingCopies adds the sites in the bit set siteMask, after a failure one by one, so that an unreachable or full one keeps no other from its copy.
// That skips the owner: as the only copy site, it would cause a copy at a site that the policy does not name.
func (step *scheduleStep) addMissingCopies(snapshot *scheduledSnapshot, siteMask uint32) (err error) {
	if siteMask == 0 || addCopies(step.cluster, step.caller, snapshot.root, siteMask, true) == nil {
		return nil
	}
	for _, site := range fragment.ListSites(cmp.Or(siteMask&^(1<<snapshot.ownerSite), siteMask)) {
		err = cmp.Or(err, addCopies(step.cluster, step.caller, snapshot.root, 1<<site, true))
	}
	return err
}

// isCopyBlocked reports whether a site with extents of snapshot does not answer, or its copy has stalled.
func (step *scheduleStep) isCopyBlocked(snapshot *scheduledSnapshot) bool {
	var siteMask uint32
	for _, share := range snapshot.seal.Shares {
		siteMask |= 1 << share.Site
	}
	return step.cluster.Now().Sub(step.copyProgress.changedAt) > copyStallTimeout || findUnreachableSites(step.cluster, snapshot.root, siteMask) != 0
}

// lacksFewerBytes reports, once for each snapshot, whether its copies need a shorter transfer than the rest of the one in progress.
// So each change of the copied snapshot shortens the transfer, and one of them ends.
func (step *scheduleStep) lacksFewerBytes(snapshot *scheduledSnapshot) bool {
	if step.copyProgress.comparedRoot == snapshot.root {
		return false
	}
	step.copyProgress.comparedRoot = snapshot.root
	extents, err := loadExtents(step.cluster, step.caller, snapshot.root)
	if err != nil {
		return false
	}
	var sum uint64
	for _, site := range fragment.ListSites(step.policy.CopySites & getSiteMask(step.cluster)) {
		byteCount, err := countMissingBytes(step.cluster, extents, snapshot.root, site)
		if sum += byteCount; err != nil {
			return false
		}
	}
	return sum < step.copyProgress.pendingBytes
}

// cancelCopies replaces snapshot by a tree with the same name, mark and manifest, and without copies. The copy sites then free what they
// have received. The owner refuses if another copy has become complete meanwhile, so no schedule can have seen snapshot durable.
func (step *scheduleStep) cancelCopies(snapshot *scheduledSnapshot) error {
	extents, err := loadExtents(step.cluster, step.caller, snapshot.root)
	if err != nil {
		return err
	}
	inode, ownerSite, err := inspectRoot(step.cluster, snapshot.root)
	if err != nil || state.IsRedundant(inode.Seal, ownerSite, getSiteMask(step.cluster)) {
		return err
	}
	if inode.Seal.IsSquashed != step.caller.IsSquashed { // The replacement would be trusted more, or less.
		return syscall.EPERM
	}
	template := &pb.Inode{Mode: inode.Mode, Uid: inode.Uid, Gid: inode.Gid, Xattrs: inode.Xattrs, Seal: new(pb.Seal)}
	draft, _, err := createDraft(step.cluster, snapshot.root, &pb.TreeRequest{Credentials: step.caller, Kind: &pb.TreeRequest_CreateDraft{CreateDraft: template}})
	if err != nil {
		return err
	}
	defer step.cluster.HoldDraft(draft)()
	if err := addReferences(step.cluster, batchReferences(extents, draft, 0)); err != nil {
		return err
	}
	replacement := &pb.Publish{
		Directory: snapshot.directory, Name: inode.Seal.Scheduled.Name, Replaced: snapshot.root, Draft: draft, Seal: inode.Seal, IncompleteSites: ^inode.Seal.CompleteSites,
	}
	replacement.Seal.CopySites, replacement.Seal.CompleteSites = 0, 0
	if err := publishDraft(step.cluster, step.claimOwnership(snapshot), replacement); err != nil {
		return err
	}
	snapshot.root, snapshot.seal.CopySites, snapshot.seal.CompleteSites = draft, 0, 0
	return nil
}
