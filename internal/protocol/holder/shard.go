package holder

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/protocol/outage"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// A leader change or a new connection triggers a resend at once, so these intervals matter only
	// for a message that a node dropped.
	minResendInterval = 250 * time.Millisecond
	maxResendInterval = time.Second
	// A replay has prefetches pending at all shards at once. At those intervals, a farm's repetitions would keep the nodes from
	// finishing them. See journal/send-gate.md.
	minPrefetchResendInterval = 3 * time.Second
	maxPrefetchResendInterval = 8 * time.Second
	// maxRedirectsPerTick keeps two nodes that name each other as the leader from causing a busy loop.
	maxRedirectsPerTick = 3
)

// shard is a session's state for one shard of its site. Nothing blocks while mutex is held.
type shard struct {
	session *Session
	env     Environment
	number  uint32
	address *pb.Address
	// isRevalidating is true during the request of revalidateLeases.
	isRevalidating atomic.Bool

	mutex sync.Mutex
	cache *lease.Cache
	// leader is the node that requests are sent to.
	leader        uint32
	redirectCount int
	// sessionNumber is the highest lease session seen. A node that names a lower one is deposed.
	sessionNumber uint64
	requests      map[uint64]*request
	// awaitedCount counts the requests that are no prefetch.
	awaitedCount int
	// lastProgress is when the leader itself last replied, or when requests stopped being empty.
	lastProgress clock.Instant
	// lastAnsweredID is the highest request ID, also of a heartbeat, that was answered on the connection of the requests.
	lastAnsweredID uint64
	// silentSince is the time of the first message that was sent after a leader's latest answer, or 0.
	silentSince clock.Instant
	// lastAnswer is the time of that answer, or 0.
	lastAnswer clock.Instant
	leadership outage.Leadership
	// isUnreachable is true from the refusal of the requests until the next answer.
	isUnreachable bool
	// lastRequest is the latest use that needed a request.
	lastUse, lastRequest clock.Instant
	// requestCount counts the admitted requests.
	requestCount   uint64
	reloadPauseEnd clock.Instant
	// lastHeartbeat is when the timers last sent one.
	lastHeartbeat clock.Instant
	// queryCount counts the calls of Read, and missCount those that waited for a request.
	queryCount, missCount uint64
	// usage waits for the next heartbeat.
	usage []*pb.Usage

	// delayedRecalls are those for which the Handler still waits. lastRenewal is when a renewal was last accepted.
	delayedRecalls []*pb.LeaseSerial
	lastRenewal    clock.Instant

	invalidations invalidationTable
	fetches       fetchState
	relay         relayClient
}

// request is an element of shard.requests until its reply arrives or its caller gives up.
type request struct {
	// message is immutable, and has only the request ID, the fragment, the class and the body.
	message *pb.Message
	// reply is set before done occurs. It stays nil if the session is stopped.
	reply                *pb.Reply
	done                 Event
	admittedAt, resendAt clock.Instant
	resendInterval       time.Duration
	// barrierID is the session's last request ID at the latest send. Until a later ID is answered, the
	// request or its reply may be in a queue, where a copy would only add to the overload.
	barrierID uint64
}

// isPrefetch reports whether pending only fills a cache. The call that needs its fragments sends its own request.
func (pending *request) isPrefetch() bool {
	return pending.message.GetLoad() != nil && pending.message.Class > pb.Class_CLASS_DEMAND
}

func (pending *request) resetResendInterval() {
	pending.resendInterval = minResendInterval
	if pending.isPrefetch() {
		pending.resendInterval = minPrefetchResendInterval
	}
}

func (pending *request) increaseResendInterval() {
	limit := maxResendInterval
	if pending.isPrefetch() {
		limit = maxPrefetchResendInterval
	}
	pending.resendInterval = min(2*pending.resendInterval, limit)
}

// needsLeaderAnswerLocked reports whether only the leader's own answer ends a silence. The node renews also while the goroutine
// of the leader is blocked, which must not postpone a refusal. That of a prefetch may come later.
func (shard *shard) needsLeaderAnswerLocked(now clock.Instant) bool {
	return shard.awaitedCount > 0 || len(shard.requests) > 0 && now.Sub(shard.lastProgress) >= maxPrefetchResendInterval
}

func (shard *shard) recordSendLocked(pending *request, now clock.Instant) {
	pending.resendAt, pending.barrierID = now.Add(pending.resendInterval), shard.session.lastRequestID.Load()
}

func newShard(session *Session, number uint32) *shard {
	leader := session.env.GetLeader(number)
	if leader == 0 {
		leader = session.env.ListVoters(number)[0]
	}
	return &shard{
		session: session, env: session.env, number: number, address: &pb.Address{Site: session.address.Site, Shard: number},
		cache: lease.NewCache(session.cacheBytes), leader: leader, requests: map[uint64]*request{},
	}
}

// sendMessage sends one copy of message with the current time. The caller must not hold the mutex.
func (shard *shard) sendMessage(node uint32, message *pb.Message) {
	shard.sendTo(node, shard.address, message)
}

func (shard *shard) sendTo(node uint32, to *pb.Address, message *pb.Message) {
	shard.env.Send(node, &pb.Message{
		From: shard.session.address, To: to, RequestId: message.RequestId, SentAtNs: int64(shard.env.Now()),
		Class: message.Class, Fragment: message.Fragment, IsPeriodic: message.IsPeriodic, Body: message.Body,
	})
}

// exchangeMessages repeats message until it has a reply, which may be a refusal. If the body is a
// mutation, it has been passed to lease.Cache.EndMutation when exchangeMessages returns.
func (shard *shard) exchangeMessages(ctx context.Context, message *pb.Message) (*pb.Reply, error) {
	message.RequestId = shard.session.lastRequestID.Add(1)
	pending := &request{message: message, done: make(Event)}
	pending.resetResendInterval()
	if leader, isAdmitted := shard.admitRequest(pending); isAdmitted {
		shard.sendMessage(leader, message)
		if !pending.isPrefetch() {
			shard.session.startPolling()
		}
	}
	if err := shard.env.Wait(ctx, pending.done); err != nil && shard.cancelRequest(pending) {
		return nil, err
	}
	if pending.reply == nil {
		return nil, ErrClosed
	}
	return pending.reply, nil
}

// cancelRequest returns false if pending has already finished.
func (shard *shard) cancelRequest(pending *request) bool {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	isPending := shard.requests[pending.message.RequestId] != nil
	if isPending {
		shard.removeRequestLocked(pending, nil)
	}
	return isPending
}

// listRequestsLocked returns the pending requests, the oldest first.
func (shard *shard) listRequestsLocked() []*request {
	if len(shard.requests) == 0 {
		return nil
	}
	requests := make([]*request, 0, len(shard.requests))
	for _, id := range slices.Sorted(maps.Keys(shard.requests)) {
		requests = append(requests, shard.requests[id])
	}
	return requests
}

func (shard *shard) admitRequest(pending *request) (leader uint32, isAdmitted bool) {
	const maxRequestBytes = fragment.MaxMountMessageBytes - 1<<10 // sendMessage adds the addresses.
	now, byteCount := shard.env.Now(), pending.message.SizeVT()
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if !pending.message.GetLoad().GetIsForSite() && pending.message.GetWorkingSet() == nil { // These bring no lease to renew.
		shard.lastUse, shard.lastRequest = now, now
	}
	if shard.session.isStopped.Load() {
		shard.failRequestLocked(pending, nil)
		return 0, false
	}
	if shard.isUnreachable {
		shard.refuseRequestLocked(pending)
		return 0, false
	}
	if byteCount > maxRequestBytes {
		detail := fmt.Sprintf("the request has %d bytes, and the limit is %d", byteCount, maxRequestBytes)
		shard.failRequestLocked(pending, &pb.Reply{Code: pb.Code_CODE_ERRNO, Errno: uint32(syscall.EMSGSIZE), Detail: detail})
		return 0, false
	}
	pending.admittedAt = now
	shard.requestCount++
	shard.recordSendLocked(pending, now)
	if len(shard.requests) == 0 {
		shard.lastProgress = now
	}
	if !pending.isPrefetch() {
		shard.awaitedCount++
	}
	shard.requests[pending.message.RequestId] = pending
	shard.expectAnswerLocked(now)
	return shard.leader, true
}

func (shard *shard) expectAnswerLocked(now clock.Instant) {
	if shard.silentSince == 0 {
		shard.silentSince = now
	}
}

// removeRequestLocked takes a nil reply if the outcome is unknown.
func (shard *shard) removeRequestLocked(pending *request, reply *pb.Reply) {
	if shard.requests[pending.message.RequestId] != nil && !pending.isPrefetch() {
		shard.awaitedCount--
	}
	delete(shard.requests, pending.message.RequestId)
	if mutation := pending.message.GetMutation(); mutation != nil {
		shard.cache.EndMutation(mutation, reply)
	}
}

// failRequestLocked ends pending with an unknown outcome. failure is nil for ErrClosed.
func (shard *shard) failRequestLocked(pending *request, failure *pb.Reply) {
	shard.removeRequestLocked(pending, nil)
	pending.reply = failure
	shard.env.Notify(pending.done)
}

func (shard *shard) refuseRequestLocked(pending *request) {
	shard.failRequestLocked(pending, &pb.Reply{Code: pb.Code_CODE_UNREACHABLE, Detail: shard.env.DescribeSilentShard(shard.number)})
}

func (shard *shard) receiveReply(node uint32, message *pb.Message) {
	if message.From.GetNode() != 0 {
		shard.receiveRelayReply(node, message)
		return
	}
	requestID, reply := message.RequestId, message.GetReply()
	if reply.Code == pb.Code_CODE_NOT_LEADER {
		shard.followRedirect(node, reply, requestID)
		return
	}
	shard.session.recordLinks(reply)
	shard.mutex.Lock()
	isNewLeader := shard.recordAnswerLocked(node, max(reply.Session, lease.GetFirstSession(reply.Term)))
	shard.lastProgress = shard.lastAnswer
	if !message.IsPeriodic {
		shard.lastAnsweredID = max(shard.lastAnsweredID, requestID)
	}
	pending := shard.requests[requestID]
	if pending != nil && reply.Code == pb.Code_CODE_BUSY {
		pending.barrierID = 0
		pending = nil // The resend timer repeats it.
	}
	if pending != nil {
		shard.removeRequestLocked(pending, reply)
	}
	if !listing.IsPaged(reply) {
		shard.acceptReplyLocked(node, reply)
	}
	if pending != nil {
		pending.reply = reply
		shard.env.Notify(pending.done)
	}
	shard.mutex.Unlock()
	if isNewLeader {
		shard.switchLeader(node)
	}
}

func (shard *shard) acceptReplyLocked(node uint32, reply *pb.Reply) {
	shard.endExpiredRelaysLocked()
	shard.skipRenewalLocked(reply)
	shard.startInvalidationLocked(node, reply.Session, shard.cache.Accept(lease.GetGrantor(shard.address.Site, reply.Session), reply), false)
	shard.recordHintLocked(reply)
}

func (shard *shard) applyRecalls(node uint32, recalls *pb.Recalls) {
	shard.mutex.Lock()
	isNewLeader := !lease.IsRelayed(recalls.Session) && shard.recordAnswerLocked(node, recalls.Session)
	shard.startInvalidationLocked(node, recalls.Session, shard.cache.Recall(lease.GetGrantor(shard.address.Site, recalls.Session), recalls), len(recalls.Recalls) == 0)
	shard.mutex.Unlock()
	if isNewLeader {
		shard.switchLeader(node)
	}
}

// recordAnswerLocked notes a message from node as a leader, and reports whether requests should go there instead.
func (shard *shard) recordAnswerLocked(node uint32, sessionNumber uint64) (isNewLeader bool) {
	if node != shard.leader && sessionNumber != 0 && sessionNumber < shard.sessionNumber {
		return false
	}
	shard.sessionNumber = max(shard.sessionNumber, sessionNumber)
	now := shard.env.Now()
	if shard.silentSince != 0 && now.Sub(shard.silentSince) >= outageSilence {
		shard.reloadPauseEnd = now.Add(shard.session.getReloadPause())
	}
	shard.silentSince, shard.lastAnswer, shard.isUnreachable = 0, now, false
	return node != shard.leader
}

// followRedirect ignores a redirect to the leader of an earlier term than that of the latest answer. That node may be dead.
func (shard *shard) followRedirect(node uint32, redirect *pb.Reply, requestID uint64) {
	leader := redirect.LeaderNode
	isKnown := shard.env.HasNode(leader)
	shard.mutex.Lock()
	isOutdated := redirect.Term != 0 && lease.GetFirstSession(redirect.Term+1) <= shard.sessionNumber
	if pending := shard.requests[requestID]; pending != nil && pending.isPrefetch() && node == shard.leader {
		pending.barrierID = 0 // It is in no queue.
	}
	if leader == node && shard.silentSince != 0 { // It has won the election, and is still applying its log.
		shard.leadership.RecordMessage(shard.silentSince, shard.env.Now())
	} else if leader == 0 && node == shard.env.GetLeader(shard.number) {
		shard.leadership.RecordDenial(shard.env.Now())
	}
	isFollowed := isKnown && !isOutdated && node == shard.leader && leader != node && shard.redirectCount < maxRedirectsPerTick
	if isFollowed {
		shard.redirectCount++
	}
	shard.mutex.Unlock()
	if isFollowed {
		shard.switchLeader(leader)
	}
}

// switchLeader sends all pending requests to node, and a heartbeat if calls depend on its answer.
func (shard *shard) switchLeader(node uint32) {
	now := shard.env.Now()
	shard.mutex.Lock()
	shard.leader = node
	var messages []*pb.Message
	for _, pending := range shard.listRequestsLocked() {
		pending.resetResendInterval()
		shard.recordSendLocked(pending, now)
		messages = append(messages, pending.message)
	}
	if shard.awaitedCount > 0 || shard.isUnreachable {
		messages = append(messages, shard.session.newHeartbeat(nil))
	}
	shard.mutex.Unlock()
	for _, message := range messages {
		shard.sendMessage(node, message)
	}
}

// scheduleResend makes the next tick repeat the requests that a lost connection to node may have dropped.
func (shard *shard) scheduleResend(node uint32) {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.leader == node {
		for _, pending := range shard.requests {
			pending.resendAt, pending.barrierID = 0, 0
		}
	}
}
