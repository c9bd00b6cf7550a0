package transport

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// The call window bounds the unanswered requests of one connection to 64 MiB and 1,024 calls. The
// caller waits for it and the callee enforces it, so a full window never blocks a reader goroutine.
const (
	callWindow    = 64 << 20
	minCallWeight = 64 << 10
)

func getCallWeight(requestLength int) int64 {
	return int64(min(max(requestLength, minCallWeight), callWindow))
}

// RemoteError is the error of a CallHandler, as the caller sees it.
type RemoteError struct{ Message string }

func (err *RemoteError) Error() string { return err.Message }

// caller is the state of a connection's outgoing calls.
type caller struct {
	window *semaphore.Weighted

	mutex  sync.Mutex
	lastID uint32
	// calls holds each call, even a cancelled one, until its response has arrived. It is nil after the
	// reader goroutine has ended.
	calls map[uint32]*call
}

type call struct {
	weight    int64
	buffer    []byte
	isEncoded atomic.Bool
	// isClaimed is set once: by the reader, which will then close done, or by a cancellation.
	isClaimed atomic.Bool
	done      chan struct{}
	response  []byte
	err       error
	// isInBacklog is that of WithBacklogFlag, or nil.
	isInBacklog *atomic.Bool
}

type backlogFlagKey struct{}

// WithBacklogFlag returns a context whose call sets isInBacklog if its response is complete, and waits for the callee's link.
func WithBacklogFlag(ctx context.Context, isInBacklog *atomic.Bool) context.Context {
	return context.WithValue(ctx, backlogFlagKey{}, isInBacklog)
}

// GetBacklogFlag returns the argument of WithBacklogFlag, or nil.
func GetBacklogFlag(ctx context.Context) *atomic.Bool {
	isInBacklog, _ := ctx.Value(backlogFlagKey{}).(*atomic.Bool)
	return isInBacklog
}

func (c *caller) reportBacklog(callID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pending := c.calls[callID]; pending != nil && pending.isInBacklog != nil {
		pending.isInBacklog.Store(true)
	}
}

// Call sends the concatenation of request and waits for the response, which the caller owns and may
// pass to PutBuffer. It blocks while the call window is full. Cancelling ctx cancels the handler's
// context. The request is not referenced after Call returns.
func (conn *Conn) Call(ctx context.Context, service Service, request ...[]byte) ([]byte, error) {
	return conn.CallInto(ctx, service, nil, request...)
}

// CallInto is Call that reads the response into a prefix of buffer, and fails if it is longer than a
// non-nil buffer. A response that has started to arrive is awaited even if ctx ends.
func (conn *Conn) CallInto(ctx context.Context, service Service, buffer []byte, request ...[]byte) ([]byte, error) {
	payload := Payload{Parts: slices.Clone(request)}
	head := header{kind: kindRequest, service: service, length: payload.GetLength()}
	if head.length > MaxPayloadLength {
		return nil, newLengthError(head.length)
	}
	pending := &call{weight: getCallWeight(head.length), buffer: buffer, done: make(chan struct{}), isInBacklog: GetBacklogFlag(ctx)}
	if err := conn.caller.window.Acquire(ctx, pending.weight); err != nil {
		return nil, err
	}
	if head.callID = conn.caller.registerCall(pending); head.callID == 0 {
		conn.caller.window.Release(pending.weight)
		return nil, conn.Err()
	}
	payload.Release = func() { pending.isEncoded.Store(true) }
	conn.sendFrame(frame{header: head, Payload: payload})
	defer func() {
		if !pending.isEncoded.Load() {
			conn.writer.detachParts(payload.Parts)
		}
	}()
	select {
	case <-pending.done:
	case <-ctx.Done():
		if !pending.isClaimed.Swap(true) {
			conn.sendSignal(kindCancel, head.callID)
			return nil, ctx.Err()
		}
		<-pending.done
	}
	return pending.response, pending.err
}

// registerCall returns the call's ID, or 0 if the connection has ended.
func (c *caller) registerCall(pending *call) uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.calls == nil {
		return 0
	}
	for c.lastID++; c.lastID == 0 || c.calls[c.lastID] != nil; {
		c.lastID++
	}
	c.calls[c.lastID] = pending
	return c.lastID
}

func (c *caller) hasCalls() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls) > 0
}

func (c *caller) failCalls(err error) {
	c.mutex.Lock()
	calls := c.calls
	c.calls = nil
	c.mutex.Unlock()
	for _, pending := range calls {
		c.window.Release(pending.weight)
		pending.err = err
		close(pending.done)
	}
}

func (conn *Conn) receiveResponse(stream io.Reader, head header) error {
	conn.caller.mutex.Lock()
	pending := conn.caller.calls[head.callID]
	conn.caller.mutex.Unlock()
	if pending == nil {
		return fmt.Errorf("response to unknown call %d", head.callID)
	}
	// After a read error the call stays registered, so that failCalls completes it.
	response, callErr, err := conn.readResponse(stream, head, pending)
	if err != nil {
		return err
	}
	conn.caller.mutex.Lock()
	delete(conn.caller.calls, head.callID)
	conn.caller.mutex.Unlock()
	conn.caller.window.Release(pending.weight)
	pending.response, pending.err = response, callErr
	close(pending.done)
	return nil
}

func (conn *Conn) readResponse(stream io.Reader, head header, pending *call) (response []byte, callErr, readErr error) {
	switch {
	case pending.isClaimed.Swap(true):
		return nil, nil, conn.skipPayload(stream, head.length)
	case head.kind == kindError:
		text, err := conn.readPayload(stream, head.length)
		return nil, &RemoteError{Message: string(text)}, err
	case pending.buffer == nil:
		response, readErr = conn.readPayload(stream, head.length)
		return response, nil, readErr
	case head.length > len(pending.buffer):
		callErr = fmt.Errorf("response of %d bytes exceeds the buffer of %d", head.length, len(pending.buffer))
		return nil, callErr, conn.skipPayload(stream, head.length)
	}
	response = pending.buffer[:head.length]
	return response, nil, conn.readInto(stream, response)
}
