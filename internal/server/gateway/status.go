package gateway

import (
	"maps"
	"slices"
	"time"
)

// LinkStatus is one node's view of the link from its site to another.
type LinkStatus struct {
	Site uint32
	// GatewayNode is the node of this site that carries the link's traffic.
	GatewayNode uint32
	// IsUp reports whether the direct link works. If not, RelaySite is the site that relays, or 0.
	IsUp      bool
	RelaySite uint32
	// Silence is the time since any route completed a round trip. It is below a second on a working link.
	Silence time.Duration
	// RoundTripTime is that of the direct link, including queueing, and 0 while it is down.
	RoundTripTime time.Duration
	// BytesPerSecond is the gateway's estimate of the link's capacity. It is an assumption until
	// traffic has filled the link once.
	BytesPerSecond int64
	// SentBytes and SentMessages count what this node itself has put on the link, indexed by pb.Class.
	// Their sum over the nodes of a site is the site's traffic.
	SentBytes, SentMessages [classCount]int64
}

// GetLinkStatuses returns one status per remote site, in ascending order of site number.
func (g *Gateway) GetLinkStatuses() []LinkStatus {
	links := g.getLinks()
	statuses := make([]LinkStatus, 0, len(links))
	for _, site := range slices.Sorted(maps.Keys(links)) {
		statuses = append(statuses, links[site].getStatus())
	}
	return statuses
}

func (l *link) getStatus() LinkStatus {
	l.mutex.Lock()
	e := l.selectEgress()
	status := LinkStatus{Site: l.site, GatewayNode: e.node, IsUp: e.direct.isUp, RoundTripTime: e.direct.roundTripTime, BytesPerSecond: e.rate}
	l.mutex.Unlock()
	if status.Silence = l.getSilence(); !status.IsUp {
		status.RelaySite = l.gateway.findRelay(l.site)
	}
	for class := range classCount {
		status.SentBytes[class], status.SentMessages[class] = l.sentBytes[class].Load(), l.sentMessages[class].Load()
	}
	return status
}

// GetSendRate returns LinkStatus.BytesPerSecond of the link to site, or 0 for an unknown site.
func (g *Gateway) GetSendRate(site uint32) int64 {
	l := g.getLinks()[site]
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.selectEgress().rate
}

// GetRoundTripTime returns LinkStatus.RoundTripTime of the link to site, or 0 for an unknown site.
func (g *Gateway) GetRoundTripTime(site uint32) time.Duration {
	l := g.getLinks()[site]
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.selectEgress().direct.roundTripTime
}
