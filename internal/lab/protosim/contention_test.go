package protosim

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// crashDuringRequest kills two mounts of site that have read everything, one of them while request waits for the other.
func (fixture *fixture) crashDuringRequest(site uint32, request func(*mount)) {
	reader, requester := fixture.sim.startMount(site, largeCacheBytes), fixture.sim.startMount(site, largeCacheBytes)
	for _, started := range []*mount{reader, requester} {
		started.runTask(func() { fixture.readAll(started) })
	}
	reader.crashProcess()
	requester.startTask(func() { request(requester) })
	fixture.sim.runFor(100 * time.Millisecond)
	requester.crashProcess()
}

func (mount *mount) expectSuccess(description string, reply *pb.Reply) {
	if reply.Code != pb.Code_CODE_OK {
		mount.sim.reportViolation("%s returned %v", description, reply)
	}
}

func TestLateReplyDoesNotRenewTheLeasesOfADeadMount(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		started.crashDuringRequest(1, func(requester *mount) { requester.appendThrough(started.sourceFile) })
		sim.runFor(lease.Duration + 500*time.Millisecond)
		survivor := started.mounts[0]
		survivor.checkDuration("the create", time.Second, func() { survivor.createFragment(subject{started.source, "b"}, syscall.S_IFREG) })
	})
}

func TestMountThatDiesDuringARecallGetsNoWriteLease(t *testing.T) {
	for name, site := range map[string]uint32{"at the owner": 1, "at another site": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(sim *simulation) {
				started := newFixture(sim)
				started.crashDuringRequest(site, func(requester *mount) { requester.saveFile(started.sourceFile, true) })
				survivor := started.mounts[0]
				survivor.checkDuration("two saves", lease.Duration+1500*time.Millisecond, func() {
					survivor.expectSuccess("the first save", survivor.saveFile(started.sourceFile, true))
					survivor.scheduler.Sleep(100 * time.Millisecond)
					survivor.expectSuccess("the second save", survivor.saveFile(started.sourceFile, true))
				})
			})
		})
	}
}

// keepDemandingLease makes each write of file wait for a slow recall. Call stop before the scenario ends.
func (mount *mount) keepDemandingLease(file uint64) (stop func()) {
	isStopped := false
	mount.invalidationDelay = 400 * time.Millisecond
	mount.startTask(func() {
		for !isStopped {
			if _, isCached := mount.readCached(file, query{}); !isCached {
				mount.readFragment(file, query{isUncached: true, needsLease: true})
			}
			mount.scheduler.Sleep(5 * time.Millisecond)
		}
	})
	return func() { isStopped = true }
}

func TestContendedAppendsShareATurn(t *testing.T) {
	const writerCount = 30
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		defer started.mounts[0].keepDemandingLease(started.sourceFile)()
		var writers []*mount
		for index := range writerCount {
			writers = append(writers, sim.startMount(uint32(1+index%3), largeCacheBytes))
		}
		sim.runFor(time.Second)
		finishedCount := 0
		for _, writer := range writers {
			writer.startTask(func() {
				writer.expectSuccess("the append", writer.appendThrough(started.sourceFile))
				finishedCount++
			})
		}
		sim.waitUntil("all appends return", 2*time.Second, func() bool { return finishedCount == writerCount })
	})
}

func TestSeriesOfSnapshotsDoesNotStarveAWriter(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		sealer, writer, isStopped := sim.startMount(1, largeCacheBytes), started.mounts[1], false
		defer started.mounts[2].keepDemandingLease(started.sourceFile)()
		sealer.startTask(func() {
			for index := 0; !isStopped; index++ {
				sealer.sealTree(started.source, subject{started.target, fmt.Sprint("snapshot", index)}, 0)
			}
		})
		for range 10 {
			sim.runFor(300 * time.Millisecond)
			writer.checkDuration("the append", 2*time.Second, func() { writer.expectSuccess("the append", writer.appendThrough(started.sourceFile)) })
		}
		isStopped = true
	})
}

// runContendedStep makes one call on file, as a mount that reads it through the page cache and writes it does.
func (mount *mount) runContendedStep(file uint64) {
	sim := mount.sim
	switch percentile := sim.random.IntN(100); {
	case percentile < 40:
		mount.readFragment(file, query{isUncached: true, needsLease: true})
	case percentile < 60:
		mount.readFragment(file, query{})
	case percentile < 90:
		mount.appendThrough(file)
	default:
		mount.saveFile(file, true)
	}
}

func TestCallsOnAContendedFileProgressDuringMovesAndFailovers(t *testing.T) {
	const limit = 8 * time.Second
	runInParallel(t, (*seedCount+9)/10, func(index uint64) error {
		_, err := runSimulation(*firstSeed+index, getTraceOutput(), func(sim *simulation) {
			started := newFixture(sim)
			file, isStopped := started.sourceFile, false
			callStarts := make([]time.Duration, 18)
			for client := range callStarts {
				caller := sim.startMount(uint32(1+client%3), largeCacheBytes)
				caller.startTask(func() {
					for !isStopped {
						callStarts[client] = sim.loop.GetElapsedTime()
						caller.runContendedStep(file)
						caller.scheduler.Sleep(sim.drawDuration(500 * time.Millisecond))
					}
				})
			}
			mover := started.mounts[0]
			mover.startTask(func() {
				for !isStopped {
					mover.requestMove([]uint64{file}, uint32(1+sim.random.IntN(3)), false)
					mover.scheduler.Sleep(sim.drawDuration(2 * time.Second))
				}
			})
			for range 2 {
				undo := pauseRandomNode(drawElement(sim, sim.sites))
				sim.runFor(sim.drawDuration(4 * time.Second))
				undo()
				for range 10 {
					sim.runFor(time.Second)
					if duration := sim.loop.GetElapsedTime() - slices.Min(callStarts); duration > limit {
						sim.reportViolation("a call has taken %v, expected at most %v", duration, limit)
					}
				}
			}
			isStopped = true
		})
		if err != nil {
			return fmt.Errorf("-seed %d: %w", *firstSeed+index, err)
		}
		return nil
	})
}

// The write that causes a pull freezes the file early. It must not then queue behind a read that waits for the thaw.
func TestPullDoesNotDeadlockWithDemandedLeases(t *testing.T) {
	runInParallel(t, 20, func(index uint64) error {
		_, err := runSimulation(*firstSeed+index, getTraceOutput(), func(sim *simulation) {
			started := newFixture(sim)
			reader, writer, isStopped := started.mounts[0], started.mounts[1], false
			reader.runTask(func() { reader.writeFile(started.sourceFile, true, func(*buffer) *pb.Reply { return nil }) }) // Files with extents move later.
			sim.runFor(time.Minute)
			reader.startTask(func() {
				for count := 0; !isStopped; count++ {
					reader.readFragment(started.sourceFile, query{isUncached: true, needsLease: true})
					reader.scheduler.Sleep(time.Duration(1+count%4/3*3) * 20 * time.Millisecond)
				}
			})
			for range 12 {
				writer.checkDuration("the append", 2*time.Second, func() { writer.appendThrough(started.sourceFile) })
			}
			isStopped = true
		})
		return err
	})
}

func TestLostDeliveryOfASmallFileIsRepeatedSoon(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		mover, file, dropCount := started.mounts[0], started.sourceFile, 0
		sim.network.isDropped = func(message *pb.Message) bool {
			if message.GetDeliver() == nil || dropCount == 2 {
				return false
			}
			dropCount++
			return true
		}
		mover.runTask(func() { mover.requestMove([]uint64{file}, 2, false) })
		sim.waitUntil("the first Deliver is dropped", time.Minute, func() bool { return dropCount > 0 })
		sim.waitUntil("site 2 owns the file", 2500*time.Millisecond, func() bool { return sim.getSite(2).getGroup(file).view.IsOwned(file) })
	})
}

func TestMountThatDiesDuringAHandoffGetsNoWriteLease(t *testing.T) {
	for name, site := range map[string]uint32{"at the source": 1, "at the destination": 2, "at a third site": 3} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(sim *simulation) {
				started := newFixture(sim)
				survivor, file := started.mounts[0], started.sourceFile
				reader, requester := sim.startMount(1, largeCacheBytes), sim.startMount(site, largeCacheBytes)
				reader.runTask(func() { started.readAll(reader) })
				reader.crashProcess()
				survivor.runTask(func() { survivor.requestMove([]uint64{file}, 2, false) })
				sim.runFor(100 * time.Millisecond)
				requester.startTask(func() { requester.saveFile(file, true) })
				sim.runFor(400 * time.Millisecond)
				requester.crashProcess()
				sim.waitUntil("site 2 owns the file", time.Minute, func() bool { return sim.getSite(2).getGroup(file).view.IsOwned(file) })
				sim.runFor(time.Second)
				if writer := sim.getSite(2).getGroup(file).view.GetHeader(file).GetWriter(); writer != nil {
					sim.reportViolation("the file has the writer %v, expected none", writer)
				}
			})
		})
	}
}

// A new owner would begin the wait for the writer's answer again.
func TestHandoffDoesNotPostponeAFence(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		reader, writer := started.mounts[0], sim.startMount(2, largeCacheBytes)
		var file uint64
		reader.runTask(func() { file = reader.createFragment(subject{started.source, "b"}, syscall.S_IFREG) })
		writer.runTask(func() { writer.acquireWriteLease(file, false) })
		writer.crashProcess()
		crashTime, mover := sim.loop.GetElapsedTime(), started.mounts[2]
		mover.startTask(func() {
			mover.scheduler.Sleep(2500 * time.Millisecond)
			mover.requestMove([]uint64{file}, 2, false)
		})
		reader.runTask(func() { reader.readFragment(file, query{}) })
		if delay := sim.loop.GetElapsedTime() - crashTime; delay > 4*time.Second {
			sim.reportViolation("the read returned %v after the writer's crash, expected one lease", delay)
		}
	})
}

func TestWriterHasAReadLeaseWhileAnotherMountOfItsSiteWaits(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		file, finishedCount := newFixture(sim).sourceFile, 0
		writers := []*mount{sim.startMount(2, largeCacheBytes), sim.startMount(2, largeCacheBytes)}
		sim.runFor(time.Second)
		for index, writer := range writers {
			writer.startTask(func() {
				leased, failure := writer.acquireWriteLease(file, false)
				if _, isCached := writer.readCached(file, query{}); failure != nil || !isCached {
					sim.reportViolation("writer %d has the failure %v and isCached %t, expected both leases", index, failure, isCached)
					return
				}
				writer.commitBuffer(&buffer{file: file, fence: leased.inode.Writer.Fence}, true)
				writer.forgetWriteLease(file)
				finishedCount++
			})
			sim.runFor(5 * time.Millisecond)
		}
		sim.waitUntil("both writers have had their turn", 5*time.Second, func() bool { return finishedCount == len(writers) })
	})
}
