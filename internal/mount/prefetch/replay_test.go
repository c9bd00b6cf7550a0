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

// startWholeFileReplay starts the replay of a set that has all pages of fileCount files of 1 MiB, and returns their inodes.
func (sim *model) startWholeFileReplay(fileCount int) (files []*pb.Inode) {
	set := new(workingset.Set)
	for index := range fileCount {
		file := sim.inodes[sim.addFile(fmt.Sprint("shot/", index), 1<<20)]
		member := set.AddMember(workingset.Member{ID: file.Id, Parent: sim.ids["shot"], Name: fmt.Sprint(index), Slices: file.Slices})
		for unitIndex, pages := range workingset.IterateUnits(0, int(file.Size)) {
			set.AddPages(member, unitIndex, pages)
		}
		files = append(files, file)
	}
	sim.plan.now, sim.isChanged = sim.now, true
	sim.plan.getAccount(ownerSite)
	sim.plan.startReplay(setKey{sim.ids["shot"], "0"}, set)
	return files
}

func TestReplayRequestsItsFirstFilesBeforeTheOthers(t *testing.T) {
	t.Parallel()
	sim := newModel(newFileSystem())
	sim.startWholeFileReplay(100)
	sim.runFor(5 * tick)
	requireAtMost(t, "the bytes of the first round", sim.wanBytes, 6<<20)
	if sim.runFor(roundTrip / 2); sim.wanBytes < int(linkRate*roundTrip.Seconds())*9/10 {
		t.Errorf("only %d bytes were requested in half a round trip without any event", sim.wanBytes)
	}
}

func TestMissDuringThePlannersRoundRewindsNothing(t *testing.T) {
	t.Parallel()
	for delay, expectedCount := range map[time.Duration]int{tick: 0, roundTrip: 1} {
		sim := newModel(newFileSystem())
		file := sim.startWholeFileReplay(1)[0]
		sim.hasData[file.Id] = true
		sim.plan.planRequests(sim.now)
		sim.plan.observeAccess(&Access{Kind: KindLookup, Inode: file, Site: ownerSite, MissedSite: ownerSite, MissedAt: sim.now.Add(delay), time: sim.now.Add(delay + tick)})
		if count := sim.plan.replays[0].rewindCount; count != expectedCount {
			t.Errorf("a miss %v after the round that found the file caused %d rewinds, expected %d", delay, count, expectedCount)
		}
	}
}

func TestWholeBlocksOfScatteredPagesAreBounded(t *testing.T) {
	t.Parallel()
	set := new(workingset.Set)
	member := set.AddMember(workingset.Member{ID: 1})
	for offset := uint64(0); offset < 200<<20; offset += 64 << 10 {
		for unitIndex, pages := range workingset.IterateUnits(offset, 1) {
			set.AddPages(member, unitIndex, pages)
		}
	}
	if index := getFirstExactIndex(set); index < 16 || index > 20 {
		t.Errorf("%d accesses with 960 KiB of unread pages each get whole blocks, expected 16 to 20", index)
	}
}

func TestWindowOfASequentialReaderIsRequestedInOrder(t *testing.T) {
	t.Parallel()
	sim := newModel(newFileSystem())
	file := sim.inodes[sim.addFile("movie", 1<<30)]
	for offset := uint64(0); offset < 2*maxSegmentCount<<20; offset += 1 << 20 {
		sim.plan.observeAccess(&Access{Kind: KindRead, Inode: file, Site: ownerSite, MissedSite: ownerSite, ReadAhead: Range{offset, offset + 1<<20}, time: sim.now})
	}
	var end uint64
	for _, next := range sim.plan.planRequests(sim.now) {
		if next.file != nil && next.ranges[0].Start == end {
			end = next.ranges[0].End
		}
	}
	if end < uint64(linkRate*roundTrip.Seconds()) {
		t.Errorf("the requests cover only the first %d bytes of the window without a gap", end)
	}
}

func TestLostMemberOfTheOwnSiteRewindsNothing(t *testing.T) {
	t.Parallel()
	sim := newModel(newFileSystem())
	file := sim.startWholeFileReplay(1)[0]
	sim.hasData[file.Id] = true
	sim.plan.planRequests(sim.now)
	sim.plan.observeAccess(&Access{Kind: KindLookup, Inode: file, Site: ownSite, MissedSite: ownSite, MissedAt: sim.now.Add(roundTrip), time: sim.now.Add(roundTrip + tick)})
	if count := sim.plan.replays[0].rewindCount; count != 0 {
		t.Errorf("the miss caused %d rewinds, expected 0", count)
	}
}

func TestReplayOutlastsTheDelayOfItsRequests(t *testing.T) {
	t.Parallel()
	sim := newModel(newFileSystem())
	sim.startWholeFileReplay(1)
	delayed := sim.plan.planRequests(sim.now)
	sim.runFor(2 * replayTimeout)
	for _, next := range delayed {
		sim.startRequest(next)
	}
	if sim.runFor(replayTimeout / 2); len(sim.plan.replays) != 1 {
		t.Error("the replay has ended while its applications could only wait for its requests")
	}
	if sim.runFor(replayTimeout); len(sim.plan.replays) != 0 {
		t.Error("the replay has not ended although its requests have, and nothing uses it")
	}
}
