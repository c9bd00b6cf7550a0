package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// startSharedDirectory has two mounts at site 1 change a new directory, which has the file "a", until stopWriters is called.
func (sim *simulation) startSharedDirectory() (directory, file uint64, stopWriters func()) {
	sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
	directory, file = sim.startMount(1, largeCacheBytes).createPopulated("shared")
	isStopped := false
	for index := range 2 {
		writer := sim.startMount(1, largeCacheBytes)
		writer.startTask(func() {
			for number := 0; !isStopped; number++ {
				writer.createFragment(subject{directory, fmt.Sprint(index, ".", number)}, syscall.S_IFREG)
			}
		})
	}
	sim.runFor(time.Second)
	return directory, file, func() { isStopped = true }
}

// startSpacedReaders runs read on 20 new mounts at site 2, starting them over two round trips.
func (sim *simulation) startSpacedReaders(read func(reader *mount)) {
	for range 20 {
		reader := sim.startMount(2, largeCacheBytes)
		reader.startTask(func() { read(reader) })
		sim.runFor(longOneWayDelay / 5)
	}
}

func TestLookupInUnleasedDirectoryTakesOneRoundTrip(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory, file, stopWriters := sim.startSharedDirectory()
		sim.startSpacedReaders(func(reader *mount) { reader.readFragment(directory, query{}) })
		sim.startSpacedReaders(func(reader *mount) {
			startTime := sim.loop.GetElapsedTime()
			reader.readFragment(directory, query{name: "a"})
			reader.readFragment(file, query{})
			if duration := sim.loop.GetElapsedTime() - startTime; duration > 3*longOneWayDelay {
				sim.reportViolation("the lookup and the read of its file took %v, expected at most %v", duration, 3*longOneWayDelay)
			}
		})
		sim.runFor(time.Second)
		stopWriters()
		sim.waitForIdleMounts()
	})
}

func TestLookupsInFlightBringOneListing(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory, _, stopWriters := sim.startSharedDirectory()
		listingCount := 0
		sim.network.isDropped = func(message *pb.Message) bool {
			if grants := message.GetReply().GetGrants(); message.From.Site != message.To.Site && len(grants) > 0 && grants[0].HasAllEntries {
				listingCount++
			}
			return false
		}
		for range 3 {
			sim.startSpacedReaders(func(reader *mount) { reader.readFragment(directory, query{name: fmt.Sprint("missing", reader.id)}) })
			stopWriters()
		}
		sim.waitForIdleMounts()
		if listingCount == 0 || listingCount > 2 {
			sim.reportViolation("%d listings crossed the WAN, expected one reply, one push or both", listingCount)
		}
	})
}
