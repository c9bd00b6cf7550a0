package core

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// Two nodes that have not met since a backup contain each other's records, even if only one of them was restored.
// So each disk also stores the runs of the site history that its replicas may have entries of: that in which it has served, or
// that of a peer whose Raft messages it has used. Only a renewal replaces it by one that has diverged.

// RecordSiteHistory stores the runs of history, in which incarnation of this node serves. history may be nil, and must not be modified.
func (node *Node) RecordSiteHistory(incarnation uint64, history *pb.SiteHistory) {
	node.runStep(func() {
		own := &node.identity
		if incarnation != own.incarnation || !node.isVerified() || len(history.GetRuns()) == 0 {
			return
		}
		own.isSiteHistoryCopied = false
		node.extendSiteHistory(history)
	})
}

// extendSiteHistory stores history with the next batch if it continues that of this disk, and ends the agreement with each peer that has diverged from it.
func (node *Node) extendSiteHistory(history *pb.SiteHistory) {
	own := &node.identity
	if getLastRunTick(history) <= getLastRunTick(own.siteHistory) || haveDiverged(own.siteHistory, history) {
		return
	}
	own.siteHistory, own.areRunsChanged, node.writer.needsBatch = history, true, true
	for _, remote := range node.peers {
		if haveDiverged(history, remote.siteHistory) {
			remote.acceptedRunID = 0
		}
	}
}

// getLastRunTick returns the first tick of the last run of history, or 0 if it has no run.
func getLastRunTick(history *pb.SiteHistory) uint64 {
	if runs := history.GetRuns(); len(runs) > 0 {
		return runs[len(runs)-1].FirstTick
	}
	return 0
}

// areDisjoint reports whether all runs of one history precede those that the other still lists. haveDiverged cannot judge such a pair.
func areDisjoint(first, second *pb.SiteHistory) bool {
	return len(first.GetRuns()) > 0 && len(second.GetRuns()) > 0 &&
		(getLastRunTick(first) < second.Runs[0].FirstTick || getLastRunTick(second) < first.Runs[0].FirstTick)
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

// ObeysRemoval reports whether this node is to exit because node number, which serves in history, has removed it. That node may have
// missed a restore, so no copy obeys before it has served. A disk of another history obeys if it is not from such a restore, and no peer confirms it.
func (node *Node) ObeysRemoval(number uint32, history *pb.SiteHistory) (isObeyed bool) {
	isShared := node.SharesSiteHistory(history)
	node.runStep(func() {
		own := &node.identity
		isUnconfirmed := !node.isVerified() && node.now >= own.verificationTime
		isObeyed = !own.disk.IsSuspect && (isShared || isUnconfirmed && !node.hasServedWithout(node.getPeer(number)))
	})
	return isObeyed
}

// SharesSiteHistory reports whether history has a run, and has not diverged from the one that this disk has served in.
func (node *Node) SharesSiteHistory(history *pb.SiteHistory) (isShared bool) {
	node.runStep(func() { isShared = len(history.GetRuns()) > 0 && !haveDiverged(node.identity.siteHistory, history) })
	return isShared
}
