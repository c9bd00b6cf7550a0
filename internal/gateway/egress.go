package gateway

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/transport"
)

const (
	// selectedPollTicks and standbyPollTicks are the intervals between polls of an egress.
	selectedPollTicks = 3
	standbyPollTicks  = 9
	// pollTimeoutTicks is how long a poll may stay unanswered before the next candidate takes over.
	pollTimeoutTicks = 5
)

// egress is a node of this site, possibly this node, that can act as gateway of a link. The link's
// mutex protects it.
type egress struct {
	nodeAddress
	peer *transport.Peer // Nil for this node.
	// unansweredTicks is 0 unless a poll is outstanding.
	unansweredTicks int
	direct          contact
	onward          []contact
	rate            int64
}

func (e *egress) getAddress() nodeAddress { return e.nodeAddress }

func (e *egress) isHealthy() bool {
	return e.peer == nil || (e.unansweredTicks <= pollTimeoutTicks && (e.peer.GetConn() != nil || !e.peer.IsDown()))
}

func (l *link) newEgress(address nodeAddress) *egress {
	e := &egress{nodeAddress: address}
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

// selectEgress returns the first healthy candidate that has a session, else the first healthy one,
// else this node.
func (l *link) selectEgress() *egress {
	var fallback *egress
	for _, e := range l.egresses.members {
		if !e.isHealthy() {
			continue
		}
		if e.direct.isUp {
			return e
		}
		if fallback == nil {
			fallback = e
		}
	}
	if fallback == nil {
		return &egress{nodeAddress: nodeAddress{node: l.gateway.node}}
	}
	return fallback
}

func (l *link) pollEgresses(tickCount int) {
	l.egresses.runTick(l.newEgress)
	selected := l.selectEgress()
	for _, e := range l.egresses.members {
		if e.peer == nil {
			l.applyReport(e, l.activateAndReport())
			continue
		}
		// The pool replaces a peer when a node's address changes.
		if e.peer = l.gateway.getLANPeer(e.nodeAddress, transport.LaneControl); e.peer.GetConn() == nil {
			e.direct.isUp = false
		}
		isDue := tickCount%standbyPollTicks == 0 || ((e == selected || !e.direct.isUp) && tickCount%selectedPollTicks == 0)
		if isDue {
			sendSignal(e.peer, &pb.GatewaySignal{Body: &pb.GatewaySignal_PollSite{PollSite: l.site}})
		}
		if isDue || e.unansweredTicks > 0 {
			e.unansweredTicks++
		}
	}
}

func (l *link) answerPoll() *pb.GatewayReport {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.activateAndReport()
}

func (l *link) activateAndReport() *pb.GatewayReport {
	l.remainingActiveTicks = activeTicks
	now := l.gateway.getTime()
	direct := contact{site: l.site, time: l.ownContactTime}
	if s := l.selectSession(); s != nil {
		direct.isUp, direct.roundTripTime = true, time.Duration(s.roundTripTime.Load())
	}
	report := &pb.GatewayReport{Direct: direct.encodeMessage(now), BytesPerSecond: l.rate.Load()}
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
		}
	}
}

func (l *link) applyReport(e *egress, report *pb.GatewayReport) {
	now := l.gateway.getTime()
	e.unansweredTicks, e.rate = 0, report.BytesPerSecond
	e.direct, e.onward = decodeContact(report.Direct, now), decodeContacts(report.Onward, now)
	l.contactTime = max(l.contactTime, e.direct.time)
}
