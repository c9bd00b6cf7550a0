package protosim

import (
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A takeover only starts ordinary handoffs, and drops only pins that no child needs, so the audits of the random runs apply to it.

func (mount *mount) requestTakeover(ids []uint64, byteBudget uint64, ancestors ...uint64) *pb.Reply {
	move := &pb.Move{Fragments: ids, DestinationSite: mount.site.number, Takeover: &pb.Takeover{ByteBudget: byteBudget, Ancestors: ancestors}}
	return mount.callShard(&pb.Message{Fragment: ids[0], Body: &pb.Message_Move{Move: move}})
}

func (fixture *placementFixture) takeOverAll(byteBudget uint64) (reply *pb.Reply) {
	fixture.far.runTask(func() {
		reply = fixture.far.requestTakeover(slices.Concat([]uint64{fixture.directory}, fixture.files), byteBudget, fragment.RootID)
	})
	return reply
}

func TestTakeoverMovesFilesOnlyWithTheirBytes(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		deferred := fixture.takeOverAll(0).Takeover.Deferred
		if len(deferred) != 1 || deferred[0].Fragment != fixture.files[0] {
			fixture.reportViolation("the owner deferred %v, expected the file with an extent", deferred)
		}
		fixture.requireMoved("without a byte budget", slices.Concat([]uint64{fixture.directory}, fixture.files[1:])...)
		fixture.far.runTask(func() { fixture.far.requestTakeover(fixture.files[:1], deferred[0].ByteCount) })
		fixture.runFor(2 * time.Second)
		fixture.requireOwner(2, "with a byte budget")
		fixture.requireExtentSite(2, 2)
	})
}

func TestTakeoverLeavesWhatOtherSitesUse(t *testing.T) {
	reportUse := func(user *mount, directory uint64) {
		user.session.AddUsage(fragment.GetShard(directory), &pb.Usage{Directory: directory, OwnerSite: 1, PassiveUses: 10})
	}
	for name, use := range map[string]func(fixture *placementFixture){
		"the owner reads": func(fixture *placementFixture) {
			reportUse(fixture.owner, fixture.directory)
			fixture.runFor(1500 * time.Millisecond)
		},
		"the owner writes": func(fixture *placementFixture) {
			fixture.owner.runTask(func() { fixture.owner.saveFile(fixture.files[1], true) })
			fixture.runFor(2 * time.Second)
		},
		"a third site read a minute ago": func(fixture *placementFixture) {
			third := fixture.startMount(3, largeCacheBytes)
			third.runTask(func() { third.readFragment(fixture.directory, query{}) })
			reportUse(third, fixture.directory)
			fixture.runFor(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPlacementScenario(t, func(fixture *placementFixture) {
				use(fixture)
				fixture.takeOverAll(math.MaxUint32)
				fixture.requireMoved("during the use")
				fixture.runFor(3 * time.Minute)
				fixture.takeOverAll(math.MaxUint32)
				fixture.runFor(2 * time.Second)
				fixture.requireOwner(2, "after the use")
			})
		})
	}
}

// takeOverThereAndBack moves the idle fixture to site 2 and back, by takeovers of a tree at depth 1.
func (fixture *placementFixture) takeOverThereAndBack() {
	for _, taker := range []*mount{fixture.far, fixture.owner} {
		fixture.runFor(25 * time.Second)
		fixture.takeOverTree(taker, 1)
		fixture.requireOwner(taker.site.number, "after a takeover")
	}
	fixture.runFor(10 * time.Second)
}

func (fixture *placementFixture) takeOverTree(taker *mount, treeDepth uint32) {
	takeover := &pb.Takeover{ByteBudget: math.MaxUint32, TreeDepth: treeDepth}
	move := &pb.Move{Fragments: slices.Concat([]uint64{fixture.directory}, fixture.files), DestinationSite: taker.site.number, Takeover: takeover}
	taker.runTask(func() { taker.callShard(&pb.Message{Fragment: fixture.directory, Body: &pb.Message_Move{Move: move}}) })
	fixture.runFor(2 * time.Second)
}

// requireOwnerAfterSaves requires the owner of the fixture's directory after two saves of writer.
func (fixture *placementFixture) requireOwnerAfterSaves(writer *mount, expected uint32) {
	writer.runTask(func() {
		writer.saveByRename(fixture.directory, "a", true)
		writer.saveByRename(fixture.directory, "b", true)
	})
	if fixture.runFor(2 * time.Second); fixture.findOwner(fixture.directory) != expected {
		fixture.reportViolation("after saves at site %d, site %d owns the directory, expected site %d", writer.site.number, fixture.findOwner(fixture.directory), expected)
	}
}

func TestTakeoversOfAnIdleDirectoryDoNotDelayItsUsers(t *testing.T) {
	for name, scenario := range map[string]func(*placementFixture){
		"saves pull it, and the next site's pull is a first return": func(fixture *placementFixture) {
			fixture.requireOwnerAfterSaves(fixture.far, 2)
			fixture.runFor(25 * time.Second)
			fixture.requireOwnerAfterSaves(fixture.owner, 1)
		},
		"a takeover of a deeper tree moves it": func(fixture *placementFixture) {
			fixture.takeOverTree(fixture.far, 2)
			fixture.requireOwner(2, "after a takeover at depth 2")
		},
		"dominance moves it": func(fixture *placementFixture) {
			for range 20 {
				fixture.far.session.AddUsage(fragment.GetShard(fixture.directory), &pb.Usage{Directory: fixture.directory, OwnerSite: 1, WorkReads: 10})
				fixture.runFor(500 * time.Millisecond)
			}
			fixture.requireOwner(2, "after 10 s of dominance")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPlacementScenario(t, func(fixture *placementFixture) {
				fixture.takeOverThereAndBack()
				scenario(fixture)
			})
		})
	}
}

func TestTakeoversDoNotBounceAnIdleDirectory(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		fixture.takeOverThereAndBack()
		for range 10 {
			fixture.takeOverTree(fixture.far, 1)
			fixture.requireOwner(1, "after a third takeover at depth 1")
			fixture.runFor(time.Minute)
		}
	})
}

func TestFirstTakeoverKeepsItsDwellTime(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		fixture.takeOverTree(fixture.far, 1)
		fixture.runFor(10 * time.Second)
		fixture.takeOverTree(fixture.owner, 2)
		fixture.requireOwnerAfterSaves(fixture.owner, 2)
	})
}

func TestChangeAfterATakeoverKeepsTheDwellTime(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		fixture.takeOverThereAndBack()
		fixture.owner.runTask(func() { fixture.owner.saveFile(fixture.files[1], true) })
		fixture.runFor(time.Minute)
		fixture.takeOverTree(fixture.far, 2)
		fixture.requireOwnerAfterSaves(fixture.far, 1)
	})
}

func TestTakeoverEndsTheSourcesPinsOnlyAboveWhatHasLeft(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 4, oneWayDelay: longOneWayDelay})
		owner, far := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		kept, _ := owner.createPopulated("kept")
		path := []uint64{fragment.RootID}
		owner.runTask(func() {
			for range 6 {
				path = append(path, owner.createFragment(subject{path[len(path)-1], "a"}, syscall.S_IFDIR))
			}
		})
		sim.runFor(10 * time.Second)
		taken := slices.Concat(path[1:], []uint64{kept})
		far.runTask(func() {
			far.scheduler.RunAll(len(taken), func(index int) { far.requestTakeover(taken[index:index+1], 0, fragment.RootID) })
		})
		sim.runFor(6 * longRoundTrip)
		for _, id := range taken {
			inode := sim.sites[1].getGroup(id).view.GetHeader(id)
			if isPinned := inode.GetPinSites() != 0; inode == nil || isPinned != (id == kept) {
				sim.reportViolation("site 2 has {%v} for %s, expected a pin only on %s", inode, fragment.Format(id), fragment.Format(kept))
			}
		}
	})
}
