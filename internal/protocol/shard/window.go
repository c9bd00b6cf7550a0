package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
)

// A cut leaves a fragment unusable from its release until the destination has installed it and pinned
// its path. All links of a site, in both directions, therefore share one limit on such fragments:
// siteReleaseWindow, or one in releaseWindowDivisor of the site's handoffs if that is more. Each shard
// enforces its part. See journal/release-window.md.
const (
	siteReleaseWindow    = 192
	releaseWindowDivisor = 13
	maxReleaseCount      = 4096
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
	// moveCount is the number of handoffs that the source reported. Only the destination sets it.
	moveCount int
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

// computeWindow returns the share of this shard's limit for a direction of a link that has moveCount
// handoffs and no reservation. It is at least 1, so that no link starves.
func (handoffs *handoffManager) computeWindow(moveCount int) int {
	now, totalCount, reservedCount := handoffs.env.Now(), 0, 0
	for _, peer := range handoffs.peers.all {
		channel := handoffs.getChannel(peer)
		inbound := channel.inboundGrant.getCurrent(now)
		totalCount += channel.moveCount + inbound.moveCount
		reservedCount += channel.batchLength + channel.outboundGrant.getCurrent(now).unpinnedCount + inbound.window + channel.unpinnedCount
	}
	limit := max(siteReleaseWindow/int(handoffs.config.ShardCount), totalCount/releaseWindowDivisor)
	share := (limit*moveCount + totalCount - 1) / max(totalCount, 1)
	return max(min(share, limit-reservedCount, moveCount, maxReleaseCount), 1)
}

// grantWindow replaces the grant of a source that has reported moveCount handoffs.
func (handoffs *handoffManager) grantWindow(source *channel, moveCount int) int {
	source.inboundGrant = windowGrant{moveCount: min(moveCount, maxMoveCount), expiresAt: handoffs.env.Now().Add(reservationValidity)}
	source.inboundGrant.window = handoffs.computeWindow(source.inboundGrant.moveCount)
	return source.inboundGrant.window
}

// getReleaseWindow returns how many fragments both ends admit to the next release to destination.
func (handoffs *handoffManager) getReleaseWindow(destination *channel) int {
	granted := destination.outboundGrant.getCurrent(handoffs.env.Now()).window
	if destination.staged[0].isPull {
		granted = max(granted, pullWindow)
	}
	return min(max(granted, 1), handoffs.computeWindow(destination.moveCount))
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
