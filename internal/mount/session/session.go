package session

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// closeTimeout limits the wait for the shards' confirmation of Close. Without it the leases expire.
const closeTimeout = 500 * time.Millisecond

// Session is a holder.Session on a Connection. It is safe for concurrent use.
type Session struct {
	*holder.Session
	connection *Connection
	// timerReset makes the timer goroutine compute its delay again.
	timerReset chan struct{}
	closed     chan struct{}
}

// NewSession returns a session with a new mount ID. cacheBytes bounds its cached fragments.
// handler is first called after Start.
func (connection *Connection) NewSession(handler holder.Handler, cacheBytes int) *Session {
	return connection.newSession(connection.drawMountID(), handler, cacheBytes)
}

func (connection *Connection) newSession(mount uint64, handler holder.Handler, cacheBytes int) *Session {
	session := &Session{connection: connection, timerReset: make(chan struct{}, 1), closed: make(chan struct{})}
	session.Session = holder.NewSession(holder.Config{
		Site: connection.identity.Site, ShardCount: connection.shardCount, Mount: mount,
		CacheBytes: cacheBytes, FirstRenewalDelay: rand.N(lease.RenewalInterval),
	}, &environment{connection: connection, session: session}, handler)
	return session
}

// ReportExit tells the shards, until ctx ends, that the process of mount has ended. Its files and locks then need no probes before a fence.
func (connection *Connection) ReportExit(ctx context.Context, mount uint64) {
	session := connection.newSession(mount, nil, 0)
	session.MarkExited()
	session.Start()
	session.ReportExit(ctx)
	close(session.closed)
	connection.removeSession(session)
}

// Start announces the session to the nodes and starts its timers. It must precede every request.
func (session *Session) Start() {
	session.connection.addSession(session)
	go session.runTimers()
}

func (session *Session) runTimers() {
	timer := time.NewTimer(session.GetTimerDelay())
	defer timer.Stop()
	for {
		select {
		case <-session.closed:
			return
		case <-session.timerReset:
		case <-timer.C:
			session.RunTimers()
		}
		timer.Reset(session.GetTimerDelay())
	}
}

// Close gives up all read leases and fails the pending requests with holder.ErrClosed.
func (session *Session) Close() {
	if session.Session.Close(func() (context.Context, context.CancelFunc) {
		return context.WithTimeout(context.Background(), closeTimeout)
	}) {
		close(session.closed)
		session.connection.removeSession(session)
		// Each node has had the greeting, and would list the mount as a candidate for as long as the connection lasts.
		session.connection.broadcastFrame(transport.ServiceShard, encodeMessage(&pb.Message{From: session.getAddress(), IsClosed: true}))
	}
}

func (session *Session) getAddress() *pb.Address {
	return &pb.Address{Site: session.connection.identity.Site, Mount: session.GetMountID()}
}

func (session *Session) encodeHello() []byte {
	return encodeMessage(&pb.Message{From: session.getAddress(), Client: session.connection.info})
}

// LogRefusal logs, at a limited rate, why a request about id fails with EHOSTUNREACH. ownerSite is
// 0 if it is unknown.
func (session *Session) LogRefusal(id uint64, ownerSite uint32, cause string) {
	session.connection.refusalCount.Add(1)
	if !session.connection.refusalLogs.Allow() {
		return
	}
	owner := "unknown"
	if site := session.connection.GetConfig().GetSite(ownerSite); site != nil {
		owner = site.Name
	}
	session.connection.logger.Warn("refused a request",
		"path", session.FormatPath(id), "fragment", fragment.Format(id), "owner", owner, "cause", cause)
}

func (connection *Connection) drawMountID() uint64 {
	mount := lease.NewMountID(rand.Uint64(), connection.identity.RootSquash)
	if connection.identity.IsReadOnly {
		return lease.MarkReadOnly(mount)
	}
	return mount
}
