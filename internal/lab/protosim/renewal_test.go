package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ancestorChanges change the path of /a/a/a, of which site 2 owns the last directory. /b/a exists too.
var ancestorChanges = []struct {
	name  string
	apply func(changer *mount, show, sequence, other uint64) *pb.Reply
}{
	{"chmod", func(changer *mount, show, _, _ uint64) *pb.Reply {
		return changer.setAttributes(show, &pb.SetAttributes{Mode: new(uint32(0o775))})
	}},
	{"chmod of the root", func(changer *mount, _, _, _ uint64) *pb.Reply {
		return changer.setAttributes(fragment.RootID, &pb.SetAttributes{Mode: new(uint32(0o775))})
	}},
	{"rename", func(changer *mount, show, _, _ uint64) *pb.Reply {
		return changer.renameEntry(subject{show, "a"}, subject{show, "b"}, false)
	}},
	{"rename to a new parent", func(changer *mount, show, _, other uint64) *pb.Reply {
		return changer.renameEntry(subject{show, "a"}, subject{other, "b"}, false)
	}},
	{"rename of the owned directory", func(changer *mount, _, sequence, other uint64) *pb.Reply {
		return changer.renameEntry(subject{sequence, "a"}, subject{other, "b"}, false)
	}},
	{"exchange", func(changer *mount, show, _, other uint64) *pb.Reply {
		return changer.renameEntry(subject{other, "a"}, subject{show, "a"}, true)
	}},
	{"failed removal", func(changer *mount, show, _, _ uint64) *pb.Reply {
		changer.removeEntry(subject{show, "a"})
		return new(pb.Reply)
	}},
}

// createAncestors creates the tree of ancestorChanges.
func (mount *mount) createAncestors() (show, sequence, shot, other uint64) {
	mount.runTask(func() {
		show, other = mount.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFDIR), mount.createFragment(subject{fragment.RootID, "b"}, syscall.S_IFDIR)
		mount.createFragment(subject{other, "a"}, syscall.S_IFDIR)
		sequence = mount.createFragment(subject{show, "a"}, syscall.S_IFDIR)
		shot = mount.createFragment(subject{sequence, "a"}, syscall.S_IFDIR)
		mount.moveFragments(2, shot)
	})
	return show, sequence, shot, other
}

func TestCutRightAfterChangeOfAncestorKeepsThePath(t *testing.T) {
	runInParallel(t, *seedCount, func(index uint64) error {
		seed := *firstSeed + index
		change := ancestorChanges[seed%uint64(len(ancestorChanges))]
		_, err := runSimulation(seed, getTraceOutput(), func(sim *simulation) {
			sim.startCluster(topology{siteCount: 3, shardCount: 1 + sim.random.Uint32N(3)})
			sim.forbidsErrors = true
			creator, walker := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
			show, sequence, shot, other := creator.createAncestors()
			sim.waitForSettlement()
			changer := sim.startMount(1+sim.random.Uint32N(sim.siteCount), largeCacheBytes)
			if sim.drawChance(0.3) {
				sim.loop.Schedule(sim.drawDuration(600*time.Millisecond), func() { crashRandomNode(drawElement(sim, sim.sites))() })
			}
			var heal func()
			changer.runTask(func() {
				if reply := change.apply(changer, show, sequence, other); reply.Code != pb.Code_CODE_OK {
					sim.reportViolation("the change returned %v", reply)
				}
				heal = sim.network.cutSite(2)
			})
			sim.runFor(5 * time.Second)
			walker.requireWalk(shot)
			heal()
			sim.forbidsErrors = false
			sim.waitForSettlement()
		})
		if err != nil {
			return fmt.Errorf("-seed %d (%s): %w", seed, change.name, err)
		}
		return nil
	})
}
