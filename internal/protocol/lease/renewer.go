package lease

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxQueuedUsageCount bounds the reports that wait for a leader whose goroutine is blocked.
const maxQueuedUsageCount = 1 << 17

// blockedBit is the lowest bit of renewalSlot.state, which leaves the expiry a resolution of 2 ns.
const blockedBit = 1

// renewalSlot is the part of a session that a Table shares with its Renewer.
type renewalSlot struct {
	// Number is that of the session, or 0 for a mount without one.
	Number uint64
	// state is the expiry, which is not before any expiry that the holder computes, with blockedBit while the Renewer
	// must not extend it. They share a word so that each renewal either precedes a recall, and counts
	// for its deadline, or sees the bit.
	state atomic.Int64
	// lastRequest is the clock.Instant at which the mount last sent a request, to this shard or, by its heartbeat, to another.
	lastRequest atomic.Int64
}

func (slot *renewalSlot) getExpiry() clock.Instant {
	return clock.Instant(slot.state.Load() &^ blockedBit)
}

// blockRenewals returns the expiry, which the Renewer no longer extends.
func (slot *renewalSlot) blockRenewals() clock.Instant {
	return clock.Instant(slot.state.Or(blockedBit) &^ blockedBit)
}

func (slot *renewalSlot) unblockRenewals() { slot.state.And(^blockedBit) }

// blockIfExpired blocks the renewals, and returns true, if the expiry is before cutoff.
func (slot *renewalSlot) blockIfExpired(cutoff clock.Instant) bool {
	state := slot.state.Load()
	return clock.Instant(state) < cutoff && slot.state.CompareAndSwap(state, state|blockedBit)
}

// extendExpiry covers a request that arrived at receivedAt. It fails on a blocked slot, unless the renewal lists the recalls.
func (slot *renewalSlot) extendExpiry(receivedAt clock.Instant, listsRecalls bool) (isExtended bool) {
	expiry := int64(receivedAt.Add(Duration+DriftMargin)) &^ blockedBit
	for {
		state := slot.state.Load()
		if state&blockedBit != 0 && !listsRecalls {
			return false
		}
		if slot.state.CompareAndSwap(state, max(state, expiry|state&blockedBit)) {
			return true
		}
	}
}

// PeerExpiry is the end of a leader's own leases on the fragments of Site.
type PeerExpiry struct {
	Site   uint32
	Expiry clock.Instant
}

// Renewer extends the sessions that the mounts have at one Table, without the goroutine of its leader. It
// gives only renewals that the leader would give too, and declines the rest. It is safe for concurrent use.
type Renewer struct {
	// peerExpiries is sorted by site.
	peerExpiries atomic.Pointer[[]PeerExpiry]

	mutex sync.Mutex
	// slots has the mounts whose heartbeats need nothing from the leader: those with a session, and those of AddIdleMount.
	slots map[uint64]*renewalSlot
	usage []*pb.Usage
}

func newRenewer() *Renewer {
	renewer := &Renewer{slots: map[uint64]*renewalSlot{}}
	renewer.peerExpiries.Store(new([]PeerExpiry))
	return renewer
}

func (renewer *Renewer) getSlot(mount uint64) *renewalSlot {
	renewer.mutex.Lock()
	defer renewer.mutex.Unlock()
	return renewer.slots[mount]
}

func (renewer *Renewer) setSlot(mount uint64, slot *renewalSlot) {
	renewer.mutex.Lock()
	defer renewer.mutex.Unlock()
	renewer.slots[mount] = slot
}

// AddIdleMount makes the renewer answer the heartbeats of a mount that has no session, until RemoveMount.
func (renewer *Renewer) AddIdleMount(mount uint64) { renewer.setSlot(mount, new(renewalSlot)) }

// RemoveMount leaves the next heartbeat of mount to the leader.
func (renewer *Renewer) RemoveMount(mount uint64) {
	renewer.mutex.Lock()
	defer renewer.mutex.Unlock()
	delete(renewer.slots, mount)
}

// GetExpiry returns an instant that grows with each heartbeat of mount that the renewer answers, or 0.
func (renewer *Renewer) GetExpiry(mount uint64) clock.Instant {
	if slot := renewer.getSlot(mount); slot != nil {
		return slot.getExpiry()
	}
	return 0
}

// SetPeerExpiries sorts and copies expiries. The leader must first have recalled the leases of its mounts
// for each recall that came with them.
func (renewer *Renewer) SetPeerExpiries(expiries []PeerExpiry) {
	slices.SortFunc(expiries, func(left, right PeerExpiry) int { return cmp.Compare(left.Site, right.Site) })
	if !slices.Equal(expiries, *renewer.peerExpiries.Load()) {
		renewer.peerExpiries.Store(new(slices.Clone(expiries)))
	}
}

func (renewer *Renewer) addUsage(usage []*pb.Usage) {
	renewer.mutex.Lock()
	defer renewer.mutex.Unlock()
	if len(renewer.usage) < maxQueuedUsageCount {
		renewer.usage = append(renewer.usage, usage...)
	}
}

// TakeUsage returns what the mounts have reported since the previous call.
func (renewer *Renewer) TakeUsage() (usage []*pb.Usage) {
	renewer.mutex.Lock()
	defer renewer.mutex.Unlock()
	usage, renewer.usage = renewer.usage, nil
	return usage
}

// renewSession appends the renewal of the sender of request at shard to renewal, or returns false.
func (renewer *Renewer) renewSession(request *pb.Message, shard uint32, now clock.Instant, renewal *pb.NodeRenewal) bool {
	// An expiry that is read after the extension could have come with a recall that the extension has missed.
	peerExpiries, slot := *renewer.peerExpiries.Load(), renewer.getSlot(request.From.Mount)
	if slot == nil || !slot.extendExpiry(now, false) {
		return false
	}
	if request.GetNodeHeartbeat().GetIsBusy() {
		slot.lastRequest.Store(int64(now))
	}
	siteMask := uint32(0)
	for _, peer := range peerExpiries {
		if remaining := GetNestedDuration(peer.Expiry, now); remaining > 0 {
			siteMask |= 1 << peer.Site
			renewal.PeerDurationsMs = append(renewal.PeerDurationsMs, uint32(remaining.Milliseconds()))
		}
	}
	renewal.Shards, renewal.Sessions = append(renewal.Shards, shard), append(renewal.Sessions, slot.Number)
	renewal.PeerSiteMasks = append(renewal.PeerSiteMasks, siteMask)
	return true
}

// GetNestedDuration returns the longest renewal that a holder whose own leases end at expiry may give at now. It can be negative.
func GetNestedDuration(expiry, now clock.Instant) time.Duration {
	return min(expiry.Sub(now)-DriftMargin, Duration)
}

// AnswerNodeHeartbeat returns the answer to request, a NodeHeartbeat that arrived before now, and a Heartbeat for each shard
// that has to answer by itself. getRenewer returns nil unless the node leads the shard and has its leader lease.
func AnswerNodeHeartbeat(request *pb.Message, now clock.Instant, getRenewer func(shard uint32) *Renewer) (answer *pb.Message, declined []*pb.Message) {
	heartbeat, site := request.GetNodeHeartbeat(), request.From.Site
	shardCount := len(heartbeat.GetShards())
	renewal := &pb.NodeRenewal{Shards: make([]uint32, 0, shardCount), Sessions: make([]uint64, 0, shardCount), PeerSiteMasks: make([]uint32, 0, shardCount)}
	for _, shard := range heartbeat.GetShards() {
		if renewer := getRenewer(shard); renewer == nil || !renewer.renewSession(request, shard, now, renewal) {
			declined = append(declined, &pb.Message{
				From: request.From, To: &pb.Address{Site: site, Shard: shard}, RequestId: request.RequestId, SentAtNs: request.SentAtNs,
				IsPeriodic: true, Format: request.Format, Body: &pb.Message_Heartbeat{Heartbeat: new(pb.Heartbeat)},
			})
		}
	}
	for _, report := range heartbeat.GetUsage() {
		if renewer := getRenewer(report.GetShard()); renewer != nil {
			renewer.addUsage(report.GetUsage())
		}
	}
	return &pb.Message{
		From: &pb.Address{Site: site}, To: request.From, RequestId: request.RequestId, SentAtNs: request.SentAtNs, IsPeriodic: true,
		Body: &pb.Message_NodeRenewal{NodeRenewal: renewal},
	}, declined
}

// IsValidNodeRenewal reports whether the lists of renewal fit each other and shardCount.
func IsValidNodeRenewal(renewal *pb.NodeRenewal, shardCount uint32) bool {
	durationCount := 0
	for _, mask := range renewal.PeerSiteMasks {
		durationCount += bits.OnesCount32(mask)
	}
	return len(renewal.Sessions) == len(renewal.Shards) && len(renewal.PeerSiteMasks) == len(renewal.Shards) &&
		len(renewal.PeerDurationsMs) == durationCount && !slices.ContainsFunc(renewal.Shards, func(shard uint32) bool { return shard >= shardCount })
}

// SplitNodeRenewal calls visit with the reply that each shard of message, a valid NodeRenewal, would have given to a Heartbeat.
// The reply is reused after visit returns.
func SplitNodeRenewal(message *pb.Message, visit func(shard uint32, reply *pb.Reply)) {
	grouped := message.GetNodeRenewal()
	durations, expiries := grouped.PeerDurationsMs, []*pb.Expiry{{OwnerSite: message.From.GetSite(), DurationNs: int64(Duration)}}
	reply, renewal := new(pb.Reply), &pb.Renewal{SentAtNs: message.SentAtNs}
	for index, shard := range grouped.Shards {
		count := 1
		for mask := grouped.PeerSiteMasks[index]; mask != 0; mask &= mask - 1 {
			if count == len(expiries) {
				expiries = append(expiries, new(pb.Expiry))
			}
			expiries[count].OwnerSite, expiries[count].DurationNs = uint32(bits.TrailingZeros32(mask)), int64(durations[0])*int64(time.Millisecond)
			count, durations = count+1, durations[1:]
		}
		reply.Session, reply.Renewal, renewal.Expiries = grouped.Sessions[index], renewal, expiries[:count]
		visit(shard, reply)
	}
}
