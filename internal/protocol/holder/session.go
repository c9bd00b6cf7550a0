package holder

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// MaxPathDepth ends a walk along cached parent links, which may be outdated and form a cycle.
const MaxPathDepth = 256

// Handler receives the events of a Session.
type Handler interface {
	// GetRecallWait must not block. Unless it returns nil, the lease on id stays in use until wait returns, which
	// must take at most lease.RenewalInterval.
	GetRecallWait(id uint64) (wait func())
	// InvalidateFragments and InvalidateShard return once the caches below the session are invalid.
	// The session has already stopped serving the leases.
	InvalidateFragments(fragments []uint64)
	InvalidateShard(shard uint32)
	// RequestRelease asks for the commit and release of a write lease. It must not block. refusalCount
	// grows with each refused commit of id.
	RequestRelease(id, fence uint64) (refusalCount uint64)
	// WaitForCloses returns once the locks of the closed descriptors of file are released, or after a timeout.
	WaitForCloses(file uint64)
	// ListReferenced returns those of orphans that the mount still refers to.
	ListReferenced(orphans []uint64) []uint64
	// ListWritable returns the files that are open for writing.
	ListWritable() []uint64
	// ListOpenFiles returns the fragments that have an open file.
	ListOpenFiles() []uint64
	// RunMaintenance runs before each round of heartbeats. It must not block.
	RunMaintenance()
}

// Config identifies a Session.
type Config struct {
	Site, ShardCount uint32
	// Mount is not 0, and was never used before unless Import follows. Only that of a relay is above lease.MaxMountID.
	Mount uint64
	// CacheBytes bounds the cached fragments.
	CacheBytes int
	// FirstRenewalDelay is random and below lease.RenewalInterval. It keeps the heartbeats of sessions that
	// started together from arriving together.
	FirstRenewalDelay time.Duration
}

// Session is one mount's requests and leases. It is safe for concurrent use.
type Session struct {
	// FindPath may be set before the first use. It returns the path of a fragment other than the root from another source than the cache.
	FindPath func(id uint64) (path string, isKnown bool)

	env        Environment
	handler    Handler
	address    *pb.Address
	cacheBytes int
	// links is indexed by site.
	links [fragment.MaxSite + 1]atomic.Pointer[pb.LinkEstimate]
	// lastWANFetch is a clock.Instant.
	lastWANFetch atomic.Int64
	// shards is indexed by shard number. An element is nil until its first use.
	shards        []atomic.Pointer[shard]
	lastRequestID atomic.Uint64
	// lastInheritedRequestID is 0 without Import.
	lastInheritedRequestID uint64
	mutations              mutationTable
	unsettled              unsettledTable

	// revalidationEnd is the clock.Instant revalidationDuration after the last Load.
	revalidationEnd atomic.Int64
	// isPolling is true while the timers run at pollInterval.
	isPolling             atomic.Bool
	lastTick, nextRenewal clock.Instant
	hasSkippedRound       bool
	// isClosed is set at the start of Close, and isStopped at its end.
	isClosed, isStopped atomic.Bool
	hasExited           bool
}

// NewSession returns a session without leases. The caller must run its timers.
func NewSession(config Config, env Environment, handler Handler) *Session {
	now := env.Now()
	return &Session{
		env: env, handler: handler, cacheBytes: config.CacheBytes,
		address:   &pb.Address{Site: config.Site, Mount: config.Mount},
		shards:    make([]atomic.Pointer[shard], config.ShardCount),
		mutations: mutationTable{byFragment: map[uint64][]*unresolvedMutation{}, unconfirmed: map[uint64][]uint64{}},
		unsettled: unsettledTable{byFragment: map[uint64]*unsettledFragment{}},
		lastTick:  now, nextRenewal: now.Add(config.FirstRenewalDelay),
	}
}

// Close gives up all read leases and fails the pending requests with ErrClosed. newContext limits each
// wait for a shard's confirmation, without which the leases expire. It returns false if it was called before.
func (session *Session) Close(newContext func() (context.Context, context.CancelFunc)) bool {
	if session.isClosed.Swap(true) {
		return false
	}
	var confirmations []Event
	for shard := range session.iterateShards {
		confirmed := make(Event)
		confirmations = append(confirmations, confirmed)
		session.env.Go(func() {
			session.handler.InvalidateShard(shard.number)
			shard.closeRelay()
			ctx, cancel := newContext()
			defer cancel()
			_, _ = shard.exchangeMessages(ctx, &pb.Message{Body: &pb.Message_Heartbeat{Heartbeat: &pb.Heartbeat{Close: true}}})
			session.env.Notify(confirmed)
		})
	}
	for _, confirmed := range confirmations {
		_ = session.env.Wait(context.Background(), confirmed) // The context never ends.
	}
	session.stopRequests()
	return true
}

func (session *Session) stopRequests() {
	session.isStopped.Store(true)
	for shard := range session.iterateShards {
		shard.mutex.Lock()
		for _, pending := range shard.listRequestsLocked() {
			shard.failRequestLocked(pending, nil)
		}
		shard.mutex.Unlock()
	}
}

// MarkExited states that the ID of this new session is that of a process which has ended. The session then renews
// nothing, answers nothing, and never calls its Handler.
func (session *Session) MarkExited() {
	session.hasExited = true
	session.isClosed.Store(true)
}

// ReportExit follows MarkExited. It returns when each shard has confirmed the exit, or ctx has ended.
func (session *Session) ReportExit(ctx context.Context) {
	confirmations := make([]Event, len(session.shards))
	for number := range confirmations {
		confirmations[number] = make(Event)
		session.env.Go(func() {
			_, _ = session.getShardByNumber(uint32(number)).exchangeMessages(ctx, session.newHeartbeat(nil)) // Without it, the shard probes the mount.
			session.env.Notify(confirmations[number])
		})
	}
	for _, confirmed := range confirmations {
		_ = session.env.Wait(context.Background(), confirmed) // The context never ends.
	}
}

// GetMountID returns the ID that names this session in write leases, locks and extents.
func (session *Session) GetMountID() uint64 { return session.address.Mount }

// GetRequestCount returns the number of requests so far, without heartbeats and repetitions.
func (session *Session) GetRequestCount() (count uint64) {
	for shard := range session.iterateShards {
		shard.mutex.Lock()
		count += shard.requestCount
		shard.mutex.Unlock()
	}
	return count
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
	if err := session.checkUsable(ctx); err != nil {
		return nil, err
	}
	reply, err := session.getShard(message.Fragment).exchangeWithPages(ctx, message)
	return session.checkReply(message.Fragment, reply, err)
}

// checkUsable keeps a request from being sent after Close, or after the end of ctx.
func (session *Session) checkUsable(ctx context.Context) error {
	switch {
	case session.isClosed.Load():
		return ErrClosed
	case ctx.Err() != nil:
		return NewInterruptError(ctx)
	}
	return nil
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
		session.env.LogRefusal(id, ownerSite, reply.Detail)
	}
	if err := convertReplyCode(reply); err != nil {
		return nil, err
	}
	return reply, nil
}

// FormatPath returns the last known path of id, for logs. It starts with an ID instead of "/" if
// an ancestor is not cached, and FindPath does not know it either.
func (session *Session) FormatPath(id uint64) string {
	var names []string
	for id != fragment.RootID {
		inode, _ := session.GetRetained(id)
		if len(inode.GetLinks()) == 0 || len(names) == MaxPathDepth {
			names = append(names, session.formatUncached(id))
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

func (session *Session) formatUncached(id uint64) string {
	if session.FindPath != nil {
		if path, isKnown := session.FindPath(id); isKnown {
			return path
		}
	}
	return fragment.Format(id)
}

// FormatChildPath is FormatPath for a name in directory.
func (session *Session) FormatChildPath(directory uint64, name string) string {
	return strings.TrimSuffix(session.FormatPath(directory), "/") + "/" + name
}

// SetLeader sends the pending requests of shard to node, which has announced that it leads.
func (session *Session) SetLeader(shard, node uint32) {
	if used := session.shards[shard].Load(); used != nil {
		used.switchLeader(node)
	}
}

// ScheduleResends makes the next tick repeat the requests that a lost connection to node may have dropped.
func (session *Session) ScheduleResends(node uint32) {
	for shard := range session.iterateShards {
		shard.scheduleResend(node)
	}
}

// ValidateMessage rejects what would make Receive index or dereference out of bounds.
func ValidateMessage(message *pb.Message, shardCount uint32) error {
	if shard := message.From.GetShard(); shard >= shardCount {
		return fmt.Errorf("sender is shard %d, but the cluster has %d shards", shard, shardCount)
	}
	if renewal := message.GetNodeRenewal(); renewal != nil && !lease.IsValidNodeRenewal(renewal, shardCount) {
		return fmt.Errorf("the lists of the renewal {%v} do not fit each other, or the cluster's %d shards", renewal, shardCount)
	}
	for _, grant := range message.GetReply().GetGrants() {
		if grant.Inode == nil || grant.OwnerSite > fragment.MaxSite {
			return fmt.Errorf("grant lacks its inode or has the invalid owner site %d", grant.OwnerSite)
		}
	}
	return nil
}

// Receive processes a message that has passed ValidateMessage. It never blocks.
func (session *Session) Receive(sender Sender, message *pb.Message) {
	if session.hasExited && (message.GetReply() == nil || message.GetReply().Session != 0 || message.From.GetNode() != 0) { // It was meant for the ended process.
		return
	}
	if session.isReplyToPredecessor(message) {
		return
	}
	switch body := message.Body.(type) {
	case *pb.Message_Reply:
		session.getShardByNumber(message.From.GetShard()).receiveReply(sender.GetNode(), message)
	case *pb.Message_NodeRenewal:
		session.receiveNodeRenewal(sender.GetNode(), message)
	case *pb.Message_Recalls:
		session.getShardByNumber(message.From.GetShard()).receiveRecalls(sender.GetNode(), body.Recalls)
	case *pb.Message_FindReferences:
		session.env.Go(func() {
			reply := new(pb.Reply)
			switch query := body.FindReferences; {
			case query.GetListsWriters():
				reply.Fragments = session.handler.ListWritable()
			case query.GetListsOpenFiles():
				reply.Fragments = slices.DeleteFunc(session.handler.ListOpenFiles(), func(id uint64) bool { return fragment.GetShard(id) != message.From.GetShard() })
			default:
				reply.Fragments = session.handler.ListReferenced(query.GetOrphans())
			}
			session.sendAnswer(sender, message, reply)
		})
	case *pb.Message_Probe:
		if body.Probe.AwaitsCloses {
			session.env.Go(func() {
				session.handler.WaitForCloses(body.Probe.Fragment)
				session.sendAnswer(sender, message, new(pb.Reply))
			})
			return
		}
		reply := new(pb.Reply)
		if body.Probe.ReleaseFence != 0 {
			reply.Sequence = session.handler.RequestRelease(body.Probe.Fragment, body.Probe.ReleaseFence)
		}
		session.sendAnswer(sender, message, reply)
	}
}

func (session *Session) sendAnswer(sender Sender, request *pb.Message, reply *pb.Reply) {
	sender.SendAnswer(&pb.Message{From: session.address, To: request.From, RequestId: request.RequestId, Body: &pb.Message_Reply{Reply: reply}})
}
