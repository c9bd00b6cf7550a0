package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestChangeDuringAnUpdateReachesTheMounts(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	mount, announcing := newTestMount(c, 1), c.GetNode(1)
	for delay := time.Duration(0); delay < 100*time.Microsecond; delay += time.Microsecond {
		announcing.ToggleDegradation(delay)
		c.WaitUntil(fmt.Sprint("the mount has the change that followed an update by ", delay), func() bool {
			return mount.watcher.IsDegraded(1) == announcing.IsDegraded()
		})
	}
}
