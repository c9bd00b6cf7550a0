package kernelcache

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// lockedDirectoryKernel is a kernel in which a thread holds the directory's lock until unlocked is closed.
type lockedDirectoryKernel struct {
	Notifier
	unlocked chan struct{}
}

func (lockedDirectoryKernel) CanExpireNames() bool              { return true }
func (lockedDirectoryKernel) InvalidateAttributes(uint64) error { return nil }

func (kernel lockedDirectoryKernel) InvalidateName(uint64, string, bool) error {
	<-kernel.unlocked
	return nil
}

func TestBlockedDirectoryAdmitsWalkOnlyIfItsNamesAreCurrent(t *testing.T) {
	file := fragment.NewID(1, 0, 1, false)
	cached := &pb.Entry{Name: []byte("cached"), Child: file}
	for name, scenario := range map[string]struct {
		entries    []*pb.Entry
		mode       uint32
		isAdmitted bool
	}{
		"other name created":   {[]*pb.Entry{cached, {Name: []byte("other"), Child: file}}, 0o755, true},
		"missing name created": {[]*pb.Entry{cached, {Name: []byte("missing"), Child: file}}, 0o755, false},
		"name replaced":        {[]*pb.Entry{{Name: cached.Name, Child: fragment.NewID(1, 0, 2, false)}}, 0o755, false},
		"name removed":         {nil, 0o755, false},
		"mode changed":         {[]*pb.Entry{cached}, 0o700, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			kernel := lockedDirectoryKernel{unlocked: make(chan struct{})}
			defer close(kernel.unlocked)
			cache := New(kernel, slog.Default())
			attributes := volume.Attributes{ID: fragment.RootID, Mode: syscall.S_IFDIR | 0o755, Expiry: clock.Now().Add(lease.Duration)}
			grant := cache.BeginGrant()
			attributeExpiry := time.Now().Add(grant.AddAttributes(fuse.FUSE_ROOT_ID, &attributes))
			grant.AddLookup(Name{fuse.FUSE_ROOT_ID, "cached"}, file, attributes.Expiry, Caller{})
			grant.AddLookup(Name{fuse.FUSE_ROOT_ID, "missing"}, 0, attributes.Expiry, Caller{})

			cache.InvalidateFragments([]uint64{fragment.RootID})
			attributes.Mode = syscall.S_IFDIR | scenario.mode
			_ = cache.AdmitWalk(&attributes, func(context.Context, uint64) (volume.Listing, error) {
				return volume.Listing{Entries: scenario.entries}, nil
			}, nil)
			if isEarly := cache.IsBlocked(fragment.RootID); isEarly != scenario.isAdmitted || isEarly && attributes.Expiry != 0 {
				t.Errorf("admission before the timeouts ended is %t with expiry %d, expected %t with no expiry", isEarly, attributes.Expiry, scenario.isAdmitted)
			}
			if remaining := time.Until(attributeExpiry); scenario.mode != 0o755 && remaining > 0 {
				t.Errorf("a new mode was admitted %v before the timeout of the old one has ended", remaining)
			}
		})
	}
}

func TestWalkDoesNotWaitForAListingAfterTheExpiration(t *testing.T) {
	kernel := lockedDirectoryKernel{unlocked: make(chan struct{})}
	cache := New(kernel, slog.Default())
	attributes := volume.Attributes{ID: fragment.RootID, Mode: syscall.S_IFDIR | 0o755, Expiry: clock.Now().Add(lease.Duration)}
	grant := cache.BeginGrant()
	grant.AddLookup(Name{fuse.FUSE_ROOT_ID, "missing"}, 0, attributes.Expiry, Caller{})
	cache.InvalidateFragments([]uint64{fragment.RootID})
	_ = cache.AdmitWalk(&attributes, func(ctx context.Context, _ uint64) (volume.Listing, error) {
		close(kernel.unlocked)
		select {
		case <-ctx.Done():
		case <-time.After(2 * lease.Duration):
			t.Error("the listing was not cancelled when the names had expired")
		}
		return volume.Listing{}, context.Canceled
	}, nil)
}

// In a cut, calls that the kernel repeats may hold the directory's lock in turn. A stat must outlast them all, or it is refused for the site's own files.
func TestUnrepeatedCallOutlastsTheLockHoldersInACut(t *testing.T) {
	running := &expiration{hasKeptNames: true, startedAt: getNow().addDuration(-maxAttributeValidity)}
	holderDeadline := running.getAdmissionDeadline(false, func() bool { return true })
	if remaining := holderDeadline.getRemainingTime(); remaining > 0 {
		t.Errorf("a later holder of the lock waits for another %v, expected no wait", remaining)
	}
	statDeadline := running.getAdmissionDeadline(false, func() bool { return false })
	if statDeadline < holderDeadline.addDuration(2*maxAttributeValidity) {
		t.Error("the deadline of a stat does not outlast that of a holder that has only just begun to wait")
	}
}
