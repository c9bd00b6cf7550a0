package protosim

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// startRemoteScene returns a mount of site 2, and files with inline content that site 1 owns.
func (sim *simulation) startRemoteScene() (reader *mount, files []uint64) {
	sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
	creator := sim.startMount(1, largeCacheBytes)
	directory, _ := creator.createPopulated("scene")
	creator.runTask(func() {
		for index := range 10 {
			files = append(files, creator.createFragment(subject{directory, fmt.Sprint("file", index)}, syscall.S_IFREG))
			creator.saveFile(files[index], false)
		}
	})
	sim.runFor(20 * time.Second) // The compaction of the files would recall their leases.
	return sim.startMount(2, largeCacheBytes), files
}

func (mount *mount) loadFiles(files []uint64) {
	mount.runTask(func() {
		_, _ = mount.session.Load(context.Background(), &pb.Load{Fragments: files, MaxContent: fragment.MaxInlineLength}, pb.Class_CLASS_PREFETCH)
	})
}

func (mount *mount) requireCached(description string, files []uint64) {
	mount.checkDuration("the reads "+description, time.Microsecond, func() {
		for _, file := range files {
			mount.readFragment(file, query{})
		}
	})
}

func TestLateHeartbeatsOnAWorkingLinkStopNoLoadAndAddNoHeartbeats(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		reader, files := sim.startRemoteScene()
		heartbeatCount := 0
		sim.network.isDropped = func(message *pb.Message) bool {
			if message.GetHeartbeat() != nil && message.From.Site == 2 && message.To.Site == 1 {
				heartbeatCount++
			}
			return message.From.Site == 1 && message.GetReply().GetTerm() != 0
		}
		// Site 2 then suspects its peer.
		const silence = 5 * lease.RenewalInterval
		sim.runFor(silence)
		if limit := int(silence/lease.RenewalInterval) + 1; heartbeatCount > limit {
			sim.reportViolation("site 2 sent %d heartbeats in %v, expected at most %d", heartbeatCount, silence, limit)
		}
		sim.network.isDropped = nil
		reader.loadFiles(files)
		sim.runFor(lease.Duration / 2)
		reader.requireCached("after the load", files)
	})
}

func TestLoadingMountRegainsItsLeasesAfterAHandover(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		reader, files := sim.startRemoteScene()
		reader.loadFiles(files)
		requestCount, contentBytes := reader.session.GetRequestCount(), 0
		sim.network.isDropped = func(message *pb.Message) bool {
			for _, grant := range message.GetReply().GetGrants() {
				contentBytes += len(grant.InlineContent)
			}
			return false
		}
		leader := sim.getSite(2).groups[0].leader
		leader.process.Schedule(0, func() { leader.raftGroup.TransferLeadership(leader.node.machine.Node%nodesPerSite + 1) })
		if sim.runFor(lease.Duration); sim.getSite(2).groups[0].leader == leader {
			sim.reportViolation("the leader is unchanged after the transfer")
		}
		reader.requireCached("after the handover", files)
		if requestCount = reader.session.GetRequestCount() - requestCount; requestCount != 1 || contentBytes > 0 {
			sim.reportViolation("the handover cost %d requests and %d bytes of content, expected 1 and 0", requestCount, contentBytes)
		}
	})
}

func TestLoadWaitsForTheRenewalOfItsSitesLeases(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		reader, files := sim.startRemoteScene()
		// Site 1 suspects its peer, and renews nothing.
		sim.network.isDropped = func(message *pb.Message) bool {
			return message.From.Site == 2 && message.GetReply().GetTerm() != 0 && message.To.Site == 1
		}
		sim.runFor(lease.Duration + 3*lease.RenewalInterval)
		sim.loop.Schedule(2*longRoundTrip, func() { sim.network.isDropped = nil })
		reader.loadFiles(files)
		reader.requireCached("after the load", files)
	})
}
