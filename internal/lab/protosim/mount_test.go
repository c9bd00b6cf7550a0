package protosim

import (
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	minResendInterval = 250 * time.Millisecond
	maxResendInterval = time.Second
	largeCacheBytes   = 1 << 30
)

// mount speaks the protocol of package session, with tasks instead of goroutines.
type mount struct {
	machineClock
	sim       *simulation
	site      *site
	id        uint64
	scheduler *task.Scheduler
	timer     timer
	// isStreaming is sent with each AcquireWrite.
	isStreaming bool
	shards      []*mountShard

	isCrashed, isPaused, isIsolated bool
	pausedEvents                    []func()
	// invalidationDelay is the longest time between a recall and its acknowledgement.
	invalidationDelay time.Duration
	// taskCount counts the tasks of startTask.
	taskCount int

	lastRequestID, lastSequence, lastAbandoned uint64
	unresolved                                 []*pb.Mutation
	// lockedSubjects has what a task is changing. changed is notified when it shrinks, or a release is requested.
	lockedSubjects map[subject]bool
	changed        task.Signal
	isOpen         map[uint64]bool
	writeLeases    map[uint64]*writeLease
	// returnedVersions has the highest version of each fragment that a read has returned.
	returnedVersions map[uint64]uint64
}

type mountShard struct {
	mount    *mount
	number   uint32
	cache    *lease.Cache
	requests map[uint64]*request
	usage    []*pb.Usage
	// lastAnswer is a leader's latest message. silentSince is the first request after it, or 0.
	lastAnswer, silentSince clock.Instant
}

type request struct {
	message *pb.Message
	reply   *pb.Reply
	signal  task.Signal
}

func (sim *simulation) startMount(siteNumber uint32, cacheBytes int) *mount {
	sim.counts["mount"]++
	created := &mount{
		machineClock: sim.newClock(), sim: sim, site: sim.getSite(siteNumber), id: uint64(100*sim.counts["mount"]) + uint64(siteNumber),
		lockedSubjects: map[subject]bool{}, isOpen: map[uint64]bool{}, writeLeases: map[uint64]*writeLease{}, returnedVersions: map[uint64]uint64{},
	}
	created.scheduler = task.NewScheduler(created.Now)
	created.timer = timer{clock: &created.machineClock, schedule: created.scheduleEvent, run: func() {}}
	for number := range sim.shardCount {
		created.shards = append(created.shards, &mountShard{mount: created, number: number, cache: lease.NewCache(cacheBytes), requests: map[uint64]*request{}})
	}
	sim.mounts = append(sim.mounts, created)
	created.scheduleEvent(sim.drawDuration(lease.RenewalInterval), created.sendHeartbeats)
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
	for _, shard := range mount.shards {
		shard.silentSince = 0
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

func (mount *mount) getShard(id uint64) *mountShard { return mount.shards[fragment.GetShard(id)] }

func (mount *mount) sendHeartbeats() {
	for _, shard := range mount.shards {
		shard.sendHeartbeat()
	}
	mount.scheduleEvent(lease.RenewalInterval, mount.sendHeartbeats)
}

func (shard *mountShard) sendHeartbeat() {
	shard.mount.lastRequestID++
	shard.sendRequest(&pb.Message{RequestId: shard.mount.lastRequestID, Body: &pb.Message_Heartbeat{Heartbeat: &pb.Heartbeat{Usage: shard.usage}}})
	shard.usage = nil
}

func (shard *mountShard) sendRequest(message *pb.Message) {
	if shard.silentSince == 0 {
		shard.silentSince = shard.mount.Now()
	}
	shard.sendMessage(message)
}

func (shard *mountShard) sendMessage(message *pb.Message) {
	mount, site := shard.mount, shard.mount.site.number
	message.From, message.To, message.SentAtNs = &pb.Address{Site: site, Mount: mount.id}, &pb.Address{Site: site, Shard: shard.number}, int64(mount.Now())
	if !mount.isIsolated {
		mount.sim.network.sendMessage(site, message)
	}
}

// resendRequests runs when the shard has a new leader.
func (shard *mountShard) resendRequests() {
	for _, id := range slices.Sorted(maps.Keys(shard.requests)) {
		shard.sendRequest(shard.requests[id].message)
	}
	shard.sendHeartbeat()
}

// callShard repeats message until it has a reply, or no leader has answered for fragment.RefusalTimeout.
func (mount *mount) callShard(message *pb.Message) *pb.Reply {
	sim, shard, startTime := mount.sim, mount.getShard(message.Fragment), mount.sim.loop.GetElapsedTime()
	mount.lastRequestID++
	message.RequestId, message.Class = mount.lastRequestID, max(message.Class, pb.Class_CLASS_DEMAND)
	pending := &request{message: message}
	shard.requests[message.RequestId] = pending
	for interval := minResendInterval; pending.reply == nil; interval = min(2*interval, maxResendInterval) {
		shard.sendRequest(message)
		if refusalTime := max(shard.lastAnswer, shard.silentSince.Add(-lease.RenewalInterval)).Add(fragment.RefusalTimeout); mount.Now() < refusalTime {
			mount.scheduler.Wait(&pending.signal, min(refusalTime, mount.Now().Add(interval)))
		} else {
			shard.finishRequest(pending, &pb.Reply{Code: pb.Code_CODE_UNREACHABLE, Detail: "no leader answers"})
		}
	}
	reply, duration := pending.reply, sim.loop.GetElapsedTime()-max(startTime, sim.partitionTime)
	sim.counts[reply.Code.String()]++
	if reply.Code == pb.Code_CODE_UNREACHABLE || reply.Errno == uint32(syscall.ENOSPC) {
		mount.getWriteLease(message.Fragment).isUncertain = true
	}
	switch {
	case reply.Code == pb.Code_CODE_GONE && sim.model.isLinked(message.Fragment):
		sim.reportViolation("mount %d was told that the linked %s is deleted", mount.id, fragment.Format(message.Fragment))
	case reply.Code > pb.Code_CODE_FENCED, reply.Code == pb.Code_CODE_UNREACHABLE && sim.forbidsErrors:
		sim.reportViolation("%s", formatTrace("request %v of mount %d failed: %v", []any{message, mount.id, reply}))
	case reply.Code == pb.Code_CODE_UNREACHABLE && sim.partitionTime != 0 && duration > refusalLimit:
		sim.reportViolation("%s", formatTrace("request %v of mount %d was refused only after %v: %v", []any{message, mount.id, duration, reply}))
	}
	return reply
}

func (shard *mountShard) finishRequest(pending *request, reply *pb.Reply) {
	delete(shard.requests, pending.message.RequestId)
	if mutation := pending.message.GetMutation(); mutation != nil {
		shard.cache.EndMutation(mutation, reply)
	}
	pending.reply = reply
	pending.signal.Notify()
}

func (mount *mount) deliverMessage(message *pb.Message) {
	if !mount.isIsolated {
		mount.scheduleEvent(0, func() { mount.shards[message.From.Shard].receiveMessage(message) })
	}
}

func (shard *mountShard) receiveMessage(message *pb.Message) {
	site := shard.mount.site.number
	switch body := message.Body.(type) {
	case *pb.Message_Reply:
		shard.lastAnswer, shard.silentSince = shard.mount.Now(), 0
		if pending := shard.requests[message.RequestId]; pending != nil && body.Reply.Code != pb.Code_CODE_BUSY {
			shard.finishRequest(pending, body.Reply)
		}
		if recalls := shard.cache.Accept(site, body.Reply).Recalls; len(recalls) > 0 {
			shard.acknowledgeRecalls(body.Reply.Session, recalls)
		}
	case *pb.Message_Recalls:
		shard.lastAnswer, shard.silentSince = shard.mount.Now(), 0
		shard.acknowledgeRecalls(body.Recalls.Session, shard.cache.Recall(site, body.Recalls).Recalls)
	case *pb.Message_FindReferences:
		referenced := slices.DeleteFunc(slices.Clone(body.FindReferences.Orphans), func(id uint64) bool { return !shard.mount.isOpen[id] })
		shard.sendMessage(&pb.Message{RequestId: message.RequestId, Body: &pb.Message_Reply{Reply: &pb.Reply{Fragments: referenced}}})
	case *pb.Message_Probe:
		shard.sendMessage(&pb.Message{RequestId: message.RequestId, Body: &pb.Message_Reply{Reply: new(pb.Reply)}})
		if body.Probe.ReleaseFence != 0 {
			shard.mount.requestRelease(body.Probe.Fragment, body.Probe.ReleaseFence)
		}
	}
}

func (shard *mountShard) acknowledgeRecalls(session uint64, recalls []*pb.LeaseSerial) {
	shard.mount.scheduleEvent(shard.mount.sim.drawDuration(shard.mount.invalidationDelay), func() {
		shard.sendMessage(&pb.Message{Body: &pb.Message_RecallAck{RecallAck: &pb.RecallAck{Session: session, Recalls: recalls}}})
	})
}
