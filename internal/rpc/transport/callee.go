package transport

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
)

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
		conn.sendResponse(head, Payload{}, refusal, false)
		return err
	}
	request, releaseRequest, err := conn.readRequest(stream, head.length)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(conn.ctx)
	conn.callee.mutex.Lock()
	conn.callee.cancels[head.callID] = cancel
	conn.callee.mutex.Unlock()
	conn.endpoint.goroutines.Go(func() {
		conn.serveCall(ctx, head, handler, request)
		conn.callee.cancelCall(head.callID)
		releaseRequest()
	})
	return nil
}

func (conn *Conn) serveCall(ctx context.Context, head header, handler CallHandler, request []byte) {
	if conn.account == nil {
		response, err := handler(ctx, conn, request)
		conn.sendResponse(head, response, err, false)
		return
	}
	call := &reservation{Context: ctx, conn: conn, callID: head.callID}
	response, err := handler(call, conn, request)
	conn.sendResponse(head, call.finishHandler(response), err, call.class == budgetBackground)
}

func (conn *Conn) findCallHandler(service Service) (CallHandler, error) {
	entry := conn.endpoint.callHandlers[service].Load()
	if entry == nil {
		return nil, fmt.Errorf("%s has no handler for service %d", conn.endpoint.GetIdentity(), service)
	}
	return entry.handler, conn.checkRole(service, entry.allowedRoles)
}

func (conn *Conn) sendResponse(request header, response Payload, err error, isBackground bool) {
	next := frame{header: request, Payload: response, callWeight: getCallWeight(request.length), isBackground: isBackground}
	next.kind, next.length = kindResponse, response.GetLength()
	if err == nil && next.length > MaxPayloadLength {
		err = newLengthError(next.length)
	}
	if err != nil {
		next.replaceByError(err)
	}
	conn.sendFrame(next)
}
