package node

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

func TestOnlyABurstOfLoadsPostponesRebalancing(t *testing.T) {
	for name, test := range map[string]struct {
		loadsPerSecond                 int
		duration, expectedPostponement time.Duration
	}{
		"few loads":     {minBurstLoadCount - 1, time.Minute, 0},
		"short burst":   {minBurstLoadCount, time.Second, burstDuration},
		"endless burst": {minBurstLoadCount, 2 * maxRebalancePostponement, maxRebalancePostponement},
	} {
		meter, postponement := new(loadBurstMeter), time.Duration(0)
		for elapsed := time.Duration(0); elapsed < 3*maxRebalancePostponement; elapsed += time.Second {
			now := clock.Instant(time.Hour + elapsed)
			for index := 0; index < test.loadsPerSecond && elapsed < test.duration; index++ {
				meter.recordLoad(now)
			}
			if meter.postponesRebalancing(now) {
				postponement += time.Second
			}
		}
		if postponement != test.expectedPostponement {
			t.Errorf("%s: rebalancing is postponed for %v, expected %v", name, postponement, test.expectedPostponement)
		}
	}
}
