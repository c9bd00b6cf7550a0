package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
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

// recallSpeculativeLeases is called before a mutation of origin recalls the leases on ids. It recalls a peer's leases on
// the other files of their directory in the same round trip, so that their changes need none, if the peer
// has only prefetched that directory, or if origin changes files in series. See journal/prefetch.md.
func (leader *Leader) recallSpeculativeLeases(ids []uint64, origin *pb.Origin) {
	if origin.GetSite() != leader.config.Site {
		return
	}
	for _, peer := range leader.peers {
		session := leader.table.GetSession(lease.Holder{Site: peer.site})
		for _, id := range ids {
			if session == nil || session.GetSerial(id) == 0 {
				continue
			}
			directory := getUsageDirectory(leader.view.GetHeader(id))
			isSeries := !fragment.IsDirectory(id) && leader.extendRecallSeries(origin.Mount, id, peer) >= minRecallSeries
			if isSeries || !leader.demand.HasUsed(directory, peer.site) {
				leader.recallFiles(session, directory, id)
			}
		}
	}
}

// extendRecallSeries returns the length of the series of mount, which now recalls file from holder.
func (leader *Leader) extendRecallSeries(mount, file uint64, holder *peer) int {
	series, _ := leader.usage.recallSeries.Get(mount)
	if now := leader.env.Now(); series.file != file {
		if now.Sub(series.last) > holder.roundTripTime+maxRecallPause {
			series.length = 0
		}
		series = recallSeries{file, now, series.length + 1}
		leader.usage.recallSeries.Add(mount, series)
	}
	return series.length
}

// recallFiles recalls the leases of session on the owned files of directory, except that on excluded.
func (leader *Leader) recallFiles(session *lease.Session, directory, excluded uint64) {
	for _, file := range leader.appendFiles(nil, directory, maxSpeculativeScan) {
		if file != excluded && leader.table.RecallHolder(session, file) {
			leader.status.RecallCount++
		}
	}
}
