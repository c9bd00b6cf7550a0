package extentclient

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// Reads of at least minStripedBlockCount blocks share stripeCount further connections to a node,
// because one goroutine decrypts all that a connection carries.
const (
	stripeCount          = 3
	minStripedBlockCount = 4
)

// LAN reaches the nodes of the caller's site.
type LAN interface {
	// CallNode calls transport.ServiceExtent of node, with the semantics of transport.Peer.Call.
	CallNode(ctx context.Context, node uint32, lane transport.Lane, request ...[]byte) ([]byte, error)
}

// WANObserver gets the bytes that a read or a warm has made its site fetch from site.
type WANObserver func(site uint32, byteCount int64)

type wanObserverKey struct{}

// WithWANObserver returns a context whose calls report to observer.
func WithWANObserver(ctx context.Context, observer WANObserver) context.Context {
	return context.WithValue(ctx, wanObserverKey{}, observer)
}

// ClientConfig configures a Client.
type ClientConfig struct {
	Site       uint32
	ShardCount uint32
	Shards     ShardMap
	LAN        LAN
	// FollowsRedirects lets the nodes spread the reads of blocks that many clients ask for at once.
	FollowsRedirects bool
	// IsFormatActive may be nil. Without format.Version5, the client neither sends batches nor selects a node by its load.
	IsFormatActive func(format.Version) bool
}

// Client reads and writes extents through the nodes of its own site. It is safe for concurrent use.
type Client struct {
	config ClientConfig
	health healthTable
	loads  loadTable
	queue  readQueue
	// stragglerBytes bounds the data of puts that have returned while a replica is still receiving it.
	stragglerBytes *semaphore.Weighted
	slowDiskHedges *semaphore.Weighted
}

// NewClient returns a Client. It needs no closing: its goroutines end when the LAN's connections close.
func NewClient(config ClientConfig) *Client {
	client := &Client{
		config:         config,
		loads:          loadTable{nodes: map[uint32]*nodeLoad{}},
		stragglerBytes: semaphore.NewWeighted(maxStragglerBytes),
		slowDiskHedges: semaphore.NewWeighted(maxSlowDiskHedgeCount),
	}
	client.queue = readQueue{client: client, nodes: map[uint32]*nodeQueue{}, batches: map[*batch]struct{}{}}
	return client
}

func (client *Client) hasBatches() bool {
	return client.config.IsFormatActive != nil && client.config.IsFormatActive(format.Version5)
}

// Put makes data durable on a majority of the extent's replicas at the client's site.
// claim.Extent.Length must equal len(data). The transfer to the slowest replica continues after Put
// returns, so the caller may modify data only after an error, or once waitForTransfers has returned.
func (client *Client) Put(ctx context.Context, claim *pb.ExtentClaim, data []byte) (waitForTransfers func(), err error) {
	if err := extentrpc.ValidateExtent(claim.GetExtent()); err != nil {
		return nil, err
	}
	id := block.GetID(claim.Extent)
	if len(data) != int(claim.Extent.Length) {
		return nil, fmt.Errorf("%w: extent %v has length %d, but data has %d bytes", extentrpc.ErrInvalid, id, claim.Extent.Length, len(data))
	}
	return client.PutRun(ctx, &pb.ExtentPut{Claim: claim, Class: pb.Class_CLASS_DEMAND}, block.NewRun(id, data))
}

// PutRun sets put.Checksums and sends put with the bytes of run.
func (client *Client) PutRun(ctx context.Context, put *pb.ExtentPut, run block.Run) (waitForTransfers func(), err error) {
	put.Checksums = run.Checksums
	claim, request := put.Claim, &pb.ExtentRequest{Kind: &pb.ExtentRequest_Put{Put: put}}
	call, err := client.callQuorum(ctx, claim.Extent, request, run.Data)
	if err != nil {
		call.transfers.Wait() // They have been cancelled.
		return nil, fmt.Errorf("put extent %v: %w", block.GetID(claim.Extent), err)
	}
	return call.transfers.Wait, nil
}

// ReadRange passes disjoint parts of the length bytes at offset of extent to consume, concurrently.
// position is relative to offset, and data is valid only during that call. The whole 64 KiB blocks
// that contain the range are transferred.
func (client *Client) ReadRange(ctx context.Context, extent *pb.Extent, offset uint32, length int, class pb.Class, consume func(position int, data []byte)) error {
	if err := extentrpc.ValidateByteRange(extent, offset, int64(length)); err != nil || length == 0 {
		return err
	}
	return client.ReadBlocks(ctx, extent, block.GetCoveringRange(offset, uint32(length)), class, func(run block.Run) {
		shift := int(run.GetRange().GetOffset()) - int(offset)
		consume(max(shift, 0), run.Data[max(-shift, 0):min(len(run.Data), length-shift)])
	})
}

// ReadBlocks passes disjoint runs that cover blocks to consume, concurrently. A run is valid only
// during that call.
func (client *Client) ReadBlocks(ctx context.Context, extent *pb.Extent, blocks block.Range, class pb.Class, consume func(block.Run)) error {
	readPiece := func(ctx context.Context, piece block.Range) error {
		received, err := client.sendRead(ctx, extentrpc.NewRead(extent, piece, class))
		if err != nil {
			return err
		}
		consume(received.GetRun(piece.First))
		received.ReleaseBuffer()
		return nil
	}
	if blocks.GetCount() <= extentrpc.MaxReadBlockCount {
		return readPiece(ctx, blocks)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, piece := range blocks.Split(extentrpc.MaxReadBlockCount) {
		group.Go(func() error { return readPiece(ctx, piece) })
	}
	return group.Wait()
}

// sendRead takes ownership of read.
func (client *Client) sendRead(ctx context.Context, read *pb.ExtentRead) (extentrpc.Response, error) {
	call, stored := client.newReadCall(read), extentrpc.GetStoredExtent(read)
	if call.mayMove = true; client.loads.isPopular() {
		first := client.GetFirstNode(stored)
		if selected := client.selectNode(first); selected != first {
			call.firstNode, read.IsRedirected = selected, true
		}
	}
	read.AcceptsRedirect = client.config.FollowsRedirects && !read.IsRedirected && read.Excerpt == nil && extentrpc.GetBlocks(read).GetCount() >= minStripedBlockCount
	received, err := client.callCacheNode(ctx, call)
	for ; err == nil && received.RedirectNode != 0; received, err = client.callCacheNode(ctx, call) {
		if !call.read.AcceptsRedirect {
			call.moveCount++
		}
		redirected := client.newReadCall(cloneRead(read, read.Class)) // A call to a slow node may still be encoding read.
		redirected.read.IsRedirected = true
		call.request, call.read, call.lane, call.firstNode = redirected.request, redirected.read, redirected.lane, client.selectNode(received.RedirectNode)
	}
	if err != nil {
		return extentrpc.Response{}, fmt.Errorf("read extent %v of site %d: %w", block.GetID(stored), stored.Site, err)
	}
	return received, nil
}

// CopyBlocks gets the blocks of read for a node that serves it instead of the extent's first node.
func (client *Client) CopyBlocks(ctx context.Context, read *pb.ExtentRead) (extentrpc.Response, error) {
	call := client.newReadCall(cloneRead(read, read.Class))
	if call.lane == extentrpc.LaneRead { // Its handlers may not call a third node.
		call.lane = client.getStripe(read)
	}
	return client.callCacheNode(ctx, call)
}

func (client *Client) newReadCall(read *pb.ExtentRead) failoverCall {
	return client.newCacheCall(&pb.ExtentRequest{Kind: &pb.ExtentRequest_Read{Read: read}}, read)
}

// cloneRead returns a read of the same bytes without any option.
func cloneRead(read *pb.ExtentRead, class pb.Class) *pb.ExtentRead {
	cloned := extentrpc.NewRead(read.Extent, extentrpc.GetBlocks(read), class)
	cloned.Excerpt = read.Excerpt
	return cloned
}

// CallNode sends the encoded parts of request once.
func (client *Client) CallNode(ctx context.Context, node uint32, lane transport.Lane, request *pb.ExtentRequest, parts [][]byte) (received extentrpc.Response, err error) {
	start := time.Now()
	if (request.GetRead() != nil || request.GetReadBatch() != nil) && client.hasBatches() {
		client.loads.startCall(node, start)
		defer func() { client.loads.finishCall(node, start, received.ExtentResponse, ctx.Err() != nil) }()
	}
	buffer, err := client.config.LAN.CallNode(ctx, node, lane, parts...)
	if err != nil {
		if ctx.Err() != nil {
			return extentrpc.Response{}, ctx.Err()
		}
		return extentrpc.Response{}, client.health.recordFailure(node, start, fmt.Errorf("node %d: %w", node, err))
	}
	client.health.recordSuccess(node)
	received, err = extentrpc.DecodeResponse(request, buffer)
	if err != nil {
		return extentrpc.Response{}, fmt.Errorf("node %d: %w", node, err)
	}
	return received, nil
}

func (client *Client) probeNode(node uint32) {
	client.health.startProbe(node, func() {
		ctx, cancel := context.WithTimeout(context.Background(), fragment.RefusalTimeout)
		defer cancel()
		// CallNode records the outcome.
		_, _ = client.CallNode(ctx, node, transport.LaneControl, &pb.ExtentRequest{}, nil)
	})
}

// nodeResult is the outcome of one CallNode.
type nodeResult struct {
	node     uint32
	received extentrpc.Response
	err      error
}
