package protosim

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const largeCacheBytes = 1 << 30

// mount is a process with a holder.Session, whose Environment and Handler it is. Its tasks stand for package volume.
type mount struct {
	machineClock
	holder.TaskRuntime
	sim       *simulation
	site      *site
	id        uint64
	session   *holder.Session
	scheduler *task.Scheduler
	timer     timer
	// timerReset interrupts the wait for the session's next tick.
	timerReset task.Signal
	// announcedLeaders is indexed by shard.
	announcedLeaders []uint32
	// isStreaming is sent with each AcquireWrite.
	isStreaming bool
	// isMapping states that its write leases are for page faults.
	isMapping bool

	isCrashed, isPaused, isIsolated bool
	pausedEvents                    []func()
	// invalidationDelay is the longest time that an invalidation takes, and that a recall is postponed.
	invalidationDelay time.Duration
	// taskCount counts the tasks of startTask.
	taskCount int

	unresolved []*mutationRecord
	// lockedSubjects has what a task is changing. changed is notified when it shrinks, or a release is requested.
	lockedSubjects map[subject]bool
	changed        task.Signal
	isOpen         map[uint64]bool
	writeLeases    map[uint64]*writeLease
	kernelCache    map[uint64][]kernelEntry
	// returnedVersions has the highest version of each fragment that a read has returned.
	returnedVersions map[uint64]uint64
	delegatedLocks   map[uint64]*delegatedLock
	// acquisitionCounts counts, by file, the requests for its write lease that are in progress.
	acquisitionCounts map[uint64]int
	// receiveDelay is how long each message waits unread, as in an overloaded process.
	receiveDelay time.Duration
}

func (sim *simulation) startMount(siteNumber uint32, cacheBytes int) *mount {
	sim.counts["mount"]++
	created := &mount{
		machineClock: sim.newClock(), sim: sim, site: sim.getSite(siteNumber), id: uint64(100*sim.counts["mount"]) + uint64(siteNumber),
		lockedSubjects: map[subject]bool{}, isOpen: map[uint64]bool{}, writeLeases: map[uint64]*writeLease{}, returnedVersions: map[uint64]uint64{},
		kernelCache: map[uint64][]kernelEntry{}, delegatedLocks: map[uint64]*delegatedLock{}, acquisitionCounts: map[uint64]int{},
	}
	created.scheduler = task.NewScheduler(created.Now)
	created.TaskRuntime = holder.NewTaskRuntime(created.scheduler)
	created.timer = timer{clock: &created.machineClock, schedule: created.scheduleEvent, run: func() {}}
	for _, group := range created.site.groups {
		created.announcedLeaders = append(created.announcedLeaders, group.getLeaderNode())
	}
	created.session = holder.NewSession(holder.Config{
		Site: siteNumber, ShardCount: sim.shardCount, Mount: created.id, CacheBytes: cacheBytes, FirstRenewalDelay: sim.drawDuration(lease.RenewalInterval),
	}, created, created)
	sim.mounts = append(sim.mounts, created)
	created.scheduleEvent(0, func() { created.Go(func() { created.session.RunTimerTask(created.scheduler, &created.timerReset) }) })
	return created
}

// scheduleEvent runs function and then the runnable tasks after delay, or after the pause that covers that time.
func (mount *mount) scheduleEvent(delay time.Duration, function func()) {
	mount.sim.loop.Schedule(delay, func() {
		if mount.isPaused {
			mount.pausedEvents = append(mount.pausedEvents, function)
		} else if !mount.isCrashed {
			function()
			mount.scheduler.Run()
			mount.timer.setDeadline(mount.scheduler.GetNextDeadline())
		}
	})
}

func (mount *mount) resumeProcess() {
	for _, function := range mount.pausedEvents {
		mount.scheduleEvent(mount.sim.drawDuration(time.Millisecond), function)
	}
	mount.isPaused, mount.pausedEvents = false, nil
}

func (mount *mount) crashProcess() {
	mount.isCrashed = true
	mount.scheduler.Stop()
	index := slices.Index(mount.sim.mounts, mount)
	mount.sim.mounts = slices.Delete(mount.sim.mounts, index, index+1)
}

func (mount *mount) startTask(function func()) {
	mount.taskCount++
	mount.scheduleEvent(0, func() {
		mount.scheduler.Go(func() {
			function()
			mount.taskCount--
		})
	})
}

// runTask runs the simulation until function, as a task of mount, has returned.
func (mount *mount) runTask(function func()) {
	isDone := false
	mount.startTask(func() {
		function()
		isDone = true
	})
	mount.sim.waitUntil("a mount's task returns", 2*time.Minute, func() bool { return isDone })
}

// callShard sends a request that is no mutation, and returns its reply.
func (mount *mount) callShard(message *pb.Message) *pb.Reply {
	startTime := mount.sim.loop.GetElapsedTime()
	message.Class = max(message.Class, pb.Class_CLASS_DEMAND)
	reply, err := mount.session.Call(context.Background(), message)
	return mount.checkReply(message.Fragment, message, startTime, reply, err)
}

// convertError returns the reply for which a holder.Session returns err.
func convertError(err error) *pb.Reply {
	failure := &pb.Reply{Code: pb.Code_CODE_ERRNO, Detail: err.Error()}
	switch errno, _ := errors.AsType[syscall.Errno](err); {
	case errors.Is(err, holder.ErrConflict):
		failure.Code = pb.Code_CODE_CONFLICT
	case errors.Is(err, holder.ErrFenced):
		failure.Code = pb.Code_CODE_FENCED
	case holder.IsOutcomeUnknown(err):
		failure.Code = pb.Code_CODE_UNREACHABLE
	case errno == syscall.ESTALE:
		failure.Code = pb.Code_CODE_GONE
	default:
		failure.Errno = uint32(errno)
	}
	return failure
}

// checkReply checks the result of request, which is about id and began at startTime, and returns it as a reply.
func (mount *mount) checkReply(id uint64, request any, startTime time.Duration, reply *pb.Reply, err error) *pb.Reply {
	sim := mount.sim
	if err != nil {
		reply = convertError(err)
	}
	sim.counts[reply.GetCode().String()]++
	if reply.Code == pb.Code_CODE_UNREACHABLE || reply.Errno == uint32(syscall.ENOSPC) {
		mount.getWriteLease(id).isUncertain = true
	}
	switch duration := sim.loop.GetElapsedTime() - max(startTime, sim.partitionTime); {
	case reply.Code == pb.Code_CODE_GONE && sim.model.isLinked(id):
		sim.reportViolation("mount %d was told that the linked %s is deleted", mount.id, fragment.Format(id))
	case reply.Errno == uint32(syscall.EIO), reply.Code == pb.Code_CODE_UNREACHABLE && sim.forbidsErrors:
		sim.reportViolation("%s", formatTrace("request %+v of mount %d failed: %v", []any{request, mount.id, reply}))
	case reply.Code == pb.Code_CODE_UNREACHABLE && sim.partitionTime != 0 && duration > refusalLimit:
		sim.reportViolation("%s", formatTrace("request %+v of mount %d was refused only after %v: %v", []any{request, mount.id, duration, reply}))
	}
	return reply
}
