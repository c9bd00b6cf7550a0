package node

import (
	"context"
	"fmt"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
)

// laneLog carries Raft log entries, which must wait neither behind extents nor in front of heartbeats.
// It is above the lanes that package extent uses.
const laneLog transport.Lane = 255

// lan reaches the other nodes of the site. It is the multiraft.Network and the extent.LAN of a node.
type lan struct {
	node *Node
	pool *transport.Pool
	// sharedConns maps the number of a node to the *transport.Conn of its last site update. Both directions use the one that the
	// lower-numbered node has dialled, so that replies replace acknowledgements. It also reaches a node that the site map lacks.
	sharedConns sync.Map
}

// shareConn is called for each site update, which a node sends first on each new control connection.
func (lan *lan) shareConn(conn *transport.Conn) {
	sender := conn.GetPeerIdentity().Node
	if previous, _ := lan.sharedConns.Swap(sender, conn); previous != conn && sender < lan.node.number {
		// A connection that ends or is replaced may have lost an announcement.
		lan.node.announcer.updateNode(sender)
		context.AfterFunc(conn.Context(), func() { lan.node.announcer.updateNode(sender) })
	}
}

func (lan *lan) getPeer(node uint32, lane transport.Lane) *transport.Peer {
	address, isKnown := lan.node.topology.Load().lanAddresses[node]
	if !isKnown {
		return nil
	}
	return lan.pool.GetPeer(node, address, lane)
}

func (lan *lan) sendToNode(node uint32, lane transport.Lane, service transport.Service, payload []byte) {
	peer := lan.getPeer(node, lane)
	if shared, isShared := lan.sharedConns.Load(node); isShared && lane == transport.LaneControl && (node < lan.node.number || peer == nil) &&
		shared.(*transport.Conn).Send(service, payload) {
		return
	}
	if peer != nil {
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
