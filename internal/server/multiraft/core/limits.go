package core

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
)

// Timing. journal/raft-lease-and-identity.md has the measurements.
const (
	heartbeatInterval = 100 * time.Millisecond
	// LeaseDuration is the length of a leader lease. It is 10% below voteDelay, which is the margin
	// for clock drift.
	LeaseDuration = 450 * time.Millisecond
	// voteDelay is how long a replica withholds its vote after hearing from a leader.
	voteDelay = 500 * time.Millisecond
	// electionJitter is the range of the random part of an election timeout.
	electionJitter = 150 * time.Millisecond
	// foundingDelay is the head start of the first node of an InitialGroup.
	foundingDelay = 2 * time.Second
	// quorumTimeout is how long a leader continues without replies from a majority.
	quorumTimeout = 700 * time.Millisecond
	// A starved node adds a part of its clock.StarvationMeter's allowance to both timeouts. With the limit, a
	// failover still ends before a mount refuses its calls.
	starvationDivisor      = 4
	maxStarvationAllowance = 700 * time.Millisecond
	// transferTimeout is how long proposals wait for the target of a leadership transfer.
	transferTimeout = 300 * time.Millisecond
	// degradedTransferTimeout replaces it on a degraded node, whose round trips may be slow.
	degradedTransferTimeout = 1500 * time.Millisecond
	// degradedElectionDelay lets the other voters campaign before a degraded one.
	degradedElectionDelay = 300 * time.Millisecond
	// rebalanceDelay is how long the preferred leader must be healthy before it gets the leadership.
	rebalanceDelay = 5 * time.Second
	// logStallTimeout is how long a log write may take before the node avoids leadership.
	logStallTimeout = 2 * time.Second
	// statusInterval is the longest time between disk generations, and between reports of them.
	statusInterval = time.Second
	// snapshotRetryDelay separates a failed snapshot from the next attempt.
	snapshotRetryDelay = 300 * time.Millisecond
	// retransmissionRate, in bytes per second, is the slowest transfer that is not taken for a loss.
	retransmissionRate = 16 << 20
)

// Sizes. Each applies per group, and admits a single larger command, unless noted.
const (
	// MaxCommandSize is the size limit of one command.
	MaxCommandSize = 96 << 20
	// maxMessageSize limits the entries of one message, envelope or read from the log.
	maxMessageSize = 1 << 20
	// proposalWindowSize limits the commands that a leader has appended and not applied.
	proposalWindowSize = 16 << 20
	// maxInflightSize and maxInflightCount limit the unacknowledged messages to one follower.
	maxInflightSize  = 2 * proposalWindowSize
	maxInflightCount = 4096
	// maxApplySize limits the entries that are posted to the application.
	maxApplySize = 4 << 20
	// maxDeferredCount is the number of committed entries at which a follower applies them before the next heartbeat.
	maxDeferredCount = 64
	// maxUnappliedSize is the backlog at which a follower refuses entries.
	maxUnappliedSize = 4 * proposalWindowSize
	// maxDamagedUnappliedSize replaces it on a damaged node, whose application may be blocked while a rebuild needs its votes.
	maxDamagedUnappliedSize = 1 << 30
	// maxBatchSize is the size at which a Batch takes no further group.
	maxBatchSize = 16 << 20
	// maxSnapshotCount limits the snapshots that a node sends at once.
	maxSnapshotCount = 4
	// maxPeerSnapshotCount limits those to one node, so that a stalled disk does not take all.
	maxPeerSnapshotCount = 2
	// SegmentSize is the usual size of a log segment.
	SegmentSize = 16 << 20
	// trimSegmentCount is the number of log segments that a node writes between flushes of the Store.
	trimSegmentCount = 8
	// retainedSegmentCount limits the log segments that a node keeps for lagging followers.
	retainedSegmentCount = 48
	// catchUpSegmentCount replaces it while a follower is catching up. Under heavy writes, a large
	// snapshot would otherwise be out of date each time it arrives.
	catchUpSegmentCount = 256
)

// wireVersion is the version of pb.RaftEnvelope. It is not format.Latest, since programs of adjacent versions share groups.
const wireVersion = uint32(format.Baseline)
