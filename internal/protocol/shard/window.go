package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A cut leaves a fragment unusable from its release until the destination has installed it and pinned
// its path. All links of a site, in both directions, therefore share one limit on such fragments:
// siteReleaseWindow, or one in releaseWindowDivisor of the site's backlog if that is more. Each shard
// enforces its part. See journal/release-window.md.
const (
	siteReleaseWindow    = 192
	releaseWindowDivisor = 13
	maxReleaseCount      = 4096
	// A window that shrank with the handoffs in flight would need 13 round trips for each factor of e. It therefore
	// keeps one in peakWindowDivisor of their peak, for at most peakBatchCount batches.
	peakWindowDivisor = 16
	peakBatchCount    = 2 * peakWindowDivisor
	// A source starts a release within grantValidity of getting its window. The destination reserves
	// that window for longer, to allow for the recalls and the delivery.
	grantValidity       = freshContactAge
	reservationValidity = suspicionTimeout
	// pinCheckTimeout lets the local shards confirm existing pins before the next window is granted.
	pinCheckTimeout = 50 * time.Millisecond
)

// windowGrant is the permission of a destination for the next release of a source. Without one, a
// source releases a single fragment, or pullWindow for a pull, and the reply to its delivery brings one.
type windowGrant struct {
	window    int
	expiresAt clock.Instant
	// backlog is that of the source. Only the destination sets it.
	backlog int
	// unpinnedCount is the destination's channel.unpinnedCount. Only the source sets it.
	unpinnedCount int
}

// getCurrent returns the zero value if the grant has expired.
func (grant windowGrant) getCurrent(now clock.Instant) windowGrant {
	if now >= grant.expiresAt {
		return windowGrant{}
	}
	return grant
}

// computeBacklog returns the number from which the window of a direction of a link follows.
func computeBacklog(moveCount, peakMoveCount int) int {
	if moveCount == 0 {
		return 0
	}
	return min(max(moveCount, peakMoveCount*releaseWindowDivisor/peakWindowDivisor), maxMoveCount)
}

func (channel *channel) getBacklog() int {
	return computeBacklog(channel.moveCount, channel.peakMoveCount)
}

// addMoves changes the number of handoffs in flight by delta.
func (channel *channel) addMoves(delta int) {
	if channel.moveCount += delta; channel.moveCount == 0 || channel.moveCount > channel.peakMoveCount {
		channel.resetPeak()
	}
}

func (channel *channel) resetPeak() {
	channel.peakMoveCount, channel.batchesSincePeak = channel.moveCount, 0
}

// computeWindow returns the share of this shard's limit for a direction of a link that has backlog
// and no reservation. It is at least 1, so that no link starves.
func (handoffs *handoffManager) computeWindow(backlog int) int {
	now, totalCount, reservedCount := handoffs.env.Now(), 0, 0
	for _, peer := range handoffs.peers.all {
		channel := handoffs.getChannel(peer)
		inbound := channel.inboundGrant.getCurrent(now)
		totalCount += channel.getBacklog() + inbound.backlog
		reservedCount += channel.batchLength + channel.outboundGrant.getCurrent(now).unpinnedCount + inbound.window + channel.unpinnedCount
	}
	limit := max(siteReleaseWindow/int(handoffs.config.ShardCount), totalCount/releaseWindowDivisor)
	share := (limit*backlog + totalCount - 1) / max(totalCount, 1)
	return max(min(share, limit-reservedCount, backlog, maxReleaseCount), 1)
}

// grantWindow replaces the grant of the source of deliver.
func (handoffs *handoffManager) grantWindow(source *channel, deliver *pb.Deliver) int {
	backlog := computeBacklog(int(deliver.MoveCount), int(deliver.PeakMoveCount))
	source.inboundGrant = windowGrant{backlog: backlog, expiresAt: handoffs.env.Now().Add(reservationValidity)}
	source.inboundGrant.window = handoffs.computeWindow(backlog)
	return source.inboundGrant.window
}

// getReleaseWindow returns how many fragments both ends admit to the next release to destination.
func (handoffs *handoffManager) getReleaseWindow(destination *channel) int {
	granted := destination.outboundGrant.getCurrent(handoffs.env.Now()).window
	if destination.staged[0].isPull {
		granted = max(granted, pullWindow)
	}
	return min(max(granted, 1), handoffs.computeWindow(destination.getBacklog()))
}

// startPinningArrivals counts the fragments that were installed from source until their paths are pinned.
// After a failure, their pin requests remain.
func (handoffs *handoffManager) startPinningArrivals(source *channel, installed *state.Result) {
	source.unpinnedCount += len(installed.Fragments)
	handoffs.scheduler.Go(func() {
		slices.Sort(installed.Parents)
		handoffs.pins.ensurePathsPinned(slices.Compact(installed.Parents))
		source.unpinnedCount -= len(installed.Fragments)
		source.pinned.Notify()
	})
}
