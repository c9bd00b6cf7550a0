package protosim

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxDescriptionLength bounds the trees that are sealed, since snapshots of snapshots double in size.
const maxDescriptionLength = 1500

// treeCluster is the sealedtree.Cluster of one call, which publishes a tree with the content of source.
type treeCluster struct {
	*mount
	source uint64
	// snapshotTick is the start of the call if that takes a snapshot.
	snapshotTick uint64
}

func (cluster treeCluster) Sleep(duration time.Duration) error {
	cluster.sim.counts["snapshot after an ended pause"]++
	cluster.scheduler.Sleep(duration)
	return nil
}

func (cluster treeCluster) GetSite() uint32               { return cluster.site.number }
func (cluster treeCluster) ReportProgress(uint64, uint64) {}

func (treeCluster) IsFormatActive(version format.Version) bool { return version <= format.Latest }

func (cluster treeCluster) ListSites() (sites []uint32) {
	for _, site := range slices.Concat(cluster.sim.sites, cluster.sim.lostSites) {
		if !site.isRemoved {
			sites = append(sites, site.number)
		}
	}
	return slices.Sorted(slices.Values(sites))
}

// The model's files are too small for packs.
func (cluster treeCluster) NewExtent() *pb.Extent                   { panic("unexpected pack") }
func (cluster treeCluster) PutExtent(*pb.ExtentClaim, []byte) error { panic("unexpected pack") }
func (cluster treeCluster) ReadSlice(*pb.Slice) ([]byte, error)     { panic("unexpected pack") }

func convertReply(reply *pb.Reply) (*pb.Reply, error) {
	if reply.Code == pb.Code_CODE_OK {
		return reply, nil
	}
	return nil, map[pb.Code]syscall.Errno{
		pb.Code_CODE_ERRNO: syscall.Errno(reply.Errno), pb.Code_CODE_UNREACHABLE: syscall.EHOSTUNREACH,
		pb.Code_CODE_GONE: syscall.ESTALE, pb.Code_CODE_CONFLICT: syscall.ESTALE, pb.Code_CODE_FENCED: syscall.EIO,
	}[reply.Code]
}

// Call and Mutate do nothing in the deferred calls that a crash unwinds.
func (cluster treeCluster) Call(message *pb.Message) (*pb.Reply, error) {
	if cluster.isCrashed {
		return nil, syscall.ENOTCONN
	}
	return convertReply(cluster.callShard(message))
}

func (cluster treeCluster) Mutate(mutation *pb.Mutation) (*pb.Reply, error) {
	if cluster.isCrashed {
		return nil, syscall.ENOTCONN
	}
	return convertReply(cluster.sendMutation(&mutationRecord{mutation: mutation, treeSource: cluster.source, snapshotTick: cluster.snapshotTick}))
}

func (cluster treeCluster) HoldDraft(draft uint64) (release func()) {
	cluster.isOpen[draft], cluster.getWriteLease(draft).Fence = true, 1
	return func() {
		delete(cluster.isOpen, draft)
		cluster.forgetWriteLease(draft)
		_, _ = cluster.Mutate(makeUpdate(&pb.Operation{Fragment: draft, Kind: &pb.Operation_CommitWrite{CommitWrite: &pb.CommitWrite{Fence: 1, Release: true}}}))
	}
}

func (cluster treeCluster) LoadTree(root uint64) (*sealedtree.Tree, error) {
	result, failure := cluster.readFragment(root, query{})
	if failure != nil {
		_, err := convertReply(failure)
		return nil, err
	}
	return sealedtree.Load(result.inode, nil)
}

func (cluster treeCluster) RunAll(count, limit int, function func(index int) error) (err error) {
	nextIndex := 0
	if cluster.isCrashed {
		return syscall.ENOTCONN
	}
	cluster.scheduler.RunAll(min(count, limit), func(int) {
		for err == nil && nextIndex < count {
			nextIndex++
			if failure := function(nextIndex - 1); failure != nil {
				err = failure
			}
		}
	})
	return err
}

// checkTreeError checks the outcome of a seal or an unseal, which other calls may precede.
func (sim *simulation) checkTreeError(err error) {
	errno, _ := errors.AsType[syscall.Errno](err)
	sim.counts[fmt.Sprint("tree operation with errno ", int(errno))]++
	if sim.forbidsErrors && err != nil &&
		!slices.Contains([]syscall.Errno{syscall.EBUSY, syscall.EEXIST, syscall.ENOENT, syscall.ESTALE, syscall.EROFS, syscall.EINVAL}, errno) {
		sim.reportViolation("an operation on a sealed tree failed: %v", err)
	}
}

// sealTree takes a snapshot unless name is that of source.
func (mount *mount) sealTree(source uint64, name subject, copySites uint32) (root uint64) {
	defer mount.lockSubjects(name)()
	entry := mount.lookUpEntry(name)
	if entry == nil || entry.Child != 0 && (entry.Child != source || fragment.IsSealed(source)) {
		return 0
	}
	cluster := treeCluster{mount: mount, source: source}
	if entry.Child == 0 {
		cluster.snapshotTick = mount.sim.takeTick()
	}
	root, err := sealedtree.Seal(cluster, sealedtree.SealOptions{
		Source: source, Directory: name.id, Name: name.name, IsInPlace: entry.Child != 0, CopySites: copySites,
	})
	mount.sim.checkTreeError(err)
	return root
}

func unsealWithoutHolds(cluster sealedtree.Cluster, caller *pb.Credentials, directory uint64, name string, root uint64) error {
	_, err := sealedtree.Unseal(cluster, caller, directory, name, root, nil)
	return err
}

// unsealTree calls unsealWithoutHolds or sealedtree.Remove if name is a sealed root.
func (mount *mount) unsealTree(name subject, unseal func(sealedtree.Cluster, *pb.Credentials, uint64, string, uint64) error) {
	defer mount.lockSubjects(name)()
	if root := mount.lookUpEntry(name).GetChild(); fragment.IsSealed(root) {
		mount.sim.checkTreeError(unseal(treeCluster{mount: mount, source: root}, nil, name.id, name.name, root))
	}
}

func (load *workload) drawCopySites() (siteMask uint32) {
	for _, site := range load.sim.sites {
		if load.sim.drawChance(0.3) {
			siteMask |= 1 << site.number
		}
	}
	return siteMask
}

// drawReachable returns a directory with a path that matches accepts, or 0.
func (load *workload) drawReachable(matches func(uint64) bool) uint64 {
	model := load.sim.model
	ids := slices.DeleteFunc(load.listLinked(true), func(id uint64) bool { return !model.isReachable(id) || !matches(id) })
	if len(ids) == 0 {
		return 0
	}
	return drawElement(load.sim, ids)
}

func (load *workload) sealRandomTree(mount *mount) {
	model := load.sim.model
	source := load.drawReachable(func(id uint64) bool { return len(model.describeTree(id)) < maxDescriptionLength })
	if source == 0 {
		return
	}
	name := subject{load.drawReachable(func(id uint64) bool { return !fragment.IsSealed(id) }), drawElement(load.sim, workloadNames)}
	if source != fragment.RootID && load.sim.drawChance(0.4) {
		name = model.getCurrent(source).links[0]
	}
	mount.sealTree(source, name, load.drawCopySites())
}

func (load *workload) changeRandomSeal(mount *mount) {
	sim, root := load.sim, load.drawReachable(fragment.IsSealed)
	switch {
	case root == 0:
	case sim.drawChance(0.2):
		sim.checkTreeError(sealedtree.AddCopies(treeCluster{mount: mount, source: root}, nil, root, load.drawCopySites()))
	case sim.drawChance(0.3) || len(sim.model.ids) > 100:
		mount.unsealTree(sim.model.getCurrent(root).links[0], sealedtree.Remove)
	default:
		mount.unsealTree(sim.model.getCurrent(root).links[0], unsealWithoutHolds)
	}
}

// addSealing returns base with a workload that also seals, copies and unseals.
func addSealing(base profile) profile {
	run := base.run
	base.run = func(sim *simulation, load *workload) {
		operations := []func(*mount){load.sealRandomTree, load.changeRandomSeal, load.writeRandomFile}
		load.operations = append(load.operations, slices.Repeat(operations, 1+sim.random.IntN(3))...)
		run(sim, load)
	}
	return base
}

func TestRandomSealing(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	runInParallel(t, (*seedCount+1)/2, func(index uint64) error {
		seed := *firstSeed + index
		sim, err := runProfile(seed, addSealing(getProfile(seed)))
		if err != nil {
			return fmt.Errorf("-seed %d (%s): %w", seed, getProfile(seed).name, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range sim.counts {
			counts[name] += count
		}
		return nil
	})
	t.Log(counts)
}

// Site 3 seals a directory of site 1 whose file site 2 owns, with a copy at site 2.
func TestFaultAtEachStepOfSeal(t *testing.T) {
	runAtEachStep(t, []uint32{1, 2, 3}, func(fixture *fixture) {
		sealer := fixture.mounts[2]
		sealer.runTask(func() { sealer.moveFragments(2, fixture.sourceFile) })
		sealer.startTask(func() { sealer.sealTree(fixture.source, subject{fragment.RootID, "source"}, 1<<2) })
	})
}

func TestCrashOfSealingMountDelaysWritersBriefly(t *testing.T) {
	runInParallel(t, 40, func(stepCount uint64) error {
		_, err := runSimulation(1, nil, func(sim *simulation) {
			started := newFixture(sim)
			writer, sealer := started.mounts[0], started.mounts[2]
			sealer.startTask(func() { sealer.sealTree(started.source, subject{started.target, "b"}, 1<<2) })
			sim.runUntilStep(int(stepCount)+1, time.Second)
			sealer.crashProcess()
			crashTime := sim.loop.GetElapsedTime()
			writer.runTask(func() {
				reply := writer.writeFile(started.sourceFile, true, func(*buffer) *pb.Reply { return nil })
				if delay := sim.loop.GetElapsedTime() - crashTime; reply.Code != pb.Code_CODE_OK || delay > 2*refusalLimit {
					sim.reportViolation("a write to the source ended with %v after %v", reply, delay)
				}
			})
			sim.extents.runSweeps()
			sim.checkRecovery()
		})
		return err
	})
}

func TestOwnerKeepsWritingWhenSealingSiteIsCutOff(t *testing.T) {
	runInParallel(t, 60, func(stepCount uint64) error {
		_, err := runSimulation(1, nil, func(sim *simulation) {
			started := newFixture(sim)
			writer, sealer := started.mounts[0], started.mounts[2]
			sealer.startTask(func() { sealer.sealTree(started.source, subject{started.target, "b"}, 0) })
			sim.runUntilStep(int(stepCount)+1, time.Second)
			heal := cutSite(sealer.site)
			writer.runTask(func() {
				if reply := writer.saveFile(started.sourceFile, true); reply.Code != pb.Code_CODE_OK {
					sim.reportViolation("the owner's write to the source ended with %v", reply)
				}
			})
			heal()
			sim.extents.runSweeps()
			sim.checkRecovery()
		})
		return err
	})
}

func TestCopyOutlivesItsSourceAndTheSiteThatSealedIt(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		owner, name := started.mounts[0], subject{started.source, "b"}
		sim.extents.runSweeps()
		var root uint64
		owner.runTask(func() {
			root = owner.sealTree(started.source, name, 1<<3)
			owner.removeEntry(subject{started.source, "a"})
		})
		sim.waitUntil("the copy is complete and the source deleted", time.Minute, func() bool {
			return sim.getSeal(root).GetCompleteSites() == 1<<3 && sim.findOwner(started.sourceFile) == 0
		})
		sim.runFor(10 * time.Second)
		restartOwner := crashSite(owner.site)
		crashSite(sim.getSite(3))()
		sim.runFor(5 * time.Minute)
		reader := sim.startMount(3, largeCacheBytes)
		reader.runTask(func() {
			if failure := reader.walkPath(root); failure != nil {
				sim.reportViolation("the path of the copy fails: %v", failure)
			}
			tree, err := treeCluster{mount: reader}.LoadTree(root)
			if sim.requireSuccess(err); sim.model.describeManifest(tree, root) != sim.model.describeTree(root) || len(sim.model.sealed[root].extents) == 0 {
				sim.reportViolation("the copy is %s, expected %s with an extent", sim.model.describeManifest(tree, root), sim.model.describeTree(root))
			}
		})
		restartOwner()
		sim.runFor(2 * refusalLimit)
		reader.runTask(func() { reader.unsealTree(name, sealedtree.Remove) })
		if sim.checkRecovery(); sim.findOwner(root) != 0 {
			sim.reportViolation("the removed tree still exists")
		}
	})
}

// The rename waits for the freeze, while the seal of the same mount reads the renamed root.
func TestSealOutlivesItsMountsRenameOfAnInnerSeal(t *testing.T) {
	runInParallel(t, 40, func(stepCount uint64) error {
		_, err := runSimulation(1, nil, func(sim *simulation) {
			started := newFixture(sim)
			sealer, inner := started.mounts[0], subject{started.source, "b"}
			sealer.runTask(func() { sealer.sealTree(started.target, inner, 0) })
			sealer.runTask(func() { _, _ = sealer.readFragment(sealer.lookUpEntry(inner).Child, query{}) })
			sealer.startTask(func() { sealer.sealTree(started.source, subject{started.target, "c"}, 0) })
			sim.runUntilStep(int(stepCount)+1, time.Second)
			sealer.runTask(func() { sealer.renameEntry(inner, subject{started.source, "d"}, false) })
			sim.extents.runSweeps()
			sim.checkRecovery()
		})
		return err
	})
}
