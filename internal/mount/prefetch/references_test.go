package prefetch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestScanFindsPathsInAnyText(t *testing.T) {
	for content, expected := range map[string][]reference{
		"references = @../a/b.usda@</c>, 1.5 @../a/b.usda@":        {{"../a/b.usda", false}},
		"#include \"x/y.h\"\n#include <z.h>":                       {{"x/y.h", false}, {"z.h", false}},
		"file /mnt/show/p.%04d.exr\n<image file='t/c.<UDIM>.tx'/>": {{"/mnt/show/p.", true}, {"04d.exr", false}, {"t/c.", true}},
		"a/ . .. / x.1 .hidden 100%":                               nil,
		"\x00 binary/file.txt":                                     nil,
		strings.Repeat("a", maxReferenceLength) + ".txt":           nil,
	} {
		if actual := scanReferences([]byte(content)); !slices.Equal(actual, expected) {
			t.Errorf("%.60q has the references %v, expected %v", content, actual, expected)
		}
	}
}

func (fs *fileSystem) addText(name, content string) uint64 {
	id := fs.addFile(name, len(content))
	fs.contents[id] = []byte(content)
	for _, entries := range fs.entries {
		if !slices.IsSortedFunc(entries, compareEntries) {
			slices.SortFunc(entries, compareEntries)
		}
	}
	return id
}

func compareEntries(a, b *pb.Entry) int { return bytes.Compare(a.Name, b.Name) }

// buildReferencedLibrary returns a library in which the scene names assets, and each of those its files. It has a cycle of files and one of links.
func buildReferencedLibrary(assets []int, padding int) *fileSystem {
	fs, scene := buildLibrary(400), strings.Repeat(" ", padding)+"../../missing/a.txt /outside/b.txt ./cycle/c.txt\n"
	fs.inodes[fs.addText("show/shots/a/cycle", "cycle")].Mode = syscall.S_IFLNK
	for index, asset := range assets {
		directory := getAssetPath(asset)
		fs.inodes[fs.addText(directory+"/latest", fmt.Sprint("v", asset%3))].Mode = syscall.S_IFLNK
		fs.addText(fmt.Sprintf("%s/v%d/index.txt", directory, asset%3), "index.txt ./asset* ./look* ./material* ./geometry* ../textures/v0/col* ../textures/v0/rough*")
		scene += []string{"../../../", "/mnt/roamfs/"}[index%2] + directory + "/latest/index.txt\n"
	}
	fs.addText("show/shots/a/scene", scene)
	return fs
}

func TestUnseenSceneFollowsThePathsInItsText(t *testing.T) {
	t.Parallel()
	assets := rand.New(rand.NewPCG(2, 0)).Perm(400)[:100]
	for _, padding := range []int{0, 100_000} {
		sim := newModel(buildReferencedLibrary(assets, padding))
		delay, openedBytes := sim.loadScene(1, "show/shots/a/scene", assets)
		requireAtMost(t, "the delay", delay, 16*roundTrip)
		requireAtMost(t, "the WAN traffic", sim.wanBytes, 2*openedBytes)
	}
}

func TestReferencesThatAreNotUsedStop(t *testing.T) {
	t.Parallel()
	sim := newModel(buildReferencedLibrary(rand.New(rand.NewPCG(2, 0)).Perm(400), 0))
	sim.runProcess(1, 1, []operation{{"show/shots/a/scene", wholeFile, tick}})
	sim.runFor(time.Minute)
	requireAtMost(t, "the WAN traffic", sim.wanBytes, int((initialLeadStalls+1)*linkRate*roundTrip.Seconds()))
	if !sim.plan.isIdle() {
		t.Error("the planner is not idle a minute after the read")
	}
}

func TestTextIsScannedOnceItsContentHasArrived(t *testing.T) {
	t.Parallel()
	sim := newModel(newFileSystem())
	target, text := sim.addFile("shot/target.bin", 1<<20), sim.addText("shot/scene", "./target.bin")
	content := sim.contents[text]
	sim.hasData[text], sim.contents[text] = false, nil
	sim.plan.observeAccess(&Access{Kind: KindOpen, Inode: sim.inodes[text], Site: ownerSite, MissedSite: ownerSite, MissedAt: sim.now.Add(-roundTrip), time: sim.now})
	sim.plan.planScans()
	sim.hasData[text], sim.contents[text], sim.isChanged = true, content, true
	sim.runFor(4 * roundTrip)
	if running := sim.plan.findReplay(setKey{}); running == nil || running.members[target] == nil {
		t.Error("the reference was not followed, because the content of its file arrived after the open")
	}
}
