package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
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
				far.callShard(&pb.Message{Fragment: directory, Body: &pb.Message_Read{Read: &pb.Read{ExtraBytes: 1 << 20}}})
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

func TestWarmFetchesTheExtrasThatExceedTheBudgetOfAConcurrentRead(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
		owner, far := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		directory, _ := owner.createPopulated("source")
		var files []uint64
		owner.runTask(func() {
			for _, name := range []string{"b", "c", "d"} {
				files = append(files, owner.createFragment(subject{directory, name}, syscall.S_IFREG))
				owner.saveFile(files[len(files)-1], true)
			}
		})
		callWarm := func(id uint64, warm *pb.Warm) *pb.Reply {
			return far.callShard(&pb.Message{Fragment: id, Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_Warm{Warm: warm}})
		}
		far.runTask(func() { callWarm(directory, &pb.Warm{MaxBytes: 1 << 20, MaxContent: 1}) })
		far.startTask(func() {
			far.callShard(&pb.Message{Fragment: files[0], Body: &pb.Message_Read{Read: &pb.Read{Content: true, Extras: files[1:], ExtraBytes: 1}}})
		})
		sim.runFor(longOneWayDelay)
		far.runTask(func() {
			reply := callWarm(files[2], &pb.Warm{MaxBytes: 1 << 20})
			if len(reply.Fragments) != 1 || reply.Fragments[0] != files[2] {
				sim.reportViolation("Warm returned %v, expected one file with its content", reply)
			}
		})
	})
}
