package volume

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/treeusage"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// isRefusedByQuota reports whether cause, the error of a commit, has left a buffer of which a prefix may still fit. The caller holds operation.
func (writer *fileWriter) isRefusedByQuota(cause error) bool {
	return errors.Is(cause, syscall.EDQUOT) && writer.Fence != 0 && writer.pending == nil && writer.buffer.IsDirty()
}

// commitPrefix commits change without its bytes from size on. It keeps the lease and the buffer, which the caller must replace
// unless the owner has refused the commit.
func (writer *fileWriter) commitPrefix(change *pb.ContentChange, size uint64) error {
	change.Size = min(change.Size, size)
	change.Slices, change.Holes = fragment.ClipSlices(change.Slices, 0, size), fragment.ClipSlices(change.Holes, 0, size)
	change.InlineContent = change.InlineContent[:min(uint64(len(change.InlineContent)), size)]
	_, err := writer.volume.sendMutation(writer.volume.background, writer.buildAttempt(commitAndKeep, change).mutation)
	writer.isUncertain = session.IsOutcomeUnknown(err)
	return err
}

// commitRegainableBytes precedes the discard of a buffer whose commit has failed with cause. An overwrite that outgrows its quota
// after its truncation was saved then leaves as many bytes as the file had, like one on a local disk. A call that fails by itself must have no effect.
func (writer *fileWriter) commitRegainableBytes(cause error) {
	if !writer.isRefusedByQuota(cause) || writer.hasOnlyUnacknowledgedChange || writer.buffer.IsTruncated() {
		return
	}
	if change, base, err := writer.buildChange(); err == nil && state.GetRegainableDataEnd(base) > base.Size {
		_ = writer.commitPrefix(change, state.GetRegainableDataEnd(base)) // The writers get cause in any case.
	}
}

// commitBeforeTruncation replaces a commit that has failed with refusal by one without the bytes that a truncation to size removes.
// If that truncation fails, the caller calls reportLoss. It holds operation throughout.
func (writer *fileWriter) commitBeforeTruncation(refusal error, size uint64) (reportLoss func(), err error) {
	change, base, err := writer.buildChange()
	if err == nil {
		err = writer.commitPrefix(change, max(size, base.Size))
	}
	if session.IsOutcomeUnknown(err) && writer.isUncertain {
		writer.discardBuffer(refusal)
	}
	if err != nil {
		return nil, err
	}
	handles, lastMappableHandle := maps.Clone(writer.unsavedHandles), writer.lastMappableHandle
	writer.resetBuffer()
	return func() {
		writer.unsavedHandles, writer.lastMappableHandle = handles, lastMappableHandle
		writer.discardBuffer(refusal)
		writer.invalidateDiscardedBytes()
	}, nil
}

// sendRename calls send with rename, which the owner refuses below any reached quota, and again if it enters the tree of none.
func (volume *Volume) sendRename(ctx context.Context, rename *pb.Rename, send func(*pb.Rename) error) error {
	if rename.Exchange && rename.SourceDirectory != rename.TargetDirectory { // The owner checks only the target.
		if err := volume.checkEnteredQuotas(ctx, rename.TargetDirectory, rename.SourceDirectory, false); errors.Is(err, syscall.EDQUOT) {
			return err
		}
	}
	if err := send(rename); !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	if err := volume.checkEnteredQuotas(ctx, rename.SourceDirectory, rename.TargetDirectory, true); err != nil {
		return err
	}
	rename = rename.CloneVT()
	rename.EntersNoFullQuota = true
	return send(rename)
}

// checkEnteredQuotas returns EDQUOT if a quota is reached that is above the directory target, and not above source.
// isAnyReached states that the owner has found one reached above target. One whose totals are incomplete is then taken to be that one.
func (volume *Volume) checkEnteredQuotas(ctx context.Context, source, target uint64, isAnyReached bool) error {
	paths := &pb.Rename{SourceDirectory: source, TargetDirectory: target}
	if err := volume.listAncestors(ctx, paths, false); err != nil {
		return err
	}
	for _, directory := range paths.TargetAncestors[:len(paths.TargetAncestors)-1] {
		view, err := volume.session.Read(ctx, directory, session.Query{IsExact: true})
		if err != nil {
			return err
		}
		if view.Inode.Quota == nil {
			continue
		}
		sites, err := volume.GetTreeUsage(ctx, Subtree{Root: directory})
		if err != nil {
			return err
		}
		var used state.Totals
		var isIncomplete bool
		for _, site := range sites {
			used, isIncomplete = used.Add(state.DecodeTotals(site.Totals)), isIncomplete || site.IsUnreachable || site.IsCounting
		}
		if isAnyReached && isIncomplete || treeusage.FindExceededLimits(view.Inode.Quota, used) != 0 {
			return fmt.Errorf("%q has reached its quota: %w", volume.FormatPath(directory), syscall.EDQUOT)
		}
	}
	return nil
}

// GetRegainableSize returns the size up to which no quota refuses the growth of the truncated file, or 0.
func (handle *Handle) GetRegainableSize(ctx context.Context) uint64 {
	view, _ := handle.volume.session.Read(ctx, handle.state.id, session.Query{}) // The caller has a refusal to report instead.
	if view.Inode.GetRegainableSize() == 0 {
		return 0
	}
	return state.GetRegainableDataEnd(view.Inode)
}
