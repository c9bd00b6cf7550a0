package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

const (
	// nodeProtocol is an ALPN name that nodes offer, and that is never selected. It is not authenticated, and only skips the queue.
	nodeProtocol = "roamfs-node"
	// The queued handshakes get one in handshakeCoreDivisor of the cores.
	handshakeCoreDivisor = 2
	// maxHandshakeDelay covers the elections. A client cannot tell a longer wait from a failure, and on a saturated node the few
	// goroutines with a slot would get too small a share.
	maxHandshakeDelay = time.Second
)

// handshakeQueue admits the key exchanges of clients in their order. Go has no priorities, so the thousands that follow a node's
// start would otherwise fill the run queue, and delay the other nodes' handshakes and the elections for seconds.
type handshakeQueue struct{ slots *semaphore.Weighted }

func newHandshakeQueue() handshakeQueue {
	return handshakeQueue{semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/handshakeCoreDivisor, 1)))}
}

// addHandshakeQueue completes the config of a client or a server. Call release when the handshake has ended.
//
// A handshake has its slot only from the client's first message until its own answer is written, so a slow client delays no other.
func (endpoint *Endpoint) addHandshakeQueue(config *tls.Config, buffered *socket) (release func()) {
	if endpoint.GetIdentity().Role == pki.RoleNode {
		config.NextProtos = append(config.NextProtos, nodeProtocol)
	}
	getConfig, slots := config.GetConfigForClient, endpoint.handshakes.slots
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, nodeProtocol) {
			return getConfig(hello)
		}
		ctx, cancel := context.WithTimeout(hello.Context(), maxHandshakeDelay)
		defer cancel()
		if slots.Acquire(ctx, 1) == nil {
			buffered.beforeHandshakeWrite = sync.OnceFunc(func() { slots.Release(1) })
		}
		if buffered.isClosedByPeer() {
			return nil, fmt.Errorf("the client has left the queue of handshakes: %w", io.EOF)
		}
		return getConfig(hello)
	}
	return func() { buffered.beforeHandshakeWrite() }
}

func (s *socket) isClosedByPeer() (isClosed bool) {
	err := s.raw.Control(func(descriptor uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0) // It is -1 after a failure.
		isClosed = readyCount > 0
	})
	return isClosed || err != nil
}
