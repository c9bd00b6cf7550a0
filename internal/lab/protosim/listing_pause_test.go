package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// busyDirectory is a directory of site 1 in which two mounts keep creating and saving files.
type busyDirectory struct {
	id        uint64
	reader    *mount
	saveCount int
	isStopped bool
}

func (sim *simulation) startBusyDirectory() *busyDirectory {
	sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
	writers := []*mount{sim.startMount(1, largeCacheBytes), sim.startMount(1, largeCacheBytes)}
	busy := &busyDirectory{reader: sim.startMount(2, largeCacheBytes)}
	busy.id, _ = writers[0].createPopulated("source")
	sim.runFor(2 * time.Second)
	for index, writer := range writers {
		writer.startTask(func() {
			name := subject{busy.id, fmt.Sprint("frame", index)}
			log := writer.createFragment(subject{busy.id, fmt.Sprint("log", index)}, syscall.S_IFREG)
			for ; !busy.isStopped; busy.saveCount++ {
				writer.saveFile(writer.createFragment(name, syscall.S_IFREG), true)
				writer.saveFile(log, true)
				writer.removeEntry(name)
			}
		})
	}
	sim.runFor(time.Second)
	return busy
}

// listWithAttributes makes the requests of "ls -l".
func (busy *busyDirectory) listWithAttributes() {
	reader := busy.reader
	reader.callShard(&pb.Message{Fragment: busy.id, Body: &pb.Message_Read{Read: &pb.Read{ListedDirectory: busy.id}}})
	reply := reader.callShard(&pb.Message{Fragment: busy.id, Body: &pb.Message_Read{Read: &pb.Read{List: true, ListedDirectory: busy.id}}})
	for _, entry := range reply.Grants[0].Entries {
		reader.callShard(&pb.Message{Fragment: entry.Child, Body: &pb.Message_Read{Read: &pb.Read{ListedDirectory: busy.id}}})
	}
}

func TestListingOfABusyDirectoryTakesOneRoundTrip(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		busy := sim.startBusyDirectory()
		for range 3 {
			if duration := busy.reader.measureTask(busy.listWithAttributes); duration >= 2*longRoundTrip {
				sim.reportViolation("the listing took %v, expected less than %v", duration, 2*longRoundTrip)
			}
			sim.runFor(1500 * time.Millisecond)
		}
		busy.isStopped = true
	})
}

func TestContinuousListingsDoNotStarveWriters(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		const duration = 5 * time.Second
		busy := sim.startBusyDirectory()
		busy.saveCount = 0
		sim.runFor(duration)
		undisturbedCount := busy.saveCount
		busy.reader.startTask(func() {
			for !busy.isStopped {
				busy.listWithAttributes()
			}
		})
		busy.saveCount = 0
		if sim.runFor(duration); busy.saveCount < undisturbedCount/3 {
			sim.reportViolation("saveCount = %d beside the listings, expected at least a third of %d", busy.saveCount, undisturbedCount)
		}
		busy.isStopped = true
	})
}

func TestListingDoesNotFenceTheWriterOfASibling(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
		writer, reader := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		directory, _ := writer.createPopulated("directory")
		var log, frame uint64
		writer.runTask(func() {
			log, frame = writer.createFragment(subject{directory, "log"}, syscall.S_IFREG), writer.createFragment(subject{directory, "frame"}, syscall.S_IFREG)
			writer.acquireWriteLease(log, false)
		})
		writer.isPaused = true
		sim.runFor(2 * time.Second)
		reader.runTask(func() {
			reader.callShard(&pb.Message{Fragment: frame, Body: &pb.Message_Read{Read: &pb.Read{ListedDirectory: directory}}})
		})
		sim.runFor(4 * lease.Duration)
		sim.requireWriter(log, writer)
		writer.resumeProcess()
	})
}

// followedJob is a directory of site 1 with two logs, which a mount of site 2 lists while a task writes there.
type followedJob struct {
	busyDirectory
	writer     *mount
	logs       []uint64
	frameCount int
}

func (sim *simulation) startFollowedJob() *followedJob {
	sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
	job := &followedJob{writer: sim.startMount(1, largeCacheBytes), busyDirectory: busyDirectory{reader: sim.startMount(2, largeCacheBytes)}}
	job.id, _ = job.writer.createPopulated("renders")
	job.writer.runTask(func() {
		for _, name := range []string{"task.log", "render.log"} {
			job.logs = append(job.logs, job.writer.createFragment(subject{job.id, name}, syscall.S_IFREG))
		}
	})
	sim.runFor(2 * time.Second)
	return job
}

func (job *followedJob) createFrame() {
	job.frameCount++
	job.writer.createFragment(subject{job.id, fmt.Sprint("frame", job.frameCount)}, syscall.S_IFREG)
}

func (job *followedJob) writeFrameAndLogs() {
	job.createFrame()
	for _, log := range job.logs {
		job.writer.saveFile(log, true)
	}
}

func TestTaskBetweenRepeatedListingsWaitsForNoRecall(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		job := sim.startFollowedJob()
		for range 2 {
			job.writer.runTask(job.writeFrameAndLogs)
			sim.runFor(longRoundTrip)
			job.reader.runTask(job.listWithAttributes)
			sim.runFor(2 * longRoundTrip)
		}
		job.writer.checkDuration("the task", longRoundTrip, job.writeFrameAndLogs)
	})
}

func TestListingPausesNoWriterDuringTheRecallOfAnotherFile(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		job := sim.startFollowedJob()
		job.reader.runTask(func() { job.reader.readFragment(job.logs[0], query{}) })
		sim.runFor(time.Second)
		job.reader.startTask(job.listWithAttributes)
		sim.runFor(longOneWayDelay * 3 / 4)
		job.writer.startTask(func() { job.writer.saveFile(job.logs[0], true) })
		sim.runFor(longOneWayDelay / 2)
		job.writer.checkDuration("the create", longRoundTrip/2, job.createFrame)
		sim.runFor(2 * time.Second)
	})
}

func TestFarmsTaskBesideAPollingReaderWaitsForOneRecall(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		job := sim.startFollowedJob()
		for index := range 8 {
			machine := sim.startMount(1, largeCacheBytes)
			machine.runTask(func() { machine.writeFrame(job.id, fmt.Sprint("other", index)) })
		}
		job.writer.runTask(job.writeFrameAndLogs)
		for _, id := range append([]uint64{job.id}, job.logs...) {
			job.reader.startTask(func() {
				for !job.isStopped {
					job.reader.readFragment(id, query{})
					job.reader.scheduler.Sleep(time.Millisecond)
				}
			})
		}
		sim.runFor(time.Second)
		job.writer.checkDuration("the task", longRoundTrip*3/2, job.writeFrameAndLogs)
		sim.runFor(time.Second)
		job.isStopped = true
		for _, id := range job.logs {
			if _, isCached := job.reader.readCached(id, query{}); !isCached {
				sim.reportViolation("the reader has no lease on a log 1 s after the task")
			}
		}
	})
}
