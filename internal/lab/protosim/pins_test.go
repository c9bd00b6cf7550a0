package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A release leaves a pin at the source. Each rename revokes it, and must not thereby keep it in use.
func TestRenamesDoNotKeepUnusedPin(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 10 * time.Millisecond})
		creator, renamer := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		var parent uint64
		creator.runTask(func() {
			parent = creator.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFDIR)
			creator.moveFragments(2, parent, creator.createFragment(subject{parent, "a"}, syscall.S_IFDIR))
		})
		from, to := subject{parent, "a"}, subject{parent, "b"}
		renameDirectory := func() {
			renamer.runTask(func() {
				if reply := renamer.renameEntry(from, to, false); reply.Code != pb.Code_CODE_OK {
					sim.reportViolation("rename of a directory that the site owns with all its content: %v", reply)
				}
			})
			from, to = to, from
		}
		for range 20 {
			renameDirectory()
			sim.runFor(100 * time.Millisecond)
		}
		heal := sim.network.cutSite(1)
		renameDirectory()
		heal()
		sim.checkRecovery()
	})
}

// startCutWithLeasedPins lets a mount of site 2 walk /a/a, of which its site owns only the last
// directory, while site 1 is cut off.
func (sim *simulation) startCutWithLeasedPins() (owner, walker *mount, parent, child uint64, heal func()) {
	sim.startCluster(topology{siteCount: 2, shardCount: 3, oneWayDelay: time.Millisecond})
	owner, walker = sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
	owner.runTask(func() {
		parent = owner.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFDIR)
		child = owner.createFragment(subject{parent, "a"}, syscall.S_IFDIR)
		owner.moveFragments(2, child)
	})
	sim.runFor(2 * time.Second)
	heal = sim.network.cutSite(1)
	sim.runFor(5 * time.Second)
	walker.requireWalk(child)
	return owner, walker, parent, child, heal
}

func (mount *mount) requireWalk(id uint64) {
	mount.runTask(func() {
		if failure := mount.walkPath(id); failure != nil {
			mount.sim.reportViolation("walk to %s: %v", fragment.Format(id), failure)
		}
	})
}

func TestWalksInCutNeedNoRequests(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		_, walker, _, child, heal := sim.startCutWithLeasedPins()
		walker.runTask(func() { walker.readFragment(child, query{}) })
		sim.runFor(10 * time.Second)
		requestCount := sim.counts["pinned read"]
		walker.requireWalk(child)
		if requestCount = sim.counts["pinned read"] - requestCount; requestCount != 0 {
			sim.reportViolation("a repeated walk sent %d requests for pinned directories, expected 0", requestCount)
		}
		heal()
		sim.runFor(time.Second)
		if _, isLeased := walker.session.PeekPinned(fragment.RootID, holder.Query{}); isLeased {
			sim.reportViolation("the pin of the root is still leased after the heal")
		}
		sim.checkRecovery()
	})
}

func TestPinLeaseEndsBeforePermissionsChange(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		owner, walker, parent, _, heal := sim.startCutWithLeasedPins()
		sim.network.isDropped = func(message *pb.Message) bool { return message.To.Mount == walker.id }
		heal()
		sim.runFor(500 * time.Millisecond)
		owner.runTask(func() {
			if reply := owner.setAttributes(parent, &pb.SetAttributes{Mode: new(uint32(0o700))}); reply.Code != pb.Code_CODE_OK {
				sim.reportViolation("chmod after the heal: %v", reply)
			}
		})
		walker.readCached(parent, query{}) // It checks the mode against the model.
		sim.network.isDropped = nil
		sim.checkRecovery()
	})
}

func TestLookupsOfRemoteNamesInCutShareSearches(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		const lookupCount = 500
		_, walker, parent, _, heal := sim.startCutWithLeasedPins()
		searchMessageCount, refusalCount := 0, 0
		sim.network.isDropped = func(message *pb.Message) bool {
			if message.GetFindChildren() != nil && message.To.Shard != message.From.Shard {
				searchMessageCount++
			}
			return false
		}
		for index := range lookupCount {
			walker.startTask(func() {
				if _, failure := walker.readFragment(parent, query{name: fmt.Sprint("remote", index)}); failure.GetCode() == pb.Code_CODE_UNREACHABLE {
					refusalCount++
				}
			})
			sim.runFor(time.Millisecond)
		}
		sim.runFor(time.Second)
		if refusalCount != lookupCount || searchMessageCount > lookupCount/10 {
			sim.reportViolation("%d lookups gave %d refusals and sent %d messages to other shards", lookupCount, refusalCount, searchMessageCount)
		}
		heal()
		sim.checkRecovery()
	})
}

func TestSilentShardOfReachableSiteIsNotAnsweredFromPins(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		_, walker, parent, _, heal := sim.startCutWithLeasedPins()
		heal()
		sim.runFor(5 * time.Second)
		previousCount := sim.counts["pinned read"]
		sim.network.isDropped = func(message *pb.Message) bool { return message.From.Site != message.To.Site }
		walker.startTask(func() { walker.readFragment(parent, query{isUncached: true}) })
		sim.runFor(2500 * time.Millisecond)
		sim.network.isDropped, sim.forbidsErrors = nil, true
		sim.waitForIdleMounts()
		if count := sim.counts["pinned read"] - previousCount; count != 0 {
			sim.reportViolation("%d reads were answered from a pin without a cut", count)
		}
	})
}

// Neither the restarted shard nor the mount's cache still has the inode that the mount returned.
func TestPinnedDirectoryKeepsTheNewestTimes(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		owner, _, parent, child, heal := sim.startCutWithLeasedPins()
		heal()
		sim.runFor(5 * time.Second)
		owner.runTask(func() { owner.createFragment(subject{parent, "b"}, syscall.S_IFDIR) })
		walker := sim.startMount(2, largeCacheBytes)
		var before, during view
		walker.runTask(func() { before, _ = walker.readFragment(parent, query{}) })
		walker.session.Forget(parent)
		heal = sim.network.cutSite(1)
		crashSite(walker.site)()
		sim.runFor(6 * time.Second)
		walker.requireWalk(child)
		walker.runTask(func() { during, _ = walker.readFragment(parent, query{}) })
		if during.inode.GetMtimeNs() != before.inode.MtimeNs || during.inode.GetSubdirectoryCount() != 2 {
			sim.reportViolation("the cut changed the directory from %v to %v", before.inode, during.inode)
		}
		heal()
		sim.checkRecovery()
	})
}

// checkVersion checks that a read did not return older times than the reads of mount that preceded it,
// the newest of which had minVersion. inode may be nil.
func (mount *mount) checkVersion(inode *pb.Inode, minVersion uint64) {
	if inode == nil {
		return
	}
	if inode.Version < minVersion {
		mount.sim.reportViolation("times went back: mount %d read version %d of %s after version %d", mount.id, inode.Version, fragment.Format(inode.Id), minVersion)
	}
	mount.returnedVersions[inode.Id] = max(mount.returnedVersions[inode.Id], inode.Version)
}
