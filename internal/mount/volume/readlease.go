package volume

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// AcquireReadLease asks for a lease on a file that was read without one, because mutations stream in.
// It waits for the mutation in progress, so no Invalidator method may wait for it. The lease can be
// recalled again before it returns.
func (volume *Volume) AcquireReadLease(ctx context.Context, file uint64) error {
	if err := volume.commitCreates(file); err != nil {
		return err
	}
	_, err := volume.readView(ctx, file, session.Query{Content: true, Uncached: true, NeedsLease: true})
	return err
}

// LeaseUrgency states what PrefetchReadLease may cost the other mounts that write a file.
type LeaseUrgency int

const (
	// YieldToWriter fails with EBUSY while another mount has the write lease.
	YieldToWriter LeaseUrgency = iota
	// RequestRelease asks that mount to release the write lease.
	RequestRelease
	// OverrideWithholding also gets a lease that the owner would withhold. Unlike after AcquireReadLease, the next writer does not wait.
	OverrideWithholding
)

// PrefetchReadLease asks for a lease on file that no call is waiting for. It fails with EBUSY instead of fencing
// a silent writer. Like an ordinary read, it can succeed without a lease.
func (volume *Volume) PrefetchReadLease(ctx context.Context, file uint64, urgency LeaseUrgency) error {
	if urgency == OverrideWithholding {
		_, err := volume.readView(ctx, file, session.Query{Content: true, Uncached: true, NeedsLease: true, RequestsRelease: true})
		return err
	}
	read := &pb.Read{RequestsRelease: urgency == RequestRelease, MayOmitSlices: true}
	_, err := volume.session.Call(ctx, &pb.Message{Fragment: file, Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_Read{Read: read}})
	return err
}

// GetLeaseExpiry returns the time until which another mount's change of file is preceded by a call of
// the Invalidator, or 0. It never waits for a request, and it keeps the lease renewed.
func (volume *Volume) GetLeaseExpiry(file uint64) clock.Instant {
	if fragment.IsSealed(file) {
		return getSealedExpiry()
	}
	authority := file
	if writer := volume.states.findState(file).fileWriter.Load(); writer != nil {
		writer.mutex.Lock()
		defer writer.mutex.Unlock()
		authority, _ = writer.getAuthority()
	}
	view, _ := volume.session.PeekKept(authority, false)
	return view.Expiry
}
