package shard

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestSiteAdmitsOneMountsStoreOfASetAtATime(t *testing.T) {
	env := &clockEnvironment{now: clock.Instant(time.Hour)}
	proxy := &siteCache{termContext: &termContext{env: env}, setStores: newLRU[linkKey, setStore](maxCachedSetCount)}
	for index, step := range []struct {
		delay      time.Duration
		mount      uint64
		name       string
		isAdmitted bool
	}{
		{0, 1, "scene", true}, {0, 2, "scene", false}, {0, 1, "scene", true}, {0, 2, "other", true}, {0, 0, "scene", true},
		{cachedSetTimeout - 1, 3, "scene", false}, {1, 3, "scene", true},
	} {
		env.now = env.now.Add(step.delay)
		request := &pb.Message{From: &pb.Address{Mount: step.mount}, Body: &pb.Message_WorkingSet{WorkingSet: &pb.StoredWorkingSet{Name: []byte(step.name)}}}
		if isAdmitted := proxy.admitSetStore(request); isAdmitted != step.isAdmitted {
			t.Errorf("step %d: admitSetStore returned %t, expected %t", index, isAdmitted, step.isAdmitted)
		}
	}
}
