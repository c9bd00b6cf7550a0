package treeusage

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var seedCount = flag.Uint64("seeds", 300, "the number of seeds of TestRandomSites")

const testShardCount = 4

// site is the rows of one site, and the leaders of its shards.
type site struct {
	random *rand.Rand
	now    clock.Instant
	// inodes has the directories and the files. unpinned has the directories that their shard cannot read now.
	inodes      map[uint64]*pb.Inode
	ids         []uint64
	unpinned    map[uint64]bool
	leaders     [testShardCount]*leader
	termCount   uint64
	inFlight    []*exchange
	isFaultFree bool
}

type leader struct {
	*Rollup
	site    *site
	changed map[uint64]bool
	isBusy  [testShardCount]bool
}

// exchange is a report, which the network can deliver any number of times, also after its sender has given up.
type exchange struct {
	sender      *leader
	receiver    uint32
	report      *pb.TotalsReport
	answer      *pb.Incarnation
	isDelivered bool
	isFinished  bool
}

func measure(inode *pb.Inode) state.Totals {
	if fragment.IsDirectory(inode.Id) {
		return state.Totals{DirectoryCount: 1}
	}
	return state.Totals{ByteCount: int64(inode.Size), FileCount: 1}
}

func (leader *leader) GetDirectTotals(directory uint64) (sum state.Totals) {
	for id, inode := range leader.site.inodes {
		if fragment.GetShard(id) == leader.shard && getParent(inode) == directory {
			sum = sum.Add(measure(inode))
		}
	}
	return sum
}

func (leader *leader) GetOwnedOrPinned(directory uint64) *pb.Inode {
	if leader.site.unpinned[directory] {
		return nil
	}
	return leader.site.inodes[directory].CloneVT()
}

func newSite(seed uint64) *site {
	created := &site{random: rand.New(rand.NewPCG(seed, 0)), inodes: map[uint64]*pb.Inode{}, unpinned: map[uint64]bool{}}
	created.inodes[fragment.RootID], created.ids = &pb.Inode{Id: fragment.RootID}, []uint64{fragment.RootID}
	for shard := range uint32(testShardCount) {
		created.replaceLeader(shard)
	}
	return created
}

func (site *site) replaceLeader(shard uint32) {
	site.termCount += site.random.Uint64N(2) // A node can also start a second leader in one term.
	site.now++
	started := &leader{site: site, changed: map[uint64]bool{}}
	started.Rollup = NewRollup(shard, testShardCount, site.termCount, started, site.now)
	for id, inode := range site.inodes {
		if fragment.GetShard(id) == shard && getParent(inode) != 0 {
			started.changed[getParent(inode)] = true
		}
	}
	site.leaders[shard] = started
}

// changeInode applies change to id, and records what state.Usage would.
func (site *site) changeInode(id uint64, change func(*pb.Inode)) {
	changed, inode := site.leaders[fragment.GetShard(id)].changed, site.inodes[id]
	changed[getParent(inode)] = true
	change(inode)
	changed[getParent(inode)], changed[id] = true, true
	delete(changed, 0)
}

func (site *site) drawID(isDirectory bool) uint64 {
	candidates := slices.DeleteFunc(slices.Clone(site.ids), func(id uint64) bool { return fragment.IsDirectory(id) != isDirectory })
	if len(candidates) == 0 {
		return 0
	}
	return candidates[site.random.IntN(len(candidates))]
}

// listPath returns id and its ancestors.
func (site *site) listPath(id uint64) (path []uint64) {
	for ; id != 0; id = getParent(site.inodes[id]) {
		path = append(path, id)
	}
	return path
}

func (site *site) addInode(isDirectory bool) {
	id, parent := fragment.NewID(1, site.random.Uint32N(testShardCount), uint64(len(site.ids)+2), isDirectory), site.drawID(true)
	site.inodes[id], site.ids = &pb.Inode{Id: id, Size: site.random.Uint64N(100)}, append(site.ids, id)
	site.changeInode(id, func(inode *pb.Inode) { inode.Links = []*pb.ParentLink{{Directory: parent}} })
}

func (site *site) changeRows() {
	directory, file := site.drawID(true), site.drawID(false)
	moved := site.ids[site.random.IntN(len(site.ids))]
	switch choice := site.random.IntN(10); {
	case choice < 4 || file == 0:
		site.addInode(choice < 2)
	case choice == 4:
		site.changeInode(file, func(inode *pb.Inode) { inode.Size = site.random.Uint64N(100) })
	case choice == 5 && moved != fragment.RootID:
		site.changeInode(moved, func(inode *pb.Inode) { inode.Links = nil })
	case choice == 6:
		site.changeInode(directory, func(inode *pb.Inode) {
			inode.Quota = []*pb.Quota{nil, {ByteLimit: 150}, {FileLimit: 5}}[site.random.IntN(3)]
		})
	case choice == 7:
		site.changeInode(directory, func(*pb.Inode) { site.unpinned[directory] = !site.unpinned[directory] })
	case moved != fragment.RootID && !slices.Contains(site.listPath(directory), moved):
		site.changeInode(moved, func(inode *pb.Inode) { inode.Links = []*pb.ParentLink{{Directory: directory}} })
	}
}

func (site *site) runLeader() {
	running := site.leaders[site.random.IntN(testShardCount)]
	running.SampleQuotas(site.now)
	running.AddChanges(slices.Sorted(maps.Keys(running.changed)), site.now)
	clear(running.changed)
	running.ProcessChanges(1+site.random.IntN(20), site.now)
	for shard := range uint32(testShardCount) {
		if running.HasReport(shard) && !running.isBusy[shard] {
			running.isBusy[shard] = true
			site.inFlight = append(site.inFlight, &exchange{sender: running, receiver: shard, report: running.TakeReport(shard, site.now)})
		}
	}
}

func (site *site) runNetwork() {
	if len(site.inFlight) == 0 {
		return
	}
	index := site.random.IntN(len(site.inFlight))
	current, isFault := site.inFlight[index], !site.isFaultFree && site.random.IntN(5) == 0
	if current.isDelivered == isFault || current.isFinished {
		current.answer = site.leaders[current.receiver].ReceiveReport(current.sender.shard, current.report, site.now)
		if current.isDelivered = true; !current.isFinished {
			return
		}
	} else {
		current.sender.FinishReport(current.receiver, current.report, current.answer, site.now)
		current.sender.isBusy[current.receiver], current.isFinished = false, true
	}
	if site.isFaultFree || site.random.IntN(2) == 0 {
		site.inFlight = slices.Delete(site.inFlight, index, index+1)
	}
}

func (site *site) runStep() {
	site.now = site.now.Add(time.Millisecond)
	if site.random.IntN(3) == 0 {
		site.runLeader()
	} else {
		site.runNetwork()
	}
}

// runUntilCurrent ends once all shards claim to have passed on each change, and reports whether they have in time.
func (site *site) runUntilCurrent() bool {
	site.isFaultFree = true
	defer func() { site.isFaultFree = false }()
	for _, directory := range slices.Sorted(maps.Keys(site.unpinned)) {
		site.changeInode(directory, func(*pb.Inode) { delete(site.unpinned, directory) })
	}
	for currentCount, round := 0, 0; round < 100_000; round++ {
		lastChange := site.now
		for range 50 {
			site.runStep()
		}
		isBehind := func(leader *leader) bool {
			return !leader.IsComplete() || leader.GetOldestChange() <= lastChange || leader.HasWork()
		}
		if currentCount++; len(site.inFlight) > 0 || slices.ContainsFunc(site.leaders[:], isBehind) {
			currentCount = 0
		}
		if currentCount > windowLength { // Each round has had a sample of each leader.
			return true
		}
	}
	return false
}

func (site *site) checkTotalsAndLimits(t *testing.T) (exceededCount int) {
	expected := state.TotalsMap{}
	for _, id := range site.ids {
		for _, ancestor := range site.listPath(id)[1:] {
			expected.AddTotals(ancestor, measure(site.inodes[id]))
		}
	}
	for _, id := range site.ids {
		owner, expectedLimits := site.leaders[fragment.GetShard(id)], LimitSet(0)
		for _, ancestor := range site.listPath(id) {
			if quota := site.inodes[ancestor].Quota; quota != nil {
				expectedLimits |= FindExceededLimits(quota, expected[ancestor])
			}
		}
		if owner.GetTotals(id) != expected[id] || owner.GetExceededLimits(site.inodes[id]) != expectedLimits {
			t.Fatalf("%s has %+v and the exceeded limits %b, expected %+v and %b",
				fragment.Format(id), owner.GetTotals(id), owner.GetExceededLimits(site.inodes[id]), expected[id], expectedLimits)
		}
		exceededCount += min(1, int(expectedLimits))
	}
	return exceededCount
}

// The faults are lost, repeated and late reports and answers, new leaders, and directories without a pin.
func TestRandomSites(t *testing.T) {
	exceededCount := 0
	for seed := range *seedCount {
		site := newSite(seed)
		for round := range 5 {
			for range 400 {
				switch choice := site.random.IntN(100); {
				case choice < 8:
					site.changeRows()
				case choice == 8:
					site.replaceLeader(site.random.Uint32N(testShardCount))
				}
				site.runStep()
			}
			if !site.runUntilCurrent() {
				t.Fatalf("seed %d, round %d: the shards keep reporting", seed, round)
			}
			exceededCount += site.checkTotalsAndLimits(t)
		}
	}
	if exceededCount == 0 {
		t.Error("no quota was exceeded")
	}
}

// Each side of a cut fills its quota. Together they must stay within the limit, and each must get a share.
func TestSidesOfACutShareWhatIsFree(t *testing.T) {
	const siteCount, limit, usedBefore = 3, 1000, 100
	for _, unreachable := range [][]uint32{{2, 3}, {3}} {
		site := newSite(0)
		site.addInode(false)
		file, root := site.ids[1], fragment.RootID
		site.changeInode(file, func(inode *pb.Inode) { inode.Size = 0 })
		site.changeInode(root, func(inode *pb.Inode) { inode.Quota = &pb.Quota{ByteLimit: limit} })
		site.runUntilCurrent()
		rootLeader := site.leaders[fragment.GetShard(root)]
		rootLeader.SetPeerTotals(root, 3, state.Totals{ByteCount: usedBefore, FileCount: 1}, site.now)
		for _, peer := range unreachable {
			rootLeader.ReserveShare(root, peer, siteCount, site.now)
		}
		isExceededAt := func(size uint64) bool {
			site.changeInode(file, func(inode *pb.Inode) { inode.Size = size })
			site.runUntilCurrent()
			return site.leaders[fragment.GetShard(file)].GetExceededLimits(site.inodes[file]) == ByteLimit
		}
		share := uint64((limit - usedBefore) / siteCount * (siteCount - len(unreachable)))
		if isExceededAt(share-1) || !isExceededAt(share) {
			t.Errorf("without the sites %v, the limit is not reached at exactly %d bytes", unreachable, share)
		}
		for _, peer := range unreachable {
			rootLeader.SetPeerTotals(root, peer, state.Totals{}, site.now)
		}
		if isExceededAt(limit - 1) {
			t.Errorf("the shares of the sites %v outlast their answers", unreachable)
		}
	}
}

// The destination has counted a moved file, and the source's answers have it for three more samples.
func TestMovedBytesCountOnce(t *testing.T) {
	const size, source = 300, 2
	site := newSite(0)
	site.addInode(false)
	file, root := site.ids[1], fragment.RootID
	site.changeInode(file, func(inode *pb.Inode) { inode.Size = 0 })
	site.changeInode(root, func(inode *pb.Inode) { inode.Quota = &pb.Quota{ByteLimit: size + 1} })
	site.runUntilCurrent()
	rootLeader := site.leaders[fragment.GetShard(root)]
	rootLeader.SetPeerTotals(root, source, state.Totals{ByteCount: size}, site.now)
	site.runUntilCurrent()
	rootLeader.receiveValue(&rootLeader.links[(rootLeader.shard+1)%testShardCount], root, value{totals: state.Totals{ByteCount: size, FileCount: 1}}, site.now)
	for sample := range 3 * windowLength {
		if sample == 3 {
			rootLeader.SetPeerTotals(root, source, state.Totals{}, site.now)
		}
		rootLeader.ProcessChanges(100, site.now)
		rootLeader.SampleQuotas(site.now)
		if rootLeader.GetExceededLimits(site.inodes[root]) != 0 {
			t.Fatalf("the limit of %d bytes is reached at sample %d, with a file of %d", size+1, sample, size)
		}
	}
}

// The bytes move between two other sites, and count at neither for one sample.
func TestReachedLimitOutlastsAMove(t *testing.T) {
	const size, source, destination, root = 300, 2, 3, fragment.RootID
	for _, isNewSite := range []bool{false, true} {
		site := newSite(0)
		site.changeInode(root, func(inode *pb.Inode) { inode.Quota = &pb.Quota{ByteLimit: size} })
		site.runUntilCurrent()
		rootLeader := site.leaders[fragment.GetShard(root)]
		expectLimits := func(step string, expected LimitSet) {
			if actual := rootLeader.GetExceededLimits(site.inodes[root]); actual != expected {
				t.Errorf("%s (new site: %t), the exceeded limits are %b, expected %b", step, isNewSite, actual, expected)
			}
		}
		if !isNewSite {
			rootLeader.SetPeerTotals(root, source, state.Totals{ByteCount: size}, site.now)
			site.runUntilCurrent()
			rootLeader.SetPeerTotals(root, source, state.Totals{}, site.now)
			rootLeader.SampleQuotas(site.now)
		}
		if rootLeader.SetPeerTotals(root, destination, state.Totals{ByteCount: size}, site.now); isNewSite {
			rootLeader.AddReachedLimits(root, ByteLimit, site.now)
		}
		for range 2 * windowLength {
			expectLimits("after the move", ByteLimit)
			rootLeader.SampleQuotas(site.now)
		}
		rootLeader.SetPeerTotals(root, destination, state.Totals{ByteCount: size - 1}, site.now)
		expectLimits("after a removal", 0)
		site.runUntilCurrent()
		rootLeader.SetPeerTotals(root, source, state.Totals{ByteCount: size - 1}, site.now)
		expectLimits("while a later move counts twice", 0)
	}
}

func TestSilentSiteDoesNotKeepCountingWhatHasArrivedFromIt(t *testing.T) {
	const source, size, limit = 2, 600, 1000
	for delayCount := range 3 { // The arrival precedes the source's last answer by that many samples.
		site := newSite(0)
		site.addInode(false)
		file, root := site.ids[1], fragment.RootID
		site.changeInode(file, func(inode *pb.Inode) { inode.Size = 0 })
		site.changeInode(root, func(inode *pb.Inode) { inode.Quota = &pb.Quota{ByteLimit: limit} })
		site.runUntilCurrent()
		rootLeader := site.leaders[fragment.GetShard(root)]
		pollSource := func(count int) {
			for range count {
				rootLeader.SampleQuotas(site.now)
				rootLeader.SetPeerTotals(root, source, state.Totals{ByteCount: size}, site.now)
			}
		}
		pollSource(2 * windowLength)
		rootLeader.receiveValue(&rootLeader.links[(rootLeader.shard+1)%testShardCount], root, value{totals: state.Totals{ByteCount: size, FileCount: 1}}, site.now)
		rootLeader.ProcessChanges(100, site.now)
		pollSource(delayCount)
		for sampleCount := range 3 * windowLength {
			if rootLeader.SampleQuotas(site.now); sampleCount == windowLength+1 {
				rootLeader.ReserveShare(root, source, 2, site.now)
			}
			if reached := rootLeader.GetReachedLimits(root); reached != 0 {
				t.Fatalf("with a delay of %d samples, %d of %d bytes have reached the limits %d after %d samples", delayCount, size, limit, reached, sampleCount)
			}
		}
	}
}

func TestRemovedDirectoryDelaysNoTotals(t *testing.T) {
	const directory = fragment.RootID
	for _, isCountedFirst := range []bool{true, false} {
		rollup := NewRollup(0, 1, 1, pinlessSource{}, 0)
		countAt := func(now clock.Instant) {
			rollup.AddChanges([]uint64{directory}, now)
			rollup.ProcessChanges(100, now)
		}
		if isCountedFirst {
			countAt(1)
		}
		rollup.RecordRemoval(directory)
		if countAt(100); rollup.GetOldestChange() != 100 {
			t.Errorf("the oldest change is at %d (counted first: %t), expected 100", rollup.GetOldestChange(), isCountedFirst)
		}
	}
}

// pinlessSource has one file in each directory, and no directory.
type pinlessSource struct{}

func (pinlessSource) GetDirectTotals(uint64) state.Totals { return state.Totals{FileCount: 1} }
func (pinlessSource) GetOwnedOrPinned(uint64) *pb.Inode   { return nil }
