package extent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/schema"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// requestHandler returns a response whose buffer, if any, is released after it has been sent.
type requestHandler func(context.Context, *pb.ExtentRequest) (extentrpc.Response, error)

// HandleCall is the transport.CallHandler of transport.ServiceExtent. A mount may only put, read
// and warm, and peers of other sites must use the gateway.
func (service *Service) HandleCall(ctx context.Context, conn *transport.Conn, request []byte) (transport.Payload, error) {
	defer transport.PutBuffer(request)
	peer := conn.GetPeerIdentity()
	switch {
	case peer.Site != service.config.Site:
		return transport.Payload{}, fmt.Errorf("%s may not call the extent service of site %d", peer, service.config.Site)
	case peer.Role == pki.RoleNode:
		return service.serveRequest(ctx, request, service.handleNodeRequest), nil
	case peer.IsReadOnly:
		return service.serveRequest(ctx, request, service.handleReadOnlyRequest), nil
	case peer.RootSquash:
		return service.serveRequest(ctx, request, service.handleSquashedRequest), nil
	default:
		return service.serveRequest(ctx, request, service.handleMountRequest), nil
	}
}

// handleReadOnlyRequest is handleMountRequest for a read-only certificate. It names the permitted kinds, so a new one is refused.
func (service *Service) handleReadOnlyRequest(ctx context.Context, request *pb.ExtentRequest) (extentrpc.Response, error) {
	switch request.Kind.(type) {
	case nil, *pb.ExtentRequest_Read, *pb.ExtentRequest_ReadBatch, *pb.ExtentRequest_Warm:
		return service.handleMountRequest(ctx, request)
	}
	return extentrpc.Response{}, fmt.Errorf("%w: a read-only certificate may not send %T", extentrpc.ErrInvalid, request.Kind)
}

// handleSquashedRequest is handleMountRequest for a certificate with root squash, which is not trusted to choose unused IDs.
func (service *Service) handleSquashedRequest(ctx context.Context, request *pb.ExtentRequest) (extentrpc.Response, error) {
	if claim := request.GetPut().GetClaim(); claim.GetExtent() != nil && block.GetID(claim.Extent) != block.ComputeBoundID(claim, request.Data) {
		return extentrpc.Response{}, fmt.Errorf("%w: with root squash, the ID %v must be derived from the claim and the bytes", extentrpc.ErrInvalid, block.GetID(claim.Extent))
	}
	return service.handleMountRequest(ctx, request)
}

// serveRequest returns the encoded response, which does not reference encoded.
func (service *Service) serveRequest(ctx context.Context, encoded []byte, handle requestHandler) transport.Payload {
	var result extentrpc.Response
	err := service.runUnlessClosed(ctx, func(ctx context.Context) (err error) {
		request := &pb.ExtentRequest{}
		if err := schema.Decode(request, encoded); err != nil {
			return fmt.Errorf("%w: %w", extentrpc.ErrInvalid, err)
		}
		if result, err = handle(ctx, request); errors.Is(err, store.ErrConflict) {
			return &extentrpc.CodedError{Kind: extentrpc.ErrInvalid, Text: err.Error()}
		}
		return err
	})
	if err != nil {
		return transport.NewPayload(extentrpc.EncodeMessage(extentrpc.EncodeError(err), nil)...)
	}
	if result.ExtentResponse == nil {
		return transport.Payload{}
	}
	data := result.DataParts
	if data == nil {
		data, result.Data = [][]byte{result.Data}, nil
	}
	return transport.Payload{Parts: extentrpc.EncodeMessage(result.ExtentResponse, data...), Release: result.ReleaseBuffer}
}

func (service *Service) handleMountRequest(ctx context.Context, request *pb.ExtentRequest) (extentrpc.Response, error) {
	switch kind := request.Kind.(type) {
	case nil:
		return extentrpc.Response{}, nil
	case *pb.ExtentRequest_Put:
		service.countDemand(kind.Put.GetClass())
		return extentrpc.Response{}, service.handlePut(kind.Put, request)
	case *pb.ExtentRequest_Read:
		service.countDemand(kind.Read.GetClass())
		return respondWithinBudget(ctx, func() (extentrpc.Response, error) { return service.handleRead(ctx, kind.Read) })
	case *pb.ExtentRequest_ReadBatch:
		return respondWithinBudget(ctx, func() (extentrpc.Response, error) { return service.handleReadBatch(ctx, kind.ReadBatch) })
	case *pb.ExtentRequest_Warm:
		result, err := service.handleWarm(ctx, kind.Warm)
		return extentrpc.Response{ExtentResponse: &pb.ExtentResponse{
			WanBytes: result.wanBytes, IsRefused: result.isRefused, CacheNode: service.config.Node, CacheLimitBytes: service.space.getCacheLimit(),
		}}, err
	default:
		return extentrpc.Response{}, fmt.Errorf("%w: a mount may not send %T", extentrpc.ErrInvalid, kind)
	}
}

func (service *Service) handleRead(ctx context.Context, read *pb.ExtentRead) (extentrpc.Response, error) {
	if node := service.selectRedirect(read); node != 0 {
		return extentrpc.Response{ExtentResponse: &pb.ExtentResponse{RedirectNode: node}}, nil
	}
	if err := extentrpc.ValidateRead(read, extentrpc.MaxReadBlockCount); err != nil {
		return extentrpc.Response{}, err
	}
	if err := transport.ReserveResponse(ctx, int(extentrpc.GetReadLength(read)), extentrpc.IsBackground(read.Class)); err != nil {
		return extentrpc.Response{}, err
	}
	mayCopy := read.IsRedirected && !read.IsHedge
	response, isShared, err := service.sharedReads.shareRead(ctx, read, mayCopy, func() (extentrpc.Response, error) {
		return service.respondToRead(ctx, read, mayCopy)
	})
	if isShared {
		service.counters.cacheHitBytes.Add(int64(len(response.Data)))
	}
	return response, err
}

// respondToRead takes a valid read. With mayCopy, its sender has not asked the extent's first node, and only that one may cross the WAN.
func (service *Service) respondToRead(ctx context.Context, read *pb.ExtentRead, mayCopy bool) (extentrpc.Response, error) {
	if mayCopy && service.client.GetFirstNode(extentrpc.GetStoredExtent(read)) != service.config.Node {
		return service.readRedirected(ctx, read)
	}
	var wanBytes atomic.Int64
	var result extentrpc.Response
	err := service.fetcher.runWithLateBudget(ctx, read, func(ctx context.Context) (err error) {
		result, err = respondWithBlocks(read, func(run block.Run) error { return service.readAnyCopy(ctx, read, run, &wanBytes) })
		return err
	})
	if err == nil {
		result.WanBytes = wanBytes.Load()
	}
	return result, err
}

func (service *Service) countDemand(class pb.Class) {
	if !extentrpc.IsBackground(class) {
		service.rebuilds.demandCount.Add(1)
	}
}

func (service *Service) handleNodeRequest(ctx context.Context, request *pb.ExtentRequest) (extentrpc.Response, error) {
	switch kind := request.Kind.(type) {
	case *pb.ExtentRequest_Touch:
		return service.handleBatch(kind.Touch, request.ReplicaSet, service.store.Touch)
	case *pb.ExtentRequest_Inspect:
		return service.handleBatch(kind.Inspect, request.ReplicaSet, service.findDurableReplicas)
	case *pb.ExtentRequest_CacheRecords:
		return extentrpc.Response{}, service.handleCacheRecords(kind.CacheRecords.GetRecords())
	case *pb.ExtentRequest_ListLogs:
		return service.handleListLogs(kind.ListLogs)
	case *pb.ExtentRequest_ReadStored:
		return respondWithBlocks(kind.ReadStored, func(run block.Run) error { return service.readStored(kind.ReadStored, run) })
	case *pb.ExtentRequest_Locate:
		_, err := respondWithBlocks(kind.Locate, func(run block.Run) error { return service.readStored(kind.Locate, run) })
		return extentrpc.Response{}, err
	case *pb.ExtentRequest_SuggestAudit:
		return extentrpc.Response{}, service.handleSuggestAudit(kind.SuggestAudit.GetClaims())
	default:
		return service.handleMountRequest(ctx, request)
	}
}

func (service *Service) handlePut(put *pb.ExtentPut, request *pb.ExtentRequest) error {
	extent := put.GetClaim().GetExtent()
	if err := extentrpc.ValidateExtent(extent); err != nil {
		return err
	}
	run := block.Run{Data: request.Data, Checksums: put.Checksums}
	if err := run.Verify(extent, block.GetCoveringRange(0, extent.Length)); err != nil {
		return err
	}
	return service.runForReplicaSet([]*pb.ExtentClaim{put.Claim}, request.ReplicaSet, func() error {
		return service.storeReplica(put, run)
	})
}

// storeReplica makes a verified whole extent durable on this node.
func (service *Service) storeReplica(put *pb.ExtentPut, run block.Run) error {
	release, err := service.reserveAtCostOfTrash(int64(len(run.Data)), put.HeadroomPercent)
	if err != nil {
		return err
	}
	defer release()
	return service.storeReservedReplica(put, run)
}

// storeReservedReplica is storeReplica for a caller that has reserved the space of run.
func (service *Service) storeReservedReplica(put *pb.ExtentPut, run block.Run) error {
	claim := put.Claim
	// Unknown fields would make the record header unbounded.
	extent := &pb.Extent{Mount: claim.Extent.Mount, Sequence: claim.Extent.Sequence, Length: claim.Extent.Length, Site: claim.Extent.Site, Epoch: claim.Extent.Epoch}
	voters := extentrpc.MoveLast(extentrpc.OrderVoters(service.client.GetReplicas(extent), block.GetID(extent)), service.config.Shards.IsDegraded)
	options := store.PutOptions{IsBackground: extentrpc.IsBackground(put.Class), IsSecondary: slices.Index(voters, service.config.Node) != 0}
	if err := service.store.Put(&pb.ExtentClaim{Extent: extent, File: claim.File, Fence: claim.Fence}, run, options); err != nil {
		return err
	}
	service.drops.writtenGroups.Store(service.getGroup(extent), true)
	service.fetcher.noteReplica(extent)
	service.cache.Remove(extent)
	service.counters.writtenBytes.Add(int64(len(run.Data)))
	return nil
}

// runForReplicaSet succeeds only if senderSet is not known to be outdated when operation has ended.
// A learner may already have read this node's log if it is.
func (service *Service) runForReplicaSet(claims []*pb.ExtentClaim, senderSet *pb.ExtentReplicaSet, operation func() error) error {
	if err := service.checkReplicaSet(claims, senderSet); err != nil {
		return err
	}
	if err := operation(); err != nil {
		return err
	}
	return service.checkReplicaSet(claims, senderSet)
}

// checkReplicaSet compares senderSet, which is that of claims[0], with the current set of each claim that the sender counts in it.
// Those differ if this node knows of a later split. The sender then repeats the request with the newer set of claims[0].
func (service *Service) checkReplicaSet(claims []*pb.ExtentClaim, senderSet *pb.ExtentReplicaSet) error {
	for _, claim := range claims {
		current := service.client.GetReplicas(claim.Extent)
		if senderSet.GetVersion() > current.Version {
			service.config.Shards.RequestRefresh()
			return nil
		}
		if !extentrpc.HasSameRoles(senderSet, current) && extentrpc.IsInSameGroup(claim.Extent, claims[0].Extent, service.config.ShardCount, senderSet) {
			return &extentrpc.StaleMapError{Current: service.client.GetReplicas(claims[0].Extent)}
		}
		if current.SplitCount == senderSet.GetSplitCount() && claim == claims[0] {
			return nil
		}
	}
	return nil
}

func (service *Service) handleBatch(batch *pb.ExtentBatch, senderSet *pb.ExtentReplicaSet, operation func([]*pb.ExtentClaim) ([]bool, error)) (extentrpc.Response, error) {
	claims := batch.GetClaims()
	if err := extentrpc.ValidateClaims(claims); err != nil {
		return extentrpc.Response{}, err
	}
	if shardCount := len(extentrpc.GroupClaims(claims, service.config.ShardCount, 0)); shardCount != 1 || len(claims) > extentrpc.MaxBatchLength {
		return extentrpc.Response{}, fmt.Errorf("%w: %d claims of %d shards are not 1 to %d claims of one shard", extentrpc.ErrInvalid, len(claims), shardCount, extentrpc.MaxBatchLength)
	}
	result := &pb.ExtentResponse{}
	err := service.runForReplicaSet(claims, senderSet, func() (err error) {
		result.IsDurable, err = operation(claims)
		return err
	})
	return extentrpc.Response{ExtentResponse: result}, err
}

// respondWithBlocks returns a response with the blocks of read, which fill provides.
func respondWithBlocks(read *pb.ExtentRead, fill func(block.Run) error) (extentrpc.Response, error) {
	if err := extentrpc.ValidateRead(read, extentrpc.MaxReadBlockCount); err != nil {
		return extentrpc.Response{}, err
	}
	blocks := extentrpc.GetBlocks(read)
	run := block.NewEmptyRun(blocks, transport.GetBuffer(int(blocks.GetLength(read.Extent.Length))))
	if err := fill(run); err != nil {
		transport.PutBuffer(run.Data)
		return extentrpc.Response{}, err
	}
	return extentrpc.Response{ExtentResponse: &pb.ExtentResponse{Checksums: run.Checksums, Data: run.Data}, Buffer: run.Data}, nil
}

// readReplica fills run from this node's durable or demoted replica.
func (service *Service) readReplica(extent *pb.Extent, run block.Run) error {
	defer service.config.ReadMeter.StartRead()()
	return service.countReplicaRead(extent, run, service.store.Read(extent, run))
}

// useReplica is readReplica for a reader at this site.
func (service *Service) useReplica(extent *pb.Extent, run block.Run) error {
	defer service.config.ReadMeter.StartRead()()
	return service.countReplicaRead(extent, run, service.store.Use(extent, run))
}

// readCache fills run from this node's cache, and reports whether that has all its blocks.
func (service *Service) readCache(extent *pb.Extent, run block.Run) bool {
	defer service.config.ReadMeter.StartRead()()
	return service.cache.Read(extent, run)
}

// countReplicaRead returns err, the result of reading run from the store. A replica whose disk may return is unavailable, not corrupt.
func (service *Service) countReplicaRead(extent *pb.Extent, run block.Run, err error) error {
	if errors.Is(err, store.ErrDiskOffline) && service.store.HasUnreadDisks() {
		return extentrpc.NewDiskOfflineError(fmt.Sprintf("the replica of extent %v on node %d is on an offline disk", block.GetID(extent), service.config.Node))
	}
	if err == nil {
		service.counters.readBytes.Add(int64(len(run.Data)))
	} else if errors.Is(err, extentrpc.ErrCorrupt) {
		service.counters.corruptReadCount.Add(1)
	}
	return err
}

// readStoredCopy fills run from this node's disk. It returns ErrNotFound only as a caught-up voter.
func (service *Service) readStoredCopy(extent *pb.Extent, run block.Run) error {
	group := service.getGroup(extent)
	err := service.readReplica(extent, run)
	if err == nil || service.readCache(extent, run) {
		return nil
	}
	if errors.Is(err, extentrpc.ErrNotFound) && !service.isCaughtUpVoter(group) {
		return fmt.Errorf("extent %v is absent, but the node has not caught up with extent group %d", block.GetID(extent), group)
	}
	if uncopied := service.client.GetReplicas(extent).UncopiedVoters; errors.Is(err, extentrpc.ErrNotFound) && len(uncopied) > 0 {
		return fmt.Errorf("extent %v is absent, but the dead nodes %v of extent group %d may have it", block.GetID(extent), uncopied, group)
	}
	return err
}

// readAnyCopy fills run from this node's replica or cache, a sibling replica or another site.
func (service *Service) readAnyCopy(ctx context.Context, read *pb.ExtentRead, run block.Run, wanBytes *atomic.Int64) error {
	if read.Excerpt != nil {
		return service.readExcerpt(ctx, read, run, wanBytes)
	}
	err := service.useReplica(read.Extent, run)
	if err == nil || errors.Is(err, store.ErrConflict) {
		return err
	}
	if read.IsHedge {
		return extentrpc.NewUnavailableError(err)
	}
	err = service.fetcher.readBlocks(ctx, read, run, wanBytes)
	if !errors.Is(err, extentrpc.ErrCorrupt) || len(run.Checksums) == 1 {
		return err
	}
	// The replicas may be damaged in different blocks.
	return service.readEachBlock(ctx, read.Extent, run, read.Class, wanBytes)
}

func (service *Service) readEachBlock(ctx context.Context, extent *pb.Extent, run block.Run, class pb.Class, wanBytes *atomic.Int64) error {
	for _, blocks := range run.GetRange().Split(1) {
		if err := service.readAnyCopy(ctx, extentrpc.NewRead(extent, blocks, class), run.Slice(blocks), wanBytes); err != nil {
			return err
		}
	}
	return nil
}

func (service *Service) handleWarm(ctx context.Context, read *pb.ExtentRead) (warmResult, error) {
	if err := extentrpc.ValidateRead(read, fragment.MaxExtentLength/block.Size); err != nil {
		return warmResult{}, err
	}
	if _, err := service.store.GetReplica(block.GetID(extentrpc.GetStoredExtent(read))); !errors.Is(err, extentrpc.ErrNotFound) {
		if err == nil && read.IsExplicit {
			err = service.store.RecordUse(block.GetID(extentrpc.GetStoredExtent(read)))
		}
		return warmResult{}, err
	}
	if read.Excerpt != nil && service.hasCachedSource(read.Excerpt) {
		return warmResult{}, nil
	}
	return service.fetcher.warmBlocks(ctx, read)
}

// loopbackLAN is the LAN of a Service, which calls its own node without a connection.
type loopbackLAN struct{ service *Service }

func (lan loopbackLAN) CallNode(ctx context.Context, node uint32, lane transport.Lane, request ...[]byte) ([]byte, error) {
	if node != lan.service.config.Node {
		return lan.service.config.LAN.CallNode(ctx, node, lane, request...)
	}
	encoded := joinPayload(transport.NewPayload(request...))
	defer transport.PutBuffer(encoded)
	return joinPayload(lan.service.serveRequest(transport.WithoutReservation(ctx), encoded, lan.service.handleNodeRequest)), nil
}

// joinPayload releases payload and returns its bytes in a pooled buffer.
func joinPayload(payload transport.Payload) []byte {
	defer payload.Discard()
	joined := transport.GetBuffer(payload.GetLength())[:0]
	for _, part := range payload.Parts {
		joined = append(joined, part...)
	}
	return joined
}
