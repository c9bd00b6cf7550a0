package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// baseRetryInterval is added to twice the round trip for the first repetition of a request.
	baseRetryInterval = 150 * time.Millisecond
	// maxRetryInterval leaves several attempts within fragment.RefusalTimeout.
	maxRetryInterval = 800 * time.Millisecond
	// bulkRetryFactor stretches the intervals of requests that are large, or whose reply is, so that
	// a queue on the link does not fill with duplicates.
	bulkRetryFactor = 6
	// livenessPollInterval is how often a waiting task checks that its peer is still reachable.
	livenessPollInterval = 100 * time.Millisecond
)

// call is an open request. All its copies have the same ID, whichever address they are sent to.
type call struct {
	id       uint64
	template *pb.Message
	replies  []*pb.Message
	signal   task.Signal
	// lastAnswer is the start of the call or the last CODE_PENDING reply.
	lastAnswer clock.Instant
	retryAt    clock.Instant
	retryCount int
}

// getHeartbeatID returns the request ID of all heartbeats of term. Its calls have higher IDs, so a
// reply to another term's leader, which has another clock, matches nothing.
func getHeartbeatID(term uint64) uint64 { return term << 40 }

// getPushID returns the request ID of the replies that the leader of term gets without a request.
func getPushID(term uint64) uint64 { return getHeartbeatID(term) + 1 }

func (leader *Leader) openCall(template *pb.Message) *call {
	leader.lastCallID++
	open := &call{id: leader.lastCallID, template: template, lastAnswer: leader.env.Now()}
	leader.calls[open.id] = open
	return open
}

func (leader *Leader) closeCall(open *call) { delete(leader.calls, open.id) }

func (leader *Leader) makeCopy(open *call) *pb.Message {
	template := open.template
	return &pb.Message{
		RequestId: open.id, SentAtNs: int64(leader.env.Now()), Class: template.Class, Fragment: template.Fragment, Body: template.Body,
	}
}

// scheduleRetry sets when to repeat a request that was just sent to site.
func (leader *Leader) scheduleRetry(open *call, site uint32) {
	interval := baseRetryInterval
	if peer := leader.getPeer(site); peer != nil {
		interval += 2 * peer.roundTripTime
	}
	interval = min(interval<<min(open.retryCount, 3), maxRetryInterval)
	if site != leader.config.Site && (open.template.Class >= pb.Class_CLASS_PREFETCH || open.template.GetDeliver() != nil) {
		interval *= bulkRetryFactor
	}
	open.retryCount++
	open.retryAt = leader.env.Now().Add(interval)
}

// receiveNext returns the next reply, or nil after livenessPollInterval or when a retry is due.
func (leader *Leader) receiveNext(open *call) *pb.Message {
	if len(open.replies) == 0 {
		leader.scheduler.Wait(&open.signal, min(open.retryAt, leader.env.Now().Add(livenessPollInterval)))
	}
	if len(open.replies) == 0 {
		return nil
	}
	reply := open.replies[0]
	open.replies = open.replies[1:]
	return reply
}

func (leader *Leader) receiveReply(message *pb.Message) {
	open := leader.calls[message.RequestId]
	// A mount may answer only its own requests. Any other reply would speak for a shard.
	if mount := message.From.Mount; mount != 0 && (open == nil || cmp.Or(open.template.GetProbe().GetMount(), open.template.GetFindReferences().GetMount()) != mount) {
		return
	}
	if message.RequestId == getHeartbeatID(leader.config.Term) {
		leader.receiveHeartbeatReply(message)
		return
	}
	if message.RequestId == getPushID(leader.config.Term) {
		leader.acceptReply(message.From.Site, message.GetReply())
		return
	}
	switch code := message.GetReply().GetCode(); {
	case open == nil || code == pb.Code_CODE_NOT_LEADER:
	case code == pb.Code_CODE_PENDING:
		open.lastAnswer = leader.env.Now()
	default:
		open.replies = append(open.replies, message)
		open.signal.Notify()
	}
}

// retryCalls repeats all open requests now, because a peer has a new leader or is reachable again.
func (leader *Leader) retryCalls() {
	for _, id := range slices.Sorted(maps.Keys(leader.calls)) {
		open := leader.calls[id]
		open.retryAt, open.retryCount = 0, 0
		open.signal.Notify()
	}
}

// callShard repeats request until the shard at to answers it or is unreachable.
func (leader *Leader) callShard(to *pb.Address, request *pb.Message) *pb.Reply {
	open := leader.openCall(request)
	defer leader.closeCall(open)
	hasHeartbeats := to.Site != leader.config.Site && to.Shard == leader.config.Shard
	for {
		now := leader.env.Now()
		if leader.isUnreachable(to.Site) || !hasHeartbeats && now.Sub(open.lastAnswer) > fragment.RefusalTimeout && !leader.isResuming() {
			return makeRefusal("shard %d of %s does not answer %s", to.Shard, leader.formatSites(to.Site), leader.formatSites(leader.config.Site))
		}
		if now >= open.retryAt {
			leader.sendOneWay(to, leader.makeCopy(open))
			leader.scheduleRetry(open, to.Site)
		}
		if reply := leader.receiveNext(open); reply != nil {
			return reply.GetReply()
		}
	}
}
