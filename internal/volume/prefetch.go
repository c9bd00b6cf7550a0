package volume

import (
	"context"
	"errors"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/extent"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/session"
)

// isRemote selects the accesses that the prefetcher observes.
func (volume *Volume) isRemote(view session.View) bool { return view.OwnerSite != volume.GetSite() }

// prefetchSource implements prefetch.Source.
type prefetchSource struct{ volume *Volume }

func (source prefetchSource) GetParent(directory uint64) uint64 {
	if inode, _ := source.volume.session.GetRetained(directory); len(inode.GetLinks()) > 0 {
		return inode.Links[0].Directory
	}
	return 0
}

func (source prefetchSource) GetLastRemoteFetch() clock.Instant {
	return source.volume.session.GetLastRemoteFetch()
}

func (source prefetchSource) WarmMetadata(ctx context.Context, id uint64, warm *pb.Warm) (*pb.Reply, error) {
	return source.volume.session.Call(ctx, &pb.Message{Fragment: id, Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_Warm{Warm: warm}})
}

// WarmRange fails with ESTALE if file is outdated.
func (source prefetchSource) WarmRange(ctx context.Context, file *pb.Inode, start, end uint64, class pb.Class) (wanBytes int64, err error) {
	extents := source.volume.config.Connection.GetExtentClient()
	for _, slice := range fragment.ClipSlices(file.Slices, start, end) {
		claim := &pb.ExtentClaim{Extent: slice.Extent, File: file.Id}
		byteCount, err := extents.Warm(ctx, claim, slice.ExtentOffset, slice.Length, class)
		wanBytes += byteCount
		if errors.Is(err, extent.ErrNotFound) {
			return wanBytes, syscall.ESTALE
		} else if err != nil {
			return wanBytes, source.volume.convertExtentError(ctx, file.Id, err)
		}
	}
	return wanBytes, nil
}
