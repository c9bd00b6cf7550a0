package volume

import (
	"cmp"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// causalOrder returns the position of entry in a sequence of the entries of its name, or 0. Equal positions say nothing.
type causalOrder func(entry *pb.TrashEntry) (sequence, position uint64)

// causalOrders has what is known of the order of entries without a clock.
var causalOrders = []causalOrder{
	func(entry *pb.TrashEntry) (uint64, uint64) { // A truncation precedes the removal with its directory_version.
		if entry.DirectoryVersion == 0 || entry.Reason == pb.TrashReason_TRASH_REASON_TRUNCATED {
			return 0, 2 * entry.DirectoryVersion
		}
		return 0, 2*entry.DirectoryVersion + 1
	},
	func(entry *pb.TrashEntry) (uint64, uint64) { return entry.Inode.Id, entry.Inode.DataVersion },
	func(entry *pb.TrashEntry) (uint64, uint64) {
		return uint64(entry.Key.Site)<<32 | uint64(fragment.GetShard(entry.Inode.Id)), entry.Key.Number
	},
}

// correctEntryTimes gives each entry a later time than those of its name that are known to precede it. The clocks of their nodes can differ, or be set back.
func correctEntryTimes(entries []*pb.TrashEntry) {
	entriesByName := map[Name][]*pb.TrashEntry{}
	for _, entry := range entries {
		name := Name{entry.Link.Directory, string(entry.Link.Name)}
		entriesByName[name] = append(entriesByName[name], entry)
	}
	for _, series := range entriesByName {
		estimateDirectoryVersions(series)
		for pass := 0; pass < 2*len(causalOrders) && len(series) > 1; pass++ { // One order can raise a time that another passes on.
			causalOrders[pass%len(causalOrders)].raiseTimes(series)
		}
	}
}

// estimateDirectoryVersions gives each truncation without a directory_version the latest earlier one at which its file had the name.
// A name has one file at a time, so that orders it among the entries of other files.
func estimateDirectoryVersions(series []*pb.TrashEntry) {
	slices.SortFunc(series, func(a, b *pb.TrashEntry) int { return cmp.Compare(a.Inode.DataVersion, b.Inode.DataVersion) })
	latestVersions := map[uint64]uint64{}
	for _, entry := range series {
		file, isTruncation := entry.Inode.Id, entry.Reason == pb.TrashReason_TRASH_REASON_TRUNCATED
		if entry.DirectoryVersion == 0 && isTruncation && entry.Inode.NameVersion != 0 {
			entry.DirectoryVersion = max(entry.Inode.NameVersion+1, latestVersions[file])
		}
		if isTruncation {
			latestVersions[file] = max(latestVersions[file], entry.DirectoryVersion)
		}
	}
}

func (order causalOrder) raiseTimes(series []*pb.TrashEntry) {
	slices.SortFunc(series, func(a, b *pb.TrashEntry) int {
		_, firstPosition := order(a)
		_, secondPosition := order(b)
		return cmp.Or(cmp.Compare(firstPosition, secondPosition), compareTrashEntries(a, b))
	})
	latestTimes := map[uint64]int64{}
	for _, entry := range series {
		if sequence, position := order(entry); position != 0 {
			entry.TimeNs = max(entry.TimeNs, latestTimes[sequence]+1)
			latestTimes[sequence] = entry.TimeNs
		}
	}
}
