package extentclient

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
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
	nodeBySlice map[fileSlice]uint32
	bytesByNode map[uint32]int64
}

type fileSlice struct {
	file  uint64
	slice *pb.Slice
}

// NewWarmSet returns an empty WarmSet.
func (client *Client) NewWarmSet() *WarmSet {
	return &WarmSet{client: client, nodeBySlice: map[fileSlice]uint32{}, bytesByNode: map[uint32]int64{}}
}

// AddSlice copies slice of file into the cache. It returns ErrCacheTooSmall as soon as one node's share of the set exceeds its cache.
func (set *WarmSet) AddSlice(ctx context.Context, file uint64, slice *pb.Slice) error {
	reply, err := set.warmSlice(ctx, slice)
	if reply == nil {
		return err
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.nodeBySlice[fileSlice{file, slice}] = reply.CacheNode
	if set.bytesByNode[reply.CacheNode] += int64(slice.Length); set.bytesByNode[reply.CacheNode] > reply.CacheLimitBytes {
		return fmt.Errorf("%w: the share of node %d exceeds the %s that its --cache-mib and its free space allow",
			ErrCacheTooSmall, reply.CacheNode, humanize.IBytes(uint64(max(0, reply.CacheLimitBytes))))
	}
	return nil
}

// Verify returns ErrCacheTooSmall if a slice has been evicted, for example by the reads of other mounts.
// convertError gives the result for a slice whose request has failed. Verify copies a slice again if another node now serves it.
// No AddSlice may be in progress.
func (set *WarmSet) Verify(ctx context.Context, convertError func(ctx context.Context, file uint64, slice *pb.Slice, err error) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentWarmChecks)
	for added, node := range set.nodeBySlice {
		group.Go(func() error {
			reply, err := set.warmSlice(ctx, added.slice)
			if reply.GetWanBytes() > 0 && reply.CacheNode == node || reply.GetIsRefused() {
				return fmt.Errorf("%w: node %d lacks a part of it in its cache of %s",
					ErrCacheTooSmall, reply.CacheNode, humanize.IBytes(uint64(max(0, reply.CacheLimitBytes))))
			} else if err != nil {
				return convertError(ctx, added.file, added.slice, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (set *WarmSet) warmSlice(ctx context.Context, slice *pb.Slice) (*pb.ExtentResponse, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return set.client.warmRange(ctx, &pb.ExtentRead{Extent: slice.Extent, Class: pb.Class_CLASS_PREFETCH, IsExplicit: true}, slice.ExtentOffset, slice.Length)
}
