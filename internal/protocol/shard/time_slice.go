package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// A write lease that has crossed the WAN for a stream of writes stays for timeSliceRoundTrips, about what the crossing
// costs, before it crosses again. Two sites that write one file would otherwise make one write each per crossing.
const (
	timeSliceRoundTrips = 3
	maxTimeSlice        = 500 * time.Millisecond
)

// waitForTimeSlice delays the AcquireWrite of run while a mount of another site holds a write lease that has just
// crossed the WAN. A release ends the wait, and no request waits longer than one time slice from its arrival. Call
// finish when the current lease has ended.
func (leader *Leader) waitForTimeSlice(run *execution) (finish func()) {
	file := run.operations[0].Fragment
	writer := leader.view.GetHeader(file).GetWriter()
	if writer == nil || writer.Site == run.origin.Site {
		return func() {}
	}
	var timeSlice time.Duration
	for _, site := range []uint32{writer.Site, run.origin.Site} {
		if peer := leader.getPeer(site); peer != nil {
			timeSlice = max(timeSlice, min(timeSliceRoundTrips*peer.roundTripTime, maxTimeSlice))
		}
	}
	var end clock.Instant
	if crossedAt, isFound := leader.usage.leaseCrossings.Peek(file); isFound {
		end = min(crossedAt, run.receivedAt).Add(timeSlice)
	}
	for leader.env.Now() < end && leader.view.GetHeader(file).GetWriter().GetFence() == writer.Fence {
		leader.changed.Wait(leader.scheduler, file, end)
	}
	return func() {
		if leader.usage.leaseCrossings.Remove(file); run.operations[0].GetAcquireWrite().GetIsStreaming() {
			leader.usage.leaseCrossings.Add(file, leader.env.Now())
		}
	}
}
