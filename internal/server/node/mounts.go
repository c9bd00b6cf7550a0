package node

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// maxRoutesPerConn allows one process to run many clients over one connection.
const maxRoutesPerConn = 1 << 17

// mountRoute names one of a mount's two connections. Its heartbeats have their own, so that their
// replies do not wait behind those of its requests.
type mountRoute struct {
	mount       uint64
	isHeartbeat bool
}

func (route mountRoute) getAlternative() mountRoute {
	return mountRoute{route.mount, !route.isHeartbeat}
}

// mountTable binds routes to the connections that they were last used on. Only the same certificate
// identity can take over a mount ID. Entries end with their connection.
type mountTable struct {
	mutex        sync.RWMutex
	connByRoute  map[mountRoute]*transport.Conn
	routesByConn map[*transport.Conn][]mountRoute
	// closedRoutes has the keys of connByRoute whose mount has sent pb.Message.is_closed.
	closedRoutes map[mountRoute]bool
}

func newMountTable() *mountTable {
	return &mountTable{connByRoute: map[mountRoute]*transport.Conn{}, routesByConn: map[*transport.Conn][]mountRoute{}, closedRoutes: map[mountRoute]bool{}}
}

// getConn returns the connection of route, else the mount's other one, else nil.
func (table *mountTable) getConn(route mountRoute) *transport.Conn {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.getConnLocked(route)
}

func (table *mountTable) getConnLocked(route mountRoute) *transport.Conn {
	if conn := table.connByRoute[route]; conn != nil {
		return conn
	}
	return table.connByRoute[route.getAlternative()]
}

// getLink takes the better of the mount's two connections.
func (table *mountTable) getLink(mount uint64) shard.MountLink {
	link := shard.LinkLost
	for _, isHeartbeat := range []bool{false, true} {
		switch conn := table.getConn(mountRoute{mount, isHeartbeat}); {
		case conn == nil:
		case conn.HasUnreadBytes():
			return shard.LinkUnread
		case conn.IsAcknowledged():
			link = shard.LinkOpen
		}
	}
	return link
}

func (table *mountTable) isBound(route mountRoute, conn *transport.Conn) bool {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.connByRoute[route] == conn
}

// listMountIDs leaves out the closed clients, and those that take the scheduled snapshots.
func (table *mountTable) listMountIDs() []uint64 {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	mounts := make([]uint64, 0, len(table.connByRoute)/2)
	for route, conn := range table.connByRoute {
		if !route.isHeartbeat && !table.closedRoutes[route] && !conn.IsNodeClient() {
			mounts = append(mounts, route.mount)
		}
	}
	return mounts
}

func (table *mountTable) getCount() int { return len(table.listMountIDs()) }

func (table *mountTable) bindRoute(route mountRoute, conn *transport.Conn) error {
	if table.isBound(route, conn) {
		return nil
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if previous := table.getConnLocked(route); previous != nil && previous.GetPeerIdentity() != conn.GetPeerIdentity() {
		return fmt.Errorf("mount ID %x is in use by %v", route.mount, previous.GetPeerIdentity())
	}
	routes := table.routesByConn[conn]
	if len(routes) >= maxRoutesPerConn {
		return fmt.Errorf("the connection has used %d routes of mounts", len(routes))
	}
	if len(routes) == 0 {
		context.AfterFunc(conn.Context(), func() { table.unbindConn(conn) })
	}
	if !slices.Contains(routes, route) {
		table.routesByConn[conn] = append(routes, route)
	}
	table.connByRoute[route] = conn
	return nil
}

// bindSender binds the route of a message that arrived on conn. A probe is answered on either route.
func (table *mountTable) bindSender(message *pb.Message, conn *transport.Conn) error {
	mount := message.From.Mount
	route := mountRoute{mount, message.IsPeriodic || message.GetReply() != nil && table.isBound(mountRoute{mount, true}, conn)}
	err := table.bindRoute(route, conn)
	if err == nil && message.IsClosed {
		table.markClosed(route)
	}
	return err
}

func (table *mountTable) markClosed(route mountRoute) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.connByRoute[route] != nil {
		table.closedRoutes[route] = true
	}
}

func (table *mountTable) unbindConn(conn *transport.Conn) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, route := range table.routesByConn[conn] {
		if table.connByRoute[route] == conn {
			delete(table.connByRoute, route)
			delete(table.closedRoutes, route)
		}
	}
	delete(table.routesByConn, conn)
}
