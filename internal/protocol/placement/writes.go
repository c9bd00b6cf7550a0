package placement

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Costs are in round trips.
const (
	// writeCost is a write lease and its commit. saveCost is a whole save by temporary file and rename, which a create begins.
	writeCost = 2
	saveCost  = 4
	// A file moves with its first write, and a directory with its second save. Both need usedCostFactor
	// times as much if another site has just used the directory.
	fileMoveCost      = writeCost
	directoryMoveCost = 2 * saveCost
	usedCostFactor    = 2
	// While another site's last write is less than BaseDwell ago, both also cost writtenMoveCost and what its recent writes would have.
	writtenMoveCost = 6
	// Up to maxSetupWriteCount such writes do not delay a farm. They are the submission of its job, which makes a directory and a log.
	maxSetupWriteCount = 8
)

const (
	// MinIdleTime is how long no other site must have changed a directory before anything of it is pulled.
	MinIdleTime = time.Second
	// A directory is contended once its writing site has changed contendedSwitchCount times, each within
	// maxSwitchGap of the previous change.
	contendedSwitchCount = 2
	maxSwitchGap         = 10 * time.Minute
	// A fragment that has moved there and back is not pulled for bounceDwellFactor times its dwell time.
	bounceDwellFactor = 12
)

// WriteKind tells which fragment a write would have needed at its site.
type WriteKind int

// The kinds of Write.
const (
	// KindCreate makes a file. KindEntry is any other change of the directory.
	KindCreate WriteKind = iota
	KindEntry
	// KindLease acquires the write lease of a file, KindContent changes its bytes, and KindAttributes anything else.
	KindLease
	KindContent
	KindAttributes
)

// Write is one change of a directory or of a file in it.
type Write struct {
	Kind WriteKind
	// File is 0 for KindCreate and KindEntry.
	Directory, File uint64
	Site            uint32
	Mount           uint64
	// IsUsedByOthers states that another site than Site has just opened files in or below Directory.
	IsUsedByOthers bool
	// IsFirstEntry states that Directory has no other entry, so that no file of the owner needs it.
	IsFirstEntry bool
}

// Pull states what should move to the site of a Write.
type Pull struct {
	// MovesFile is about the changed or created file.
	MovesDirectory, MovesFile bool
	// MovesSmallFiles is about the other files of the directory that have no extents. A farm appends to the logs among them next.
	MovesSmallFiles bool
	// PaidCount is the number of round trips that the site's writes in the directory have cost.
	PaidCount int
}

// GetStallBytes returns what a link carries in duration. A wait of that duration costs as much as moving those bytes.
func GetStallBytes(duration time.Duration, bytesPerSecond int64) uint64 {
	return uint64(duration.Seconds() * float64(bytesPerSecond))
}

// WriteTracker decides when the round trips that a site has paid for writes exceed the cost of moving
// the written file or its directory. It needs no usage report, so it acts within one round trip, and it sums
// the writes of all mounts of a site. One mount never gets the other files of the directory from it.
type WriteTracker struct {
	directories *simplelru.LRU[uint64, *writeRecord]
}

// writeRecord describes the latest changes of a directory and its files.
type writeRecord struct {
	// site made the change at lastWrite. lastOtherWrite is the last one of another site, or 0.
	site                      uint32
	lastWrite, lastOtherWrite clock.Instant
	switchCount               int
	// writeCount counts the writes of site since its last pause of BaseDwell. otherWriteCount is its value at lastOtherWrite.
	writeCount, otherWriteCount int
	// paidCount sums the round trips of the writes of site since its last pause of maxDemandGap, and
	// directoryPaidCount those that changed the directory.
	paidCount, directoryPaidCount int
	// lastFile and lastMount are those of the last write.
	lastFile, lastMount uint64
}

// NewWriteTracker returns a tracker without records.
func NewWriteTracker() *WriteTracker {
	directories, _ := simplelru.NewLRU[uint64, *writeRecord](maxDirectoryCount, nil) // Fails only for a size below 1.
	return &WriteTracker{directories}
}

// RecordWrite takes the writes of all sites. Its result means nothing for those of the owner's site.
func (tracker *WriteTracker) RecordWrite(write Write, now clock.Instant) Pull {
	record, found := tracker.directories.Get(write.Directory)
	if !found {
		record = &writeRecord{site: write.Site}
		tracker.directories.Add(write.Directory, record)
	}
	return record.addWrite(write, now)
}

// PredictPull returns what RecordWrite would. It records nothing.
func (tracker *WriteTracker) PredictPull(write Write, now clock.Instant) Pull {
	predicted := writeRecord{site: write.Site}
	if record, found := tracker.directories.Peek(write.Directory); found {
		predicted = *record
	}
	return predicted.addWrite(write, now)
}

// IsWrittenByOthers reports whether sites take turns writing in directory, or another one than site has just written there.
func (tracker *WriteTracker) IsWrittenByOthers(directory uint64, site uint32, now clock.Instant) bool {
	record, found := tracker.directories.Peek(directory)
	return found && (record.isContended(now) || record.hasOtherWrite(site, now.Add(-BaseDwell)))
}

// HasOtherWrite reports whether another site than site has written in directory after since, as far as the tracker retains it.
func (tracker *WriteTracker) HasOtherWrite(directory uint64, site uint32, since clock.Instant) bool {
	record, found := tracker.directories.Peek(directory)
	return found && record.hasOtherWrite(site, since)
}

func (record *writeRecord) addWrite(write Write, now clock.Instant) Pull {
	if now.Sub(record.lastOtherWrite) > maxSwitchGap {
		record.switchCount = 0
	}
	switch pause := now.Sub(record.lastWrite); {
	case record.site != write.Site:
		*record = writeRecord{site: write.Site, lastOtherWrite: record.lastWrite, otherWriteCount: record.writeCount, switchCount: record.switchCount + 1}
	case pause > maxDemandGap:
		record.writeCount, record.paidCount, record.directoryPaidCount = 0, 0, 0
	case pause > BaseDwell:
		record.writeCount = 0
	}
	cost := 1
	switch write.Kind { //nolint:exhaustive // The other kinds cost one round trip.
	case KindCreate:
		cost = saveCost
	case KindLease:
		cost = writeCost
	}
	if record.paidCount += cost; write.File == 0 {
		record.directoryPaidCount += cost
	}
	pull := record.decidePull(write, now)
	record.lastWrite, record.lastFile, record.lastMount = now, write.File, write.Mount
	record.writeCount++
	return pull
}

// decidePull needs the counts with write, and the description of the last write without it.
func (record *writeRecord) decidePull(write Write, now clock.Instant) Pull {
	if record.isContended(now) || record.hasOtherWrite(write.Site, now.Add(-MinIdleTime)) {
		return Pull{}
	}
	fileCost, directoryCost := fileMoveCost, directoryMoveCost
	// The machines of a farm each write little, but none of them is the last.
	isFarm := record.lastMount != 0 && record.lastMount != write.Mount && now.Sub(record.lastWrite) < BaseDwell
	followsSetup := isFarm && record.otherWriteCount <= maxSetupWriteCount
	switch {
	case record.hasOtherWrite(write.Site, now.Add(-BaseDwell)) && !followsSetup:
		lostCount := writtenMoveCost + writeCost*record.otherWriteCount
		fileCost, directoryCost = fileCost+lostCount, directoryCost+lostCount
	case write.IsUsedByOthers && !isFarm:
		fileCost, directoryCost = usedCostFactor*fileCost, usedCostFactor*directoryCost
	case write.IsFirstEntry:
		directoryCost = saveCost
	}
	// One change of a file's attributes is seldom followed by another, so moving the file would save nothing.
	isFileInUse := write.Kind != KindEntry && (write.Kind != KindAttributes || write.File == record.lastFile)
	movesDirectory := write.File == 0 && record.directoryPaidCount >= directoryCost
	return Pull{
		MovesDirectory:  movesDirectory,
		MovesSmallFiles: movesDirectory && isFarm,
		MovesFile:       isFileInUse && record.paidCount >= fileCost,
		PaidCount:       record.paidCount,
	}
}

func (record *writeRecord) isContended(now clock.Instant) bool {
	return record.switchCount >= contendedSwitchCount && now.Sub(record.lastOtherWrite) <= maxSwitchGap
}

func (record *writeRecord) hasOtherWrite(site uint32, since clock.Instant) bool {
	if record.site != site {
		return record.lastWrite > since
	}
	return record.lastOtherWrite != 0 && record.lastOtherWrite > since
}

// IsPullable reports whether a fragment whose previous move was lastMove, which may be nil, has stayed
// long enough for a Pull or a takeover. The first return only has to wait for the dwell time, so a wrong guess is cheap to undo.
func IsPullable(lastMove *pb.MoveRecord, wallTimeNs int64) bool {
	dwell, _ := GetDwell(lastMove, wallTimeNs)
	if dwell > dwellFactor*BaseDwell {
		dwell *= bounceDwellFactor
	}
	return time.Duration(wallTimeNs-lastMove.GetTimeNs()).Abs() >= dwell
}

// IsDemand reports whether mutation is a change that a program has asked for. A page fault may only read, and the end of
// a write lease can come seconds after its last write.
func IsDemand(mutation *pb.Mutation) bool {
	switch update := mutation.GetUpdate(); kind := update.GetKind().(type) {
	case nil:
		return mutation.GetPublish() == nil
	case *pb.Operation_AcquireWrite:
		return !kind.AcquireWrite.GetIsForPages()
	case *pb.Operation_CommitWrite:
		return kind.CommitWrite.GetChange() != nil
	case *pb.Operation_SetAttributes, *pb.Operation_SetXattr, *pb.Operation_WriteThrough:
		return true
	}
	return false
}
