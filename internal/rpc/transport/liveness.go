package transport

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// Liveness is counted in ticks of one timer per endpoint and not in elapsed time, so a process that
// was itself paused or starved does not blame its peers.
const (
	tickInterval = 100 * time.Millisecond
	// ackDelayTicks is how long received traffic may wait for other traffic to answer it.
	ackDelayTicks = 4
	// silenceTicks is how long sent traffic may stay unanswered, besides the round trip.
	silenceTicks = 12
	// mountSilenceTicks replaces it at a node's end of a mount's connection, where closing only frees memory. A busy
	// mount would get no probe and no reply until it has reconnected.
	mountSilenceTicks = 300
	// congestedSilenceTicks replaces it while another connection hears from the same node of the site. The node is then
	// busy or its link is full, and the handshakes of a thousand new connections would add to that.
	congestedSilenceTicks = 100
	// mountAckDelayTicks replaces ackDelayTicks at the mount's end, so that its next heartbeat acknowledges a renewal.
	mountAckDelayTicks = mountSilenceTicks / 6
	// callPingTicks and idlePingTicks are the silence after which a connection with and without
	// outgoing calls sends a ping.
	callPingTicks = 2
	idlePingTicks = 100
	// backlogPingTicks replaces callPingTicks for backlogValidityTicks after the peer has reported a backlog. A farm's machines
	// all wait for each reply, and their pings would be a seventh of a node's packets.
	backlogPingTicks     = 6
	backlogValidityTicks = 20
)

// liveness detects a silent peer. Every frame but an ack must be followed by some bytes in the
// opposite direction, and so must the bytes of a TLS record that a slow link delivers over several ticks.
type liveness struct {
	isAnswerExpected atomic.Bool
	isAnswerOwed     atomic.Bool
	isReadSuspended  atomic.Bool
	// partialRequestBudget is the budget of the request that is being read, or nil.
	partialRequestBudget atomic.Pointer[requestBudget]
	// hasDecrypted is set by each received part of a frame, and cleared by each tick.
	hasDecrypted atomic.Bool
	// hasReceivedFrame is set with hasDecrypted, and never cleared.
	hasReceivedFrame atomic.Bool
	// minTimeoutTicks is from SetMinSilenceTimeout.
	minTimeoutTicks atomic.Int32
	// owedTicks counts the ticks for which an answer has been owed. Every sent frame resets it.
	owedTicks atomic.Int32
	// backlogTicks is the remainder of backlogValidityTicks.
	backlogTicks atomic.Int32

	// These belong to the monitor goroutine.
	timeoutTicks    int
	ackDelayTicks   int32
	unansweredTicks int
	quietTicks      int
}

func (l *liveness) noteSent(kind frameKind) {
	l.isAnswerOwed.Store(false)
	l.owedTicks.Store(0)
	if kind != kindAck {
		l.isAnswerExpected.Store(true)
	}
}

func (l *liveness) noteReceived(kind frameKind) {
	if !l.hasDecrypted.Load() {
		l.hasDecrypted.Store(true)
		l.hasReceivedFrame.Store(true)
	}
	if l.isAnswerExpected.Load() {
		l.isAnswerExpected.Store(false)
	}
	if kind != kindAck && !l.isAnswerOwed.Load() {
		l.isAnswerOwed.Store(true)
	}
}

// HasReceivedFrame reports whether the peer is known to accept this end. In TLS 1.3, a dial succeeds before the peer checks the certificate.
func (conn *Conn) HasReceivedFrame() bool { return conn.liveness.hasReceivedFrame.Load() }

// HasUnreadBytes reports whether the peer has answered, and the reader goroutine is waiting for a processor.
func (conn *Conn) HasUnreadBytes() bool {
	byteCount := 0
	err := conn.socket.raw.Control(func(descriptor uintptr) {
		byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) // It is 0 after a failure.
	})
	return err == nil && byteCount > 0
}

// GetLastReceipt returns when bytes were last read, or the current time if some are unread.
func (conn *Conn) GetLastReceipt() clock.Instant {
	if conn.HasUnreadBytes() {
		return clock.Now()
	}
	return clock.Instant(conn.socket.lastRead.Load())
}

// SetMinSilenceTimeout lets the peer leave traffic unanswered for at least timeout. It suits a connection
// whose user detects the peer's failure by other means.
func (conn *Conn) SetMinSilenceTimeout(timeout time.Duration) {
	conn.liveness.minTimeoutTicks.Store(int32(timeout / tickInterval))
}

// getTimeoutTicks includes the starvation allowance. That at most doubles a timeout on which a failover depends.
func (conn *Conn) getTimeoutTicks() int {
	allowanceTicks, minTicks := int(conn.endpoint.GetStarvationAllowance()/tickInterval), int(conn.liveness.minTimeoutTicks.Load())
	if minTicks == 0 {
		allowanceTicks = min(allowanceTicks, silenceTicks)
	}
	return max(conn.liveness.timeoutTicks, minTicks) + allowanceTicks
}

// isSilent reports whether the peer has failed. conns has all connections of the endpoint.
func (conn *Conn) isSilent(conns []*Conn, timeoutTicks int) bool {
	if conn.liveness.unansweredTicks < timeoutTicks {
		return false
	}
	isSiteNode := conn.identity.Role == pki.RoleNode && conn.identity.Site == conn.endpoint.GetIdentity().Site
	if !isSiteNode || conn.liveness.unansweredTicks >= congestedSilenceTicks {
		return true
	}
	// The earliest send that is still unanswered is at least timeoutTicks old, so a node that had failed by then is not excused.
	cutoff := clock.Now().Add(-time.Duration(timeoutTicks-1) * tickInterval)
	return !slices.ContainsFunc(conns, func(other *Conn) bool {
		return other != conn && other.identity == conn.identity && clock.Instant(other.socket.lastRead.Load()) > cutoff
	})
}

// checkLiveness runs once per tick. conns has all connections of the endpoint.
func (conn *Conn) checkLiveness(conns []*Conn) {
	l := &conn.liveness
	isReadSuspended := l.isReadSuspended.Load()
	hasReceived, timeoutTicks := conn.socket.hasReceived.Swap(false), conn.getTimeoutTicks()
	if !l.hasDecrypted.Swap(false) && hasReceived {
		l.isAnswerOwed.Store(true)
	}
	if hasReceived || isReadSuspended || l.unansweredTicks >= timeoutTicks-1 && conn.HasUnreadBytes() {
		l.quietTicks, l.unansweredTicks = 0, 0
	} else {
		l.quietTicks++
		if l.isAnswerExpected.Load() {
			l.unansweredTicks++
		}
	}
	pingTicks := callPingTicks
	if l.backlogTicks.Load() > 0 {
		l.backlogTicks.Add(-1)
		pingTicks = backlogPingTicks
	}
	switch {
	case conn.endpoint.credentials.IsRefused(conn.identity, conn.serial), conn.IsEvicted():
		conn.closeWithCause(pki.ErrRevoked)
	case conn.isSilent(conns, timeoutTicks):
		conn.closeWithCause(ErrPeerSilent)
	case conn.hasStalledRequest():
		conn.closeWithCause(errStalledRequest)
	case (isReadSuspended || l.isAnswerOwed.Load()) && l.owedTicks.Add(1) == l.ackDelayTicks:
		conn.sendSignal(kindAck, 0)
	case l.isAnswerExpected.Load():
	case l.quietTicks >= idlePingTicks || (l.quietTicks >= pingTicks && conn.caller.hasCalls()):
		// The ping may stay queued behind a blocked write, so the timeout starts here.
		l.isAnswerExpected.Store(true)
		conn.sendSignal(kindPing, 0)
	}
}
