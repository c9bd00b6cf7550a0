package core

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// Two nodes that have not met since a backup contain each other's records, even if only one of them was restored.
// So each disk also stores the runs of the site history that it has served in.

// RecordSiteHistory stores the runs of history, in which incarnation of this node serves. history may be nil, and must not be modified.
func (node *Node) RecordSiteHistory(incarnation uint64, history *pb.SiteHistory) {
	node.runStep(func() {
		own := &node.identity
		if incarnation != own.incarnation || !node.isVerified() || len(history.GetRuns()) == 0 {
			return
		}
		own.isSiteHistoryCopied = false
		if !containsLastRun(own.siteHistory, history) {
			own.siteHistory, own.areRunsChanged, node.writer.needsBatch = history, true, true
		}
	})
}

// isJoiningWithout reports whether this disk is a copy, and a peer that has confirmed it serves in another site history than remote.
func (node *Node) isJoiningWithout(remote *peer) bool {
	return node.identity.disk.IsSuspect && slices.ContainsFunc(node.peers, func(other *peer) bool {
		return other.hasConfirmed() && other.verdict.IsServing && haveDiverged(other.siteHistory, remote.siteHistory)
	})
}

// containsLastRun reports whether other has a last run, and history lists it.
func containsLastRun(history, other *pb.SiteHistory) bool {
	return len(other.GetRuns()) > 0 &&
		slices.ContainsFunc(history.GetRuns(), func(run *pb.SiteRun) bool { return run.Id == other.Runs[len(other.Runs)-1].Id })
}

// haveDiverged reports whether neither history continues the other. It ignores how far each node has followed its last run.
func haveDiverged(first, second *pb.SiteHistory) bool {
	return len(first.GetRuns()) > 0 && len(second.GetRuns()) > 0 &&
		!sitemap.ContainsPosition(first, getLastRunStart(second)) && !sitemap.ContainsPosition(second, getLastRunStart(first))
}

func getLastRunStart(history *pb.SiteHistory) *pb.SitePosition {
	run := history.Runs[len(history.Runs)-1]
	return &pb.SitePosition{Run: run.Id, Tick: run.FirstTick}
}

// SharesSiteHistory reports whether history has a run, and has not diverged from the one that this disk has served in.
func (node *Node) SharesSiteHistory(history *pb.SiteHistory) (isShared bool) {
	node.runStep(func() { isShared = len(history.GetRuns()) > 0 && !haveDiverged(node.identity.siteHistory, history) })
	return isShared
}
