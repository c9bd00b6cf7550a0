package protosim

import (
	"fmt"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// countRows returns the state.Usage of a new leader, which Apply then keeps current.
func countRows(rows kv.Reader) *state.Usage {
	usage := new(state.Usage)
	rows.Scan(state.GetInodePrefix(), nil, func(key, value []byte) bool {
		if state.IsInodeKey(key) {
			usage.AddInode(value)
		}
		return true
	})
	usage.Direct.MarkComplete()
	return usage
}

// checkTreeTotals compares the total of each directory at each site with a sum over the stored inodes of all sites.
func (sim *simulation) checkTreeTotals() {
	inodes, owners := map[uint64]*pb.Inode{}, map[uint64]uint32{}
	for _, site := range sim.sites {
		for _, group := range site.groups {
			group.rows.Scan(state.GetInodePrefix(), nil, func(key, value []byte) bool {
				if inode := new(pb.Inode); state.IsInodeKey(key) && inode.UnmarshalVT(value) == nil {
					inodes[inode.Id], owners[inode.Id] = inode, site.number
				}
				return true
			})
		}
	}
	for _, site := range sim.sites {
		expected := state.TotalsMap{}
		for id, inode := range inodes {
			own := state.Totals{ByteCount: int64(inode.Size), FileCount: 1}
			if fragment.IsDirectory(id) {
				own = state.GetSealedTotals(inode.Seal).Add(state.Totals{DirectoryCount: 1})
			}
			for ; owners[id] == site.number && len(inode.GetLinks()) > 0; inode = inodes[inode.Links[0].Directory] {
				expected.AddTotals(inode.Links[0].Directory, own)
			}
		}
		for id := range inodes {
			if actual := site.groups[fragment.GetShard(id)].leader.leader.GetTreeTotals(id); actual != expected[id] {
				sim.reportViolation("site %d has the totals %+v for %s, expected %+v", site.number, actual, fragment.Format(id), expected[id])
			}
		}
	}
}

func TestTreeTotalsAreExactAfterRandomFaults(t *testing.T) {
	runInParallel(t, (*seedCount+9)/10, func(index uint64) error {
		seed := *firstSeed + index
		_, err := runSimulation(seed, getTraceOutput(), func(sim *simulation) {
			sim.keepsTotals = true
			sim.runWorkload(getProfile(seed))
			sim.runFor(10 * time.Second)
			sim.checkTreeTotals()
		})
		if err != nil {
			return fmt.Errorf("-seed %d (%s): %w", seed, getProfile(seed).name, err)
		}
		return nil
	})
}

// The reports of new leaders must not grow with the square of the shard count while they are unanswered, as on a starved node.
func TestNewLeadersStartFewStreamsUntilTheyAreAnswered(t *testing.T) {
	const shardCount, maxStreamsPerLeader = 64, 24
	runScenario(t, func(sim *simulation) {
		sim.keepsTotals = true
		sim.startCluster(topology{siteCount: 1, shardCount: shardCount})
		mount := sim.startMount(1, largeCacheBytes)
		mount.createPopulated("shot")
		restart := crashSite(sim.sites[0])
		streams := map[[2]uint32]bool{}
		sim.network.isDropped = func(message *pb.Message) bool {
			isReport := message.GetTotals().GetReport() != nil
			if isReport {
				streams[[2]uint32{message.From.Shard, message.To.Shard}] = true
			}
			return isReport
		}
		restart()
		sim.waitUntil("a leader sends a report", 10*time.Second, func() bool { return len(streams) > 0 })
		sim.runFor(1200 * time.Millisecond)
		if len(streams) > shardCount*maxStreamsPerLeader {
			sim.reportViolation("%d streams were started, expected at most %d", len(streams), shardCount*maxStreamsPerLeader)
		}
		sim.network.isDropped = nil
		sim.runFor(3 * time.Second)
		sim.checkTreeTotals()
	})
}
