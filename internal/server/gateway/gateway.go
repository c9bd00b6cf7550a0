// Package gateway carries messages and calls between sites.
//
// Every node runs a Gateway. For each remote site, the nodes of a site agree by rendezvous hashing on
// one of them, the egress, and forward their traffic to it over the LAN. The egress holds a session,
// a bundle of connections, to the remote node that the same ranking selects. The next node in each
// ranking is kept connected as a standby. A session schedules by class and paces by measured queueing
// delay. Without a session, the egress relays through a third site.
//
// Invariants:
//   - A gateway has no durable state, and correctness never depends on nodes agreeing on the egress.
//   - A degraded node is egress or ingress only while no other candidate has a session.
//   - A message is delivered at most once, in any order. It crosses at most two links.
//   - Small control and demand messages have connections of their own and never wait for bulk data.
//   - A call holds state on every hop, so the loss of any hop fails it instead of losing it.
//   - Lock order: link.mutex, then session.mutex. No lock is held while a handler runs.
//
// journal/wan-pacing.md has the measurements behind the design.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

var (
	// ErrUnreachable means that no route to the site has completed a round trip for fragment.CutTimeout,
	// in one outage or in several within outage.Window.
	ErrUnreachable = errors.New("site is unreachable")
	// ErrInterrupted means that a gateway or link failed during a call, which may have been executed.
	// The caller may retry at once.
	ErrInterrupted = errors.New("call between sites was interrupted")
)

const (
	// tickInterval is the unit of failure detection. Counting ticks, and not elapsed time, keeps a
	// process that was itself paused from blaming its peers.
	tickInterval = 100 * time.Millisecond
	// stallThreshold is the gap between two ticks that shows that this process was paused.
	stallThreshold = time.Second
)

// MessageHandler receives a message from another site. It owns payload and must not block.
type MessageHandler func(sourceSite uint32, payload []byte)

// CallHandler serves a call from another site on its own goroutine. It owns request. ctx ends when
// the call is cancelled or interrupted. The caller gets an error as a transport.RemoteError.
type CallHandler func(ctx context.Context, sourceSite uint32, request []byte) (transport.Payload, error)

// Gateway is one node's access to other sites. It is safe for concurrent use.
type Gateway struct {
	endpoint *transport.Endpoint
	lan      *transport.Pool
	logger   *slog.Logger
	// names is the latest argument of SetCluster, for logs.
	names      atomic.Pointer[cluster.Config]
	site, node uint32
	startTime  time.Time
	// healthSource is the argument of SetHealthSource, or nil.
	healthSource atomic.Pointer[func(node uint32) bool]
	// isSuspended is the argument of SetSuspended.
	isSuspended atomic.Bool
	hostDelay   hostDelayMeter

	messageHandlers [256]atomic.Pointer[MessageHandler]
	callHandlers    [256]atomic.Pointer[CallHandler]
	// links has one entry per remote site. A stored map is never modified.
	links atomic.Pointer[map[uint32]*link]
	// priorities holds the calls that this node serves, and promotions that overtook their call.
	priorities *lru.Cache[uint64, *Priority]
	// sessionsByConn maps each *transport.Conn between sites to its *session.
	sessionsByConn    sync.Map
	congestionWarning sync.Once
	// pollConns maps the number of a node of this site to the *transport.Conn of its last poll.
	pollConns sync.Map

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// clusterMutex serialises SetCluster.
	clusterMutex sync.Mutex
}

// New starts the gateway of the node that owns endpoint, and handles transport.ServiceGateway on it.
func New(endpoint *transport.Endpoint, config *cluster.Config, logger *slog.Logger) *Gateway {
	identity := endpoint.GetIdentity()
	g := &Gateway{
		endpoint: endpoint, lan: endpoint.NewPool(nil), logger: logger,
		site: identity.Site, node: identity.Node, startTime: time.Now(),
	}
	g.priorities, _ = lru.New[uint64, *Priority](maxPriorityCount) // Fails only for a size below 1.
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.links.Store(&map[uint32]*link{})
	g.SetCluster(config)
	endpoint.HandleMessages(transport.ServiceGateway, pki.RoleNode, g.receiveFrame)
	endpoint.HandleCalls(transport.ServiceGateway, pki.RoleNode, g.serveForwardedCall)
	g.goroutines.Go(g.runTicks)
	return g
}

// SetCluster applies a changed list of sites, nodes or addresses. A site ends only by Config.RemovedSites.
func (g *Gateway) SetCluster(config *cluster.Config) {
	g.names.Store(config)
	g.clusterMutex.Lock()
	defer g.clusterMutex.Unlock()
	links := map[uint32]*link{}
	for site, existing := range g.getLinks() {
		if config.GetRemovedSite(site) == nil {
			links[site] = existing
		} else {
			defer existing.closeSessions()
		}
	}
	for _, site := range config.GetSiteNumbers() {
		if site == g.site {
			continue
		}
		if links[site] == nil {
			links[site] = newLink(g, site)
		}
		links[site].setNodes(rankNodes(config, g.site, g.site, site), rankNodes(config, g.site, site, g.site))
	}
	g.links.Store(&links)
	g.lan.RetainNodes(func(number uint32) bool {
		node, _ := config.GetNode(number)
		return node != nil && !node.IsRemoved
	})
}

// Close ends all sessions and calls, and waits until no call handler runs. It does not close the endpoint.
func (g *Gateway) Close() {
	g.cancel()
	for _, l := range g.getLinks() {
		l.closeSessions()
	}
	g.goroutines.Wait()
	g.lan.Close()
}

// HandleMessages sets the handler of a service's messages. Every node of a site needs the same handlers.
func (g *Gateway) HandleMessages(service transport.Service, handler MessageHandler) {
	g.messageHandlers[service].Store(&handler)
}

// HandleCalls sets the handler of a service's calls. Every node of a site needs the same handlers.
func (g *Gateway) HandleCalls(service transport.Service, handler CallHandler) {
	g.callHandlers[service].Store(&handler)
}

// SendDeferred sends payload to some node of another site and never blocks. maxDelay is that of
// transport.Conn.SendDeferred on the way to the egress. The caller must not modify payload afterwards.
// It returns false if this node already knows that the message is lost.
func (g *Gateway) SendDeferred(site uint32, class pb.Class, service transport.Service, payload []byte, maxDelay time.Duration) bool {
	return g.SendRepeated(site, class, service, payload, maxDelay, 0)
}

// SendRepeated is SendDeferred for a message whose copies all have repetitionKey. It drops this copy at a link that
// has not yet sent an earlier one, since the repetitions would otherwise lengthen the queue that causes them.
func (g *Gateway) SendRepeated(site uint32, class pb.Class, service transport.Service, payload []byte, maxDelay time.Duration, repetitionKey uint64) bool {
	head := envelope{kind: kindMessage, class: clampClass(class), service: service, source: g.site, destination: site, repetitionKey: repetitionKey}
	if len(payload) > MaxPayloadLength {
		g.logger.Error("dropped message", "site", site, "error", newLengthError(len(payload)))
		return false
	}
	if service == transport.ServiceShard {
		payload, head.isCompressed = compressPayload(payload)
	}
	return g.routeMessage(head, payload, maxDelay)
}

// Call is CallWithPriority with a class that never changes.
func (g *Gateway) Call(ctx context.Context, site uint32, class pb.Class, service transport.Service, request []byte) ([]byte, error) {
	return g.CallWithPriority(ctx, site, NewPriority(class), service, request)
}

func (g *Gateway) getLinks() map[uint32]*link { return *g.links.Load() }

// getTime returns the monotonic time since New. All times in this package have that origin.
func (g *Gateway) getTime() time.Duration { return time.Since(g.startTime) }

func (g *Gateway) runTicks() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for tickCount, lastTime := 0, g.getTime(); ; tickCount++ {
		select {
		case <-g.ctx.Done():
			return
		case <-timer.C:
		}
		g.hostDelay.startMeasurement(g.getTime)
		// Unlike tickCount, tickNumber is the same on all nodes of the site.
		now, tickNumber := g.getTime(), clock.GetTickNumber(tickInterval)
		for _, l := range g.getLinks() {
			if now-lastTime > stallThreshold {
				l.restartRefusalTimeout(now)
			}
			l.runTick(tickCount, tickNumber)
		}
		lastTime = now
		timer.Reset(clock.GetTickDelay(tickInterval))
	}
}
