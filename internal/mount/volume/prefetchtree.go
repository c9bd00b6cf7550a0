package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// A Load of warmBatchSize files has room for all their inline content.
const (
	maxWarmBytes  = 8 << 20
	warmBatchSize = maxWarmBytes / (2 * fragment.MaxInlineLength)
)

const (
	// maxPrefetchTaskCount keeps 64 MiB in flight with the smallest extents.
	maxPrefetchTaskCount = 1024
	// minMetadataCacheBytes fits into every metadata cache.
	minMetadataCacheBytes = 1 << 20
	// Files that change lose their leases, so 1/changedMetadataDivisor of the metadata may be missing afterwards.
	changedMetadataDivisor = 10
	// maxConcurrentMetadataChecks bounds the batches that a failing check fetches again.
	maxConcurrentMetadataChecks = 8
)

// treePrefetch is one PrefetchTree.
type treePrefetch struct {
	*walk
	extents *extentclient.WarmSet
	// metadataBytes is the metadata and inline content that has crossed the WAN.
	metadataBytes atomic.Uint64

	batchMutex sync.Mutex
	// batches has the files of each Load.
	batches [][]uint64
}

// PrefetchTree copies subtree into the caches of the mount's site. It skips files that are being written.
// It fails with extentclient.ErrCacheTooSmall unless the copy is still there at its end.
func (volume *Volume) PrefetchTree(ctx context.Context, subtree Subtree) error {
	return volume.runPrefetch(ctx, subtree, func(walk *walk) error { return walk.visitAll(ctx) })
}

// runPrefetch copies the fragments that runWalk visits.
func (volume *Volume) runPrefetch(ctx context.Context, subtree Subtree, runWalk func(*walk) error) error {
	run := &treePrefetch{walk: &walk{volume: volume, subtree: subtree, needsSlices: true}, extents: volume.config.Connection.GetExtentClient().NewWarmSet()}
	run.visit, run.maxTaskCount = run.warmGrants, maxPrefetchTaskCount
	run.visitSealed = func(ctx context.Context, node *pb.Grant, _ *pb.Seal) error { return run.warmExtents(ctx, node.Inode) }
	if err := runWalk(run.walk); err != nil {
		return err
	}
	if err := run.verifyMetadata(ctx); err != nil {
		return err
	}
	return run.extents.Verify(ctx, run.checkWarmResult)
}

func (run *treePrefetch) warmGrants(ctx context.Context, grants []*pb.Grant) error {
	var remoteFiles []uint64
	for _, grant := range grants {
		if !fragment.IsDirectory(grant.Inode.Id) && grant.OwnerSite != run.volume.GetSite() && grant.Inode.Writer == nil {
			remoteFiles = append(remoteFiles, grant.Inode.Id)
		}
		if err := run.warmExtents(ctx, grant.Inode); err != nil {
			return err
		}
	}
	for files := range slices.Chunk(remoteFiles, warmBatchSize) {
		run.batchMutex.Lock()
		run.batches = append(run.batches, files)
		run.batchMutex.Unlock()
		err := run.startTask(func() error {
			wanBytes, err := run.warmMetadata(ctx, files)
			run.metadataBytes.Add(wanBytes)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (run *treePrefetch) warmMetadata(ctx context.Context, files []uint64) (wanBytes uint64, err error) {
	return run.volume.session.Load(ctx, &pb.Load{Fragments: files, MaxContent: fragment.MaxInlineLength, IsForSite: true}, pb.Class_CLASS_SPECULATIVE)
}

func (run *treePrefetch) warmExtents(ctx context.Context, inode *pb.Inode) error {
	if len(inode.Links) > 0 && len(inode.Slices) > 0 {
		ctx = run.volume.countTraffic(ctx, inode.Links[0].Directory)
	}
	unslicedBytes := inode.Size
	for _, slice := range inode.Slices {
		unslicedBytes -= uint64(slice.Length)
		err := run.startTask(func() error {
			defer run.markDone(0, uint64(slice.Length))
			return run.warmSlice(ctx, inode.Id, slice)
		})
		if err != nil {
			return err
		}
	}
	run.markDone(1, unslicedBytes)
	return nil
}

func (run *treePrefetch) warmSlice(ctx context.Context, file uint64, slice *pb.Slice) error {
	return run.checkWarmResult(ctx, file, slice, run.extents.AddSlice(ctx, file, slice))
}

// checkWarmResult ignores an extent that a change of file has freed. A missing extent that file still has is lost.
func (run *treePrefetch) checkWarmResult(ctx context.Context, file uint64, slice *pb.Slice, warmErr error) error {
	if errors.Is(warmErr, extentrpc.ErrNotFound) {
		view, err := run.volume.readView(ctx, file, session.Query{Uncached: true})
		if errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.ENOENT) {
			return nil
		}
		if err != nil || !slices.ContainsFunc(view.Inode.Slices, func(current *pb.Slice) bool { return proto.Equal(current.Extent, slice.Extent) }) {
			return err
		}
		warmErr = fmt.Errorf("no running node has the bytes of %s: %w", run.volume.session.FormatPath(file), warmErr)
	}
	if errors.Is(warmErr, extentclient.ErrCacheTooSmall) {
		return warmErr
	}
	return run.volume.convertExtentError(ctx, file, warmErr)
}

// verifyMetadata repeats each Load, and fails if much of that crosses the WAN again.
func (run *treePrefetch) verifyMetadata(ctx context.Context) error {
	fetchedBytes := run.metadataBytes.Load()
	if fetchedBytes < minMetadataCacheBytes {
		return nil
	}
	// Each shard trims its cache once per interval.
	if clock.SleepFor(ctx, 2*lease.RenewalInterval) != nil {
		return session.NewInterruptError(ctx)
	}
	var refetchedBytes atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentMetadataChecks)
	for _, files := range run.batches {
		group.Go(func() error {
			wanBytes, err := run.warmMetadata(ctx, files)
			if refetchedBytes.Add(wanBytes) > fetchedBytes/changedMetadataDivisor {
				return fmt.Errorf("%w: its attributes and small files exceed the nodes' --metadata-cache-mib, or are changing", extentclient.ErrCacheTooSmall)
			}
			return err
		})
	}
	return group.Wait()
}
