package shard

import (
	"iter"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// PagingLimits bound the work on a large directory between two other events, and the size of its messages.
type PagingLimits struct {
	// StepLength is the number of entries that one step reads. A larger directory is copied ahead of its release.
	StepLength int
	// BatchLength is the number of entries that one log entry stores.
	BatchLength int
	// MaxWholeLength is the longest listing that one reply has.
	MaxWholeLength int
	// PageBytes is about the size of a page of a longer listing, and CopyBytes that of one CopyEntries.
	PageBytes, CopyBytes int
}

var defaultPagingLimits = PagingLimits{StepLength: 8192, BatchLength: 2048, MaxWholeLength: lease.MaxPeerListing, PageBytes: 256 << 10, CopyBytes: 4 << 20}

// entryWatch collects the changes of an owned directory. They make a scan that has taken many steps a snapshot.
type entryWatch struct {
	directory, epoch uint64
	// dataVersion is that of the directory after changes.
	dataVersion uint64
	changes     map[string]*pb.Entry
}

// entryWatchSet is indexed by directory.
type entryWatchSet map[uint64][]*entryWatch

// startWatch must be followed by stopWatch.
func (watches entryWatchSet) startWatch(directory *pb.Inode) *entryWatch {
	watch := &entryWatch{directory: directory.Id, epoch: directory.Epoch, dataVersion: directory.DataVersion, changes: map[string]*pb.Entry{}}
	watches[directory.Id] = append(watches[directory.Id], watch)
	return watch
}

func (watches entryWatchSet) stopWatch(watch *entryWatch) {
	id := watch.directory
	if watches[id] = slices.DeleteFunc(watches[id], func(other *entryWatch) bool { return other == watch }); len(watches[id]) == 0 {
		delete(watches, id)
	}
}

// recordChanges must get state.Result.ChangedEntries of each command before any task runs.
func (watches entryWatchSet) recordChanges(changes []*pb.ChildLink) {
	for _, change := range changes {
		for _, watch := range watches[change.Directory] {
			watch.changes[string(change.Entry.Name)] = change.Entry
			watch.dataVersion++
		}
	}
}

// isCurrent reports whether the watch has seen all changes up to the header directory, which may be nil.
func (watch *entryWatch) isCurrent(directory *pb.Inode) bool {
	return directory.GetEpoch() == watch.epoch && directory.DataVersion == watch.dataVersion
}

// takeChanges returns the changes since its last call, sorted by name.
func (watch *entryWatch) takeChanges() []*pb.Entry {
	changes := listing.SortEntries(watch.changes)
	clear(watch.changes)
	return changes
}

func (term *termContext) isLarge(directory *pb.Inode) bool {
	return directory.GetEntryCount() > uint64(term.config.Paging.StepLength)
}

// scanEntries iterates over the entries of directory in steps, between which other events are served.
// It ends early if the directory leaves.
func (term *termContext) scanEntries(directory *pb.Inode) iter.Seq[[]*pb.Entry] {
	return func(visit func([]*pb.Entry) bool) {
		for after := []byte(nil); term.view.GetHeader(directory.Id).GetEpoch() == directory.Epoch; term.scheduler.Yield() {
			entries := term.view.ListEntriesAfter(directory.Id, after, term.config.Paging.StepLength)
			if len(entries) == 0 || !visit(entries) || len(entries) < term.config.Paging.StepLength {
				return
			}
			after = entries[len(entries)-1].Name
		}
	}
}
