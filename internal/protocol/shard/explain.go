package shard

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// formatSites returns the names of sites, without repetitions.
func (leader *Leader) formatSites(sites ...uint32) string {
	var names []string
	for _, site := range slices.Compact(slices.Sorted(slices.Values(sites))) {
		names = append(names, leader.config.GetSiteName(site))
	}
	return strings.Join(names, ", ")
}

// describeSilence names the shard and the two sites, from which an operator finds the link or the nodes.
func (leader *Leader) describeSilence(site uint32) string {
	return fmt.Sprintf("shard %d of %s has not answered %s for %s", leader.config.Shard,
		leader.formatSites(site), leader.formatSites(leader.config.Site), leader.getSilence(site).Round(time.Millisecond))
}

// explainPlacement returns why an owned fragment is staying or moving. It changes nothing.
func (leader *Leader) explainPlacement(inode *pb.Inode) string {
	switch attempt := leader.moves[inode.Id]; {
	case attempt != nil:
		return fmt.Sprintf("moving to %s: %s", leader.formatSites(attempt.peer.site), attempt.candidate.Reason)
	case inode.Seal != nil:
		return `staying: a sealed tree never moves, and "roamfs seal --copy-at" adds copies`
	case inode.HoldSite != 0:
		return fmt.Sprintf(`staying: held at %s until "roamfs hold --clear"`, leader.formatSites(inode.HoldSite))
	case inode.Id == fragment.RootID:
		return "staying: the root never moves by itself"
	case state.IsOrphan(inode):
		return "staying: it has no name"
	case getLender(inode) != 0:
		return "on loan: it returns to " + leader.formatSites(getLender(inode)) + " after the changes here" + leader.explainConflicts(inode)
	}
	return "staying: " + leader.explainDemand(inode) + leader.explainConflicts(inode) + leader.explainMoveFailure(inode.Id)
}

func (leader *Leader) explainDemand(inode *pb.Inode) string {
	sites, demand := leader.demand.ListUsers(getUsageDirectory(inode), leader.env.Now())
	switch {
	case len(sites) == 0:
		return "no site is using its directory"
	case demand.Site == 0:
		return "its directory is shared by " + leader.formatSites(sites...)
	case demand.Site == leader.config.Site:
		return "its owner is the main user of its directory"
	case !demand.HasWork:
		return leader.formatSites(demand.Site) + " is the main user of its directory, but only reads it or walks through it"
	}
	dwell, reversalCount := placement.GetDwell(inode.LastMove, leader.env.GetWallTime())
	explanation := fmt.Sprintf("%s is the main user of its directory, and has worked in it for %s of a waiting time of %s", leader.formatSites(demand.Site),
		min(demand.Duration, leader.getTimeSinceMove(inode)).Truncate(time.Second), demand.ExtendDwell(dwell).Round(time.Second))
	if reversalCount > 1 {
		explanation += ", which recent moves have lengthened"
	}
	return explanation
}

// explainConflicts names what state.IsMovable checks.
func (leader *Leader) explainConflicts(inode *pb.Inode) (explanation string) {
	if writer := inode.Writer; writer != nil {
		explanation += "; open for writing at " + leader.formatSites(writer.Site)
	}
	var lockSites []uint32
	for _, lock := range inode.Locks {
		lockSites = append(lockSites, lock.Site)
	}
	if len(lockSites) > 0 {
		explanation += "; locked at " + leader.formatSites(lockSites...)
	}
	for _, intent := range leader.view.GetIntents(inode.Id) {
		explanation += "; in a transaction of " + leader.formatSites(intent.Prepare.Transaction.Site)
	}
	return explanation
}
