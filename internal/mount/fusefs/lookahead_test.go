package fusefs

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/simhook/simhooktest"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

func TestMissingNamesAreLookedUpAheadAndRecalled(t *testing.T) {
	simhooktest.SetRunnableCount(t, simhooktest.IdleMachine)
	mount := startMount(t, "GOMAXPROCS=8")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	probeNames := func(series, last int) {
		for number := 1001; number <= last; number++ {
			mount.expectSize(fmt.Sprintf("texture%d.%d.tx", series, number), -1)
		}
	}
	// A prediction is abandoned when the lease is about to end, so it can take several attempts.
	for series, deadline := 0, time.Now().Add(time.Minute); time.Now().Before(deadline); series += 2 {
		probeNames(series, 1100)
		mount.takeCounts()
		probeNames(series+1, 1002)
		time.Sleep(time.Duration(series+1) * 10 * time.Millisecond)
		if mount.takeCounts().Requests[fusedev.OpLookup] >= 90 {
			name := fmt.Sprintf("texture%d.1090.tx", series+1)
			mount.writeRemotely(name, "tile")
			mount.expectSize(name, 4)
			return
		}
	}
	t.Error("two lookups never made the mount look up the rest of their series")
}
