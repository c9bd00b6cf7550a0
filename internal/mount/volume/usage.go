package volume

import (
	"sync"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// cacheBytesPerRecentFile sizes the table of recently opened files from the metadata cache.
	cacheBytesPerRecentFile = 2048
	// An open is repeated if the file was opened in this period of reports or the previous one.
	// A period is five minutes.
	reportsPerPeriod = 600
	periodMask       = 0xff
	// maxUnresolvedReportCount is for how many reports a write waits for the path of its directory.
	maxUnresolvedReportCount = 20
)

// usageCounter counts opens and directory changes between two heartbeats, for automatic placement.
type usageCounter struct {
	stripes [stripeCount]usageStripe
	// recentFiles is a direct-mapped table. An element is the hash of a file's ID with the period of
	// its latest open in the low bits. A collision makes a repeated open count as a first one.
	recentFiles []atomic.Uint64
	reportCount atomic.Uint64
	workTrees   workTrees
	// unresolvedWrites maps a written directory whose path was not cached to the reportCount of its write.
	unresolvedWrites sync.Map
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

// usageCounts has the counts of a pb.Usage, before repeatedReads are classified as work or passive use.
type usageCounts struct{ passiveUses, repeatedReads, writes, descendantUses uint32 }

func addCounts(sums map[usageKey]usageCounts, key usageKey, counts usageCounts) {
	sum := sums[key]
	sums[key] = usageCounts{
		sum.passiveUses + counts.passiveUses, sum.repeatedReads + counts.repeatedReads, sum.writes + counts.writes, sum.descendantUses + counts.descendantUses,
	}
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
		counts.passiveUses = 1
	}
	volume.usage.recordUse(file.Inode.Id, file.Inode.Links[0].Directory, file.OwnerSite, counts)
	return isRecent
}

// countDirectoryWrite counts the creation or renaming of a file in directory.
func (volume *Volume) countDirectoryWrite(directory uint64) {
	_, ownerSite := volume.session.GetRetained(directory)
	volume.usage.recordUse(directory, directory, ownerSite, usageCounts{writes: 1})
}

// countEntryChange counts the change of an entry of directory. added is its new child, or 0. A new
// subdirectory is no reason to move a shared parent, nor a removal to move the bytes of the other files.
func (volume *Volume) countEntryChange(directory, added uint64) {
	if added != 0 && !fragment.IsDirectory(added) {
		volume.countDirectoryWrite(directory)
		return
	}
	inode, ownerSite := volume.session.GetRetained(directory)
	volume.usage.recordUse(directory, directory, ownerSite, usageCounts{passiveUses: 1})
	if added != 0 {
		volume.usage.workTrees.addTree(directory, volume.getSourceSite(inode, ownerSite))
	}
}

// getSourceSite returns the site that owns inode, or that it came from. It returns 0 for one that has always been here.
func (volume *Volume) getSourceSite(inode *pb.Inode, ownerSite uint32) uint32 {
	if ownerSite != volume.GetSite() {
		return ownerSite
	}
	return inode.GetLastMove().GetSourceSite()
}

func (counter *usageCounter) takeCounts() map[usageKey]usageCounts {
	sums := map[usageKey]usageCounts{}
	for index := range counter.stripes {
		stripe := &counter.stripes[index]
		stripe.mutex.Lock()
		counted := stripe.counts
		stripe.counts = nil
		stripe.mutex.Unlock()
		for key, counts := range counted {
			addCounts(sums, key, counts)
		}
	}
	return sums
}

// listPath returns the keys of directory and its ancestors except the root, as far as they are cached.
func (volume *Volume) listPath(directory uint64) (path []usageKey) {
	for id := directory; id != fragment.RootID && len(path) < session.MaxPathDepth; {
		inode, ownerSite := volume.session.GetRetained(id)
		if len(inode.GetLinks()) == 0 {
			break
		}
		path, id = append(path, usageKey{id, fragment.GetShard(id), ownerSite}), inode.Links[0].Directory
	}
	return path
}

// addWorkTrees records a write in directory, whose listPath is path. If that is incomplete, a later report repeats it.
func (volume *Volume) addWorkTrees(directory uint64, path []usageKey) {
	sourceSite := volume.getSourceSite(volume.session.GetRetained(directory))
	for _, top := range path[:min(len(path), workTreeHeight)] {
		volume.usage.workTrees.addTree(top.directory, sourceSite)
	}
	inode, _ := volume.session.GetRetained(directory)
	isTopLevel := directory == fragment.RootID || inode != nil && (len(inode.Links) == 0 || inode.Links[0].Directory == fragment.RootID)
	if len(path) >= workTreeHeight || isTopLevel {
		volume.usage.unresolvedWrites.Delete(directory)
	}
}

// reportUsage moves the counts into the next heartbeats. Each count also goes to the directory's
// ancestors, where it defends the site's share.
func (volume *Volume) reportUsage() {
	reportCount := volume.usage.reportCount.Add(1)
	for directory, writtenAt := range volume.usage.unresolvedWrites.Range {
		if reportCount-writtenAt.(uint64) > maxUnresolvedReportCount {
			volume.usage.unresolvedWrites.Delete(directory)
		} else {
			volume.addWorkTrees(directory.(uint64), volume.listPath(directory.(uint64)))
		}
	}
	trees, report := &volume.usage.workTrees, map[usageKey]usageCounts{}
	for key, counts := range volume.usage.takeCounts() {
		path := volume.listPath(key.directory)
		if counts.writes > 0 {
			volume.usage.unresolvedWrites.Store(key.directory, reportCount)
			volume.addWorkTrees(key.directory, path)
		}
		if counts.repeatedReads > 0 && !trees.containsPath(path, key.ownerSite) {
			counts.passiveUses, counts.repeatedReads = counts.passiveUses+counts.repeatedReads, 0
		}
		addCounts(report, key, counts)
		for _, ancestor := range path {
			if ancestor.directory != key.directory {
				addCounts(report, ancestor, usageCounts{descendantUses: counts.passiveUses + counts.repeatedReads + counts.writes})
			} else if ancestor != key {
				addCounts(report, ancestor, counts)
			}
		}
	}
	for key, counts := range report {
		volume.session.AddUsage(key.shard, &pb.Usage{
			Directory: key.directory, OwnerSite: key.ownerSite,
			PassiveUses: counts.passiveUses, WorkReads: counts.repeatedReads, Writes: counts.writes, DescendantUses: counts.descendantUses,
		})
	}
}
