package volume

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// countingTimeout is how long a query waits for a site whose new leaders are still counting.
	countingTimeout      = 3 * time.Second
	countingPollInterval = 200 * time.Millisecond
)

// GetTreeUsage returns what each site owns below subtree.Root, or the size of that file.
func (volume *Volume) GetTreeUsage(ctx context.Context, subtree Subtree) ([]*pb.SiteTotals, error) {
	if fragment.IsSealed(subtree.Root) || !fragment.IsDirectory(subtree.Root) {
		return volume.sumTree(ctx, subtree)
	}
	request := &pb.TotalsRequest{Kind: &pb.TotalsRequest_QueryAllSites{QueryAllSites: subtree.Root}}
	for start := time.Now(); ; {
		reply, err := volume.session.Call(ctx, &pb.Message{Fragment: subtree.Root, Body: &pb.Message_Totals{Totals: request}})
		sites := reply.GetTotals().GetSites()
		if !slices.ContainsFunc(sites, (*pb.SiteTotals).GetIsCounting) || time.Since(start) > countingTimeout {
			return sites, err
		}
		err = clock.SleepFor(ctx, countingPollInterval)
		if err != nil {
			return nil, err
		}
	}
}

// sumTree serves what has no totals of its own: a file, or a part of a sealed tree, whose manifest has all sizes.
func (volume *Volume) sumTree(ctx context.Context, subtree Subtree) ([]*pb.SiteTotals, error) {
	var mutex sync.Mutex
	var sum state.Totals
	var ownerSite uint32
	addNode := func(_ context.Context, node *pb.Grant, _ *pb.Seal) error {
		mutex.Lock()
		defer mutex.Unlock()
		ownerSite = node.OwnerSite
		if !fragment.IsDirectory(node.Inode.Id) {
			sum = sum.Add(state.Totals{ByteCount: int64(node.Inode.Size), FileCount: 1})
		} else if node.Inode.Id != subtree.Root {
			sum.DirectoryCount++
		}
		return nil
	}
	walk := &walk{volume: volume, subtree: subtree, visitSealed: addNode}
	walk.visit = func(ctx context.Context, grants []*pb.Grant) error { return addNode(ctx, grants[0], nil) }
	err := walk.visitAll(ctx)
	return []*pb.SiteTotals{{Site: ownerSite, Totals: sum.Encode()}}, err
}

// SetQuota replaces the quota of directory. One without limits removes it. The owner refuses a mount with root squash.
func (volume *Volume) SetQuota(ctx context.Context, directory uint64, quota *pb.Quota) error {
	_, err := volume.sendMutation(ctx, newUpdate(nil, &pb.Operation{Fragment: directory, Kind: &pb.Operation_SetQuota{SetQuota: quota}}))
	return err
}
