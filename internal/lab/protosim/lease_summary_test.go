package protosim

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// startQuietReader returns two files of one shard, and a mount that has read the first long enough ago to have a summary.
func (sim *simulation) startQuietReader(readerSite uint32) (saver, reader *mount, readFile, otherFile uint64) {
	sim.startCluster(topology{siteCount: readerSite, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
	saver, reader = sim.startMount(1, largeCacheBytes), sim.startMount(readerSite, largeCacheBytes)
	_, readFile = saver.createPopulated("read")
	_, otherFile = saver.createPopulated("other")
	reader.runTask(func() { reader.readFragment(readFile, query{}) })
	sim.runFor(2 * time.Second)
	return saver, reader, readFile, otherFile
}

// requireSaveAfterExpiry saves file while reader, which has a lease on it, is isolated and its shard's leader fails.
// The simulation checks each read against the saved version.
func (sim *simulation) requireSaveAfterExpiry(saver, reader *mount, file uint64) {
	const minRemainingLease = lease.Duration - 2*lease.RenewalInterval
	reader.isIsolated = true
	restart := crashNode(saver.site.groups[0].leader.node)
	start := sim.loop.GetElapsedTime()
	saver.runTask(func() { saver.expectSuccess("save", saver.saveFile(file, true)) })
	if duration := sim.loop.GetElapsedTime() - start; duration < minRemainingLease {
		sim.reportViolation("the save of a leased file took %v, expected at least %v", duration, minRemainingLease)
	}
	reader.runTask(func() { reader.readFragment(file, query{}) })
	restart()
}

func TestNewLeaderDoesNotWaitForAHungReaderOfOtherFiles(t *testing.T) {
	for _, readerSite := range []uint32{1, 2} {
		runScenario(t, func(sim *simulation) {
			saver, reader, _, otherFile := sim.startQuietReader(readerSite)
			reader.isPaused = true
			restart := crashNode(saver.site.groups[0].leader.node)
			saver.checkDuration("the save", 1500*time.Millisecond, func() { saver.expectSuccess("save", saver.saveFile(otherFile, true)) })
			restart()
		})
	}
}

func TestNewLeaderWaitsForTheLeasesInASummary(t *testing.T) {
	for _, readerSite := range []uint32{1, 2} {
		runScenario(t, func(sim *simulation) {
			saver, reader, readFile, _ := sim.startQuietReader(readerSite)
			sim.requireSaveAfterExpiry(saver, reader, readFile)
		})
	}
}

func TestLeaseAfterASummaryEndsIt(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			saver, reader, _, otherFile := sim.startQuietReader(1)
			if hasFailover {
				restart := crashNode(saver.site.groups[0].leader.node)
				reader.runTask(func() { reader.readFragment(otherFile, query{}) })
				restart()
			}
			for range 20 { // The requests keep the reader from getting a new summary.
				reader.runTask(func() { reader.readFragment(otherFile, query{}) })
				reader.runTask(func() {
					reader.callShard(&pb.Message{Fragment: otherFile, Body: &pb.Message_Inspect{Inspect: new(pb.Inspect)}})
				})
				sim.runFor(200 * time.Millisecond)
			}
			sim.requireSaveAfterExpiry(saver, reader, otherFile)
		})
	}
}

// The owner's recall reaches a new leader of the reader's site, which has no record of the reader's lease.
func TestNewPeerAcknowledgesARecallAfterItsMountsHaveExpired(t *testing.T) {
	for _, quietTime := range []time.Duration{0, 2 * time.Second} {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
			saver, reader := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
			_, file := saver.createPopulated("directory")
			sim.runFor(lease.Duration)
			reader.runTask(func() { reader.readFragment(file, query{}) })
			sim.runFor(quietTime)
			reader.isIsolated = true
			restart := crashNode(reader.site.groups[0].leader.node)
			saver.runTask(func() { saver.expectSuccess("save", saver.saveFile(file, true)) })
			reader.runTask(func() { reader.readFragment(file, query{}) })
			restart()
		})
	}
}
