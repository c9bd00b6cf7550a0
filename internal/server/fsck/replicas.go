package fsck

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxClaimsPerInspection limits one call to reading 4 GiB on each replica.
const maxClaimsPerInspection = 256

// extentID names the replicas of an extent at one site, for one epoch.
type extentID struct {
	mount, sequence, epoch uint64
	site                   uint32
}

func getExtentID(extent *pb.Extent) extentID {
	return extentID{mount: extent.GetMount(), sequence: extent.GetSequence(), epoch: extent.GetEpoch(), site: extent.GetSite()}
}

// extentSuspect is an extent of a file that may lack a good replica.
type extentSuspect struct {
	file   uint64
	extent *pb.Extent
}

func (candidate extentSuspect) listKeys() []lookupKey { return []lookupKey{{fragment: candidate.file}} }

func (candidate extentSuspect) findDamage(current *reading) *finding {
	id := getExtentID(candidate.extent)
	isReferenced := slices.ContainsFunc(current.fragments[lookupKey{fragment: candidate.file}], func(stored siteRecord) bool {
		return isSealedTree(stored.record) || slices.ContainsFunc(stored.record.GetExtents(), func(extent *pb.Extent) bool { return getExtentID(extent) == id })
	})
	if counts := current.replicas[id]; isReferenced && !isHealthy(counts) {
		found := candidate.describeReplicas(counts, current.getSiteName(id.site))
		if isCorrupt(counts) {
			found.kind = corrupt
		}
		return found
	}
	return nil
}

func (candidate extentSuspect) describeReplicas(counts *pb.FsckReplicaCounts, siteName string) *finding {
	return &finding{
		kind: underReplicated, fragment: candidate.file,
		subject: fmt.Sprintf("extent %x.%d of %s at %s", candidate.extent.Mount, candidate.extent.Sequence, fragment.Format(candidate.file), siteName),
		detail:  fmt.Sprintf("has %d good, %d missing, %d corrupt and %d unreachable replicas", counts.Durable, counts.Missing, counts.Corrupt, counts.Unknown),
	}
}

func isCorrupt(counts *pb.FsckReplicaCounts) bool {
	return counts.Corrupt > 0 || counts.Durable+counts.Unknown == 0
}

func isHealthy(counts *pb.FsckReplicaCounts) bool {
	return counts.GetMissing()+counts.GetCorrupt()+counts.GetUnknown() == 0
}

// checkExtents reports a failed checksum at once: no race explains it, and the node repairs the
// replica before a recheck could see it.
func (audit *audit) checkExtents(ctx context.Context, extents []extentSuspect) {
	replicas := audit.countReplicas(ctx, extents)
	for _, candidate := range extents {
		switch counts := replicas[getExtentID(candidate.extent)]; {
		case counts.GetCorrupt() > 0:
			found := candidate.describeReplicas(counts, audit.client.GetSiteName(candidate.extent.Site))
			found.kind = corrupt
			audit.addFinding(found)
		case !isHealthy(counts):
			audit.mutex.Lock()
			audit.suspects = append(audit.suspects, candidate)
			audit.mutex.Unlock()
		}
	}
}

// countReplicas omits the extents of unreachable sites.
func (audit *audit) countReplicas(ctx context.Context, extents []extentSuspect) map[extentID]*pb.FsckReplicaCounts {
	claimsBySite := map[uint32][]*pb.ExtentClaim{}
	for _, candidate := range extents {
		site := candidate.extent.GetSite()
		claimsBySite[site] = append(claimsBySite[site], &pb.ExtentClaim{Extent: candidate.extent, File: candidate.file})
	}
	var mutex sync.Mutex
	replicas := make(map[extentID]*pb.FsckReplicaCounts, len(extents))
	audit.runAtSites(func(siteIndex int, site uint32) {
		if !audit.sites[siteIndex].IsReachable {
			return
		}
		for claims := range slices.Chunk(claimsBySite[site], maxClaimsPerInspection) {
			inspect := &pb.FsckInspect{Claims: claims, Verify: !audit.options.SkipData}
			response, err := audit.client.Call(ctx, &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_InspectExtents{InspectExtents: inspect}})
			if err != nil {
				audit.addUnreachable(fmt.Sprintf("extents at %s: %v", audit.client.GetSiteName(site), err))
				return
			}
			mutex.Lock()
			for index, counts := range response.ReplicaCounts[:min(len(claims), len(response.ReplicaCounts))] {
				replicas[getExtentID(claims[index].Extent)] = counts
			}
			mutex.Unlock()
		}
	})
	return replicas
}

// compareReplicas makes every voter of shard read all its rows, and compares those that have applied
// the same log. The replicas of a busy shard rarely have.
func (audit *audit) compareReplicas(ctx context.Context, shard uint32) {
	audit.runAtSites(func(siteIndex int, site uint32) {
		status := audit.sites[siteIndex]
		if !status.IsReachable {
			return
		}
		voters := status.Map.Shards[shard].Voters
		index := audit.findDivergence(ctx, site, shard, voters)
		if index != 0 && clock.SleepFor(ctx, recheckDelays[1]) == nil && audit.findDivergence(ctx, site, shard, voters) == index {
			audit.addFinding(&finding{
				kind: corrupt, subject: fmt.Sprintf("shard %d at %s", shard, status.Name),
				detail: fmt.Sprintf("has replicas with different rows at log index %d: run \"roamfs fsck --repair\"", index),
			})
		}
	})
}

// readDigests has nil for a voter that does not answer.
func (audit *audit) readDigests(ctx context.Context, site, shard uint32, voters []uint32) []*pb.FsckDigest {
	digests := make([]*pb.FsckDigest, len(voters))
	var group sync.WaitGroup
	for index, voter := range voters {
		group.Go(func() {
			response, _ := audit.client.Call(ctx, &pb.AdminRequest{Site: site, Node: voter, Kind: &pb.AdminRequest_DigestShard{DigestShard: shard}})
			digests[index] = response.GetDigest()
		})
	}
	group.Wait()
	return digests
}

// findDivergence returns an applied index at which two voters have different rows, or 0. A voter
// that does not answer is already counted as under-replication.
func (audit *audit) findDivergence(ctx context.Context, site, shard uint32, voters []uint32) uint64 {
	digests := audit.readDigests(ctx, site, shard, voters)
	for index, digest := range digests {
		for _, other := range digests[:index] {
			if digest.GetAppliedIndex() == other.GetAppliedIndex() && digest.GetHash() != other.GetHash() {
				return digest.GetAppliedIndex()
			}
		}
	}
	return 0
}
