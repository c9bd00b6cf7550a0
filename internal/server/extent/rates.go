package extent

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A pass over all replicas takes its period, or less at the minimum rate. See journal/background-work.md.
const (
	scrubPeriod             = 7 * 24 * time.Hour
	minScrubBytesPerSecond  = 16 << 20
	sweepPeriod             = 12 * time.Hour
	minSweepClaimsPerSecond = 128
)

// estimateRowCount returns the replicas of state with the demoted ones, for which it assumes the same mean length.
func estimateRowCount(state *pb.ExtentStoreState) float64 {
	return float64(state.ReplicaCount) * (1 + float64(state.DemotedBytes)/float64(max(1, state.ReplicaBytes)))
}

// computeScrubRate returns bytes per second. The scrub charges at least a block for each replica.
func computeScrubRate(state *pb.ExtentStoreState) rate.Limit {
	chargedBytes := float64(state.ReplicaBytes+state.DemotedBytes) + estimateRowCount(state)*block.Size
	return rate.Limit(max(minScrubBytesPerSecond, chargedBytes/scrubPeriod.Seconds()))
}

// computeSweepRate returns claims per second.
func computeSweepRate(state *pb.ExtentStoreState) rate.Limit {
	return rate.Limit(max(minSweepClaimsPerSecond, estimateRowCount(state)/sweepPeriod.Seconds()))
}
