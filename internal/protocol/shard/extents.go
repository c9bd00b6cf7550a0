package shard

import (
	"errors"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxGatherExtents is the number of extents that one AdoptExtents operation covers, at most 1 GiB.
const maxGatherExtents = 64

// extentCounts counts the tasks that have marked an extent.
type extentCounts map[fragment.ExtentID]int

// markExtents increments the counts of extents and returns the function that decrements them.
func (counts extentCounts) markExtents(extents ...*pb.Extent) (unmark func()) {
	for _, extent := range extents {
		counts[fragment.GetExtentID(extent)]++
	}
	return func() {
		for _, extent := range extents {
			id := fragment.GetExtentID(extent)
			if counts[id]--; counts[id] == 0 {
				delete(counts, id)
			}
		}
	}
}

// stageClaims makes extents durable at this site. Each claim must name the file that its extent was stored for.
func (leader *Leader) stageClaims(claims []*pb.ExtentClaim, class pb.Class) (failure *pb.Reply) {
	leader.awaitCallback(func(finish func()) {
		leader.env.StageExtents(claims, class, func(err error) {
			if errors.Is(err, syscall.ENOSPC) {
				failure = leader.makeNoSpace(leader.config.Site, "its nodes have refused an extent")
			} else if err != nil {
				failure = makeRefusal("copy extents to %s: %v", leader.formatSites(leader.config.Site), err)
			}
			finish()
		})
	})
	if failure != nil {
		leader.env.SuggestAudit(leader.config.Site, claims) // Those that were copied must not keep their space.
	}
	return failure
}

func (leader *Leader) serveStage(stage *pb.Stage) *pb.Reply {
	if failure := leader.checkSpace(leader.config.Site, 0); failure != nil {
		return failure
	}
	return replyOrSuccess(leader.stageExtents(stage.Claims, pb.Class_CLASS_MIGRATION))
}

// listUnattachedExtents returns the extents that site must stage before one of its files gets fileSlices:
// those of other sites in the attached prefix, and those that were stored for other files.
func listUnattachedExtents(fileSlices []*pb.Slice, site uint32) []*pb.Extent {
	return fragment.ListExtents(slices.DeleteFunc(slices.Clone(fileSlices), func(slice *pb.Slice) bool {
		return slice.Extent.ClaimFile == 0 && (slice.Extent.Site == site || slice.FileOffset >= fragment.AttachedLength)
	}))
}

// attachExtents brings a file and the extents that a remote writer commits to one site: it moves an
// idle file without extents to the writer, and otherwise copies the extents here and rewrites the
// commit. Call unmark after the commit.
func (leader *Leader) attachExtents(run *execution) (unmark func(), failure *pb.Reply) {
	index := slices.IndexFunc(run.operations, func(operation *pb.Operation) bool {
		return len(operation.GetCommitWrite().GetChange().GetSlices()) > 0
	})
	if index < 0 {
		return func() {}, nil
	}
	operation := run.operations[index]
	file, commit := operation.Fragment, operation.GetCommitWrite()
	detached := listUnattachedExtents(commit.Change.Slices, leader.config.Site)
	unmark = leader.stagingCounts.markExtents(detached...)
	if inode := leader.view.GetHeader(file); inode != nil && inode.Writer.GetFence() != commit.Fence {
		return unmark, nil // The commit fails, and its extents may be gone.
	}
	if len(detached) == 0 {
		return unmark, nil
	}
	if leader.moveToWriter(file, run.origin.Site) {
		return unmark, makeCode(pb.Code_CODE_NOT_OWNER)
	}
	claims := makeClaims(file, commit.Fence, detached)
	if failure := leader.stageExtents(claims, pb.Class_CLASS_DEMAND); failure != nil {
		return unmark, failure
	}
	commit = commit.CloneVT()
	state.RelocateExtents(file, commit.Change.Slices, detached, leader.config.Site)
	operation.Kind = &pb.Operation_CommitWrite{CommitWrite: commit}
	leader.suggestAudits(claims)
	return unmark, nil
}

// gatherExtents copies the extents that files left behind when they moved here, and returns expired loans.
func (leader *Leader) gatherExtents() {
	scanBatches(leader.view.ListGatherRequests, func(files []uint64) {
		for _, file := range files {
			if leader.isBackingOff(file) {
				continue
			}
			if inode := leader.view.GetInode(file); getLender(inode) != 0 {
				leader.returnIfDue(inode)
			} else {
				leader.keepFragment(file)
			}
		}
		leader.scheduler.Yield()
	})
}

// gatherFile makes this site the owner of all extents of an owned file.
func (leader *Leader) gatherFile(file uint64) (failure *pb.Reply) {
	defer leader.acquireLock(lockKey{lockGatherFile, file, 0})()
	inode := leader.view.GetInode(file)
	foreign := state.ListForeignExtents(inode.GetSlices(), leader.config.Site)
	if len(foreign) == 0 {
		return nil
	}
	if failure := leader.checkSpace(leader.config.Site, countForeignBytes(inode.Slices, leader.config.Site)); failure != nil {
		leader.recordLackOfSpace(file, failure)
		return failure
	}
	defer leader.stagingCounts.markExtents(foreign...)()
	for extents := range slices.Chunk(foreign, maxGatherExtents) {
		if site := extents[0].Site; leader.isUnreachable(site) {
			return makeRefusal("%s has extents of %s: %s", leader.formatSites(site), fragment.Format(file), leader.describeSilence(site))
		}
		if failure := leader.stageExtents(makeClaims(file, 0, extents), pb.Class_CLASS_MIGRATION); failure != nil {
			if leader.view.GetHeader(file).GetEpoch() != inode.Epoch {
				return nil // The file has left, and its next owner may have freed the extents.
			}
			leader.recordMoveFailure(file, failure)
			return failure
		}
		if failure := leader.adoptExtents(file, &pb.AdoptExtents{Extents: extents, Epoch: inode.Epoch}); failure != nil {
			return failure
		}
	}
	leader.moveFailures.Remove(file)
	return nil
}

// adoptExtents with no extents ends the request to gather those of file.
func (leader *Leader) adoptExtents(file uint64, adopt *pb.AdoptExtents) (failure *pb.Reply) {
	_, failure = leader.executeOwn(&pb.Operation{Fragment: file, Kind: &pb.Operation_AdoptExtents{AdoptExtents: adopt}})
	return failure
}

// mayBeCreated reports whether the holder of a directory's write lease can still create file here.
func (leader *Leader) mayBeCreated(file uint64) bool {
	return fragment.GetHome(file) == leader.config.Site && fragment.GetShard(file) == leader.config.Shard &&
		leader.view.GetPointer(file) == nil && leader.view.IsReserved(fragment.GetSequence(file))
}

func (leader *Leader) serveAudit(request *pb.Message) *pb.Reply {
	audit := request.GetAuditExtents()
	reply := &pb.Reply{Verdicts: make([]pb.ExtentVerdict, len(audit.Claims))}
	inodes := map[uint64]*pb.Inode{}
	for index, claim := range audit.Claims {
		if inodes[claim.File] == nil {
			inodes[claim.File] = leader.view.GetHeader(claim.File)
			leader.recordAudit(inodes[claim.File])
		}
		reply.Verdicts[index] = leader.decideVerdict(inodes[claim.File], claim, audit.Site)
	}
	return reply
}

// decideVerdict decides what site does with an extent of the header inode, which is nil if it is not owned here.
// An extent is kept if a command may still make site its owner. A sealed root keeps what it has references
// to, whose claims have no fence.
func (leader *Leader) decideVerdict(inode *pb.Inode, claim *pb.ExtentClaim, site uint32) pb.ExtentVerdict {
	file, id := claim.File, fragment.GetExtentID(claim.Extent)
	switch {
	case inode == nil && leader.mayBeCreated(file):
		return pb.ExtentVerdict_EXTENT_VERDICT_KEEP
	case inode == nil && fragment.GetShard(file) == leader.config.Shard && leader.locateFragment(file).Site == 0:
		return pb.ExtentVerdict_EXTENT_VERDICT_FREE
	case inode == nil:
		return pb.ExtentVerdict_EXTENT_VERDICT_UNKNOWN
	case leader.moves[file] != nil || leader.stagingCounts[id] > 0 || fragment.IsSealed(file) && claim.Fence == 0:
		return pb.ExtentVerdict_EXTENT_VERDICT_KEEP
	case inode.Writer != nil && inode.Writer.Fence == claim.Fence:
		leader.watchIdleHolders(inode)
		return pb.ExtentVerdict_EXTENT_VERDICT_KEEP
	case !leader.view.MayUseExtent(inode, id):
		return pb.ExtentVerdict_EXTENT_VERDICT_FREE
	}
	verdict := pb.ExtentVerdict_EXTENT_VERDICT_FREE
	for _, slice := range leader.view.AddSlices(inode).Slices {
		if fragment.GetExtentID(slice.Extent) != id {
			continue
		}
		if slice.Extent.Site == site || leader.isRemoved(slice.Extent.Site) {
			return pb.ExtentVerdict_EXTENT_VERDICT_KEEP
		}
		verdict = pb.ExtentVerdict_EXTENT_VERDICT_CACHE
	}
	return verdict
}
