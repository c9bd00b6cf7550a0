package extent

import (
	"context"
	"errors"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// sharedReadKey has all fields of a valid read that its response depends on. The ID of an excerpt is derived from its source and bounds.
type sharedReadKey struct {
	extent                         block.ID
	length, site                   uint32
	blocks                         block.Range
	class                          pb.Class
	epoch                          uint64
	isExcerpt, isExplicit, isHedge bool
}

// sharedRead is one response, and the requests that wait for it or have not sent it yet.
type sharedRead struct {
	// response and err are set before done is closed.
	done     chan struct{}
	response extentrpc.Response
	err      error
	// referenceCount is guarded by sharedReads.mutex.
	referenceCount int
}

// sharedReads lets equal reads use one buffer, from the first one's start until the last one's response is sent. The machines of a farm
// send the same reads, and a buffer for each would hold gigabytes while they wait for the WAN or the node's link. See journal/send-gate.md.
type sharedReads struct {
	mutex sync.Mutex
	reads map[sharedReadKey]*sharedRead
}

func (table *sharedReads) acquireRead(key sharedReadKey) (shared *sharedRead, isNew bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.reads == nil {
		table.reads = map[sharedReadKey]*sharedRead{}
	}
	isNew = table.reads[key] == nil
	if isNew {
		table.reads[key] = &sharedRead{done: make(chan struct{})}
	}
	shared = table.reads[key]
	shared.referenceCount++
	return shared, isNew
}

func (table *sharedReads) releaseRead(key sharedReadKey, shared *sharedRead) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if shared.referenceCount--; shared.referenceCount == 0 && shared.err == nil {
		delete(table.reads, key)
		shared.response.ReleaseBuffer()
	}
}

// finishRead removes a failed read at once, so that the next request makes a new attempt.
func (table *sharedReads) finishRead(key sharedReadKey, shared *sharedRead, response extentrpc.Response, err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if shared.response, shared.err = response, err; err != nil {
		delete(table.reads, key)
	}
	close(shared.done)
}

// shareRead returns the result of respond, which it calls unless an equal read has or will have that. Only the first has WanBytes.
func (table *sharedReads) shareRead(ctx context.Context, read *pb.ExtentRead, respond func() (extentrpc.Response, error)) (response extentrpc.Response, isShared bool, err error) {
	if err := extentrpc.ValidateRead(read, extentrpc.MaxReadBlockCount); err != nil {
		return extentrpc.Response{}, false, err
	}
	key := sharedReadKey{
		extent: block.GetID(read.Extent), length: read.Extent.Length, site: read.Extent.Site, epoch: read.Extent.Epoch, blocks: extentrpc.GetBlocks(read),
		class: read.Class, isExcerpt: read.Excerpt != nil, isExplicit: read.IsExplicit, isHedge: read.IsHedge,
	}
	for {
		shared, isNew := table.acquireRead(key)
		release := func() { table.releaseRead(key, shared) }
		if isNew {
			response, err := respond()
			if err != nil && ctx.Err() != nil {
				err = errAbandoned
			}
			table.finishRead(key, shared, response, err)
		}
		select {
		case <-shared.done:
		default:
			transport.SuspendReservation(ctx) // The first request may be waiting for the WAN.
			select {
			case <-shared.done:
			case <-ctx.Done():
			}
		}
		if err := ctx.Err(); err != nil {
			release()
			return extentrpc.Response{}, false, err
		}
		if shared.err == nil {
			message := &pb.ExtentResponse{Checksums: shared.response.Checksums, Data: shared.response.Data}
			if isNew {
				message.WanBytes = shared.response.WanBytes
			}
			return extentrpc.Response{ExtentResponse: message, Release: release}, !isNew, nil
		}
		if !errors.Is(shared.err, errAbandoned) {
			return extentrpc.Response{}, false, shared.err
		}
	}
}

// errAbandoned makes another request run a read whose first one was cancelled.
var errAbandoned = errors.New("the first request of a shared read was cancelled")
