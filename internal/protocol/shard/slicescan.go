package shard

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// scanStepPageCount is the number of slice pages that a scan decodes between two yields.
	scanStepPageCount  = 32
	maxCachedScanCount = 256
)

// sliceScan is the result of reading all slice pages of one version of a file.
type sliceScan struct {
	epoch, version uint64
	// foreignSites has, by extent, the mask of the sites other than the owner that its slices name.
	foreignSites map[fragment.ExtentID]uint32
	// bytesBySite sums the lengths of the slices. Its index is the site of their extent.
	bytesBySite []uint64
}

// isCurrent reports whether scan, which may be nil, describes the file with header.
func (scan *sliceScan) isCurrent(header *pb.Inode) bool {
	return scan != nil && header != nil && scan.epoch == header.Epoch && scan.version == header.Version
}

// sliceScanner finds the sites of the extents of files with paged slices, without stalling the shard.
type sliceScanner struct {
	*termContext
	scanLocks task.MutexMap[uint64]
	scans     *simplelru.LRU[uint64, *sliceScan]
}

func newSliceScanner(term *termContext) *sliceScanner {
	return &sliceScanner{termContext: term, scans: newLRU[uint64, *sliceScan](maxCachedScanCount)}
}

// scanClaimedFiles returns the scans that the verdicts of audit need, by file. The owner's own site needs none,
// because it keeps each extent that such a file uses.
func (scanner *sliceScanner) scanClaimedFiles(audit *pb.AuditExtents) map[uint64]*sliceScan {
	if audit.Site == scanner.config.Site {
		return nil
	}
	scans, headers := map[uint64]*sliceScan{}, map[uint64]*pb.Inode{}
	for _, claim := range audit.Claims {
		if headers[claim.File] == nil {
			headers[claim.File] = scanner.view.GetHeader(claim.File)
		}
		header := headers[claim.File]
		if _, isScanned := scans[claim.File]; isScanned || header.GetOmittedSliceCount() == 0 {
			continue
		}
		if isLeased := header.Writer != nil && header.Writer.Fence == claim.Fence; !isLeased && scanner.view.MayUseExtent(header, fragment.GetExtentID(claim.Extent)) {
			scans[claim.File] = scanner.scanFile(claim.File)
		}
	}
	return scans
}

// scanFile returns nil if file changes or leaves during the scan.
func (scanner *sliceScanner) scanFile(file uint64) *sliceScan {
	defer scanner.scanLocks.Lock(scanner.scheduler, file)()
	header := scanner.view.GetHeader(file)
	if cached, _ := scanner.scans.Get(file); cached.isCurrent(header) {
		return cached
	}
	scan := &sliceScan{epoch: header.GetEpoch(), version: header.GetVersion(), foreignSites: map[fragment.ExtentID]uint32{}}
	for offset := uint64(0); scan.isCurrent(scanner.view.GetHeader(file)); scanner.scheduler.Yield() {
		listed := scanner.view.ListPagedSlices(file, offset, scanStepPageCount)
		if len(listed) == 0 || fragment.GetSliceEnd(listed[len(listed)-1]) <= offset {
			scanner.scans.Add(file, scan)
			return scan
		}
		for _, slice := range listed {
			site := slice.Extent.Site
			for len(scan.bytesBySite) <= int(site) {
				scan.bytesBySite = append(scan.bytesBySite, 0)
			}
			if scan.bytesBySite[site] += uint64(slice.Length); site != scanner.config.Site {
				scan.foreignSites[fragment.GetExtentID(slice.Extent)] |= 1 << site
			}
		}
		offset = fragment.GetSliceEnd(listed[len(listed)-1])
	}
	return nil
}
