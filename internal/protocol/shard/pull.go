package shard

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// bytesPerEntry estimates the transfer of one directory entry.
	bytesPerEntry = 64
	// pullWindow is the release window of a pull without a grant. It covers two saves that arrive together, each with its directory and its file.
	pullWindow = 4
	// maxPulledSiblingCount bounds the files that are examined for Pull.MovesSmallFiles.
	maxPulledSiblingCount = 64
	// A small file that has changed within maxJobFileAge before a farm's pull is taken for a part of that farm's job.
	maxJobFileAge = 10 * time.Minute
	// A site's creates in a directory take turns until they have cost maxDecidingPaidCount round trips
	// without a pull. A create waits for its turn and for the pull for at most maxPullWait.
	maxDecidingPaidCount = 64
	maxPullWait          = 500 * time.Millisecond
)

// getUsageDirectory returns the directory under which the use of inode is counted, or 0 for an unlinked file.
func getUsageDirectory(inode *pb.Inode) uint64 {
	if fragment.IsDirectory(inode.GetId()) {
		return inode.Id
	}
	if links := inode.GetLinks(); len(links) > 0 {
		return links[0].Directory
	}
	return 0
}

// describeWrite returns false if mutation of the owned fragment id is no demand for it. entryCount is that of a directory without the mutation.
func (placer *placer) describeWrite(id uint64, mutation *pb.Mutation, entryCount uint64) (write placement.Write, isDemand bool) {
	if !changesLeasedState(mutation) || !placement.IsDemand(mutation) {
		return write, false
	}
	write = placement.Write{Directory: id, Site: mutation.Site, Mount: mutation.Mount, IsFirstEntry: entryCount == 0}
	if !fragment.IsDirectory(id) {
		write.Directory, write.File = getUsageDirectory(placer.view.GetHeader(id)), id
	}
	switch create, update := mutation.GetCreate(), mutation.GetUpdate(); {
	case create != nil && create.Mode&syscall.S_IFMT != syscall.S_IFDIR:
		write.Kind = placement.KindCreate
	case write.File == 0:
		write.Kind = placement.KindEntry
	case update.GetAcquireWrite() != nil:
		write.Kind = placement.KindLease
	case update.GetCommitWrite() != nil, update.GetWriteThrough() != nil:
		write.Kind = placement.KindContent
	default:
		write.Kind = placement.KindAttributes
	}
	write.IsUsedByOthers = mutation.Site != placer.config.Site && !placer.demand.IsUnusedByOthers(write.Directory, mutation.Site, placer.env.Now())
	return write, write.Directory != 0
}

// followWrite is called after mutation of the fragment id has been executed, and hands its file or its directory to a
// remote writer once that is cheaper than serving it. See journal/placement.md.
func (placer *placer) followWrite(id uint64, mutation *pb.Mutation, result *state.Result) {
	if result.Code != pb.Code_CODE_OK {
		return
	}
	peer, otherEntryCount := placer.peers.getPeer(mutation.Site), uint64(0)
	if peer != nil {
		otherEntryCount = max(placer.view.GetHeader(id).GetEntryCount(), 1) - 1
	}
	write, isDemand := placer.describeWrite(id, mutation, otherEntryCount)
	if !isDemand {
		return
	}
	pull := placer.writes.RecordWrite(write, placer.env.Now())
	if peer == nil {
		return
	}
	if mutation.GetCreate().GetAcquireWrite() {
		write.File = result.Created
	}
	for _, attempt := range placer.handoffs.startMoves(peer, placer.selectPulled(peer, write, pull)) {
		if attempt.isPull = true; attempt.candidate.Fragment == write.Directory {
			placer.handoffs.prioritizeMove(attempt)
		}
	}
}

// waitForPull delays a remote site's create of a file in the directory id while that is about to move there. The create then runs
// at that site, as early as this one's reply would have arrived, and its file needs no handoff. Call finish after followWrite.
func (placer *placer) waitForPull(id uint64, mutation *pb.Mutation) (finish func()) {
	peer, deadline := placer.peers.getPeer(mutation.Site), placer.env.Now().Add(maxPullWait)
	// The release of the directory may be waiting for a buffered create.
	if create := mutation.GetCreate(); peer == nil || create == nil || create.File != 0 {
		return func() {}
	}
	for hasRecalled := false; placer.view.IsOwned(id) && placer.env.Now() < deadline; placer.waitForChange(id, deadline.Sub(placer.env.Now())) {
		if attempt := placer.moves[id]; attempt != nil && attempt.isPull && attempt.isStaged && attempt.channel.site == peer.site {
			continue
		}
		if !placer.mayDecidePull(id, mutation, peer) {
			break
		}
		if placer.decidingCreates[id] == 0 {
			unmark := placer.decidingCreates.markFragment(id)
			return func() {
				unmark()
				placer.changed.Notify(id)
			}
		}
		// The first create that waits begins the recalls of a farm's pull, which then overlap those of the create that has the turn.
		if !hasRecalled && !placer.handoffs.grantor.isFrozen(fragment.GetPathKey(id)) {
			hasRecalled = true
			pull := placement.Pull{MovesDirectory: true, MovesSmallFiles: true, PaidCount: 1}
			defer placer.recallPulled(peer, placement.Write{Directory: id}, pull)()
		}
	}
	return func() {}
}

// mayDecidePull reports whether mutation is the create of a file, and one of the next few may pull its directory id to peer.
func (placer *placer) mayDecidePull(id uint64, mutation *pb.Mutation, peer *peer) bool {
	directory := placer.view.GetHeader(id)
	write, isDemand := placer.describeWrite(id, mutation, directory.EntryCount)
	if !isDemand || write.Kind != placement.KindCreate || !placer.mayPull(directory, peer, 0) {
		return false
	}
	paidCount := placer.writes.PredictPull(write, placer.env.Now()).PaidCount
	return paidCount > 0 && paidCount <= maxDecidingPaidCount
}

// recallBeforePull is called before mutation of the fragment id is executed. If a pull will follow, it starts the recalls of
// that pull's release, which then overlap those of the mutation. thaw must be called before the reply is made.
func (placer *placer) recallBeforePull(id uint64, mutation *pb.Mutation) (thaw func()) {
	peer := placer.peers.getPeer(mutation.Site)
	// A WriteThrough has yet to queue behind the reads that need a lease, which would wait for the thaw.
	if peer == nil || mutation.GetUpdate().GetWriteThrough() != nil {
		return func() {}
	}
	inode := placer.view.GetHeader(id)
	write, isDemand := placer.describeWrite(id, mutation, inode.GetEntryCount())
	if !isDemand || inode.GetWriter() != nil {
		return func() {}
	}
	return placer.recallPulled(peer, write, placer.writes.PredictPull(write, placer.env.Now()))
}

// recallPulled starts the recalls that the first release of pull will need.
func (placer *placer) recallPulled(peer *peer, write placement.Write, pull placement.Pull) (thaw func()) {
	var ids []uint64
	for _, candidate := range placer.selectPulled(peer, write, pull) {
		if len(ids) < pullWindow && len(placer.view.GetInode(candidate.Fragment).Slices) == 0 {
			ids = append(ids, candidate.Fragment)
		}
	}
	return placer.handoffs.grantor.freezeForHandoff(ids, peer.site).thawFragments
}

// selectPulled returns the fragments of write that pull names, as far as its round trips have paid for their bytes.
// The root stays, and so do its files, which all sites share.
func (placer *placer) selectPulled(peer *peer, write placement.Write, pull placement.Pull) (candidates []*pb.ReleaseCandidate) {
	var ids []uint64
	if pull.MovesDirectory {
		ids = append(ids, write.Directory)
	}
	if pull.MovesFile && write.File != 0 {
		ids = append(ids, write.File)
	}
	if len(ids) == 0 || write.Directory == fragment.RootID {
		return nil
	}
	if pull.MovesSmallFiles {
		ids = append(ids, placer.listSmallFiles(peer, write)...)
	}
	budget := placement.GetStallBytes(time.Duration(pull.PaidCount)*peer.roundTripTime, placer.config.GetSendRate(peer.site))
	reason := fmt.Sprintf("the site's changes in its directory had cost %d round trips", pull.PaidCount)
	for _, id := range ids {
		inode := placer.view.GetInode(id)
		if !placer.mayPull(inode, peer, 0) {
			continue
		}
		byteCount := countTransferBytes(inode, peer.site)
		if byteCount <= budget && placer.peers.checkSpace(peer.site, byteCount) == nil {
			candidates = append(candidates, placer.getHistory(inode, peer.site).MakeCandidate(id, 0, reason))
		}
	}
	return candidates
}

// listSmallFiles returns the files that Pull.MovesSmallFiles adds to write, the last changed first. Those that belong to the job move
// even if the owner is watching them: a lookup of a remote log would hold the kernel's lock on the directory, and so stop all creates of its mount.
func (placer *placer) listSmallFiles(peer *peer, write placement.Write) (ids []uint64) {
	var files []*pb.Inode
	isLibrary := placer.demand.IsLibrary(write.Directory, placer.config.Site, peer.site, placer.env.Now())
	for _, entry := range placer.view.ListChildren(write.Directory, nil, maxPulledSiblingCount) {
		inode := placer.view.GetInode(entry.Child)
		if inode == nil || fragment.IsDirectory(inode.Id) || inode.Id == write.File || len(inode.Slices) > 0 {
			continue
		}
		belongsToJob := !isLibrary && time.Duration(placer.env.GetWallTime()-inode.CtimeNs) < maxJobFileAge
		if belongsToJob || placer.mayTakeOver(inode, peer, 0) {
			files = append(files, inode)
		}
	}
	slices.SortStableFunc(files, func(a, b *pb.Inode) int { return cmp.Compare(b.CtimeNs, a.CtimeNs) })
	for _, inode := range files {
		ids = append(ids, inode.Id)
	}
	return ids
}

// mayPull reports whether inode, which is nil unless it is owned, may start an automatic move to peer without a period of dominance.
// treeDepth is that of a takeover, or 0.
func (placer *placer) mayPull(inode *pb.Inode, peer *peer, treeDepth uint32) bool {
	if inode == nil || inode.Id == fragment.RootID || inode.HoldSite != 0 || inode.Seal != nil || state.IsOrphan(inode) {
		return false
	}
	if placer.moves[inode.Id] != nil || placer.backoff.isBackingOff(inode.Id) {
		return false
	}
	return getLender(inode) == peer.site || placer.getHistory(inode, peer.site).IsPullable(treeDepth)
}

// getHistory describes the moves of inode, which may be nil, to site. A new leader knows of no earlier write, which may cost one more move.
func (placer *placer) getHistory(inode *pb.Inode, site uint32) placement.History {
	history := placement.History{LastMove: inode.GetLastMove(), WallTimeNs: placer.env.GetWallTime()}
	if history.LastMove.GetSpeculation() != nil {
		history.IsSpeculative = !placer.writes.HasOtherWrite(getUsageDirectory(inode), site, placer.env.Now().Add(-history.GetAge()))
	}
	return history
}

// countTransferBytes estimates what crosses the link when inode moves to site.
func countTransferBytes(inode *pb.Inode, site uint32) uint64 {
	return countMovedBytes(inode, site) + inode.EntryCount*bytesPerEntry
}
