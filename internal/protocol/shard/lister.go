package shard

import (
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// pageTimeout is how long a paged listing is kept after its last use. It covers a lost page on a slow link.
	pageTimeout = 10 * time.Second
	// maxRetainedEntries bounds the paged listings whose readers have all had their last page.
	maxRetainedEntries = fragment.MaxEntryCount
	// sizeSampleCount is the number of entries from which the length of a page is estimated.
	sizeSampleCount = 64
)

// lister builds the listings of large directories in steps, and serves long listings in pages.
// See journal/large-directories.md.
type lister struct {
	*termContext

	// scans has the scans that a request is using, by directory.
	scans map[uint64]*directoryScan
	// paged has the listings that replies have omitted, the oldest first.
	paged []*pagedListing
}

// directoryScan is shared by the concurrent readers of a directory. Its entries and the changes of its
// watch are the current listing once it is complete.
type directoryScan struct {
	watch      *entryWatch
	entries    []*pb.Entry
	isComplete bool
	completed  task.Signal
	userCount  int
}

type pagedListing struct {
	directory, dataVersion uint64
	entries                []*pb.Entry
	expiresAt              clock.Instant
	// readerCount counts the replies with this listing, minus the requests for its last page.
	readerCount int
}

func newLister(term *termContext) *lister {
	return &lister{termContext: term, scans: map[uint64]*directoryScan{}}
}

// isListable reports whether listEntries of the owned directory needs no scanDirectory first.
func (lister *lister) isListable(directory *pb.Inode) bool {
	return !lister.isLarge(directory) || lister.findPaged(directory.Id, directory.DataVersion) != nil || lister.findCompleteScan(directory) != nil
}

func (lister *lister) findCompleteScan(directory *pb.Inode) *directoryScan {
	if scan := lister.scans[directory.Id]; scan != nil && scan.isComplete && scan.watch.isCurrent(directory) {
		return scan
	}
	return nil
}

// scanDirectory waits until directory is listable or has left. It stays listable, however it changes, until release is called.
func (lister *lister) scanDirectory(directory *pb.Inode) (release func()) {
	scan := lister.scans[directory.Id]
	if scan == nil || !scan.watch.isCurrent(directory) {
		scan = &directoryScan{watch: lister.entryWatches.startWatch(directory), userCount: 1}
		lister.scans[directory.Id] = scan
		// The capacity leaves room for the entries that are added meanwhile.
		scan.entries = make([]*pb.Entry, 0, directory.EntryCount+uint64(lister.config.Paging.StepLength))
		for entries := range lister.scanEntries(directory) {
			scan.entries = append(scan.entries, entries...)
		}
		scan.entries, scan.isComplete = slices.Clip(scan.entries), true
		scan.completed.Notify()
	} else if scan.userCount++; !scan.isComplete {
		lister.scheduler.Wait(&scan.completed, task.Never)
		lister.scheduler.Yield()
	}
	return func() {
		if scan.userCount--; scan.userCount > 0 {
			return
		}
		if lister.entryWatches.stopWatch(scan.watch); lister.scans[directory.Id] == scan {
			delete(lister.scans, directory.Id)
		}
	}
}

// listEntries returns the entries of the current header directory. It never waits.
func (lister *lister) listEntries(directory *pb.Inode) []*pb.Entry {
	if paged := lister.findPaged(directory.Id, directory.DataVersion); paged != nil {
		return paged.entries
	}
	scan := lister.findCompleteScan(directory)
	if scan == nil {
		return lister.view.ListEntries(directory.Id)
	}
	scan.entries = listing.MergeChanges(scan.entries, scan.watch.takeChanges())
	return scan.entries
}

func (lister *lister) findPaged(directory, dataVersion uint64) *pagedListing {
	for _, paged := range lister.paged {
		if paged.directory == directory && paged.dataVersion == dataVersion {
			return paged
		}
	}
	return nil
}

// pageListings replaces each grant of reply that has a long listing by one without it. reply may be nil.
func (lister *lister) pageListings(reply *pb.Reply) {
	for index, grant := range reply.GetGrants() {
		entries := grant.Entries
		if len(entries) <= lister.config.Paging.MaxWholeLength {
			continue
		}
		paged := lister.findPaged(grant.Inode.Id, grant.Inode.DataVersion)
		if paged == nil {
			paged = &pagedListing{directory: grant.Inode.Id, dataVersion: grant.Inode.DataVersion, entries: entries}
			lister.paged = append(lister.paged, paged)
		}
		paged.readerCount, paged.expiresAt = max(paged.readerCount, 0)+1, lister.env.Now().Add(pageTimeout)

		grant.Entries = nil // Other replies may share grant.
		header := grant.CloneVT()
		grant.Entries = entries
		header.PagedEntryCount, header.PageLength = uint32(len(entries)), uint32(max(lister.config.Paging.PageBytes/estimateEntryBytes(entries), 1))
		reply.Grants = slices.Clone(reply.Grants)
		reply.Grants[index] = header
		lister.dropListings()
	}
}

func estimateEntryBytes(entries []*pb.Entry) int {
	byteCount := 0
	for sample := range sizeSampleCount {
		byteCount += entries[sample*len(entries)/sizeSampleCount].SizeVT()
	}
	return byteCount / sizeSampleCount
}

func (lister *lister) serveReadPage(page *pb.ReadPage) *pb.Reply {
	paged, end := lister.findPaged(page.GetDirectory(), page.GetDataVersion()), int(page.GetOffset())+int(page.GetLength())
	switch {
	case paged == nil:
		return makeErrno(syscall.ESTALE)
	case end > len(paged.entries) || int(page.Length) > lister.config.Paging.PageBytes:
		return makeErrno(syscall.EINVAL)
	case end == len(paged.entries):
		paged.readerCount--
	}
	paged.expiresAt = lister.env.Now().Add(pageTimeout)
	return &pb.Reply{Entries: paged.entries[page.Offset:end]}
}

// dropListings drops the paged listings that have expired, and the oldest of those that nobody is reading.
func (lister *lister) dropListings() {
	retainedCount := 0
	for _, paged := range slices.Backward(lister.paged) {
		if paged.readerCount <= 0 {
			if retainedCount += len(paged.entries); retainedCount > maxRetainedEntries {
				paged.expiresAt = 0
			}
		}
	}
	lister.paged = slices.DeleteFunc(lister.paged, func(paged *pagedListing) bool { return paged.expiresAt <= lister.env.Now() })
}
