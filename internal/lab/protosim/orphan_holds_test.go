package protosim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func getMountCertificate(mount uint64) *pb.MountCertificate {
	return &pb.MountCertificate{Name: fmt.Sprint(mount)}
}

func (sim *simulation) isEvicted(certificate *pb.MountCertificate) bool {
	return !sim.defersEvictions && !slices.ContainsFunc(sim.mounts, func(live *mount) bool { return fmt.Sprint(live.id) == certificate.Name })
}

// getOpenFile returns the Mutation.open_file for the removal of entry.
func (mount *mount) getOpenFile(entry *pb.Entry) uint64 {
	if mount.isOpen[entry.Child] {
		return entry.Child
	}
	return 0
}

// createHeldOrphans returns open orphans in directory of each kind that user holds, the last of them at once.
func (sim *simulation) createHeldOrphans(user, other *mount, directory uint64) (orphans []uint64) {
	openFile := func(creator *mount, name subject) {
		var file uint64
		creator.runTask(func() { file = creator.createFragment(name, syscall.S_IFREG) })
		creator.runTask(func() { creator.moveFragments(drawElement(sim, sim.sites).number, file) })
		user.runTask(func() { user.readFragment(file, query{}) })
		user.isOpen[file], orphans = true, append(orphans, file)
	}
	reported, unlinked, replaced := subject{directory, "reported"}, subject{directory, "unlinked"}, subject{directory, "replaced"}
	openFile(other, reported)
	other.runTask(func() { other.removeEntry(reported) })
	sim.runFor(fragment.OrphanTimeout + 15*time.Second)
	openFile(user, unlinked)
	openFile(other, subject{fragment.RootID, "elsewhere"}) // Its shard may differ from that of directory.
	user.runTask(func() {
		user.renameEntry(subject{fragment.RootID, "elsewhere"}, replaced, false)
		user.createFragment(subject{directory, "new"}, syscall.S_IFREG)
		user.renameEntry(subject{directory, "new"}, replaced, false)
		user.removeEntry(unlinked)
		create := &pb.Create{Directory: directory, Mode: syscall.S_IFREG | 0o600, IsUnnamed: true}
		unnamed := user.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Create{Create: create}}).Created
		user.isOpen[unnamed], orphans = true, append(orphans, unnamed)
	})
	return orphans
}

// A held orphan outlasts the silence of its mount and the changes of leader in it, and is deleted after each kind of release.
func TestRandomSilentMountsKeepHeldOrphans(t *testing.T) {
	releases := []func(user *mount){
		func(user *mount) {
			user.isIsolated = false
			clear(user.isOpen)
		},
		func(user *mount) {
			user.crashProcess()
			user.reportExit()
		},
		func(user *mount) {
			user.crashProcess()
			user.sim.defersEvictions = false
		},
		func(user *mount) {
			user.crashProcess()
			user.sendHeartbeats(&pb.Heartbeat{Close: true})
		},
		func(user *mount) { advanceWallClocks(user.site, time.Hour) },
	}
	runInParallel(t, uint64(2*len(releases)), func(index uint64) error {
		_, err := runSimulation(*firstSeed+index, getTraceOutput(), func(sim *simulation) {
			sim.startCluster(topology{siteCount: 2, shardCount: 2, oneWayDelay: 20 * time.Millisecond})
			user, other := sim.startMount(1, largeCacheBytes), sim.startMount(drawElement(sim, sim.sites).number, largeCacheBytes)
			directory, unheld := other.createPopulated("shot")
			orphans := sim.createHeldOrphans(user, other, directory)
			user.isIsolated, sim.defersEvictions = true, true
			other.runTask(func() { other.removeEntry(subject{directory, "a"}) })
			for range 3 {
				crashSite(user.site)()
				sim.runFor(fragment.MountTimeout + time.Minute)
			}
			advanceWallClocks(user.site, 23*time.Hour)
			sim.runFor(time.Minute)
			if sim.findOwner(unheld) != 0 {
				sim.reportViolation("the silent mount keeps %s, which it does not hold", fragment.Format(unheld))
			}
			for position, id := range orphans {
				if sim.findOwner(id) == 0 {
					sim.reportViolation("held orphan %d, %s, was deleted during the silence of its mount", position, fragment.Format(id))
				}
			}
			releases[int(index)%len(releases)](user)
			sim.waitForNoError(time.Minute, func() error {
				for _, id := range orphans {
					if group := user.site.getGroup(id); sim.findOwner(id) != 0 || len(group.view.ListOrphanHolds(0, math.MaxUint64))+len(group.view.ListSilentMounts()) > 0 {
						return fmt.Errorf("the released orphan %s, or a hold in its shard, remains", fragment.Format(id))
					}
				}
				return nil
			})
		})
		if err != nil {
			return fmt.Errorf("index %d: %w", index, err)
		}
		return nil
	})
}

func TestHoldOnNamedFileIsRemoved(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		for _, user := range started.mounts[:2] { // Only the first is at the file's site.
			name := subject{started.source, fmt.Sprint("link-", user.id)}
			user.isOpen[started.sourceFile] = true
			user.runTask(func() {
				user.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Link{Link: &pb.Link{Directory: name.id, Entry: makeEntry(name.name, started.sourceFile)}}})
				user.removeEntry(name)
			})
			countHolds := func() int { return len(user.site.groups[0].view.ListOrphanHolds(0, math.MaxUint64)) }
			sim.waitUntil("the hold is stored", time.Second, func() bool { return countHolds() == 1 })
			sim.waitUntil("the hold is removed", time.Minute, func() bool { return countHolds() == 0 })
		}
	})
}

func advanceWallClocks(site *site, duration time.Duration) {
	for _, node := range site.nodes {
		node.wallOffset += duration
	}
}

func (mount *mount) ListOpenFiles() []uint64 { return slices.Sorted(maps.Keys(mount.isOpen)) }
