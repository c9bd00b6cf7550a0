package gateway

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const (
	// These are the intervals between polls of an egress. idlePollTicks applies while this node sends only
	// deferred messages on the link. It is the interval of the shards' heartbeats, whose packet the poll shares.
	selectedPollTicks = 3
	idlePollTicks     = 5
	standbyPollTicks  = 20
	// usedTicks is how long selectedPollTicks applies after any other message, or the end of a call.
	usedTicks = 20
	// pollTimeoutTicks is how long a poll may stay unanswered before the next candidate takes over.
	pollTimeoutTicks = 5
	// pollDelay covers the time in which the shards of a node send their heartbeats.
	pollDelay = 2 * time.Millisecond
)

// egress is a node of this site, possibly this node, that can act as gateway of a link. The link's
// mutex protects it.
type egress struct {
	nodeAddress
	gateway *Gateway
	peer    *transport.Peer // Nil for this node.
	// unansweredTicks is 0 unless a poll is outstanding.
	unansweredTicks int
	lastPollTick    int
	direct          contact
	onward          []contact
	rate            int64
	isOverloaded    bool
	// silentSince is the start of the silence that another node reported at reportTime, which is 0 without a report.
	silentSince, reportTime time.Duration
}

func (e *egress) getAddress() nodeAddress { return e.nodeAddress }

func (e *egress) isHealthy() bool { return e.isAlive() && !e.gateway.isDegraded(e.node) }

func (e *egress) isAlive() bool {
	return e.peer == nil || (e.unansweredTicks <= pollTimeoutTicks && (e.peer.GetConn() != nil || !e.peer.IsDown()))
}

func (l *link) newEgress(address nodeAddress) *egress {
	e := &egress{nodeAddress: address, gateway: l.gateway}
	if address.node != l.gateway.node {
		e.peer = l.gateway.getLANPeer(address, transport.LaneControl)
	}
	return e
}

func (l *link) getEgress() nodeAddress {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.selectEgress().nodeAddress
}

// selectEgress returns the first healthy candidate that has a session, else a degraded one that has,
// else the first live one, else this node.
func (l *link) selectEgress() *egress {
	var fallback *egress
	for _, e := range l.egresses.members {
		if e.direct.isUp && e.isHealthy() {
			return e
		}
		if e.isAlive() && (fallback == nil || e.direct.isUp && !fallback.direct.isUp) {
			fallback = e
		}
	}
	if fallback == nil {
		return &egress{nodeAddress: nodeAddress{node: l.gateway.node}}
	}
	return fallback
}

func (l *link) pollEgresses(tickNumber int) {
	l.egresses.runTick(l.newEgress)
	selected := l.selectEgress()
	if l.remainingUsedTicks = max(l.remainingUsedTicks-1, 0); l.wasUsed.Swap(false) || len(l.forwardedCalls) > 0 {
		l.remainingUsedTicks = usedTicks
	}
	for _, e := range l.egresses.members {
		if e.peer == nil {
			l.applyReport(e, l.activateAndReport())
			continue
		}
		// The pool replaces a peer when a node's address changes.
		if e.peer = l.gateway.getLANPeer(e.nodeAddress, transport.LaneControl); e.peer.GetConn() == nil {
			e.direct.isUp = false
		}
		intervalTicks := standbyPollTicks
		if !e.direct.isUp || e == selected && l.remainingUsedTicks > 0 {
			intervalTicks = selectedPollTicks
		} else if e == selected || e.unansweredTicks > 0 {
			intervalTicks = idlePollTicks
		}
		isDue := tickNumber/intervalTicks != e.lastPollTick/intervalTicks
		if isDue {
			e.lastPollTick = tickNumber
			poll := encodeSignal(&pb.GatewaySignal{Body: &pb.GatewaySignal_PollSite{PollSite: l.site}})
			e.peer.SendDeferred(transport.ServiceGateway, transport.NewPayload(poll), pollDelay)
		}
		if isDue || e.unansweredTicks > 0 {
			e.unansweredTicks++
		}
	}
}

// GetPollConn returns the open connection on which node polls this one, or nil. Messages to node on it
// and those from node answer each other, so neither side has to send acknowledgements.
func (g *Gateway) GetPollConn(node uint32) *transport.Conn {
	if conn, found := g.pollConns.Load(node); found && conn.(*transport.Conn).Err() == nil {
		return conn.(*transport.Conn)
	}
	return nil
}

func (l *link) answerPoll() *pb.GatewayReport {
	silence := l.getSilence()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	report := l.activateAndReport()
	report.SilenceNs = int64(silence)
	return report
}

func (l *link) activateAndReport() *pb.GatewayReport {
	l.remainingActiveTicks = activeTicks
	now := l.gateway.getTime()
	direct := contact{site: l.site, time: l.ownContactTime}
	if s := l.selectSession(); s != nil {
		direct.isUp, direct.roundTripTime = true, time.Duration(s.roundTripTime.Load())
	}
	report := &pb.GatewayReport{Direct: direct.encodeMessage(now), BytesPerSecond: l.rate.Load(), IsOverloaded: l.hasOverloadedEnd()}
	for _, onward := range l.onward {
		report.Onward = append(report.Onward, onward.encodeMessage(now))
	}
	return report
}

func (l *link) receiveReport(node uint32, report *pb.GatewayReport) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, e := range l.egresses.members {
		if e.node == node {
			l.applyReport(e, report)
			e.reportTime = l.gateway.getTime()
			e.silentSince = e.reportTime - time.Duration(max(report.SilenceNs, 0))
		}
	}
}

func (l *link) applyReport(e *egress, report *pb.GatewayReport) {
	now := l.gateway.getTime()
	e.unansweredTicks, e.rate, e.isOverloaded = 0, report.BytesPerSecond, report.IsOverloaded
	e.direct, e.onward = decodeContact(report.Direct, now), decodeContacts(report.Onward, now)
	l.contactTime = max(l.contactTime, e.direct.time)
}
