package gateway

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// routePollInterval is how often a call without a route looks for one.
const routePollInterval = 20 * time.Millisecond

// getLANLane gives calls and large messages one connection per class, so that neither a long frame
// nor a full call window delays a higher class.
func getLANLane(head envelope, length int) transport.Lane {
	if head.kind == kindMessage && length <= maxSmallLength {
		return transport.LaneControl
	}
	return transport.LaneBulk + transport.Lane(head.class)
}

func (g *Gateway) getLANPeer(egress nodeAddress, lane transport.Lane) *transport.Peer {
	return g.lan.GetPeer(egress.node, egress.address, lane)
}

// routeMessage passes a message to the egress of its next link.
func (g *Gateway) routeMessage(head envelope, payload []byte, maxDelay time.Duration) bool {
	l := g.getLinks()[head.getNextSite()]
	if l == nil {
		return false
	}
	if egress := l.getEgress(); egress.node != g.node {
		if maxDelay == 0 {
			l.wasUsed.Store(true)
		}
		frame := head.wrapPayload(transport.NewPayload(payload))
		return g.getLANPeer(egress, getLANLane(head, len(payload))).SendDeferred(transport.ServiceGateway, frame, maxDelay)
	}
	return g.transmitMessage(l, head, payload)
}

// transmitMessage sends a message for which this node is the egress.
func (g *Gateway) transmitMessage(l *link, head envelope, payload []byte) bool {
	if s := l.getSession(); s != nil {
		return s.sendMessage(head, payload)
	}
	if head.via == 0 {
		if head.via = g.findRelay(head.destination); head.via != 0 {
			return g.routeMessage(head, payload, 0)
		}
	}
	s := l.getSuspectSession()
	return s != nil && s.sendMessage(head, payload)
}

// deliverMessage handles a message that has crossed a link.
func (g *Gateway) deliverMessage(head envelope, payload []byte) (err error) {
	if head.destination != g.site {
		head.via = head.destination
		g.routeMessage(head, payload, 0)
		return nil
	}
	if head.isCompressed {
		if payload, err = decompressPayload(payload); err != nil {
			return fmt.Errorf("decompress message: %w", err)
		}
	}
	if handler := g.messageHandlers[head.service].Load(); handler != nil {
		(*handler)(head.source, payload)
	}
	return nil
}

// CallWithPriority runs the service's handler on some node of another site. Request and response
// travel in priority's class, and the end of ctx drops them if they are still queued. While there is
// no route, it waits until there is one or the site is unreachable. The caller owns the response and
// may pass it to transport.PutBuffer.
func (g *Gateway) CallWithPriority(ctx context.Context, site uint32, priority *Priority, service transport.Service, request []byte) ([]byte, error) {
	if len(request) > MaxPayloadLength {
		return nil, newLengthError(len(request))
	}
	if g.getLinks()[site] == nil {
		return nil, fmt.Errorf("site %d is not another site of the cluster", site)
	}
	head := envelope{kind: kindRequest, service: service, source: g.site, destination: site, id: rand.Uint64()}
	return g.routeCall(ctx, &call{head, priority, bytes.Clone(request)}, false)
}

// call is a request on one hop. Its bytes are never modified.
type call struct {
	head     envelope
	priority *Priority
	request  []byte
}

// routeCall passes a call to the egress of its next link, or sends it if this node is the egress.
// A call that was forwarded to this node is not forwarded again for the same link.
func (g *Gateway) routeCall(ctx context.Context, c *call, isForwarded bool) ([]byte, error) {
	l := g.getLinks()[c.head.getNextSite()]
	if l == nil {
		return nil, waitBeforeRetry(ctx, fmt.Errorf("node %d does not know site %d", g.node, c.head.getNextSite()))
	}
	for ctx.Err() == nil {
		if egress := l.getEgress(); !isForwarded && egress.node != g.node {
			return g.forwardCall(ctx, l, egress, c)
		}
		if c.head.via == 0 && l.prefersRelay() {
			if c.head.via = g.findRelay(l.site); c.head.via != 0 {
				return g.routeCall(ctx, c, false)
			}
		}
		if s := l.getSession(); s != nil {
			return s.sendCall(ctx, c)
		}
		if c.head.via == 0 {
			if c.head.via = g.findRelay(l.site); c.head.via != 0 {
				return g.routeCall(ctx, c, false)
			}
			if err := l.checkReachability(); err != nil {
				return nil, err
			}
		}
		// A call stops waiting here when its origin could choose a better egress or relay.
		err := waitBeforeRetry(ctx, fmt.Errorf("node %d has no session with site %d", g.node, l.site))
		if c.head.via != 0 || g.ctx.Err() != nil || (isForwarded && l.getEgress().node != g.node) {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// waitBeforeRetry delays the failure of a call, so that callers that retry at once do not spin.
func waitBeforeRetry(ctx context.Context, cause error) error {
	if err := clock.SleepFor(ctx, routePollInterval); err != nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrInterrupted, cause)
}

func (g *Gateway) forwardCall(ctx context.Context, l *link, egress nodeAddress, c *call) ([]byte, error) {
	l.wasUsed.Store(true)
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer l.addForwardedCall(&forwardedCall{egress.node, cancel})()
	head := c.head
	class, stopWatching := c.priority.watchClass(func(class pb.Class) {
		sendSignal(g.getLANPeer(egress, transport.LaneControl), newPromotionSignal(c.head.id, class))
	})
	defer stopWatching()
	head.class = class
	frame := head.wrapPayload(transport.NewPayload(c.request))
	response, err := g.getLANPeer(egress, getLANLane(head, len(c.request))).Call(callContext, transport.ServiceGateway, frame.Parts...)
	if err != nil && callContext.Err() != nil {
		if refusal := l.checkReachability(); refusal != nil && c.head.via == 0 && ctx.Err() == nil {
			return nil, refusal // A retry would repeat the caller's search for another copy.
		}
		err = fmt.Errorf("node %d is no longer the egress to site %d", egress.node, l.site) // It must not pass for the caller's cancellation.
	}
	if err == nil {
		if head, response, err = parseEnvelope(response); err == nil {
			return decodeResult(head.outcome, response)
		}
	}
	return nil, waitBeforeRetry(ctx, err)
}

// forwardedCall is a call that waits for the answer of egressNode.
type forwardedCall struct {
	egressNode uint32
	cancel     context.CancelFunc
}

func (l *link) addForwardedCall(added *forwardedCall) (remove func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.forwardedCalls[added] = true
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.forwardedCalls, added)
	}
}

// interruptForwardedCalls ends, in a cut, the calls to a former egress. One that has stopped would delay their refusal by the timeout of its connection.
func (l *link) interruptForwardedCalls() {
	if l.getSilence() < fragment.CutTimeout {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	egressNode := l.selectEgress().node
	for forwarded := range l.forwardedCalls {
		if forwarded.egressNode != egressNode {
			forwarded.cancel()
		}
	}
}

// serveForwardedCall is the other end of forwardCall.
func (g *Gateway) serveForwardedCall(ctx context.Context, conn *transport.Conn, frame []byte) (transport.Payload, error) {
	if conn.GetPeerIdentity().Site != g.site {
		return transport.Payload{}, fmt.Errorf("%s of site %d cannot forward calls through site %d", conn.GetPeerIdentity(), conn.GetPeerIdentity().Site, g.site)
	}
	head, request, err := parseEnvelope(frame)
	if err != nil {
		return transport.Payload{}, err
	}
	defer g.priorities.Remove(head.id)
	response, err := g.routeCall(ctx, &call{head, g.promoteCall(head.id, head.class), request}, true)
	result, payload := encodeResult(transport.NewPooledPayload(response), err)
	return envelope{kind: kindResponse, outcome: result}.wrapPayload(payload), nil
}

// executeCall handles a call that has crossed a link.
func (g *Gateway) executeCall(ctx context.Context, c *call) (transport.Payload, error) {
	if c.head.destination != g.site {
		c.head.via = c.head.destination
		response, err := g.routeCall(ctx, c, false)
		return transport.NewPooledPayload(response), err
	}
	handler := g.callHandlers[c.head.service].Load()
	if handler == nil {
		// The node may be starting, so this is not the handler's answer.
		return transport.Payload{}, fmt.Errorf("%w: node %d has no handler for service %d", ErrInterrupted, g.node, c.head.service)
	}
	response, err := (*handler)(ctx, c.head.source, c.request)
	if err == nil && response.GetLength() > MaxPayloadLength {
		err = newLengthError(response.GetLength())
	}
	if err != nil {
		return response, &transport.RemoteError{Message: err.Error()}
	}
	return response, nil
}
