package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// TrafficReportInterval is the period of a mount's reports while it has traffic.
	TrafficReportInterval = 5 * time.Second
	// MaxTrafficShareCount bounds the directories, and the mounts, that are named for one link.
	MaxTrafficShareCount = 20
)

// Traffic has the largest users of each link in the last minute.
type Traffic struct {
	// Directories does not count the bytes of a listed directory again in its ancestors.
	Directories []TrafficShare `json:"directories"`
	Mounts      []TrafficShare `json:"mounts"`
}

// TrafficShare is the file data that a directory or a mount has brought from one site to another.
type TrafficShare struct {
	From      string `json:"from"`
	To        string `json:"to"`
	Name      string `json:"name"`
	ByteCount uint64 `json:"bytes"`
}

// GetTraffic asks all sites at once. With an error, the result lacks the sites that it names.
func (client *Client) GetTraffic(ctx context.Context) (Traffic, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	sites := client.GetConfig().Sites
	responses, failures := make([]*pb.AdminResponse, len(sites)), make([]error, len(sites))
	var group sync.WaitGroup
	for index, site := range sites {
		group.Go(func() {
			var err error
			if responses[index], err = client.Call(ctx, &pb.AdminRequest{Site: site.Number, Kind: &pb.AdminRequest_SummarizeTraffic{SummarizeTraffic: true}}); err != nil {
				failures[index] = fmt.Errorf("%s: %w", site.Name, err)
			}
		})
	}
	group.Wait()
	nameShares := func(getShares func(*pb.AdminResponse) []*pb.TrafficShare) []TrafficShare {
		named := []TrafficShare{}
		for index, site := range sites {
			for _, share := range getShares(responses[index]) {
				named = append(named, TrafficShare{client.GetSiteName(share.SourceSite), site.Name, string(share.Name), share.ByteCount})
			}
		}
		return named
	}
	return Traffic{nameShares((*pb.AdminResponse).GetTrafficByPath), nameShares((*pb.AdminResponse).GetTrafficByMount)}, errors.Join(failures...)
}

// TrafficSums adds up bytes by source site and name.
type TrafficSums map[uint32]map[string]uint64

// AddBytes adds byteCount to the sum of name.
func (sums TrafficSums) AddBytes(sourceSite uint32, name string, byteCount uint64) {
	if sums[sourceSite] == nil {
		sums[sourceSite] = map[string]uint64{}
	}
	sums[sourceSite][name] += byteCount
}

// MergeSmallDirectories adds each directory with too small a share of its link to its parent. At most
// MaxTrafficShareCount of each link remain.
func (sums TrafficSums) MergeSmallDirectories() {
	for _, bytesByPath := range sums {
		var totalBytes uint64
		pathsByDepth := map[int][]string{}
		for directory, byteCount := range bytesByPath {
			depth := strings.Count(strings.TrimSuffix(directory, "/"), "/")
			totalBytes, pathsByDepth[depth] = totalBytes+byteCount, append(pathsByDepth[depth], directory)
		}
		for depth := slices.Max(slices.Collect(maps.Keys(pathsByDepth))); depth > 0; depth-- {
			for _, directory := range pathsByDepth[depth] {
				if bytesByPath[directory] > totalBytes/MaxTrafficShareCount {
					continue
				}
				parent := path.Dir(directory)
				if _, isListed := bytesByPath[parent]; !isListed {
					pathsByDepth[depth-1] = append(pathsByDepth[depth-1], parent)
				}
				bytesByPath[parent] += bytesByPath[directory]
				delete(bytesByPath, directory)
			}
		}
	}
}

// ListLargest returns up to MaxTrafficShareCount shares of each source site, the largest first.
func (sums TrafficSums) ListLargest() (shares []*pb.TrafficShare) {
	for _, site := range slices.Sorted(maps.Keys(sums)) {
		names := slices.SortedFunc(maps.Keys(sums[site]), func(a, b string) int {
			return cmp.Or(cmp.Compare(sums[site][b], sums[site][a]), cmp.Compare(a, b))
		})
		for _, name := range names[:min(len(names), MaxTrafficShareCount)] {
			shares = append(shares, &pb.TrafficShare{SourceSite: site, Name: []byte(name), ByteCount: sums[site][name]})
		}
	}
	return shares
}
