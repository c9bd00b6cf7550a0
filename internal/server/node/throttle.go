package node

import (
	"math/bits"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// Prefetching gets what other bulk messages leave of one in prefetchCoreDivisor of a node's cores, or
	// of minPrefetchCores. Decoding, sending and collecting cost more again. See journal/pointer-repair.md.
	prefetchCoreDivisor = 32
	minPrefetchCores    = 0.25
	// Mounts that wait for the WAN do the same work each. Every mountsPerShare of them get one such share, up to
	// maxPrefetchCoreShare of the cores. See journal/separate-machines.md.
	mountsPerShare       = 3
	maxPrefetchCoreShare = 0.5
	// remoteLoadEpoch is the time for which such a mount counts at least, and half the time for which it counts at most.
	remoteLoadEpoch = time.Second
	// maxPrefetchPause keeps the prefetching of a shard from stopping. A starved process adds up to maxStarvedPrefetchPause.
	maxPrefetchPause        = 200 * time.Millisecond
	maxStarvedPrefetchPause = 400 * time.Millisecond
	// throttleBurst is how far the work may be ahead of its share.
	throttleBurst = 20 * time.Millisecond
	// maxThrottleDeficit bounds how long the throttle stays exhausted after the work has stopped.
	maxThrottleDeficit = 500 * time.Millisecond
	// maxThrottleCharge keeps a pause of the process from counting as work.
	maxThrottleCharge = 50 * time.Millisecond
	// protectionDuration is how long the throttle applies after other work. See journal/prefetch.md.
	protectionDuration = 500 * time.Millisecond
)

// throttle limits the time that the goroutines of a node together spend on prefetching, while the node
// has other work that this could delay. It is safe for concurrent use.
type throttle struct {
	coreCount, maxCoreCount float64
	// remoteLoaders has the mounts that sent a Load for the WAN, for even and odd epochs.
	remoteLoaders [2]mountSet
	// refilledAt is the clock.Instant at which the work so far is within its share.
	refilledAt atomic.Int64
	// protectedUntil is the clock.Instant until which the node counts as having other work.
	protectedUntil atomic.Int64
	// loadingMount sent the latest Load request, at the clock.Instant lastLoad.
	loadingMount atomic.Uint64
	lastLoad     atomic.Int64
}

// mountSet estimates the number of mounts in one epoch, up to 64. A race at the start of an epoch can lose some.
type mountSet struct {
	epoch atomic.Int64
	// members has one bit per mount, selected by its random ID.
	members atomic.Uint64
}

func newPrefetchThrottle() *throttle {
	coreCount := float64(runtime.GOMAXPROCS(0))
	return &throttle{coreCount: max(coreCount/prefetchCoreDivisor, minPrefetchCores), maxCoreCount: maxPrefetchCoreShare * coreCount}
}

func (limit *throttle) recordRemoteLoader(mount uint64, now clock.Instant) {
	epoch := int64(now) / int64(remoteLoadEpoch)
	set := &limit.remoteLoaders[epoch%2]
	if set.epoch.Swap(epoch) != epoch {
		set.members.Store(0)
	}
	set.members.Or(1 << (mount % 64))
}

// getCoreCount returns the cores that prefetching may use.
func (limit *throttle) getCoreCount(now clock.Instant) float64 {
	var members uint64
	for index := range limit.remoteLoaders {
		if set := &limit.remoteLoaders[index]; int64(now)/int64(remoteLoadEpoch)-set.epoch.Load() <= 1 {
			members |= set.members.Load()
		}
	}
	return max(limit.coreCount, min(limit.coreCount*float64(bits.OnesCount64(members))/mountsPerShare, limit.maxCoreCount))
}

func (limit *throttle) isExhausted(now clock.Instant) bool {
	return clock.Instant(limit.refilledAt.Load()).Sub(now) > throttleBurst
}

// recordOtherWork rarely writes, so that the shards share the cache line.
func (limit *throttle) recordOtherWork(now clock.Instant) {
	if end := now.Add(protectionDuration); end.Sub(clock.Instant(limit.protectedUntil.Load())) > protectionDuration/10 {
		limit.protectedUntil.Store(int64(end))
	}
}

// recordMessage counts a mount's read as other work, unless the prefetching is for that mount.
func (limit *throttle) recordMessage(message *pb.Message, now clock.Instant) {
	switch mount := message.From.GetMount(); {
	case message.GetLoad() != nil:
		limit.loadingMount.Store(mount)
		limit.lastLoad.Store(int64(now))
		if mount != 0 && !message.GetLoad().AvoidsWan {
			limit.recordRemoteLoader(mount, now)
		}
	case mount == 0 || message.GetRead() == nil:
	case mount != limit.loadingMount.Load() || now.Sub(clock.Instant(limit.lastLoad.Load())) > protectionDuration:
		limit.recordOtherWork(now)
	}
}

// chargeWork records prefetching that ran from start to end.
func (limit *throttle) chargeWork(start, end clock.Instant) {
	if int64(start) >= limit.protectedUntil.Load() {
		return
	}
	cost := int64(float64(min(end.Sub(start), maxThrottleCharge)) / limit.getCoreCount(start))
	for {
		previous := limit.refilledAt.Load()
		if limit.refilledAt.CompareAndSwap(previous, min(max(previous, int64(start))+cost, int64(end.Add(maxThrottleDeficit)))) {
			return
		}
	}
}
