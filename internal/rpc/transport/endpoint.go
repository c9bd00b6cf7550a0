// Package transport carries one-way messages and calls over mutually authenticated TLS 1.3.
//
// An Endpoint holds a process's credentials and handlers, which serve accepted and dialled
// connections alike. A Conn is one connection, a Peer redials one address, and a Pool holds one Peer
// per node and Lane.
//
// Invariants:
//   - Send never blocks. A message is delivered at most once, in order within its connection
//     unless it is deferred or in the background.
//   - Every queue is bounded: messages are dropped at the bound, and calls wait.
//   - The bytes in flight to all mounts together are bounded. Long frames wait for that, and keep their connections alive.
//     So is the memory of the responses to them. All other frames pass those in the background.
//   - A connection whose traffic stays unanswered for about 1.2 s plus two round trips is closed. A
//     starved process waits longer. An idle connection exchanges a ping every 10 s.
//   - A handler runs only for a peer whose certificate has one of the handler's roles.
//
// journal/transport.md has the measurements behind the design.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

const (
	handshakeTimeout = 5 * time.Second
	// maxHandshakeCount bounds the accepted connections that are not yet authenticated.
	maxHandshakeCount = 4096
	acceptRetryDelay  = 50 * time.Millisecond
	// reloadTicks is the interval at which the certificate file is reread.
	reloadTicks = 300
)

// MessageHandler receives a one-way message on the connection's reader goroutine and must not
// block. It owns payload.
type MessageHandler func(conn *Conn, payload []byte)

// CallHandler serves a call on its own goroutine. It owns request and may pass it to PutBuffer. ctx
// ends when the caller cancels or the connection ends. The caller gets an error as a RemoteError.
type CallHandler func(ctx context.Context, conn *Conn, request []byte) (Payload, error)

type handlerEntry[Handler any] struct {
	allowedRoles pki.Role
	handler      Handler
}

// Endpoint accepts and dials connections. It is safe for concurrent use.
type Endpoint struct {
	credentials     *pki.Credentials
	generation      string
	usesMountRole   bool
	logger          *slog.Logger
	messageHandlers [256]atomic.Pointer[handlerEntry[MessageHandler]]
	callHandlers    [256]atomic.Pointer[handlerEntry[CallHandler]]
	handshakes      handshakeQueue
	refusalLog      rate.Sometimes
	deferrals       deferralTimer
	sendGate        *sendGate
	responseBudget  *responseBudget
	// starvationAllowance is the time.Duration that GetStarvationAllowance returns.
	starvationAllowance atomic.Int64
	latestFormat        format.Version
	// requiredFormat changes only under mutex.
	requiredFormat atomic.Uint32

	requestBudget, shortRequestBudget requestBudget

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.Mutex
	conns map[*Conn]struct{} // Nil after Close.
}

// NewEndpoint returns an Endpoint without handlers. It rereads the certificate file every 30 s, and
// closes a connection within 100 ms after credentials start to refuse its certificate.
func NewEndpoint(credentials *pki.Credentials, logger *slog.Logger) *Endpoint {
	endpoint := &Endpoint{
		credentials:    credentials,
		logger:         logger,
		latestFormat:   format.Latest,
		handshakes:     newHandshakeQueue(),
		refusalLog:     rate.Sometimes{Interval: time.Second},
		conns:          map[*Conn]struct{}{},
		responseBudget: newResponseBudget(),
	}
	endpoint.requestBudget.bytes, endpoint.shortRequestBudget.bytes = semaphore.NewWeighted(clientRequestBudget), semaphore.NewWeighted(shortRequestBudget)
	endpoint.ctx, endpoint.cancel = context.WithCancel(context.Background())
	endpoint.sendGate = newSendGate(clock.Now, func() { go endpoint.pollSendGate() })
	endpoint.goroutines.Go(endpoint.monitorConnections)
	return endpoint
}

// GetIdentity returns the identity of the endpoint's own certificate, as UseMountRole has changed it.
func (endpoint *Endpoint) GetIdentity() pki.Identity {
	if endpoint.usesMountRole {
		return convertToMount(endpoint.credentials.GetIdentity())
	}
	return endpoint.credentials.GetIdentity()
}

// GetStarvationAllowance returns the result of a clock.StarvationMeter for this process.
func (endpoint *Endpoint) GetStarvationAllowance() time.Duration {
	return time.Duration(endpoint.starvationAllowance.Load())
}

func (endpoint *Endpoint) getHandshakeTimeout() time.Duration {
	return handshakeTimeout + 2*endpoint.GetStarvationAllowance()
}

// HandleMessages sets the handler of a service's one-way messages. Without one they are dropped. A
// message from a peer whose role is not in allowedRoles closes its connection.
func (endpoint *Endpoint) HandleMessages(service Service, allowedRoles pki.Role, handler MessageHandler) {
	endpoint.messageHandlers[service].Store(&handlerEntry[MessageHandler]{allowedRoles, handler})
}

// HandleCalls sets the handler of a service's calls. Without one, or for a peer whose role is not
// in allowedRoles, they fail with a RemoteError.
func (endpoint *Endpoint) HandleCalls(service Service, allowedRoles pki.Role, handler CallHandler) {
	endpoint.callHandlers[service].Store(&handlerEntry[CallHandler]{allowedRoles, handler})
}

// Listen starts to accept connections on a TCP address and returns the bound address.
func (endpoint *Endpoint) Listen(address string) (string, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(endpoint.ctx, "tcp", address)
	if err != nil {
		return "", err
	}
	endpoint.Serve(listener)
	return listener.Addr().String(), nil
}

// Serve starts to accept connections from a TCP listener and returns at once. Close closes listener.
func (endpoint *Endpoint) Serve(listener net.Listener) {
	endpoint.goroutines.Go(func() {
		<-endpoint.ctx.Done()
		_ = listener.Close() // Fails only if it is already closed.
	})
	endpoint.goroutines.Go(func() { endpoint.acceptConnections(listener) })
}

func (endpoint *Endpoint) acceptConnections(listener net.Listener) {
	handshakes := semaphore.NewWeighted(maxHandshakeCount)
	for handshakes.Acquire(endpoint.ctx, 1) == nil {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			endpoint.refusalLog.Do(func() { endpoint.logger.Warn("accept failed", "error", err) })
			time.Sleep(acceptRetryDelay)
			handshakes.Release(1)
			continue
		}
		endpoint.goroutines.Go(func() {
			defer handshakes.Release(1)
			_, err := endpoint.startConn(endpoint.ctx, accepted, tls.Server, endpoint.credentials.NewServerConfig())
			if err != nil && !isAbandonedHandshake(err) {
				endpoint.refusalLog.Do(func() { endpoint.logger.Warn("refused connection", "error", err) })
			}
		})
	}
}

// Dial connects once to the node with the given number, or to pki.AnyNode, at address.
func (endpoint *Endpoint) Dial(ctx context.Context, address string, node uint32) (*Conn, error) {
	return endpoint.dialNode(ctx, address, node, func() {})
}

// dialNode calls onAccept between TCP's handshake and that of TLS.
func (endpoint *Endpoint) dialNode(ctx context.Context, address string, node uint32, onAccept func()) (*Conn, error) {
	dialer := net.Dialer{Timeout: endpoint.getHandshakeTimeout(), KeepAlive: -1}
	dialled, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	onAccept()
	return endpoint.startConn(ctx, dialled, tls.Client, endpoint.credentials.NewClientConfig(node))
}

// Close closes all listeners, connections and peers, and waits until no handler runs.
func (endpoint *Endpoint) Close() {
	endpoint.cancel()
	endpoint.mutex.Lock()
	conns := endpoint.conns
	endpoint.conns = nil
	endpoint.mutex.Unlock()
	for conn := range conns {
		conn.Close()
	}
	endpoint.goroutines.Wait()
}

// GetConnectionCount returns the number of open connections.
func (endpoint *Endpoint) GetConnectionCount() int {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	return len(endpoint.conns)
}

func (endpoint *Endpoint) runConn(conn *Conn, stream *tls.Conn) error {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	if endpoint.conns == nil {
		return fmt.Errorf("endpoint: %w", net.ErrClosed)
	}
	// RequireFormat may have been called during the handshake.
	if conn.commonFormat < endpoint.GetRequiredFormat() {
		return ErrVersionMismatch
	}
	endpoint.conns[conn] = struct{}{}
	endpoint.goroutines.Go(conn.writer.runLoop)
	endpoint.goroutines.Go(func() {
		conn.closeWithCause(conn.readFrames(stream))
		conn.caller.failCalls(conn.Err())
		endpoint.mutex.Lock()
		defer endpoint.mutex.Unlock()
		delete(endpoint.conns, conn)
	})
	return nil
}

func (endpoint *Endpoint) monitorConnections() {
	// A timer that is reset, unlike a ticker, keeps ticks apart after a stall.
	timer, dueTime := time.NewTimer(tickInterval), time.Now().Add(tickInterval)
	defer timer.Stop()
	var conns []*Conn
	var meter clock.StarvationMeter
	for tickCount := 1; ; tickCount++ {
		select {
		case <-endpoint.ctx.Done():
			return
		case <-timer.C:
		}
		meter.RecordLateness(time.Since(dueTime))
		endpoint.starvationAllowance.Store(int64(meter.GetAllowance()))
		endpoint.mutex.Lock()
		conns = slices.AppendSeq(conns[:0], maps.Keys(endpoint.conns))
		endpoint.mutex.Unlock()
		for _, conn := range conns {
			conn.checkLiveness(conns)
			if conn.account != nil {
				conn.writer.flushOldNotices()
				conn.exemptReservations()
			}
		}
		clear(conns)
		if tickCount%reloadTicks == 0 {
			endpoint.goroutines.Go(endpoint.reloadCredentials)
		}
		delay := clock.GetTickDelay(tickInterval)
		dueTime = time.Now().Add(delay)
		timer.Reset(delay)
	}
}

func (endpoint *Endpoint) reloadCredentials() {
	if err := endpoint.credentials.Reload(); err != nil {
		endpoint.logger.Warn("keeping the previous certificate", "error", err)
	}
}
