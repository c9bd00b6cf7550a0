package extent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/gateway"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// testRead is a read and the bytes that it must return.
type testRead struct {
	read *pb.ExtentRead
	data []byte
}

// listTestReads returns reads of whole extents and of excerpts in turn.
func listTestReads(extents []testExtent) (reads []testRead, byteCount int64) {
	for index, extent := range extents {
		next := testRead{extentrpc.NewRead(extent.claim.Extent, block.GetCoveringRange(0, extent.claim.Extent.Length), prefetch), extent.data}
		if index%2 == 1 {
			excerpt := &pb.ExtentExcerpt{Source: extent.claim.Extent, Bounds: []uint32{10, 5000, 66_000, 69_000}}
			next = testRead{extentrpc.NewRead(block.DeriveExtent(excerpt), block.Range{End: 1}, prefetch), slices.Concat(extent.data[10:5000], extent.data[66_000:69_000])}
			next.read.Excerpt = excerpt
		}
		reads, byteCount = append(reads, next), byteCount+int64(len(next.data))
	}
	return reads, byteCount
}

func (site *testSite) callBatch(node uint32, waits bool, reads ...testRead) (extentrpc.Response, error) {
	batch := &pb.ExtentReadBatch{Waits: waits}
	for _, next := range reads {
		batch.Reads = append(batch.Reads, next.read)
	}
	request := &pb.ExtentRequest{Kind: &pb.ExtentRequest_ReadBatch{ReadBatch: batch}}
	return site.client.CallNode(site.cluster.test.Context(), node, extentrpc.LaneBackground, request, extentrpc.EncodeMessage(request))
}

func (site *testSite) newBatchingClient() *extentclient.Client {
	return extentclient.NewClient(extentclient.ClientConfig{
		Site: site.number, ShardCount: testShardCount, Shards: &site.shards, LAN: testLAN{site: site}, IsFormatActive: func(format.Version) bool { return true },
	})
}

// queueReads returns an error unless each read ends with its bytes.
func queueReads(ctx context.Context, client *extentclient.Client, reads []testRead) (failures error) {
	results := make(chan error, len(reads))
	for _, next := range reads {
		client.QueueRead(ctx, next.read, 0, func(data []byte, err error) {
			if err == nil && !bytes.Equal(data, next.data) {
				err = fmt.Errorf("the bytes of %v differ", next.read)
			}
			results <- err
		})
	}
	for range reads {
		failures = errors.Join(failures, <-results)
	}
	return failures
}

// stallWAN holds all calls between sites until resume is called.
func (cluster *testCluster) stallWAN() (resume func()) {
	resumed := make(chan struct{})
	cluster.setWANHook(func(ctx context.Context, _ uint32, _ *gateway.Priority) error {
		select {
		case <-resumed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return func() { close(resumed) }
}

func TestBatchDoesNotHoldItsHitsBehindTheWAN(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	site := cluster.sites[2]
	reads, _ := listTestReads([]testExtent{cluster.sites[1].putExtent(70_000), site.putExtent(70_000)})
	resume := cluster.stallWAN()
	received, err := site.callBatch(1, false, reads[0])
	requireError(t, err, nil)
	requireEqual(t, "state without waits", received.ReadStates[0], pb.ExtentReadState_EXTENT_READ_STATE_PENDING)
	received, err = site.callBatch(1, true, reads...)
	requireError(t, err, nil)
	requireEqual(t, "state of the other site's read", received.ReadStates[0], pb.ExtentReadState_EXTENT_READ_STATE_PENDING)
	requireEqual(t, "has the own site's bytes", bytes.Equal(received.Data, reads[1].data), true)
	resume()
	received, err = site.callBatch(1, true, reads[0])
	requireError(t, err, nil)
	requireEqual(t, "has the other site's bytes", bytes.Equal(received.Data, reads[0].data), true)
	requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), 70_000)
}

func TestBytesCrossTheWANOnceWhicheverNodesAreAsked(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, nil)
	site := cluster.sites[2]
	reads, byteCount := listTestReads(cluster.sites[1].putExtents(12, 70_000))
	var group sync.WaitGroup
	for index := range uint32(4 * len(reads) * 4) {
		group.Go(func() {
			next := reads[int(index/4)%len(reads)]
			if received, err := site.callBatch(1+index%4, true, next); err != nil || !bytes.Equal(received.Data, next.data) {
				t.Errorf("node %d returned %d bytes and the error %v, expected those of %v", 1+index%4, len(received.GetData()), err, next.read)
			}
		})
	}
	group.Wait()
	requireEqual(t, "WAN bytes", cluster.wanBytes.Load(), byteCount)
}

func TestRepeatedReadsComeFromMemoryAndBecomePopular(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, func(config *ServiceConfig) { config.Intervals.Maintenance = disabled }).sites[1]
	reads, _ := listTestReads(site.putExtents(1, 70_000))
	// The history of a response that was not retained can expire.
	waitUntil(t, "the read is popular", func() bool {
		received, err := site.callBatch(1, true, reads...)
		requireError(t, err, nil)
		return received.IsPopular
	})
	before := site.nodes[1].getStatus().ReadBytes
	for range 10 {
		_, err := site.callBatch(1, true, reads...)
		requireError(t, err, nil)
	}
	requireEqual(t, "bytes read from the disk", site.nodes[1].getStatus().ReadBytes, before)
}

func TestQueuedReadsSurviveAFaultyNode(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testNode){
		"stopped": (*testNode).stopService,
		"paused":  func(node *testNode) { node.isPaused.Store(true) },
		"empty":   (*testNode).wipeDisk,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 2, nil)
			site := cluster.sites[2]
			reads, _ := listTestReads(slices.Concat(cluster.sites[1].putExtents(20, 70_000), site.putExtents(20, 70_000)))
			injectFault(site.nodes[2])
			var group sync.WaitGroup
			for range 2 * readsPerNode {
				group.Go(func() {
					if err := queueReads(t.Context(), site.newBatchingClient(), reads); err != nil {
						t.Error(err)
					}
				})
			}
			group.Wait()
		})
	}
}

func TestQueuedReadGetsTheErrorOfASingleOne(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	reads, _ := listTestReads([]testExtent{site.newExtent(70_000)})
	requireError(t, queueReads(t.Context(), site.newBatchingClient(), reads), extentrpc.ErrNotFound)
}

func TestInvalidBatchIsRefused(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	small, _ := listTestReads([]testExtent{site.newExtent(1)})
	large, _ := listTestReads([]testExtent{site.newExtent(1 << 20)})
	for _, reads := range [][]testRead{nil, {{read: &pb.ExtentRead{}}}, slices.Repeat(small, extentrpc.MaxBatchReadCount+1), slices.Repeat(large, 3)} {
		_, err := site.callBatch(1, true, reads...)
		requireError(t, err, extentrpc.ErrInvalid)
	}
}

type requestValueKey struct{}

// valueCheckingLAN fails each call whose context has a requestValueKey.
type valueCheckingLAN struct{ extentclient.LAN }

func (lan valueCheckingLAN) CallNode(ctx context.Context, node uint32, lane transport.Lane, request ...[]byte) ([]byte, error) {
	if ctx.Value(requestValueKey{}) != nil {
		return extentrpc.EncodeMessage(extentrpc.EncodeError(extentrpc.ErrInvalid))[0], nil
	}
	return lan.LAN.CallNode(ctx, node, lane, request...)
}

// The transport keeps the reservation of a response in the context of its request.
func TestCopyDoesNotInheritTheContextValuesOfItsRequest(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, func(config *ServiceConfig) { config.LAN = valueCheckingLAN{config.LAN} }).sites[1]
	reads, _ := listTestReads(site.putExtents(2, 70_000))
	for _, next := range reads {
		next.read.IsRedirected = true
		response, err := site.getService(4).handleRead(context.WithValue(t.Context(), requestValueKey{}, true), next.read)
		requireError(t, err, nil)
		requireEqual(t, "has the bytes", bytes.Equal(response.Data, next.data), true)
	}
}
