package extent

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// listRequests returns one valid request of each kind. A mount may send the first five.
func listRequests(site *testSite, extent testExtent) []*pb.ExtentRequest {
	read := extentrpc.NewRead(extent.claim.Extent, block.Range{End: 1}, demand)
	batch, set := &pb.ExtentBatch{Claims: []*pb.ExtentClaim{extent.claim}}, site.shards.set.Load()
	put := &pb.ExtentPut{Claim: extent.claim, Checksums: block.NewRun(block.GetID(extent.claim.Extent), extent.data).Checksums}
	return []*pb.ExtentRequest{
		{},
		{Kind: &pb.ExtentRequest_Put{Put: put}, ReplicaSet: set, Data: extent.data},
		{Kind: &pb.ExtentRequest_Read{Read: read}},
		{Kind: &pb.ExtentRequest_Warm{Warm: read}},
		{Kind: &pb.ExtentRequest_ReadBatch{ReadBatch: &pb.ExtentReadBatch{Reads: []*pb.ExtentRead{read, read}, Waits: true}}},
		{Kind: &pb.ExtentRequest_Touch{Touch: batch}, ReplicaSet: set},
		{Kind: &pb.ExtentRequest_Inspect{Inspect: batch}, ReplicaSet: set},
		{Kind: &pb.ExtentRequest_ListLogs{ListLogs: &pb.ExtentListLogs{Cursors: []*pb.ExtentLogCursor{{}}}}},
		{Kind: &pb.ExtentRequest_ReadStored{ReadStored: read}},
		{Kind: &pb.ExtentRequest_Locate{Locate: read}},
		{Kind: &pb.ExtentRequest_SuggestAudit{SuggestAudit: batch}},
	}
}

func TestPutWithWrongChecksumIsRefused(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	request := listRequests(site, site.newExtent(100))[1]
	request.Data[0]++
	_, err := site.client.CallNode(t.Context(), 1, extentrpc.LaneWrite, request, extentrpc.EncodeMessage(request, nil))
	requireError(t, err, extentrpc.ErrCorrupt)
	requireEqual(t, "replica count", site.nodes[1].getStatus().ReplicaCount, 0)
}

func TestResponseWithWrongChecksumIsRefused(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	requests := listRequests(site, site.putExtent(100))
	for _, request := range []*pb.ExtentRequest{requests[2], requests[4]} {
		buffer, err := testLAN{site, false}.CallNode(t.Context(), 1, extentrpc.LaneRead, extentrpc.EncodeMessage(request, nil)...)
		requireError(t, err, nil)
		buffer[len(buffer)-1]++
		_, err = extentrpc.DecodeResponse(request, buffer)
		requireError(t, err, extentrpc.ErrCorrupt)
	}
}

// FuzzServeRequest passes each input to the request handlers and to the response decoder.
func FuzzServeRequest(f *testing.F) {
	site := startCluster(f, 1, func(config *ServiceConfig) { config.Logger = slog.New(slog.DiscardHandler) }).sites[1]
	requests, service := listRequests(site, site.putExtent(100)), site.getService(1)
	for _, request := range requests {
		f.Add(bytes.Join(extentrpc.EncodeMessage(request, nil), nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		for _, handle := range []requestHandler{service.handleNodeRequest, service.handleSiteRequest} {
			requireError(t, new(pb.ExtentResponse).UnmarshalVT(joinPayload(service.serveRequest(ctx, encoded, handle))), nil)
		}
		for _, request := range requests {
			_, _ = extentrpc.DecodeResponse(request, encoded)
		}
	})
}
