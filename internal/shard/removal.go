package shard

import (
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/placement"
)

const (
	// maxMovedMeanSize bounds the bytes that are copied only to be deleted. At 100 Mbit/s it takes about
	// as long as the round trip that it saves.
	maxMovedMeanSize = 1 << 20
	// maxSampledFileCount bounds the files from which that mean is estimated.
	maxSampledFileCount = 256
)

// serveExpectRemoval moves a directory of small files to the site that is about to remove it, without
// waiting for the base dwell time. Each entry would otherwise cost a WAN round trip. Holds and longer
// dwell times still apply. See journal/remote-tools.md.
func (leader *Leader) serveExpectRemoval(request *pb.Message) *pb.Reply {
	id, site, wallTime := request.Fragment, request.From.Site, leader.env.GetWallTime()
	lastMove := leader.view.GetInode(id).GetLastMove()
	switch {
	case !fragment.IsDirectory(id):
		return makeErrno(syscall.ENOTDIR)
	case site == leader.config.Site || id == fragment.RootID:
	case !leader.demand.IsUnusedByOthers(id, site, leader.env.Now()), time.Duration(wallTime-lastMove.GetTimeNs()).Abs() < placement.BaseDwell:
		return makeErrno(syscall.EBUSY)
	case leader.hasSmallFiles(id):
		leader.followDemand(placement.Demand{Directory: id, Site: site, Duration: placement.BaseDwell})
	}
	return new(pb.Reply)
}

func (leader *Leader) hasSmallFiles(directory uint64) bool {
	var fileCount, byteCount uint64
	leader.view.ScanChildren(&pb.ParentLink{Directory: directory}, func(entry *pb.Entry) bool {
		fileCount, byteCount = fileCount+1, byteCount+leader.view.GetInode(entry.Child).GetSize()
		return fileCount < maxSampledFileCount
	})
	return byteCount <= fileCount*maxMovedMeanSize
}
