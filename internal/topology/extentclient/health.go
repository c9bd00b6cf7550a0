package extentclient

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// probeInterval is how long a call waits before its node is pinged, and the time between pings.
	probeInterval = 50 * time.Millisecond
	// SuspicionTick is the unit in which short waits for a peer are timed. A ticker drops ticks while this
	// process is stalled, so its own stall does not count against a peer.
	SuspicionTick = 10 * time.Millisecond
	// A demand read of stored bytes also asks a second node after hedgeFactor times the average duration
	// of such reads, within these limits.
	hedgeFactor   = 4
	minHedgeDelay = 2 * probeInterval
	// MaxHedgeDelay is the longest wait for the first node.
	MaxHedgeDelay = 10 * probeInterval
	// averagedReadCount is the number of recent reads that dominate that average.
	averagedReadCount = 16
	// backlogValidity is how long a node counts as having a backlog after a response has waited in it.
	backlogValidity = time.Second
)

// healthTable tracks the round trips with each node of a site.
type healthTable struct {
	mutex sync.Mutex
	peers map[uint32]*peerHealth
	// averageReadNs may miss one of two concurrent updates.
	averageReadNs atomic.Int64
}

func (table *healthTable) recordRead(duration time.Duration) {
	average := table.averageReadNs.Load()
	table.averageReadNs.Store(average + (int64(min(duration, MaxHedgeDelay))-average)/averagedReadCount)
}

func (table *healthTable) getHedgeDelay() time.Duration {
	return min(max(hedgeFactor*time.Duration(table.averageReadNs.Load()), minHedgeDelay), MaxHedgeDelay)
}

type peerHealth struct {
	lastSuccess time.Time
	// silentSince is zero unless every call that ended since then has failed, the last at lastFailure.
	silentSince, lastFailure time.Time
	// lastProbe is the start of the last ping, which isProbing is true during.
	lastProbe time.Time
	isProbing bool
	// silentTickCount counts the ticks during that ping since the last success.
	silentTickCount int
	// lastBacklog is when a response was last seen to wait in the backlog of the peer.
	lastBacklog time.Time
}

// lockPeer returns with the mutex held.
func (table *healthTable) lockPeer(peer uint32) *peerHealth {
	table.mutex.Lock()
	if table.peers == nil {
		table.peers = map[uint32]*peerHealth{}
	}
	if table.peers[peer] == nil {
		table.peers[peer] = &peerHealth{}
	}
	return table.peers[peer]
}

func (table *healthTable) recordSuccess(peer uint32) {
	health := table.lockPeer(peer)
	defer table.mutex.Unlock()
	health.lastSuccess, health.silentSince, health.silentTickCount = time.Now(), time.Time{}, 0
}

func (table *healthTable) recordBacklog(peer uint32) {
	health := table.lockPeer(peer)
	defer table.mutex.Unlock()
	health.lastBacklog = time.Now()
}

func (table *healthTable) hasBacklog(peer uint32) bool {
	health := table.lockPeer(peer)
	defer table.mutex.Unlock()
	return time.Since(health.lastBacklog) < backlogValidity
}

// recordFailure returns the UnavailableError of a call that began at start.
func (table *healthTable) recordFailure(peer uint32, start time.Time, cause error) error {
	health := table.lockPeer(peer)
	defer table.mutex.Unlock()
	now := time.Now()
	// The peer may have been up during a long time without calls.
	if health.silentSince.IsZero() || now.Sub(health.lastFailure) > fragment.RefusalTimeout {
		health.silentSince = now.Add(-min(now.Sub(start), now.Sub(health.lastSuccess), extentrpc.MaxDetectionDelay))
	}
	health.lastFailure = now
	return &extentrpc.UnavailableError{SilentSince: health.silentSince, Cause: cause}
}

// extendSilence dates the silence of peers, which have all just failed, back by waitDuration, but
// not past a round trip with any of them. A failover tries them in turn, and the refusal timeout
// must not count from the last.
func (table *healthTable) extendSilence(peers []uint32, waitDuration time.Duration) {
	since := time.Now().Add(-waitDuration)
	for _, peer := range peers {
		if health := table.lockPeer(peer); health.lastSuccess.After(since) {
			since = health.lastSuccess
		}
		table.mutex.Unlock()
	}
	for _, peer := range peers {
		if health := table.lockPeer(peer); health.silentSince.After(since) {
			health.silentSince = since
		}
		table.mutex.Unlock()
	}
}

// isSuspect reports whether the last call to peer failed, or a ping is unanswered after pingTimeout.
func (table *healthTable) isSuspect(peer uint32, pingTimeout time.Duration) bool {
	health := table.lockPeer(peer)
	defer table.mutex.Unlock()
	return !health.silentSince.IsZero() || time.Duration(health.silentTickCount)*SuspicionTick >= pingTimeout
}

func (table *healthTable) getTimeSinceSuccess(peer uint32) time.Duration {
	health := table.lockPeer(peer)
	defer table.mutex.Unlock()
	return time.Since(health.lastSuccess)
}

// getFailureDuration returns for how long the calls to peer have kept failing, or 0.
func (table *healthTable) getFailureDuration(peer uint32) time.Duration {
	health := table.lockPeer(peer)
	defer table.mutex.Unlock()
	if health.silentSince.IsZero() {
		return 0
	}
	return health.lastFailure.Sub(health.silentSince)
}

// startProbe runs ping on a new goroutine, unless there is a recent round trip or ping.
func (table *healthTable) startProbe(peer uint32, ping func()) {
	health := table.lockPeer(peer)
	defer table.mutex.Unlock()
	if health.isProbing || min(time.Since(health.lastProbe), time.Since(health.lastSuccess)) < probeInterval {
		return
	}
	health.isProbing, health.lastProbe = true, time.Now()
	done := make(chan struct{})
	go func() {
		defer close(done)
		ping()
	}()
	go table.countSilentTicks(health, done)
}

func (table *healthTable) countSilentTicks(health *peerHealth, done <-chan struct{}) {
	ticker := time.NewTicker(SuspicionTick)
	defer ticker.Stop()
	for isProbing := true; isProbing; {
		select {
		case <-ticker.C:
			table.mutex.Lock()
			health.silentTickCount++
		case <-done:
			table.mutex.Lock()
			isProbing, health.isProbing, health.silentTickCount = false, false, 0
		}
		table.mutex.Unlock()
	}
}
