package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const longOneWayDelay = 75 * time.Millisecond

// measureTask returns the simulated time that function takes as a task of mount.
func (mount *mount) measureTask(function func()) time.Duration {
	start := mount.sim.loop.GetElapsedTime()
	var end time.Duration
	mount.runTask(func() {
		function()
		end = mount.sim.loop.GetElapsedTime()
	})
	return end - start
}

func TestFirstChangeRecallsThePrefetchedFilesOfItsDirectory(t *testing.T) {
	for _, isUsed := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
			owner, far := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
			directory, first := owner.createPopulated("source")
			var second uint64
			owner.runTask(func() { second = owner.createFragment(subject{directory, "b"}, syscall.S_IFREG) })
			far.runTask(func() {
				far.callShard(&pb.Message{Fragment: directory, Body: &pb.Message_Read{Read: &pb.Read{BringsNeighbors: true}}})
				if isUsed {
					usage := &pb.Usage{Directory: directory, OwnerSite: 1, PassiveUses: 1}
					far.callShard(&pb.Message{Fragment: directory, Body: &pb.Message_Heartbeat{Heartbeat: &pb.Heartbeat{Usage: []*pb.Usage{usage}}}})
				}
			})
			sim.runFor(2 * time.Second)
			for _, file := range []uint64{first, second} {
				duration := owner.measureTask(func() { owner.setAttributes(file, &pb.SetAttributes{Mode: new(uint32(0o600))}) })
				if expectsRecall := file == first || isUsed; expectsRecall != (duration >= 2*longOneWayDelay) {
					sim.reportViolation("the change of %s took %v with isUsed %t", fragment.Format(file), duration, isUsed)
				}
			}
		})
	}
}

func TestSiteRegainsItsLeaseOnAChangedDirectoryWithoutAnotherRoundTrip(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
		owner, far := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		directory, _ := owner.createPopulated("source")
		far.runTask(func() { far.readFragment(directory, query{}) })
		owner.startTask(func() { owner.createFragment(subject{directory, "b"}, syscall.S_IFREG) })
		far.runTask(func() { far.readFragment(directory, query{isUncached: true}) })
		if duration := far.measureTask(func() { far.readFragment(directory, query{name: "b"}) }); duration >= 2*longOneWayDelay {
			sim.reportViolation("the lookup after the change took %v", duration)
		}
	})
}

func TestLoadFollowsAStalePointer(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 3, shardCount: 1, oneWayDelay: longOneWayDelay})
		owner, far := sim.startMount(1, largeCacheBytes), sim.startMount(3, largeCacheBytes)
		directory, file := owner.createPopulated("source")
		sim.network.isDropped = func(message *pb.Message) bool { return message.GetPullMoves() != nil }
		owner.runTask(func() { owner.moveFragments(2, file) })
		sim.runFor(time.Second)
		far.runTask(func() {
			load := &pb.Load{Fragments: []uint64{directory, file}, MaxContent: fragment.MaxInlineLength, MaxEntries: 10}
			reply := far.callShard(&pb.Message{Fragment: file, Body: &pb.Message_Load{Load: load}})
			if len(reply.Grants) != 2 || !reply.Grants[0].HasAllEntries || reply.Grants[1].OwnerSite != 2 {
				sim.reportViolation("the load returned %v, expected the listing, and the file from site 2", reply)
			}
		})
		sim.network.isDropped = nil
	})
}

func TestLoadsOfAPushedSubtreeTakeOneRoundTrip(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 4, oneWayDelay: longOneWayDelay})
		owner, far := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		path := []uint64{fragment.RootID}
		owner.runTask(func() {
			for range 4 {
				path = append(path, owner.createFragment(subject{path[len(path)-1], "a"}, syscall.S_IFDIR))
			}
		})
		sim.runFor(2 * time.Second)
		// Only the pushes can answer the loads of the subdirectories, which are already waiting.
		sim.network.isDropped = func(message *pb.Message) bool {
			return message.GetLoad() != nil && message.To.Site == 1 && message.GetLoad().Fragments[0] != path[1]
		}
		duration := far.measureTask(func() {
			far.scheduler.RunAll(len(path)-1, func(index int) {
				directory := path[index+1]
				load := &pb.Load{Fragments: []uint64{directory}, MaxEntries: 10, PushedBytes: 64 << 10}
				if reply := far.callShard(&pb.Message{Fragment: directory, Body: &pb.Message_Load{Load: load}}); len(reply.Grants) != 1 || !reply.Grants[0].HasAllEntries {
					sim.reportViolation("the load of %s returned %v, expected its listing", fragment.Format(directory), reply)
				}
			})
		})
		sim.network.isDropped = nil
		if duration >= 4*longOneWayDelay {
			sim.reportViolation("the loads of four levels took %v", duration)
		}
	})
}

func TestEqualLoadsShareOneRoundTripWithoutATaskEach(t *testing.T) {
	const loadCount = 100
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
		owner, far := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		_, file := owner.createPopulated("source")
		far.runTask(func() { far.readFragment(fragment.RootID, query{}) })
		sim.runFor(2 * time.Second)
		absent := fragment.NewID(1, 0, 1<<20, false)
		duration := far.measureTask(func() {
			far.scheduler.Go(func() {
				far.scheduler.Sleep(longOneWayDelay)
				if status := sim.getSite(2).groups[0].leader.leader.GetStatus(); status.RequestCount < loadCount || status.TaskCount > loadCount/2 {
					sim.reportViolation("%d requests wait in %d tasks, expected %d in few", status.RequestCount, status.TaskCount, loadCount)
				}
			})
			far.scheduler.RunAll(loadCount, func(int) {
				load := &pb.Load{Fragments: []uint64{file, absent}, MaxContent: fragment.MaxInlineLength}
				if reply := far.callShard(&pb.Message{Fragment: file, Body: &pb.Message_Load{Load: load}}); len(reply.Grants) != 1 {
					sim.reportViolation("the load returned %v, expected the grant of one file", reply)
				}
			})
		})
		if duration >= 4*longOneWayDelay {
			sim.reportViolation("%d loads took %v", loadCount, duration)
		}
	})
}
