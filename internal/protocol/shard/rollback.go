package shard

import "github.com/guhl-pictures/roamfs/internal/rpc/pb"

// getHandoffCursors returns the progress of handoffs that the peer at site has durably taken part in.
func (leader *Leader) getHandoffCursors(site uint32) *pb.HandoffCursors {
	trimmed, _ := leader.view.GetOutboxRange(site)
	return &pb.HandoffCursors{Received: leader.view.GetReceived(site), Trimmed: trimmed}
}

// detectRollback reports whether the peer at site has installed a transfer that this shard has not
// released, or has delivered one that it has not installed. Either this leader is deposed, or its
// site was rolled back by less than the resolution of the site's history.
func (leader *Leader) detectRollback(site uint32, cursors *pb.HandoffCursors) bool {
	_, end := leader.view.GetOutboxRange(site)
	isBehind := cursors.GetReceived() > end || cursors.GetTrimmed() > leader.view.GetReceived(site)
	if isBehind && leader.env.HasLeaderLease() {
		leader.config.ReportRollback(site)
	}
	return isBehind
}
