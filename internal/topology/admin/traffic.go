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
	type siteTraffic struct {
		name     string
		response *pb.AdminResponse
		err      error
	}
	sites := askAllSites(client, func(site uint32) siteTraffic {
		answer := siteTraffic{name: client.GetSiteName(site)}
		// The map names the sites that the cluster file lacks.
		if _, answer.err = client.GetSiteMap(ctx, site); answer.err == nil {
			ctx, cancel := context.WithTimeout(ctx, queryTimeout)
			defer cancel()
			answer.response, answer.err = client.Call(ctx, &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_SummarizeTraffic{SummarizeTraffic: true}})
		}
		return answer
	})
	var failures []error
	for _, site := range sites {
		if site.err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", site.name, site.err))
		}
	}
	nameShares := func(getShares func(*pb.AdminResponse) []*pb.TrafficShare) []TrafficShare {
		named := []TrafficShare{}
		for _, site := range sites {
			for _, share := range getShares(site.response) {
				named = append(named, TrafficShare{client.GetSiteName(share.SourceSite), site.name, string(share.Name), share.ByteCount})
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
