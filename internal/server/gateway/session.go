package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// The connections of a session. Probes have their own, so that they measure the queue of the link
// and not that of a socket, and so that the loss of one does not stall control messages.
const (
	laneProbe = iota
	laneControl
	laneDemand
	// The lanes from here on are opened for the first queued transfer.
	laneSecondProbe
	laneThirdProbe
	laneFourthProbe
	firstBulkLane
	// A session starts with initialBulkLaneCount connections. The initial windows of more would flood a slow link.
	initialBulkLaneCount = 16
	// A lost packet holds back one connection for a round trip, so a fast link gets bulkLaneCount.
	bulkLaneCount = 64
	laneCount     = firstBulkLane + bulkLaneCount
)

const (
	// idleProbeTicks is the interval between the probes of an idle session.
	idleProbeTicks = 2
	// After suspectTicks without an echo new traffic avoids the session. After closeTicks it is closed, or later if the process is starved.
	suspectTicks = 7
	closeTicks   = 15
	// Probes detect the failure of the link or the peer, so these timeouts only detect that of one connection.
	// On a slow link, a bulk lane can wait seconds for its share.
	smallLaneTimeout = 2 * time.Second
	bulkLaneTimeout  = 10 * time.Second
	// The sender uses one bulk lane per laneRate bytes per second, and at least the initial ones. On a
	// slow link, the backlogs of more lanes would add up to a long queue that probes do not see.
	laneRate = 12e6 / 8
	// maxUnsentBytes is what the kernel may hold back per bulk connection, where priorities no longer apply.
	maxUnsentBytes = 128 << 10
	// congestionControl does not mistake random loss for congestion, unlike the usual default, cubic.
	congestionControl = "bbr"
)

// probeLanes carry the probes of a busy session in turn. A lost packet holds back the later probes and echoes of its
// connection for a round trip, which the pacer would take for a queue.
var probeLanes = [...]int{laneProbe, laneSecondProbe, laneThirdProbe, laneFourthProbe}

var errSessionClosed = errors.New("session is closed")

type lane struct {
	conn atomic.Pointer[transport.Conn]
	// queuedBytes have been given to conn and not yet released by it.
	queuedBytes atomic.Int64
	// retransmittedBytes is what the pacer has counted for conn. It needs session.mutex.
	retransmittedBytes int64
}

// session is a bundle of connections between two nodes of different sites. It delivers everything
// that it accepted, or it closes: the loss of one connection closes all.
type session struct {
	link    *link
	gateway *Gateway
	id      uint64
	// remote has an address only on the side that dialled.
	remote nodeAddress
	ctx    context.Context
	close  context.CancelCauseFunc
	lanes  [laneCount]lane
	wakeup chan struct{}
	// handlerSlots bound, per class, the incoming calls that are running or have a queued response.
	handlerSlots [classCount]chan struct{}

	hasRequestedBulk atomic.Bool
	// isRemoteDegraded is from the latest probe or echo.
	isRemoteDegraded atomic.Bool
	// isRemoteSuspended is from the latest echo.
	isRemoteSuspended atomic.Bool
	// These belong to runTick. deliveredBytes is the sum of both directions at lastTickTime.
	hasAddedLanes  bool
	deliveredBytes int64
	lastTickTime   time.Duration
	// silentTicks counts the ticks since the last echo.
	silentTicks   atomic.Int32
	roundTripTime atomic.Int64 // 0 until the first echo.
	receivedBytes atomic.Int64
	lastMessageID atomic.Uint64
	reassembler   reassembler

	mutex     sync.Mutex
	scheduler scheduler
	pacer     pacer
	nextLane  int
	// outgoingCalls and incomingCalls are keyed by call ID.
	outgoingCalls map[uint64]chan<- callResult
	incomingCalls map[uint64]context.CancelFunc
}

func startSession(l *link, id uint64, remote nodeAddress) *session {
	s := &session{
		link: l, gateway: l.gateway, id: id, remote: remote, wakeup: make(chan struct{}, 1),
		pacer:         newPacer(float64(l.rate.Load())),
		outgoingCalls: map[uint64]chan<- callResult{}, incomingCalls: map[uint64]context.CancelFunc{},
	}
	s.ctx, s.close = context.WithCancelCause(l.gateway.ctx)
	for class := range s.handlerSlots {
		s.handlerSlots[class] = make(chan struct{}, maxHandlerCount)
	}
	l.gateway.goroutines.Go(s.runSender)
	return s
}

func (s *session) isDialler() bool { return s.remote.address != "" }

// isUp accepts a nil session.
func (s *session) isUp() bool {
	return s != nil && s.roundTripTime.Load() != 0 && s.silentTicks.Load() < suspectTicks && s.ctx.Err() == nil
}

// isUsable reports whether this node may send its own traffic over the session. It answers calls on any.
func (s *session) isUsable() bool { return s.isDialler() || !s.isRemoteSuspended.Load() }

func (s *session) receiveEcho(conn *transport.Conn, echo *pb.GatewayEcho) error {
	now, retransmittedBytes := s.gateway.getTime(), getRetransmittedBytes(conn)
	hostDelay := s.gateway.hostDelay.getDelay(now) + time.Duration(echo.GetHostDelayNs())
	s.link.recordHostDelay(now, hostDelay, echo.GetHasRepeatedStalls())
	s.mutex.Lock()
	previousRate := s.pacer.rate
	s.pacer.jitter.setHostDelay(hostDelay)
	isExpected := s.pacer.noteEcho(now, echo.GetNumber(), time.Duration(echo.GetArrivalNs()), echo.GetReceivedBytes(), retransmittedBytes)
	rate, roundTripTime, hasQueue := s.pacer.rate, s.pacer.roundTripTime, !s.scheduler.isEmpty()
	s.mutex.Unlock()
	if !isExpected {
		return fmt.Errorf("echo of probe %d, which has not been sent", echo.GetNumber())
	}
	if rate != previousRate {
		s.link.rate.Store(int64(rate))
	}
	s.silentTicks.Store(0)
	if s.isRemoteSuspended.Store(echo.GetIsSuspended()); s.isUsable() {
		s.link.noteRoundTrip(now)
	}
	// The first echo proves that the acceptor has attached the probe lane, which must precede the others.
	if isFirst := s.roundTripTime.Swap(int64(max(roundTripTime, 1))) == 0; isFirst && s.isDialler() {
		go s.dialLane(laneControl)
		go s.dialLane(laneDemand)
	}
	if hasQueue {
		s.wakeSender()
	}
	return nil
}

// requestBulkLanes opens the bulk lanes, which a standby session does without.
func (s *session) requestBulkLanes() {
	if s.hasRequestedBulk.Swap(true) {
		return
	}
	if !s.isDialler() {
		s.sendControlSignal(&pb.GatewaySignal{Body: &pb.GatewaySignal_OpenBulkLanes{OpenBulkLanes: true}})
		return
	}
	s.dialLanes(laneSecondProbe, firstBulkLane+initialBulkLaneCount)
}

// addLanesIfFast opens the remaining bulk lanes once the link has delivered enough to use them.
func (s *session) addLanesIfFast() {
	s.mutex.Lock()
	now, deliveredBytes := s.gateway.getTime(), s.pacer.confirmedBytes+s.receivedBytes.Load()
	s.mutex.Unlock()
	if getTransmissionTime(deliveredBytes-s.deliveredBytes, initialBulkLaneCount*laneRate) > max(now-s.lastTickTime, tickInterval) {
		s.hasAddedLanes = true
		s.dialLanes(firstBulkLane+initialBulkLaneCount, laneCount)
	}
	s.deliveredBytes, s.lastTickTime = deliveredBytes, now
}

func (s *session) dialLanes(firstIndex, endIndex uint32) {
	for index := firstIndex; index < endIndex; index++ {
		go s.dialLane(index)
	}
}

func (s *session) dialLane(index uint32) {
	conn, err := s.gateway.endpoint.Dial(s.ctx, s.remote.address, s.remote.node)
	if err == nil {
		if err = s.attachLane(index, conn); err != nil {
			conn.Close()
		}
	}
	if err != nil {
		s.close(err)
	}
}

func (s *session) attachLane(index uint32, conn *transport.Conn) error {
	if index >= laneCount {
		return fmt.Errorf("lane %d exceeds the limit of %d", index, laneCount-1)
	}
	if index != laneProbe && s.lanes[laneProbe].conn.Load() == nil {
		s.close(errSessionClosed) // The lane is late, and its session has been forgotten.
		return errSessionClosed
	}
	if _, isAttached := s.gateway.sessionsByConn.LoadOrStore(conn, s); isAttached {
		return errors.New("connection already belongs to a session")
	}
	context.AfterFunc(s.ctx, conn.Close)
	context.AfterFunc(conn.Context(), func() {
		s.close(conn.Err())
		s.gateway.sessionsByConn.Delete(conn)
	})
	switch {
	case index >= firstBulkLane:
		s.tuneBulkLane(conn)
	case index >= laneSecondProbe:
		conn.SetMinSilenceTimeout(bulkLaneTimeout)
	default:
		conn.SetMinSilenceTimeout(smallLaneTimeout)
	}
	// The mutex keeps the sender from using the lane before the hello.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.lanes[index].conn.CompareAndSwap(nil, conn) {
		return fmt.Errorf("session %x already has lane %d", s.id, index)
	}
	if s.isDialler() {
		sendSignal(conn, &pb.GatewaySignal{Body: &pb.GatewaySignal_Hello{Hello: &pb.GatewayHello{Session: s.id, Lane: index}}})
	}
	if index == laneProbe {
		s.sendProbe(conn, nil)
	}
	s.wakeSender()
	return nil
}

func (s *session) tuneBulkLane(conn *transport.Conn) {
	conn.SetMinSilenceTimeout(bulkLaneTimeout)
	err := errors.Join(conn.SetUnsentLimit(maxUnsentBytes), conn.SetCongestionControl(congestionControl))
	if err != nil && !errors.Is(err, net.ErrClosed) {
		s.gateway.congestionWarning.Do(func() {
			s.gateway.logger.Warn("packet loss will slow transfers between sites; load the tcp_bbr module "+
				"and add bbr to net.ipv4.tcp_allowed_congestion_control", "error", err)
		})
	}
}

// getConn returns a lane for small frames, or the probe lane until that one is connected. The probe
// lane is attached first, so it exists in every session that is up or has received a frame.
func (s *session) getConn(index int) *transport.Conn {
	if conn := s.lanes[index].conn.Load(); conn != nil {
		return conn
	}
	return s.lanes[laneProbe].conn.Load()
}

// runTick sends a probe with contacts unless that is nil.
func (s *session) runTick(contacts []*pb.GatewayContact) {
	if s.isDialler() && !s.hasAddedLanes {
		s.addLanesIfFast()
	}
	if s.countSilentTick(s.gateway.endpoint.GetStarvationAllowance()) && contacts != nil {
		s.sendProbeIfAttached(contacts)
	}
}

func (s *session) sendProbeIfAttached(contacts []*pb.GatewayContact) {
	if conn := s.lanes[laneProbe].conn.Load(); conn != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sendProbe(conn, contacts)
	}
}

func (s *session) sendControlSignal(signal *pb.GatewaySignal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sendSignal(s.getConn(laneControl), signal)
}

// sendProbe needs the mutex.
func (s *session) sendProbe(conn *transport.Conn, contacts []*pb.GatewayContact) {
	probe := &pb.GatewayProbe{Number: s.pacer.noteProbe(s.gateway.getTime(), getRetransmittedBytes(conn)), Contacts: contacts, IsDegraded: s.gateway.isDegraded(s.gateway.node)}
	sendSignal(conn, &pb.GatewaySignal{Body: &pb.GatewaySignal_Probe{Probe: probe}})
}

func getRetransmittedBytes(conn *transport.Conn) int64 {
	state, _ := conn.GetSendState() // It fails only for a closed connection, which closes the session.
	return state.RetransmittedBytes
}

func (s *session) receiveSignal(conn *transport.Conn, signal *pb.GatewaySignal) error {
	now := s.gateway.getTime()
	switch body := signal.Body.(type) {
	case *pb.GatewaySignal_Probe:
		s.isRemoteDegraded.Store(body.Probe.GetIsDegraded())
		echo := &pb.GatewayEcho{
			Number: body.Probe.GetNumber(), ArrivalNs: int64(now), ReceivedBytes: s.receivedBytes.Load(), IsDegraded: s.gateway.isDegraded(s.gateway.node),
			IsSuspended: s.gateway.isSuspended.Load(), HostDelayNs: int64(s.gateway.hostDelay.getDelay(now)),
			HasRepeatedStalls: s.gateway.hostDelay.hasRepeatedStalls(now),
		}
		sendSignal(conn, &pb.GatewaySignal{Body: &pb.GatewaySignal_Echo{Echo: echo}})
		if contacts := body.Probe.GetContacts(); len(contacts) > 0 && s.isUsable() {
			s.link.setOnward(decodeContacts(contacts, now))
		}
	case *pb.GatewaySignal_Echo:
		s.isRemoteDegraded.Store(body.Echo.GetIsDegraded())
		return s.receiveEcho(conn, body.Echo)
	case *pb.GatewaySignal_CancelCall:
		s.cancelIncomingCall(body.CancelCall)
	case *pb.GatewaySignal_OpenBulkLanes:
		s.requestBulkLanes()
	default:
		return fmt.Errorf("unexpected signal %T from another site", body)
	}
	return nil
}
