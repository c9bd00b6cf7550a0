package node

import (
	"context"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// damageCheckInterval separates the checks whether the node is damaged and may exit.
const damageCheckInterval = time.Second

func (monitor *healthMonitor) getDamage() error {
	if damage := monitor.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// recordDamage degrades the node, so that others lead and send the snapshots.
func (node *Node) recordDamage(err error) {
	if node.health.damage.CompareAndSwap(nil, &err) && node.isClosing.Load() {
		node.exitIfDamaged()
	}
}

// exitIfDamaged does not close the node, which would wait for a goroutine that has read a damaged row.
func (node *Node) exitIfDamaged() {
	if err := node.health.getDamage(); err != nil {
		diskio.ExitProcess(node.logger, err)
	}
}

// exitAfterDamage ends the process once it is damaged, and the site needs neither its votes nor its extents. It asks
// the other nodes, because a replica that is blocked by the damage applies no change of its members.
func (node *Node) exitAfterDamage(ctx context.Context) {
	for wasExhausted := false; clock.SleepFor(ctx, clock.AlignDelay(damageCheckInterval)) == nil; {
		if node.health.getDamage() == nil {
			continue
		}
		// A voter that answers heartbeats and refuses entries would make calls hang instead of fail.
		isExhausted := slices.ContainsFunc(node.host.GetStatus().Groups, func(group multiraft.GroupStatus) bool { return group.RefusesEntries })
		if wasExhausted && isExhausted || !admin.NeedsNode(node.getSiteStatus(ctx), node.number) {
			node.exitIfDamaged()
		}
		wasExhausted = isExhausted // The larger backlog of a damaged node applies only from its next heartbeat.
	}
}
