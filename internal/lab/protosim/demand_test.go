package protosim

import (
	"fmt"
	"testing"
	"time"
)

// runDemandsAmongWriters has a mount demand leases on a file for which two mounts of each site keep queueing to write.
func (sim *simulation) runDemandsAmongWriters() {
	const siteCount, demandCount = 3, 10
	sim.startCluster(topology{siteCount: siteCount, shardCount: 1})
	_, file := sim.startMount(1, largeCacheBytes).createPopulated("directory")
	reader := sim.startMount(1+sim.random.Uint32N(siteCount), largeCacheBytes)
	sim.waitForSettlement()
	isFinished := false
	for index := range uint32(2 * siteCount) {
		writer := sim.startMount(1+index%siteCount, largeCacheBytes)
		writer.startTask(func() {
			for !isFinished {
				if leased, failure := writer.acquireWriteLease(file, false); failure == nil {
					writer.commitBuffer(&buffer{file: file, fence: leased.inode.Writer.Fence}, true)
					writer.forgetWriteLease(file)
				}
			}
		})
	}
	missCount := 0
	for range demandCount {
		sim.runFor(sim.drawDuration(time.Second))
		reader.runTask(func() {
			reader.readFragment(file, query{isUncached: true, needsLease: true})
			if _, isCached := reader.readCached(file, query{}); !isCached {
				missCount++
			}
		})
	}
	if isFinished = true; missCount > demandCount/5 {
		sim.reportViolation("%d of %d reads with needs_lease got no lease", missCount, demandCount)
	}
	sim.runFor(10 * time.Second)
}

func TestDemandedLeaseOutlivesItsGrantAmongWriters(t *testing.T) {
	runInParallel(t, *seedCount/10+1, func(index uint64) error {
		if _, err := runSimulation(*firstSeed+index, getTraceOutput(), (*simulation).runDemandsAmongWriters); err != nil {
			return fmt.Errorf("-seed %d: %w", *firstSeed+index, err)
		}
		return nil
	})
}

func TestDemandWithRequestsReleaseDelaysNoWriter(t *testing.T) {
	for _, site := range []uint32{1, 2} {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 2, shardCount: 1})
			_, file := sim.startMount(1, largeCacheBytes).createPopulated("directory")
			appender := sim.startMount(site, largeCacheBytes)
			sim.waitForSettlement()
			// More appends would move the file to the appender's site, so each measurement has three.
			measureAppend := func(requestsRelease bool) time.Duration {
				shortest := time.Hour
				for range 3 {
					appender.runTask(func() {
						appender.readFragment(file, query{isUncached: true, needsLease: true, requestsRelease: requestsRelease})
						start := sim.loop.GetElapsedTime()
						appender.expectSuccess("the append", appender.appendThrough(file))
						shortest = min(shortest, sim.loop.GetElapsedTime()-start)
					})
				}
				return shortest
			}
			if optional, required := measureAppend(true), measureAppend(false); required-optional < 10*time.Millisecond {
				sim.reportViolation("an append took %v with requests_release and %v without, expected a difference of 10ms", optional, required)
			}
		})
	}
}
