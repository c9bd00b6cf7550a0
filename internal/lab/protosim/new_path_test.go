package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Site 2 owns the file at source, and has nothing below the remote directory of target, which has a file "a".
func TestCutRightAfterNewNameKeepsThePath(t *testing.T) {
	for name, change := range map[string]func(changer *mount, source, target subject, file uint64) (owned uint64){
		"mkdir": func(changer *mount, _, target subject, _ uint64) uint64 {
			return changer.createFragment(target, syscall.S_IFDIR)
		},
		"rename": func(changer *mount, source, target subject, file uint64) uint64 {
			changer.expectSuccess("rename", changer.renameEntry(source, target, false))
			return file
		},
		"exchange": func(changer *mount, source, target subject, file uint64) uint64 {
			changer.expectSuccess("exchange", changer.renameEntry(subject{target.id, "a"}, source, true))
			return file
		},
		"link": func(changer *mount, source, target subject, file uint64) uint64 {
			link := &pb.Link{Directory: target.id, Entry: makeEntry(target.name, file)}
			changer.expectSuccess("link", changer.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Link{Link: link}}))
			changer.removeEntry(source)
			return file
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(sim *simulation) {
				sim.startCluster(topology{siteCount: 2, shardCount: 3, oneWayDelay: 75 * time.Millisecond})
				creator, changer := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
				directory, file := changer.createPopulated("work")
				parent := fragment.RootID
				creator.runTask(func() {
					for range 3 {
						parent = creator.createFragment(subject{parent, "a"}, syscall.S_IFDIR)
					}
					creator.createFragment(subject{parent, "a"}, syscall.S_IFREG)
				})
				sim.waitForSettlement()
				var owned uint64
				var heal func()
				changer.runTask(func() {
					owned = change(changer, subject{directory, "a"}, subject{parent, "b"}, file)
					heal = sim.network.cutSite(2)
				})
				sim.runFor(5 * time.Second)
				changer.requireWalk(owned)
				heal()
				sim.waitForSettlement()
			})
		})
	}
}

func TestSecondChangeOfAncestorInOneWayCutKeepsThePath(t *testing.T) {
	for _, change := range ancestorChanges[:3] {
		t.Run(change.name, func(t *testing.T) {
			runScenario(t, func(sim *simulation) {
				sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
				changer, walker := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
				show, sequence, shot, other := changer.createAncestors()
				sim.waitForSettlement()
				var heal func()
				changer.runTask(func() {
					for _, directory := range []uint64{fragment.RootID, show, sequence} {
						changer.expectSuccess("chmod", changer.setAttributes(directory, &pb.SetAttributes{Mode: new(uint32(0o777))}))
					}
					heal = cutOutboundLinks(walker.site)
					if reply := change.apply(changer, show, sequence, other); reply.Code != pb.Code_CODE_UNREACHABLE {
						sim.reportViolation("the change returned %v, expected CODE_UNREACHABLE", reply)
					}
				})
				sim.runFor(5 * time.Second)
				walker.requireWalk(shot)
				heal()
				sim.waitForSettlement()
			})
		})
	}
}

func TestStatAfterHealIsNotAnsweredFromPin(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		const oneWayDelay = 150 * time.Millisecond
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: oneWayDelay})
		owner, walker := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		show, _, shot, other := owner.createAncestors()
		sim.waitForSettlement()
		heal := sim.network.cutSite(2)
		owner.runTask(func() { owner.createFragment(subject{show, "b"}, syscall.S_IFDIR) })
		sim.runFor(5 * time.Second)
		walker.requireWalk(shot)
		heal()
		for isHealed := false; !isHealed; {
			walker.runTask(func() {
				_, failure := walker.readFragment(other, query{isExact: true})
				isHealed = failure == nil
			})
			sim.runFor(time.Millisecond)
		}
		walker.checkDuration("a walk to the site's own directory", oneWayDelay, func() { walker.walkPath(shot) })
		walker.runTask(func() {
			if current, _ := walker.readFragment(show, query{}); current.inode.GetSubdirectoryCount() != 2 {
				sim.reportViolation("the directory is %v after the heal, expected 2 subdirectories", current.inode)
			}
		})
	})
}
