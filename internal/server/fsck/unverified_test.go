package fsck

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// Each site's page lacks the file, which has just left for the other site.
func TestFragmentThatEvadesTheScanIsUnverified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := newFakeCluster(t, 1)
		fake.moveBeforeEachRead(false)
		moveAway, readCount := fake.beforeRead, 0
		fake.beforeRead = func(site uint32) {
			if readCount++; readCount < len(fake.stores) {
				moveAway(site)
			}
		}
		config := &cluster.Config{ShardCount: 1, Sites: []cluster.Site{{Number: 1}, {Number: 2}}}
		audit := NewRecovery(admin.NewForwardingClient(fake.handleCall, config), io.Discard).newAudit()
		report, err := audit.scanCluster(t.Context())
		if err != nil || report.Fragments != 1 || !audit.damage.unverified.fragments[fake.files[0]] {
			t.Errorf("the scan found %d fragments, left %v unverified and returned %v, expected the root, the file and nil", report.Fragments, audit.damage.unverified.fragments, err)
		}
	})
}
