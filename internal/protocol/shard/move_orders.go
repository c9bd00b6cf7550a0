package shard

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A handoff lives in one leader's memory, and ends at the first obstacle. A move that no command waits for therefore
// also has a pb.MoveOrder in the log. Each leader starts handoffs for it until its fragment is released or deleted, a
// later command replaces it, or it records why the move has failed. See journal/move-orders.md.
const (
	// The delay between two scans doubles while they find unfinished orders.
	minOrderScanInterval = 500 * time.Millisecond
	maxOrderScanInterval = 16 * time.Second
	// orderTimeout ends an order whose destination answers, but whose fragment does not move, as a locked file does not.
	// It counts within one term, so that a cut or a stopped site does not use it up.
	orderTimeout = time.Hour
)

// orderSchedule decides when a leader reads its orders. Without unfinished ones, it does so once.
type orderSchedule struct {
	hasScanned bool
	// waitingSites has bit N set if an order to site N may have no handoff.
	waitingSites uint32
	scanInterval time.Duration
	nextScan     clock.Instant
}

// replaceOrders stores an order for each owned fragment of command, or else deletes those that command overrides.
func (handoffs *handoffManager) replaceOrders(command *pb.Move, isDurable bool) {
	for _, id := range command.Fragments {
		handoffs.backoff.clearMoveFailure(id) // Each command that fails in a cut would otherwise double the wait of the order.
	}
	change := &pb.SetMoveOrders{Fragments: slices.DeleteFunc(slices.Clone(command.Fragments), fragment.IsSealed)}
	if isDurable {
		change.Order = &pb.MoveOrder{DestinationSite: command.DestinationSite, TimeNs: handoffs.env.GetWallTime()}
		handoffs.orders.scanInterval, handoffs.orders.nextScan = 0, 0
	} else {
		change.Fragments = slices.DeleteFunc(change.Fragments, func(id uint64) bool {
			order := handoffs.view.GetMoveOrder(id)
			return order == nil || state.IsOrderActive(order) && order.DestinationSite == command.DestinationSite
		})
	}
	if len(change.Fragments) > 0 {
		handoffs.proposeCommand(&pb.Command{Kind: &pb.Command_SetMoveOrders{SetMoveOrders: change}})
	}
}

// startOrderedMoves starts the handoffs of candidates, which have orders to destination, and follows them in the background.
func (handoffs *handoffManager) startOrderedMoves(destination uint32, candidates []*pb.ReleaseCandidate) {
	attempts := handoffs.startMoves(handoffs.peers.getPeer(destination), candidates)
	if len(attempts) < len(candidates) {
		handoffs.orders.waitingSites |= 1 << destination
	}
	handoffs.scheduler.Go(func() {
		handoffs.waitForMoves(attempts)
		failures := orderFailures{}
		for _, attempt := range attempts {
			id := attempt.candidate.Fragment
			order := handoffs.view.GetMoveOrder(id)
			switch isPermanent := attempt.failure.GetErrno() == uint32(syscall.ENOSPC) || isExtentLost(attempt.failure); {
			case !state.IsOrderActive(order):
			case isPermanent && order.DestinationSite == attempt.channel.site:
				failures.addFailure(id, order, attempt.failure.Detail)
			default:
				handoffs.orders.waitingSites |= 1 << order.DestinationSite
			}
		}
		handoffs.recordFailures(failures)
	})
}

// resumeOrders starts a handoff for each order that has none, if its destination answers.
func (handoffs *handoffManager) resumeOrders() {
	schedule := &handoffs.orders
	isReachable := func(site uint32) bool { return !handoffs.peers.isSuspect(site) || handoffs.peers.isRemoved(site) }
	isDue := handoffs.env.Now() >= schedule.nextScan && slices.ContainsFunc(fragment.ListSites(schedule.waitingSites), isReachable)
	if schedule.hasScanned && !isDue {
		return
	}
	schedule.hasScanned, schedule.waitingSites = true, 0
	scanBatches(handoffs.view.ListMoveOrders, func(ids []uint64) {
		handoffs.resumeBatch(ids)
		handoffs.scheduler.Yield()
	})
	schedule.scanInterval = min(max(2*schedule.scanInterval, minOrderScanInterval), maxOrderScanInterval)
	schedule.nextScan = handoffs.env.Now().Add(schedule.scanInterval)
}

func (handoffs *handoffManager) resumeBatch(ids []uint64) {
	failures, candidatesBySite := orderFailures{}, map[uint32][]*pb.ReleaseCandidate{}
	for _, id := range ids {
		order, inode := handoffs.view.GetMoveOrder(id), handoffs.view.GetHeader(id)
		switch site := order.GetDestinationSite(); {
		case !state.IsOrderActive(order) || inode == nil:
		case handoffs.peers.isRemoved(site):
			failures.addFailure(id, order, "the site was removed")
		case handoffs.moves[id] != nil || handoffs.peers.isSuspect(site) || handoffs.backoff.isBackingOff(id):
			handoffs.orders.waitingSites |= 1 << site
		case handoffs.hasOrderExpired(inode, order):
			failures.addFailure(id, order, fmt.Sprintf("a lock, a writer or a seal has blocked it for %s", orderTimeout))
		default:
			candidatesBySite[site] = append(candidatesBySite[site], handoffs.makeCommandCandidate(inode, site))
		}
	}
	for _, site := range slices.Sorted(maps.Keys(candidatesBySite)) {
		handoffs.startOrderedMoves(site, candidatesBySite[site])
	}
	handoffs.recordFailures(failures)
}

// hasOrderExpired reports whether inode cannot move now, although its order is older than orderTimeout and its destination,
// which must be a peer, has answered for that long.
func (handoffs *handoffManager) hasOrderExpired(inode *pb.Inode, order *pb.MoveOrder) bool {
	age := time.Duration(handoffs.env.GetWallTime() - order.TimeNs)
	reachableDuration := handoffs.env.Now().Sub(handoffs.peers.getPeer(order.DestinationSite).reachableSince)
	return min(age, reachableDuration) > orderTimeout && !handoffs.view.IsMovable(inode, nil, order.DestinationSite)
}

// orderFailures groups fragments by the encoded pb.MoveOrder that states their failure.
type orderFailures map[string]*pb.SetMoveOrders

func (failures orderFailures) addFailure(id uint64, order *pb.MoveOrder, cause string) {
	order.Failure = cause
	key := string(state.Encode(order))
	if failures[key] == nil {
		failures[key] = &pb.SetMoveOrders{Order: order}
	}
	failures[key].Fragments = append(failures[key].Fragments, id)
}

func (handoffs *handoffManager) recordFailures(failures orderFailures) {
	for _, key := range slices.Sorted(maps.Keys(failures)) {
		change := failures[key]
		handoffs.config.Logger.Warn("a move has failed", "destination", handoffs.formatSites(change.Order.DestinationSite),
			"fragments", len(change.Fragments), "first", fragment.Format(change.Fragments[0]), "cause", change.Order.Failure)
		handoffs.proposeCommand(&pb.Command{Kind: &pb.Command_SetMoveOrders{SetMoveOrders: change}})
	}
}

// explainOrder is explainPlacement for a fragment that has order and no handoff.
func (placer *placer) explainOrder(inode *pb.Inode, order *pb.MoveOrder) string {
	destination := placer.formatSites(order.DestinationSite)
	if !state.IsOrderActive(order) {
		return fmt.Sprintf("staying: the move to %s of %s has failed: %s", destination, time.Unix(0, order.TimeNs).UTC().Format(time.RFC3339), order.Failure)
	}
	explanation := fmt.Sprintf("waiting to move to %s: %s", destination, commandReason)
	if placer.peers.isSuspect(order.DestinationSite) {
		return explanation + "; " + placer.peers.describeSilence(order.DestinationSite)
	}
	return explanation + placer.explainConflicts(inode) + placer.backoff.explainMoveFailure(inode.Id)
}
