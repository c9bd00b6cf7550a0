package prefetch

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	ownSite, ownerSite = 1, 2
	roundTrip          = 150 * time.Millisecond
	linkRate           = 125e6
	tick               = time.Millisecond
	grantLength        = 150
)

// fileSystem is a tree at another site, with the working sets that mounts have stored in it.
type fileSystem struct {
	inodes  map[uint64]*pb.Inode
	entries map[uint64][]*pb.Entry
	ids     map[string]uint64
	sets    map[uint64][]*pb.StoredWorkingSet
	// contents has those files whose bytes matter.
	contents   map[uint64][]byte
	storeCount int
}

func newFileSystem() *fileSystem {
	return &fileSystem{
		inodes: map[uint64]*pb.Inode{fragment.RootID: {Id: fragment.RootID}}, entries: map[uint64][]*pb.Entry{},
		ids: map[string]uint64{".": fragment.RootID}, sets: map[uint64][]*pb.StoredWorkingSet{}, contents: map[uint64][]byte{},
	}
}

// addFile creates or replaces a file, and its directories. A negative size makes a directory.
func (fs *fileSystem) addFile(name string, size int) uint64 {
	parent := fs.ids[path.Dir(name)]
	if parent == 0 {
		parent = fs.addFile(path.Dir(name), -1)
	}
	id, base := fragment.NewID(ownerSite, uint32(len(fs.inodes)%16), uint64(len(fs.inodes)), size < 0), []byte(path.Base(name))
	inode := &pb.Inode{Id: id, Mode: syscall.S_IFREG, Size: uint64(max(size, 0)), Links: []*pb.ParentLink{{Directory: parent, Name: base}}}
	if size > fragment.MaxInlineLength {
		inode.Slices = []*pb.Slice{{Length: uint32(size), Extent: &pb.Extent{Site: ownerSite}}}
	} else {
		inode.InlineLength = uint32(inode.Size)
	}
	fs.entries[parent] = append(slices.DeleteFunc(fs.entries[parent], func(entry *pb.Entry) bool { return entry.Child == fs.ids[name] }), &pb.Entry{Name: base, Child: id})
	fs.inodes[id], fs.ids[name], fs.inodes[parent].EntryCount = inode, id, uint64(len(fs.entries[parent]))
	return id
}

type blockID struct{ file, index uint64 }

// transfer is a reply that waits for the link, or is on it.
type transfer struct {
	class            pb.Class
	remainingBytes   int
	readyAt, endsAt  clock.Instant
	finish           func()
	hasEnded, isSent bool
}

// model is a cold mount and site, joined to a fileSystem by a link with priorities. It implements View.
type model struct {
	*fileSystem
	plan *planner
	now  clock.Instant
	// hasData has an element for each cached inode.
	hasData       map[uint64]bool
	blocks        map[blockID]*transfer
	transfers     []*transfer
	wanBytes      int
	isChanged     bool
	queuePosition int64
	// With isAtBusySite, the site has everything, and the delays are those of its nodes. firstWANFetch is then the only one.
	isAtBusySite  bool
	firstWANFetch clock.Instant
}

func newModel(fs *fileSystem) *model {
	created := &model{fileSystem: fs, now: clock.Instant(time.Hour), hasData: map[uint64]bool{}, blocks: map[blockID]*transfer{}}
	created.plan = newPlanner(created, Config{Site: ownSite, MetadataCacheBytes: 512 << 20, BlockCacheBytes: 1 << 30})
	return created
}

func (sim *model) GetCached(id uint64) Cached {
	if hasData, isCached := sim.hasData[id]; isCached {
		return Cached{Inode: sim.inodes[id], Site: ownerSite, HasData: hasData, Entries: sim.entries[id], Content: sim.contents[id]}
	}
	return Cached{}
}

func (sim *model) GetParent(directory uint64) uint64 {
	if _, isCached := sim.hasData[directory]; isCached && directory != fragment.RootID {
		return sim.inodes[directory].Links[0].Directory
	}
	return 0
}

func (sim *model) GetCachedChild(directory uint64, name string) uint64 {
	index := slices.IndexFunc(sim.entries[directory], func(entry *pb.Entry) bool { return string(entry.Name) == name })
	if index < 0 || !sim.hasData[directory] {
		return 0
	}
	return sim.entries[directory][index].Child
}

func (sim *model) DropGuess(id uint64) { delete(sim.hasData, id) }

func (*model) GetLink(site uint32) *pb.LinkEstimate {
	return &pb.LinkEstimate{Site: site, RoundTripNs: int64(roundTrip), BytesPerSecond: linkRate}
}

func (sim *model) GetLastWANFetch() clock.Instant {
	if sim.isAtBusySite {
		return sim.firstWANFetch
	}
	return sim.now
}

func (sim *model) ReserveQueuePosition(byteCount int64) int64 {
	sim.queuePosition += byteCount
	return sim.queuePosition
}

// GetProcess makes each hundred threads one process.
func (*model) GetProcess(thread uint32) (process, parent uint32) { return thread / 100 * 100, 1 }

func (sim *model) startTransfer(class pb.Class, byteCount int, finish func()) *transfer {
	sim.wanBytes += byteCount
	sim.transfers = append(sim.transfers, &transfer{class: class, remainingBytes: byteCount, readyAt: sim.now.Add(roundTrip / 2), finish: finish})
	return sim.transfers[len(sim.transfers)-1]
}

// advanceTime runs the link and the planner for one tick.
func (sim *model) advanceTime() {
	sim.now = sim.now.Add(tick)
	slices.SortStableFunc(sim.transfers, func(a, b *transfer) int { return cmp.Compare(a.class, b.class) })
	budget := int(linkRate * tick.Seconds())
	for _, next := range slices.Clone(sim.transfers) {
		if !next.isSent && next.readyAt <= sim.now && budget > 0 {
			sentBytes := min(budget, next.remainingBytes)
			budget, next.remainingBytes = budget-sentBytes, next.remainingBytes-sentBytes
			next.isSent, next.endsAt = next.remainingBytes == 0, sim.now.Add(roundTrip/2)
		}
		if next.hasEnded = next.isSent && next.endsAt <= sim.now; next.hasEnded {
			next.finish()
			sim.isChanged = true
		}
	}
	sim.transfers = slices.DeleteFunc(sim.transfers, func(next *transfer) bool { return next.hasEnded })
	if isDue := time.Duration(sim.now)%(5*tick) == 0; isDue && (sim.isChanged || sim.plan.isRamping) || time.Duration(sim.now)%idlePlanInterval == 0 {
		sim.isChanged = false
		for _, next := range sim.plan.planRequests(sim.now) {
			sim.startRequest(next)
		}
	}
}

func (sim *model) runFor(duration time.Duration) {
	for range duration / tick {
		sim.advanceTime()
	}
}

// startLoad returns the transfer of load, and its size.
func (sim *model) startLoad(load *pb.Load, class pb.Class, finish func()) (started *transfer, byteCount int) {
	hasData := map[uint64]bool{}
	addGrant := func(id uint64) {
		inode := sim.inodes[id]
		hasData[id] = inode.InlineLength <= load.MaxContent && inode.EntryCount <= uint64(load.MaxEntries)
		if byteCount += grantLength; hasData[id] {
			byteCount += int(inode.InlineLength) + int(inode.EntryCount)*entryBytes
		}
	}
	for _, id := range load.Fragments {
		if load.AvoidsWan && !sim.isAtBusySite {
			break
		}
		addGrant(id)
		for index, end := 0, byteCount+int(load.ListedFileBytes); hasData[id] && index < len(sim.entries[id]) && byteCount < end; index++ {
			if child := sim.entries[id][index].Child; !fragment.IsDirectory(child) {
				addGrant(child)
			}
		}
	}
	return sim.startTransfer(class, byteCount, func() {
		for id, isComplete := range hasData {
			sim.hasData[id] = sim.hasData[id] || isComplete
		}
		finish()
	}), byteCount
}

// startBlocks returns the transfers that bring ranges of file, and the size of the new ones.
func (sim *model) startBlocks(file *pb.Inode, ranges []Range, class pb.Class) (transfers []*transfer, byteCount int) {
	for _, part := range ranges {
		for offset := part.Start &^ (block.Size - 1); offset < min(part.End, file.Size); offset += block.Size {
			id, length := blockID{file.Id, offset}, int(min(block.Size, file.Size-offset))
			if sim.blocks[id] == nil {
				sim.blocks[id], byteCount = sim.startTransfer(class, length, func() {}), byteCount+length
			}
			if running := sim.blocks[id]; !running.hasEnded {
				running.class, transfers = min(running.class, class), append(transfers, running)
			}
		}
	}
	return transfers, byteCount
}

func (sim *model) startRequest(next *request) {
	finish := func() {
		if sim.isAtBusySite {
			next.wanBytes = 0
		}
		sim.plan.finishRequest(next)
	}
	switch {
	case next.load != nil && next.load.AvoidsWan && !sim.isAtBusySite:
		finish()
	case next.load != nil:
		_, byteCount := sim.startLoad(next.load, next.class, finish)
		next.wanBytes = int64(byteCount)
	case next.scanned != nil:
		next.references = scanReferences(sim.contents[next.scanned.Id])
		finish()
	case next.file != nil:
		transfers, byteCount := sim.startBlocks(next.file, next.ranges, next.class)
		if next.wanBytes = int64(byteCount); len(transfers) == 0 {
			finish()
		} else {
			last, previous := transfers[len(transfers)-1], transfers[len(transfers)-1].finish
			last.finish = func() { previous(); finish() }
		}
	case len(next.workingSet.Content) > 0:
		sim.storeCount++
		sim.startTransfer(pb.Class_CLASS_PREFETCH, 0, finish)
		sim.sets[next.directory] = append(sim.sets[next.directory], next.workingSet)
	default:
		for _, set := range sim.sets[next.directory] {
			if next.answer == nil || string(set.Name) == string(next.workingSet.Name) || string(next.answer.Name) != string(next.workingSet.Name) {
				next.answer = set
			}
		}
		sim.startTransfer(pb.Class_CLASS_PREFETCH, len(next.answer.GetContent()), finish)
	}
}

// operation looks up path and, with ranges, opens the file and reads them. The thread then computes for duration.
type operation struct {
	path     string
	ranges   []Range
	duration time.Duration
}

// thread performs the accesses of one operation after another.
type thread struct {
	number   uint32
	accesses []Access
	awaited  []*transfer
	missedAt clock.Instant
	duration time.Duration
	busyEnd  clock.Instant
}

func (sim *model) listAccesses(next operation) (accesses []Access) {
	inode, names := sim.inodes[fragment.RootID], strings.Split(next.path, "/")
	for index := range names {
		accesses = append(accesses, Access{Kind: KindLookup, Inode: inode})
		inode = sim.inodes[sim.ids[path.Join(names[:index+1]...)]]
	}
	if accesses = append(accesses, Access{Kind: KindLookup, Inode: inode}); next.ranges == nil {
		return accesses
	}
	accesses = append(accesses, Access{Kind: KindOpen, Inode: inode})
	for _, part := range next.ranges {
		accesses = append(accesses, Access{Kind: KindRead, Inode: inode, Offset: part.Start, Length: int(min(part.End, inode.Size) - part.Start)})
	}
	if inode.Size > largeFileLength && len(next.ranges) == 1 {
		accesses = append(accesses, Access{Kind: KindClose, Inode: inode, Offset: min(next.ranges[0].End, inode.Size)})
	}
	return accesses
}

// runAccesses reports whether the thread's operation has ended.
func (sim *model) runAccesses(current *thread) bool {
	for len(current.accesses) > 0 {
		if current.awaited = slices.DeleteFunc(current.awaited, func(awaited *transfer) bool { return awaited.hasEnded }); len(current.awaited) > 0 {
			return false
		}
		access := current.accesses[0]
		hasData, hasInode := sim.hasData[access.Inode.Id]
		if !hasInode || !hasData && (access.Kind == KindRead || fragment.IsDirectory(access.Inode.Id)) {
			load := &pb.Load{Fragments: []uint64{access.Inode.Id}, MaxContent: fragment.MaxInlineLength, MaxEntries: 1 << 17}
			started, _ := sim.startLoad(load, pb.Class_CLASS_DEMAND, func() {})
			current.awaited = []*transfer{started}
		} else if access.Kind == KindRead && len(access.Inode.Slices) > 0 {
			current.awaited, _ = sim.startBlocks(access.Inode, []Range{{access.Offset, access.Offset + uint64(access.Length)}}, pb.Class_CLASS_DEMAND)
		}
		if len(current.awaited) > 0 {
			current.missedAt = cmp.Or(current.missedAt, sim.now)
			continue
		}
		access.Thread, access.Site, access.MissedSite, access.MissedAt, access.time = current.number, ownerSite, ownerSite, current.missedAt, sim.now
		sim.plan.observeAccess(&access)
		if current.accesses, current.missedAt, sim.isChanged = current.accesses[1:], 0, true; len(current.accesses) == 0 {
			current.busyEnd = sim.now.Add(current.duration)
		}
	}
	return sim.now >= current.busyEnd
}

// runProcess returns the time that threadCount threads of process need for operations, beyond that with a warm mount.
func (sim *model) runProcess(process uint32, threadCount int, operations []operation) (delay time.Duration) {
	start, threads := sim.now, map[int]*thread{}
	for index := range threadCount {
		threads[index] = &thread{number: 100*process + uint32(index)}
	}
	for _, next := range operations {
		delay -= max(next.duration, tick) / time.Duration(threadCount)
	}
	for ; len(threads) > 0; sim.advanceTime() {
		for _, index := range slices.Sorted(maps.Keys(threads)) {
			if current := threads[index]; !sim.runAccesses(current) {
				continue
			} else if len(operations) == 0 {
				delete(threads, index)
			} else {
				current.accesses, current.duration, operations = sim.listAccesses(operations[0]), operations[0].duration, operations[1:]
				sim.runAccesses(current)
			}
		}
	}
	return delay + sim.now.Sub(start)
}
