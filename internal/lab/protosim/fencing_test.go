package protosim

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// startLeasedFiles returns files of reader's site 1, in several shards, whose write leases a mount at writerSite holds.
func (sim *simulation) startLeasedFiles(writerSite uint32) (reader, writer *mount, files []uint64) {
	sim.startCluster(topology{siteCount: 2, shardCount: 4, oneWayDelay: 20 * time.Millisecond})
	reader, writer = sim.startMount(1, largeCacheBytes), sim.startMount(writerSite, largeCacheBytes)
	for index := range 10 {
		_, file := reader.createPopulated(fmt.Sprint("directory", index))
		files = append(files, file)
		writer.runTask(func() { writer.acquireWriteLease(file, false) })
	}
	return reader, writer, files
}

func TestSilentMountIsFencedOnce(t *testing.T) {
	for _, writerSite := range []uint32{1, 2} {
		for limit, silence := range map[time.Duration]func(*mount){
			lease.Duration:     (*mount).crashProcess,
			2 * lease.Duration: func(writer *mount) { writer.isPaused = true },
		} {
			runScenario(t, func(sim *simulation) {
				reader, writer, files := sim.startLeasedFiles(writerSite)
				silence(writer)
				reader.checkDuration("the reads of all files", limit+time.Second, func() {
					for _, file := range files {
						reader.readFragment(file, query{})
					}
				})
			})
		}
	}
}

// Each case ends with requests that wait for the paused writer for 2 s, and must not cost it its files.
func TestPausedMountKeepsTheFilesThatWereRequestedBriefly(t *testing.T) {
	for name, prepare := range map[string]func(sim *simulation, writer *mount, fenceFirstFile func()){
		"a long pause without a fence": func(sim *simulation, _ *mount, _ func()) { sim.runFor(4 * lease.Duration) },
		"right after a fence":          func(_ *simulation, _ *mount, fenceFirstFile func()) { fenceFirstFile() },
		"a second pause after a fence": func(sim *simulation, writer *mount, fenceFirstFile func()) {
			fenceFirstFile()
			writer.resumeProcess()
			sim.runFor(time.Second)
			writer.isPaused = true
			sim.runFor(2 * lease.Duration)
		},
	} {
		for _, writerSite := range []uint32{1, 2} {
			t.Run(fmt.Sprint(name, " at site ", writerSite), func(t *testing.T) {
				runScenario(t, func(sim *simulation) {
					reader, writer, files := sim.startLeasedFiles(writerSite)
					writer.isPaused = true
					prepare(sim, writer, func() { reader.runTask(func() { reader.readFragment(files[0], query{}) }) })
					for _, file := range files[1:] {
						reader.startTask(func() { reader.readFragment(file, query{}) })
					}
					sim.runFor(2 * time.Second)
					writer.resumeProcess()
					sim.runFor(2 * lease.Duration)
					for _, file := range files[1:] {
						sim.requireWriter(file, writer)
					}
				})
			})
		}
	}
}

func (sim *simulation) requireWriter(file uint64, expected *mount) {
	if actual := sim.listStored()[file].Writer.GetMount(); actual != expected.id {
		sim.reportViolation("the writer of %s is mount %d, expected %d", fragment.Format(file), actual, expected.id)
	}
}

// Nobody uses the file. It moves with the write lease, through a cut of the writer's site or a pause of its mount.
func TestMoveKeepsWriteLeaseOfSilentMount(t *testing.T) {
	for _, isCut := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 3, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
			owner, writer := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
			var file uint64
			owner.runTask(func() { file = owner.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFREG) })
			writer.runTask(func() { writer.acquireWriteLease(file, false) })
			endSilence := writer.resumeProcess
			if writer.isPaused = !isCut; isCut {
				endSilence = sim.network.cutSite(2)
			}
			owner.runTask(func() { owner.requestMove([]uint64{file}, 3, false) })
			sim.runFor(12 * time.Minute)
			endSilence()
			sim.runFor(5 * time.Second)
			sim.requireWriter(file, writer)
			if ownerSite := sim.findOwner(file); ownerSite != 3 {
				sim.reportViolation("site %d owns the file, expected 3", ownerSite)
			}
		})
	}
}

func TestMoveDoesNotFenceSilentWriterOfDirectory(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
		mover, writer := sim.startMount(1, largeCacheBytes), sim.startMount(1, largeCacheBytes)
		directory, _ := mover.createPopulated("directory")
		writer.runTask(func() { writer.acquireWriteLease(directory, false) })
		writer.isPaused = true
		mover.runTask(func() { mover.requestMove([]uint64{directory}, 2, false) })
		sim.runFor(4 * lease.Duration)
		sim.requireWriter(directory, writer)
		writer.resumeProcess()
	})
}

// The reply to the AcquireWrite is lost, so the mount never learns of its lease.
func TestMoveCommandEndsUnusedWriteLease(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		mover, writer := started.mounts[0], started.mounts[1]
		var file uint64
		mover.runTask(func() { file = mover.createFragment(subject{started.source, "b"}, syscall.S_IFREG) })
		heal := cutInboundLinks(writer.site)
		writer.runTask(func() {
			if reply := writer.saveFile(file, true); reply.Code != pb.Code_CODE_UNREACHABLE {
				sim.reportViolation("the save in the cut returned %v, expected a refusal", reply)
			}
		})
		heal()
		sim.runFor(5 * time.Second)
		sim.requireWriter(file, writer)
		mover.startTask(func() { mover.moveFragments(3, file) })
		sim.waitUntil("the file has moved", 10*time.Second, func() bool { return sim.findOwner(file) == 3 })
	})
}

func TestWaitForWriterWithRefusedCommitsIsRefused(t *testing.T) {
	for _, writerSite := range []uint32{1, 2} {
		runScenario(t, func(sim *simulation) {
			reader, writer, files := sim.startLeasedFiles(writerSite)
			writer.getWriteLease(files[0]).areCommitsRefused = true
			errs := map[string]error{}
			reader.startTask(func() { _, errs["read"] = reader.readView(files[0], query{}) })
			reader.startTask(func() {
				_, errs["write"] = reader.session.MutateWithRecall(context.Background(),
					makeUpdate(&pb.Operation{Fragment: files[0], Kind: &pb.Operation_AcquireWrite{AcquireWrite: new(pb.AcquireWrite)}}))
			})
			sim.runFor(5 * time.Second)
			if !errors.Is(errs["read"], syscall.EHOSTUNREACH) || !errors.Is(errs["write"], syscall.EHOSTUNREACH) {
				sim.reportViolation("the calls have returned %v after 5 s, expected two refusals", errs)
			}
			writer.isPaused = true // No call waits any more.
			sim.runFor(4 * lease.Duration)
			sim.requireWriter(files[0], writer)
			writer.getWriteLease(files[0]).areCommitsRefused = false
			writer.resumeProcess()
		})
	}
}

func TestPathWalkDoesNotWaitForWritersOfDirectories(t *testing.T) {
	for _, readerSite := range []uint32{1, 2} {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 2, shardCount: 4, oneWayDelay: 20 * time.Millisecond})
			writer, reader := sim.startMount(1, largeCacheBytes), sim.startMount(readerSite, largeCacheBytes)
			directories := []uint64{fragment.RootID}
			writer.runTask(func() {
				for level := range 5 {
					directories = append(directories, writer.createFragment(subject{directories[level], "a"}, syscall.S_IFDIR))
				}
				for _, directory := range directories[1:5] {
					writer.acquireWriteLease(directory, false)
				}
			})
			writer.isPaused = true
			isDone := false
			reader.startTask(func() { isDone = reader.walkPath(directories[5]) == nil })
			sim.waitUntil("the walk has ended", lease.Duration, func() bool { return isDone })
			sim.runFor(4 * lease.Duration)
			for _, directory := range directories[1:5] {
				sim.requireWriter(directory, writer)
			}
			writer.resumeProcess()
		})
	}
}

func TestRequestedReleaseFencesNoSilentWriter(t *testing.T) {
	for _, readerSite := range []uint32{1, 2} {
		runScenario(t, func(sim *simulation) {
			_, writer, files := sim.startLeasedFiles(1)
			reader := sim.startMount(readerSite, largeCacheBytes)
			writer.isPaused = true
			reader.runTask(func() {
				message := &pb.Message{Fragment: files[0], Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_Read{Read: &pb.Read{RequestsRelease: true}}}
				if _, err := reader.session.Call(t.Context(), message); !errors.Is(err, syscall.EBUSY) {
					sim.reportViolation("the read returned %v, expected EBUSY", err)
				}
				demand := query{isUncached: true, needsLease: true, requestsRelease: true}.convertQuery(files[0])
				if _, err := reader.session.Read(t.Context(), files[0], demand); !errors.Is(err, syscall.EBUSY) {
					sim.reportViolation("the read with needs_lease returned %v, expected EBUSY", err)
				}
			})
			sim.runFor(4 * lease.Duration)
			sim.requireWriter(files[0], writer)
			writer.resumeProcess()
		})
	}
}

func TestUnsavedExtentsOfDeadMountAreFreedAfterTheNextRead(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 3, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
		reader, writer := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		pending := new(buffer)
		reader.runTask(func() { pending.file = reader.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFREG) })
		writer.runTask(func() {
			leased, _ := writer.acquireWriteLease(pending.file, false)
			pending.fence = leased.inode.Writer.Fence
			writer.addWrite(pending, write{}, false)
		})
		isFreed := func() bool { return sim.extents.getReplica(2, pending.change.Slices[0].Extent) == nil }
		writer.crashProcess()
		sim.extents.runSweeps()
		reader.runTask(func() { reader.requestMove([]uint64{pending.file}, 3, false) })
		if sim.runFor(time.Minute); isFreed() {
			sim.reportViolation("the extent was freed while its write lease lasted")
		}
		reader.runTask(func() { reader.readFragment(pending.file, query{}) })
		if remaining := sim.listStored()[pending.file].Writer; remaining != nil {
			sim.reportViolation("the dead mount %d still has its write lease", remaining.Mount)
		}
		sim.waitUntil("the extent is freed", 10*time.Second, isFreed)
	})
}

func TestOwnerWaitsForCommitThatAFlappingLinkRefuses(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		reader, writer, files := sim.startLeasedFiles(2)
		writer.getWriteLease(files[0]).areCommitsRefused = true
		var err error
		reader.startTask(func() { _, err = reader.readView(files[0], query{}) })
		for range 3 {
			heal := sim.network.cutSite(2)
			sim.runFor(1500 * time.Millisecond)
			heal()
			sim.runFor(600 * time.Millisecond)
		}
		if err != nil {
			sim.reportViolation("the read at the owner's site failed: %v", err)
		}
	})
}

// The link flaps for longer than any call may take. A commit that is only slow keeps its lease.
func TestOwnerRegainsItsFileWhileOutagesAddUpToACut(t *testing.T) {
	for _, areCommitsRefused := range []bool{true, false} {
		runScenario(t, func(sim *simulation) {
			reader, writer, files := sim.startLeasedFiles(2)
			writer.getWriteLease(files[0]).areCommitsRefused = areCommitsRefused
			sim.network.isDropped = func(message *pb.Message) bool { return message.GetMutation().GetMount() == writer.id }
			err := errors.New("no result")
			reader.startTask(func() { _, err = reader.readView(files[0], query{}) })
			for outageIndex := range 10 {
				heal := sim.network.cutSite(2)
				sim.runFor(1200 * time.Millisecond)
				heal()
				if sim.runFor(300 * time.Millisecond); areCommitsRefused && outageIndex == 3 && err != nil {
					sim.reportViolation("the read at the owner's site has %v after 6 s, expected success", err)
				}
			}
			if !areCommitsRefused {
				sim.requireWriter(files[0], writer)
			}
			sim.network.isDropped = nil
		})
	}
}

// The first new leader waits for the leases of the dead mount. The leadership then moves again, as it does when a node returns.
func TestOnlyOneLeaderWaitsForADeadMount(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 1, shardCount: 1})
		changer, dead := sim.startMount(1, largeCacheBytes), sim.startMount(1, largeCacheBytes)
		_, file := changer.createPopulated("directory")
		dead.runTask(func() { dead.readFragment(file, query{}) })
		dead.crashProcess()
		for _, delay := range []time.Duration{4 * time.Second, 100 * time.Millisecond} {
			leader := sim.getSite(1).groups[0].leader
			leader.process.Schedule(0, func() { leader.raftGroup.TransferLeadership(leader.node.machine.Node%nodesPerSite + 1) })
			if sim.runFor(delay); sim.getSite(1).groups[0].leader == leader {
				sim.reportViolation("the leader is unchanged %v after the transfer", delay)
			}
		}
		changer.checkDuration("the change", time.Second, func() { changer.expectSuccess("save", changer.saveFile(file, true)) })
	})
}

func TestMountThatAnswersLateKeepsItsWriteLease(t *testing.T) {
	for _, writerSite := range []uint32{1, 2} {
		for _, delay := range []time.Duration{600 * time.Millisecond, 2 * lease.Duration} {
			runScenario(t, func(sim *simulation) {
				reader, writer, files := sim.startLeasedFiles(writerSite)
				writer.receiveDelay = delay
				reader.startTask(func() { reader.readFragment(files[0], query{}) })
				sim.runFor(4 * lease.Duration)
				sim.requireWriter(files[0], writer)
				writer.crashProcess()
				sim.waitUntil("the dead mount is fenced", lease.Duration+time.Second, func() bool { return sim.listStored()[files[0]].Writer == nil })
			})
		}
	}
}

func TestFilesOfAnExitedMountNeedNoProbes(t *testing.T) {
	for _, writerSite := range []uint32{1, 2} {
		runScenario(t, func(sim *simulation) {
			reader, writer, files := sim.startLeasedFiles(writerSite)
			writer.crashProcess()
			writer.reportExit()
			sim.runFor(time.Second)
			restart := crashNode(writer.site.groups[0].leader.node) // The successor must know of the exit too.
			reader.checkDuration("the reads of all files", 2*lease.Duration, func() {
				for _, file := range files {
					reader.readFragment(file, query{})
				}
			})
			restart()
		})
	}
}

func TestFailoverDoesNotRestartTheWaitForAnExitedMount(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		reader, writer, files := sim.startLeasedFiles(1)
		writer.crashProcess()
		writer.reportExit()
		restart := func() {}
		sim.loop.Schedule(2*time.Second, func() { restart = crashNode(writer.site.groups[fragment.GetShard(files[0])].leader.node) })
		reader.checkDuration("the read", lease.Duration+time.Second, func() { reader.readFragment(files[0], query{}) })
		restart()
	})
}

// reportExit sends what the watchdog of a crashed mount sends.
func (mount *mount) reportExit() { mount.sendHeartbeats(&pb.Heartbeat{HasExited: true}) }

func (mount *mount) sendHeartbeats(heartbeat *pb.Heartbeat) {
	for shard := range mount.sim.shardCount {
		mount.sim.network.sendMessage(mount.site.number, &pb.Message{
			From: &pb.Address{Site: mount.site.number, Mount: mount.id}, To: &pb.Address{Site: mount.site.number, Shard: shard}, RequestId: 1,
			Body: &pb.Message_Heartbeat{Heartbeat: heartbeat},
		})
	}
}

func TestOutagesDoNotDelayTheFenceOfASilentMount(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		reader, writer, files := sim.startLeasedFiles(2)
		writer.crashProcess()
		sim.loop.Schedule(2500*time.Millisecond, sim.network.cutSite(2))
		reader.checkDuration("the read", lease.Duration+lease.RenewalInterval, func() { reader.readFragment(files[0], query{}) })
	})
}

func TestMoveCommandMovesAFileWhoseWriterNeverPauses(t *testing.T) {
	for _, writerSite := range []uint32{1, 2} {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 3, shardCount: 1, oneWayDelay: longOneWayDelay})
			mover, writer := sim.startMount(1, largeCacheBytes), sim.startMount(writerSite, largeCacheBytes)
			_, file := mover.createPopulated("source")
			sim.forbidsErrors = true
			mover.runTask(func() { mover.saveFile(file, false) })
			isStopped := false
			writer.startTask(func() {
				for !isStopped {
					writer.saveFile(file, false)
				}
			})
			sim.runFor(time.Second)
			mover.startTask(func() { mover.moveFragments(3, file) })
			sim.waitUntil("the file has moved", 10*time.Second, func() bool { return sim.findOwner(file) == 3 })
			isStopped = true
			sim.runFor(2 * time.Second)
		})
	}
}
