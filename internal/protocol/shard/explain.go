package shard

import (
	"fmt"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// explainPlacement returns why an owned fragment is staying or moving. It changes nothing.
func (placer *placer) explainPlacement(inode *pb.Inode) string {
	if order := placer.view.GetMoveOrder(inode.Id); order != nil && placer.moves[inode.Id] == nil {
		return placer.explainOrder(inode, order)
	}
	switch attempt := placer.moves[inode.Id]; {
	case attempt != nil:
		return fmt.Sprintf("moving to %s: %s", placer.formatSites(attempt.channel.site), attempt.candidate.Reason)
	case inode.Seal != nil:
		return `staying: a sealed tree never moves, and "roamfs seal --copy-at" adds copies`
	case inode.HoldSite != 0:
		return fmt.Sprintf(`staying: held at %s until "roamfs hold --clear"`, placer.formatSites(inode.HoldSite))
	case inode.Id == fragment.RootID:
		return "staying: the root never moves by itself"
	case state.IsOrphan(inode):
		return "staying: it has no name"
	case getLender(inode) != 0:
		return "on loan: it returns to " + placer.formatSites(getLender(inode)) + placer.explainConflicts(inode)
	}
	return "staying: " + placer.explainDemand(inode) + placer.explainConflicts(inode) + placer.backoff.explainMoveFailure(inode.Id)
}

func (placer *placer) explainDemand(inode *pb.Inode) string {
	sites, demand := placer.demand.ListUsers(getUsageDirectory(inode), placer.env.Now())
	switch {
	case len(sites) == 0:
		return "no site is using its directory"
	case demand.Site == 0:
		return "its directory is shared by " + placer.formatSites(sites...)
	case demand.Site == placer.config.Site:
		return "its owner is the main user of its directory"
	case !demand.HasWork:
		return placer.formatSites(demand.Site) + " is the main user of its directory, but only reads it or walks through it"
	}
	history := placer.getHistory(inode, demand.Site)
	dwell, _ := history.GetDwell()
	explanation := fmt.Sprintf("%s is the main user of its directory, and has worked in it for %s of a waiting time of %s", placer.formatSites(demand.Site),
		min(demand.Duration, history.GetAge()).Truncate(time.Second), demand.ExtendDwell(dwell).Round(time.Second))
	if dwell > placement.BaseDwell {
		explanation += ", which recent moves have lengthened"
	}
	return explanation
}

// explainConflicts names what state.View.IsMovable checks.
func (placer *placer) explainConflicts(inode *pb.Inode) (explanation string) {
	if writer := inode.Writer; writer != nil {
		explanation += "; open for writing at " + placer.formatSites(writer.Site)
	}
	var lockSites []uint32
	for _, lock := range placer.view.ListMoveBlockingLocks(inode) {
		lockSites = append(lockSites, lock.Site)
	}
	if len(lockSites) > 0 {
		explanation += "; locked at " + placer.formatSites(lockSites...)
	}
	for _, intent := range placer.view.GetIntents(inode.Id) {
		explanation += "; in a transaction of " + placer.formatSites(intent.Prepare.Transaction.Site)
	}
	return explanation
}
