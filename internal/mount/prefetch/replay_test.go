package prefetch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestReplayRecoversFromTheLossOfAllLeases(t *testing.T) {
	t.Parallel()
	fs, assets := buildLibrary(300), rand.New(rand.NewPCG(2, 0)).Perm(300)
	first := newModel(fs)
	first.loadScene(1, "show/shots/a/scene", assets)
	first.runFor(2 * recordingPause)

	second, hasLostLeases := newModel(fs), false
	second.startTransfer(pb.Class_CLASS_CONTROL, 0, func() {
		clear(second.hasData)
		hasLostLeases = true
	}).readyAt = second.now.Add(2 * time.Second)
	delay, _ := second.loadScene(1, "show/shots/a/scene", assets)
	if !hasLostLeases {
		t.Fatal("the load ended before the leases were lost")
	}
	requireAtMost(t, "the delay of the handover", delay, 20*roundTrip)
}

func TestGuessesRecoverFromTheLossOfAllLeases(t *testing.T) {
	t.Parallel()
	sim := newModel(buildLibrary(300))
	sim.startTransfer(pb.Class_CLASS_CONTROL, 0, func() { clear(sim.hasData) }).readyAt = sim.now.Add(4 * time.Second)
	delay, _ := sim.loadScene(1, "show/shots/a/scene", rand.New(rand.NewPCG(2, 0)).Perm(300))
	requireAtMost(t, "the delay of the unseen scene", delay, 15*time.Second)
}

func TestGuessesRecoverFromTheLossOfOneNodesLeasesWhileRequestsAreInFlight(t *testing.T) {
	t.Parallel()
	for _, lossTime := range []time.Duration{2 * time.Second, 5 * time.Second} {
		sim := newModel(buildLibrary(1000))
		sim.plan.inFlightCount++ // A request that a busy node has queued.
		sim.startTransfer(pb.Class_CLASS_CONTROL, 0, func() {
			maps.DeleteFunc(sim.hasData, func(id uint64, _ bool) bool { return fragment.GetShard(id)%3 == 0 })
		}).readyAt = sim.now.Add(lossTime)
		delay, _ := sim.loadScene(1, "show/shots/a/scene", rand.New(rand.NewPCG(2, 0)).Perm(1000)[:300])
		requireAtMost(t, "the delay of the unseen scene", delay, 10*time.Second)
	}
}

// buildTileReads returns a tree with a scene and textures, and a load that reads 4 KiB at offset in each.
func buildTileReads(fs *fileSystem, offset uint64) []operation {
	operations := []operation{{"shot/scene", wholeFile, 2 * roundTrip}}
	for index := range 200 {
		operations = append(operations, operation{fmt.Sprintf("library/%d/texture", index), []Range{{offset, offset + 4096}}, tick})
	}
	for _, next := range operations {
		if fs.ids[next.path] == 0 {
			fs.addFile(next.path, 1<<20)
		}
	}
	return operations
}

// recordTileReads returns a cold mount of a tree that has the set of buildTileReads at offset 0.
func recordTileReads() *model {
	first := newModel(newFileSystem())
	first.runProcess(1, 1, buildTileReads(first.fileSystem, 0))
	first.runFor(2 * recordingPause)
	return newModel(first.fileSystem)
}

func TestReplayRequestsPagesTogetherWithTheirFiles(t *testing.T) {
	t.Parallel()
	sim := recordTileReads()
	stored := sim.sets[sim.ids["shot"]][0]
	set, err := workingset.Decode(stored.Content)
	if err != nil {
		t.Fatal(err)
	}
	sim.plan.now = sim.now
	sim.plan.startReplay(setKey{sim.ids["shot"], "scene"}, set)
	sim.isChanged = true
	sim.runFor(roundTrip + roundTrip*9/10)
	for index := range 200 {
		id := sim.ids[fmt.Sprintf("library/%d/texture", index)]
		if first := sim.blocks[blockID{id, 0}]; first == nil || !first.hasEnded || !sim.hasData[id] {
			t.Fatalf("texture %d has not arrived within two round trips", index)
		}
	}
}

func TestReplayFetchesWholeBlocksAfterStallsBesideItsPages(t *testing.T) {
	t.Parallel()
	for offset, expectedExact := range map[uint64]bool{0: true, 128 << 10: false} {
		sim := recordTileReads()
		sim.runProcess(1, 8, buildTileReads(sim.fileSystem, offset))
		if len(sim.plan.replays) == 0 || sim.plan.replays[0].isExact() != expectedExact {
			t.Errorf("after reads at offset %d, expected a replay whose isExact is %t", offset, expectedExact)
		}
	}
}

func TestSetIsStoredUnderAProgramThatIsStartedThroughASymbolicLink(t *testing.T) {
	t.Parallel()
	fs := newFileSystem()
	fs.inodes[fs.addFile("software/bin/link", 7)].Mode = syscall.S_IFLNK
	fs.addFile("software/bin/program", 1000)
	operations := []operation{{"software/bin/link", wholeFile, tick}, {"software/bin/program", wholeFile, tick}}
	for index := range 2 * minRecordedCount {
		operations = append(operations, operation{fmt.Sprint("software/lib/module", index), wholeFile, tick})
		fs.addFile(operations[len(operations)-1].path, 1000)
	}
	sim := newModel(fs)
	sim.runProcess(1, 1, operations)
	sim.runFor(2 * recordingPause)
	if sets := fs.sets[fs.ids["software/bin"]]; len(sets) != 1 || string(sets[0].Name) != "program" {
		t.Errorf("the program's directory has the sets %v, expected one", sets)
	}
}

func TestListingRecordsItsFiles(t *testing.T) {
	t.Parallel()
	sim := newModel(buildLibrary(1))
	sim.runProcess(1, 1, []operation{{"show/shots/a/scene", wholeFile, tick}})
	directory := sim.ids[getAssetPath(0)+"/v0"]
	sim.hasData[directory] = true
	sim.plan.observeAccess(&Access{Kind: KindListing, Thread: 100, Directory: directory, Inode: sim.inodes[directory], time: sim.now})
	for _, entry := range sim.entries[directory] {
		if sim.plan.recordings[0].members[entry.Child] == nil {
			t.Errorf("the recording lacks the listed file %q", entry.Name)
		}
	}
}
