package shard

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// bytesPerEntry estimates the transfer of one directory entry.
	bytesPerEntry = 64
	// siblingsPerRoundTrip bounds the files that a pull examines, for each round trip that was paid.
	siblingsPerRoundTrip = 128
)

// countWriteRoundTrips returns what a remote mutation costs towards a pull. A write lease includes its
// commit. Removals, attributes and subdirectories count nothing: they need no file data, so loans serve them.
func countWriteRoundTrips(mutation *pb.Mutation) int {
	switch create, update := mutation.GetCreate(), mutation.GetUpdate(); {
	case create.GetAcquireWrite(), update.GetAcquireWrite() != nil:
		return 2
	case create != nil && create.Mode&syscall.S_IFMT != syscall.S_IFDIR, mutation.GetLink() != nil,
		mutation.GetRename() != nil && !fragment.IsDirectory(mutation.GetRename().GetSource().GetChild()),
		update.GetCommitWrite().GetChange() != nil && !update.GetCommitWrite().GetRelease():
		return 1
	}
	return 0
}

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

// followWrite is called after mutation of the fragment id has been executed, and hands its directory to a
// remote writer once that is cheaper than serving it. See journal/placement.md.
func (placer *placer) followWrite(id uint64, mutation *pb.Mutation, result *state.Result) {
	// The end of a write lease can come seconds after its last write.
	commit := mutation.GetUpdate().GetCommitWrite()
	if result.Code != pb.Code_CODE_OK || !changesLeasedState(mutation) || commit != nil && commit.Change == nil {
		return
	}
	directory, peer, now := id, placer.peers.getPeer(mutation.Site), placer.env.Now()
	if !fragment.IsDirectory(id) {
		directory = getUsageDirectory(placer.view.GetHeader(id))
	}
	roundTripCount := 0
	if peer != nil {
		roundTripCount = countWriteRoundTrips(mutation)
	}
	placer.writes.RecordWrite(directory, mutation.Site, roundTripCount, now)
	if roundTripCount == 0 || directory == 0 || directory == fragment.RootID {
		return
	}
	if pull, isDue := placer.writes.DecidePull(directory, !placer.demand.IsUnusedByOthers(directory, peer.site, now), now); isDue {
		placer.pullFragments(peer, pull, slices.Concat([]uint64{directory, result.Created}, fragment.ListAffected(mutation)))
	}
}

// pullFragments moves members, of which the first is the written directory, and its other files, as far
// as the budget of pull allows. Those without extents go first, so that they wait for no copy.
func (placer *placer) pullFragments(peer *peer, pull placement.Pull, members []uint64) {
	directory, wallTime := members[0], placer.env.GetWallTime()
	if pull.IncludesSiblings {
		members = appendFiles(placer.view, members, directory, siblingsPerRoundTrip*pull.PaidCount)
	}
	var immediate, withExtents []*pb.ReleaseCandidate
	var movedBytes uint64
	budget, reason := pull.GetByteBudget(peer.roundTripTime), fmt.Sprintf("the site's writes in its directory had cost %d round trips", pull.PaidCount)
	for _, id := range members {
		inode := placer.view.GetInode(id)
		if inode == nil || getUsageDirectory(inode) != directory || inode.HoldSite != 0 || placer.moves[id] != nil || placer.backoff.isBackingOff(id) ||
			getLender(inode) != peer.site && !placement.IsPullable(inode.LastMove, wallTime) {
			continue
		}
		byteCount := countMovedBytes(inode, peer.site) + inode.EntryCount*bytesPerEntry
		if movedBytes+byteCount > budget {
			continue
		}
		movedBytes += byteCount
		_, reversalCount := placement.GetDwell(inode.LastMove, wallTime)
		if candidate := (&pb.ReleaseCandidate{Fragment: id, ReversalCount: reversalCount, Reason: reason}); len(inode.Slices) == 0 {
			immediate = append(immediate, candidate)
		} else {
			withExtents = append(withExtents, candidate)
		}
	}
	if placer.peers.checkSpace(peer.site, movedBytes) != nil {
		return
	}
	if moves := placer.handoffs.startMoves(peer, immediate); len(withExtents) > 0 {
		placer.scheduler.Go(func() {
			if placer.handoffs.waitForMoves(moves) == nil {
				placer.handoffs.startMoves(peer, withExtents)
			}
		})
	}
}

// appendFiles appends to ids the files of directory that this shard owns, among its first maxCount children here.
func appendFiles(view state.View, ids []uint64, directory uint64, maxCount int) []uint64 {
	view.ScanChildren(&pb.ParentLink{Directory: directory}, func(entry *pb.Entry) bool {
		if !fragment.IsDirectory(entry.Child) {
			ids = append(ids, entry.Child)
		}
		maxCount--
		return maxCount > 0
	})
	return ids
}
