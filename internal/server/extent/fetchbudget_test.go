package extent

import (
	"bytes"
	"context"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki/pkitest"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport/transporttest"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// Bug 903. It is not parallel, because it counts the process's goroutines and memory.
func TestReadsThatWaitForTheFetchBudgetHoldNoBuffers(t *testing.T) {
	const readCount, readLength = 200, extentrpc.MaxReadBlockCount * block.Size
	cluster := startCluster(t, 2, nil)
	extent, service := cluster.sites[1].putExtent(readLength), cluster.sites[2].getService(1)
	read := extentrpc.NewRead(extent.claim.Extent, block.GetCoveringRange(0, readLength), demand)
	requireError(t, service.fetcher.budgets[demand].Acquire(t.Context(), minWindowBytes), nil)
	initialBytes := measureLiveBytes()
	var group errgroup.Group
	for range readCount {
		group.Go(func() error {
			response, err := service.respondToRead(t.Context(), read, false)
			if err != nil {
				return err
			}
			defer transport.PutBuffer(response.Buffer)
			return response.GetRun(0).Verify(read.Extent, extentrpc.GetBlocks(read))
		})
	}
	waitUntil(t, "all reads wait for the budget", func() bool { return countGoroutinesIn("semaphore.(*Weighted).Acquire") >= readCount })
	if growth := measureLiveBytes() - initialBytes; growth > readCount*readLength/4 {
		t.Errorf("%d waiting reads of %d bytes hold %d bytes, expected at most a quarter of their length", readCount, readLength, growth)
	}
	service.fetcher.budgets[demand].Release(minWindowBytes)
	requireError(t, group.Wait(), nil)
}

func TestFetchedResponseIsProducedAgainBehindALongBacklog(t *testing.T) {
	t.Parallel()
	const fillerCount, fillerLength = 12, 16 << 20
	authority, filler := pkitest.NewAuthority(t), make([]byte, fillerLength)
	server, address := transporttest.StartServer(t, authority.IssueNode(1, 1))
	server.HandleMessages(transport.ServiceShard, pki.RoleMount, func(conn *transport.Conn, _ []byte) { conn.Send(transport.ServiceShard, nil) })
	server.HandleCalls(transport.ServiceAdmin, pki.RoleMount, func(ctx context.Context, _ *transport.Conn, _ []byte) (transport.Payload, error) {
		return transport.NewPayload(filler), transport.ReserveResponse(ctx, 0, true)
	})
	// The response has the number of attempts, which each report one byte of the WAN.
	server.HandleCalls(transport.ServiceExtent, pki.RoleMount, func(ctx context.Context, _ *transport.Conn, _ []byte) (transport.Payload, error) {
		response, err := respondWithinBudget(ctx, func() (extentrpc.Response, error) {
			defer transport.SuspendReservation(ctx)
			return extentrpc.Response{ExtentResponse: &pb.ExtentResponse{WanBytes: 1}}, transport.ReserveResponse(ctx, 1, false)
		})
		return transport.NewPayload([]byte{byte(response.GetWanBytes())}), err
	})
	client := transporttest.NewEndpoint(t, authority.IssueMount(1))
	client.HandleMessages(transport.ServiceShard, pki.RoleNode, func(*transport.Conn, []byte) { <-t.Context().Done() })
	dialServer := func() *transport.Conn {
		conn, err := client.Dial(t.Context(), address, 1)
		requireError(t, err, nil)
		conn.SetMinSilenceTimeout(time.Minute)
		return conn
	}
	countAttempts := func() byte {
		response, err := dialServer().Call(t.Context(), transport.ServiceExtent)
		requireError(t, err, nil)
		return response[0]
	}
	requireEqual(t, "attempts without a backlog", countAttempts(), 1)
	stalled := dialServer()
	stalled.Send(transport.ServiceShard, nil)
	for range fillerCount {
		go func() { _, _ = stalled.Call(t.Context(), transport.ServiceAdmin) }() // It ends with the test.
	}
	waitUntil(t, "the responses are in the backlog", func() bool { return server.GetBacklogBytes() >= fillerCount/2*fillerLength })
	requireEqual(t, "attempts behind a backlog", countAttempts(), 2)
}

// measureLiveBytes collects twice, which empties each sync.Pool.
func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func countGoroutinesIn(function string) int {
	stacks := make([]byte, 16<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(function))
}
