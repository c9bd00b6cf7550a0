package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestNameLeasedInAdvanceOutlastsTheFirstChange(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
		writer, reader := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		directory, _ := writer.createPopulated("asset")
		sim.runFor(3 * time.Second)
		var found view
		lookUpName := func() { found, _ = reader.readFragment(directory, query{name: "override", isWalk: true}) }
		reader.runTask(func() {
			lookUpName()
			read := &pb.Read{Name: []byte("override"), IsWalk: true, LeasesName: true}
			reader.callShard(&pb.Message{Fragment: directory, Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_Read{Read: read}})
		})
		sim.runFor(time.Second)
		writer.runTask(func() { writer.createFragment(subject{directory, "v2"}, syscall.S_IFREG) })
		if duration := reader.measureTask(lookUpName); duration > longOneWayDelay {
			sim.reportViolation("the failed lookup took %v, expected at most %v", duration, longOneWayDelay)
		}
		var created uint64
		writer.runTask(func() { created = writer.createFragment(subject{directory, "override"}, syscall.S_IFREG) })
		if reader.runTask(lookUpName); found.child != created {
			sim.reportViolation("the lookup found %d, expected %d", found.child, created)
		}
	})
}
