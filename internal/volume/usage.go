package volume

import (
	"sync"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/session"
)

const (
	// cacheBytesPerRecentFile sizes the table of recently opened files from the metadata cache.
	cacheBytesPerRecentFile = 2048
	// An open is repeated if the file was opened in this period of reports or the previous one.
	// A period is five minutes.
	reportsPerPeriod = 600
	periodMask       = 0xff
)

// usageCounter counts opens and directory changes between two heartbeats, for automatic placement.
type usageCounter struct {
	stripes [stripeCount]usageStripe
	// recentFiles is a direct-mapped table. An element is the hash of a file's ID with the period of
	// its latest open in the low bits. A collision makes a repeated open count as a first one.
	recentFiles []atomic.Uint64
	reportCount atomic.Uint64
}

type usageStripe struct {
	mutex  sync.Mutex
	counts map[usageKey]usageCounts
	_      [cacheLineBytes - 16]byte
}

// usageKey is one pb.Usage record and the shard that it goes to.
type usageKey struct {
	directory        uint64
	shard, ownerSite uint32
}

type usageCounts struct{ firstReads, repeatedReads, writes uint32 }

func addCounts(sums map[usageKey]usageCounts, key usageKey, counts usageCounts) {
	sum := sums[key]
	sums[key] = usageCounts{sum.firstReads + counts.firstReads, sum.repeatedReads + counts.repeatedReads, sum.writes + counts.writes}
}

// recordUse counts the use of the fragment id, which is directory or a file in it.
func (counter *usageCounter) recordUse(id, directory uint64, ownerSite uint32, counts usageCounts) {
	stripe := &counter.stripes[getStripeIndex(id)]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if stripe.counts == nil {
		stripe.counts = map[usageKey]usageCounts{}
	}
	addCounts(stripe.counts, usageKey{directory, fragment.GetShard(id), ownerSite}, counts)
}

// markOpened reports whether file was opened recently.
func (counter *usageCounter) markOpened(file uint64) bool {
	hash, period := file*hashMultiplier, counter.reportCount.Load()/reportsPerPeriod
	slot := &counter.recentFiles[hash>>32*uint64(len(counter.recentFiles))>>32]
	current, previous := hash&^periodMask|period&periodMask, slot.Load()
	if previous != current {
		slot.Store(current)
	}
	return previous == current || previous == hash&^periodMask|(period-1)&periodMask
}

// countOpen also reports whether file was opened recently.
func (volume *Volume) countOpen(file session.View, isWrite bool) (isRecent bool) {
	if isRecent = volume.usage.markOpened(file.Inode.Id); len(file.Inode.Links) == 0 || fragment.IsSealed(file.Inode.Id) {
		return isRecent
	}
	var counts usageCounts
	switch {
	case isWrite:
		counts.writes = 1
	case isRecent:
		counts.repeatedReads = 1
	default:
		counts.firstReads = 1
		volume.recordFirstOpen(file.Inode.Links[0].Directory)
	}
	volume.usage.recordUse(file.Inode.Id, file.Inode.Links[0].Directory, file.OwnerSite, counts)
	return isRecent
}

func (volume *Volume) countDirectoryWrite(directory uint64) {
	_, ownerSite := volume.session.GetRetained(directory)
	volume.usage.recordUse(directory, directory, ownerSite, usageCounts{writes: 1})
}

// reportUsage moves the counts into the next heartbeats. Each count also goes to the directory's
// ancestors except the root, so that a path follows the files below it.
func (volume *Volume) reportUsage() {
	volume.usage.reportCount.Add(1)
	direct := map[usageKey]usageCounts{}
	for index := range volume.usage.stripes {
		stripe := &volume.usage.stripes[index]
		stripe.mutex.Lock()
		counted := stripe.counts
		stripe.counts = nil
		stripe.mutex.Unlock()
		for key, counts := range counted {
			addCounts(direct, key, counts)
		}
	}
	report := map[usageKey]usageCounts{}
	for key, counts := range direct {
		addCounts(report, key, counts)
		for id, depth := key.directory, 0; id != fragment.RootID && depth < session.MaxPathDepth; depth++ {
			inode, ownerSite := volume.session.GetRetained(id)
			if len(inode.GetLinks()) == 0 {
				break
			}
			if ancestor := (usageKey{id, fragment.GetShard(id), ownerSite}); ancestor != key {
				addCounts(report, ancestor, counts)
			}
			id = inode.Links[0].Directory
		}
	}
	for key, counts := range report {
		volume.session.AddUsage(key.shard, &pb.Usage{
			Directory: key.directory, OwnerSite: key.ownerSite,
			FirstReads: counts.firstReads, RepeatedReads: counts.repeatedReads, Writes: counts.writes,
		})
	}
}
