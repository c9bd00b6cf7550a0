package shard

import (
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A reference lets a fragment other than the file that an extent was stored for keep this site's replicas.
// It is stored before the extent is staged, and staging voids the audits in progress, so each audit that
// can still free a replica sees it. See journal/sealed-trees.md.

func (leader *Leader) changeReferences(change *pb.ChangeReferences) {
	leader.proposeCommand(&pb.Command{Kind: &pb.Command_ChangeReferences{ChangeReferences: change}})
}

func makeReferenceClaims(references []*pb.Reference) []*pb.ExtentClaim {
	claims := make([]*pb.ExtentClaim, len(references))
	for index, reference := range references {
		claims[index] = &pb.ExtentClaim{Extent: reference.Extent, File: reference.Extent.ClaimFile}
	}
	return claims
}

func (leader *Leader) isValidReference(reference *pb.Reference) bool {
	extent := reference.GetExtent()
	return leader.isValidID(extent.GetClaimFile()) && extent.Length > 0 && extent.Length <= fragment.MaxExtentLength &&
		fragment.GetHome(reference.Holder) != 0 && fragment.GetShard(reference.Holder) < leader.config.ShardCount
}

func (leader *Leader) serveAddReferences(request *pb.Message, add *pb.AddReferences) *pb.Reply {
	references := add.GetReferences()
	switch {
	case len(references) > maxTreeBatchLength || slices.ContainsFunc(references, func(added *pb.Reference) bool { return !leader.isValidReference(added) }):
		return makeErrno(syscall.EINVAL)
	case leader.getPeer(add.GetSite()) != nil:
		return leader.callShard(leader.getPeerAddress(add.Site), makeTreeMessage(0, request.GetTreeRequest()))
	case add.GetSite() != leader.config.Site:
		return makeErrno(syscall.EINVAL)
	}
	if leader.changeReferences(&pb.ChangeReferences{Added: references, IsPending: add.IsDeferred}); add.IsDeferred {
		leader.startOnce(lockCopyPending, leader.copyPendingExtents)
		return new(pb.Reply)
	}
	claims := makeReferenceClaims(references)
	failure := leader.stageClaims(claims, pb.Class_CLASS_MIGRATION)
	// A remote mount's site needs the packs that it wrote only until this one has them.
	leader.suggestAudits(slices.DeleteFunc(slices.Clone(claims), func(claim *pb.ExtentClaim) bool {
		return claim.Extent.Site == leader.config.Site || !fragment.IsSealed(claim.File)
	}))
	return replyOrSuccess(failure)
}

// stageExtents makes extents durable at this site, for the files of claims.
func (leader *Leader) stageExtents(claims []*pb.ExtentClaim, class pb.Class) (failure *pb.Reply) {
	var own []*pb.ExtentClaim
	sharedByShard := map[uint32][]*pb.Reference{}
	for _, claim := range claims {
		if file := fragment.GetClaimFile(claim.GetExtent(), claim.GetFile()); file == claim.GetFile() {
			own = append(own, claim)
		} else {
			shard := fragment.GetShard(file)
			sharedByShard[shard] = append(sharedByShard[shard], &pb.Reference{Extent: claim.Extent, Holder: claim.File})
		}
	}
	if len(sharedByShard) == 0 {
		return leader.stageClaims(own, class)
	}
	shards := slices.Sorted(maps.Keys(sharedByShard))
	leader.scheduler.RunAll(len(shards), func(index int) {
		for references := range slices.Chunk(sharedByShard[shards[index]], maxTreeBatchLength) {
			add := &pb.TreeRequest_AddReferences{AddReferences: &pb.AddReferences{Site: leader.config.Site, References: references}}
			reply := leader.callShard(&pb.Address{Site: leader.config.Site, Shard: shards[index]}, makeTreeMessage(0, &pb.TreeRequest{Kind: add}))
			if reply.Code != pb.Code_CODE_OK {
				failure = reply
			}
		}
	})
	if failure != nil || len(own) == 0 {
		return failure
	}
	return leader.stageClaims(own, class)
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
// is kept unless the holders of its references release it too.
func (leader *Leader) serveAuditRequest(request *pb.Message) *pb.Reply {
	reply := leader.serveRouted(request, leader.serveAudit, leader.relayToOwner)
	if request.From.Node == 0 || reply == nil {
		return reply
	}
	leader.waitForLeaderLease()
	claims := request.GetAuditExtents().GetClaims()
	verdicts := listVerdicts(reply, request.Fragment, claims)
	var references []*pb.Reference
	var claimIndices []int
	for index, claim := range claims {
		if isReleased(verdicts[index]) {
			for _, reference := range leader.view.ListExtentReferences(claim.Extent) {
				references, claimIndices = append(references, reference), append(claimIndices, index)
			}
		}
	}
	for index, verdict := range leader.auditReferences(references) {
		if combined := &verdicts[claimIndices[index]]; !isReleased(verdict) {
			*combined = pb.ExtentVerdict_EXTENT_VERDICT_KEEP
		} else if *combined == pb.ExtentVerdict_EXTENT_VERDICT_FREE {
			*combined = verdict
		}
	}
	return &pb.Reply{Verdicts: verdicts}
}

// auditReferences returns the verdict of each holder, and removes the references that it releases.
func (leader *Leader) auditReferences(references []*pb.Reference) []pb.ExtentVerdict {
	verdicts, indicesByHolder := make([]pb.ExtentVerdict, len(references)), map[uint64][]int{}
	for index, reference := range references {
		indicesByHolder[reference.Holder] = append(indicesByHolder[reference.Holder], index)
	}
	holders, change := slices.Sorted(maps.Keys(indicesByHolder)), new(pb.ChangeReferences)
	leader.scheduler.RunAll(len(holders), func(holderIndex int) {
		holder := holders[holderIndex]
		indices, audit := indicesByHolder[holder], &pb.AuditExtents{Site: leader.config.Site}
		for _, index := range indices {
			audit.Claims = append(audit.Claims, &pb.ExtentClaim{Extent: references[index].Extent, File: holder})
		}
		reply := leader.callShard(leader.getLocalAddress(holder), &pb.Message{
			Class: pb.Class_CLASS_MIGRATION, Fragment: holder, Body: &pb.Message_AuditExtents{AuditExtents: audit},
		})
		for position, verdict := range listVerdicts(reply, holder, audit.Claims) {
			if verdicts[indices[position]] = verdict; isReleased(verdict) {
				change.Removed = append(change.Removed, references[indices[position]])
			}
		}
	})
	if len(change.Removed) > 0 {
		leader.changeReferences(change)
	}
	return verdicts
}

// announceDeletion lets all sites free the extents of a deleted holder now. The audits would find them within a day.
func (leader *Leader) announceDeletion(holder uint64) {
	message := makeTreeMessage(0, &pb.TreeRequest{Kind: &pb.TreeRequest_DropReferences{DropReferences: holder}})
	for _, site := range leader.listAllSites() {
		for shard := range leader.config.ShardCount {
			leader.scheduler.Go(func() { leader.callShard(&pb.Address{Site: site, Shard: shard}, message) })
		}
	}
}

func (leader *Leader) serveDropReferences(holder uint64) *pb.Reply {
	for {
		references := leader.view.ListHeldReferences(holder, maxTreeBatchLength)
		if len(references) == 0 {
			return new(pb.Reply)
		}
		leader.changeReferences(&pb.ChangeReferences{Removed: references})
	}
}

func (leader *Leader) listAllSites() []uint32 {
	sites := []uint32{leader.config.Site}
	for _, peer := range leader.peers {
		sites = append(sites, peer.site)
	}
	return sites
}
