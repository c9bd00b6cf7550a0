package protosim

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/discard"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The invariants of the discard for lack of space:
//   - It takes only an entry that frees an extent which the full node has online and no named file uses, or rows that the node has.
//   - It takes no more than the lack needs, and nothing if the trash cannot end that.
//   - A discard of the whole trash frees exactly the extents that a selection can find, so the trash causes no ENOSPC.
//   - The counters of a shard equal the sums over its entries.

// discarderNode is the sender of a discarder's requests. The audits of extentModel come from node 1.
const discarderNode = 2

// discarder is a full node. It implements discard.Node.
type discarder struct {
	site      *site
	scheduler *task.Scheduler
	replies   map[uint64]*pb.Reply
	replied   task.Signal
	// onlineMask has bit N set if the node has the extents whose sequence is N modulo 4 on an online disk. shardMask has the shards with its rows.
	onlineMask, shardMask uint32
	// freeable has each extent that InspectExtents has found to be so.
	freeable map[fragment.ExtentID]*pb.Extent
}

func newDiscarder(site *site) *discarder {
	getTime := func() clock.Instant { return clock.Instant(site.sim.loop.GetElapsedTime()) }
	node := &discarder{site: site, scheduler: task.NewScheduler(getTime), replies: map[uint64]*pb.Reply{}}
	site.sim.trash.discarders[site.number] = node
	return node
}

func (node *discarder) receiveReply(message *pb.Message) {
	node.replies[message.RequestId] = message.GetReply()
	node.replied.Notify()
	node.scheduler.Run()
}

// callShard returns nil if no reply comes.
func (node *discarder) callShard(shard uint32, message *pb.Message) *pb.Reply {
	const timeout = 2 * time.Second
	sim, number := node.site.sim, node.site.number
	message.From, message.To = &pb.Address{Site: number, Node: discarderNode}, &pb.Address{Site: number, Shard: shard}
	message.RequestId, message.Class = sim.takeTick(), pb.Class_CLASS_DEMAND
	requestID := message.RequestId
	sim.network.sendMessage(number, message)
	sim.loop.Schedule(timeout, node.scheduler.Run)
	for deadline := node.scheduler.Now().Add(timeout); node.replies[requestID] == nil && node.scheduler.Now() < deadline; {
		node.scheduler.Wait(&node.replied, deadline)
	}
	return node.replies[requestID]
}

func (node *discarder) CallShards(requests []*pb.TrashRequest) []*pb.TrashReply {
	replies := make([]*pb.TrashReply, len(requests))
	node.scheduler.RunAll(len(requests), func(shard int) {
		if request := requests[shard]; request != nil {
			request.Site = node.site.number
			replies[shard] = node.callShard(uint32(shard), &pb.Message{Body: &pb.Message_Trash{Trash: request}}).GetTrash()
		}
	})
	return replies
}

func (node *discarder) HasReplica(shard uint32) bool { return node.shardMask&(1<<shard) != 0 }

func (node *discarder) isOnline(extent *pb.Extent) bool {
	return node.onlineMask&(1<<(extent.Sequence%4)) != 0
}

func (node *discarder) InspectExtents(extents []*pb.Extent) []discard.ExtentState {
	sim, states := node.site.sim, make([]discard.ExtentState, len(extents))
	node.scheduler.RunAll(len(extents), func(index int) {
		extent := extents[index]
		stored := sim.extents.getReplica(node.site.number, extent)
		if stored == nil || !node.isOnline(extent) {
			return
		}
		earlierUser, audit := node.findUser(extent), &pb.AuditExtents{Site: node.site.number, Claims: []*pb.ExtentClaim{stored.claim}, IgnoresTrash: true}
		reply := node.callShard(fragment.GetShard(stored.claim.File), &pb.Message{Fragment: stored.claim.File, Body: &pb.Message_AuditExtents{AuditExtents: audit}})
		isReleased := slices.Contains(reply.GetVerdicts(), pb.ExtentVerdict_EXTENT_VERDICT_FREE) || slices.Contains(reply.GetVerdicts(), pb.ExtentVerdict_EXTENT_VERDICT_CACHE)
		if states[index] = discard.ExtentKept; isReleased {
			states[index], node.freeable[fragment.GetExtentID(extent)] = discard.ExtentFreeable, extent
			if earlierUser != 0 && earlierUser == node.findUser(extent) {
				sim.reportViolation("useless discard: %v counts as freeable, and %s uses it", extent, fragment.Format(earlierUser))
			}
		}
	})
	return states
}

// findUser returns a file with a name that has extent at the node's site, or 0.
func (node *discarder) findUser(extent *pb.Extent) uint64 {
	sim := node.site.sim
	for _, id := range sim.model.ids {
		if owner := sim.findOwner(id); owner != 0 && !fragment.IsDirectory(id) {
			view := sim.getSite(owner).getGroup(id).view
			if inode := view.GetHeader(id); len(inode.GetLinks()) > 0 && slices.ContainsFunc(view.AddSlices(inode).Slices, func(slice *pb.Slice) bool {
				return slice.Extent.Site == node.site.number && fragment.GetExtentID(slice.Extent) == fragment.GetExtentID(extent)
			}) {
				return id
			}
		}
	}
	return 0
}

// runTask runs the simulation until function has returned.
func (node *discarder) runTask(function func()) {
	isDone := false
	node.startTask(func() { function(); isDone = true })
	node.site.sim.waitUntil("the discarder returns", 10*time.Minute, func() bool { return isDone })
}

func (node *discarder) startTask(function func()) {
	node.site.sim.loop.Schedule(0, func() {
		node.scheduler.Go(function)
		node.scheduler.Run()
	})
}

// selectEntries checks the selection for demand.
func (node *discarder) selectEntries(demand discard.Demand) discard.Selection {
	sim := node.site.sim
	node.freeable = map[fragment.ExtentID]*pb.Extent{}
	selection, byteCount := discard.NewSelector(sim.shardCount).Select(node, demand), uint64(0)
	for _, entry := range selection.Entries {
		if byteCount >= demand.ByteCount {
			sim.reportViolation("useless discard: %v exceeds %v", selection, demand)
		}
		byteCount += entry.ByteCount
		freesRows := demand.HasRows && node.HasReplica(entry.Shard)
		isUseless := func(extent *pb.Extent) bool {
			return !node.isOnline(extent) || !entry.IsHeld && node.freeable[fragment.GetExtentID(extent)] == nil
		}
		if len(entry.Extents) == 0 && !freesRows || slices.ContainsFunc(entry.Extents, isUseless) {
			sim.reportViolation("useless discard: %v frees nothing for %v", entry, demand)
		}
	}
	if len(selection.Entries) > 0 && byteCount < demand.ByteCount {
		sim.reportViolation("useless discard: %v cannot meet %v", selection, demand)
	}
	return selection
}

// discardRandomly lacks a random amount of space on a node of which any part may be offline.
func (node *discarder) discardRandomly(load *workload) {
	sim := node.site.sim
	node.onlineMask, node.shardMask = drawElement(sim, []uint32{0, 0b0011, 0b0110, 0b1111}), sim.random.Uint32()
	demand := drawElement(sim, []discard.Demand{{ByteCount: tokenLength, HasExtents: true}, {ByteCount: 200, HasRows: true}, {ByteCount: 100, HasExtents: true, HasRows: true}})
	demand.ByteCount *= drawElement(sim, []uint64{1, 1, 3, 1000})
	entries := node.selectEntries(demand).ListDueEntries(demand.ByteCount)
	node.CallShards(discard.BuildRequests(entries, sim.shardCount))
	for _, entry := range entries {
		sim.counts[entry.Class.String()]++
	}
	node.checkCounters()
	sim.loop.Schedule(sim.drawDuration(3*time.Second), func() {
		if !load.isStopped {
			node.startTask(func() { node.discardRandomly(load) })
		}
	})
}

func (node *discarder) checkCounters() {
	for _, group := range node.site.groups {
		var extentBytes, rowBytes uint64
		for _, entry := range group.view.ListTrashEntries(0, math.MaxInt) {
			extentBytes, rowBytes = extentBytes+entry.ExtentBytes-entry.SharedBytes, rowBytes+entry.RowBytes
		}
		if extentBytes != group.view.GetTrashBytes() || rowBytes != group.view.GetTrashRowBytes() {
			node.site.sim.reportViolation("shard %d counts %d and %d bytes in its trash, expected %d and %d", group.shard, group.view.GetTrashBytes(), group.view.GetTrashRowBytes(), extentBytes, rowBytes)
		}
	}
}

// listTrash returns the entries of the node's site, and the extents that the entries of all sites have there.
func (node *discarder) listTrash() (entries []discard.Entry, extents []*pb.Extent) {
	for _, site := range node.site.sim.sites {
		for _, group := range site.groups {
			for _, entry := range group.view.ListTrashEntries(0, math.MaxInt) {
				if site == node.site {
					entries = append(entries, discard.Entry{Shard: group.shard, Number: entry.Key.Number, Class: pb.DiscardClass_DISCARD_CLASS_WITHOUT_CONTENT})
				}
				extents = append(extents, slices.DeleteFunc(group.view.ListTrashExtents(entry), func(extent *pb.Extent) bool { return extent.Site != node.site.number })...)
			}
		}
	}
	return entries, extents
}

// estimateFreeable returns those of extents that the audits find freeable, and checks that a selection finds them all.
func (node *discarder) estimateFreeable(extents []*pb.Extent) map[fragment.ExtentID]*pb.Extent {
	node.onlineMask, node.freeable = math.MaxUint32, map[fragment.ExtentID]*pb.Extent{}
	node.runTask(func() { node.InspectExtents(extents) })
	freeable, demand := maps.Clone(node.freeable), discard.Demand{HasExtents: true}
	for _, extent := range freeable {
		demand.ByteCount += uint64(extent.Length)
	}
	node.runTask(func() {
		if len(node.selectEntries(demand).Entries) == 0 && demand.ByteCount > 0 {
			node.site.sim.reportViolation("ENOSPC with a trash: site %d finds no entries for %v", node.site.number, demand)
		}
		demand.ByteCount++
		node.selectEntries(demand)
	})
	return freeable
}

// checkCompleteDiscard empties the trash of an idle cluster, and compares what that frees with the estimates.
func (sim *simulation) checkCompleteDiscard() {
	entries, extents, expected := map[*site][]discard.Entry{}, map[*site][]*pb.Extent{}, map[*site]map[fragment.ExtentID]*pb.Extent{}
	for _, site := range sim.sites {
		entries[site], extents[site] = sim.trash.discarders[site.number].listTrash()
		expected[site] = sim.trash.discarders[site.number].estimateFreeable(extents[site])
		// The compaction of a file that uses an extent can free that too.
		extents[site] = slices.DeleteFunc(extents[site], func(extent *pb.Extent) bool { return sim.trash.discarders[site.number].findUser(extent) != 0 })
	}
	for _, site := range sim.sites {
		node := sim.trash.discarders[site.number]
		node.runTask(func() { node.CallShards(discard.BuildRequests(entries[site], sim.shardCount)) })
	}
	sim.runFor(fragment.OrphanTimeout) // Orphans can have waited for these entries.
	for _, site := range sim.sites {
		for _, extent := range extents[site] {
			if stored := sim.extents.getReplica(site.number, extent); stored != nil {
				sim.extents.startAudit(site.number, []*pb.ExtentClaim{stored.claim})
			}
		}
	}
	sim.runFor(fragment.RefusalTimeout)
	for _, site := range sim.sites {
		for _, extent := range extents[site] {
			if isFreed := sim.extents.getReplica(site.number, extent) == nil; isFreed != (expected[site][fragment.GetExtentID(extent)] != nil) {
				sim.reportViolation("wrong estimate: the discard of all trash has freed %v: %t", extent, isFreed)
			} else if isFreed {
				sim.counts["extent freed as estimated"]++
			}
		}
	}
}

// checkTrashAnnouncements checks that each site knows of the trash of each other one.
func (sim *simulation) checkTrashAnnouncements() {
	for _, sender := range sim.sites {
		for _, receiver := range sim.sites {
			for shard, group := range sender.groups {
				if hasTrash := !group.view.IsTrashEmpty(); sender != receiver && receiver.groups[shard].view.HasPeerTrash(sender.number) != hasTrash {
					sim.reportViolation("site %d does not know that shard %d of site %d has trash: %t", receiver.number, shard, sender.number, hasTrash)
				}
			}
		}
	}
}

func runDiscards(sim *simulation, load *workload, selected profile) {
	load.addTrashOperations()
	for _, site := range sim.sites {
		node := newDiscarder(site)
		node.startTask(func() { node.discardRandomly(load) })
	}
	selected.run(sim, load)
	load.isStopped = true
	sim.waitForSettlement()
	for len(sim.mounts) > 0 {
		sim.mounts[0].crashProcess()
	}
	sim.runFor(fragment.MountTimeout + 2*fragment.OrphanTimeout)
	sim.checkTrashAnnouncements()
	for _, site := range sim.sites {
		sim.trash.discarders[site.number].checkCounters()
	}
	sim.checkCompleteDiscard()
	sim.checkTrashAnnouncements()
}

func TestRandomDiscards(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	runInParallel(t, max(8, *seedCount/10), func(index uint64) error {
		seed := *firstSeed + index
		selected := getProfile(seed)
		sim, err := runSimulation(seed, getTraceOutput(), func(sim *simulation) {
			defer func() {
				for _, node := range sim.trash.discarders {
					node.scheduler.Stop()
				}
			}()
			sim.enableTrash(100 * time.Hour)
			sim.runWorkload(profile{selected.name, selected.mayMoveOnAccess, func(sim *simulation, load *workload) { runDiscards(sim, load, selected) }})
			sim.checkTrashCounts()
		})
		if err != nil {
			return fmt.Errorf("-seed %d (%s): %w", seed, selected.name, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range sim.counts {
			counts[name] += count
		}
		return nil
	})
	for _, name := range append(slices.Sorted(maps.Keys(pb.DiscardClass_value)), "extent freed as estimated") {
		if t.Logf("%s: %d", name, counts[name]); counts[name] == 0 {
			t.Errorf("the runs have had no %s", name)
		}
	}
}

// The files are removed at site 2 while their extents are still at site 1.
func TestFullSiteDiscardsEntriesOfAnotherSite(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		user, file := started.mounts[0], started.sourceFile
		user.runTask(func() {
			user.writeFile(file, true, func(pending *buffer) *pb.Reply {
				user.addWrite(pending, write{minOffset: fragment.AttachedLength}, false)
				return nil
			})
		})
		sim.enableTrash(100 * time.Hour)
		node := newDiscarder(sim.getSite(1))
		defer node.scheduler.Stop()
		sim.getSite(2).stageError = errors.New("the test keeps the extent at site 1")
		user.runTask(func() { user.requestMove([]uint64{file}, 2, false) })
		sim.waitUntil("site 2 owns the file", time.Minute, func() bool { return sim.findOwner(file) == 2 })
		user.runTask(func() { user.removeEntry(subject{started.source, "a"}) })
		sim.getSite(2).stageError = nil
		sim.runFor(time.Minute)
		node.onlineMask = math.MaxUint32
		var entries []discard.Entry
		node.runTask(func() {
			entries = node.selectEntries(discard.Demand{ByteCount: 1, HasExtents: true}).ListDueEntries(1)
			node.CallShards(discard.BuildRequests(entries, sim.shardCount))
		})
		if len(entries) != 1 || entries[0].Site != 2 {
			sim.reportViolation("site 1 has selected %v, expected the entry of site 2", entries)
		}
		extent := entries[0].Extents[0]
		if sim.extents.getReplica(2, extent) != nil {
			sim.reportViolation("the extent of the removed file has followed it")
		}
		sim.extents.runSweeps()
		sim.waitUntil("site 1 has freed the extent", time.Minute, func() bool { return sim.extents.getReplica(1, extent) == nil })
	})
}
