package lease

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxIndexedListing is the longest listing that is copied into a map. A longer one would hold up the shard that
// receives it, so it is searched instead.
const maxIndexedListing = 8192

// entrySet is what a holder knows of the entries of one directory.
type entrySet struct {
	// base is the last listing if that is longer than maxIndexedListing. entries then has only the changes since.
	base []*pb.Entry
	// entries may hold missing names, unless hasAllEntries is set and base lacks them.
	entries       map[string]*pb.Entry
	hasAllEntries bool
	entryBytes    int
	// listing has all entries in order, or is nil if it has not been built.
	listing []*pb.Entry
}

func getEntryBytes(entry *pb.Entry) int {
	if entry == nil {
		return 0
	}
	return entryOverheadBytes + 2*len(entry.Name)
}

// findEntry may return an entry without a child. A set with hasAllEntries also lacks the names that it does not know.
func (set *entrySet) findEntry(name string) (entry *pb.Entry, isKnown bool) {
	if entry, isKnown = set.entries[name]; !isKnown && set.base != nil {
		if index, isListed := listing.SearchEntries(set.base, name); isListed {
			return set.base[index], true
		}
	}
	return entry, isKnown
}

// getListing needs hasAllEntries.
func (set *entrySet) getListing() []*pb.Entry {
	if set.listing != nil {
		return set.listing
	}
	if set.listing = listing.SortEntries(set.entries); set.base != nil {
		for _, entry := range set.listing {
			if entry.Child == 0 {
				set.entryBytes -= getEntryBytes(entry)
			}
		}
		set.base, set.entries = listing.MergeChanges(set.base, set.listing), nil
		set.listing = set.base
	}
	return set.listing
}

func (set *entrySet) mergeEntries(grant *pb.Grant) {
	if grant.HasAllEntries && len(grant.Entries) > maxIndexedListing {
		*set = entrySet{base: grant.Entries, hasAllEntries: true, listing: grant.Entries}
		for _, entry := range grant.Entries {
			set.entryBytes += getEntryBytes(entry)
		}
		return
	}
	if grant.HasAllEntries && !set.hasAllEntries {
		*set = entrySet{}
	}
	if set.entries == nil && len(grant.Entries) > 0 {
		set.entries = make(map[string]*pb.Entry, len(grant.Entries))
	}
	for _, entry := range grant.Entries {
		set.setEntry(entry)
	}
	if grant.HasAllEntries {
		set.hasAllEntries, set.listing = true, grant.Entries
	}
}

func (set *entrySet) setEntry(entry *pb.Entry) {
	name := string(entry.Name)
	previous, _ := set.findEntry(name)
	if previous.GetChild() != entry.Child {
		set.listing = nil
	}
	set.entryBytes -= getEntryBytes(previous)
	if _, isInBase := listing.SearchEntries(set.base, name); entry.Child == 0 && set.hasAllEntries && !isInBase {
		delete(set.entries, name)
		return
	}
	set.entries[name] = entry
	set.entryBytes += getEntryBytes(entry)
}
