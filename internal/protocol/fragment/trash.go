package fragment

import "github.com/guhl-pictures/roamfs/internal/rpc/pb"

// trashRowBytes is about the size of the rows of an entry without content.
const trashRowBytes = 256

// GetTrashEntryBytes returns the most space that the discard of entry frees at its site, before replication.
func GetTrashEntryBytes(entry *pb.TrashEntry) uint64 {
	return trashRowBytes + entry.ExtentBytes + uint64(entry.Inode.GetInlineLength())
}

// ReplacedTopsID is no fragment. It takes the place of the directory in the index of each trash entry with a successor.
const ReplacedTopsID uint64 = 2

// GetOpeningTime returns the time of the latest change of the permissions of directory that may have admitted more users, or 0. directory may be nil.
func GetOpeningTime(directory *pb.Inode) int64 {
	if directory != nil && directory.OpeningTimeNs != nil {
		return *directory.OpeningTimeNs
	}
	return directory.GetExposureTimeNs()
}
