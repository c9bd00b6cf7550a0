package protosim

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// finishWalk is readFragment after a grant with is_path_only. It verifies a guessed entry as package volume does.
func (mount *mount) finishWalk(result view, asked query, startTick uint64) (_ view, failure *pb.Reply) {
	directory := result.inode.Id
	if !asked.isWalk {
		mount.sim.reportViolation("the read %+v of %s got only its path", asked, fragment.Format(directory))
	}
	mount.sim.counts["read by a path lease"]++
	if result.child != 0 {
		child, _ := mount.readFragment(result.child, query{isWalk: fragment.IsDirectory(result.child), isLocalOnly: true})
		if !slices.ContainsFunc(child.inode.GetLinks(), func(link *pb.ParentLink) bool {
			return link.Directory == directory && string(link.Name) == asked.name
		}) {
			mount.sim.counts["unproven guess of an entry"]++
			asked.isWalk = false
			return mount.readFragment(directory, asked)
		}
	}
	mount.sim.model.checkView(mount, directory, startTick, asked, result)
	return result, nil
}

// changingDirectory is at site 1 and has the file "a". Site 2 has leases on its path and on the missing name "b".
type changingDirectory struct {
	sim            *simulation
	id             uint64
	writer, reader *mount
	changeCount    int
}

func (sim *simulation) startChangingDirectory() *changingDirectory {
	sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
	directory := &changingDirectory{sim: sim, writer: sim.startMount(1, largeCacheBytes), reader: sim.startMount(2, largeCacheBytes)}
	directory.id, _ = directory.writer.createPopulated("library")
	directory.reader.session.AddUsage(fragment.GetShard(directory.id), &pb.Usage{Directory: directory.id, OwnerSite: 1, PassiveUses: 1})
	sim.runFor(time.Second)
	for range 2 {
		directory.walkNames()
		directory.addName()
	}
	directory.reader.runTask(func() { directory.reader.readFragment(directory.id, query{name: "b", isWalk: true}) })
	directory.addName()
	return directory
}

func (directory *changingDirectory) addName() {
	directory.changeCount++
	directory.writer.runTask(func() {
		directory.writer.createFragment(subject{directory.id, fmt.Sprint("v", directory.changeCount)}, syscall.S_IFREG)
	})
}

// walkNames checks the permissions, "a" and "b" at site 2, and returns the time that this took.
func (directory *changingDirectory) walkNames() time.Duration {
	return directory.measureTask(directory.reader, func() {
		for _, name := range []string{"", "a", "b"} {
			if result, _ := directory.reader.readFragment(directory.id, query{name: name, isWalk: true}); result.child != 0 {
				directory.reader.readFragment(result.child, query{})
			}
		}
	})
}

func (directory *changingDirectory) measureTask(runner *mount, function func()) time.Duration {
	startTime := directory.sim.loop.GetElapsedTime()
	runner.runTask(function)
	return directory.sim.loop.GetElapsedTime() - startTime
}

func TestChangeOfOneNameDelaysNoWalkOfOthers(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory := sim.startChangingDirectory()
		for range 10 {
			startTime := sim.loop.GetElapsedTime()
			directory.addName()
			directory.walkNames()
			if duration := sim.loop.GetElapsedTime() - startTime; duration > longOneWayDelay {
				sim.reportViolation("a create and a remote walk took %v, expected at most %v", duration, longOneWayDelay)
			}
			sim.runFor(500 * time.Millisecond)
		}
	})
}

func TestWalksRegainTheLeaseOfAQuietDirectory(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory := sim.startChangingDirectory()
		for range 10 {
			directory.walkNames()
			sim.runFor(500 * time.Millisecond)
		}
		if _, isCached := directory.reader.readCached(directory.id, query{}); !isCached {
			sim.reportViolation("the reader has no lease on %s, 5 s after its last change", fragment.Format(directory.id))
		}
	})
}

func TestPathLeasesEndBeforeWhatTheyCoverChanges(t *testing.T) {
	changeMode := func(directory *changingDirectory) {
		directory.writer.setAttributes(directory.id, &pb.SetAttributes{Mode: new(uint32(0o700))})
	}
	for name, change := range map[string]func(*changingDirectory){
		"mode":   changeMode,
		"create": func(d *changingDirectory) { d.writer.createFragment(subject{d.id, "b"}, syscall.S_IFREG) },
		"rename": func(d *changingDirectory) { d.writer.renameEntry(subject{d.id, "a"}, subject{d.id, "b"}, false) },
		"remove": func(d *changingDirectory) { d.writer.removeEntry(subject{d.id, "a"}) },
		"buffered creates": func(d *changingDirectory) {
			d.writer.startTask(func() { d.writer.createBuffered(d.id) })
			for d.sim.model.getCurrent(d.id).entries["b"] == 0 {
				d.writer.scheduler.Sleep(time.Millisecond)
			}
		},
		"mode after two moves": func(d *changingDirectory) {
			d.writer.moveFragments(2, d.id)
			changeMode(d)
			d.writer.moveFragments(1, d.id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(sim *simulation) {
				directory := sim.startChangingDirectory()
				directory.writer.runTask(func() { change(directory) })
				// A reader that has had no lease gets its answers from the site.
				directory.reader = sim.startMount(2, largeCacheBytes)
				directory.walkNames()
			})
		})
	}
}

func TestRemoteCreateReleasesTheLeaseOnItsName(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory := sim.startChangingDirectory()
		duration := directory.measureTask(directory.reader, func() { directory.reader.createFragment(subject{directory.id, "b"}, syscall.S_IFREG) })
		if directory.walkNames(); duration > 3*longOneWayDelay {
			sim.reportViolation("the create took %v, expected at most %v", duration, 3*longOneWayDelay)
		}
	})
}

func TestLookupDuringABurstOfChangesCostsThemNoRecall(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory := sim.startChangingDirectory()
		directory.reader.runTask(func() { directory.reader.readFragment(directory.id, query{name: "c", isWalk: true}) })
		duration := directory.measureTask(directory.writer, func() { directory.writer.createFragment(subject{directory.id, "d"}, syscall.S_IFREG) })
		if duration > longOneWayDelay {
			sim.reportViolation("the create took %v, expected at most %v", duration, longOneWayDelay)
		}
	})
}

func TestRepeatedListingBringsTheNewFiles(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory := sim.startChangingDirectory()
		reader := directory.reader
		duration := directory.measureTask(reader, func() {
			reply := reader.callShard(&pb.Message{Fragment: directory.id, Body: &pb.Message_Read{Read: &pb.Read{List: true, BringsAttributes: true}}})
			for _, entry := range reply.Grants[0].Entries {
				if child := reader.callShard(&pb.Message{Fragment: entry.Child, Body: &pb.Message_Read{Read: new(pb.Read)}}); child.Code != pb.Code_CODE_OK {
					sim.reportViolation("the read of %q failed: %v", entry.Name, child)
				}
			}
		})
		if duration > 3*longOneWayDelay {
			sim.reportViolation("the listing and the attributes of its files took %v, expected at most %v", duration, 3*longOneWayDelay)
		}
	})
}

func TestWalkFindsABufferedCreateOfALeasedMissingName(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory := sim.startChangingDirectory()
		writer, reader := directory.writer, directory.reader
		writer.runTask(func() {
			leased, _ := writer.acquireWriteLease(directory.id, false)
			defer writer.forgetWriteLease(directory.id)
			granted := leased.inode.Writer
			reader.startTask(func() {
				if result, _ := reader.readFragment(directory.id, query{name: "b", isWalk: true}); result.child == 0 {
					sim.reportViolation("stale or wrong read: the walk lacks the acknowledged create")
				}
			})
			writer.sendBufferedCreate(subject{directory.id, "b"}, fragment.NewID(granted.HomeSite, 0, granted.FirstSequence, false), granted.Fence)
			writer.commitBuffer(&buffer{file: directory.id, fence: granted.Fence}, true)
		})
		sim.waitForIdleMounts()
	})
}
