package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// checkDuration runs function as a task of mount, and reports a violation if that takes longer than limit.
func (mount *mount) checkDuration(description string, limit time.Duration, function func()) {
	sim := mount.sim
	startTime := sim.loop.GetElapsedTime()
	mount.runTask(function)
	if duration := sim.loop.GetElapsedTime() - startTime; duration > limit {
		sim.reportViolation("%s took %v, expected at most %v", description, duration, limit)
	}
}

// The new leader's reset of the cut-off peer lasts a lease duration, and concerns only this site's fragments.
func TestLeaderChangeInCutDelaysNoRefusal(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		writer := started.mounts[1]
		heal := sim.network.cutSite(1)
		sim.runFor(2 * time.Second)
		restart := crashNode(writer.site.nodes[0])
		writer.checkDuration("the refusal", fragment.CutTimeout-2*time.Second+300*time.Millisecond, func() {
			if reply := writer.saveFile(started.sourceFile, true); reply.Code != pb.Code_CODE_UNREACHABLE {
				sim.reportViolation("the save at the other side of the cut returned %v", reply)
			}
		})
		restart()
		heal()
		sim.waitForSettlement()
	})
}

func TestQueueOfDeadWritersCostsOneLease(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		var crashingWriters []*mount
		for _, site := range []uint32{1, 2, 3} {
			writer := sim.startMount(site, largeCacheBytes)
			writer.invalidationDelay, crashingWriters = 0, append(crashingWriters, writer)
			writer.startTask(func() {
				writer.writeFile(started.sourceFile, false, func(*buffer) *pb.Reply {
					writer.scheduler.Sleep(time.Hour)
					return nil
				})
			})
			sim.runFor(200 * time.Millisecond)
		}
		for _, writer := range crashingWriters {
			writer.crashProcess()
		}
		survivor := started.mounts[0]
		survivor.checkDuration("the save", lease.Duration+1500*time.Millisecond, func() {
			if reply := survivor.saveFile(started.sourceFile, true); reply.Code != pb.Code_CODE_OK {
				sim.reportViolation("the save returned %v", reply)
			}
		})
		sim.waitForSettlement()
	})
}

func TestRemoteRenameDoesNotLoseToLocalRenames(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		remote, local, target := started.mounts[0], started.mounts[1], subject{started.target, "a"}
		isStopped := false
		local.startTask(func() {
			for !isStopped {
				local.createFragment(subject{started.target, "b"}, syscall.S_IFREG)
				local.renameEntry(subject{started.target, "b"}, target, false)
			}
		})
		sim.runFor(time.Second)
		remote.runTask(func() {
			if reply := remote.renameEntry(subject{started.source, "a"}, target, false); reply.Code != pb.Code_CODE_OK {
				sim.reportViolation("the first attempt of the remote rename returned %v", reply)
			}
		})
		isStopped = true
		sim.waitForSettlement()
	})
}

// An intent in doubt keeps a directory from being leased for as long as the cut lasts.
func TestReadsOfUnleasedDirectoryShareRequests(t *testing.T) {
	const readerCount = 20
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		heal := started.cutDecidedRename()
		sim.runFor(fragment.RefusalTimeout)
		requestCount := 0
		sim.network.isDropped = func(message *pb.Message) bool {
			if message.GetRead() != nil && message.From.Site == 3 && message.To.Site == 1 {
				requestCount++
			}
			return false
		}
		for range readerCount {
			reader := sim.startMount(3, largeCacheBytes)
			reader.startTask(func() {
				if _, failure := reader.readFragment(started.source, query{name: "b"}); failure != nil {
					sim.reportViolation("lookup of another name: %v", failure)
				}
			})
		}
		sim.waitForIdleMounts()
		if requestCount == 0 || requestCount > 2 {
			sim.reportViolation("%d concurrent lookups sent %d requests to the owner, expected 1 or 2", readerCount, requestCount)
		}
		heal()
		sim.waitForSettlement()
	})
}

// cutDecidedRename cuts off site 2 when it has committed a rename, and site 1 still has its intent.
func (started *fixture) cutDecidedRename() (heal func()) {
	sim, renamer, isDecided := started.sim, started.mounts[1], false
	sim.network.isDropped = func(message *pb.Message) bool {
		isDecided = isDecided || message.GetResolve() != nil
		return message.GetResolve() != nil
	}
	renamer.startTask(func() { renamer.renameEntry(subject{started.source, "a"}, subject{started.target, "a"}, false) })
	sim.waitUntil("the coordinator has decided", time.Minute, func() bool { return isDecided })
	sim.network.isDropped = nil
	return sim.network.cutSite(renamer.site.number)
}

// A path through the directory continues after this read, and may still need its refusal in time.
func TestStatWaitsOneLeaseForTransactionOfCutOffSite(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		heal, reader := started.cutDecidedRename(), started.mounts[0]
		reader.checkDuration("the read", lease.Duration+200*time.Millisecond, func() {
			if _, failure := reader.readFragment(started.source, query{}); failure != nil {
				sim.reportViolation("read of the source directory: %v", failure)
			}
		})
		heal()
		sim.waitForSettlement()
	})
}

// A new leader changes nothing until the leases of the other side have expired.
func TestFailoverInCutDelaysNoRefusal(t *testing.T) {
	failoverInCut := profile{run: func(sim *simulation, _ *workload) {
		sim.runFor(3*time.Second + sim.drawDuration(3*time.Second))
		sim.partitionTime = sim.loop.GetElapsedTime()
		undos := []func(){drawElement(sim, []fault{cutSite, cutOutboundLinks, cutInboundLinks})(drawElement(sim, sim.sites))}
		sim.runFor(sim.drawDuration(4 * time.Second))
		for _, site := range sim.sites {
			undos = append(undos, crashRandomNode(site))
		}
		sim.runFor(12 * time.Second)
		sim.partitionTime = 0
		for _, undo := range undos {
			undo()
		}
		sim.runFor(2 * time.Second)
	}}
	runInParallel(t, *seedCount/2, func(index uint64) error {
		if _, err := runProfile(*firstSeed+index, failoverInCut); err != nil {
			return fmt.Errorf("-seed %d: %w", *firstSeed+index, err)
		}
		return nil
	})
}

func TestIntentOfReachableSiteDelaysNoRefusalForPin(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		remover, renamer, pinner := started.mounts[0], started.mounts[1], started.mounts[2]
		pinner.runTask(func() { pinner.createFragment(subject{started.source, "b"}, syscall.S_IFDIR) })
		sim.waitForSettlement()
		sim.network.isDropped = isTransactionDecision
		renamer.startCommittedRename(subject{started.source, "a"}, subject{started.target, "a"})
		heal := sim.network.cutSite(pinner.site.number)
		remover.checkDuration("the refusal", refusalLimit, func() { remover.removeEntry(subject{fragment.RootID, "source"}) })
		sim.network.isDropped = nil
		heal()
		sim.waitForSettlement()
	})
}

func TestMkdirDoesNotNeedTheCutOffSiteOfItsHold(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		creator, holdSite := started.mounts[0], started.mounts[2].site.number
		creator.runTask(func() {
			creator.applyMutation(makeUpdate(&pb.Operation{Fragment: started.source, Kind: &pb.Operation_SetHold{SetHold: &pb.SetHold{Site: holdSite}}}))
		})
		heal := sim.network.cutSite(holdSite)
		creator.checkDuration("the mkdir", refusalLimit, func() {
			if creator.createFragment(subject{started.source, "new"}, syscall.S_IFDIR) == 0 {
				sim.reportViolation("the mkdir failed")
			}
		})
		heal()
		sim.waitForSettlement()
	})
}

func isTransactionDecision(message *pb.Message) bool {
	return message.GetResolve() != nil || message.GetQueryDecision() != nil
}
