package node

import (
	"context"
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/multiraft"
	"github.com/guhl-pictures/roamfs/internal/transport"
)

// laneLog carries Raft log entries, which must wait neither behind extents nor in front of heartbeats.
// It is above the lanes that package extent uses.
const laneLog transport.Lane = 255

// lan reaches the other nodes of the site. It is the multiraft.Network and the extent.LAN of a node.
type lan struct {
	node *Node
	pool *transport.Pool
}

func (lan *lan) getPeer(node uint32, lane transport.Lane) *transport.Peer {
	address, isKnown := lan.node.topology.Load().lanAddresses[node]
	if !isKnown {
		return nil
	}
	return lan.pool.GetPeer(node, address, lane)
}

func (lan *lan) sendToNode(node uint32, lane transport.Lane, service transport.Service, payload []byte) {
	if peer := lan.getPeer(node, lane); peer != nil {
		peer.Send(service, payload)
	}
}

func (lan *lan) callService(ctx context.Context, node uint32, lane transport.Lane, service transport.Service, request ...[]byte) ([]byte, error) {
	peer := lan.getPeer(node, lane)
	if peer == nil {
		return nil, fmt.Errorf("%w: node %d is not at site %d", transport.ErrDisconnected, node, lan.node.site)
	}
	return peer.Call(ctx, service, request...)
}

// Send implements multiraft.Network.
func (lan *lan) Send(node uint32, raftLane multiraft.Lane, payload []byte) {
	lane := transport.LaneControl
	if raftLane == multiraft.LaneLog {
		lane = laneLog
	}
	lan.sendToNode(node, lane, transport.ServiceRaft, payload)
}

// Call implements multiraft.Network.
func (lan *lan) Call(ctx context.Context, node uint32, request []byte) ([]byte, error) {
	return lan.callService(ctx, node, transport.LaneBulk, transport.ServiceSnapshot, request)
}

// CallNode implements extent.LAN.
func (lan *lan) CallNode(ctx context.Context, node uint32, lane transport.Lane, request ...[]byte) ([]byte, error) {
	return lan.callService(ctx, node, lane, transport.ServiceExtent, request...)
}
