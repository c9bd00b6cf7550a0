package prefetch

import (
	"cmp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// After recordingPause without new accesses a recording is stored, and the next open may begin another task. One
	// with minRecordedCount opens and ranges goes on for recordingTimeout. A smaller one is not worth storing, and ends.
	recordingPause   = 3 * time.Second
	recordingTimeout = 30 * time.Second
	minRecordedCount = 16
	// maxRecordingCount bounds the groups of processes that are recorded at a time, and maxProcessCount their threads.
	maxRecordingCount = 256
	maxProcessCount   = 4096
	// A process joins the recording of one of its nearest maxAncestorCount ancestors.
	maxAncestorCount = 4
	// A recording asks for sets at up to maxHeadCount files, and is stored under up to maxStoredHeadCount of them.
	maxHeadCount       = 16
	maxStoredHeadCount = 4
	// A listing of up to maxRecordedEntryCount entries counts as a use of their attributes.
	maxRecordedEntryCount = 512
	// A recording is stored only if more than 1/newAccessDivisor of it is new.
	newAccessDivisor = 20
	// A mount stores storeBurstBytes of sets at once, and storeRate bytes per second after that. A set counts as at least minStoreBytes.
	storeBurstBytes = 32 << 20
	storeRate       = 200 << 10
	minStoreBytes   = 128 << 10
)

// head is an open that may be the cause of all that follows it: the first after a pause, or the first in a new branch
// of the directory above all the recording's files. An interpreter, a plug-in and a scene each get one.
type head struct {
	key setKey
	// start is the number of accesses before the open. depth is that of the directory where it branched off, or 0 after a pause.
	start, depth int
	isAsked      bool
}

// recording is the working set of a process and its descendants.
type recording struct {
	set workingset.Set
	// members has those of set by ID, and useCount counts the opens and the ranges.
	members  map[uint64]*workingset.Member
	useCount int
	heads    []head
	// process is the one that began the recording.
	process uint32
	// commonPath leads from the root to the directory above all opened files. branches has its children that lead to them.
	commonPath []uint64
	branches   map[uint64]struct{}
	hasMissed  bool
	// storedCount is the length of set when it was last compared with the stored ones, which happened at storedAt.
	storedCount                  int
	startedAt, storedAt, lastUse clock.Instant
}

func (recorded *recording) hasEnded(now clock.Instant) bool {
	idle := now.Sub(recorded.lastUse)
	return idle > recordingTimeout || idle > recordingPause && recorded.useCount < minRecordedCount
}

// recorder follows the groups of processes of one mount.
type recorder struct {
	recordings []*recording
	// byThread has the recording of each thread and process.
	byThread *simplelru.LRU[uint32, *recording]
	// askedAt has when each directory was asked for a set.
	askedAt      *simplelru.LRU[uint64, clock.Instant]
	storeLimiter *rate.Limiter
	// storeCount is the number of requests about sets that are in flight.
	storeCount int
	// awaitedAsk is the first request of a recording while it is in flight. Guesses of extents wait for it.
	awaitedAsk *request
}

func newRecorder() recorder {
	byThread, _ := simplelru.NewLRU[uint32, *recording](maxProcessCount, nil) // Fails only for a size below 1.
	askedAt, _ := simplelru.NewLRU[uint64, clock.Instant](maxProcessCount, nil)
	return recorder{byThread: byThread, askedAt: askedAt, storeLimiter: rate.NewLimiter(storeRate, storeBurstBytes)}
}

// findRecording returns the recording that access belongs to, or nil. Only an open begins one.
func (plan *planner) findRecording(access *Access) *recording {
	getRunning := func(thread uint32) *recording {
		if recorded, _ := plan.byThread.Get(thread); recorded != nil && !recorded.hasEnded(plan.now) {
			return recorded
		}
		return nil
	}
	recorded := getRunning(access.Thread)
	beginsTask := func() bool { return access.Kind == KindOpen && plan.now.Sub(recorded.lastUse) > recordingPause }
	if _, isKnown := plan.byThread.Peek(access.Thread); recorded != nil && !beginsTask() || access.Kind != KindOpen && (isKnown || len(plan.recordings) == 0) {
		return recorded
	}
	process, parent := plan.view.GetProcess(access.Thread)
	recorded = cmp.Or(getRunning(process), recorded)
	for count := 0; recorded == nil && parent > 1 && count < maxAncestorCount; count++ {
		if recorded = getRunning(parent); recorded == nil {
			_, parent = plan.view.GetProcess(parent)
		}
	}
	// A child that starts after a pause continues its parent's task. The process itself has been given another.
	if recorded != nil && recorded.process == process && beginsTask() {
		recorded = nil
	}
	if recorded == nil && access.Kind == KindOpen && len(plan.recordings) < maxRecordingCount {
		recorded = &recording{members: map[uint64]*workingset.Member{}, process: process, startedAt: plan.now, storedAt: plan.now}
		plan.recordings = append(plan.recordings, recorded)
	}
	if plan.byThread.Add(access.Thread, recorded); process != 0 {
		plan.byThread.Add(process, recorded)
	}
	return recorded
}

// recordAccess adds access to the recording of its process.
func (plan *planner) recordAccess(access *Access, isPredicted bool) {
	recorded := plan.findRecording(access)
	if recorded == nil {
		return
	}
	inode, isAfterPause := access.Inode, plan.now.Sub(recorded.lastUse) > recordingPause
	recorded.hasMissed = recorded.hasMissed || plan.now.Sub(plan.lastMiss) < activeTimeout
	if uint64(len(recorded.set.Accesses)) >= min(plan.maxNodeCount/4, workingset.MaxAccessCount) {
		return
	}
	previousCount := len(recorded.set.Accesses)
	switch {
	case inode == nil:
		plan.recordDirectory(recorded, access.Directory, 0)
	case fragment.IsDirectory(inode.Id):
		plan.recordDirectory(recorded, inode.Id, 0)
	case len(inode.Links) > 0:
		plan.recordFile(recorded, access, isAfterPause, isPredicted)
	}
	if access.Kind == KindListing {
		plan.recordListedFiles(recorded, access.Directory)
	}
	// Lookups precede the open that ends a pause.
	if len(recorded.set.Accesses) > previousCount && !isAfterPause || access.Kind == KindOpen {
		recorded.lastUse = plan.now
	}
}

// recordDirectory also records its ancestors, whose lookups the kernel may have cached.
func (plan *planner) recordDirectory(recorded *recording, id uint64, depth int) {
	if id != 0 && recorded.members[id] == nil && depth < maxTreeDepth {
		plan.recordDirectory(recorded, plan.view.GetParent(id), depth+1)
		recorded.members[id] = recorded.set.AddMember(workingset.Member{ID: id})
	}
}

// recordListedFiles records the files of a listing. It gives the kernel their attributes, so the mount sees no later stat of them.
func (plan *planner) recordListedFiles(recorded *recording, directory uint64) {
	entries := plan.view.GetCached(directory).Entries
	if len(entries) > maxRecordedEntryCount {
		return
	}
	for _, entry := range entries {
		if !fragment.IsDirectory(entry.Child) && recorded.members[entry.Child] == nil {
			recorded.members[entry.Child] = recorded.set.AddMember(workingset.Member{ID: entry.Child, Parent: directory, Name: string(entry.Name)})
		}
	}
}

func (plan *planner) recordFile(recorded *recording, access *Access, isAfterPause, isPredicted bool) {
	inode, link := access.Inode, access.Inode.Links[0]
	member := recorded.members[inode.Id]
	if access.Kind == KindOpen {
		recorded.useCount++
		if len(recorded.heads) < maxHeadCount && inode.Mode&syscall.S_IFMT == syscall.S_IFREG {
			plan.recordHead(recorded, inode, isAfterPause, isPredicted)
		}
	}
	if member == nil {
		plan.recordDirectory(recorded, link.Directory, 0)
		member = recorded.set.AddMember(workingset.Member{ID: inode.Id, Parent: link.Directory, Name: string(link.Name)})
		recorded.members[inode.Id] = member
	}
	if access.Kind != KindLookup {
		member.InlineLength = inode.InlineLength
	}
	if access.Kind == KindRead && len(inode.Slices) > 0 {
		previousCount := len(recorded.set.Accesses)
		for unitIndex, pages := range workingset.IterateUnits(access.Offset, access.Length) {
			recorded.set.AddPages(member, unitIndex, pages)
		}
		if member.Slices = nil; len(inode.Slices) <= workingset.MaxSliceCount {
			member.Slices = inode.Slices
		}
		// Read-ahead serves a sequential reader without a set.
		if len(recorded.set.Accesses) > previousCount && !access.IsSequential {
			recorded.useCount++
		}
	}
}

// recordHead adds the open of file to the heads if it is one.
func (plan *planner) recordHead(recorded *recording, file *pb.Inode, isAfterPause, isPredicted bool) {
	link, path := file.Links[0], []uint64{0} // The files of one directory are one branch.
	for id := link.Directory; id != 0 && len(path) < maxTreeDepth; id = plan.view.GetParent(id) {
		path = append(path, id)
	}
	slices.Reverse(path)
	if len(recorded.heads) == 0 {
		recorded.commonPath, recorded.branches = path[:len(path)-1], map[uint64]struct{}{}
	}
	depth := 0
	for depth < len(recorded.commonPath) && path[depth] == recorded.commonPath[depth] {
		depth++
	}
	if depth < len(recorded.commonPath) {
		recorded.commonPath, recorded.branches = recorded.commonPath[:depth], map[uint64]struct{}{recorded.commonPath[depth]: {}}
	}
	_, isKnown := recorded.branches[path[depth]]
	recorded.branches[path[depth]] = struct{}{}
	if isAfterPause || len(recorded.heads) == 0 { // The read of a symbolic link, such as an interpreter's name, may have ended the pause.
		depth = 0
	}
	if isAfterPause || !isKnown {
		key := setKey{link.Directory, string(link.Name)}
		if fragment.IsSealed(file.Id) { // Only the root of a sealed tree is a fragment.
			key = setKey{fragment.GetSealedRoot(file.Id), strconv.Itoa(fragment.GetSealedIndex(file.Id))}
		}
		added := head{key: key, start: len(recorded.set.Accesses), depth: depth, isAsked: isPredicted}
		recorded.heads = append(recorded.heads, added)
	}
}

// planRecordings asks for the sets of new heads, and stores the recordings that have paused.
func (plan *planner) planRecordings() {
	plan.recordings = slices.DeleteFunc(plan.recordings, func(recorded *recording) bool {
		for index := range recorded.heads {
			// A process that finds everything in the mount needs no set.
			if asked := &recorded.heads[index]; !asked.isAsked && recorded.hasMissed && !plan.isPaused() {
				asked.isAsked = true
				plan.askForSet(asked.key, asked.depth == 0)
			}
		}
		// One that never pauses is stored each time its age has doubled.
		isDue := plan.now.Sub(recorded.storedAt) > max(recorded.storedAt.Sub(recorded.startedAt), recordingTimeout)
		if isDue || plan.now.Sub(recorded.lastUse) > recordingPause {
			plan.storeRecording(recorded)
		}
		return recorded.hasEnded(plan.now)
	})
}

// callWorkingSet sends a request about a set, and passes the decoded answer to callback. That is empty if there is none.
func (plan *planner) callWorkingSet(key setKey, content []byte, callback func(key setKey, set *workingset.Set)) *request {
	added := &request{directory: key.directory, workingSet: &pb.StoredWorkingSet{Name: []byte(key.name), Content: content}}
	added.callbacks = append(added.callbacks, func(float64) {
		if plan.storeCount--; added.err != nil || callback == nil {
			return
		}
		set, err := workingset.Decode(added.answer.GetContent())
		if err != nil {
			set = new(workingset.Set) // The next recording replaces it.
		}
		callback(setKey{key.directory, string(added.answer.GetName())}, set)
	})
	plan.storeCount++
	plan.addRequest(added)
	return added
}

func (plan *planner) askForSet(key setKey, isFirst bool) {
	if askedAt, found := plan.askedAt.Peek(key.directory); found && plan.now.Sub(askedAt) < recordingPause || plan.findReplay(key) != nil {
		return
	}
	plan.askedAt.Add(key.directory, plan.now)
	asked := plan.callWorkingSet(key, nil, func(found setKey, set *workingset.Set) {
		if len(set.Accesses) > 0 {
			plan.startReplay(found, set)
		}
	})
	asked.workingSet.AcceptsOutdated = true
	if isFirst && plan.awaitedAsk == nil {
		plan.awaitedAsk, asked.callbacks = asked, append(asked.callbacks, func(float64) { plan.awaitedAsk = nil })
	}
}

// storeRecording merges what is new in recorded into the sets of its heads.
func (plan *planner) storeRecording(recorded *recording) {
	newCount := len(recorded.set.Accesses) - recorded.storedCount
	if recorded.storedAt = plan.now; recorded.useCount < minRecordedCount || newCount*newAccessDivisor <= recorded.storedCount {
		return
	}
	plan.recordMissingNames(recorded)
	accesses := slices.Clone(recorded.set.Accesses)
	recorded.storedCount = len(accesses)
	heads := slices.DeleteFunc(slices.Clone(recorded.heads), func(candidate head) bool {
		return candidate.depth > len(recorded.commonPath) || len(accesses)-candidate.start < minRecordedCount
	})
	plan.storeUnderHeads(heads[:min(len(heads), maxStoredHeadCount)], accesses)
}

// storeUnderHeads stores accesses under the first of heads, and goes on to the others only if that set lacked them.
func (plan *planner) storeUnderHeads(heads []head, accesses []workingset.Access) {
	if len(heads) == 0 {
		return
	}
	key, following := heads[0].key, accesses[heads[0].start:]
	isKnown := func(set *workingset.Set) bool { return set.CountMissing(following)*newAccessDivisor <= len(following) }
	if running := plan.findReplay(key); running != nil && isKnown(running.set) {
		return
	}
	plan.callWorkingSet(key, nil, func(found setKey, previous *workingset.Set) {
		if isKnown(previous) {
			return
		}
		if found != key {
			previous = new(workingset.Set) // It is the set of another file.
		}
		if encoded := workingset.Merge(previous, following).Encode(); plan.storeLimiter.AllowN(time.Unix(0, int64(plan.now)), max(len(encoded), minStoreBytes)) {
			plan.callWorkingSet(key, encoded, nil)
			plan.storeUnderHeads(heads[1:], accesses)
		}
	})
}
