package shard

import (
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// The delay after a failed copy doubles from baseMoveBackoff to maxMoveBackoff.
	baseMoveBackoff = time.Second
	maxMoveBackoff  = 30 * time.Minute
	// spaceRecheckInterval follows a refusal by checkSpace, which has cost no transfer.
	spaceRecheckInterval = 5 * time.Second
)

// moveFailure delays the automatic moves of a fragment and the gathering of its extents. A move command ignores it.
type moveFailure struct {
	detail  string
	retryAt clock.Instant
	// backoff is the delay after the last failed copy.
	backoff time.Duration
}

// getSpace returns what site, which may be this one, can receive, or nil if that is unknown.
func (peers *peerSet) getSpace(site uint32) *pb.SiteSpace {
	if site == peers.config.Site {
		return &pb.SiteSpace{MoveCapacityBytes: peers.env.GetMoveCapacity(), IsFull: !peers.env.HasFreeSpace()}
	}
	if peers.isUnreachable(site) {
		return nil
	}
	return peers.getPeer(site).space
}

// checkSpace fails with ENOSPC if site is known to lack the space for moved fragments with byteCount
// bytes. It reserves nothing: each node also checks each extent that it stores.
func (peers *peerSet) checkSpace(site uint32, byteCount uint64) (failure *pb.Reply) {
	if cause := placement.ExplainLackOfSpace(peers.getSpace(site), byteCount); cause != "" {
		return peers.makeNoSpace(site, cause)
	}
	return nil
}

func (peers *peerSet) makeNoSpace(site uint32, cause string) *pb.Reply {
	failure := makeErrno(syscall.ENOSPC)
	failure.Detail = peers.formatSites(site) + " lacks space: " + cause
	return failure
}

// countMovedBytes returns the file data that site stores in addition once inode has moved there.
func countMovedBytes(inode *pb.Inode, site uint32) uint64 {
	return uint64(inode.InlineLength) + countForeignBytes(inode.Slices, site)
}

func countForeignBytes(slices []*pb.Slice, site uint32) (byteCount uint64) {
	for _, slice := range slices {
		if slice.Extent.Site != site {
			byteCount += uint64(slice.Length)
		}
	}
	return byteCount
}

// moveBackoff delays the next attempt after a failed handoff or gathering of extents.
type moveBackoff struct {
	*termContext

	moveFailures *simplelru.LRU[uint64, moveFailure]
}

func newMoveBackoff(term *termContext) *moveBackoff {
	return &moveBackoff{termContext: term, moveFailures: newLRU[uint64, moveFailure](maxRecentCount)}
}

// recordMoveFailure records that the extents of id could not be copied.
func (delays *moveBackoff) recordMoveFailure(id uint64, failure *pb.Reply) {
	previous, _ := delays.moveFailures.Peek(id)
	backoff := previous.backoff
	// A command attempts a move during its delay too. A few of them in one outage must not add up to the longest delay.
	if !delays.isBackingOff(id) || backoff == 0 {
		backoff = min(max(2*backoff, baseMoveBackoff), maxMoveBackoff)
	}
	delays.moveFailures.Add(id, moveFailure{failure.Detail, delays.env.Now().Add(backoff), backoff})
}

// recordLackOfSpace records a failure of checkSpace for id.
func (delays *moveBackoff) recordLackOfSpace(id uint64, failure *pb.Reply) {
	previous, _ := delays.moveFailures.Peek(id)
	delays.moveFailures.Add(id, moveFailure{failure.Detail, delays.env.Now().Add(spaceRecheckInterval), previous.backoff})
}

func (delays *moveBackoff) isBackingOff(id uint64) bool {
	failure, isFound := delays.moveFailures.Peek(id)
	return isFound && delays.env.Now() < failure.retryAt
}

// explainMoveFailure reports a failure until an attempt that was due would have replaced it.
func (delays *moveBackoff) explainMoveFailure(id uint64) string {
	if failure, isFound := delays.moveFailures.Peek(id); isFound && delays.env.Now() < failure.retryAt.Add(spaceRecheckInterval) {
		return "; its last move failed: " + failure.detail
	}
	return ""
}

func (delays *moveBackoff) clearMoveFailure(id uint64) { delays.moveFailures.Remove(id) }
