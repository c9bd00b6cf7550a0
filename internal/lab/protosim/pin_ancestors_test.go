package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// createDeepPath creates depth nested directories and returns the last.
func (mount *mount) createDeepPath(depth int) (directory uint64) {
	mount.runTask(func() {
		directory = fragment.RootID
		for range depth {
			directory = mount.createFragment(subject{directory, "a"}, syscall.S_IFDIR)
		}
	})
	return directory
}

func TestPinRequestsAreLinearInDepth(t *testing.T) {
	const depth, maxRequestsPerLevel = 100, 6
	for _, restartsSite := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 2, shardCount: 3, oneWayDelay: time.Millisecond})
			creator, requestCount := sim.startMount(2, largeCacheBytes), 0
			isDropping := restartsSite // All requests are then pending at the restart.
			sim.network.isDropped = func(message *pb.Message) bool {
				if message.GetEnsurePathPinned() != nil && !isDropping {
					requestCount++
				}
				return message.GetEnsurePathPinned() != nil && isDropping
			}
			creator.createDeepPath(depth)
			if restartsSite {
				crashSite(creator.site)()
				isDropping = false
			}
			sim.waitForSettlement()
			if requestCount == 0 || requestCount > depth*maxRequestsPerLevel {
				sim.reportViolation("a path of depth %d took %d pin requests, expected 1 to %d", depth, requestCount, depth*maxRequestsPerLevel)
			}
		})
	}
}
