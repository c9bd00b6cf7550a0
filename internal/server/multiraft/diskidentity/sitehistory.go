package diskidentity

import (
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// Two nodes that have not met since a backup contain each other's records, even if only one of them was restored.
// So each disk also stores the runs of the site history that its replicas may have entries of: that in which it has served, or
// that of a peer whose Raft messages it has used. Only a renewal replaces it by one that has diverged.

// RecordSiteHistory stores the runs of history, in which incarnation of this node serves. history may be nil, and must not be modified.
func (machine *Machine) RecordSiteHistory(incarnation uint64, history *pb.SiteHistory) {
	if incarnation == machine.incarnation && machine.IsVerified() && len(history.GetRuns()) > 0 {
		machine.extendSiteHistory(history)
	}
}

// AdoptSiteHistory must precede each use of a Raft message of node number.
func (machine *Machine) AdoptSiteHistory(number uint32) {
	machine.extendSiteHistory(machine.getPeer(number).siteHistory)
}

// extendSiteHistory stores history with the next batch if it continues that of this disk, and ends the agreement with each peer that has diverged from it.
func (machine *Machine) extendSiteHistory(history *pb.SiteHistory) {
	if getLastRunTick(history) <= getLastRunTick(machine.siteHistory) || haveDiverged(machine.siteHistory, history) {
		return
	}
	machine.siteHistory, machine.areRunsChanged = history, true
	machine.host.RequestBatch()
	for _, remote := range machine.peers {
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

// haveDiverged reports whether neither history continues the other. It ignores how far each node has followed its last run.
func haveDiverged(first, second *pb.SiteHistory) bool {
	return len(first.GetRuns()) > 0 && len(second.GetRuns()) > 0 &&
		!sitemap.ContainsPosition(first, getLastRunStart(second)) && !sitemap.ContainsPosition(second, getLastRunStart(first))
}

func getLastRunStart(history *pb.SiteHistory) *pb.SitePosition {
	run := history.Runs[len(history.Runs)-1]
	return &pb.SitePosition{Run: run.Id, Tick: run.FirstTick}
}

// ObeysRemoval reports whether this node is to exit because a node that serves in history has removed it. Either may run
// on a wrong disk, so no copy obeys before it has served, and a disk of another history only if no peer confirms it.
func (machine *Machine) ObeysRemoval(history *pb.SiteHistory) bool {
	isUnconfirmed := !machine.IsVerified() && machine.host.GetTime() >= machine.verificationTime
	return !machine.disk.IsSuspect && (machine.SharesSiteHistory(history) || isUnconfirmed)
}

// SharesSiteHistory reports whether history has a run, and has not diverged from the one that this disk has served in.
func (machine *Machine) SharesSiteHistory(history *pb.SiteHistory) bool {
	return len(history.GetRuns()) > 0 && !haveDiverged(machine.siteHistory, history)
}
