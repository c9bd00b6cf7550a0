package transport

import (
	"errors"
	"io"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

const (
	// clientRequestBudget bounds the bytes of large requests that an endpoint receives and serves for all peers other
	// than nodes. Nodes are exempt because their handlers call each other, which could deadlock.
	clientRequestBudget = 1 << 30
	// When that is exhausted, requests of up to maxShortRequestLength use shortRequestBudget. So they never queue behind
	// long ones, which 64 slow senders can delay for as long as one takes to arrive.
	shortRequestBudget    = 256 << 20
	maxShortRequestLength = 2<<20 + bufferHeadroom
	// stalledRequestTicks is how long the sender of a partial request may be silent while others wait for its budget.
	stalledRequestTicks = 5
)

// errStalledRequest closes the connection. A sender that is alive repeats the request.
var errStalledRequest = errors.New("the peer has stopped sending a request while others wait for its memory")

// requestBudget admits whole requests in the order of their arrival. Charging bytes as they arrive would deadlock once all are partial.
type requestBudget struct {
	bytes       *semaphore.Weighted
	waiterCount atomic.Int32
}

// readRequest reads a request's payload, and stops reading the connection while its budget is exhausted. Unless it fails,
// the caller must call release.
func (conn *Conn) readRequest(stream io.Reader, length int) (request []byte, release func(), err error) {
	if length <= minCallWeight || conn.identity.Role == pki.RoleNode {
		request, err = conn.readPayload(stream, length)
		return request, func() {}, err
	}
	budget, err := conn.reserveRequestBytes(int64(length))
	if err != nil {
		return nil, nil, err
	}
	release = func() { budget.bytes.Release(int64(length)) }
	conn.liveness.partialRequestBudget.Store(budget)
	defer conn.liveness.partialRequestBudget.Store(nil)
	if request, err = conn.readPayload(stream, length); err != nil {
		release()
	}
	return request, release, err
}

func (conn *Conn) reserveRequestBytes(length int64) (*requestBudget, error) {
	budget := &conn.endpoint.requestBudget
	if budget.bytes.TryAcquire(length) {
		return budget, nil
	}
	if length <= maxShortRequestLength {
		budget = &conn.endpoint.shortRequestBudget
	}
	conn.liveness.isReadSuspended.Store(true)
	defer conn.liveness.isReadSuspended.Store(false)
	budget.waiterCount.Add(1)
	defer budget.waiterCount.Add(-1)
	return budget, budget.bytes.Acquire(conn.ctx, length)
}

// hasStalledRequest must be called by checkLiveness.
func (conn *Conn) hasStalledRequest() bool {
	budget := conn.liveness.partialRequestBudget.Load()
	return budget != nil && conn.liveness.quietTicks >= stalledRequestTicks && budget.waiterCount.Load() > 0 && !conn.HasUnreadBytes()
}
