package extentclient

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	modelNodeCount   = 10
	modelReadLength  = 16 << 10
	modelRoundTrip   = 2 * time.Millisecond
	modelWANDelay    = 150 * time.Millisecond
	modelPopularRead = 12
)

// modelSite has nodes whose links send one response at a time, and which get each extent modelWANDelay after its first read.
type modelSite struct {
	links [modelNodeCount + 1]modelLink
	// isOld makes the nodes take a batch for a ping, as those of format 4 do.
	isOld                  bool
	callCount, copiedCount atomic.Int64
	mutex                  sync.Mutex
	readCounts             map[[2]uint64]int
	arrivals               map[uint64]time.Time
	checksums              map[uint64]uint32
	getFirstNode           func(*pb.Extent) uint32
}

type modelLink struct {
	bytesPerSecond int
	turn           chan struct{}
}

func newModelSite(bytesPerSecond int) *modelSite {
	site := &modelSite{readCounts: map[[2]uint64]int{}, arrivals: map[uint64]time.Time{}, checksums: map[uint64]uint32{}}
	for node := range site.links {
		site.links[node] = modelLink{bytesPerSecond, make(chan struct{}, 1)}
	}
	site.getFirstNode = site.newClient().GetFirstNode
	return site
}

func (site *modelSite) newClient() *Client {
	return NewClient(ClientConfig{Site: 1, ShardCount: 256, Shards: site, LAN: site, IsFormatActive: func(format.Version) bool { return true }})
}

func (*modelSite) GetReplicas(group uint32) *pb.ExtentReplicaSet {
	return &pb.ExtentReplicaSet{Voters: []uint32{1 + group%modelNodeCount, 1 + (group+1)%modelNodeCount, 1 + (group+2)%modelNodeCount}}
}
func (*modelSite) RequestRefresh()        {}
func (*modelSite) IsDegraded(uint32) bool { return false }

var modelData = make([]byte, modelReadLength)

// startRead returns when node has the extent of read, and its checksum.
func (site *modelSite) startRead(node uint32, read *pb.ExtentRead, isCounted bool) (arrival time.Time, checksum uint32, isPopular bool) {
	site.mutex.Lock()
	defer site.mutex.Unlock()
	sequence := read.Extent.Sequence
	key := [2]uint64{uint64(node), sequence}
	if site.arrivals[sequence].IsZero() {
		site.arrivals[sequence], site.checksums[sequence] = time.Now().Add(modelWANDelay), block.NewRun(block.GetID(read.Extent), modelData).Checksums[0]
	}
	if site.readCounts[key] == 0 && node != site.getFirstNode(read.Extent) {
		site.copiedCount.Add(1)
	}
	if isCounted {
		site.readCounts[key]++
	}
	return site.arrivals[sequence], site.checksums[sequence], site.readCounts[key] > modelPopularRead
}

func (site *modelSite) CallNode(ctx context.Context, node uint32, _ transport.Lane, parts ...[]byte) ([]byte, error) {
	request, response := &pb.ExtentRequest{}, &pb.ExtentResponse{}
	time.Sleep(modelRoundTrip)
	if err := request.UnmarshalVT(bytes.Join(parts, nil)); err != nil || request.Kind == nil || site.isOld && request.GetRead() == nil {
		return nil, err
	}
	site.callCount.Add(1)
	batch := request.GetReadBatch()
	if batch == nil {
		batch = &pb.ExtentReadBatch{Reads: []*pb.ExtentRead{request.GetRead()}, Waits: true}
	}
	arrivals, checksums, popularCount, delay := make([]time.Time, len(batch.Reads)), make([]uint32, len(batch.Reads)), 0, modelWANDelay
	for index, read := range batch.Reads {
		var isPopular bool
		if arrivals[index], checksums[index], isPopular = site.startRead(node, read, !batch.IsRepeated); isPopular {
			popularCount++
		}
		delay = min(delay, time.Until(arrivals[index]))
	}
	if response.IsPopular = 2*popularCount > len(batch.Reads); batch.Waits || response.IsPopular {
		time.Sleep(delay)
	}
	for index := range batch.Reads {
		state := pb.ExtentReadState_EXTENT_READ_STATE_PENDING
		if time.Until(arrivals[index]) <= 0 {
			state, response.Checksums = pb.ExtentReadState_EXTENT_READ_STATE_DONE, append(response.Checksums, checksums[index])
		}
		response.ReadStates, response.ReadWanBytes = append(response.ReadStates, state), append(response.ReadWanBytes, 0)
	}
	length := len(response.Checksums) * modelReadLength
	if err := site.links[node].sendBytes(ctx, length); err != nil {
		return nil, err
	}
	encoded := extentrpc.EncodeMessage(response, slices.Repeat([][]byte{modelData}, len(response.Checksums))...)
	buffer := transport.GetBuffer(transport.NewPayload(encoded...).GetLength())[:0]
	for _, part := range encoded {
		buffer = append(buffer, part...)
	}
	return buffer, nil
}

func (link *modelLink) sendBytes(ctx context.Context, length int) error {
	if length == 0 {
		return nil
	}
	transport.GetBacklogFlag(ctx).Store(true)
	select {
	case link.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	time.Sleep(time.Duration(length) * time.Second / time.Duration(link.bytesPerSecond))
	<-link.turn
	return nil
}

func newModelRead(index int) *pb.ExtentRead {
	return extentrpc.NewRead(&pb.Extent{Mount: 1, Sequence: uint64(index), Length: modelReadLength, Site: 2}, block.Range{End: 1}, pb.Class_CLASS_PREFETCH)
}

// replayReads queues readCount reads in order, of which 16 MiB are unfinished at a time.
func replayReads(t *testing.T, client *Client, readCount int) {
	window := make(chan struct{}, 16<<20/modelReadLength)
	var reads sync.WaitGroup
	for index := range readCount {
		window <- struct{}{}
		reads.Add(1)
		client.QueueRead(t.Context(), newModelRead(index), 0, func(_ []byte, err error) {
			if <-window; err != nil {
				t.Error(err)
			}
			reads.Done()
		})
	}
	reads.Wait()
}

// readInTurn makes readCount single reads, one at a time.
func readInTurn(t *testing.T, client *Client, readCount int) {
	for index := range readCount {
		readSingle(t, client, index)
	}
}

func readSingle(t *testing.T, client *Client, index int) {
	if err := client.ReadBlocks(t.Context(), newModelRead(index).Extent, block.Range{End: 1}, pb.Class_CLASS_DEMAND, func(block.Run) {}); err != nil {
		t.Error(err)
	}
}

// readAtOnce makes readCount concurrent single reads, as read-ahead does.
func readAtOnce(t *testing.T, client *Client, readCount int) {
	var reads sync.WaitGroup
	for index := range readCount {
		reads.Go(func() { readSingle(t, client, index) })
	}
	reads.Wait()
}

// runClients returns the time until the last one has finished.
func (site *modelSite) runClients(t *testing.T, clientCount, readCount int, load func(*testing.T, *Client, int)) time.Duration {
	start := time.Now()
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() { load(t, site.newClient(), readCount) })
	}
	clients.Wait()
	duration := time.Since(start)
	time.Sleep(time.Minute) // The cancelled calls end.
	t.Logf("%v, %d calls per client, %d copies", duration, site.callCount.Load()/int64(clientCount), site.copiedCount.Load())
	return duration
}

// The links are as slow for each client as those of 1,000 machines at ten nodes of 700 MB/s.
func TestPopularReadsFillAllLinksBesideASlowNode(t *testing.T) {
	const clientCount, readCount, bytesPerSecond = 40, 2048, 40 * 700_000
	for _, slowdown := range []int{1, 3, 30} {
		synctest.Test(t, func(t *testing.T) {
			site := newModelSite(bytesPerSecond)
			site.links[4].bytesPerSecond /= slowdown
			limit := time.Duration(clientCount*readCount*modelReadLength/(9*bytesPerSecond/1000+site.links[4].bytesPerSecond/1000)) * time.Millisecond
			if duration := site.runClients(t, clientCount, readCount, replayReads); duration > limit*3/2 {
				t.Errorf("with a node that is %d times slower, the reads took %v, expected at most 1.5 times %v", slowdown, duration, limit)
			}
			if callCount := site.callCount.Load() / clientCount; callCount > readCount/6 {
				t.Errorf("a client made %d calls for %d reads, expected at most a sixth", callCount, readCount)
			}
		})
	}
}

func TestPopularSingleReadsLeaveASlowNode(t *testing.T) {
	const clientCount, readCount, bytesPerSecond = 100, 300, 10_000_000
	synctest.Test(t, func(t *testing.T) {
		site := newModelSite(bytesPerSecond)
		site.runClients(t, 1, readCount, replayReads)
		site.links[4].bytesPerSecond /= 30
		slowNodeShare := time.Duration(clientCount*readCount*modelReadLength/modelNodeCount/site.links[4].bytesPerSecond) * time.Second
		if duration := site.runClients(t, clientCount, readCount, readInTurn); duration > slowNodeShare/4 {
			t.Errorf("the reads took %v, expected at most a quarter of the %v that the slow node needs for its share", duration, slowNodeShare)
		}
	})
}

func TestSingleReadsLeaveTheBacklogOfASlowNode(t *testing.T) {
	const clientCount, readCount, bytesPerSecond = 100, 40, 2_000_000
	synctest.Test(t, func(t *testing.T) {
		site := newModelSite(bytesPerSecond)
		site.links[4].bytesPerSecond /= 10
		limit := clientCount * readCount * modelReadLength * time.Second / (9 * bytesPerSecond)
		if duration := site.runClients(t, clientCount, readCount, readAtOnce); duration > 3*limit {
			t.Errorf("the reads took %v, expected at most 3 times %v", duration, limit)
		}
	})
}

func TestOneClientFillsTheWANWithoutCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newModelSite(1 << 30)
		if duration := site.runClients(t, 1, 4096, replayReads); duration > 5*modelWANDelay || site.copiedCount.Load() > 0 {
			t.Errorf("four windows took %v and %d copies, expected at most %v and none", duration, site.copiedCount.Load(), 5*modelWANDelay)
		}
	})
}

func TestNodesWithoutBatchesGetSingleReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newModelSite(1 << 30)
		site.isOld = true
		site.runClients(t, 1, 100, replayReads)
	})
}

func TestPromotedReadPassesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newModelSite(1 << 20)
		client, finishTimes := site.newClient(), make([]time.Time, 4096)
		site.runClients(t, 2*modelPopularRead, 200, replayReads)
		var promote func()
		var reads sync.WaitGroup
		for index := range finishTimes {
			reads.Add(1)
			promote = client.QueueRead(t.Context(), newModelRead(index), 0, func([]byte, error) {
				finishTimes[index] = time.Now()
				reads.Done()
			})
		}
		promote()
		reads.Wait()
		time.Sleep(time.Minute)
		if last := len(finishTimes) - 1; !finishTimes[last].Before(finishTimes[last/4]) {
			t.Errorf("the promoted read ended at %v, expected before the first quarter's %v", finishTimes[last], finishTimes[last/4])
		}
	})
}

// cutSite is a modelSite from which nothing arrives after cutTime. Its connections end as those of package transport do.
type cutSite struct {
	*modelSite
	cutTime time.Time
}

func (site cutSite) CallNode(ctx context.Context, node uint32, lane transport.Lane, parts ...[]byte) ([]byte, error) {
	callContext, cancel := context.WithDeadline(ctx, site.cutTime)
	defer cancel()
	if response, err := site.modelSite.CallNode(callContext, node, lane, parts...); time.Now().Before(site.cutTime) {
		return response, err
	}
	// With the race detector, concurrent selects on expired timers crash package synctest.
	connection, closeConnection := context.WithDeadline(ctx, site.cutTime.Add(extentrpc.MaxDetectionDelay))
	defer closeConnection()
	<-connection.Done()
	return nil, net.ErrClosed
}

func TestPromotedReadsAreRefusedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 1000
		site := newModelSite(1 << 20)
		site.runClients(t, 2*modelPopularRead, readCount, replayReads)
		client, cutTime := site.newClient(), time.Now().Add(400*time.Millisecond)
		client.config.LAN = cutSite{site, cutTime}
		results, promotions := make(chan error, readCount), make([]func(), readCount)
		for index := range promotions {
			promotions[index] = client.QueueRead(t.Context(), newModelRead(index), 0, func(_ []byte, err error) { results <- err })
		}
		time.Sleep(time.Until(cutTime))
		for _, promote := range promotions {
			promote()
		}
		refusalCount := 0
		for range readCount {
			if errors.Is(<-results, extentrpc.ErrUnreachable) {
				refusalCount++
			}
		}
		if duration := time.Since(cutTime); refusalCount < readCount/2 || duration > 4500*time.Millisecond {
			t.Errorf("%d reads were refused within %v, expected most of %d within 4.5 s", refusalCount, duration, readCount)
		}
		time.Sleep(time.Minute)
	})
}

func TestReadWithAReservedPositionPassesLaterReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 3000 // The first 320 fill the nodes' windows.
		site := newModelSite(10 << 20)
		for index := range readCount + 1 {
			site.readCounts[[2]uint64{uint64(site.getFirstNode(newModelRead(index).Extent)), uint64(index)}] = modelPopularRead
		}
		client, finished := site.newClient(), make(chan int, readCount+1)
		position := client.ReserveQueuePosition(modelReadLength)
		for index := range readCount {
			client.QueueRead(t.Context(), newModelRead(index), 0, func([]byte, error) { finished <- index })
		}
		synctest.Wait()
		client.QueueRead(t.Context(), newModelRead(readCount), position, func([]byte, error) { finished <- readCount })
		for rank := range readCount + 1 {
			if <-finished == readCount && rank > readCount/4 {
				t.Errorf("the read has ended after %d of the %d others, expected at most a quarter", rank, readCount)
			}
		}
		time.Sleep(time.Minute) // The monitor ends.
	})
}

// backlogSite is a modelSite whose batches wait in a backlog until they are cancelled, and whose single reads pass that.
type backlogSite struct {
	*modelSite
	batchCount *atomic.Int64
}

func (site backlogSite) CallNode(ctx context.Context, node uint32, lane transport.Lane, parts ...[]byte) ([]byte, error) {
	if lane != extentrpc.LaneBackground {
		return site.modelSite.CallNode(ctx, node, lane, parts...)
	}
	site.batchCount.Add(1)
	transport.GetBacklogFlag(ctx).Store(true)
	<-ctx.Done()
	return nil, ctx.Err()
}

// startBackloggedClient returns a client whose reads are popular, at a backlogSite.
func startBackloggedClient(t *testing.T) (client *Client, batchCount *atomic.Int64) {
	site := backlogSite{newModelSite(1 << 30), new(atomic.Int64)}
	site.runClients(t, modelPopularRead, 100, replayReads)
	client = site.newClient()
	readInTurn(t, client, 100)
	client.config.LAN = site
	return client, site.batchCount
}

func TestAwaitedReadPassesTheBacklogOnlyOnceItIsOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := startBackloggedClient(t)
		ctx, cancel := context.WithCancel(t.Context())
		var isFinished atomic.Bool
		promote := client.QueueRead(ctx, newModelRead(0), 0, func(_ []byte, err error) { isFinished.Store(err == nil) })
		for index := 1; index < 100; index++ {
			client.QueueRead(ctx, newModelRead(index), 0, func([]byte, error) {})
		}
		synctest.Wait()
		promote()
		if time.Sleep(2 * joinTimeout); isFinished.Load() {
			t.Error("the read was repeated before a later one had finished")
		}
		client.queue.mutex.Lock()
		client.queue.finishedPosition = 2 * maxLagBytes
		client.queue.mutex.Unlock()
		if time.Sleep(joinTimeout); !isFinished.Load() {
			t.Errorf("the overtaken read has not finished after %v", joinTimeout)
		}
		cancel()
		time.Sleep(time.Minute)
	})
}

func TestLongBatchFillsTheWindowOfItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, batchCount := startBackloggedClient(t)
		ctx, cancel := context.WithCancel(t.Context())
		for index := range uint64(200) {
			read := extentrpc.NewRead(&pb.Extent{Mount: 2, Sequence: index, Length: 1 << 20, Site: 2}, block.Range{End: 16}, pb.Class_CLASS_PREFETCH)
			client.QueueRead(ctx, read, 0, func([]byte, error) {})
		}
		if synctest.Wait(); batchCount.Load() != modelNodeCount {
			t.Errorf("%d batches of 1 MiB are in flight, expected %d", batchCount.Load(), modelNodeCount)
		}
		cancel()
		time.Sleep(time.Minute)
	})
}
