package extent

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestScrubAndSweepMeetTheirPeriods(t *testing.T) {
	full := &pb.ExtentStoreState{ReplicaCount: 12_000_000, ReplicaBytes: 36e12, DemotedBytes: 1.5e12}
	for name, periodRatio := range map[string]float64{
		"scrub": 37.5e12 / float64(computeScrubRate(full)) / scrubPeriod.Seconds(),
		"sweep": 12.5e6 / float64(computeSweepRate(full)) / sweepPeriod.Seconds(),
	} {
		if periodRatio < 0.95 || periodRatio > 1.001 {
			t.Errorf("the %s of a full node takes %.3f of its period, expected nearly all", name, periodRatio)
		}
	}
	requireEqual(t, "scrub rate of an empty node", computeScrubRate(&pb.ExtentStoreState{}), minScrubBytesPerSecond)
	requireEqual(t, "sweep rate of an empty node", computeSweepRate(&pb.ExtentStoreState{}), minSweepClaimsPerSecond)
}
