package relay

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// MaxCount bounds the relays of one shard. Each reads every hot fragment once from the leader.
	MaxCount = 8

	meterWindow = 250 * time.Millisecond
	// grantsPerRead is the number of further grants in a reply that cost as much as one read.
	grantsPerRead = 8
)

// Policy says when a shard is hot, and what its relays serve. With the zero value it never is.
type Policy struct {
	// ReadRate is the number of shared reads per second. They must also be half of all reads.
	ReadRate uint32
	// HolderCount is the number of leases on a fragment from which its reads are shared.
	HolderCount int
	// RecallBackoff is how long a recalled fragment is left to the leader, so that its next changes need only one level of recalls.
	RecallBackoff time.Duration
}

// DefaultPolicy is a fraction of what one leader can serve, of fragments for which the relays would have saved it work.
var DefaultPolicy = Policy{ReadRate: 4000, HolderCount: 2 * MaxCount, RecallBackoff: 10 * time.Second}

// Meter measures the rate of shared reads.
type Meter struct {
	windowStart, hotUntil   clock.Instant
	sharedCount, totalCount uint64
}

// RecordReply counts reply, and reports whether the shared reads have recently reached readRate.
func (meter *Meter) RecordReply(reply *pb.Reply, isShared bool, readRate uint32, now clock.Instant) (isHot bool) {
	if now.Sub(meter.windowStart) >= meterWindow {
		meter.windowStart, meter.sharedCount, meter.totalCount = now, 0, 0
	}
	weight := uint64(1 + len(reply.Grants)/grantsPerRead)
	if meter.totalCount += weight; isShared {
		meter.sharedCount += weight
	}
	if readRate > 0 && meter.sharedCount*uint64(time.Second/meterWindow) >= uint64(readRate) && 2*meter.sharedCount >= meter.totalCount {
		meter.hotUntil = now.Add(2 * meterWindow)
	}
	return now < meter.hotUntil
}

// SelectNode returns the one of nodes, which are sorted, that relays shard to mount, or 0.
func SelectNode(nodes []uint32, shard uint32, mount uint64) uint32 {
	if len(nodes) == 0 {
		return 0
	}
	return nodes[(uint64(shard)*MaxCount+mount%uint64(min(len(nodes), MaxCount)))%uint64(len(nodes))]
}
