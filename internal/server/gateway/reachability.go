package gateway

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// noContactTime is the contact time of a link that has never completed a round trip.
const noContactTime = -fragment.CutTimeout

// contact is the state of a direct link to site. Its time passes between nodes as an age, so news of
// a link that takes several hops still dates the last round trip correctly.
type contact struct {
	site          uint32
	isUp          bool
	time          time.Duration
	roundTripTime time.Duration
}

func (c contact) encodeMessage(now time.Duration) *pb.GatewayContact {
	return &pb.GatewayContact{Site: c.site, IsUp: c.isUp, AgeNs: int64(now - c.time), RoundTripNs: int64(c.roundTripTime)}
}

func decodeContact(encoded *pb.GatewayContact, now time.Duration) contact {
	age := time.Duration(max(encoded.GetAgeNs(), 0))
	return contact{encoded.GetSite(), encoded.GetIsUp(), now - age, time.Duration(encoded.GetRoundTripNs())}
}

func decodeContacts(encoded []*pb.GatewayContact, now time.Duration) []contact {
	contacts := make([]contact, len(encoded))
	for index := range encoded {
		contacts[index] = decodeContact(encoded[index], now)
	}
	return contacts
}

func (l *link) noteRoundTrip(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.contactTime, l.ownContactTime = max(l.contactTime, now), now
}

func (l *link) setOnward(contacts []contact) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.onward = contacts
}

func (l *link) restartRefusalTimeout(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.refusalOrigin = now
}

// getContacts returns the site's view of the direct link and of the remote site's links.
func (l *link) getContacts() (direct contact, onward []contact) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	e := l.selectEgress()
	return contact{l.site, e.direct.isUp, l.contactTime, e.direct.roundTripTime}, e.onward
}

func (g *Gateway) describeContacts() []*pb.GatewayContact {
	var contacts []*pb.GatewayContact
	for _, l := range g.getLinks() {
		direct, _ := l.getContacts()
		contacts = append(contacts, direct.encodeMessage(g.getTime()))
	}
	return contacts
}

// visitRelays calls visit with each third site and the state of the route to destination through it.
func (g *Gateway) visitRelays(destination uint32, visit func(route contact)) {
	for site, l := range g.getLinks() {
		first, onward := l.getContacts()
		index := slices.IndexFunc(onward, func(c contact) bool { return c.site == destination })
		if site != destination && index >= 0 {
			second := onward[index]
			visit(contact{site, first.isUp && second.isUp, min(first.time, second.time), first.roundTripTime + second.roundTripTime})
		}
	}
}

// findRelay returns the third site with the shortest working route to destination, or 0.
func (g *Gateway) findRelay(destination uint32) uint32 {
	// Rounding keeps measurement noise from alternating between equal routes.
	const resolution = 20 * time.Millisecond
	var best contact
	g.visitRelays(destination, func(route contact) {
		order := cmp.Or(cmp.Compare(route.roundTripTime.Round(resolution), best.roundTripTime.Round(resolution)), cmp.Compare(route.site, best.site))
		if route.isUp && (!best.isUp || order < 0) {
			best = route
		}
	})
	return best.site
}

// GetSilence returns for how long no route to site has completed a round trip, or 0 for an unknown site.
func (g *Gateway) GetSilence(site uint32) time.Duration {
	if l := g.getLinks()[site]; l != nil {
		return l.getSilence()
	}
	return 0
}

// getSilence returns for how long no route has completed a round trip, as far as a running node of this site has seen.
// Each tick calls it, and so records the round trips of the relays.
func (l *link) getSilence() time.Duration {
	relayedTime := noContactTime
	l.gateway.visitRelays(l.site, func(route contact) { relayedTime = max(relayedTime, route.time) })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.relayedContactTime = max(l.relayedContactTime, relayedTime)
	return l.gateway.getTime() - max(l.contactTime, l.relayedContactTime, l.getSilenceOrigin())
}

// getSilenceOrigin is refusalOrigin, or an earlier time if all other live nodes have since reported a longer silence.
// Otherwise a restart would repeat the timeout of the calls that fail over to this node. The caller holds the mutex.
func (l *link) getSilenceOrigin() time.Duration {
	const unknown = time.Duration(math.MinInt64)
	origin := unknown
	for _, e := range l.egresses.members {
		switch {
		case e.peer == nil || !e.isAlive():
		case e.reportTime <= l.refusalOrigin:
			return l.refusalOrigin
		default:
			origin = max(origin, e.silentSince)
		}
	}
	if origin == unknown {
		return l.refusalOrigin
	}
	return min(origin, l.refusalOrigin)
}

func (l *link) checkReachability() error {
	if silence := l.getSilence(); silence >= fragment.CutTimeout {
		names := l.gateway.names.Load()
		return fmt.Errorf("%w: no round trip from %s to %s, direct or relayed, for %s",
			ErrUnreachable, names.GetSiteName(l.gateway.site), names.GetSiteName(l.site), silence.Round(tickInterval))
	}
	return l.checkOutages()
}
