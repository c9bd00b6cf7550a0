package prefetch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

var wholeFile = []Range{{0, math.MaxUint64}}

func drawSize(random *rand.Rand, minimum, maximum float64) int {
	return int(minimum * math.Pow(maximum/minimum, random.Float64()))
}

// buildLibrary returns a tree of assets, each with versions and textures, and two scene files.
func buildLibrary(assetCount int) *fileSystem {
	fs, random := newFileSystem(), rand.New(rand.NewPCG(1, 0))
	for asset := range assetCount {
		for version := range 3 {
			for _, name := range []string{"asset", "look", "material"} {
				fs.addFile(fmt.Sprintf("%s/v%d/%s", getAssetPath(asset), version, name), drawSize(random, 100, 2000))
			}
			fs.addFile(fmt.Sprintf("%s/v%d/geometry", getAssetPath(asset), version), drawSize(random, 4e3, 400e3))
		}
		for _, name := range []string{"color", "roughness"} {
			fs.addFile(getAssetPath(asset)+"/textures/v0/"+name, drawSize(random, 200e3, 1e6))
		}
	}
	fs.addFile("show/shots/a/scene", 500)
	fs.addFile("show/shots/b/scene", 500)
	return fs
}

func getAssetPath(asset int) string {
	return fmt.Sprintf("show/library/kind%d/asset%d", asset%5, asset)
}

// loadScene returns the delay of a process that opens scene, composes assets with many threads, and
// then finds and reads their textures with one. openedBytes is the size of the files.
func (sim *model) loadScene(process uint32, scene string, assets []int) (delay time.Duration, openedBytes int) {
	var layers, lookups, tiles []operation
	for _, asset := range assets {
		for _, name := range []string{"asset", "look", "material", "geometry"} {
			layers = append(layers, operation{fmt.Sprintf("%s/v%d/%s", getAssetPath(asset), asset%3, name), wholeFile, 16 * tick})
		}
		for _, name := range []string{"color", "roughness"} {
			path := getAssetPath(asset) + "/textures/v0/" + name
			lookups = append(lookups, operation{path, nil, 2 * tick})
			tiles = append(tiles, operation{path, []Range{{0, 4}, {190e3, 191e3}, {70e3, 71e3}}, 2 * tick})
		}
	}
	for _, next := range slices.Concat(layers, tiles) {
		openedBytes += int(sim.inodes[sim.ids[next.path]].Size)
	}
	delay = sim.runProcess(process, 1, []operation{{scene, wholeFile, tick}})
	return delay + sim.runProcess(process, 16, layers) + sim.runProcess(process, 1, slices.Concat(lookups, tiles)), openedBytes
}

func requireAtMost[Number time.Duration | int](t *testing.T, description string, actual, limit Number) {
	t.Helper()
	if t.Logf("%s: %v of %v", description, actual, limit); actual > limit {
		t.Errorf("%s is %v, expected at most %v", description, actual, limit)
	}
}

func TestSceneIsGuessedOnceAndThenReplayed(t *testing.T) {
	t.Parallel()
	fs, assets := buildLibrary(1000), rand.New(rand.NewPCG(2, 0)).Perm(1000)
	first := newModel(fs)
	delay, openedBytes := first.loadScene(1, "show/shots/a/scene", assets[:300])
	first.runFor(2 * recordingPause)
	requireAtMost(t, "the delay of the unseen scene", delay, 7*time.Second)
	requireAtMost(t, "its WAN traffic", first.wanBytes, 3*openedBytes)

	fs.addFile("show/shots/a/scene", 600)
	fs.addFile(fmt.Sprintf("%s/v%d/geometry", getAssetPath(assets[200]), assets[200]%3), 300e3)
	second, storeCount := newModel(fs), fs.storeCount
	delay, _ = second.loadScene(1, "show/shots/a/scene", assets[:300])
	second.runFor(2 * recordingTimeout)
	requireAtMost(t, "the delay of the handover", delay, 12*roundTrip)
	requireAtMost(t, "its WAN traffic", second.wanBytes, openedBytes+openedBytes/10)
	requireAtMost(t, "the number of sets that it stores", fs.storeCount-storeCount, 0)
	if !second.plan.isIdle() {
		t.Error("the planner is not idle a minute after the load")
	}

	delay, _ = second.loadScene(2, "show/shots/b/scene", assets[100:400])
	requireAtMost(t, "the delay of a sibling scene", delay, 4*time.Second)
}

func TestSetThatIsNotUsedStops(t *testing.T) {
	t.Parallel()
	fs, operations := newFileSystem(), []operation{{"shot/scene", wholeFile, tick}}
	fs.addFile("shot/scene", 500)
	for index := range 400 {
		operations = append(operations, operation{fmt.Sprintf("library/%d/cache", index), wholeFile, tick})
		fs.addFile(operations[index+1].path, 1<<20)
	}
	first := newModel(fs)
	first.runProcess(1, 16, operations)
	first.runFor(2 * recordingPause)
	second := newModel(fs)
	second.runProcess(1, 1, operations[:1])
	second.runFor(2 * replayPause)
	if stallBytes := int(linkRate * roundTrip.Seconds()); second.wanBytes < stallBytes || second.wanBytes > (initialLeadStalls+1)*stallBytes {
		t.Errorf("reading the scene file alone moved %d bytes, expected the initial lead of its set", second.wanBytes)
	}
}

func TestScatteredReadsOfLargeFilesAreReplayed(t *testing.T) {
	t.Parallel()
	const fileLength, tileLength, tileCount = 200 << 20, 64 << 10, 40
	fs, random := newFileSystem(), rand.New(rand.NewPCG(3, 0))
	var operations []operation
	for index := range 8 {
		next := operation{path: fmt.Sprintf("textures/%c", 'a'+index)}
		for range tileCount {
			offset := random.Uint64N(fileLength/tileLength) * tileLength
			next.ranges = append(next.ranges, Range{offset, offset + tileLength})
		}
		operations = append(operations, next)
		fs.addFile(next.path, fileLength)
	}
	first := newModel(fs)
	first.runProcess(1, 4, operations)
	first.runFor(2 * recordingPause)
	second := newModel(fs)
	requireAtMost(t, "the delay", second.runProcess(1, 4, operations), 8*roundTrip)
	requireAtMost(t, "the WAN traffic", second.wanBytes, 3*len(operations)*tileCount*tileLength)
}

func TestBulkReadsFillTheLinkAndSpareOtherShots(t *testing.T) {
	t.Parallel()
	getWideDirectory := func(index int) string { return fmt.Sprint(index%4, "/", index) }
	for name, test := range map[string]struct {
		directoryCount, fileCount, threadCount int
		minLength, maxLength                   float64
		isShuffled                             bool
		getDirectory                           func(index int) string
	}{
		"tree":   {40, 100, 16, 1e3, 1e6, true, getWideDirectory},
		"wide":   {256, 12, 16, 2e3, 2e6, true, func(index int) string { return fmt.Sprint(index/16, "/", index%16) }},
		"deep":   {32, 90, 16, 2e3, 2e6, true, func(index int) string { return strings.Join(strings.Split(fmt.Sprintf("%05b", index), ""), "/x/") }},
		"flat":   {1, 10_000, 16, 1e3, 128e3, true, getWideDirectory},
		"frames": {1, 200, 1, 1e6, 1.2e6, false, getWideDirectory},
	} {
		fs, random := newFileSystem(), rand.New(rand.NewPCG(4, 0))
		var operations []operation
		byteCount := 0
		for _, directory := range random.Perm(test.directoryCount) {
			first := len(operations)
			for index := range test.fileCount {
				path, size := fmt.Sprintf("/%s/frame.%d", test.getDirectory(directory), 990+index), drawSize(random, test.minLength, test.maxLength)
				fs.addFile("show/a"+path, size)
				fs.addFile("show/b"+path, size)
				operations, byteCount = append(operations, operation{"show/a" + path, wholeFile, tick}), byteCount+size
			}
			if files := operations[first:]; test.isShuffled {
				random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
			}
		}
		sim := newModel(fs)
		roundTripCount := strings.Count(operations[0].path, "/") + 6 // The model has no Push, so each level costs one.
		requireAtMost(t, name+": the delay", sim.runProcess(1, test.threadCount, operations), time.Duration(float64(byteCount)/linkRate*1e9)+time.Duration(roundTripCount)*roundTrip)
		sim.runFor(time.Second)
		requireAtMost(t, name+": the WAN traffic", sim.wanBytes, byteCount+byteCount/10)
	}
}

func TestScatteredOpensOfTinyFilesFetchTheirTree(t *testing.T) {
	t.Parallel()
	fs, random := newFileSystem(), rand.New(rand.NewPCG(6, 0))
	var operations []operation
	for index := range 50_000 {
		path := fmt.Sprintf("library/%d/%d/%d/file%d", index%20, index/20%25, index/500%2, index)
		if fs.addFile(path, drawSize(random, 64, 4096)); random.IntN(20) == 0 {
			operations = append(operations, operation{path, wholeFile, tick})
		}
	}
	random.Shuffle(len(operations), func(i, j int) { operations[i], operations[j] = operations[j], operations[i] })
	requireAtMost(t, "the delay", newModel(fs).runProcess(1, 1, operations), 16*roundTrip)
}

func TestWalkWithoutOpensFetchesNoContent(t *testing.T) {
	t.Parallel()
	fs := buildLibrary(200)
	var operations []operation
	for path := range fs.ids {
		if path != "." {
			operations = append(operations, operation{path: path})
		}
	}
	slices.SortFunc(operations, func(a, b operation) int { return slices.Compare([]byte(a.path), []byte(b.path)) })
	sim := newModel(fs)
	requireAtMost(t, "the delay", sim.runProcess(1, 1, operations), 30*roundTrip)
	requireAtMost(t, "the WAN traffic", sim.wanBytes, 4*grantLength*len(operations))
}

func TestOnlyTheStartsOfLargeFilesAreGuessedIfOnlyThoseAreRead(t *testing.T) {
	t.Parallel()
	const fileCount, fileLength, readLength = 60, 9 << 20, 300 << 10
	fs := newFileSystem()
	var operations []operation
	for index := range fileCount {
		operations = append(operations, operation{fmt.Sprintf("shot/plate.%d", index), []Range{{0, readLength}}, tick})
		fs.addFile(operations[index].path, fileLength)
	}
	sim := newModel(fs)
	requireAtMost(t, "the delay", sim.runProcess(1, 1, operations), 14*roundTrip)
	requireAtMost(t, "the WAN traffic", sim.wanBytes, fileCount*fileLength/4)
}

func TestWasteOfUnpredictableReadsIsBoundedByTheStalls(t *testing.T) {
	t.Parallel()
	fs, random := newFileSystem(), rand.New(rand.NewPCG(5, 0))
	var operations []operation
	for index := range 4000 {
		path := fmt.Sprintf("archive/%d/%d", index%20, index)
		if fs.addFile(path, 1<<20); random.IntN(200) == 0 {
			operations = append(operations, operation{path, wholeFile, time.Second / 2})
		}
	}
	sim := newModel(fs)
	delay := sim.runProcess(1, 1, operations)
	sim.runFor(2 * activeTimeout)
	requireAtMost(t, "the WAN traffic", sim.wanBytes, int(linkRate*(delay+(overdraftStalls+1)*roundTrip).Seconds()))
	wanBytes := sim.wanBytes
	sim.runFor(evidenceTimeout)
	requireAtMost(t, "the traffic after the reads have stopped", sim.wanBytes-wanBytes, 0)
}

func TestGuessesPauseWhileTheyOverflowTheCacheUnused(t *testing.T) {
	t.Parallel()
	const fileCount, operationCount = 20_000, 400
	fs, random := newFileSystem(), rand.New(rand.NewPCG(6, 0))
	var operations []operation
	for index := range fileCount {
		path := fmt.Sprintf("archive/%d/%d", index%1000, index)
		if fs.addFile(path, 1<<10); random.IntN(fileCount) < operationCount {
			operations = append(operations, operation{path, wholeFile, tick})
		}
	}
	sim := newModel(fs)
	sim.plan = newPlanner(sim, Config{Site: ownSite, MetadataCacheBytes: 1 << 20, BlockCacheBytes: 1 << 20})
	for chunk := range slices.Chunk(operations, 4) {
		sim.runProcess(1, 4, chunk)
		clear(sim.hasData) // The cache is too small for the tree.
	}
	requireAtMost(t, "the WAN traffic", sim.wanBytes, 150<<20)
}

func TestGuessesPauseAfterASlowMissAtTheOwnSite(t *testing.T) {
	t.Parallel()
	for missDuration, expectedPause := range map[time.Duration]bool{overloadedMissDuration / 2: false, 2 * overloadedMissDuration: true} {
		sim := newModel(buildLibrary(20))
		sim.plan.observeAccess(&Access{Kind: KindLookup, Directory: fragment.RootID, MissedSite: ownSite, MissedAt: sim.now.Add(-missDuration), time: sim.now})
		library := sim.inodes[sim.ids["show/library"]]
		countLoads := func(now clock.Instant) (loadCount int) {
			sim.plan.observeAccess(&Access{Kind: KindLookup, Inode: library, Site: ownerSite, MissedSite: ownerSite, MissedAt: now.Add(-roundTrip), time: now})
			for _, next := range sim.plan.planRequests(now) {
				loadCount += len(next.load.GetFragments())
			}
			return loadCount
		}
		if loadCount := countLoads(sim.now); (loadCount == 0) != expectedPause {
			t.Errorf("%d fragments were guessed after a miss of %s, expected a pause: %t", loadCount, missDuration, expectedPause)
		}
		if expectedPause && countLoads(sim.now.Add(overloadPauseFactor*missDuration)) == 0 {
			t.Errorf("nothing was guessed at the end of the pause after a miss of %s", missDuration)
		}
	}
}

func TestStreamReadsAheadOnlyOfSequentialReads(t *testing.T) {
	const readLength, memoryLimit, siteLimit = 128 << 10, 2 << 20, 8 << 20
	var sequential, strided Stream
	var memoryEnd, siteEnd uint64
	for offset := uint64(0); offset < 100*readLength; offset += readLength {
		ahead := sequential.recordRead(offset, readLength, memoryLimit, siteLimit)
		if ahead.Memory.Start > max(memoryEnd, offset+readLength) || ahead.Memory.End > offset+readLength+memoryLimit {
			t.Errorf("the read at %d gave %+v after %d", offset, ahead.Memory, memoryEnd)
		}
		memoryEnd, siteEnd = max(memoryEnd, ahead.Memory.End), max(siteEnd, ahead.Site.End)
		if ahead = strided.recordRead(8*(offset+readLength), readLength, memoryLimit, siteLimit); ahead != (ReadAhead{}) {
			t.Errorf("a strided read gave %+v", ahead)
		}
	}
	if memoryEnd < 100*readLength+memoryLimit/2 || siteEnd < 100*readLength+siteLimit-minWindowStep {
		t.Errorf("the windows end at %d and %d, expected them at their limits", memoryEnd, siteEnd)
	}
}
