package extentclient

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// maxConcurrentWarmChecks bounds the calls of WarmSet.Verify, and so the bytes that it fetches again.
const maxConcurrentWarmChecks = 16

// ErrCacheTooSmall means that the slices of a WarmSet are not all in the site cache at once.
var ErrCacheTooSmall = errors.New("the data does not fit in this site's cache")

// WarmSet copies slices into the site cache, and fails unless they fit there together. It is safe for concurrent use.
type WarmSet struct {
	client *Client

	mutex sync.Mutex
	// nodeBySlice has the node that cached each slice.
	nodeBySlice map[*pb.Slice]uint32
	bytesByNode map[uint32]int64
}

// NewWarmSet returns an empty WarmSet.
func (client *Client) NewWarmSet() *WarmSet {
	return &WarmSet{client: client, nodeBySlice: map[*pb.Slice]uint32{}, bytesByNode: map[uint32]int64{}}
}

// AddSlice copies slice into the cache. It returns ErrCacheTooSmall as soon as one node's share of the set exceeds its cache.
func (set *WarmSet) AddSlice(ctx context.Context, slice *pb.Slice) error {
	reply, err := set.warmSlice(ctx, slice)
	if reply == nil {
		return err
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.nodeBySlice[slice] = reply.CacheNode
	if set.bytesByNode[reply.CacheNode] += int64(slice.Length); set.bytesByNode[reply.CacheNode] > reply.CacheLimitBytes {
		return fmt.Errorf("%w: the share of node %d exceeds the %s that its --cache-mib and its free space allow",
			ErrCacheTooSmall, reply.CacheNode, humanize.IBytes(uint64(max(0, reply.CacheLimitBytes))))
	}
	return nil
}

// Verify returns ErrCacheTooSmall if a slice has been evicted, for example by the reads of other mounts.
// It ignores extents that have been freed, and copies a slice again if another node now serves it.
// No AddSlice may be in progress.
func (set *WarmSet) Verify(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentWarmChecks)
	for slice, node := range set.nodeBySlice {
		group.Go(func() error {
			reply, err := set.warmSlice(ctx, slice)
			if reply.GetWanBytes() > 0 && reply.CacheNode == node || reply.GetIsRefused() {
				return fmt.Errorf("%w: node %d lacks a part of it in its cache of %s",
					ErrCacheTooSmall, reply.CacheNode, humanize.IBytes(uint64(max(0, reply.CacheLimitBytes))))
			} else if errors.Is(err, extentrpc.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func (set *WarmSet) warmSlice(ctx context.Context, slice *pb.Slice) (*pb.ExtentResponse, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return set.client.sendWarm(ctx, slice.Extent, slice.ExtentOffset, slice.Length, pb.Class_CLASS_PREFETCH, true)
}
