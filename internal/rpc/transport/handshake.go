package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// maxRoundTripAllowance caps the round-trip time that a slow handshake can suggest.
const maxRoundTripAllowance = 500 * time.Millisecond

type streamConstructor func(net.Conn, *tls.Config) *tls.Conn

// startConn authenticates a TCP connection and starts its goroutines. It closes it on failure.
func (endpoint *Endpoint) startConn(ctx context.Context, tcp net.Conn, newStream streamConstructor, config *tls.Config) (*Conn, error) {
	conn, err := endpoint.authenticatePeer(ctx, tcp, newStream, config)
	if err == nil {
		err = endpoint.runConn(conn, conn.writer.tls)
	}
	if err != nil {
		_ = tcp.Close() // The handshake's error is the one to report.
		return nil, fmt.Errorf("handshake with %s: %w", tcp.RemoteAddr(), err)
	}
	return conn, nil
}

func (endpoint *Endpoint) authenticatePeer(ctx context.Context, tcp net.Conn, newStream streamConstructor, config *tls.Config) (*Conn, error) {
	buffered, err := newSocket(tcp)
	if err != nil {
		return nil, err
	}
	config.NextProtos, config.DynamicRecordSizingDisabled = endpoint.listProtocols(), true
	endpoint.addGenerationCheck(config)
	getPeerIdentity := endpoint.addRoleNegotiation(config)
	releaseSlot := endpoint.addHandshakeQueue(config, buffered)
	defer releaseSlot()
	stream, startTime := newStream(buffered, config), time.Now()
	ctx, cancel := context.WithTimeout(ctx, endpoint.getHandshakeTimeout())
	defer cancel()
	if err := stream.HandshakeContext(ctx); err != nil {
		return nil, explainHandshakeError(err)
	}
	roundTripTime := min(time.Since(startTime), maxRoundTripAllowance)
	state := stream.ConnectionState()
	if state.NegotiatedProtocol == otherGenerationProtocol {
		return nil, ErrGenerationMismatch
	}
	identity, err := pki.ParseIdentity(state.PeerCertificates[0])
	if err != nil {
		return nil, err
	}
	buffered.isBuffering = true
	conn := &Conn{endpoint: endpoint, socket: buffered, identity: getPeerIdentity(identity), serial: pki.FormatSerial(state.PeerCertificates[0])}
	conn.certified, conn.issueTime = identity, pki.GetIssueTime(state.PeerCertificates[0])
	conn.commonFormat = parseProtocol(state.NegotiatedProtocol)
	conn.ctx, conn.cancel = context.WithCancelCause(context.Background())
	conn.writer.conn, conn.writer.tls, conn.writer.wakeup = conn, stream, make(chan struct{}, 1)
	conn.caller.window, conn.caller.calls = semaphore.NewWeighted(callWindow), map[uint32]*call{}
	conn.callee.cancels = map[uint32]context.CancelFunc{}
	conn.liveness.timeoutTicks = silenceTicks + int(2*roundTripTime/tickInterval)
	if conn.identity.Role == pki.RoleMount {
		conn.liveness.timeoutTicks, conn.writer.backlog.gate, conn.account = mountSilenceTicks, endpoint.sendGate, newBudgetAccount()
	}
	if conn.liveness.ackDelayTicks = ackDelayTicks; endpoint.GetIdentity().Role == pki.RoleMount {
		conn.liveness.ackDelayTicks = mountAckDelayTicks
	}
	return conn, nil
}

// IsHandshakeRefusal reports whether err means that one end refused the other's version, generation or certificate.
func IsHandshakeRefusal(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || IsRefusedByPeer(err) || errors.Is(err, ErrVersionMismatch) || errors.Is(err, ErrGenerationMismatch) || errors.Is(err, pki.ErrRevoked)
}

// IsRefusedByPeer reports whether err is a TLS alert of the other end.
func IsRefusedByPeer(err error) bool {
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && networkError.Op == "remote error"
}

// explainHandshakeError adds ErrVersionMismatch to a failure of ALPN, for which crypto/tls has no error value.
func explainHandshakeError(err error) error {
	if strings.Contains(err.Error(), "application protocol") {
		return fmt.Errorf("%w (%w)", ErrVersionMismatch, err)
	}
	return err
}

// isAbandonedHandshake reports whether the dialler gave up, as it does with redundant attempts.
func isAbandonedHandshake(err error) bool {
	for _, cause := range []error{io.EOF, syscall.ECONNRESET, syscall.EPIPE, net.ErrClosed, context.Canceled, context.DeadlineExceeded} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}
