package shard

import "github.com/guhl-pictures/roamfs/internal/rpc/pb"

// getHandoffCursors returns the progress of handoffs that the peer at site has durably taken part in.
func (heartbeats *heartbeatManager) getHandoffCursors(site uint32) *pb.HandoffCursors {
	trimmed, _ := heartbeats.view.GetOutboxRange(site)
	return &pb.HandoffCursors{Received: heartbeats.view.GetReceived(site), Trimmed: trimmed}
}

// detectRollback reports whether the peer at site has installed a transfer that this shard has not
// released, or has delivered one that it has not installed. Either this leader is deposed, or its
// site was rolled back by less than the resolution of the site's history.
func (heartbeats *heartbeatManager) detectRollback(site uint32, cursors *pb.HandoffCursors) bool {
	_, end := heartbeats.view.GetOutboxRange(site)
	isBehind := cursors.GetReceived() > end || cursors.GetTrimmed() > heartbeats.view.GetReceived(site)
	if isBehind && heartbeats.env.HasLeaderLease() {
		heartbeats.config.ReportRollback(site)
	}
	return isBehind
}
