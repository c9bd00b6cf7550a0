package prefetch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/blockcache"
	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	ownSite, remoteSite = 2, 1
	roundTripTime       = 150 * time.Millisecond
	bytesPerSecond      = 125e6
	mebibyte            = 1 << 20
)

// model is a remote tree, a link with a prefetch and a speculative queue, a site cache and one reader.
type model struct {
	planner  *planner
	inodes   map[uint64]*pb.Inode
	children map[uint64][]uint64
	// arrivals has the time at which each part is at the site: the inode, the inline content, or a block.
	arrivals      map[part]clock.Instant
	now, linkIdle clock.Instant
	// prefetchIdle is the last arrival from the prefetch queue.
	prefetchIdle     clock.Instant
	speculativeQueue []part
	inFlight         []completion
	wanBytes         int64
	readBytes        int64
	requestCount     int
}

type part struct {
	id    uint64
	block int64
}

const (
	inodePart, contentPart = -1, -2
	blockLength            = 256 << 10
)

type completion struct {
	at            clock.Instant
	request       *request
	grants        []*pb.Grant
	completeFiles []uint64
	wanBytes      int64
}

func newModel() *model {
	m := &model{inodes: map[uint64]*pb.Inode{}, children: map[uint64][]uint64{}, arrivals: map[part]clock.Instant{}, now: 1}
	m.planner = newPlanner(ownSite, func(id uint64) uint64 { return m.inodes[id].GetLinks()[0].Directory })
	return m
}

// addInode creates a directory if size is 0, and a file otherwise.
func (m *model) addInode(parent, size uint64) uint64 {
	id := fragment.NewID(remoteSite, 0, uint64(len(m.inodes)+1), size == 0)
	inode := &pb.Inode{Id: id, Size: size, Links: []*pb.ParentLink{{Directory: parent}}}
	if size > fragment.MaxInlineLength {
		inode.Slices = []*pb.Slice{{Length: uint32(size), Extent: &pb.Extent{}}}
	} else {
		inode.InlineLength = uint32(size)
	}
	m.inodes[id], m.children[parent] = inode, append(m.children[parent], id)
	return id
}

// addTree creates directories with the given fanouts and returns the leaves.
func (m *model) addTree(parent uint64, fanouts []int, fileCount int, drawSize func() uint64) (leaves []uint64) {
	top := m.addInode(parent, 0)
	if len(fanouts) == 0 {
		for range fileCount {
			m.addInode(top, drawSize())
		}
		return []uint64{top}
	}
	for range fanouts[0] {
		leaves = append(leaves, m.addTree(top, fanouts[1:], fileCount, drawSize)...)
	}
	return leaves
}

// transferPart brings a part unless it is on its way, and adds it to done. A demand overtakes the queue.
func (m *model) transferPart(done *completion, needed part, byteCount int64) {
	arrival, isRequested := m.arrivals[needed]
	if !isRequested {
		duration := time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
		m.linkIdle = max(m.linkIdle, m.now.Add(roundTripTime)).Add(duration)
		arrival = m.linkIdle
		m.wanBytes, done.wanBytes = m.wanBytes+byteCount, done.wanBytes+byteCount
		switch {
		case done.request == nil:
			m.overtakeSpeculativeQueue(duration)
			arrival = m.now.Add(roundTripTime + duration)
		case isSpeculative(done.request):
			m.speculativeQueue = append(m.speculativeQueue, needed)
		default:
			arrival = m.overtakeSpeculativeQueue(duration)
		}
		m.arrivals[needed] = arrival
	}
	done.at = max(done.at, arrival)
}

func isSpeculative(sent *request) bool {
	return sent.inode != nil && sent.class == pb.Class_CLASS_SPECULATIVE
}

// overtakeSpeculativeQueue returns the arrival of a transfer of duration, and delays the parts that it overtakes.
func (m *model) overtakeSpeculativeQueue(duration time.Duration) clock.Instant {
	start := max(m.prefetchIdle, m.now.Add(roundTripTime))
	m.speculativeQueue = slices.DeleteFunc(m.speculativeQueue, func(queued part) bool { return m.arrivals[queued] <= start })
	for _, queued := range m.speculativeQueue {
		m.arrivals[queued] = m.arrivals[queued].Add(duration)
	}
	for index, done := range m.inFlight {
		if isSpeculative(done.request) && done.at > start {
			m.inFlight[index].at = done.at.Add(duration)
		}
	}
	m.prefetchIdle = start.Add(duration)
	return m.prefetchIdle
}

func (m *model) transferFile(done *completion, id uint64, maxContent uint32) {
	inode := m.inodes[id]
	grant := &pb.Grant{Inode: inode, OwnerSite: remoteSite}
	if m.transferPart(done, part{id, inodePart}, inodeBytes); maxContent == 0 || inode.InlineLength <= maxContent {
		m.transferPart(done, part{id, contentPart}, int64(inode.InlineLength))
		if grant.InlineContent = []byte{}; len(inode.Slices) == 0 {
			done.completeFiles = append(done.completeFiles, id)
			return
		}
	}
	done.grants = append(done.grants, grant)
}

func (m *model) transferRange(done *completion, inode *pb.Inode, start, end uint64) {
	for block := int64(start / blockLength); len(inode.Slices) > 0 && block*blockLength < int64(end); block++ {
		m.transferPart(done, part{inode.Id, block}, min(blockLength, int64(inode.Size)-block*blockLength))
	}
}

func (m *model) startRequest(next *request) {
	done := completion{at: m.now, request: next}
	switch {
	case next.inode != nil:
		m.transferRange(&done, next.inode, next.start, next.end)
	case next.directory != nil:
		id := next.directory.id
		m.transferPart(&done, part{id, inodePart}, inodeBytes+40*int64(len(m.children[id])))
		done.grants = []*pb.Grant{{Inode: m.inodes[id], OwnerSite: remoteSite}}
		for _, child := range m.children[id] {
			done.grants[0].Entries = append(done.grants[0].Entries, &pb.Entry{Child: child})
			if !fragment.IsDirectory(child) && done.wanBytes < fragment.ListedFileBytes {
				m.transferFile(&done, child, next.maxContent)
			}
		}
	}
	for _, loaded := range next.files {
		m.transferFile(&done, loaded.id, next.maxContent)
	}
	m.inFlight, m.requestCount = append(m.inFlight, done), m.requestCount+1
}

func (m *model) runUntil(end clock.Instant) {
	for ; m.now < end; m.now = min(end, m.now.Add(planInterval)) {
		m.inFlight = slices.DeleteFunc(m.inFlight, func(done completion) bool {
			if done.at <= m.now {
				m.planner.finishRequest(done.request, &pb.Reply{Grants: done.grants, Fragments: done.completeFiles}, done.wanBytes, m.now)
			}
			return done.at <= m.now
		})
		for _, next := range m.planner.planRequests(m.now) {
			m.startRequest(next)
		}
	}
}

// waitForTransfer repeats transfer, because a speculative part can be overtaken during the wait.
func (m *model) waitForTransfer(transfer func(*completion)) {
	var done completion
	for transfer(&done); m.now < done.at; transfer(&done) {
		m.runUntil(done.at)
	}
}

func (m *model) walkPath(directory uint64) {
	if directory != fragment.RootID {
		m.walkPath(m.inodes[directory].Links[0].Directory)
		m.waitForTransfer(func(done *completion) { m.transferPart(done, part{directory, inodePart}, inodeBytes) })
		m.planner.observeDirectory(directory, m.now)
	}
}

// readRange reads the range [start, end) of a file, clipped to its size, at 1 GB/s if it is cached.
func (m *model) readRange(id, start, end uint64) {
	inode := m.inodes[id]
	m.walkPath(inode.Links[0].Directory)
	m.waitForTransfer(func(done *completion) { m.transferFile(done, id, 0) })
	prefixLength := m.planner.observeOpen(inode, m.now)
	for offset, end := start, min(end, inode.Size); offset < end; offset += mebibyte {
		length := min(mebibyte, end-offset)
		m.planner.observeRead(id, offset, int(length), m.now)
		m.waitForTransfer(func(done *completion) { m.transferRange(done, inode, offset, offset+length) })
		readAheadEnd := min(offset+length+blockcache.GetReadAhead(offset+length-start), inode.Size)
		if offset+length <= prefixLength {
			readAheadEnd = min(readAheadEnd, prefixLength)
		}
		m.transferRange(new(completion), inode, offset, readAheadEnd)
		m.readBytes += int64(length)
		m.runUntil(m.now + clock.Instant(length) + 50_000)
	}
	m.planner.observeClose(id)
}

func (m *model) readDirectories(directories []uint64) {
	for _, directory := range directories {
		for _, id := range m.children[directory] {
			m.readRange(id, 0, fragment.MaxFileSize)
		}
	}
}

// finishRun returns the time of the reads and lets the planner become idle.
func (m *model) finishRun() time.Duration {
	elapsed := time.Duration(m.now)
	m.runUntil(m.now.Add(5 * time.Second))
	return elapsed
}

func shuffleIDs(random *rand.Rand, ids []uint64) []uint64 {
	random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

func forEachShape(t *testing.T, run func(t *testing.T, m *model, leaves []uint64)) {
	for _, fanouts := range [][]int{{48}, {4, 3, 4}, {2, 2, 2, 2, 3}, {16, 16}} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(fanouts, seed), func(t *testing.T) {
				random, m := rand.New(rand.NewPCG(seed, 0)), newModel()
				drawSize := func() uint64 { return 1 << (10 + random.IntN(11)) }
				sequence := m.addInode(m.addInode(fragment.RootID, 0), 0)
				m.addTree(sequence, []int{8}, 100, drawSize)
				leafCount := 1
				for _, fanout := range fanouts {
					leafCount *= fanout
				}
				leaves := m.addTree(sequence, fanouts, 4000/leafCount, drawSize)
				m.addTree(sequence, []int{8}, 100, drawSize)
				run(t, m, shuffleIDs(random, leaves))
			})
		}
	}
}

func TestWholeShotArrivesNearTheLinkLimitWithoutItsNeighbours(t *testing.T) {
	forEachShape(t, func(t *testing.T, m *model, leaves []uint64) {
		m.readDirectories(leaves)
		limit := time.Duration(float64(m.readBytes)/bytesPerSecond*float64(time.Second)) + 8*roundTripTime
		// The credit covers the shot once 1/creditPerByte of it is read. Until then about half of the
		// directories miss, for two round trips each, which outlasts the transfer if they are small.
		if ramp := time.Duration(float64(len(leaves)) / creditPerByte * float64(roundTripTime)); ramp > limit {
			limit = ramp + limit/2
		}
		if elapsed := m.finishRun(); elapsed > limit*5/4 || float64(m.wanBytes) > 1.1*float64(m.readBytes) {
			t.Errorf("took %s of %s, with %d WAN bytes for %d", elapsed, limit, m.wanBytes, m.readBytes)
		}
	})
}

func (m *model) expectBoundedWaste(t *testing.T) {
	t.Helper()
	if m.finishRun(); m.wanBytes > 3*m.readBytes+64*mebibyte {
		t.Errorf("%d WAN bytes for %d read", m.wanBytes, m.readBytes)
	}
}

func TestTenthOfTheDirectoriesWastesLittle(t *testing.T) {
	forEachShape(t, func(t *testing.T, m *model, leaves []uint64) {
		m.readDirectories(leaves[:len(leaves)/10])
		m.expectBoundedWaste(t)
	})
}

func TestPartsOfLargeFilesWasteLittle(t *testing.T) {
	for _, start := range []uint64{0, 40 * mebibyte} {
		m := newModel()
		for _, leaf := range m.addTree(fragment.RootID, []int{5}, 20, func() uint64 { return 64 * mebibyte }) {
			for _, id := range m.children[leaf] {
				m.readRange(id, start, start+2*mebibyte)
			}
		}
		m.expectBoundedWaste(t)
	}
}

func TestStartsOfLargeFilesArriveAhead(t *testing.T) {
	m := newModel()
	for _, leaf := range m.addTree(fragment.RootID, []int{5}, 40, func() uint64 { return 64 * mebibyte }) {
		for _, id := range m.children[leaf] {
			m.readRange(id, 0, mebibyte)
		}
	}
	if elapsed := m.finishRun(); elapsed > 30*roundTripTime {
		t.Errorf("200 files took %s", elapsed)
	}
}

func TestFilesArriveWholeAfterAScanOfTheirHeaders(t *testing.T) {
	m := newModel()
	frames := m.children[m.addTree(fragment.RootID, nil, 100, func() uint64 { return 8 * mebibyte })[0]]
	var start time.Duration
	for _, length := range []uint64{4 << 10, fragment.MaxFileSize} {
		start = time.Duration(m.now)
		for _, id := range frames {
			m.readRange(id, 0, length)
		}
	}
	limit := time.Duration(float64(m.readBytes) / bytesPerSecond * float64(time.Second))
	if elapsed := m.finishRun() - start; elapsed > 5*limit/4 {
		t.Errorf("took %s for a transfer of %s", elapsed, limit)
	}
}

func TestEnteredDirectoryDoesNotWaitForSpeculativeRequests(t *testing.T) {
	m := newModel()
	leaves := m.addTree(fragment.RootID, []int{64}, 12, func() uint64 { return mebibyte })
	m.readDirectories(leaves[:16])
	m.planner.planRequests(m.now)
	if m.planner.hasRoom(pb.Class_CLASS_SPECULATIVE) {
		t.Fatalf("%d speculative bytes do not fill the window", m.planner.speculativeBytes)
	}
	files := m.children[leaves[63]]
	m.planner.observeOpen(m.inodes[files[0]], m.now)
	ranges := slices.DeleteFunc(m.planner.planRequests(m.now), func(next *request) bool {
		return next.inode == nil || next.class != pb.Class_CLASS_PREFETCH
	})
	if len(ranges) != len(files) {
		t.Errorf("%d of %d files were requested with CLASS_PREFETCH", len(ranges), len(files))
	}
}

func TestWindowCoversTheLatencyOfALongLink(t *testing.T) {
	const latency, requestBytes = 500 * time.Millisecond, mebibyte
	type transfer struct{ start, end clock.Instant }
	var tested window
	var inFlight []transfer
	var linkIdle clock.Instant
	for now := clock.Instant(1); now < clock.Instant(10*time.Second); now = now.Add(planInterval) {
		for ; len(inFlight) > 0 && inFlight[0].end <= now; inFlight = inFlight[1:] {
			tested.recordEnd(pb.Class_CLASS_PREFETCH, requestBytes, requestBytes, inFlight[0].start, now)
		}
		for tested.hasRoom(pb.Class_CLASS_PREFETCH) {
			tested.recordStart(pb.Class_CLASS_PREFETCH, requestBytes)
			linkIdle = max(linkIdle, now.Add(latency)).Add(requestBytes * time.Second / bytesPerSecond)
			inFlight = append(inFlight, transfer{now, linkIdle})
		}
		tested.recordRound()
	}
	if product := int64(latency.Seconds() * bytesPerSecond); tested.getLimit() < product || tested.getLimit() > 3*product {
		t.Errorf("the window is %d bytes for a bandwidth-delay product of %d", tested.getLimit(), product)
	}
}

func TestScatteredSmallFilesNeedFewRoundTrips(t *testing.T) {
	for _, shape := range []struct {
		fanouts   []int
		fileCount int
	}{{[]int{10, 20, 10}, 50}, {[]int{2500, 4}, 10}, {[]int{50}, 2000}} {
		random, m := rand.New(rand.NewPCG(1, 0)), newModel()
		var files []uint64
		for _, leaf := range m.addTree(fragment.RootID, shape.fanouts, shape.fileCount, func() uint64 { return 64 << random.IntN(7) }) {
			files = append(files, m.children[leaf]...)
		}
		for _, id := range shuffleIDs(random, files)[:5000] {
			m.readRange(id, 0, fragment.MaxFileSize)
		}
		if elapsed := m.finishRun(); elapsed > 50*roundTripTime {
			t.Errorf("shape %v took %s", shape, elapsed)
		}
	}
}

func TestScatteredOpensFetchASmallDirectoryWithOneRequest(t *testing.T) {
	m := newModel()
	leaves := m.addTree(fragment.RootID, []int{1000}, 10, func() uint64 { return 4 * fragment.MaxListedContent })
	for _, leaf := range shuffleIDs(rand.New(rand.NewPCG(1, 0)), leaves) {
		m.readRange(m.children[leaf][0], 0, fragment.MaxFileSize)
	}
	if m.finishRun(); m.requestCount > len(leaves)+2*maxListedBelow {
		t.Errorf("%d requests for %d directories", m.requestCount, len(leaves))
	}
}

func TestLargeDirectoryInRandomOrderNeedsFewRoundTrips(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 0)), newModel()
	leaves := m.addTree(fragment.RootID, nil, 10_000, func() uint64 { return 1 << (10 + random.IntN(8)) })
	for _, id := range shuffleIDs(random, slices.Clone(m.children[leaves[0]])) {
		m.readRange(id, 0, fragment.MaxFileSize)
	}
	if elapsed := m.finishRun(); elapsed > 500*roundTripTime {
		t.Errorf("took %s", elapsed)
	}
}

func TestOneFileFetchesNoOtherContent(t *testing.T) {
	m := newModel()
	leaves := m.addTree(fragment.RootID, []int{4}, 100, func() uint64 { return mebibyte })
	m.readRange(m.children[leaves[0]][0], 0, mebibyte)
	if m.finishRun(); m.wanBytes > mebibyte*5/4 {
		t.Errorf("%d WAN bytes", m.wanBytes)
	}
}

func TestLookupsWithoutOpensFetchOnlyInodes(t *testing.T) {
	m := newModel()
	for _, leaf := range m.addTree(fragment.RootID, []int{3, 3, 3}, 1000, func() uint64 { return 32 << 10 }) {
		m.walkPath(leaf)
		// A miss brings the siblings, and a listing only some of them.
		m.waitForTransfer(func(done *completion) {
			for _, id := range m.children[leaf] {
				m.transferFile(done, id, noContent)
			}
		})
		m.planner.observeLookup(leaf, m.now)
		m.runUntil(m.now.Add(openDelay))
	}
	if elapsed := m.finishRun(); elapsed > 18*roundTripTime || m.wanBytes > 6*mebibyte {
		t.Errorf("27 directories took %s and %d WAN bytes", elapsed, m.wanBytes)
	}
}
