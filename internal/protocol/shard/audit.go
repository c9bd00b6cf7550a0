package shard

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// extentAuditor decides which extents the nodes may free.
type extentAuditor struct {
	*termContext
	moves         moveSet
	stagingCounts extentCounts
	peers         *peerSet
	rpc           *rpcClient
	locator       *locator
	stager        *extentStager
	compactor     *compactor
	scanner       *sliceScanner
	trash         *trashManager
	referenceScans
}

func newExtentAuditor(
	term *termContext, moves moveSet, stagingCounts extentCounts, peers *peerSet, rpc *rpcClient, locator *locator,
	stager *extentStager, compactor *compactor, trash *trashManager,
) *extentAuditor {
	return &extentAuditor{
		termContext: term, moves: moves, stagingCounts: stagingCounts, peers: peers, rpc: rpc, locator: locator,
		stager: stager, compactor: compactor, scanner: newSliceScanner(term), trash: trash, referenceScans: newReferenceScans(),
	}
}

func (auditor *extentAuditor) serveAudit(request *pb.Message) *pb.Reply {
	audit := request.GetAuditExtents()
	reply := &pb.Reply{Verdicts: make([]pb.ExtentVerdict, len(audit.Claims))}
	scans := auditor.scanner.scanClaimedFiles(audit) // It yields, so all headers are read afterwards.
	inodes := map[uint64]*pb.Inode{}
	for index, claim := range audit.Claims {
		if inodes[claim.File] == nil {
			inodes[claim.File] = auditor.view.GetHeader(claim.File)
			auditor.compactor.recordAudit(inodes[claim.File])
		}
		reply.Verdicts[index] = auditor.decideVerdict(inodes[claim.File], claim, audit.Site, scans[claim.File])
	}
	auditor.trash.keepForeignExtents(audit, inodes, reply.Verdicts)
	return reply
}

// decideVerdict decides what site does with an extent of the header inode, which is nil if it is not owned here.
// An extent is kept if a command may still make site its owner. A sealed root keeps what it has references
// to, whose claims have no fence. scan may be nil or outdated.
func (auditor *extentAuditor) decideVerdict(inode *pb.Inode, claim *pb.ExtentClaim, site uint32, scan *sliceScan) pb.ExtentVerdict {
	file, id := claim.File, fragment.GetExtentID(claim.Extent)
	switch {
	case inode == nil && auditor.locator.mayBeCreated(file):
		return pb.ExtentVerdict_EXTENT_VERDICT_KEEP
	case inode == nil && fragment.GetShard(file) == auditor.config.Shard && auditor.locator.locateFragment(file).Site == 0:
		return pb.ExtentVerdict_EXTENT_VERDICT_FREE
	case inode == nil:
		return pb.ExtentVerdict_EXTENT_VERDICT_UNKNOWN
	case auditor.moves[file] != nil || auditor.stagingCounts[id] > 0 || fragment.IsSealed(file) && claim.Fence == 0:
		return pb.ExtentVerdict_EXTENT_VERDICT_KEEP
	case inode.Writer != nil && inode.Writer.Fence == claim.Fence:
		return pb.ExtentVerdict_EXTENT_VERDICT_KEEP
	case !auditor.view.MayUseExtent(inode, id):
		return pb.ExtentVerdict_EXTENT_VERDICT_FREE
	case inode.OmittedSliceCount > 0:
		isNeeded := func(named uint32) bool { return named == site || auditor.peers.isRemoved(named) }
		if site == auditor.config.Site || !scan.isCurrent(inode) || slices.ContainsFunc(fragment.ListSites(scan.foreignSites[id]), isNeeded) {
			return pb.ExtentVerdict_EXTENT_VERDICT_KEEP
		}
		return pb.ExtentVerdict_EXTENT_VERDICT_CACHE
	}
	verdict := pb.ExtentVerdict_EXTENT_VERDICT_FREE
	for _, slice := range inode.Slices {
		if fragment.GetExtentID(slice.Extent) != id {
			continue
		}
		if slice.Extent.Site == site || auditor.peers.isRemoved(slice.Extent.Site) {
			return pb.ExtentVerdict_EXTENT_VERDICT_KEEP
		}
		verdict = pb.ExtentVerdict_EXTENT_VERDICT_CACHE
	}
	return verdict
}

func isReleased(verdict pb.ExtentVerdict) bool {
	return verdict == pb.ExtentVerdict_EXTENT_VERDICT_FREE || verdict == pb.ExtentVerdict_EXTENT_VERDICT_CACHE
}

// listVerdicts returns what reply, from the owner of routingFile, says about each of claims.
func listVerdicts(reply *pb.Reply, routingFile uint64, claims []*pb.ExtentClaim) []pb.ExtentVerdict {
	if reply.Code == pb.Code_CODE_OK && len(reply.Verdicts) == len(claims) {
		return reply.Verdicts
	}
	verdicts := make([]pb.ExtentVerdict, len(claims))
	for index, claim := range claims {
		if reply.Code == pb.Code_CODE_GONE && claim.GetFile() == routingFile {
			verdicts[index] = pb.ExtentVerdict_EXTENT_VERDICT_FREE
		}
	}
	return verdicts
}

// serveAuditRequest gives a node of this site the verdicts of the files' owners, except that an extent
// is kept while this shard's trash has it, and unless the holders of its references release it too.
func (auditor *extentAuditor) serveAuditRequest(request *pb.Message) *pb.Reply {
	reply := auditor.locator.serveRouted(request, auditor.serveAudit, auditor.locator.relayToOwner)
	if request.From.Site != auditor.config.Site || reply == nil {
		return reply
	}
	auditor.waitForLeaderLease()
	claims, ignoresTrash := request.GetAuditExtents().GetClaims(), request.GetAuditExtents().GetIgnoresTrash()
	verdicts := listVerdicts(reply, request.Fragment, claims)
	if !ignoresTrash {
		auditor.trash.keepLocalExtents(claims, verdicts)
	}
	if request.From.Node == 0 { // Another shard asks about its references.
		auditor.keepCapturedExtents(claims, verdicts)
		return &pb.Reply{Verdicts: verdicts}
	}
	auditor.applyHolderVerdicts(request, verdicts, func(references []*pb.Reference) []pb.ExtentVerdict {
		return auditor.askHolders(references, ignoresTrash)
	})
	auditor.keepCapturedExtents(claims, verdicts)
	return &pb.Reply{Verdicts: verdicts}
}

// auditReferences returns the verdict of each holder, and removes the references that it releases.
func (auditor *extentAuditor) auditReferences(references []*pb.Reference) []pb.ExtentVerdict {
	return auditor.askHolders(references, false)
}

// askHolders is auditReferences with AuditExtents.ignores_trash, with which it removes nothing.
func (auditor *extentAuditor) askHolders(references []*pb.Reference, ignoresTrash bool) []pb.ExtentVerdict {
	verdicts, indicesByHolder := make([]pb.ExtentVerdict, len(references)), map[uint64][]int{}
	for index, reference := range references {
		indicesByHolder[reference.Holder] = append(indicesByHolder[reference.Holder], index)
	}
	holders, change := slices.Sorted(maps.Keys(indicesByHolder)), new(pb.ChangeReferences)
	auditor.scheduler.RunAll(len(holders), func(holderIndex int) {
		holder := holders[holderIndex]
		indices, audit := indicesByHolder[holder], &pb.AuditExtents{Site: auditor.config.Site, IgnoresTrash: ignoresTrash}
		for _, index := range indices {
			audit.Claims = append(audit.Claims, &pb.ExtentClaim{Extent: references[index].Extent, File: holder, Fence: references[index].Fence})
		}
		reply := auditor.rpc.callShard(auditor.getLocalAddress(holder), &pb.Message{
			Class: pb.Class_CLASS_MIGRATION, Fragment: holder, Body: &pb.Message_AuditExtents{AuditExtents: audit},
		})
		for position, verdict := range listVerdicts(reply, holder, audit.Claims) {
			if verdicts[indices[position]] = verdict; isReleased(verdict) {
				change.Removed = append(change.Removed, references[indices[position]])
			}
		}
	})
	if len(change.Removed) > 0 && !ignoresTrash {
		auditor.stager.changeReferences(change)
	}
	return verdicts
}
