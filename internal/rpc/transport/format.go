package transport

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// Each end offers by ALPN all formats from the one that it requires to its latest, and the newest common one is selected. That shows
// what both programs know. What they may send is decided by the cluster's active format.
const protocolPrefix = "roamfs/"

// ErrVersionMismatch is the cause of a refused connection between programs that have no format in common.
var ErrVersionMismatch = fmt.Errorf("the peer runs another version of roamfs, and one of the two is too old for the cluster's format; "+
	"this program knows formats up to %d", format.Latest)

// listProtocols returns the ALPN names, newest first.
func (endpoint *Endpoint) listProtocols() (names []string) {
	for version := endpoint.latestFormat; version >= endpoint.GetRequiredFormat(); version-- {
		names = append(names, protocolPrefix+strconv.Itoa(int(version)))
	}
	return names
}

// parseProtocol takes an element of listProtocols. It returns 0 for the empty name of a peer without ALPN.
func parseProtocol(name string) format.Version {
	number, _ := strconv.Atoi(strings.TrimPrefix(name, protocolPrefix))
	return format.Version(number)
}

// GetRequiredFormat returns the format that a peer must know.
func (endpoint *Endpoint) GetRequiredFormat() format.Version {
	return format.Decode(endpoint.requiredFormat.Load())
}

// RequireFormat ends and refuses the connections of peers that lack version, which this program must know. It never admits a peer again.
func (endpoint *Endpoint) RequireFormat(version format.Version) {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	if version <= endpoint.GetRequiredFormat() {
		return
	}
	for conn := range endpoint.conns {
		if conn.commonFormat < version {
			conn.closeWithCause(ErrVersionMismatch)
		}
	}
	endpoint.requiredFormat.Store(uint32(version))
}

// OlderPeer is a connected program that lacks this one's latest format.
type OlderPeer struct {
	Identity     pki.Identity
	Host         string
	LatestFormat format.Version
}

// GetOlderPeers returns a set.
func (endpoint *Endpoint) GetOlderPeers() map[OlderPeer]bool {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	peers := map[OlderPeer]bool{}
	for conn := range endpoint.conns {
		if conn.commonFormat < endpoint.latestFormat && conn.Err() == nil {
			host := conn.GetPeerHost()
			peers[OlderPeer{conn.identity, host, conn.commonFormat}] = true
		}
	}
	return peers
}
