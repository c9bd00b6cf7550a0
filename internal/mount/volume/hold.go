package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// holdChange is one call of HoldTree.
type holdChange struct {
	volume *Volume
	caller *pb.Credentials
	site   uint32

	mutex sync.Mutex
	// previousSites has the earlier hold of each fragment that may have been changed.
	previousSites map[uint64]uint32
}

// HoldTree excludes subtree from automatic placement, and moves it to site. Site 0 clears the hold.
// It changes nothing unless subtree.Permit accepts all of it. After any other failure, except the end
// of ctx, it restores the previous holds.
func (volume *Volume) HoldTree(ctx context.Context, caller *pb.Credentials, subtree Subtree, site uint32) error {
	if site != 0 {
		if err := volume.validateSite(site); err != nil {
			return err
		}
	}
	if err := cmp.Or(checkMovable(subtree), volume.checkTreePermission(ctx, subtree)); err != nil {
		return err
	}
	change := &holdChange{volume: volume, caller: caller, site: site, previousSites: map[uint64]uint32{}}
	err := change.setHolds(ctx, subtree)
	if err == nil && site != 0 {
		err = volume.movePermittedTree(ctx, subtree, site, true)
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	if restoreErr := change.restoreHolds(ctx); restoreErr != nil {
		return fmt.Errorf("%w; some previous holds may not be restored: %s", err, restoreErr.Error())
	}
	return err
}

func (change *holdChange) setHolds(ctx context.Context, subtree Subtree) error {
	// A directory is held before it is listed, so that a child is either listed or inherits the hold.
	walk := &walk{volume: change.volume, subtree: subtree, listingQuery: session.Query{IsExact: true}, prepareDirectory: change.setHold}
	walk.visit = func(ctx context.Context, grants []*pb.Grant) error {
		for _, grant := range grants {
			if !fragment.IsDirectory(grant.Inode.Id) {
				if err := walk.startTask(func() error { return change.setHold(ctx, grant) }); err != nil {
					return err
				}
			}
			if change.site == 0 {
				walk.markDone(1, grant.Inode.Size)
			}
		}
		return nil
	}
	return walk.repeatPasses(func() error { return walk.visitAll(ctx) })
}

func (change *holdChange) setHold(ctx context.Context, grant *pb.Grant) error {
	if grant.Inode.HoldSite == change.site {
		return nil
	}
	change.mutex.Lock()
	change.previousSites[grant.Inode.Id] = grant.Inode.HoldSite
	change.mutex.Unlock()
	return change.sendHold(ctx, grant.Inode.Id, change.site)
}

func (change *holdChange) sendHold(ctx context.Context, id uint64, site uint32) error {
	_, err := change.volume.sendMutation(ctx, newUpdate(change.caller, &pb.Operation{Fragment: id, Kind: &pb.Operation_SetHold{SetHold: &pb.SetHold{Site: site}}}))
	return err
}

// restoreHolds tries every fragment, and returns the first error.
func (change *holdChange) restoreHolds(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxWalkConcurrency)
	for id, site := range change.previousSites {
		group.Go(func() error {
			if err := change.sendHold(ctx, id, site); !errors.Is(err, syscall.ESTALE) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
