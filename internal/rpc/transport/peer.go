package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

const (
	minRedialInterval     = 10 * time.Millisecond
	defaultRedialInterval = 400 * time.Millisecond
	// connectGracePeriod is how long messages and calls wait for a connection to a peer that is not known to be down.
	connectGracePeriod = 2 * time.Second
	// maxAttemptCount bounds the overlapping attempts of one Peer, which all cost a key exchange when a cut heals.
	maxAttemptCount = 4
	// maxBacklogBytes bounds the messages that wait for a connection.
	maxBacklogBytes = 8 << 20
)

// PeerConfig describes the node that a Peer dials.
type PeerConfig struct {
	Address string
	// Node is the expected node number, or pki.AnyNode.
	Node uint32
	// OnConnect, if not nil, runs for each new connection before the Peer sends anything else on it.
	OnConnect func(*Conn)
	// RedialInterval is the longest time between two attempts, unless the process is starved. The default is 400 ms.
	RedialInterval time.Duration
}

// Peer keeps one connection to a node. It is connecting, connected or down. While it is connecting,
// at the start and after a reset, messages and calls wait. While it is down, after a failed attempt or
// a silence, they fail at once. Attempts overlap, so one that hangs does not delay the next.
type Peer struct {
	endpoint *Endpoint
	config   PeerConfig
	cancel   context.CancelFunc
	conn     atomic.Pointer[Conn]

	mutex        sync.Mutex
	err          error // Not nil exactly while the peer is down.
	changed      chan struct{}
	backlog      []backlogEntry
	backlogBytes int
}

type backlogEntry struct {
	service Service
	payload Payload
}

// NewPeer starts to dial and returns at once.
func (endpoint *Endpoint) NewPeer(config PeerConfig) *Peer {
	config.RedialInterval = cmp.Or(config.RedialInterval, defaultRedialInterval)
	ctx, cancel := context.WithCancel(endpoint.ctx)
	peer := &Peer{endpoint: endpoint, config: config, cancel: cancel, changed: make(chan struct{})}
	go peer.maintainConn(ctx)
	return peer
}

// Close stops dialling and closes the connection.
func (peer *Peer) Close() { peer.cancel() }

// GetConn returns the open connection, or nil.
func (peer *Peer) GetConn() *Conn {
	if conn := peer.conn.Load(); conn != nil && conn.ctx.Err() == nil {
		return conn
	}
	return nil
}

// IsDown reports whether messages and calls currently fail at once.
func (peer *Peer) IsDown() bool { return peer.GetError() != nil }

// GetError returns why the peer is down, or nil.
func (peer *Peer) GetError() error {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	return peer.err
}

// Connect returns the open connection. It waits while the peer is connecting and fails while it is down.
func (peer *Peer) Connect(ctx context.Context) (*Conn, error) {
	for conn := peer.GetConn(); ; {
		if conn != nil {
			return conn, nil
		}
		peer.mutex.Lock()
		conn = peer.GetConn()
		err, changed := peer.err, peer.changed
		peer.mutex.Unlock()
		if conn != nil {
			continue
		}
		if err != nil {
			return nil, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Send is Conn.Send on the current or, while the peer is connecting, the next connection.
func (peer *Peer) Send(service Service, payload []byte) bool {
	if conn := peer.GetConn(); conn != nil {
		return conn.Send(service, payload)
	}
	return peer.SendPayload(service, NewPayload(payload))
}

// SendPayload is Send for a vectored or pooled payload.
func (peer *Peer) SendPayload(service Service, payload Payload) bool {
	peer.mutex.Lock()
	conn := peer.GetConn()
	isBacklogged := conn == nil && peer.err == nil && peer.backlogBytes < maxBacklogBytes
	if isBacklogged {
		peer.backlog = append(peer.backlog, backlogEntry{service, payload})
		peer.backlogBytes += payload.GetLength() + frameOverhead
	}
	peer.mutex.Unlock()
	if conn != nil {
		return conn.SendPayload(service, payload)
	}
	if !isBacklogged {
		payload.Discard()
	}
	return isBacklogged
}

// Call is Connect followed by Conn.Call. It does not retry.
func (peer *Peer) Call(ctx context.Context, service Service, request ...[]byte) ([]byte, error) {
	return peer.CallInto(ctx, service, nil, request...)
}

// CallInto is Connect followed by Conn.CallInto. It does not retry.
func (peer *Peer) CallInto(ctx context.Context, service Service, buffer []byte, request ...[]byte) ([]byte, error) {
	conn, err := peer.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return conn.CallInto(ctx, service, buffer, request...)
}

// setState sets connected (conn), down (err) or connecting (neither).
func (peer *Peer) setState(conn *Conn, err error) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if conn != nil || err != nil {
		for _, entry := range peer.backlog {
			if conn != nil {
				conn.SendPayload(entry.service, entry.payload)
			} else {
				entry.payload.Discard()
			}
		}
		peer.backlog, peer.backlogBytes = nil, 0
	}
	if err != nil && !errors.Is(err, ErrDisconnected) {
		err = fmt.Errorf("%w from node %d at %s: %w", ErrDisconnected, peer.config.Node, peer.config.Address, err)
	}
	peer.conn.Store(conn)
	close(peer.changed)
	peer.err, peer.changed = err, make(chan struct{})
}

func (peer *Peer) maintainConn(ctx context.Context) {
	defer peer.setState(nil, net.ErrClosed)
	for delay := time.Duration(0); ; {
		conn := peer.dialUntilConnected(ctx, delay)
		if conn == nil {
			return
		}
		connectTime := time.Now()
		if peer.config.OnConnect != nil {
			peer.setState(nil, nil) // What OnConnect causes to be sent must wait, not fail.
			peer.config.OnConnect(conn)
		}
		peer.setState(conn, nil)
		select {
		case <-ctx.Done():
			conn.Close()
			return
		case <-conn.Done():
		}
		// A peer that refuses our certificate does so after our side of the handshake has succeeded.
		if time.Since(connectTime) < peer.config.RedialInterval {
			delay = peer.increaseDelay(delay)
		} else {
			delay = 0
		}
		if delay > minRedialInterval || errors.Is(conn.Err(), ErrPeerSilent) {
			peer.setState(nil, conn.Err())
		} else {
			peer.setState(nil, nil)
		}
	}
}

func (peer *Peer) increaseDelay(delay time.Duration) time.Duration {
	return min(max(2*delay, minRedialInterval), peer.config.RedialInterval)
}

// dialAttempt has conn or err once it has ended.
type dialAttempt struct {
	cancel context.CancelFunc
	// isAccepted is set once its TCP connection is open.
	isAccepted atomic.Bool
	conn       *Conn
	err        error
}

// dialUntilConnected makes its first attempt after delay. It returns nil when ctx ends.
func (peer *Peer) dialUntilConnected(ctx context.Context, delay time.Duration) *Conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan *dialAttempt)
	attemptTimer, graceTimer := time.NewTimer(delay), time.NewTimer(connectGracePeriod)
	defer attemptTimer.Stop()
	defer graceTimer.Stop()
	var running []*dialAttempt // oldest first
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-graceTimer.C:
			if !peer.IsDown() {
				peer.setState(nil, ErrPeerSilent)
			}
		case <-attemptTimer.C:
			if peer.mayBeQueued(running) {
				attemptTimer.Reset(peer.config.RedialInterval)
				continue
			}
			if len(running) == maxAttemptCount {
				running[1].cancel() // The oldest keeps the whole handshake timeout, for a long round trip.
				running = slices.Delete(running, 1, 2)
			}
			running = append(running, peer.startAttempt(ctx, results))
			attemptTimer.Reset(peer.config.RedialInterval + peer.endpoint.GetStarvationAllowance()/maxAttemptCount)
		case ended := <-results:
			if ended.err == nil {
				return ended.conn
			}
			index := slices.Index(running, ended)
			if index < 0 {
				continue // It was cancelled.
			}
			peer.setState(nil, ended.err)
			if running = slices.Delete(running, index, index+1); len(running) == 0 {
				delay = peer.increaseDelay(delay)
				attemptTimer.Reset(delay)
			}
		}
	}
}

// mayBeQueued reports whether a mount's attempt is probably in the node's handshakeQueue, where another one would only
// add to the backlog. The handshake's timeout ends that wait.
func (peer *Peer) mayBeQueued(running []*dialAttempt) bool {
	return peer.endpoint.GetIdentity().Role == pki.RoleMount &&
		slices.ContainsFunc(running, func(attempt *dialAttempt) bool { return attempt.isAccepted.Load() })
}

func (peer *Peer) startAttempt(ctx context.Context, results chan<- *dialAttempt) *dialAttempt {
	attemptContext, cancel := context.WithCancel(ctx)
	attempt := &dialAttempt{cancel: cancel}
	go func() {
		defer cancel()
		attempt.conn, attempt.err = peer.endpoint.dialNode(attemptContext, peer.config.Address, peer.config.Node, func() { attempt.isAccepted.Store(true) })
		select {
		case results <- attempt:
		case <-ctx.Done():
			if attempt.conn != nil {
				attempt.conn.Close()
			}
		}
	}()
	return attempt
}
