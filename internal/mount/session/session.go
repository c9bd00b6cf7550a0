package session

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const (
	// closeTimeout limits the wait for the shards' confirmation of Close. Without it the leases expire.
	closeTimeout = 500 * time.Millisecond
	// MaxPathDepth ends a walk along cached parent links, which may be outdated and form a cycle.
	MaxPathDepth = 256
)

// Handler receives the events of a Session.
type Handler interface {
	// GetRecallWait must not block. Unless it returns nil, the lease on id stays in use until wait returns, which
	// must take at most lease.RenewalInterval.
	GetRecallWait(id uint64) (wait func())
	// InvalidateFragments and InvalidateShard return once the caches below the session are invalid.
	// The session has already stopped serving the leases.
	InvalidateFragments(fragments []uint64)
	InvalidateShard(shard uint32)
	// RequestRelease asks for the commit and release of a write lease. It must not block.
	RequestRelease(id, fence uint64)
	// WaitForCloses returns once the locks of the closed descriptors of file are released, or after a timeout.
	WaitForCloses(file uint64)
	// ListReferenced returns those of orphans that the mount still refers to.
	ListReferenced(orphans []uint64) []uint64
	// ListWritable returns the files that are open for writing.
	ListWritable() []uint64
	// RunMaintenance runs before each round of heartbeats. It must not block.
	RunMaintenance()
}

// Session is one mount's requests and leases. It is safe for concurrent use.
type Session struct {
	connection *Connection
	handler    Handler
	address    *pb.Address
	cacheBytes int
	// links is indexed by site.
	links [fragment.MaxSite + 1]atomic.Pointer[pb.LinkEstimate]
	// shards is indexed by shard number. An element is nil until its first use.
	shards        []atomic.Pointer[shard]
	lastRequestID atomic.Uint64
	mutations     mutationTable

	// isPolling is true while the timer goroutine runs at pollInterval. wakeup makes it start to.
	isPolling atomic.Bool
	wakeup    chan struct{}
	isClosed  atomic.Bool
	closed    chan struct{}
}

// NewSession returns a session with a new mount ID. cacheBytes bounds its cached fragments.
// handler is first called after Start.
func (connection *Connection) NewSession(handler Handler, cacheBytes int) *Session {
	return &Session{
		connection: connection, handler: handler, cacheBytes: cacheBytes,
		address:   &pb.Address{Site: connection.identity.Site, Mount: max(rand.Uint64(), 1)},
		shards:    make([]atomic.Pointer[shard], connection.shardCount),
		mutations: mutationTable{byFragment: map[uint64][]*unresolvedMutation{}, unconfirmed: map[uint64][]uint64{}},
		wakeup:    make(chan struct{}, 1), closed: make(chan struct{}),
	}
}

// Start announces the session to the nodes and starts its timers. It must precede every request.
func (session *Session) Start() {
	session.connection.addSession(session)
	go session.runTimers()
}

// Close gives up all read leases and fails the pending requests with ErrClosed.
func (session *Session) Close() {
	if session.isClosed.Swap(true) {
		return
	}
	var group sync.WaitGroup
	for shard := range session.iterateShards {
		group.Go(func() {
			session.handler.InvalidateShard(shard.number)
			ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
			defer cancel()
			closeRequest := &pb.Message{Body: &pb.Message_Heartbeat{Heartbeat: &pb.Heartbeat{Close: true}}}
			_, _ = shard.exchangeMessages(ctx, closeRequest) // After a failure the leases expire.
		})
	}
	group.Wait()
	close(session.closed)
	session.connection.removeSession(session)
}

// GetMountID returns the ID that names this session in write leases, locks and extents.
func (session *Session) GetMountID() uint64 { return session.address.Mount }

func (session *Session) encodeHello() []byte {
	return encodeMessage(&pb.Message{From: session.address})
}

// getShard returns the shard of id. An ID of a shard that does not exist maps to one that rejects it.
func (session *Session) getShard(id uint64) *shard {
	return session.getShardByNumber(fragment.GetShard(id) % uint32(len(session.shards)))
}

func (session *Session) getShardByNumber(number uint32) *shard {
	slot := &session.shards[number]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, newShard(session, number))
	}
	return slot.Load()
}

func (session *Session) iterateShards(yield func(*shard) bool) {
	for number := range session.shards {
		if shard := session.shards[number].Load(); shard != nil && !yield(shard) {
			return
		}
	}
}

// Call sends a request about message.Fragment and returns its successful reply. The caller sets the
// fragment, the class and the body. Reads and mutations have their own methods.
func (session *Session) Call(ctx context.Context, message *pb.Message) (*pb.Reply, error) {
	if session.isClosed.Load() {
		return nil, ErrClosed
	}
	reply, err := session.getShard(message.Fragment).exchangeMessages(ctx, message)
	return session.checkReply(message.Fragment, reply, err)
}

func (session *Session) checkReply(id uint64, reply *pb.Reply, err error) (*pb.Reply, error) {
	if err != nil {
		return nil, err
	}
	if reply.Code == pb.Code_CODE_UNREACHABLE {
		_, ownerSite := session.GetRetained(id)
		if site := reply.Pointer.GetSite(); site != 0 {
			ownerSite = site
		}
		session.LogRefusal(id, ownerSite, reply.Detail)
	}
	if err := convertReplyCode(reply); err != nil {
		return nil, err
	}
	return reply, nil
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

// FormatPath returns the last known path of id, for logs. It starts with an ID instead of "/" if
// an ancestor is not cached.
func (session *Session) FormatPath(id uint64) string {
	var names []string
	for id != fragment.RootID {
		inode, _ := session.GetRetained(id)
		if len(inode.GetLinks()) == 0 || len(names) == MaxPathDepth {
			names = append(names, fragment.Format(id))
			break
		}
		names, id = append(names, string(inode.Links[0].Name)), inode.Links[0].Directory
	}
	slices.Reverse(names)
	if id == fragment.RootID {
		return "/" + strings.Join(names, "/")
	}
	return strings.Join(names, "/")
}

// FormatChildPath is FormatPath for a name in directory.
func (session *Session) FormatChildPath(directory uint64, name string) string {
	return strings.TrimSuffix(session.FormatPath(directory), "/") + "/" + name
}

// validateMessage rejects what would make the receiver index or dereference out of bounds.
func (connection *Connection) validateMessage(message *pb.Message) error {
	if shard := message.From.GetShard(); shard >= connection.shardCount {
		return fmt.Errorf("sender is shard %d, but the cluster has %d shards", shard, connection.shardCount)
	}
	for _, grant := range message.GetReply().GetGrants() {
		if grant.Inode == nil || grant.OwnerSite > fragment.MaxSite {
			return fmt.Errorf("grant lacks its inode or has the invalid owner site %d", grant.OwnerSite)
		}
	}
	return nil
}

// receiveMessage runs on a reader goroutine and never blocks.
func (session *Session) receiveMessage(conn *transport.Conn, message *pb.Message) {
	node := conn.GetPeerIdentity().Node
	switch body := message.Body.(type) {
	case *pb.Message_Reply:
		session.getShardByNumber(message.From.GetShard()).receiveReply(node, message)
	case *pb.Message_Recalls:
		session.getShardByNumber(message.From.GetShard()).receiveRecalls(node, body.Recalls)
	case *pb.Message_FindReferences:
		go func() {
			if body.FindReferences.GetListsWriters() {
				session.sendAnswer(conn, message, &pb.Reply{Fragments: session.handler.ListWritable()})
				return
			}
			session.sendAnswer(conn, message, &pb.Reply{Fragments: session.handler.ListReferenced(body.FindReferences.GetOrphans())})
		}()
	case *pb.Message_Probe:
		if body.Probe.AwaitsCloses {
			go func() {
				session.handler.WaitForCloses(body.Probe.Fragment)
				session.sendAnswer(conn, message, new(pb.Reply))
			}()
			return
		}
		session.sendAnswer(conn, message, new(pb.Reply))
		if body.Probe.ReleaseFence != 0 {
			session.handler.RequestRelease(body.Probe.Fragment, body.Probe.ReleaseFence)
		}
	}
}

func (session *Session) sendAnswer(conn *transport.Conn, request *pb.Message, reply *pb.Reply) {
	answer := &pb.Message{From: session.address, To: request.From, RequestId: request.RequestId, Body: &pb.Message_Reply{Reply: reply}}
	conn.Send(transport.ServiceShard, encodeMessage(answer))
}
