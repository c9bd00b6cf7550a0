package volume

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxClockOffset is the difference between two nodes' clocks up to which no entry is exposed.
const maxClockOffset = time.Hour

// pathExposure combines each Inode.exposure_time_ns from the root down to a directory.
type pathExposure struct{ latestTimeNs, sum int64 }

func (exposure pathExposure) addDirectory(directory *pb.Inode) pathExposure {
	return pathExposure{max(exposure.latestTimeNs, directory.ExposureTimeNs), exposure.sum + directory.ExposureTimeNs}
}

// mayFollow reports whether a directory of the path may have admitted more users since entry.
func (exposure pathExposure) mayFollow(entry *pb.TrashEntry) bool {
	if entry.RowBytes == 0 { // It precedes format 5, so it has no sum.
		return entry.TimeNs <= exposure.latestTimeNs
	}
	return entry.ExposureSum != exposure.sum && entry.TimeNs <= exposure.latestTimeNs+int64(maxClockOffset)
}

// findTrashedDirectory returns the directory in which mutation may add a trash entry, or 0.
func (volume *Volume) findTrashedDirectory(mutation *pb.Mutation) uint64 {
	update := mutation.GetUpdate()
	switch {
	case mutation.GetRename() != nil:
		return mutation.GetRename().TargetDirectory
	case state.TruncatesToZero(update):
		if file, _ := volume.session.GetRetained(update.Fragment); len(file.GetLinks()) > 0 {
			return file.Links[0].Directory
		}
	}
	return mutation.GetRemove().GetDirectory()
}

// addExposureSum sets Credentials.exposure_sum without a request. An outdated or missing ancestor can only hide the entry from other users.
func (volume *Volume) addExposureSum(mutation *pb.Mutation) {
	var exposure pathExposure
	id := volume.findTrashedDirectory(mutation)
	for depth := 0; id != 0 && depth <= fragment.MaxAncestorCount; depth++ {
		directory, _ := volume.session.GetRetained(id)
		if id = 0; directory != nil {
			exposure = exposure.addDirectory(directory)
		}
		if links := directory.GetLinks(); len(links) > 0 {
			id = links[0].Directory
		}
	}
	if exposure.sum != 0 && mutation.Credentials != nil && volume.config.Connection.IsFormatActive(format.Version5) {
		mutation.Credentials = mutation.Credentials.CloneVT()
		mutation.Credentials.ExposureSum = exposure.sum
	}
}
