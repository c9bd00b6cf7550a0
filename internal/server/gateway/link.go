package gateway

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/outage"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const (
	// activeTicks is how long after the last poll a node keeps its sessions.
	activeTicks = 50
	// redialInterval bounds the delay between the end of a cut and a new connection attempt.
	redialInterval = 250 * time.Millisecond
	// rateResetInterval keeps a link of a few Mbit/s from failing again and again: initialRate can
	// delay its probes until the session closes.
	rateResetInterval = time.Minute
	// maxSessionCount bounds the sessions of one link on one node.
	maxSessionCount = 1024
)

// link is a node's state for one remote site.
type link struct {
	gateway *Gateway
	site    uint32
	// rate is the last estimate in bytes per second, with which a new session starts.
	rate                    atomic.Int64
	sentBytes, sentMessages [classCount]atomic.Int64
	// wasUsed is set by each message that is not deferred, and cleared by each tick.
	wasUsed atomic.Bool
	// overloadEnd is the time.Duration until which an overloaded end of this node's sessions explains their short silences.
	overloadEnd atomic.Int64

	mutex              sync.Mutex
	egresses           candidateSet[*egress]
	remainingUsedTicks int
	forwardedCalls     map[*forwardedCall]bool
	// ingresses is empty unless this node acts as egress, which it does while remainingActiveTicks > 0.
	ingresses            candidateSet[*ingress]
	remainingActiveTicks int
	// sessions are the dialled and the accepted ones, by ID. It is nil after close.
	sessions map[uint64]*session
	// contactTime is the last completed round trip of any node of this site on the direct link.
	contactTime time.Duration
	// ownContactTime is that of this node. Reports carry only this one, because a time that
	// circulated between nodes would advance by the delay of every report.
	ownContactTime time.Duration
	// relayedContactTime is the last known round trip through a third site. It never decreases, whereas the news of
	// a relay does: a standby egress has old news, and a node that has just started has none.
	relayedContactTime time.Duration
	// refusalOrigin is when this process started or resumed. Earlier silence does not count.
	refusalOrigin time.Duration
	// nextRateResetTime is the earliest time at which a cut discards the rate estimate.
	nextRateResetTime time.Duration
	// onward are the links of the remote site, as its last probe to this node described them.
	onward      []contact
	loggedRoute string
	// outages is empty unless this node acts as egress.
	outages  outage.History
	relayUse relayUse
}

// ingress is a remote node that this node dials.
type ingress struct {
	nodeAddress
	peer    *transport.Peer
	session atomic.Pointer[session]
}

func (i *ingress) getAddress() nodeAddress { return i.nodeAddress }
func (i *ingress) isAlive() bool           { return i.session.Load().isUp() }

func (i *ingress) isHealthy() bool {
	s := i.session.Load()
	return s.isUp() && !s.isRemoteDegraded.Load() && !s.isRemoteSuspended.Load()
}

func newLink(g *Gateway, site uint32) *link {
	l := &link{gateway: g, site: site, sessions: map[uint64]*session{}, forwardedCalls: map[*forwardedCall]bool{}, refusalOrigin: g.getTime()}
	l.contactTime, l.ownContactTime, l.relayedContactTime = noContactTime, noContactTime, noContactTime
	l.rate.Store(initialRate)
	return l
}

func (l *link) setNodes(local, remote []nodeAddress) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.egresses.ranking, l.ingresses.ranking = local, remote
	l.egresses.runTick(l.newEgress)
}

func (l *link) closeSessions() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.sessions {
		s.close(errSessionClosed)
	}
	l.sessions, l.remainingActiveTicks = nil, 0
	l.updateIngresses()
}

func (l *link) runTick(tickCount, tickNumber int) {
	l.mutex.Lock()
	if l.sessions == nil {
		l.mutex.Unlock()
		return
	}
	l.pollEgresses(tickNumber)
	l.updateIngresses()
	sessions := make([]*session, 0, len(l.sessions))
	for id, s := range l.sessions {
		if s.ctx.Err() != nil {
			delete(l.sessions, id)
		} else {
			sessions = append(sessions, s)
		}
	}
	selected, isEgress := l.selectSession(), l.selectEgress().node == l.gateway.node
	l.mutex.Unlock()

	if selected != nil && isEgress {
		selected.requestBulkLanes()
	}
	var contacts []*pb.GatewayContact
	if len(sessions) > 0 && tickCount%idleProbeTicks == 0 {
		contacts = l.gateway.describeContacts()
	}
	l.recordRelayUse()
	l.interruptForwardedCalls()
	flappingErr := l.recordOutage()
	for _, s := range sessions {
		if s.runTick(contacts); flappingErr != nil {
			s.interruptCalls(flappingErr)
		}
	}
	if isEgress {
		l.logRouteChange(selected)
	}
}

func (l *link) updateIngresses() {
	var removed []*ingress
	if l.remainingActiveTicks > 0 {
		l.remainingActiveTicks--
		removed = l.ingresses.runTick(l.newIngress)
	} else {
		removed, l.ingresses.members = l.ingresses.members, nil
	}
	for _, i := range removed {
		i.peer.Close()
	}
}

func (l *link) newIngress(address nodeAddress) *ingress {
	i := &ingress{nodeAddress: address}
	i.peer = l.gateway.endpoint.NewPeer(transport.PeerConfig{
		Address: address.address, Node: address.node, RedialInterval: redialInterval,
		OnConnect: func(conn *transport.Conn) {
			s, err := l.openSession(rand.Uint64(), address)
			if err == nil {
				err = s.attachLane(laneProbe, conn)
			}
			if err != nil {
				conn.Close()
			}
			i.session.Store(s)
		},
	})
	return i
}

// openSession returns the session with the given ID, which it creates if needed. The address is
// empty for a session that the remote node dials.
func (l *link) openSession(id uint64, remote nodeAddress) (*session, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch s := l.sessions[id]; {
	case s != nil && s.remote == remote:
		return s, nil
	case s != nil:
		return nil, fmt.Errorf("session %x belongs to node %d, not to node %d", id, s.remote.node, remote.node)
	case l.sessions == nil:
		return nil, errSessionClosed
	case len(l.sessions) >= maxSessionCount:
		return nil, fmt.Errorf("link to site %d has reached the limit of %d sessions", l.site, maxSessionCount)
	}
	l.resetRateAfterCut()
	l.sessions[id] = startSession(l, id, remote)
	return l.sessions[id], nil
}

// resetRateAfterCut discards a low rate estimate, because a link often degrades before a cut and
// returns on another path. An estimate that is too high is corrected in one round trip, and one that is
// too low only in seconds. It needs the mutex.
func (l *link) resetRateAfterCut() {
	now := l.gateway.getTime()
	if now-l.contactTime >= fragment.CutTimeout && now >= l.nextRateResetTime && l.rate.Load() < initialRate {
		l.rate.Store(initialRate)
		l.nextRateResetTime = now + rateResetInterval
	}
}

func (l *link) acceptLane(conn *transport.Conn, hello *pb.GatewayHello) error {
	s, err := l.openSession(hello.Session, nodeAddress{node: conn.GetPeerIdentity().Node})
	if err != nil {
		return err
	}
	return s.attachLane(hello.Lane, conn)
}

// getSession returns the session for new traffic, or nil if the direct link is down.
func (l *link) getSession() *session {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.selectSession()
}

// selectSession prefers, of the two sessions between two nodes, the one dialled by the lower site
// number. Both ends then use the same one, so each direction has one scheduler and one pacer. If the
// cluster file's addresses lead to no node that serves, an egress uses a session that one has dialled.
func (l *link) selectSession() *session {
	index := slices.IndexFunc(l.ingresses.members, (*ingress).isHealthy)
	if index < 0 {
		index = slices.IndexFunc(l.ingresses.members, (*ingress).isAlive)
	}
	var dialled, accepted *session
	if index >= 0 {
		dialled = l.ingresses.members[index].session.Load()
	}
	needsAccepted := len(l.ingresses.members) > 0 && (dialled == nil || dialled.isRemoteSuspended.Load())
	if !needsAccepted && (dialled == nil || l.site > l.gateway.site) {
		return dialled
	}
	for _, s := range l.sessions {
		if !s.isDialler() && s.isUp() && s.isUsable() && (needsAccepted || s.remote.node == dialled.remote.node) && (accepted == nil || s.id < accepted.id) {
			accepted = s
		}
	}
	return cmp.Or(accepted, dialled)
}

func (l *link) logRouteChange(selected *session) {
	route, names := "none", l.gateway.names.Load()
	if selected != nil {
		route = "direct"
		if node, _ := names.GetNode(selected.remote.node); node != nil {
			route += " to " + node.Name
		}
	} else if relay := l.gateway.findRelay(l.site); relay != 0 {
		route = "relayed by " + names.GetSiteName(relay)
	}
	if route != l.loggedRoute {
		l.loggedRoute = route
		l.gateway.logger.Info("route to site changed", "site", names.GetSiteName(l.site), "route", route)
	}
}
