package holder

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Event occurs once. Only a Runtime may close it or receive from it.
type Event chan struct{}

// Runtime is the clock and the threads of a Session: goroutines in a mount, tasks in a simulation.
type Runtime interface {
	Now() clock.Instant
	Go(function func())
	// Wait returns when event has occurred, or with NewInterruptError when ctx has ended. No mutex is held.
	Wait(ctx context.Context, event Event) error
	// Notify makes event occur. It does not block.
	Notify(event Event)
	// ResetTimer asks for another call of Session.GetTimerDelay. It does not block.
	ResetTimer()
}

// Network is the nodes of a Session's site. No method blocks.
type Network interface {
	// Send may lose, delay and reorder messages.
	Send(node uint32, message *pb.Message)
	HasNode(node uint32) bool
	// GetLeader returns the node that has announced that it leads shard, or 0.
	GetLeader(shard uint32) uint32
	// ListVoters returns the nodes that can lead shard. There is at least one.
	ListVoters(shard uint32) []uint32
	// IsConnected reports whether the heartbeats to node have a connection, and HasUnreadBytes whether answers wait in it.
	IsConnected(node uint32) bool
	HasUnreadBytes(node uint32) bool
	// GetLastReceipt returns when node has last sent anything, also a mere acknowledgement, or 0 if the node does not serve this mount.
	GetLastReceipt(node uint32) clock.Instant
	// HasRequestConnection reports whether requests to node have a connection. A mount keeps one to each node.
	HasRequestConnection(node uint32) bool
	// DescribeSilentShard returns the cause of a refusal by a shard that does not answer.
	DescribeSilentShard(shard uint32) string
}

// Environment is everything outside a Session, except the caches below it.
type Environment interface {
	Runtime
	Network
	// LogRefusal reports why a request about id fails with EHOSTUNREACH. ownerSite is 0 if it is unknown.
	LogRefusal(id uint64, ownerSite uint32, cause string)
}

// Sender is the origin of a received message.
type Sender interface {
	GetNode() uint32
	// SendAnswer uses the connection on which the message came.
	SendAnswer(message *pb.Message)
}
