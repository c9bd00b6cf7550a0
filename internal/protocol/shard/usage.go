package shard

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxUsageCount bounds the directories of one report.
	maxUsageCount = 4096
	// demandRecheckInterval is how often a lasting demand is checked for fragments that stayed behind.
	demandRecheckInterval = 2 * time.Second
)

// usageBuffer sums the reports of this site's mounts for one heartbeat interval, and has placement's other records.
type usageBuffer struct {
	// bySite has the sums by owner site and directory. The element for this site has all use: a
	// mount still names the previous owner of a fragment that moved here under its lease.
	bySite map[uint32]map[uint64]*pb.Usage
	// checkedParents has the directories that followDescendants has examined within demandRecheckInterval.
	checkedParents map[uint64]bool
	writes         *placement.WriteTracker
	// leaseCrossings has, by file, when its write lease was last taken from one site for another's stream of writes.
	leaseCrossings *simplelru.LRU[uint64, clock.Instant]
	// recallSeries is indexed by mount.
	recallSeries *simplelru.LRU[uint64, recallSeries]
}

func newUsageBuffer() usageBuffer {
	return usageBuffer{
		bySite: map[uint32]map[uint64]*pb.Usage{}, checkedParents: map[uint64]bool{},
		writes: placement.NewWriteTracker(), recallSeries: newLRU[uint64, recallSeries](maxRecentCount),
		leaseCrossings: newLRU[uint64, clock.Instant](maxRecentCount),
	}
}

func addSaturating(sum *uint32, value uint32) {
	*sum = uint32(min(uint64(*sum)+uint64(value), math.MaxUint32))
}

func (buffer *usageBuffer) addUsage(site uint32, usage *pb.Usage) {
	if buffer.bySite[site] == nil {
		buffer.bySite[site] = map[uint64]*pb.Usage{}
	}
	sums := buffer.bySite[site]
	if sums[usage.Directory] == nil {
		if len(sums) >= maxUsageCount {
			return
		}
		sums[usage.Directory] = &pb.Usage{Directory: usage.Directory}
	}
	sum := sums[usage.Directory]
	addSaturating(&sum.PassiveUses, usage.PassiveUses)
	addSaturating(&sum.WorkReads, usage.WorkReads)
	addSaturating(&sum.DescendantUses, usage.DescendantUses)
	addSaturating(&sum.Writes, usage.Writes)
}

func (buffer *usageBuffer) takeReport(site uint32) []*pb.Usage {
	sums := buffer.bySite[site]
	delete(buffer.bySite, site)
	var report []*pb.Usage
	for _, directory := range slices.Sorted(maps.Keys(sums)) {
		report = append(report, sums[directory])
	}
	return report
}

func (leader *Leader) receiveUsage(holder lease.Holder, report []*pb.Usage) {
	if holder.Mount == 0 {
		leader.observeUsage(holder.Site, report)
		return
	}
	for _, usage := range report {
		leader.usage.addUsage(leader.config.Site, usage)
		if leader.getPeer(usage.OwnerSite) != nil {
			leader.usage.addUsage(usage.OwnerSite, usage)
		}
	}
}

// reportUsage sends the heartbeats to the peers, with this site's use of their fragments.
func (leader *Leader) reportUsage() {
	leader.observeUsage(leader.config.Site, leader.usage.takeReport(leader.config.Site))
	for _, peer := range leader.peers {
		leader.sendHeartbeat(peer, leader.usage.takeReport(peer.site))
	}
	leader.startOnce(lockProbeSuspects, leader.probeSuspects)
}

func (leader *Leader) observeUsage(site uint32, report []*pb.Usage) {
	for _, usage := range report {
		if demand, isDue := leader.demand.Observe(site, usage, leader.env.Now()); isDue && site != leader.config.Site {
			leader.followDemand(demand)
		} else if site != leader.config.Site && usage.DescendantUses > 0 {
			leader.followDescendants(usage.Directory, site)
		}
	}
}

// followDescendants moves a directory that site only walks through, once no other site owns anything below it.
func (leader *Leader) followDescendants(directory uint64, site uint32) {
	dominance := leader.demand.GetDominance(directory, site)
	if dominance < placement.BaseDwell || directory == fragment.RootID || leader.usage.checkedParents[directory] {
		return
	}
	inode := leader.view.GetInode(directory)
	dwell, reversalCount := placement.GetDwell(inode.GetLastMove(), leader.env.GetWallTime())
	if inode.GetPinSites() != 1<<site || inode.HoldSite != 0 || dominance < dwell || leader.getTimeSinceMove(inode) < dwell {
		return
	}
	leader.usage.checkedParents[directory] = true
	leader.scheduler.Go(func() {
		defer delete(leader.usage.checkedParents, directory)
		children, isComplete := leader.findChildren(leader.listShards(), &pb.FindChildren{Links: []*pb.ParentLink{{Directory: directory}}})
		if isComplete && len(children) == 0 {
			leader.startMoves(leader.getPeer(site), []*pb.ReleaseCandidate{{Fragment: directory, ReversalCount: reversalCount, Reason: "the site owns everything below it"}})
		}
		leader.scheduler.Sleep(demandRecheckInterval)
	})
}

func (leader *Leader) getTimeSinceMove(inode *pb.Inode) time.Duration {
	return time.Duration(leader.env.GetWallTime() - inode.GetLastMove().GetTimeNs()).Abs()
}

// followDemand moves a directory and its files, as far as this shard owns them and their dwell
// times have passed, and only if all of those fit. The root stays, because every site depends on it.
func (leader *Leader) followDemand(demand placement.Demand) {
	var members []uint64
	if demand.Directory != fragment.RootID {
		members = append(members, demand.Directory)
	}
	members = leader.appendFiles(members, demand.Directory, math.MaxInt)
	var candidates []*pb.ReleaseCandidate
	var byteCount uint64
	wallTime, nextCheck := leader.env.GetWallTime(), 2*demand.Duration
	reason := fmt.Sprintf("the site dominated the use of its directory for %s", demand.Duration.Round(time.Second))
	for _, id := range members {
		if leader.moves[id] != nil || leader.isBackingOff(id) {
			nextCheck = min(nextCheck, demand.Duration+demandRecheckInterval)
			continue
		}
		inode := leader.view.GetInode(id)
		if inode == nil || inode.HoldSite != 0 {
			continue
		}
		dwell, reversalCount := placement.GetDwell(inode.LastMove, wallTime)
		remaining := demand.ExtendDwell(dwell) - min(demand.Duration, leader.getTimeSinceMove(inode))
		if remaining <= 0 {
			candidates = append(candidates, &pb.ReleaseCandidate{Fragment: id, ReversalCount: reversalCount, Reason: reason})
			byteCount += countMovedBytes(inode, demand.Site)
		}
		nextCheck = min(nextCheck, demand.Duration+max(remaining, demandRecheckInterval))
	}
	leader.demand.Postpone(demand.Directory, nextCheck)
	if failure := leader.checkSpace(demand.Site, byteCount); failure != nil {
		for _, candidate := range candidates {
			leader.recordLackOfSpace(candidate.Fragment, failure)
		}
		return
	}
	leader.startMoves(leader.getPeer(demand.Site), candidates)
}

// moveToWriter hands a file to the site that has just written its first extents, which saves
// copying them. It reports whether the file has left.
func (leader *Leader) moveToWriter(file uint64, site uint32) bool {
	inode, peer := leader.view.GetInode(file), leader.getPeer(site)
	if inode == nil || peer == nil || inode.HoldSite != 0 || len(inode.Slices) > 0 {
		return false
	}
	dwell, reversalCount := placement.GetDwell(inode.LastMove, leader.env.GetWallTime())
	if leader.getTimeSinceMove(inode) < dwell {
		return false
	}
	attempts := leader.startMoves(peer, []*pb.ReleaseCandidate{{Fragment: file, ReversalCount: reversalCount, Reason: "the site wrote its content"}})
	for len(attempts) > 0 && !attempts[0].isDone && leader.view.IsOwned(file) {
		leader.waitForChange(file, livenessPollInterval)
	}
	return !leader.view.IsOwned(file)
}

// moveOnAccess implements Config.MovesOnAccess for a request of a peer.
func (leader *Leader) moveOnAccess(request *pb.Message) {
	isAccess := request.GetRead() != nil || request.GetMutation() != nil
	if leader.config.MovesOnAccess && isAccess && request.Fragment != fragment.RootID {
		leader.startMoves(leader.getPeer(request.From.Site), []*pb.ReleaseCandidate{{Fragment: request.Fragment, Reason: "the site accessed it"}})
	}
}
