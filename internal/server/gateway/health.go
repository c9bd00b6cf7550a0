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
