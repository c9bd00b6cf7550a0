package holder

import (
	"cmp"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// pollInterval is the period of the timers while a request other than a prefetch is pending.
	pollInterval = 100 * time.Millisecond
	// searchDelay is the silence after which the periodic heartbeat goes to all replicas of the shard.
	// A new leader announces itself, so searching more often would only add to an overload.
	searchDelay = 250 * time.Millisecond
	// reconnectDelay is the silence in which a mount restores the connections that its own pause or a reset has ended.
	reconnectDelay = time.Second
	// pauseThreshold is the gap between two ticks above which this process was paused or suspended.
	pauseThreshold = 2 * lease.RenewalInterval
)

// tick is one run of a session's timers.
type tick struct {
	now clock.Instant
	// pause is how long this process did not run since the previous tick. It is no leader's silence.
	pause        time.Duration
	isRenewalDue bool
	// isRoundSkipped omits the periodic heartbeats to the leaders although isRenewalDue is set.
	isUnused, isRoundSkipped bool
	// lastReceipts caches Network.GetLastReceipt, which costs system calls, by node.
	lastReceipts map[uint32]clock.Instant
}

func (current tick) getLastReceipt(network Network, node uint32) clock.Instant {
	lastReceipt, isCached := current.lastReceipts[node]
	if !isCached {
		lastReceipt = network.GetLastReceipt(node)
		current.lastReceipts[node] = lastReceipt
	}
	return lastReceipt
}

func (session *Session) startPolling() {
	if !session.isPolling.Load() && !session.isPolling.Swap(true) {
		session.env.ResetTimer()
	}
}

// GetTimerDelay returns when to call RunTimers. Calls of the two must not overlap.
func (session *Session) GetTimerDelay() time.Duration {
	delay := session.nextRenewal.Sub(session.env.Now())
	if session.isPolling.Load() {
		return min(delay, pollInterval)
	}
	return delay
}

// RunTimers sends the heartbeats and the repetitions that are due, refuses the requests to silent shards, and trims the caches.
func (session *Session) RunTimers() {
	current := tick{now: session.env.Now()}
	if gap := current.now.Sub(session.lastTick); gap > pauseThreshold {
		current.pause = gap
	}
	if current.isRenewalDue = current.now >= session.nextRenewal; current.isRenewalDue {
		session.nextRenewal = current.now.Add(lease.RenewalInterval)
		current.isUnused = session.isUnused(current.now)
		current.isRoundSkipped = current.isUnused && !session.hasSkippedRound
		session.hasSkippedRound = current.isRoundSkipped
	}
	session.lastTick = current.now
	session.runTick(current)
}

func (session *Session) runTick(current tick) {
	if current.isRenewalDue && !session.isClosed.Load() {
		session.handler.RunMaintenance()
		session.startSettling()
	}
	// A request that is admitted after this store sets the flag again.
	session.isPolling.Store(false)
	current.lastReceipts = map[uint32]clock.Instant{}
	usedBytes, round := 0, new(heartbeatRound)
	for shard := range session.iterateShards {
		usedBytes += shard.runTick(current, round)
	}
	session.sendNodeHeartbeats(current, round)
	session.trimCaches(usedBytes-session.cacheBytes, current.now)
}

func (shard *shard) isActiveLocked(now clock.Instant) bool {
	return len(shard.requests) > 0 || shard.lastUse != 0 && now.Sub(shard.lastUse) < idleTimeout
}

// runTick sends what is due, or adds it to round, and returns the size of the cache.
func (shard *shard) runTick(current tick, round *heartbeatRound) (usedBytes int) {
	shard.mutex.Lock()
	shard.redirectCount = 0
	silence := shard.checkSilenceLocked(current)
	messages := shard.listDueRequestsLocked(current)
	if heartbeat := shard.scheduleHeartbeatLocked(current, round); heartbeat != nil {
		messages = append(messages, heartbeat)
	}
	hasAwaitedRequests := shard.awaitedCount > 0
	if hasAwaitedRequests {
		shard.session.isPolling.Store(true)
	}
	leader, relayNode, usedBytes := shard.leader, shard.runRelayTickLocked(current), shard.cache.GetUsedBytes()
	shard.mutex.Unlock()

	if relayNode != 0 {
		shard.sendToRelay(relayNode, shard.session.newPeriodicHeartbeat(nil))
	}
	for _, message := range messages {
		shard.sendMessage(leader, message)
	}
	if current.isRenewalDue && silence >= searchDelay && !shard.isLeaderConnected(leader) {
		for _, node := range shard.env.ListVoters(shard.number) {
			switch {
			case node == leader:
			case hasAwaitedRequests || shard.session.isRelay():
				shard.sendMessage(node, shard.session.newPeriodicHeartbeat(nil))
			default:
				round.addShard(node, shard.number, nil)
			}
		}
	}
	return usedBytes
}

// isLeaderConnected reports whether node is reachable and has announced that it leads. Its silence is then an overload.
func (shard *shard) isLeaderConnected(node uint32) bool {
	return shard.env.GetLeader(shard.number) == node && shard.env.IsConnected(node)
}

// checkSilenceLocked returns how long no leader has answered, and refuses the requests if that is too long.
func (shard *shard) checkSilenceLocked(current tick) time.Duration {
	if !shard.isActiveLocked(current.now) {
		shard.silentSince, shard.isUnreachable = 0, false
	}
	if shard.silentSince == 0 {
		return 0
	}
	shard.silentSince = min(shard.silentSince.Add(current.pause), current.now)
	silence := current.now.Sub(shard.silentSince)
	if announced := shard.env.GetLeader(shard.number); announced != 0 && silence >= searchDelay {
		shard.leadership.RecordMessage(shard.silentSince, current.getLastReceipt(shard.env, announced))
	}
	if shard.leadership.IsOverloaded(current.now, shard.silentSince) {
		return silence
	}
	// The timeout starts at the latest answer, but at most one heartbeat interval before silentSince.
	if min(silence+lease.RenewalInterval, current.now.Sub(cmp.Or(shard.lastAnswer, shard.silentSince))) < fragment.RefusalTimeout {
		if silence >= reconnectDelay && len(shard.requests) > 0 && !shard.isMajorityConnected() {
			shard.refuseOldRequestsLocked(current.now)
		}
		return silence
	}
	// The answer may be among the bytes that this process has had no time to read.
	if !shard.env.HasUnreadBytes(shard.leader) {
		shard.isUnreachable = true
		for _, pending := range shard.listRequestsLocked() {
			shard.refuseRequestLocked(pending)
		}
	}
	return silence
}

func (shard *shard) isMajorityConnected() bool {
	voters, connectedCount := shard.env.ListVoters(shard.number), 0
	for _, node := range voters {
		if shard.env.HasRequestConnection(node) {
			connectedCount++
		}
	}
	return 2*connectedCount > len(voters)
}

// refuseOldRequestsLocked counts the time in which the leader still answered, because a request may have spent it waiting for a cut.
func (shard *shard) refuseOldRequestsLocked(now clock.Instant) {
	for _, pending := range shard.listRequestsLocked() {
		if now.Sub(pending.admittedAt) >= fragment.RefusalTimeout {
			shard.refuseRequestLocked(pending)
		}
	}
}

// listDueRequestsLocked returns the requests to repeat, and a heartbeat whose answer lets the others be repeated.
func (shard *shard) listDueRequestsLocked(current tick) []*pb.Message {
	if shard.awaitedCount == 0 && !current.isRenewalDue {
		return nil
	}
	var messages []*pb.Message
	needsBarrier := false
	for _, pending := range shard.listRequestsLocked() {
		switch {
		case pending.resendAt > current.now:
		case pending.barrierID != 0 && pending.barrierID >= shard.lastAnsweredID:
			needsBarrier = true
			if pending.isPrefetch() && current.isRenewalDue {
				pending.increaseResendInterval()
				pending.resendAt = current.now.Add(pending.resendInterval)
			}
		default:
			pending.increaseResendInterval()
			shard.recordSendLocked(pending, current.now)
			messages = append(messages, pending.message)
		}
	}
	if needsBarrier && current.isRenewalDue {
		messages = append(messages, shard.session.newHeartbeat(nil))
	}
	return messages
}
