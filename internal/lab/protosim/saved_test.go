package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// SaveGrants loses every fourth data version of a fragment, so an older one stays on the disk.
func (env *environment) SaveGrants(grants []*pb.Grant) {
	for _, grant := range grants {
		if (fragment.GetSequence(grant.Inode.Id)+grant.Inode.DataVersion)%4 != 0 || env.getSite().savesAllGrants {
			env.getSite().savedGrants[grant.Inode.Id] = grant.CloneVT()
		}
	}
}

func (env *environment) RestoreGrants(ids []uint64, maxBytes int, done func([]*pb.Grant)) {
	var grants []*pb.Grant
	for _, id := range ids {
		if grant := env.getSite().savedGrants[id]; grant != nil && grant.SizeVT() <= maxBytes {
			grants, maxBytes = append(grants, grant.CloneVT()), maxBytes-grant.SizeVT()
		}
	}
	env.getSite().sim.loop.Schedule(100*time.Microsecond, func() {
		env.replica.Post(func() { env.runCallback(func() { done(grants) }) })
	})
}

func TestNewLeaderRevalidatesATreeInOneRoundTrip(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
		sim.getSite(2).savesAllGrants = true
		owner, path := sim.startMount(1, largeCacheBytes), []uint64{fragment.RootID}
		owner.runTask(func() {
			for range 4 {
				path = append(path, owner.createFragment(subject{path[len(path)-1], "a"}, syscall.S_IFDIR))
			}
			path = append(path, owner.createFragment(subject{path[len(path)-1], "a"}, syscall.S_IFREG))
			owner.saveFile(path[len(path)-1], true)
		})
		measureWalk := func() time.Duration {
			far := sim.startMount(2, largeCacheBytes)
			far.runTask(func() { far.readFragment(fragment.RootID, query{}) })
			return far.measureTask(func() {
				far.callShard(&pb.Message{Fragment: path[1], Body: &pb.Message_Read{Read: &pb.Read{BringsNeighbors: true}}})
				for _, id := range path[2:] {
					far.readFragment(id, query{list: fragment.IsDirectory(id)})
				}
			})
		}
		measureWalk()
		sim.runFor(time.Second)
		crashNode(sim.getSite(2).nodes[0])
		sim.network.isDropped = func(message *pb.Message) bool {
			for _, grant := range message.GetReply().GetGrants() {
				if message.From.GetSite() == 1 && message.To.GetSite() == 2 && (grant.HasAllEntries || len(grant.InlineContent) > 0) {
					sim.reportViolation("the data of %s crossed the WAN again", fragment.Format(grant.Inode.Id))
				}
			}
			return false
		}
		sim.runFor(10 * time.Second)
		if duration := measureWalk(); duration >= 3*longOneWayDelay {
			sim.reportViolation("the walk under the new leader took %v", duration)
		}
	})
}
