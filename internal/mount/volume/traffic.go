package volume

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
)

const trafficPeriodCount = int(time.Minute / admin.TrafficReportInterval)

// trafficCounter attributes the file data that the mount makes its site fetch to directories.
type trafficCounter struct {
	mutex sync.Mutex
	// bytesByFragment is for the current period. It is nil unless runTrafficReports is running.
	bytesByFragment map[trafficKey]uint64
}

type trafficKey struct {
	fragment   uint64
	sourceSite uint32
}

// extentSource implements blockcache.Source.
type extentSource struct{ volume *Volume }

func (source extentSource) ReadRange(ctx context.Context, file uint64, extent *pb.Extent, offset uint32, length int, class pb.Class, consume func(int, []byte)) error {
	return source.volume.config.Connection.GetExtentClient().ReadRange(source.getContext(ctx, file, extent), extent, offset, length, class, consume)
}

func (source extentSource) ReadExcerpt(ctx context.Context, file uint64, excerpt *pb.ExtentExcerpt, class pb.Class, consume func([]byte)) error {
	return source.volume.config.Connection.GetExtentClient().ReadExcerpt(source.getContext(ctx, file, excerpt.Source), excerpt, class, consume)
}

func (source extentSource) QueueRead(ctx context.Context, file uint64, read *pb.ExtentRead, position int64, finish func([]byte, error)) (promote func()) {
	return source.volume.config.Connection.GetExtentClient().QueueRead(source.getContext(ctx, file, read.Extent), read, position, finish)
}

func (source extentSource) getContext(ctx context.Context, file uint64, extent *pb.Extent) context.Context {
	if extent.Site != source.volume.GetSite() {
		return source.volume.countTraffic(ctx, file)
	}
	return ctx
}

// countTraffic returns a context whose WAN fetches of extents are attributed to id: a directory, or a
// file that the mount has cached.
func (volume *Volume) countTraffic(ctx context.Context, id uint64) context.Context {
	return extentclient.WithWANObserver(ctx, func(site uint32, byteCount int64) {
		volume.session.RecordWANFetch()
		counter := &volume.traffic
		counter.mutex.Lock()
		defer counter.mutex.Unlock()
		if counter.bytesByFragment == nil {
			counter.bytesByFragment = map[trafficKey]uint64{}
			go volume.runTrafficReports()
		}
		counter.bytesByFragment[trafficKey{fragment.GetFragmentID(id), site}] += uint64(byteCount)
	})
}

// runTrafficReports sends the traffic of the last minute to the site after each period, until there is none.
func (volume *Volume) runTrafficReports() {
	hostName, _ := os.Hostname()
	name := hostName + ":" + cmp.Or(volume.config.MountPoint, fmt.Sprintf("%s[%d]", filepath.Base(os.Args[0]), os.Getpid()))
	var periods [trafficPeriodCount][]*pb.TrafficShare
	for index := 0; clock.SleepFor(volume.background, admin.TrafficReportInterval) == nil; index++ {
		periods[index%trafficPeriodCount] = volume.finishTrafficPeriod()
		sums := admin.TrafficSums{}
		for _, shares := range periods {
			for _, share := range shares {
				sums.AddBytes(share.SourceSite, string(share.Name), share.ByteCount)
			}
		}
		sums.MergeSmallDirectories()
		ctx, cancel := context.WithTimeout(volume.background, admin.TrafficReportInterval)
		_, err := volume.config.Connection.GetAdminClient().Call(ctx, &pb.AdminRequest{Site: volume.GetSite(), Kind: &pb.AdminRequest_ReportTraffic{
			ReportTraffic: &pb.TrafficReport{Mount: volume.GetMountID(), MountName: []byte(name), Shares: sums.ListLargest()},
		}})
		if cancel(); err != nil {
			volume.logger.Debug("cannot report WAN traffic", "error", err)
		}
		if len(sums) == 0 && volume.traffic.stopIfIdle() {
			return
		}
	}
}

// finishTrafficPeriod returns the traffic of the current period by directory. A file whose path is not cached counts for "/".
func (volume *Volume) finishTrafficPeriod() []*pb.TrafficShare {
	volume.traffic.mutex.Lock()
	bytesByFragment := volume.traffic.bytesByFragment
	volume.traffic.bytesByFragment = map[trafficKey]uint64{}
	volume.traffic.mutex.Unlock()
	sums := admin.TrafficSums{}
	for key, byteCount := range bytesByFragment {
		directory := volume.session.FormatPath(key.fragment)
		if !fragment.IsDirectory(key.fragment) {
			directory = path.Dir(directory)
		}
		if !path.IsAbs(directory) {
			directory = "/"
		}
		sums.AddBytes(key.sourceSite, directory, byteCount)
	}
	sums.MergeSmallDirectories()
	return sums.ListLargest()
}

func (counter *trafficCounter) stopIfIdle() (isStopped bool) {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	if isStopped = len(counter.bytesByFragment) == 0; isStopped {
		counter.bytesByFragment = nil
	}
	return isStopped
}
