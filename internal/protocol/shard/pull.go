package shard

import (
	"bytes"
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
	// pullWindow is the release window of a pull without a grant. It covers a save: the directory, the
	// temporary file, and the files that it most likely replaces.
	pullWindow = 4
)

// countWriteRoundTrips returns what a remote mutation costs towards a pull. A write lease includes its
// commit. Removals, attributes and subdirectories count nothing: they need no file data.
func countWriteRoundTrips(mutation *pb.Mutation) int {
	switch create, update := mutation.GetCreate(), mutation.GetUpdate(); {
	case update.GetAcquireWrite().GetIsForPages():
		return 0
	case create.GetAcquireWrite(), update.GetAcquireWrite() != nil:
		return 2
	case create != nil && create.Mode&syscall.S_IFMT != syscall.S_IFDIR, mutation.GetLink() != nil, update.GetWriteThrough() != nil,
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
	if result.Code != pb.Code_CODE_OK || !changesLeasedState(mutation) || commit != nil && commit.Change == nil ||
		mutation.GetUpdate().GetAcquireWrite().GetIsForPages() {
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
		placer.pullFragments(peer, placer.selectPulled(peer, pull, mutation, directory, result.Created))
	}
}

// recallBeforePull is called before mutation of the fragment id is executed. If a pull will follow, it starts the recalls of
// that pull's first release, which then overlap those of the mutation. thaw must be called before the reply is made.
func (placer *placer) recallBeforePull(id uint64, mutation *pb.Mutation) (thaw func()) {
	peer, now := placer.peers.getPeer(mutation.Site), placer.env.Now()
	// A WriteThrough has yet to queue behind the reads that need a lease, which would wait for the thaw.
	if peer == nil || countWriteRoundTrips(mutation) == 0 || mutation.GetUpdate().GetWriteThrough() != nil {
		return func() {}
	}
	inode := placer.view.GetHeader(id)
	directory := getUsageDirectory(inode)
	pull, isDue := placer.writes.PredictPull(directory, peer.site, countWriteRoundTrips(mutation), !placer.demand.IsUnusedByOthers(directory, peer.site, now), now)
	if !isDue || directory == 0 || directory == fragment.RootID || inode.Writer != nil {
		return func() {}
	}
	var ids []uint64
	immediate := placer.selectPulled(peer, pull, mutation, directory, 0).immediate
	for _, candidate := range immediate[:min(len(immediate), pullWindow)] {
		ids = append(ids, candidate.Fragment)
	}
	return placer.handoffs.grantor.freezeForHandoff(ids, peer.site).thawFragments
}

// pulledFragments has the candidates of a pull. Those without extents go first, so that they wait for no copy.
type pulledFragments struct{ immediate, withExtents []*pb.ReleaseCandidate }

// selectPulled returns directory, created, the fragments of mutation and the other files of directory, as far as the
// budget of pull allows. created may be 0.
func (placer *placer) selectPulled(peer *peer, pull placement.Pull, mutation *pb.Mutation, directory, created uint64) (pulled pulledFragments) {
	members, wallTime := slices.Concat([]uint64{directory, created}, fragment.ListAffected(mutation)), placer.env.GetWallTime()
	if pull.IncludesSiblings {
		siblings := listFiles(placer.view, directory, siblingsPerRoundTrip*pull.PaidCount)
		members = appendChildren(members, sortBySimilarity(siblings, mutation.GetCreate().GetName()))
	}
	isVisited := map[uint64]bool{}
	var movedBytes uint64
	budget, reason := pull.GetByteBudget(peer.roundTripTime), fmt.Sprintf("the site's writes in its directory had cost %d round trips", pull.PaidCount)
	for _, id := range members {
		if isVisited[id] {
			continue
		}
		isVisited[id] = true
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
			pulled.immediate = append(pulled.immediate, candidate)
		} else {
			pulled.withExtents = append(pulled.withExtents, candidate)
		}
	}
	if placer.peers.checkSpace(peer.site, movedBytes) != nil {
		return pulledFragments{}
	}
	return pulled
}

func (placer *placer) pullFragments(peer *peer, pulled pulledFragments) {
	moves := placer.handoffs.startMoves(peer, pulled.immediate)
	for _, attempt := range moves {
		attempt.isPull = true
	}
	if len(pulled.withExtents) > 0 {
		placer.scheduler.Go(func() {
			if placer.handoffs.waitForMoves(moves) == nil {
				placer.handoffs.startMoves(peer, pulled.withExtents)
			}
		})
	}
}

// listFiles returns the entries of the files of directory that this shard owns, among its first maxCount children here.
func listFiles(view state.View, directory uint64, maxCount int) (files []*pb.Entry) {
	view.ScanChildren(&pb.ParentLink{Directory: directory}, func(entry *pb.Entry) bool {
		if !fragment.IsDirectory(entry.Child) {
			files = append(files, entry)
		}
		maxCount--
		return maxCount > 0
	})
	return files
}

func appendChildren(ids []uint64, entries []*pb.Entry) []uint64 {
	for _, entry := range entries {
		ids = append(ids, entry.Child)
	}
	return ids
}

// appendFiles appends to ids the files of listFiles.
func appendFiles(view state.View, ids []uint64, directory uint64, maxCount int) []uint64 {
	return appendChildren(ids, listFiles(view, directory, maxCount))
}

// sortBySimilarity puts those entries first whose names share the longest prefix with name, and returns entries.
// A temporary file is usually named after the file that it replaces.
func sortBySimilarity(entries []*pb.Entry, name []byte) []*pb.Entry {
	name = bytes.TrimLeft(name, ".")
	getPrefixLength := func(entry *pb.Entry) (length int) {
		for length < min(len(name), len(entry.Name)) && name[length] == entry.Name[length] {
			length++
		}
		return length
	}
	slices.SortStableFunc(entries, func(a, b *pb.Entry) int { return getPrefixLength(b) - getPrefixLength(a) })
	return entries
}
