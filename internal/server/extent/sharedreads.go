package extent

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// maxRetainedBytes bounds the responses that no request references. Each counts with retainedOverheadBytes more.
	maxRetainedBytes      = 128 << 20
	retainedOverheadBytes = 1 << 10
	// A response is retained from its minRetainedReadCount-th read. The buffers of one reader's stream thus stay in the CPU's cache.
	minRetainedReadCount = 3
	// maxCountedReads bounds the read counts of the responses that were not retained.
	maxCountedReads = 16384
)

// contentKey has all fields of a valid read that its blocks depend on. The ID of an excerpt is derived from its source and bounds.
type contentKey struct {
	extent       block.ID
	length, site uint32
	blocks       block.Range
	epoch        uint64
	isExcerpt    bool
}

// attemptKey adds the fields that decide how the blocks are obtained. A read without mayCopy must not wait for one with it, which may be its sender.
type attemptKey struct {
	contentKey
	class            pb.Class
	isHedge, mayCopy bool
}

// readHistory counts the reads of some blocks since a pause of popularityTimeout.
type readHistory struct {
	readCount uint32
	lastRead  time.Time
}

// sharedRead is one response, and the requests that wait for it or have not sent it yet.
type sharedRead struct {
	key attemptKey
	// response and err are set before done is closed.
	done     chan struct{}
	response extentrpc.Response
	err      error

	// These are guarded by sharedReads.mutex. element is nil unless the response is retained without a reference.
	readHistory
	referenceCount int
	isDelivered    bool
	element        *list.Element
}

// sharedReads lets equal reads use one buffer, which is read and verified once. The machines of a farm send the same reads, and a buffer
// for each would hold gigabytes while they wait for the WAN or the node's link. See journal/batched-reads.md.
type sharedReads struct {
	mutex    sync.Mutex
	attempts map[attemptKey]*sharedRead
	// responses has the latest successful read of each key while it is referenced or retained.
	responses map[contentKey]*sharedRead
	// retained has the least recently used first.
	retained      list.List
	retainedBytes int
	histories     *simplelru.LRU[contentKey, readHistory]
}

func newSharedReads() *sharedReads {
	histories, _ := simplelru.NewLRU[contentKey, readHistory](maxCountedReads, nil) // Fails only for a size below 1.
	return &sharedReads{attempts: map[attemptKey]*sharedRead{}, responses: map[contentKey]*sharedRead{}, histories: histories}
}

func makeAttemptKey(read *pb.ExtentRead, mayCopy bool) attemptKey {
	extent := read.Extent
	return attemptKey{contentKey{block.GetID(extent), extent.Length, extent.Site, extentrpc.GetBlocks(read), extent.Epoch, read.Excerpt != nil}, read.Class, read.IsHedge, mayCopy}
}

func (shared *sharedRead) getRetainedBytes() int {
	return max(cap(shared.response.Buffer), len(shared.response.Data)) + retainedOverheadBytes
}

func (shared *sharedRead) isPopularLocked() bool { return shared.readCount > readsPerNode }

// acquireReadLocked returns a reference. If isNew is set, the caller must call finishRead while it holds one.
func (table *sharedReads) acquireReadLocked(key attemptKey, now time.Time, isCounted bool) (shared *sharedRead, isNew bool) {
	if shared = table.responses[key.contentKey]; shared == nil {
		shared = table.attempts[key]
	}
	if isNew = shared == nil; isNew {
		shared = &sharedRead{key: key, done: make(chan struct{})}
		if history, _ := table.histories.Peek(key.contentKey); now.Sub(history.lastRead) <= popularityTimeout {
			shared.readHistory = history
		}
		table.attempts[key] = shared
	}
	table.endRetentionLocked(shared)
	if shared.referenceCount, shared.lastRead = shared.referenceCount+1, now; isCounted {
		shared.readCount++
	}
	return shared, isNew
}

func (table *sharedReads) endRetentionLocked(shared *sharedRead) {
	if shared.element != nil {
		table.retained.Remove(shared.element)
		shared.element, table.retainedBytes = nil, table.retainedBytes-shared.getRetainedBytes()
	}
}

func (table *sharedReads) releaseReads(reads ...*sharedRead) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	now := time.Now()
	for _, shared := range reads {
		if shared.referenceCount--; shared.referenceCount > 0 || shared.err != nil {
			continue
		}
		// A batch that has been answered without the response asks again.
		if shared.lastRead = now; shared.isDelivered && shared.readCount < minRetainedReadCount || table.responses[shared.key.contentKey] != shared {
			table.dropReadLocked(shared)
			continue
		}
		shared.element, table.retainedBytes = table.retained.PushBack(shared), table.retainedBytes+shared.getRetainedBytes()
		for table.retainedBytes > maxRetainedBytes {
			table.dropReadLocked(table.retained.Front().Value.(*sharedRead))
		}
	}
}

func (table *sharedReads) dropReadLocked(shared *sharedRead) {
	if table.endRetentionLocked(shared); table.responses[shared.key.contentKey] == shared {
		delete(table.responses, shared.key.contentKey)
		table.histories.Add(shared.key.contentKey, shared.readHistory)
	}
	shared.response.ReleaseBuffer()
}

// dropExpired releases the responses that nobody has read for popularityTimeout.
func (table *sharedReads) dropExpired() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for now := time.Now(); table.retained.Len() > 0; {
		oldest := table.retained.Front().Value.(*sharedRead)
		if now.Sub(oldest.lastRead) <= popularityTimeout {
			return
		}
		table.dropReadLocked(oldest)
	}
}

// finishRead forgets a failed read at once, so that the next request makes a new attempt.
func (table *sharedReads) finishRead(shared *sharedRead, response extentrpc.Response, err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	delete(table.attempts, shared.key)
	if shared.response, shared.err = response, err; err == nil {
		if previous := table.responses[shared.key.contentKey]; previous != nil {
			if shared.readCount = max(shared.readCount, previous.readCount); previous.element != nil {
				table.dropReadLocked(previous)
			}
		}
		table.responses[shared.key.contentKey] = shared
	}
	close(shared.done)
}

// deliverLocked returns the bytes that have crossed the WAN for a successful read, to its first caller.
func (shared *sharedRead) deliverLocked() (wanBytes int64, isFirst bool) {
	if shared.isDelivered {
		return 0, false
	}
	shared.isDelivered = true
	return shared.response.WanBytes, true
}

// shareRead takes a valid read. It returns the result of respond, which it calls unless an equal read has or will have that. isShared is false for one request.
func (table *sharedReads) shareRead(ctx context.Context, read *pb.ExtentRead, mayCopy bool, respond func() (extentrpc.Response, error)) (response extentrpc.Response, isShared bool, err error) {
	for {
		table.mutex.Lock()
		shared, isNew := table.acquireReadLocked(makeAttemptKey(read, mayCopy), time.Now(), true)
		table.mutex.Unlock()
		release := func() { table.releaseReads(shared) }
		if isNew {
			response, err := respond()
			if err != nil && ctx.Err() != nil {
				err = errAbandoned
			}
			table.finishRead(shared, response, err)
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
			table.mutex.Lock()
			defer table.mutex.Unlock()
			wanBytes, isFirst := shared.deliverLocked()
			message := &pb.ExtentResponse{Checksums: shared.response.Checksums, Data: shared.response.Data, WanBytes: wanBytes, IsPopular: shared.isPopularLocked()}
			return extentrpc.Response{ExtentResponse: message, Release: release}, !isFirst, nil
		}
		if !errors.Is(shared.err, errAbandoned) {
			return extentrpc.Response{}, false, shared.err
		}
	}
}

// errAbandoned makes another request run a read whose first one was cancelled.
var errAbandoned = errors.New("the first request of a shared read was cancelled")
