package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestPullBringsTheReplacedFileRightBehindTheReply(t *testing.T) {
	for _, hasThirdReader := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 3, shardCount: 1, oneWayDelay: longOneWayDelay})
			owner, writer, reader := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes), sim.startMount(3, largeCacheBytes)
			directory, _ := owner.createPopulated("source")
			var replaced uint64
			owner.runTask(func() {
				for index := range 9 {
					replaced = owner.createFragment(subject{directory, fmt.Sprint(index)}, syscall.S_IFREG)
				}
			})
			sim.runFor(10 * time.Second)
			// A create without a write lease counts one round trip, so the second one pulls.
			writer.runTask(func() { writer.createFragment(subject{directory, "first"}, syscall.S_IFREG) })
			maxDuration := longRoundTrip * 3 / 2
			if hasThirdReader {
				maxDuration += longRoundTrip
				reader.runTask(func() {
					reader.readFragment(directory, query{name: "8"})
					reader.readFragment(replaced, query{})
				})
			}
			duration := writer.measureTask(func() {
				writer.createFragment(subject{directory, ".8.tmp"}, syscall.S_IFREG)
				writer.renameEntry(subject{directory, ".8.tmp"}, subject{directory, "8"}, false)
			})
			if duration > maxDuration {
				sim.reportViolation("the save took %v with hasThirdReader %t, expected at most %v", duration, hasThirdReader, maxDuration)
			}
		})
	}
}

func TestWriteLeaseForAPageFaultPullsNothing(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		far := fixture.far
		far.isMapping = true
		far.runTask(func() { far.writeFile(fixture.files[1], false, func(*buffer) *pb.Reply { return nil }) })
		fixture.runFor(2 * time.Second)
		fixture.requireOwner(1, "after a page fault")
	})
}
