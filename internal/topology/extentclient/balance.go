package extentclient

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Any node can serve a read, by copying its blocks from the extent's first node. That relieves the first node only if the copy serves
// many clients. So a client selects nodes by their load only while the nodes report that its reads are popular. See journal/batched-reads.md.
const (
	// popularValidity is how long after such a report the client's reads count as popular.
	popularValidity = 5 * time.Second
	// privateValidity is how long after another response they count as private, unless they are popular.
	privateValidity = time.Second
	// A wait is much longer than another one if it exceeds slowFactor times that by minWaitDifference.
	slowFactor        = 2
	minWaitDifference = 20 * time.Millisecond
	// A call of popular reads leaves a slow node after slowFactor times the typical wait and minOverdueAge. Each move doubles that.
	minOverdueAge = 250 * time.Millisecond
	// minMeasuredLength excludes the responses that pass a node's backlog from its latency.
	minMeasuredLength = 4 << 10
	// A node is selected for the extents of others only within answerValidity of its last response, since it may have left the site.
	answerValidity = 30 * time.Second
)

// nodeLoad is what a client has seen of its reads at one node.
type nodeLoad struct {
	// latency is the average duration of the latest calls, at measuredAt.
	latency                time.Duration
	measuredAt, answeredAt time.Time
	// pendingCount calls have got no blocks since progressAt.
	pendingCount int
	progressAt   time.Time
}

// getWait estimates the duration of a call. A latency fades, so that a node which was slow is tried again.
func (load *nodeLoad) getWait(now time.Time) time.Duration {
	wait := max(load.latency-now.Sub(load.measuredAt), 0)
	if load.pendingCount > 0 {
		wait = max(wait, now.Sub(load.progressAt))
	}
	return wait
}

func isMuchLonger(wait, other time.Duration) bool { return wait > slowFactor*other+minWaitDifference }

// loadTable is safe for concurrent use.
type loadTable struct {
	mutex sync.Mutex
	nodes map[uint32]*nodeLoad
	// These are the times of the latest responses that were and were not popular.
	popularAt, privateAt time.Time
}

func (table *loadTable) isPopular() bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return time.Since(table.popularAt) < popularValidity
}

func (table *loadTable) isPrivate() bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return time.Since(table.privateAt) < privateValidity && time.Since(table.popularAt) >= popularValidity
}

func (table *loadTable) startCall(node uint32, now time.Time) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.nodes[node] == nil {
		table.nodes[node] = &nodeLoad{}
	}
	load := table.nodes[node]
	if load.pendingCount++; load.pendingCount == 1 {
		load.progressAt = now
	}
}

// finishCall takes a nil response for a failure. The duration of a cancelled call is a lower bound of the node's latency.
func (table *loadTable) finishCall(node uint32, start time.Time, response *pb.ExtentResponse, isCancelled bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	load, now := table.nodes[node], time.Now()
	if response.GetIsPopular() || response.GetRedirectNode() != 0 {
		table.popularAt = now
	} else if response != nil {
		table.privateAt = now
	}
	if load.pendingCount--; response != nil {
		load.answeredAt = now
	}
	switch duration := now.Sub(start); {
	case len(response.GetData()) >= minMeasuredLength:
		load.latency, load.measuredAt, load.progressAt = (load.latency+duration)/2, now, now
	case isCancelled && duration > load.getWait(now):
		load.latency, load.measuredAt = duration, now
	}
}

// isAvoided reports whether reads should go to another node whatever its load.
func (client *Client) isAvoided(node uint32) bool {
	return client.config.Shards.IsDegraded(node) || client.health.isSuspect(node, cacheNodePingTimeout)
}

// listWaits returns the getWait of each node that has been called, and those of the nodes that may serve the extents of others.
func (client *Client) listWaits() (waits map[uint32]time.Duration, candidates []uint32) {
	table, now := &client.loads, time.Now()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	waits = make(map[uint32]time.Duration, len(table.nodes))
	for node, load := range table.nodes {
		if waits[node] = load.getWait(now); now.Sub(load.answeredAt) < answerValidity && !client.isAvoided(node) {
			candidates = append(candidates, node)
		}
	}
	return waits, candidates
}

// selectNode returns preferred for a popular read, unless a random node is much faster. All clients would overload the fastest one.
func (client *Client) selectNode(preferred uint32) uint32 {
	waits, candidates := client.listWaits()
	selected := preferred
	for range min(len(candidates), 2) {
		if other := candidates[rand.IntN(len(candidates))]; isMuchLonger(waits[selected], waits[other]) {
			selected = other
		}
	}
	return selected
}

// loadSnapshot is the result of listWaits, or zero unless the client's reads are popular.
type loadSnapshot struct {
	waits      map[uint32]time.Duration
	candidates []uint32
	// typicalWait is the median over candidates.
	typicalWait time.Duration
}

func (client *Client) takeLoadSnapshot() (loads loadSnapshot) {
	if !client.loads.isPopular() {
		return loads
	}
	if loads.waits, loads.candidates = client.listWaits(); len(loads.candidates) > 0 {
		slices.SortFunc(loads.candidates, func(a, b uint32) int { return cmp.Compare(loads.waits[a], loads.waits[b]) })
		loads.typicalWait = loads.waits[loads.candidates[(len(loads.candidates)-1)/2]]
	}
	return loads
}

// isSlow reports whether node should get no further batch. It is false for one of the candidates, if there is any.
func (loads loadSnapshot) isSlow(node uint32) bool {
	return len(loads.candidates) > 0 && isMuchLonger(loads.waits[node], loads.typicalWait)
}

// isOverdue reports whether a call that has waited at node for age should move, after moveCount earlier moves.
func (loads loadSnapshot) isOverdue(node uint32, age time.Duration, moveCount int) bool {
	return loads.isSlow(node) && age >= (slowFactor*loads.typicalWait+minOverdueAge)<<moveCount
}

// selectFastNode returns a random one of the faster half of the candidates, or 0.
func (loads loadSnapshot) selectFastNode() uint32 {
	if len(loads.candidates) == 0 {
		return 0
	}
	return loads.candidates[rand.IntN((len(loads.candidates)+1)/2)]
}
