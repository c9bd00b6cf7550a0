package shard

import (
	"syscall"
	"time"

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
func (leader *Leader) getSpace(site uint32) *pb.SiteSpace {
	if site == leader.config.Site {
		return &pb.SiteSpace{MoveCapacityBytes: leader.env.GetMoveCapacity(), IsFull: !leader.env.HasFreeSpace()}
	}
	if leader.isUnreachable(site) {
		return nil
	}
	return leader.getPeer(site).space
}

// checkSpace fails with ENOSPC if site is known to lack the space for moved fragments with byteCount
// bytes. It reserves nothing: each node also checks each extent that it stores.
func (leader *Leader) checkSpace(site uint32, byteCount uint64) (failure *pb.Reply) {
	if cause := placement.ExplainLackOfSpace(leader.getSpace(site), byteCount); cause != "" {
		return leader.makeNoSpace(site, cause)
	}
	return nil
}

func (leader *Leader) makeNoSpace(site uint32, cause string) *pb.Reply {
	failure := makeErrno(syscall.ENOSPC)
	failure.Detail = leader.formatSites(site) + " lacks space: " + cause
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

// recordMoveFailure records that the extents of id could not be copied.
func (leader *Leader) recordMoveFailure(id uint64, failure *pb.Reply) {
	previous, _ := leader.moveFailures.Peek(id)
	backoff := min(max(2*previous.backoff, baseMoveBackoff), maxMoveBackoff)
	leader.moveFailures.Add(id, moveFailure{failure.Detail, leader.env.Now().Add(backoff), backoff})
}

// recordLackOfSpace records a failure of checkSpace for id.
func (leader *Leader) recordLackOfSpace(id uint64, failure *pb.Reply) {
	previous, _ := leader.moveFailures.Peek(id)
	leader.moveFailures.Add(id, moveFailure{failure.Detail, leader.env.Now().Add(spaceRecheckInterval), previous.backoff})
}

func (leader *Leader) isBackingOff(id uint64) bool {
	failure, isFound := leader.moveFailures.Peek(id)
	return isFound && leader.env.Now() < failure.retryAt
}

// explainMoveFailure reports a failure until an attempt that was due would have replaced it.
func (leader *Leader) explainMoveFailure(id uint64) string {
	if failure, isFound := leader.moveFailures.Peek(id); isFound && leader.env.Now() < failure.retryAt.Add(spaceRecheckInterval) {
		return "; its last move failed: " + failure.detail
	}
	return ""
}
