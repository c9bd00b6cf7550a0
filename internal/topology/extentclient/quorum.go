package extentclient

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// A transfer to a replica outside the quorum is cancelled beyond these limits. Anti-entropy then
// delivers the extent.
const (
	maxStragglerBytes = 128 << 20
	stragglerTimeout  = 10 * time.Second
)

// quorumCall is a put or touch for all members of one replica set.
type quorumCall struct {
	request *pb.ExtentRequest
	data    []byte
	// responses holds the successes for request.ReplicaSet.
	responses map[uint32]extentrpc.Response
	// transfers counts the calls that still read data.
	transfers sync.WaitGroup
}

// callQuorum returns once a write quorum of the current replica set of extent has executed request.
func (client *Client) callQuorum(ctx context.Context, extent *pb.Extent, request *pb.ExtentRequest, data []byte) (*quorumCall, error) {
	call := &quorumCall{request: request, data: data}
	return call, extentrpc.RetryUntilRefusal(ctx, func() error {
		call.adoptReplicaSet(client.GetReplicas(extent))
		for {
			err := client.callMembers(ctx, call)
			if err != nil {
				client.config.Shards.RequestRefresh()
			}
			stale, isStale := errors.AsType[*extentrpc.StaleMapError](err)
			if !isStale {
				return err
			}
			if !call.adoptReplicaSet(stale.Current) {
				return extentrpc.NewUnavailableError(err)
			}
		}
	})
}

// adoptReplicaSet switches to set if it is newer.
func (call *quorumCall) adoptReplicaSet(set *pb.ExtentReplicaSet) bool {
	if call.request.ReplicaSet != nil && set.GetVersion() <= call.request.ReplicaSet.Version {
		return false
	}
	// Calls for the previous set still read the previous request.
	call.request = &pb.ExtentRequest{Kind: call.request.Kind, ReplicaSet: set}
	call.responses = map[uint32]extentrpc.Response{}
	return true
}

func (call *quorumCall) hasResponse(node uint32) bool {
	_, isFound := call.responses[node]
	return isFound
}

// callMembers sends the request once to each member that has not executed it, and returns as soon
// as the outcome is known.
func (client *Client) callMembers(ctx context.Context, call *quorumCall) error {
	request, set := call.request, call.request.ReplicaSet
	nodes := slices.DeleteFunc(extentrpc.ListMembers(set), call.hasResponse)
	parts, results, failures := extentrpc.EncodeMessage(request, call.data), make(chan nodeResult, len(nodes)), map[uint32]error{}
	callContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	for _, node := range nodes {
		call.transfers.Go(func() {
			received, err := client.CallNode(callContext, node, extentrpc.LaneWrite, request, parts)
			results <- nodeResult{node, received, err}
		})
	}
	pendingCount := len(nodes)
	for ; !extentrpc.IsWriteQuorum(set, call.hasResponse); pendingCount-- {
		if pendingCount == 0 {
			cancel()
			return combineWriteFailures(set, failures)
		}
		var result nodeResult
		select {
		case result = <-results:
		case <-ctx.Done():
			cancel()
			return ctx.Err()
		}
		if _, isStale := errors.AsType[*extentrpc.StaleMapError](result.err); isStale {
			cancel()
			return result.err
		}
		if result.err == nil {
			call.responses[result.node] = result.received
		} else {
			failures[result.node] = result.err
		}
	}
	client.finishStragglers(results, pendingCount, int64(len(call.data)), cancel)
	return nil
}

// finishStragglers lets pendingCount calls continue in the background, within limits.
func (client *Client) finishStragglers(results <-chan nodeResult, pendingCount int, byteCount int64, cancel context.CancelFunc) {
	weight := max(byteCount, block.Size)
	if pendingCount == 0 || !client.stragglerBytes.TryAcquire(weight) {
		cancel()
		return
	}
	go func() {
		timer := time.AfterFunc(stragglerTimeout, cancel)
		for range pendingCount {
			<-results
		}
		timer.Stop()
		cancel()
		client.stragglerBytes.Release(weight)
	}()
}

// combineWriteFailures returns the error of a request that every member has answered or failed.
func combineWriteFailures(set *pb.ExtentReplicaSet, failures map[uint32]error) error {
	causes := slices.Collect(maps.Values(failures))
	for _, kind := range []error{extentrpc.ErrNoSpace, extentrpc.ErrInvalid} {
		isKind := func(err error) bool { return errors.Is(err, kind) }
		if !extentrpc.IsWriteQuorum(set, func(node uint32) bool { return !isKind(failures[node]) }) && slices.ContainsFunc(causes, isKind) {
			return causes[slices.IndexFunc(causes, isKind)]
		}
	}
	return extentrpc.NewUnavailableError(causes...)
}
