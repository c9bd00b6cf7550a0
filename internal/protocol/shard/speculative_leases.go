package shard

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxSpeculativeScan bounds the files that recallSpeculativeLeases examines in one directory.
	maxSpeculativeScan = 4096
	// A mount changes files in series once minRecallSeries of its changes have each recalled another file from a
	// peer, at most a round trip and maxRecallPause apart.
	minRecallSeries = 3
	maxRecallPause  = 250 * time.Millisecond
)

// recallSeries describes the latest changes of one mount that recalled a file from another site.
type recallSeries struct {
	file   uint64
	last   clock.Instant
	length int
}

// speculativeRecaller recalls a peer's prefetched leases ahead of the changes that would each wait for one.
type speculativeRecaller struct {
	*termContext
	table  *lease.Table
	demand *placement.Tracker
	peers  *peerSet

	// recallSeries is indexed by mount.
	recallSeries *simplelru.LRU[uint64, recallSeries]
}

func newSpeculativeRecaller(term *termContext, table *lease.Table, demand *placement.Tracker, peers *peerSet) *speculativeRecaller {
	return &speculativeRecaller{
		termContext: term, table: table, demand: demand, peers: peers,
		recallSeries: newLRU[uint64, recallSeries](maxRecentCount),
	}
}

// recallSpeculativeLeases is called before a mutation of origin recalls the leases on ids. It recalls a peer's leases on
// the other files of their directory in the same round trip, so that their changes need none, if the peer
// has only prefetched that directory, or if origin changes files in series. See journal/prefetch.md.
func (recaller *speculativeRecaller) recallSpeculativeLeases(ids []uint64, origin *pb.Origin) {
	if origin.GetSite() != recaller.config.Site {
		return
	}
	for _, peer := range recaller.peers.all {
		session := recaller.table.GetSession(lease.Holder{Site: peer.site})
		for _, id := range ids {
			if session == nil || session.GetSerial(id) == 0 {
				continue
			}
			directory := getUsageDirectory(recaller.view.GetHeader(id))
			isSeries := !fragment.IsDirectory(id) && recaller.extendRecallSeries(origin.Mount, id, peer) >= minRecallSeries
			if isSeries || !recaller.demand.HasUsed(directory, peer.site) {
				recaller.recallFiles(session, directory, id)
			}
		}
	}
}

// extendRecallSeries returns the length of the series of mount, which now recalls file from holder.
func (recaller *speculativeRecaller) extendRecallSeries(mount, file uint64, holder *peer) int {
	series, _ := recaller.recallSeries.Get(mount)
	if now := recaller.env.Now(); series.file != file {
		if now.Sub(series.last) > holder.roundTripTime+maxRecallPause {
			series.length = 0
		}
		series = recallSeries{file, now, series.length + 1}
		recaller.recallSeries.Add(mount, series)
	}
	return series.length
}

// recallFiles recalls the leases of session on the owned files of directory, except that on excluded.
func (recaller *speculativeRecaller) recallFiles(session *lease.Session, directory, excluded uint64) {
	for _, file := range appendFiles(recaller.view, nil, directory, maxSpeculativeScan) {
		if file != excluded && recaller.table.RecallHolder(session, file) {
			recaller.status.RecallCount++
		}
	}
}
