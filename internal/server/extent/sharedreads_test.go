package extent

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// sharedReadFixture answers each read of one block after a second, with failure or one byte.
type sharedReadFixture struct {
	table                   *sharedReads
	readCount, releaseCount int
	failure                 error
}

func (fixture *sharedReadFixture) readBlock(ctx context.Context) (extentrpc.Response, error) {
	read := &pb.ExtentRead{Extent: &pb.Extent{Mount: 1, Sequence: 1, Length: 1, Site: 1}, EndBlock: 1}
	response, _, err := fixture.table.shareRead(ctx, read, false, func() (extentrpc.Response, error) {
		fixture.readCount++
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return extentrpc.Response{}, ctx.Err()
		}
		return extentrpc.Response{ExtentResponse: &pb.ExtentResponse{Data: []byte{7}, WanBytes: 1}, Release: func() { fixture.releaseCount++ }}, fixture.failure
	})
	return response, err
}

func TestEqualReadsShareOneBufferUntilTheLastIsSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture, responses := &sharedReadFixture{table: newSharedReads()}, make([]extentrpc.Response, 100)
		// The first request is cancelled while the others wait for it.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		var group sync.WaitGroup
		group.Go(func() { _, _ = fixture.readBlock(ctx) })
		synctest.Wait()
		for index := range responses {
			group.Go(func() { responses[index], _ = fixture.readBlock(t.Context()) }) // A failure has no data.
		}
		group.Wait()
		late, err := fixture.readBlock(t.Context())
		requireError(t, err, nil)
		var wanBytes int64
		for _, response := range append(responses, late) {
			requireEqual(t, "releases before the last response is sent", fixture.releaseCount, 0)
			requireEqual(t, "data", string(response.GetData()), "\x07")
			wanBytes += response.WanBytes
			response.ReleaseBuffer()
		}
		time.Sleep(popularityTimeout + 1)
		fixture.table.dropExpired()
		requireEqual(t, "reads, releases, WAN bytes and entries", [4]int{fixture.readCount, fixture.releaseCount, int(wanBytes), len(fixture.table.attempts) + len(fixture.table.responses)}, [4]int{2, 1, 1, 0})
	})
}

func TestFailureOfASharedReadReachesOnlyItsWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture, failures := &sharedReadFixture{table: newSharedReads(), failure: extentrpc.ErrUnreachable}, make(chan error)
		for range 3 {
			go func() {
				_, err := fixture.readBlock(t.Context())
				failures <- err
			}()
		}
		for range 3 {
			requireError(t, <-failures, extentrpc.ErrUnreachable)
		}
		fixture.failure = nil
		_, err := fixture.readBlock(t.Context())
		requireError(t, err, nil)
		requireEqual(t, "reads", fixture.readCount, 2)
	})
}

func TestRetainedResponsesAreBounded(t *testing.T) {
	table, data, heldCount := newSharedReads(), make([]byte, 1<<20), 0
	for index := range uint64(2 * maxRetainedBytes >> 20 * minRetainedReadCount) {
		read := &pb.ExtentRead{Extent: &pb.Extent{Mount: 1, Sequence: index / minRetainedReadCount, Length: 1 << 20}, EndBlock: 16}
		response, _, err := table.shareRead(t.Context(), read, false, func() (extentrpc.Response, error) {
			heldCount++
			return extentrpc.Response{ExtentResponse: &pb.ExtentResponse{Data: data}, Release: func() { heldCount-- }}, nil
		})
		requireError(t, err, nil)
		if response.ReleaseBuffer(); index == 0 {
			requireEqual(t, "buffers after one read", heldCount, 0)
		}
	}
	requireEqual(t, "buffers", heldCount, maxRetainedBytes/(len(data)+retainedOverheadBytes))
}
