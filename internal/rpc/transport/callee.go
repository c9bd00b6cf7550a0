package transport

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// clientRequestBudget bounds the bytes of large requests that an endpoint serves for all peers other
// than nodes. Nodes are exempt because their handlers call each other, which could deadlock.
const clientRequestBudget = 1 << 30

// callee is the state of a connection's incoming calls.
type callee struct {
	// usedWindow never exceeds the caller's own count, because it is decreased before the response is written.
	usedWindow atomic.Int64

	mutex   sync.Mutex
	cancels map[uint32]context.CancelFunc
}

func (c *callee) cancelCall(callID uint32) {
	c.mutex.Lock()
	cancel := c.cancels[callID]
	delete(c.cancels, callID)
	c.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func (conn *Conn) receiveRequest(stream io.Reader, head header) error {
	if conn.callee.usedWindow.Add(getCallWeight(head.length)) > callWindow {
		return fmt.Errorf("unanswered requests exceed the call window of %d bytes", callWindow)
	}
	handler, refusal := conn.findCallHandler(head.service)
	if refusal != nil {
		err := conn.skipPayload(stream, head.length)
		conn.sendResponse(head, Payload{}, refusal)
		return err
	}
	reservedBytes, err := conn.reserveRequestBytes(head.length)
	if err != nil {
		return err
	}
	request, err := conn.readPayload(stream, head.length)
	if err != nil {
		conn.endpoint.requestBudget.Release(reservedBytes)
		return err
	}
	ctx, cancel := context.WithCancel(conn.ctx)
	conn.callee.mutex.Lock()
	conn.callee.cancels[head.callID] = cancel
	conn.callee.mutex.Unlock()
	conn.endpoint.goroutines.Go(func() {
		response, err := handler(ctx, conn, request)
		conn.sendResponse(head, response, err)
		conn.callee.cancelCall(head.callID)
		if reservedBytes > 0 {
			conn.endpoint.requestBudget.Release(reservedBytes)
		}
	})
	return nil
}

func (conn *Conn) findCallHandler(service Service) (CallHandler, error) {
	entry := conn.endpoint.callHandlers[service].Load()
	if entry == nil {
		return nil, fmt.Errorf("%s has no handler for service %d", conn.endpoint.GetIdentity(), service)
	}
	return entry.handler, conn.checkRole(service, entry.allowedRoles)
}

// reserveRequestBytes stops reading the connection while the clientRequestBudget is exhausted.
func (conn *Conn) reserveRequestBytes(length int) (int64, error) {
	if length <= minCallWeight || conn.identity.Role == pki.RoleNode {
		return 0, nil
	}
	conn.liveness.isReadSuspended.Store(true)
	defer conn.liveness.isReadSuspended.Store(false)
	return int64(length), conn.endpoint.requestBudget.Acquire(conn.ctx, int64(length))
}

func (conn *Conn) sendResponse(request header, response Payload, err error) {
	next := frame{header: request, Payload: response, callWeight: getCallWeight(request.length)}
	next.kind, next.length = kindResponse, response.GetLength()
	if err == nil && next.length > MaxPayloadLength {
		err = newLengthError(next.length)
	}
	if err != nil {
		next.replaceByError(err)
	}
	conn.sendFrame(next)
}
