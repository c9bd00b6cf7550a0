package extentclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// A demand read avoids a node that has left a ping unanswered for this long. Avoiding a cache
	// node wrongly transfers its cached bytes over the WAN again, so that needs more evidence.
	replicaPingTimeout   = 150 * time.Millisecond
	cacheNodePingTimeout = 600 * time.Millisecond
	// maxSlowDiskHedgeCount limits the second requests after healthTable.getHedgeDelay, which add load when all nodes are slow.
	maxSlowDiskHedgeCount = 8
	// stallCheckInterval is how often a read of any class checks whether its node has become degraded.
	stallCheckInterval = 250 * time.Millisecond
	// stallTimeout is the wait after which a read of stored bytes asks the next node whatever its class and the load.
	stallTimeout = 3 * time.Second
	// reconnectDelay is the time in which a client restores the connections that its own pause or a reset has ended.
	reconnectDelay = time.Second
)

// failoverCall is a request that any one voter can answer.
type failoverCall struct {
	request *pb.ExtentRequest
	// read is the ExtentRead of request.
	read *pb.ExtentRead
	lane transport.Lane
	// firstNode, if it is not 0, is asked before the voters.
	firstNode uint32
	// mayCrossWAN is true if asking a second node could transfer the bytes over the WAN twice.
	mayCrossWAN bool
	// isFinal reports whether one node's error is also the answer of the others.
	isFinal func(error) bool
	// startTime is that of the first attempt of a read for which an application waits, or zero.
	startTime time.Time
	// With mayMove, the call can end with a RedirectNode that the client has selected. moveCount counts those of the read.
	mayMove   bool
	moveCount int
}

// isAwaited reports whether an application waits for the call, or may be about to. A silent node must not hold up its prefetching either.
func (call failoverCall) isAwaited() bool {
	read := call.read
	return !extentrpc.IsBackground(read.Class) || call.mayCrossWAN && !read.IsExplicit && read.Class != pb.Class_CLASS_MIGRATION
}

func (call failoverCall) getPingTimeout() time.Duration {
	switch {
	case !call.isAwaited():
		return fragment.RefusalTimeout
	case call.mayCrossWAN:
		return cacheNodePingTimeout
	default:
		return replicaPingTimeout
	}
}

// getRequest returns the request for the next node. Even a read of the site's own extent may be
// waiting for another site, if Extent.site is outdated, and a hedge must not repeat that transfer.
func (call failoverCall) getRequest(isHedge bool) *pb.ExtentRequest {
	if !isHedge || call.mayCrossWAN || call.request.GetRead() == nil {
		return call.request
	}
	hedge := call.request.CloneVT()
	hedge.GetRead().IsHedge = true
	return hedge
}

// newCacheCall returns the call of a read or warm, which the node answers with the help of other nodes and sites.
func (client *Client) newCacheCall(request *pb.ExtentRequest, read *pb.ExtentRead) failoverCall {
	call := failoverCall{
		request: request, read: read, lane: extentrpc.LaneRead,
		mayCrossWAN: read.Extent.Site != client.config.Site,
		isFinal: func(err error) bool {
			return errors.Is(err, extentrpc.ErrNotFound) || errors.Is(err, extentrpc.ErrInvalid)
		},
	}
	if extentrpc.IsBackground(read.Class) || request.GetWarm() != nil {
		call.lane = extentrpc.LaneBackground
	} else if extentrpc.GetBlocks(read).GetCount() >= minStripedBlockCount {
		call.lane = client.getStripe(read)
	}
	if call.lane != extentrpc.LaneBackground {
		call.startTime = time.Now()
	}
	return call
}

// getStripe selects one connection for all popular reads. The node's link limits those, and each connection costs it a handshake per client.
func (client *Client) getStripe(read *pb.ExtentRead) transport.Lane {
	if client.loads.isPopular() {
		return extentrpc.LaneFirstStripe
	}
	return extentrpc.LaneFirstStripe + transport.Lane((read.Extent.Sequence+uint64(read.FirstBlock/extentrpc.MaxReadBlockCount))%stripeCount)
}

func (client *Client) callCacheNode(ctx context.Context, call failoverCall) (received extentrpc.Response, err error) {
	err = extentrpc.RetryUntilRefusal(ctx, func() (err error) {
		received, err = client.callAnyVoter(ctx, call)
		return err
	})
	reportWANBytes(ctx, call.read, received.GetWanBytes())
	return received, err
}

func reportWANBytes(ctx context.Context, read *pb.ExtentRead, byteCount int64) {
	if byteCount > 0 {
		if observe, isSet := ctx.Value(wanObserverKey{}).(WANObserver); isSet {
			observe(read.Extent.Site, byteCount)
		}
	}
}

// GetFirstNode returns the voter that the processes of the site ask first for extent while it answers, or 0.
func (client *Client) GetFirstNode(extent *pb.Extent) uint32 {
	if nodes := client.orderVoters(extent); len(nodes) > 0 {
		return nodes[0]
	}
	return 0
}

func (client *Client) orderVoters(extent *pb.Extent) []uint32 {
	return extentrpc.MoveLast(extentrpc.OrderVoters(client.GetReplicas(extent), block.GetID(extent)), client.config.Shards.IsDegraded)
}

// CallHolder sends a read_stored or locate, which each node answers from its own disk. It does not retry.
func (client *Client) CallHolder(ctx context.Context, request *pb.ExtentRequest, read *pb.ExtentRead) (extentrpc.Response, error) {
	return client.callAnyVoter(ctx, failoverCall{
		request: request, read: read, lane: extentrpc.LaneRead,
		isFinal: func(err error) bool { return errors.Is(err, extentrpc.ErrInvalid) },
	})
}

// callAnyVoter asks the voters in order until one succeeds. It asks the next one when the previous
// one fails or stalls and, for a demand read, also when that one is suspect or slow.
func (client *Client) callAnyVoter(ctx context.Context, call failoverCall) (extentrpc.Response, error) {
	stored := extentrpc.GetStoredExtent(call.read)
	id, pingTimeout, set := block.GetID(stored), call.getPingTimeout(), client.GetReplicas(stored)
	nodes := extentrpc.OrderVoters(set, id)
	if call.firstNode != 0 {
		nodes = slices.Insert(slices.DeleteFunc(nodes, func(node uint32) bool { return node == call.firstNode }), 0, call.firstNode)
	}
	nodes = client.moveSuspectsLast(extentrpc.MoveLast(nodes, client.config.Shards.IsDegraded), pingTimeout)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isBackground, tickInterval := !call.isAwaited(), probeInterval
	if isBackground {
		tickInterval = stallCheckInterval
	}
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	results, failures := make(chan nodeResult, len(nodes)), map[uint32]error{}
	tickCount, startTime := 0, time.Now()
	var latestWait time.Duration
	// isInBacklog states that the response of the latest node waits for its link.
	var isInBacklog *atomic.Bool
	for startedCount, shouldStart := 0, true; len(failures) < len(nodes); {
		if err := client.checkOverdueRead(call, nodes); err != nil {
			return extentrpc.Response{}, err
		}
		if shouldStart && startedCount < len(nodes) {
			request := call.getRequest(len(failures) < startedCount)
			isInBacklog = new(atomic.Bool)
			callContext := transport.WithBacklogFlag(ctx, isInBacklog)
			go func(node uint32) {
				received, err := client.CallNode(callContext, node, call.lane, request, extentrpc.EncodeMessage(request, nil))
				results <- nodeResult{node, received, err}
			}(nodes[startedCount])
			startedCount, latestWait = startedCount+1, 0
		}
		select {
		case result := <-results:
			if result.err == nil && !call.mayCrossWAN && !extentrpc.IsBackground(call.read.Class) {
				client.health.recordRead(time.Since(startTime))
			}
			isLatest := result.node == nodes[startedCount-1]
			if result.err == nil || call.isFinal(result.err) || isLatest && isConfirmedRefusal(result.err, failures, time.Since(startTime)) {
				return result.received, result.err
			}
			failures[result.node], shouldStart = result.err, isLatest
		case <-ticker.C:
			latestWait += tickInterval
			if isInBacklog.Load() {
				client.health.recordBacklog(nodes[startedCount-1])
				if node := client.selectMove(call, nodes[startedCount-1], latestWait); node != 0 {
					return extentrpc.Response{ExtentResponse: &pb.ExtentResponse{RedirectNode: node}}, nil
				}
			}
			// If the next node has a backlog too, a second read would only lengthen it.
			isCongested := isInBacklog.Load() && startedCount < len(nodes) && client.health.hasBacklog(nodes[startedCount])
			if shouldStart = client.isStalled(call, nodes[startedCount-1:], latestWait, isCongested); isBackground {
				continue
			}
			// The machines of a farm all wait in the backlogs, and would each ping every node in every tick.
			if !isInBacklog.Load() || !client.loads.isPopular() || client.health.getTimeSinceSuccess(nodes[startedCount-1]) >= stallCheckInterval {
				client.probeNode(nodes[startedCount-1])
			}
			shouldStart = shouldStart || client.health.isSuspect(nodes[startedCount-1], pingTimeout)
			tickCount++
			isSlow := !isCongested && time.Duration(tickCount)*probeInterval >= client.health.getHedgeDelay()
			if isSlow && startedCount == 1 && len(nodes) > 1 && !call.mayCrossWAN && client.slowDiskHedges.TryAcquire(1) {
				defer client.slowDiskHedges.Release(1)
				shouldStart = true
			}
		case <-ctx.Done():
			return extentrpc.Response{}, ctx.Err()
		}
	}
	client.health.extendSilence(nodes, time.Duration(tickCount)*probeInterval)
	err := combineReadFailures(set, failures)
	if extentrpc.IsUnavailable(err) {
		client.config.Shards.RequestRefresh()
	}
	if call.request.GetLocate() != nil && errors.Is(err, extentrpc.ErrNotFound) && slices.ContainsFunc(slices.Collect(maps.Values(failures)), extentrpc.IsUnavailable) {
		err = extentrpc.ErrIncompleteSearch
	}
	return extentrpc.Response{}, err
}

// selectMove returns the node to which a popular read should move after wait in the backlog of node, or 0.
func (client *Client) selectMove(call failoverCall, node uint32, wait time.Duration) uint32 {
	if call.mayMove && wait >= minOverdueAge {
		if loads := client.takeLoadSnapshot(); loads.isOverdue(node, wait, call.moveCount) {
			return loads.selectFastNode()
		}
	}
	return 0
}

// checkOverdueRead refuses an old call once the connections to all nodes have failed. It counts the time
// in which they still answered, because the call may have spent that waiting for a cut.
func (client *Client) checkOverdueRead(call failoverCall, nodes []uint32) error {
	if call.startTime.IsZero() || time.Since(call.startTime) < fragment.CutTimeout {
		return nil
	}
	isRefused := time.Since(call.startTime) >= fragment.RefusalTimeout
	for _, node := range nodes {
		client.probeNode(node)
		isRefused = isRefused && client.health.getFailureDuration(node) >= reconnectDelay
	}
	if !isRefused {
		return nil
	}
	return &extentrpc.CodedError{Kind: extentrpc.ErrUnreachable, Text: fmt.Sprintf("%v: none of the nodes %v answers", extentrpc.ErrUnreachable, nodes)}
}

// isStalled reports whether call, which has waited for nodes[0], should also ask nodes[1]. A node whose disk stalls
// still answers pings. One that may be waiting for the WAN gets no timeout, because a slow link is no fault.
func (client *Client) isStalled(call failoverCall, nodes []uint32, wait time.Duration, isCongested bool) bool {
	isDegraded := client.config.Shards.IsDegraded
	isOverdue := !call.mayCrossWAN && !isCongested && wait >= stallTimeout
	return len(nodes) > 1 && (wait >= stallCheckInterval && isDegraded(nodes[0]) && !isDegraded(nodes[1]) || isOverdue)
}

// isConfirmedRefusal reports whether err is an ErrUnreachable that the other voters would repeat. A node
// that has just rejoined its site counts its own isolation as its peers' silence and refuses at once,
// so a refusal after a short duration needs an earlier one among failures.
func isConfirmedRefusal(err error, failures map[uint32]error, duration time.Duration) bool {
	isRefusal := func(err error) bool { return errors.Is(err, extentrpc.ErrUnreachable) }
	return isRefusal(err) && (duration >= extentrpc.MaxDetectionDelay || slices.ContainsFunc(slices.Collect(maps.Values(failures)), isRefusal))
}

// moveSuspectsLast also pings the suspects, so that they regain their position when they answer.
func (client *Client) moveSuspectsLast(nodes []uint32, pingTimeout time.Duration) []uint32 {
	return extentrpc.MoveLast(nodes, func(node uint32) bool {
		isSuspect := client.health.isSuspect(node, pingTimeout)
		if isSuspect {
			client.probeNode(node)
		}
		return isSuspect
	})
}

// combineReadFailures returns the error of a request that failed at every voter of set.
func combineReadFailures(set *pb.ExtentReplicaSet, failures map[uint32]error) error {
	causes := slices.Collect(maps.Values(failures))
	corruptIndex := slices.IndexFunc(causes, func(err error) bool { return errors.Is(err, extentrpc.ErrCorrupt) })
	switch {
	case corruptIndex >= 0 && !slices.ContainsFunc(causes, extentrpc.IsUnavailable):
		return causes[corruptIndex]
	case corruptIndex < 0 && !slices.ContainsFunc(causes, extentrpc.IsDiskOffline) &&
		extentrpc.IsMajority(set.Voters, func(node uint32) bool { return errors.Is(failures[node], extentrpc.ErrNotFound) }):
		return extentrpc.ErrNotFound
	default:
		return extentrpc.NewUnavailableError(causes...)
	}
}
