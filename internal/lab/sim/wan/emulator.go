// Package wan emulates wide-area links between TCP sockets on one machine.
//
// A route is a loopback listener that forwards each connection to a target address across a link.
// Each direction of a link is one FIFO bottleneck shared by all its connections: a byte waits for
// the bytes queued before it, is serialized at the link's bandwidth, and arrives half a round trip
// later. A full queue stops the emulator from reading, where a router would drop packets.
//
// Each connection's bytes arrive complete and in order. While a direction is down nothing crosses
// it, not even a close, and neither end gets an error. When it comes up, the stalled bytes are
// transmitted again, as TCP would. Opening a connection needs both directions and one round trip.
//
// The differences from a real network: connect returns at once, so the setup time and a refusal
// show at the first read; there is no packet loss, slow start or retransmission backoff; and a
// one-way cut leaves the other direction of an open connection working.
package wan

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// acceptRetryInterval is the delay after a failed accept, which means a lack of descriptors or memory.
const acceptRetryInterval = 100 * time.Millisecond

// Emulator forwards the connections of its routes. Its methods are safe for concurrent use.
type Emulator struct {
	listenHost string
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Route describes the connections from one source to one target.
type Route struct {
	// Target is the host:port to which connections are forwarded.
	Target string
	// Outbound carries the bytes to Target and Inbound those from it. They are the two directions
	// of one Link.
	Outbound, Inbound *Direction
	// OutboundDelayNs and InboundDelayNs, if not nil, add to the delay of this route alone.
	OutboundDelayNs, InboundDelayNs *atomic.Int64
	// Gates each stop both directions of this route while closed.
	Gates []*Gate
}

// NewEmulator returns an emulator whose routes listen on the loopback address listenHost.
func NewEmulator(listenHost string) *Emulator {
	ctx, cancel := context.WithCancel(context.Background())
	return &Emulator{listenHost: listenHost, ctx: ctx, cancel: cancel}
}

// AddRoute returns the host:port that the route's source dials instead of route.Target.
func (e *Emulator) AddRoute(route Route) (string, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(e.ctx, "tcp", net.JoinHostPort(e.listenHost, "0"))
	if err != nil {
		return "", fmt.Errorf("add route to %s: %w", route.Target, err)
	}
	context.AfterFunc(e.ctx, func() { _ = listener.Close() })
	e.goroutines.Go(func() { e.acceptConnections(listener.(*net.TCPListener), route) })
	return listener.Addr().String(), nil
}

// Close closes all routes and connections and waits for their goroutines.
func (e *Emulator) Close() {
	e.cancel()
	e.goroutines.Wait()
}

func (e *Emulator) acceptConnections(listener *net.TCPListener, route Route) {
	for {
		source, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Error("WAN emulator cannot accept a connection", "target", route.Target, "error", err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		e.goroutines.Go(func() { forwardConnection(e.ctx, source, route) })
	}
}
