package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
)

// Node ports lie below the kernel's default range of ephemeral ports, which starts at 32768, so no
// outgoing connection takes the port of a stopped node.
const (
	minNodePort        = 10000
	maxNodePort        = 32767
	maxReserveAttempts = 100
)

// addressBlock is the set of addresses 127.subnet.*.*:port. Simulations reserve a block by
// listening on its first address, so they never collide, and no other program can then listen on
// that port on all addresses.
type addressBlock struct {
	subnet, port int
	reservation  net.Listener
}

func reserveAddressBlock() (block addressBlock, err error) {
	for range maxReserveAttempts {
		block = addressBlock{subnet: 1 + rand.IntN(254), port: minNodePort + rand.IntN(maxNodePort-minNodePort+1)}
		if block.reservation, err = net.Listen("tcp", block.getAddress(0, 1)); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return block, err
}

func (b addressBlock) getHost(site, index int) string {
	return fmt.Sprintf("127.%d.%d.%d", b.subnet, site, index)
}

func (b addressBlock) getAddress(site, index int) string {
	return fmt.Sprintf("%s:%d", b.getHost(site, index), b.port)
}

// siteLink is the WAN link between the sites a and b. a comes first in the topology.
type siteLink struct {
	a, b string
	*wan.Link
}

// network holds a simulation's addresses and links.
type network struct {
	addresses addressBlock
	emulator  *wan.Emulator
	// links has one element for each pair of sites.
	links []siteLink
	// lan has no delay and no bandwidth limit. It carries traffic only with Topology.HasLANFaults.
	lan *wan.Link
	// routes has the results of ensureRoute, by source and target.
	routes map[[2]*process]string
}

func newNetwork(topology *Topology) (*network, error) {
	addresses, err := reserveAddressBlock()
	if err != nil {
		return nil, fmt.Errorf("reserve loopback addresses: %w", err)
	}
	n := &network{addresses: addresses, emulator: wan.NewEmulator(addresses.getHost(0, 1)), lan: wan.NewLink(wan.Shape{}), routes: map[[2]*process]string{}}
	names := topology.GetSiteNames()
	for index, a := range names {
		for _, b := range names[index+1:] {
			n.links = append(n.links, siteLink{a: a, b: b, Link: wan.NewLink(getDefaultShape(a, b))})
		}
	}
	for _, link := range topology.Links {
		link.applyShape(n.getLink(link.A, link.B).Link)
	}
	return n, nil
}

// getLink returns the link between two sites of the topology, or the LAN if they are the same.
func (n *network) getLink(a, b string) siteLink {
	for _, link := range n.links {
		if (link.a == a && link.b == b) || (link.a == b && link.b == a) {
			return link
		}
	}
	return siteLink{a: a, b: b, Link: n.lan}
}

// getDirections returns the directions of the link as seen from the site fromSite.
func (l siteLink) getDirections(fromSite string) (outbound, inbound *wan.Direction) {
	if fromSite == l.a {
		return &l.AToB, &l.BToA
	}
	return &l.BToA, &l.AToB
}

// ensureRoute returns the address at which source reaches the node target through the emulator.
func (n *network) ensureRoute(source, target *process) (address string, err error) {
	key := [2]*process{source, target}
	if n.routes[key] == "" {
		n.routes[key], err = n.addRoute(source, target)
	}
	return n.routes[key], err
}

func (n *network) addRoute(source, target *process) (string, error) {
	outbound, inbound := n.getLink(source.site, target.site).getDirections(source.site)
	return n.emulator.AddRoute(wan.Route{
		Target:          target.address,
		Outbound:        outbound,
		Inbound:         inbound,
		Gates:           []*wan.Gate{&source.isolation, &target.isolation},
		OutboundDelayNs: &source.sendDelayNs,
		InboundDelayNs:  &target.sendDelayNs,
	})
}

func (n *network) closeSockets() {
	n.emulator.Close()
	_ = n.addresses.reservation.Close() // Nothing was written to it.
}
