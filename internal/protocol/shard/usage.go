package shard

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxUsageCount bounds the directories of one report.
	maxUsageCount = 4096
	// demandRecheckInterval is how often a lasting demand is checked for fragments that stayed behind.
	demandRecheckInterval = 2 * time.Second
)

func addSaturating(sum *uint32, value uint32) {
	*sum = uint32(min(uint64(*sum)+uint64(value), math.MaxUint32))
}

func (buffer usageBuffer) addUsage(site uint32, usage *pb.Usage) {
	if buffer[site] == nil {
		buffer[site] = map[uint64]*pb.Usage{}
	}
	sums := buffer[site]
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

func (buffer usageBuffer) takeReport(site uint32) []*pb.Usage {
	sums := buffer[site]
	delete(buffer, site)
	var report []*pb.Usage
	for _, directory := range slices.Sorted(maps.Keys(sums)) {
		report = append(report, sums[directory])
	}
	return report
}

// placer decides which fragments move: by their use, at the end of a loan, or by a command.
type placer struct {
	*termContext
	demand   *placement.Tracker
	writes   *placement.WriteTracker
	moves    moveSet
	peers    *peerSet
	resolver *intentResolver
	children *childFinder
	pins     *pinHolder
	backoff  *moveBackoff
	gatherer *extentGatherer
	handoffs *handoffManager

	usage usageBuffer
	// checkedParents has the directories that followDescendants has examined within demandRecheckInterval.
	checkedParents map[uint64]bool
	// demandLocks has the directories that followDemand is examining.
	demandLocks task.MutexMap[uint64]
	// decidingCreates counts, by directory, the creates that waitForPull has given a turn.
	decidingCreates counterMap
}

func newPlacer(
	term *termContext, demand *placement.Tracker, writes *placement.WriteTracker, moves moveSet, peers *peerSet,
	resolver *intentResolver, children *childFinder, pins *pinHolder, backoff *moveBackoff, gatherer *extentGatherer,
	handoffs *handoffManager,
) *placer {
	return &placer{
		termContext: term, demand: demand, writes: writes, moves: moves, peers: peers, resolver: resolver, children: children, pins: pins,
		backoff: backoff, gatherer: gatherer, handoffs: handoffs,
		usage: usageBuffer{}, checkedParents: map[uint64]bool{}, decidingCreates: counterMap{},
	}
}

func (placer *placer) receiveUsage(holder lease.Holder, report []*pb.Usage) {
	if holder.Mount == 0 {
		placer.observeUsage(holder.Site, report)
	} else {
		placer.receiveMountUsage(report)
	}
}

func (placer *placer) receiveMountUsage(report []*pb.Usage) {
	for _, usage := range report {
		placer.usage.addUsage(placer.config.Site, usage)
		if placer.peers.getPeer(usage.OwnerSite) != nil {
			placer.usage.addUsage(usage.OwnerSite, usage)
		}
	}
}

func (placer *placer) observeUsage(site uint32, report []*pb.Usage) {
	for _, usage := range report {
		if demand, isDue := placer.demand.Observe(site, usage, placer.env.Now()); isDue && site != placer.config.Site {
			placer.demandLocks.TryGo(placer.scheduler, demand.Directory, func() { placer.followDemand(demand) })
		} else if site != placer.config.Site && usage.DescendantUses > 0 {
			placer.followDescendants(usage.Directory, site)
		}
	}
}

// followDescendants moves a directory that site only walks through, once no other site owns anything below it.
func (placer *placer) followDescendants(directory uint64, site uint32) {
	dominance := placer.demand.GetDominance(directory, site)
	if dominance < placement.BaseDwell || directory == fragment.RootID || placer.checkedParents[directory] {
		return
	}
	inode := placer.view.GetInode(directory)
	history := placer.getHistory(inode, site)
	dwell, reversalCount := history.GetDwell()
	if inode.GetPinSites() != 1<<site || inode.HoldSite != 0 || dominance < dwell || history.GetAge() < dwell {
		return
	}
	placer.checkedParents[directory] = true
	placer.scheduler.Go(func() {
		defer delete(placer.checkedParents, directory)
		children, isComplete := placer.children.findChildren(placer.listShards(), &pb.FindChildren{Links: []*pb.ParentLink{{Directory: directory}}})
		if isComplete && len(children) == 0 {
			placer.handoffs.startMoves(placer.peers.getPeer(site), []*pb.ReleaseCandidate{{Fragment: directory, ReversalCount: reversalCount, Reason: "the site owns everything below it"}})
		}
		placer.scheduler.Sleep(demandRecheckInterval)
	})
}

// followDemand moves a directory and its files, as far as this shard owns them and their dwell
// times have passed, and only if all of those fit. The root stays, because every site depends on it.
func (placer *placer) followDemand(demand placement.Demand) {
	var candidates []*pb.ReleaseCandidate
	var byteCount uint64
	nextCheck := 2 * demand.Duration
	reason := fmt.Sprintf("the site dominated the use of its directory for %s", demand.Duration.Round(time.Second))
	for id := range placer.scanMembers(demand.Directory) {
		if len(candidates)+len(placer.moves) >= maxMoveCount {
			nextCheck = min(nextCheck, demand.Duration+demandRecheckInterval)
			break
		}
		if placer.moves[id] != nil || placer.backoff.isBackingOff(id) {
			nextCheck = min(nextCheck, demand.Duration+demandRecheckInterval)
			continue
		}
		inode := placer.view.GetInode(id)
		if inode == nil || inode.HoldSite != 0 {
			continue
		}
		history := placer.getHistory(inode, demand.Site)
		dwell, reversalCount := history.GetDwell()
		remaining := demand.ExtendDwell(dwell) - min(demand.Duration, history.GetAge())
		if remaining <= 0 {
			candidates = append(candidates, &pb.ReleaseCandidate{Fragment: id, ReversalCount: reversalCount, Reason: reason})
			byteCount += countMovedBytes(inode, demand.Site)
		}
		nextCheck = min(nextCheck, demand.Duration+max(remaining, demandRecheckInterval))
	}
	placer.demand.Postpone(demand.Directory, nextCheck)
	if failure := placer.peers.checkSpace(demand.Site, byteCount); failure != nil {
		for _, candidate := range candidates {
			placer.backoff.recordLackOfSpace(candidate.Fragment, failure)
		}
		return
	}
	for batch := range slices.Chunk(candidates, maxReleaseCount) {
		placer.handoffs.startMoves(placer.peers.getPeer(demand.Site), batch)
		placer.scheduler.Yield()
	}
}

// scanMembers iterates over directory, unless it is the root, and over its files in this shard. Other events
// are served between its steps.
func (placer *placer) scanMembers(directory uint64) iter.Seq[uint64] {
	return func(visit func(uint64) bool) {
		if directory != fragment.RootID && !visit(directory) {
			return
		}
		for last := (*pb.Entry)(nil); ; placer.scheduler.Yield() {
			children := placer.view.ListChildren(directory, last, scanBatchSize)
			for _, last = range children {
				if !fragment.IsDirectory(last.Child) && !visit(last.Child) {
					return
				}
			}
			if len(children) < scanBatchSize {
				return
			}
		}
	}
}

// moveToWriter hands a file to the site that has just written its first extents, which saves
// copying them. It reports whether the file has left.
func (placer *placer) moveToWriter(file uint64, site uint32) bool {
	inode, peer := placer.view.GetInode(file), placer.peers.getPeer(site)
	if inode == nil || peer == nil || inode.HoldSite != 0 || len(inode.Slices) > 0 {
		return false
	}
	history := placer.getHistory(inode, site)
	dwell, reversalCount := history.GetDwell()
	if history.GetAge() < dwell {
		return false
	}
	attempts := placer.handoffs.startMoves(peer, []*pb.ReleaseCandidate{{Fragment: file, ReversalCount: reversalCount, Reason: firstContentReason}})
	if len(attempts) == 0 || attempts[0].channel.site != site || !placer.handoffs.prioritizeMove(attempts[0]) {
		return false
	}
	for !attempts[0].isDone && placer.view.IsOwned(file) {
		placer.waitForChange(file, livenessPollInterval)
	}
	return !placer.view.IsOwned(file)
}

// moveOnAccess implements Config.MovesOnAccess after a read or a mutation.
func (placer *placer) moveOnAccess(request *pb.Message) {
	if placer.config.MovesOnAccess && request.From.Site != placer.config.Site && request.Fragment != fragment.RootID {
		placer.handoffs.startMoves(placer.peers.getPeer(request.From.Site), []*pb.ReleaseCandidate{{Fragment: request.Fragment, Reason: "the site accessed it"}})
	}
}

// usageBuffer sums the reports of this site's mounts for one heartbeat interval, by owner site and directory. The element
// for this site has all use: a mount still names the previous owner of a fragment that moved here under its lease.
type usageBuffer map[uint32]map[uint64]*pb.Usage

// observeLocalUsage counts what this site's mounts have reported since its last call.
func (placer *placer) observeLocalUsage() {
	placer.observeUsage(placer.config.Site, placer.takeUsageReport(placer.config.Site))
}

// takeUsageReport returns this site's use of the fragments of site since its last call.
func (placer *placer) takeUsageReport(site uint32) []*pb.Usage { return placer.usage.takeReport(site) }
