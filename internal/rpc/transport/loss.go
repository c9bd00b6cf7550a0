package transport

import (
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// SegmentCounts are totals of the sending half of a TCP connection. They wrap around.
type SegmentCounts struct {
	SentCount uint32
	// LostCount counts the retransmissions, without those that the receiver has reported as duplicates.
	LostCount uint32
}

// GetSegmentCounts queries the kernel.
func (conn *Conn) GetSegmentCounts() (SegmentCounts, error) {
	info, err := conn.readTCPInfo()
	if err != nil {
		return SegmentCounts{}, err
	}
	return SegmentCounts{SentCount: info.Data_segs_out, LostCount: info.Total_retrans - info.Dsack_dups}, nil
}

// ListSiteConns returns the open connections to and from the nodes of this endpoint's site.
func (endpoint *Endpoint) ListSiteConns() (conns []*Conn) {
	site := endpoint.GetIdentity().Site
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	for conn := range endpoint.conns {
		if peer := conn.GetPeerIdentity(); peer.Role == pki.RoleNode && peer.Site == site {
			conns = append(conns, conn)
		}
	}
	return conns
}

func (conn *Conn) readTCPInfo() (info *unix.TCPInfo, err error) {
	err = conn.controlSocket("getsockopt", func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}
