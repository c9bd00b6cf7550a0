package admin

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// SiteBlockDuration is the lifetime of a block after its last renewal. It exceeds the queryTimeout that a silent node adds to a renewal.
	SiteBlockDuration        = 30 * time.Second
	siteBlockRenewalInterval = time.Second
)

// SiteBlock keeps the shards of all other sites from exchanging messages with some sites. A site gets a fragment, or
// stores bytes for one, only through such a message. So a scan under the block stays true if the site returns meanwhile.
type SiteBlock struct {
	client   *Client
	siteMask uint32
	// blockIDs has the first pb.AdminResponse.block_id of each node that has answered.
	blockIDs map[uint32]uint64
	cancel   context.CancelFunc
	renewals sync.WaitGroup

	mutex sync.Mutex
	// lapse is the first result of Check that was not nil.
	lapse error
}

// BlockSites blocks the sites in the bit set siteMask until Close.
func (client *Client) BlockSites(ctx context.Context, siteMask uint32) *SiteBlock {
	block := &SiteBlock{client: client, siteMask: siteMask}
	block.blockIDs = block.sendToNodes(ctx, siteMask)
	// Close interrupts only the pause: a cancelled renewal could reach a node after the end of the block.
	pauseContext, cancel := context.WithCancel(ctx)
	block.cancel = cancel
	block.renewals.Go(func() {
		for clock.SleepFor(pauseContext, siteBlockRenewalInterval) == nil {
			_ = block.Check(ctx) // The next Check returns a lapse again.
		}
	})
	return block
}

// Check renews the block. It fails if any node has ever answered that was not blocking from the start.
func (block *SiteBlock) Check(ctx context.Context) error {
	blockIDs := block.sendToNodes(ctx, block.siteMask)
	block.mutex.Lock()
	defer block.mutex.Unlock()
	for node, blockID := range blockIDs {
		if blockID != block.blockIDs[node] && block.lapse == nil {
			block.lapse = fmt.Errorf("node %q has started or stalled during the scan, and may have given data to the site: repeat the command", block.client.GetNodeName(node))
		}
	}
	for node := range block.blockIDs {
		if blockIDs[node] == 0 && block.lapse == nil {
			block.lapse = fmt.Errorf("node %q has stopped answering during the scan: repeat the command", block.client.GetNodeName(node))
		}
	}
	return block.lapse
}

// Close ends the block, even if ctx has ended. A node that misses this ends it after SiteBlockDuration.
func (block *SiteBlock) Close(ctx context.Context) {
	block.cancel()
	block.renewals.Wait()
	block.sendToNodes(context.WithoutCancel(ctx), 0)
}

// sendToNodes sets the blocked sites of each node outside block.siteMask, and returns the block ID of each that answers.
func (block *SiteBlock) sendToNodes(ctx context.Context, blockedSites uint32) map[uint32]uint64 {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	blockIDs := map[uint32]uint64{}
	for _, site := range block.client.GetConfig().Sites {
		for _, node := range site.Nodes {
			if block.siteMask&(1<<site.Number) != 0 || node.IsRemoved {
				continue
			}
			calls.Go(func() {
				request := &pb.AdminRequest{Site: site.Number, Node: node.Number, Kind: &pb.AdminRequest_BlockSites{BlockSites: blockedSites}}
				response, err := block.client.Call(ctx, request)
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil {
					blockIDs[node.Number] = response.BlockId
				}
			})
		}
	}
	calls.Wait()
	return blockIDs
}
