package volume

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// createDelay is the longest time that a create stays buffered.
	createDelay = 100 * time.Millisecond
	// maxPendingCreates bounds the buffered creates of one directory.
	maxPendingCreates = 1024
	// maxListedEntries is the largest directory that is listed when its write lease is acquired, so
	// that the lookups of new names need no request.
	maxListedEntries = 64 << 10

	// The write lease is acquired for the minCreateRun-th create in a row, each within
	// directoryIdleTimeout of the one before, and for the first within maxNewAge of the mount's own mkdir: rsync
	// makes directories far ahead of their files. After a recall it is not acquired for a time that doubles with each further recall.
	minCreateRun     = 3
	maxNewAge        = time.Minute
	minRecallBackoff = 2 * time.Second
	maxRecallBackoff = 2 * time.Minute
	// maxCreateRecords bounds the directories whose creates are remembered.
	maxCreateRecords = 1024
)

// createHistory decides in which directories a write lease is worth its two log entries.
type createHistory struct {
	mutex   sync.Mutex
	records *simplelru.LRU[uint64, *createRecord]
}

type createRecord struct {
	// The next create before runEnd continues a run of runLength.
	runLength          int
	runEnd, backoffEnd clock.Instant
	backoff            time.Duration
}

func (history *createHistory) getRecordLocked(directory uint64) *createRecord {
	if history.records == nil {
		history.records, _ = simplelru.NewLRU[uint64, *createRecord](maxCreateRecords, nil) // It fails only for a size below 1.
	}
	record, found := history.records.Get(directory)
	if !found {
		record = new(createRecord)
		history.records.Add(directory, record)
	}
	return record
}

// recordCreate reports whether the directory's write lease should be acquired.
func (history *createHistory) recordCreate(directory uint64, now clock.Instant) bool {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	record := history.getRecordLocked(directory)
	if now > record.runEnd {
		record.runLength = 0
	}
	record.runLength, record.runEnd = record.runLength+1, now.Add(directoryIdleTimeout)
	return record.runLength >= minCreateRun && now >= record.backoffEnd
}

// recordNewDirectory makes the next create in directory acquire its write lease. No other mount uses a
// new directory yet, and the acquisition takes as long as the unbuffered create that it replaces.
func (history *createHistory) recordNewDirectory(directory uint64, now clock.Instant) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	record := history.getRecordLocked(directory)
	record.runLength, record.runEnd = minCreateRun-1, now.Add(maxNewAge)
}

func (history *createHistory) isInBackoff(directory uint64) bool {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	return clock.Now() < history.getRecordLocked(directory).backoffEnd
}

func (history *createHistory) recordRecall(directory uint64) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	record, now := history.getRecordLocked(directory), clock.Now()
	if now < record.backoffEnd {
		return // The owner has repeated its request.
	}
	if now.Sub(record.backoffEnd) > maxRecallBackoff {
		record.backoff = 0
	}
	record.backoff = min(max(2*record.backoff, minRecallBackoff), maxRecallBackoff)
	record.backoffEnd = now.Add(record.backoff)
}

// pendingCreate is a file that exists only in this mount. It is immutable.
type pendingCreate struct {
	directory *directoryWriter
	caller    *pb.Credentials
	create    *pb.Create
	// content is nil, or the inline content or stored extents that create.Attributes follows. The file's buffer
	// is empty while it is not nil. Otherwise the buffer's writes follow create.Attributes.
	content *pb.ContentChange
	// inode is what the owner will make of create and content.
	inode *pb.Inode
}

func (pending *pendingCreate) buildMutation(commit *pb.CommitWrite) *pb.Mutation {
	create := pending.create.CloneVT()
	if commit.Change != nil || commit.Release {
		create.Commit = commit
	}
	// The owner applies the attributes after the commit. If the writes came later, their time must stay.
	if create.Attributes != nil && commit.Change != pending.content {
		create.Attributes.MtimeNs, create.TimeNs = nil, max(create.TimeNs, commit.Change.GetMtimeNs())
	}
	// addPending and bufferAttributes have checked their callers, under the directory's write lease.
	return &pb.Mutation{Credentials: permission.SkipChecks(pending.caller), Kind: &pb.Mutation_Create{Create: create}}
}

// clearPending ends the overlay of a create that was committed or rejected. The caller holds operation.
func (writer *fileWriter) clearPending() {
	pending := writer.pending
	if pending == nil {
		return
	}
	writer.mutex.Lock()
	writer.pending = nil
	writer.generation++
	writer.mutex.Unlock()
	pending.directory.mutex.Lock()
	defer pending.directory.mutex.Unlock()
	delete(pending.directory.pending, string(pending.create.Name))
}

// isSquashed reports whether the owner's node changes caller, which an overlay would not show.
func (volume *Volume) isSquashed(caller *pb.Credentials) bool {
	return volume.HasRootSquash() && (caller.GetUid() == 0 || caller.GetGid() == 0)
}

// createBuffered creates a file without a request. It returns no handle if that is not possible,
// and the owner must decide. The caller has locked the name.
func (volume *Volume) createBuffered(ctx context.Context, caller *pb.Credentials, create *pb.Create, flags int) (Entry, *Handle) {
	if volume.isSquashed(caller) || create.Mode&syscall.S_ISGID != 0 {
		return Entry{}, nil
	}
	state := volume.states.retainState(create.Directory)
	defer volume.states.releaseState(state)
	writer := volume.getDirectoryWriter(state)
	if volume.creates.recordCreate(create.Directory, clock.Now()) {
		writer.acquireIfUncontended(ctx, caller)
	}
	pending := &pendingCreate{directory: writer, caller: caller.CloneVT(), create: create.CloneVT()}
	handle, expiry := writer.addPending(pending, flags)
	if handle == nil {
		return Entry{}, nil
	}
	volume.config.Invalidator.PrepareMutation([]uint64{create.Directory}, []Name{{create.Directory, string(create.Name)}})
	volume.countDirectoryWrite(create.Directory)
	return Entry{Attributes: buildAttributes(session.View{Inode: pending.inode}, new(filebuffer.Buffer)), Expiry: expiry}, handle
}

// acquireIfUncontended acquires the lease if this mount has a read lease on the directory, which the
// owner withholds while other mounts change it. A failure only leaves creates unbuffered.
//
// Concurrent creates wait here. Unbuffered, they would make the listing below miss, and its request
// would replace the read lease that they keep.
func (writer *directoryWriter) acquireIfUncontended(ctx context.Context, caller *pb.Credentials) {
	writer.operation.Lock()
	defer writer.operation.Unlock()
	view, isLeased := writer.volume.session.PeekKept(writer.state.id, false)
	if writer.Fence != 0 || !isLeased || writer.volume.creates.isInBackoff(writer.state.id) {
		return
	}
	granted, _ := writer.acquireLease(ctx, caller, new(pb.AcquireWrite), 0)
	if granted == nil {
		return
	}
	if view.Inode.EntryCount <= maxListedEntries {
		_, _ = writer.volume.session.Read(ctx, writer.state.id, session.Query{List: true, IsExact: true})
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.reservation, writer.lastUse = granted.CloneVT(), clock.Now()
	writer.setTimer(directoryIdleTimeout)
}

// addPending completes pending and opens its file, if the lease is valid, the name is known to be free,
// and the directory exists, has room and admits the caller.
func (writer *directoryWriter) addPending(pending *pendingCreate, flags int) (*Handle, clock.Instant) {
	volume, create, name := writer.volume, pending.create, string(pending.create.Name)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.reservation == nil || writer.pending[name] != nil || len(writer.pending) >= maxPendingCreates {
		return nil, 0
	}
	existing, isKnown := volume.session.Peek(create.Directory, session.Query{Name: name})
	directory, isHeld := writer.peekLeasedLocked()
	if !isKnown || existing.Entry != nil || !isHeld || directory.Inode.EntryCount+uint64(len(writer.pending)) >= fragment.MaxEntryCount {
		return nil, 0
	}
	addition := &pb.Operation{Kind: &pb.Operation_SetEntry{SetEntry: new(pb.SetEntry)}}
	if state.IsOrphan(directory.Inode) || state.CheckPermission(volume.getEffectiveCaller(pending.caller), directory.Inode, addition) != nil {
		return nil, 0
	}
	now := clock.GetWallTime()
	if now.Add(-time.Microsecond).UnixNano() < max(directory.Inode.CtimeNs, writer.lastCreateNs) {
		return nil, 0 // This clock would not advance the directory's times, which only an unbuffered create always does.
	}
	writer.lastUse, writer.lastCreateNs = clock.Now(), now.UnixNano()
	create.File, create.DirectoryFence, create.TimeNs = writer.takeFileIDLocked(), writer.Fence, writer.lastCreateNs
	pending.inode = predictInode(create, pending.caller, directory.Inode)

	// Nothing else knows the new ID yet, so the file's locks are free.
	handle := volume.newHandle(pending.caller, create.File, flags)
	file := volume.getFileWriter(handle.state)
	file.operation.Lock()
	defer file.operation.Unlock()
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.pending, file.unsavedHandles[handle] = pending, struct{}{}
	file.adoptLocked(firstFence)
	file.setTimer(createDelay)
	writer.pending[name] = file
	return handle, directory.Expiry
}

func (writer *directoryWriter) takeFileIDLocked() uint64 {
	reservation := writer.reservation
	id := fragment.NewID(reservation.HomeSite, fragment.GetShard(writer.state.id), reservation.FirstSequence, false)
	reservation.FirstSequence++
	if reservation.SequenceCount--; reservation.SequenceCount == 0 {
		writer.reservation = nil
		go writer.runRelease() //nolint:errcheck // A failure sets the timer. A later create acquires new IDs.
	}
	return id
}

func predictInode(create *pb.Create, caller *pb.Credentials, directory *pb.Inode) *pb.Inode {
	inode := &pb.Inode{
		Id: create.File, DataVersion: firstDataVersion, Mode: create.Mode, Uid: caller.GetUid(), Gid: caller.GetGid(),
		AtimeNs: create.TimeNs, MtimeNs: create.TimeNs, CtimeNs: create.TimeNs,
		Links: []*pb.ParentLink{{Directory: create.Directory, Name: create.Name}},
	}
	if directory.Mode&syscall.S_ISGID != 0 {
		inode.Gid = directory.Gid
	}
	state.InheritPermissions(caller, inode, directory)
	return inode
}
