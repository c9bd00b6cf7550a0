package gateway

import (
	"maps"
	"slices"
)

// SetHealthSource makes the gateway prefer the nodes of its site for which isDegraded is false, and
// tell other sites when it is true for this node. isDegraded must not block.
func (g *Gateway) SetHealthSource(isDegraded func(node uint32) bool) {
	g.healthSource.Store(&isDegraded)
}

// SetSuspended tells other sites whether this node drops their shard messages. They then prefer another node, and
// use no session that this one has dialled: it may be a machine that its site has left.
func (g *Gateway) SetSuspended(isSuspended bool) { g.isSuspended.Store(isSuspended) }

func (g *Gateway) isDegraded(node uint32) bool {
	isDegraded := g.healthSource.Load()
	return isDegraded != nil && (*isDegraded)(node)
}

// AnnounceHealth sends this node's health to other sites without waiting for the next probe, for which
// a starved process may not run long enough.
func (g *Gateway) AnnounceHealth() {
	for _, l := range g.getLinks() {
		l.mutex.Lock()
		sessions := slices.Collect(maps.Values(l.sessions))
		l.mutex.Unlock()
		for _, s := range sessions {
			s.sendProbeIfAttached(nil)
		}
	}
}
