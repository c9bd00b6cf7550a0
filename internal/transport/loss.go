package transport

import (
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/pki"
)

// SegmentCounts are totals of the sending half of a TCP connection. They wrap around.
type SegmentCounts struct {
	SentCount uint32
	// LostCount counts the retransmissions, without those that the receiver has reported as duplicates.
	LostCount uint32
}

// GetSiteSegmentCounts returns the counts of each open connection to or from a node of this endpoint's site.
func (endpoint *Endpoint) GetSiteSegmentCounts() map[*Conn]SegmentCounts {
	site, counts := endpoint.GetIdentity().Site, map[*Conn]SegmentCounts{}
	endpoint.mutex.Lock()
	for conn := range endpoint.conns {
		if peer := conn.GetPeerIdentity(); peer.Role == pki.RoleNode && peer.Site == site {
			counts[conn] = SegmentCounts{}
		}
	}
	endpoint.mutex.Unlock()
	for conn := range counts {
		if info, err := conn.readTCPInfo(); err == nil {
			counts[conn] = SegmentCounts{SentCount: info.Data_segs_out, LostCount: info.Total_retrans - info.Dsack_dups}
		} else {
			delete(counts, conn) // It has been closed.
		}
	}
	return counts
}

func (conn *Conn) readTCPInfo() (info *unix.TCPInfo, err error) {
	err = conn.controlSocket("getsockopt", func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}
