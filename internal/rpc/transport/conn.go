package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

var (
	// ErrDisconnected is in the chain of every error that a lost or missing connection causes. The
	// request of a call that fails with it may have been executed.
	ErrDisconnected = errors.New("disconnected")
	// ErrPeerSilent is the cause of closing a connection whose peer left traffic unanswered.
	ErrPeerSilent = errors.New("peer does not answer")
)

// Conn is an authenticated connection. Both ends can send and call. It is safe for concurrent use.
type Conn struct {
	endpoint *Endpoint
	socket   *socket
	identity pki.Identity
	serial   string
	// certified and issueTime are those of the peer's certificate. identity has another role after UseMountRole.
	certified pki.Identity
	issueTime time.Time
	// commonFormat is the newest that both programs know.
	commonFormat format.Version
	// ctx ends with the connection; its cause is the result of Err.
	ctx    context.Context
	cancel context.CancelCauseFunc

	writer   writer
	caller   caller
	callee   callee
	liveness liveness
	// account is nil unless the peer is a mount.
	account *budgetAccount
}

// GetPeerIdentity returns the verified identity of the other end.
func (conn *Conn) GetPeerIdentity() pki.Identity { return conn.identity }

// HasNodeCertificate reports whether the other end is a node, in any role.
func (conn *Conn) HasNodeCertificate() bool { return conn.certified.Role == pki.RoleNode }

// IsEvicted reports whether the peer's certificate has been evicted since the handshake. The connection then closes soon.
func (conn *Conn) IsEvicted() bool {
	return conn.endpoint.credentials.IsEvicted(conn.certified, conn.issueTime)
}

// GetPeerSerial returns the serial number of the other end's certificate.
func (conn *Conn) GetPeerSerial() string { return conn.serial }

// GetPeerIssueTime returns when the other end's certificate was issued.
func (conn *Conn) GetPeerIssueTime() time.Time { return conn.issueTime }

// GetPeerHost returns the IP address of the other end.
func (conn *Conn) GetPeerHost() string {
	host, _, _ := net.SplitHostPort(conn.socket.RemoteAddr().String()) // A TCP address has a port.
	return host
}

// Done is closed when the connection has ended.
func (conn *Conn) Done() <-chan struct{} { return conn.ctx.Done() }

// Context is cancelled when the connection has ended. It suits context.AfterFunc.
func (conn *Conn) Context() context.Context { return conn.ctx }

// Err returns nil while the connection is open, and afterwards why it ended.
func (conn *Conn) Err() error { return context.Cause(conn.ctx) }

// Close ends the connection and drops queued frames.
func (conn *Conn) Close() { conn.closeWithCause(net.ErrClosed) }

func (conn *Conn) closeWithCause(cause error) {
	conn.cancel(fmt.Errorf("%w from %s at %s: %w", ErrDisconnected, conn.identity, conn.socket.RemoteAddr(), cause))
	_ = conn.socket.Close() // Fails only if it is already closed.
}

// Send queues a one-way message and never blocks. The caller must not modify payload afterwards.
// It returns false if the message was dropped because the connection has ended, 64 MiB are queued
// or payload exceeds MaxPayloadLength. Accepted messages arrive in order unless the connection ends.
func (conn *Conn) Send(service Service, payload []byte) bool {
	return conn.sendFrame(frame{header: header{kind: kindMessage, service: service, length: len(payload)}, data: payload})
}

// SendPayload is Send for a vectored or pooled payload.
func (conn *Conn) SendPayload(service Service, payload Payload) bool {
	return conn.sendFrame(frame{header: header{kind: kindMessage, service: service, length: payload.GetLength()}, Payload: payload})
}

func (conn *Conn) sendFrame(next frame) bool {
	if next.length > MaxPayloadLength {
		conn.endpoint.logger.Error("dropped message", "service", next.service, "error", newLengthError(next.length))
	} else if conn.ctx.Err() == nil {
		return conn.writer.enqueueFrame(next)
	}
	next.Discard()
	return false
}

func (conn *Conn) sendSignal(kind frameKind, callID uint32) {
	conn.sendFrame(frame{header: header{kind: kind, callID: callID}})
}

// readFrames returns when the connection fails.
func (conn *Conn) readFrames(stream *tls.Conn) error {
	var buffer [headerLength]byte
	for {
		if _, err := io.ReadFull(stream, buffer[:]); err != nil {
			return err
		}
		head, err := parseHeader(&buffer)
		if err != nil {
			return err
		}
		conn.liveness.noteReceived(head.kind)
		switch head.kind {
		case kindMessage:
			err = conn.receiveMessage(stream, head)
		case kindRequest:
			err = conn.receiveRequest(stream, head)
		case kindResponse, kindError:
			err = conn.receiveResponse(stream, head)
		case kindCancel:
			conn.callee.cancelCall(head.callID)
			conn.writer.cancelResponse(head.callID)
		case kindAck:
			if head.callID != 0 {
				conn.liveness.backlogTicks.Store(backlogValidityTicks)
				conn.caller.reportBacklog(head.callID)
			}
		case kindPing:
		}
		if err != nil {
			return err
		}
	}
}

func (conn *Conn) receiveMessage(stream io.Reader, head header) error {
	entry := conn.endpoint.messageHandlers[head.service].Load()
	if entry == nil {
		return conn.skipPayload(stream, head.length)
	}
	if err := conn.checkRole(head.service, entry.allowedRoles); err != nil {
		conn.endpoint.logger.Warn("closing connection", "error", err)
		return err
	}
	payload, err := conn.readPayload(stream, head.length)
	if err == nil {
		entry.handler(conn, payload)
	}
	return err
}

func (conn *Conn) checkRole(service Service, allowedRoles pki.Role) error {
	if conn.identity.Role&allowedRoles == 0 {
		return fmt.Errorf("the certificate of %s does not permit service %d", conn.identity, service)
	}
	return nil
}

// readPayload allocates at most maxPooledLength, or as much as has arrived, ahead of the data.
func (conn *Conn) readPayload(stream io.Reader, length int) ([]byte, error) {
	payload := GetBuffer(min(length, maxPooledLength))
	err := conn.readInto(stream, payload)
	for err == nil && len(payload) < length {
		offset, growth := len(payload), min(len(payload), length-len(payload))
		payload = slices.Grow(payload, growth)[:offset+growth]
		err = conn.readInto(stream, payload[offset:])
	}
	return payload, err
}

func (conn *Conn) readInto(stream io.Reader, buffer []byte) error {
	for len(buffer) > 0 {
		conn.socket.isReadingBulk = len(buffer) > 2*recordLength
		length, err := stream.Read(buffer)
		if buffer = buffer[length:]; err != nil && len(buffer) > 0 {
			return err
		}
		conn.liveness.noteReceived(kindMessage)
	}
	conn.socket.isReadingBulk = false
	return nil
}

func (conn *Conn) skipPayload(stream io.Reader, length int) error {
	buffer := GetBuffer(min(length, socketBufferLength))
	defer PutBuffer(buffer)
	for ; length > 0; length -= len(buffer) {
		if err := conn.readInto(stream, buffer[:min(length, len(buffer))]); err != nil {
			return err
		}
	}
	return nil
}
