package placement

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// A site pulls a directory once its writes there have cost idleMoveCost round trips, or usedMoveCost
	// if another site has just used the directory. Each of that site's recent writes adds the idleMoveCost that it would have paid.
	idleMoveCost = 2
	usedMoveCost = 8
	// MinIdleTime is how long no other site must have changed a directory before it is pulled.
	MinIdleTime = time.Second
	// bytesPerSecond converts the time that a site has lost into the bytes that may move to it: 100 Mbit/s.
	bytesPerSecond = 12_500_000
	// A directory is contended once its writing site has changed contendedSwitchCount times, each within
	// maxSwitchGap of the previous change.
	contendedSwitchCount = 2
	maxSwitchGap         = 10 * time.Minute
	// A fragment that has moved is not pulled for pullDwellFactor times its dwell time.
	pullDwellFactor = 12
)

// WriteTracker decides when the round trips that a site has paid for writes exceed the cost of moving
// their directory. It needs no usage report, so it acts within one round trip.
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
	// paidCount sums the round trips of those writes of site.
	paidCount int
	// scannedCount is paidCount at the last Pull with IncludesSiblings.
	scannedCount int
}

// Pull states that a directory and the written file should move to the writer.
type Pull struct {
	// PaidCount is the number of round trips that the writer has waited for.
	PaidCount int
	// IncludesSiblings is set in the first Pull, and whenever PaidCount has doubled.
	IncludesSiblings bool
}

// GetByteBudget returns how many bytes may move.
func (pull Pull) GetByteBudget(roundTripTime time.Duration) uint64 {
	return uint64(float64(pull.PaidCount) * roundTripTime.Seconds() * bytesPerSecond)
}

// NewWriteTracker returns a tracker without records.
func NewWriteTracker() *WriteTracker {
	directories, _ := simplelru.NewLRU[uint64, *writeRecord](maxDirectoryCount, nil) // Fails only for a size below 1.
	return &WriteTracker{directories}
}

// RecordWrite records that site has changed directory or a file in it, at a cost of roundTripCount
// that ownership would save. The count is 0 at the owner's site.
func (tracker *WriteTracker) RecordWrite(directory uint64, site uint32, roundTripCount int, now clock.Instant) {
	record, found := tracker.directories.Get(directory)
	if !found {
		record = &writeRecord{site: site}
		tracker.directories.Add(directory, record)
	}
	record.addWrite(site, roundTripCount, now)
}

func (record *writeRecord) addWrite(site uint32, roundTripCount int, now clock.Instant) {
	if now.Sub(record.lastOtherWrite) > maxSwitchGap {
		record.switchCount = 0
	}
	if record.site != site {
		*record = writeRecord{site: site, lastOtherWrite: record.lastWrite, otherWriteCount: record.writeCount, switchCount: record.switchCount + 1}
	} else if now.Sub(record.lastWrite) > BaseDwell {
		record.writeCount, record.paidCount, record.scannedCount = 0, 0, 0
	}
	record.lastWrite, record.writeCount, record.paidCount = now, record.writeCount+1, record.paidCount+roundTripCount
}

// DecidePull returns whether the site of the last write should get directory. isReadByOthers states that
// another site has just opened files in or below it.
func (tracker *WriteTracker) DecidePull(directory uint64, isReadByOthers bool, now clock.Instant) (pull Pull, isDue bool) {
	if record, found := tracker.directories.Peek(directory); found {
		return record.decidePull(isReadByOthers, now)
	}
	return Pull{}, false
}

// PredictPull returns what DecidePull would after RecordWrite. It records nothing.
func (tracker *WriteTracker) PredictPull(directory uint64, site uint32, roundTripCount int, isReadByOthers bool, now clock.Instant) (pull Pull, isDue bool) {
	predicted := writeRecord{site: site}
	if record, found := tracker.directories.Peek(directory); found {
		predicted = *record
	}
	predicted.addWrite(site, roundTripCount, now)
	return predicted.decidePull(isReadByOthers, now)
}

func (record *writeRecord) decidePull(isReadByOthers bool, now clock.Instant) (pull Pull, isDue bool) {
	if record.switchCount >= contendedSwitchCount || record.isWrittenByOthers(record.site, now.Add(-MinIdleTime)) {
		return Pull{}, false
	}
	cost := idleMoveCost
	if record.isWrittenByOthers(record.site, now.Add(-BaseDwell)) {
		cost = usedMoveCost + idleMoveCost*record.otherWriteCount
	} else if isReadByOthers {
		cost = usedMoveCost
	}
	if record.paidCount < cost {
		return Pull{}, false
	}
	pull = Pull{record.paidCount, record.paidCount >= 2*record.scannedCount}
	if pull.IncludesSiblings {
		record.scannedCount = record.paidCount
	}
	return pull, true
}

func (record *writeRecord) isWrittenByOthers(site uint32, since clock.Instant) bool {
	if record.site != site {
		return record.lastWrite > since
	}
	return record.lastOtherWrite != 0 && record.lastOtherWrite > since
}

// IsPullable reports whether a fragment whose previous move was lastMove, which may be nil, has stayed
// long enough for a Pull.
func IsPullable(lastMove *pb.MoveRecord, wallTimeNs int64) bool {
	dwell, _ := GetDwell(lastMove, wallTimeNs)
	return time.Duration(wallTimeNs-lastMove.GetTimeNs()).Abs() >= pullDwellFactor*dwell
}
