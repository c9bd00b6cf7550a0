package gateway

import (
	"context"
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const (
	// maxHandlerCount is the number of handler slots per class and session.
	maxHandlerCount = 256
	// maxIncomingCallCount bounds the calls of one session that run or wait for a handler slot.
	maxIncomingCallCount = 1 << 15
)

type callResult struct {
	response []byte
	err      error
	// isAbandoned states that the request may still be queued or running.
	isAbandoned bool
}

func (s *session) sendCall(ctx context.Context, c *call) ([]byte, error) {
	id, results := c.head.id, make(chan callResult, 1)
	s.mutex.Lock()
	s.outgoingCalls[id] = results
	s.mutex.Unlock()
	defer s.removeOutgoingCall(id)

	t := newTransfer(c.head, transport.NewPayload(c.request))
	isAccepted, stopWatching := s.submitWithPriority(t, c.priority, func(class pb.Class) {
		s.sendControlSignal(newPromotionSignal(id, class))
	})
	defer stopWatching()
	if !isAccepted {
		return nil, waitBeforeRetry(ctx, fmt.Errorf("the session with site %d is closed or its queue is full", s.link.site))
	}
	select {
	case result := <-results:
		if result.isAbandoned {
			s.cancelOutgoingCall(t, id)
		}
		return result.response, result.err
	case <-s.ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrInterrupted, context.Cause(s.ctx))
	case <-ctx.Done():
		s.cancelOutgoingCall(t, id)
		return nil, ctx.Err()
	}
}

func (s *session) cancelOutgoingCall(request *transfer, id uint64) {
	if !s.cancelTransfer(request) {
		s.sendControlSignal(&pb.GatewaySignal{Body: &pb.GatewaySignal_CancelCall{CancelCall: id}})
	}
}

// submitWithPriority is submitTransfer for a transfer whose class follows priority until stop.
func (s *session) submitWithPriority(t *transfer, priority *Priority, onPromotion func(pb.Class)) (isAccepted bool, stop func()) {
	t.head.class, stop = priority.watchClass(func(class pb.Class) {
		s.promoteTransfer(t, class)
		onPromotion(class)
	})
	isAccepted = s.submitTransfer(t)
	s.promoteTransfer(t, priority.GetClass()) // Covers a promotion that came before t was queued.
	return isAccepted, stop
}

func (s *session) removeOutgoingCall(id uint64) chan<- callResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	results := s.outgoingCalls[id]
	delete(s.outgoingCalls, id)
	return results
}

// receiveData handles a frame with an envelope.
func (s *session) receiveData(head envelope, data []byte) error {
	s.receivedBytes.Add(int64(len(data) + envelopeLength))
	payload, isComplete, err := s.reassembler.addChunk(head, data)
	if !isComplete {
		return err
	}
	head.via = 0
	switch head.kind {
	case kindRequest:
		if !s.startIncomingCall(head, payload) {
			s.refuseCall(head.id)
		}
		return nil
	case kindResponse:
		if results := s.removeOutgoingCall(head.id); results != nil {
			response, err := decodeResult(head.outcome, payload)
			results <- callResult{response: response, err: err}
		}
		return nil
	default:
		return s.gateway.deliverMessage(head, payload)
	}
}

// startIncomingCall returns false if the session is closed or has too many calls.
func (s *session) startIncomingCall(head envelope, request []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The sender goroutine takes the mutex after the session closes, so Close is still waiting for it here.
	if s.ctx.Err() != nil || len(s.incomingCalls) >= maxIncomingCallCount {
		return false
	}
	var ctx context.Context
	ctx, s.incomingCalls[head.id] = context.WithCancel(s.ctx)
	s.gateway.goroutines.Go(func() {
		defer s.cancelIncomingCall(head.id)
		defer s.gateway.priorities.Remove(head.id)
		s.serveCall(ctx, &call{head, s.gateway.promoteCall(head.id, head.class), request})
	})
	return true
}

// refuseCall holds no handler slot, so its response must not be queued. A small control payload never is.
func (s *session) refuseCall(id uint64) {
	text := fmt.Appendf(nil, "%v: node %d has reached the limit of %d calls", ErrInterrupted, s.gateway.node, maxIncomingCallCount)
	refusal := envelope{kind: kindResponse, class: pb.Class_CLASS_CONTROL, id: id, outcome: outcomeInterrupted}
	s.submitTransfer(newTransfer(refusal, transport.NewPayload(text)))
}

func (s *session) cancelIncomingCall(id uint64) {
	s.mutex.Lock()
	cancel := s.incomingCalls[id]
	delete(s.incomingCalls, id)
	s.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

// serveCall returns once the response has been sent or dropped.
func (s *session) serveCall(ctx context.Context, c *call) {
	slots := s.acquireHandlerSlot(ctx, c.priority)
	if slots == nil {
		return
	}
	defer func() { <-slots }()
	result, response := encodeResult(s.gateway.executeCall(ctx, c))
	if ctx.Err() != nil {
		response.Discard()
		return
	}
	released := make(chan struct{})
	t := newTransfer(envelope{kind: kindResponse, id: c.head.id, outcome: result}, transport.Payload{Parts: response.Parts, Release: func() { close(released) }})
	_, stopWatching := s.submitWithPriority(t, c.priority, func(pb.Class) {})
	defer stopWatching()
	select {
	case <-released:
	case <-ctx.Done():
		s.cancelTransfer(t)
		<-released
	}
	response.Discard()
}

// acquireHandlerSlot returns the channel to which it added a token, or nil if ctx ended first.
func (s *session) acquireHandlerSlot(ctx context.Context, priority *Priority) chan struct{} {
	promoted := make(chan struct{}, classCount)
	class, stopWatching := priority.watchClass(func(pb.Class) { promoted <- struct{}{} })
	defer stopWatching()
	for {
		select {
		case s.handlerSlots[class] <- struct{}{}:
			return s.handlerSlots[class]
		case <-promoted:
			class = priority.GetClass()
		case <-ctx.Done():
			return nil
		}
	}
}
