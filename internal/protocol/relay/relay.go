package relay

import (
	"context"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	maxLeaseCount = 1 << 19
	// idleTimeout is the time without a mount's session or request after which a relay stops.
	idleTimeout = 5 * time.Second
	// closeTimeout limits the wait for the leader's confirmation of that.
	closeTimeout = time.Second
)

// Host is the node of a Relay.
type Host interface {
	Now() clock.Instant
	// Send routes message by its To field. It may lose, delay and reorder messages.
	Send(message *pb.Message)
	// MayRelay is false on a slow node, and on the shard's leader, whose successor would have to wait for the relay's leases.
	MayRelay() bool
}

// Config identifies a Relay.
type Config struct {
	Site, Shard, ShardCount, Node uint32
	// Random makes the relay differ from its predecessors.
	Random     uint32
	CacheBytes int
	Policy     Policy
}

// Relay serves the reads of one shard on one node. It is not safe for concurrent use.
type Relay struct {
	config    Config
	host      Host
	address   *pb.Address
	scheduler *task.Scheduler
	upstream  *holder.Session
	table     *lease.Table
	meter     Meter
	// recalled is notified for a fragment when a mount has acknowledged its recall, and loaded when its Load has ended.
	recalled, loaded task.SignalMap[uint64]
	timerReset       task.Signal
	isLoading        map[uint64]bool
	// loadBackoffs has the time until which a fragment is left to the leader.
	loadBackoffs *simplelru.LRU[uint64, clock.Instant]
	// ownerSites is the bit set of the owners of all fragments that were granted.
	ownerSites uint32
	// waitingCount counts the requests that wait for a Load.
	waitingCount         int
	lastUse              clock.Instant
	isClosing, isStopped bool
}

// New starts a relay. Call RunTimers next.
func New(config Config, host Host) *Relay {
	id := lease.NewRelayID(config.Node, config.Random)
	relay := &Relay{
		config: config, host: host, address: &pb.Address{Site: config.Site, Shard: config.Shard, Node: config.Node},
		scheduler: task.NewScheduler(host.Now), table: lease.NewTable(id>>32, maxLeaseCount), lastUse: host.Now(),
		recalled: task.SignalMap[uint64]{}, loaded: task.SignalMap[uint64]{}, isLoading: map[uint64]bool{},
	}
	relay.loadBackoffs, _ = simplelru.NewLRU[uint64, clock.Instant](maxBackoffCount, nil) // Fails only for a size below 1.
	env := &environment{TaskRuntime: holder.NewTaskRuntime(relay.scheduler), relay: relay}
	relay.upstream = holder.NewSession(holder.Config{Site: config.Site, ShardCount: config.ShardCount, Mount: id, CacheBytes: config.CacheBytes}, env, env)
	relay.scheduler.Go(func() { relay.upstream.RunTimerTask(relay.scheduler, &relay.timerReset) })
	return relay
}

// GetShard returns the shard whose relay gets message. The relay's address as a mount has none.
func GetShard(message *pb.Message) uint32 {
	if message.To.GetMount() != 0 {
		return message.From.GetShard()
	}
	return message.To.GetShard()
}

// IsStart reports whether a node that has no relay for the destination of message should start one.
func IsStart(message *pb.Message) bool {
	return message.To.GetMount() == 0 && (message.GetRead() != nil || message.GetLoad() != nil)
}

// Receive processes a message of a mount or of the leader, and takes ownership of it. Call RunTimers
// afterwards, at the latest when no further message is waiting.
func (relay *Relay) Receive(message *pb.Message) {
	switch mount := message.To.GetMount(); {
	case relay.isStopped:
		return
	case mount == 0:
		relay.receiveFromMount(message)
	case mount == relay.upstream.GetMountID() && holder.ValidateMessage(message, relay.config.ShardCount) == nil:
		relay.upstream.Receive(leaderSender{relay.host}, message)
	}
	// An invalidation is the first task that a message starts, so it precedes every renewal.
	relay.scheduler.Run()
}

// RunTimers does the work that is due and returns when to call it again.
func (relay *Relay) RunTimers() clock.Instant {
	if relay.isStopped {
		return task.Never
	}
	relay.scheduler.Run()
	relay.table.TakeUnsent(func(recalled lease.Holder, recalls *pb.Recalls) {
		to := &pb.Address{Site: recalled.Site, Shard: relay.config.Shard, Mount: recalled.Mount}
		relay.host.Send(&pb.Message{From: relay.address, To: to, Body: &pb.Message_Recalls{Recalls: recalls}})
	})
	return relay.scheduler.GetNextDeadline()
}

// IsStopped reports whether the relay has given up its leases. Its host should then call Stop and discard it.
func (relay *Relay) IsStopped() bool { return relay.isStopped }

// Stop abandons all requests and leases.
func (relay *Relay) Stop() {
	relay.isStopped = true
	relay.scheduler.Stop()
}

func (relay *Relay) receiveFromMount(message *pb.Message) {
	sender := getHolder(message)
	switch body := message.Body.(type) {
	case *pb.Message_Read:
		relay.serveRead(message, body.Read)
	case *pb.Message_Load:
		relay.serveLoad(message, body.Load)
	case *pb.Message_RecallAck:
		relay.notifyRecalled(relay.table.Acknowledge(sender, body.RecallAck))
	case *pb.Message_Heartbeat:
		session := relay.table.GetSession(sender)
		if session != nil && body.Heartbeat.GetClose() {
			relay.notifyRecalled(relay.table.CloseSession(session))
		} else if session != nil {
			relay.sendReply(message, &pb.Reply{Session: session.Number, Renewal: relay.renewSession(session, message)})
		}
	}
}

func getHolder(request *pb.Message) lease.Holder {
	return lease.Holder{Site: request.From.GetSite(), Mount: request.From.GetMount()}
}

func (relay *Relay) renewSession(session *lease.Session, request *pb.Message) *pb.Renewal {
	return session.Renew(relay.host.Now(), request.SentAtNs, relay.upstream.ListExpiries(relay.config.Shard))
}

func (relay *Relay) sendReply(request *pb.Message, reply *pb.Reply) {
	relay.host.Send(&pb.Message{From: relay.address, To: request.From, RequestId: request.RequestId, IsPeriodic: request.IsPeriodic, Body: &pb.Message_Reply{Reply: reply}})
}

func (relay *Relay) notifyRecalled(ids []uint64) {
	for _, id := range ids {
		relay.recalled.Notify(id)
	}
}

// waitForRecalls returns when the recalls that have been made on ids are effective.
func (relay *Relay) waitForRecalls(ids []uint64) {
	for _, id := range ids {
		for deadline := relay.table.GetRecallDeadline(id); deadline > relay.host.Now(); deadline = relay.table.GetRecallDeadline(id) {
			relay.recalled.Wait(relay.scheduler, id, deadline)
		}
	}
}

func (relay *Relay) runMaintenance() {
	now := relay.host.Now()
	for _, session := range relay.table.ListExpired(now) {
		relay.notifyRecalled(relay.table.CloseSession(session))
	}
	if sessionCount, _ := relay.table.GetCounts(); sessionCount > 0 {
		relay.lastUse = now
	}
	if !relay.isClosing && (!relay.host.MayRelay() || now.Sub(relay.lastUse) >= idleTimeout) {
		relay.isClosing = true
		relay.scheduler.Go(relay.closeSessions)
	}
}

// closeSessions recalls all leases of the mounts, and then returns the relay's own.
func (relay *Relay) closeSessions() {
	relay.upstream.Close(func() (context.Context, context.CancelFunc) {
		ctx, cancel := context.WithCancel(context.Background())
		relay.scheduler.Go(func() {
			relay.scheduler.Sleep(closeTimeout)
			cancel()
		})
		return ctx, cancel
	})
	relay.isStopped = true
}
