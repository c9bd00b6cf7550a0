package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/relay"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// hotDirectory is a directory of site 1 and the mounts of one site that read all its files.
type hotDirectory struct {
	*simulation
	id      uint64
	files   []uint64
	writer  *mount
	readers []*mount
}

func (sim *simulation) startHotDirectory(readerSite uint32, readerCount int) *hotDirectory {
	sim.startCluster(topology{siteCount: 2, shardCount: 3, oneWayDelay: 5 * time.Millisecond, relayPolicy: relay.DefaultPolicy})
	hot := &hotDirectory{simulation: sim, writer: sim.startMount(1, largeCacheBytes)}
	hot.writer.runTask(func() {
		for index := 0; fragment.GetShard(hot.id) == 0; index++ { // Shard 0 is also the default of an address.
			hot.id = hot.writer.createFragment(subject{fragment.RootID, fmt.Sprint(index)}, syscall.S_IFDIR)
		}
		for index := range 200 {
			hot.files = append(hot.files, hot.writer.createFragment(subject{hot.id, fmt.Sprint(index)}, syscall.S_IFREG))
		}
	})
	for range readerCount {
		reader := sim.startMount(readerSite, largeCacheBytes)
		reader.invalidationDelay, hot.readers = 20*time.Millisecond, append(hot.readers, reader)
	}
	return hot
}

// readFiles makes all readers read files in order, and returns the duration of the slowest read.
func (hot *hotDirectory) readFiles(files []uint64) (maxDuration time.Duration) {
	for _, reader := range hot.readers {
		reader.startTask(func() {
			for _, file := range files {
				startTime := hot.loop.GetElapsedTime()
				reader.readFragment(file, query{})
				maxDuration = max(maxDuration, hot.loop.GetElapsedTime()-startTime)
			}
		})
	}
	hot.waitForIdleMounts()
	return maxDuration
}

func (hot *hotDirectory) measureChange(file uint64, mode uint32) time.Duration {
	return hot.writer.measureTask(func() { hot.writer.setAttributes(file, &pb.SetAttributes{Mode: &mode}) })
}

func (hot *hotDirectory) listRelays() (replicas []*replica) {
	for _, node := range hot.readers[0].site.nodes {
		for _, replica := range node.replicas {
			if replica.relay.running != nil {
				replicas = append(replicas, replica)
			}
		}
	}
	return replicas
}

const hotReaderCount = 64

func TestRelaysServeMostReadsOfAHotDirectory(t *testing.T) {
	for _, site := range []uint32{1, 2} {
		runScenario(t, func(sim *simulation) {
			hot := sim.startHotDirectory(site, hotReaderCount)
			if site == 2 {
				hot.readers[0].runTask(func() { hot.readers[0].readFragment(hot.id, query{list: true}) })
			}
			hot.readFiles(hot.files)
			if count, total := sim.counts["relayed grant"], hotReaderCount*len(hot.files); len(hot.listRelays()) != 2 || count < total*3/4 {
				sim.reportViolation("%d relays served %d of %d reads, expected 2 and three quarters", len(hot.listRelays()), count, total)
			}
			last := hot.files[len(hot.files)-1]
			if duration := hot.measureChange(last, 0o600); duration > 100*time.Millisecond || sim.counts["relayed recall"] < hotReaderCount*3/4 {
				sim.reportViolation("a change took %v and %d relayed recalls", duration, sim.counts["relayed recall"])
			}
			recallCount := sim.counts["relayed recall"]
			hot.readFiles([]uint64{last})
			if hot.measureChange(last, 0o640); sim.counts["relayed recall"] != recallCount {
				sim.reportViolation("a relay granted a file that had just changed")
			}
		})
	}
}

func TestOneLoadOfEachMountStartsNoRelay(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		hot := sim.startHotDirectory(2, 2*hotReaderCount)
		for _, reader := range hot.readers {
			reader.startTask(func() { reader.loadFragments(hot.files...) })
		}
		hot.waitForIdleMounts()
		last := hot.readers[len(hot.readers)-1]
		if last.runTask(func() { last.readFragment(hot.id, query{}) }); len(hot.listRelays()) > 0 {
			sim.reportViolation("%d relays were started, expected none", len(hot.listRelays()))
		}
	})
}

func TestFewReadersUseNoRelay(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		hot := sim.startHotDirectory(1, relay.DefaultPolicy.HolderCount-2)
		if hot.readFiles(hot.files); len(hot.listRelays()) > 0 {
			sim.reportViolation("%d relays were started", len(hot.listRelays()))
		}
	})
}

func TestFailedRelayDelaysAReadBrieflyAndAChangeByOneLease(t *testing.T) {
	for _, failNode := range []func(*node) func(){crashNode, pauseNode} {
		runScenario(t, func(sim *simulation) {
			hot := sim.startHotDirectory(1, hotReaderCount)
			hot.readFiles(hot.files[:100])
			undo := failNode(hot.listRelays()[0].node)
			if duration := hot.readFiles(hot.files[100:]); duration > 300*time.Millisecond {
				sim.reportViolation("a read took %v", duration)
			}
			if duration := hot.measureChange(hot.files[99], 0o600); duration > lease.Duration+2*lease.DriftMargin {
				sim.reportViolation("the change took %v", duration)
			}
			if sim.runFor(time.Second); sim.counts["invalidation of a shard"] < hotReaderCount/2 {
				sim.reportViolation("%d mounts invalidated their caches, expected those of the failed relay", sim.counts["invalidation of a shard"])
			}
			undo()
			hot.readFiles(hot.files)
		})
	}
}

func TestRelayIsolatedFromItsLeaderStopsRenewing(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		hot := sim.startHotDirectory(1, hotReaderCount)
		hot.readFiles(hot.files[:100])
		sim.network.isDropped = func(message *pb.Message) bool { return max(message.From.Mount, message.To.Mount) > lease.MaxMountID }
		hot.measureChange(hot.files[99], 0o600)
		hot.readFiles(hot.files[99:110])
	})
}

func TestRelayStopsOnTheNewLeaderAndWhenItsLeasesAreUnused(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		hot := sim.startHotDirectory(1, hotReaderCount)
		hot.readFiles(hot.files[:100])
		leader, successor := sim.getSite(1).getGroup(hot.id).leader, hot.listRelays()[0]
		leader.process.Schedule(0, func() { leader.raftGroup.TransferLeadership(successor.node.machine.Node) })
		sim.waitUntil("the new leader's relay stops", time.Second, func() bool { return successor.relay.running == nil })
		if duration := hot.measureChange(hot.files[99], 0o600); duration > 100*time.Millisecond {
			sim.reportViolation("the change took %v", duration)
		}
		hot.readFiles(hot.files)
		sim.waitUntil("all relays stop", 150*time.Second, func() bool { return len(hot.listRelays()) == 0 })
	})
}
