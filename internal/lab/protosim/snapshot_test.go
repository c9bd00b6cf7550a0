package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// busyTree is /tree with one directory and file of each of three sites, in several shards.
type busyTree struct {
	sim                *simulation
	mounts             []*mount
	root               uint64
	directories, files []uint64
}

func newBusyTree(sim *simulation) *busyTree {
	sim.startCluster(topology{siteCount: 3, shardCount: 3, oneWayDelay: 20 * time.Millisecond})
	tree := &busyTree{sim: sim}
	for index, site := range sim.sites {
		creator := sim.startMount(site.number, largeCacheBytes)
		tree.mounts = append(tree.mounts, creator)
		creator.runTask(func() {
			if index == 0 {
				tree.root = creator.createFragment(subject{fragment.RootID, "tree"}, syscall.S_IFDIR)
			}
			directory := creator.createFragment(subject{tree.root, workloadNames[index]}, syscall.S_IFDIR)
			tree.directories, tree.files = append(tree.directories, directory), append(tree.files, creator.createFragment(subject{directory, "a"}, syscall.S_IFREG))
		})
	}
	sim.waitForSettlement()
	return tree
}

// takeSnapshot reports a violation unless the snapshot is published. The model checks its content.
func (tree *busyTree) takeSnapshot(sealer *mount, name string) {
	sealer.runTask(func() {
		if root := sealer.sealTree(tree.root, subject{fragment.RootID, name}, 0); tree.sim.model.sealed[root] == nil {
			tree.sim.reportViolation("the snapshot %q has failed", name)
		}
	})
}

// Each site keeps saving its file, and one of them renames another file between two sites. With an odd seed, a node crashes too.
func TestSnapshotOfBusyTreeIsOneInstant(t *testing.T) {
	const maxSaveTime = time.Second
	runInParallel(t, 40, func(seed uint64) error {
		_, err := runSimulation(seed+1, nil, func(sim *simulation) {
			tree, hasFault, isRunning := newBusyTree(sim), seed%2 == 1, true
			for index, writer := range tree.mounts {
				writer.startTask(func() {
					for isRunning {
						startTime := sim.loop.GetElapsedTime()
						// The second writer's truncation frees the extent that a snapshot may have read.
						reply := writer.writeFile(tree.files[index], index == 1, func(pending *buffer) *pb.Reply {
							writer.addWrite(pending, write{}, index == 0)
							return nil
						})
						if delay := sim.loop.GetElapsedTime() - startTime; reply.Code != pb.Code_CODE_OK || delay > maxSaveTime && !hasFault {
							sim.reportViolation("a save beside a snapshot ended with %v after %v", reply, delay)
						}
						writer.scheduler.Sleep(10 * time.Millisecond)
					}
				})
			}
			renamer := tree.mounts[1]
			renamer.startTask(func() {
				renamer.createFragment(subject{tree.directories[0], "b"}, syscall.S_IFREG)
				for turn := 0; isRunning; turn++ {
					renamer.renameEntry(subject{tree.directories[turn%3], "b"}, subject{tree.directories[(turn+1)%3], "b"}, false)
				}
			})
			restart := func() {}
			if hasFault {
				renamer.startTask(func() {
					renamer.scheduler.Sleep(time.Duration(seed) * 15 * time.Millisecond)
					sim.loop.Schedule(0, func() { restart = crashNode(drawElement(sim, drawElement(sim, sim.sites).nodes)) })
				})
			}
			for index, sealer := range tree.mounts {
				tree.takeSnapshot(sealer, workloadNames[index])
			}
			isRunning = false
			sim.runFor(time.Second)
			restart()
			sim.extents.runSweeps()
			sim.checkRecovery()
		})
		if err != nil {
			return fmt.Errorf("seed %d: %w", seed+1, err)
		}
		return nil
	})
}

// The rename's target has its decision before its source does, so a snapshot could find the file at both.
func TestSnapshotBesideRenameHasTheFileOnce(t *testing.T) {
	runInParallel(t, 120, func(index uint64) error {
		_, err := runSimulation(1, nil, func(sim *simulation) {
			tree := newBusyTree(sim)
			renamer := tree.mounts[1]
			sim.network.isDropped = func(message *pb.Message) bool { return message.GetResolve() != nil } // The participant asks later.
			renamer.startTask(func() {
				renamer.scheduler.Sleep(time.Duration(index/3) * 5 * time.Millisecond)
				renamer.renameEntry(subject{tree.directories[0], "a"}, subject{tree.directories[1], "b"}, false)
			})
			tree.takeSnapshot(tree.mounts[index%3], "a")
			sim.network.isDropped = nil
			sim.extents.runSweeps()
			sim.checkRecovery()
		})
		return err
	})
}
