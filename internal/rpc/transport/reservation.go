package transport

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/base/netyield"
)

// budgetClass selects one of a node's budgets for responses, so that a response waits only for those of its own class.
type budgetClass int

const (
	budgetShort budgetClass = iota
	budgetLong
	budgetBackground
	budgetClassCount
)

const (
	// minLongResponseLength separates the foreground responses.
	minLongResponseLength = 256 << 10
	// classBudgetBytes is what a link of 10 Gbit/s sends in 50 ms.
	classBudgetBytes = 64 << 20
	// connBudgetBytes bounds the responses of one connection. Its socket holds about as much again.
	connBudgetBytes = 8 << 20
	// backgroundSlotsPerCore handlers of background calls run at once. More than one, because they also wait for disks.
	backgroundSlotsPerCore = 4
)

// responseBudget bounds the memory of the responses to mounts from before they are read until they are encrypted, and the
// handlers of background calls that run at once. See journal/prefetch-lanes.md.
//
// Invariants:
//   - Connections take turns in each class, and a call that waits holds no memory of a response.
//   - A call that waits for another node or site holds nothing.
//   - A mount that does not read delays the others by at most one tick. It then keeps at most connBudgetBytes, and gets no more.
type responseBudget struct {
	classes         [budgetClassCount]*semaphore.Weighted
	backgroundSlots *semaphore.Weighted
	// waiterCount counts the calls that wait for classes.
	waiterCount atomic.Int64
	// unreservedBytes is the length of the unsent responses that have no reservation.
	unreservedBytes atomic.Int64
}

func newResponseBudget() *responseBudget {
	budget := &responseBudget{backgroundSlots: semaphore.NewWeighted(int64(backgroundSlotsPerCore * runtime.GOMAXPROCS(0)))}
	for class := range budget.classes {
		budget.classes[class] = semaphore.NewWeighted(classBudgetBytes)
	}
	return budget
}

// budgetAccount is one connection's part of the responseBudget.
type budgetAccount struct {
	// turn admits one call at a time to the queues of the responseBudget.
	turn, window *semaphore.Weighted

	mutex sync.Mutex
	// Each reserved byte is counted in its class, or else exempt.
	countedBytes, exemptBytes [budgetClassCount]int64
	// exemptionEnd is not nil while any bytes are exempt.
	exemptionEnd chan struct{}
}

func newBudgetAccount() *budgetAccount {
	return &budgetAccount{turn: semaphore.NewWeighted(1), window: semaphore.NewWeighted(connBudgetBytes)}
}

// exemptReservations returns the bytes of a connection whose socket is full to the others that wait for them.
func (conn *Conn) exemptReservations() {
	account, budget := conn.account, conn.endpoint.responseBudget
	if budget.waiterCount.Load() == 0 || !conn.socket.isBlocked.Load() {
		return
	}
	account.mutex.Lock()
	defer account.mutex.Unlock()
	for class, byteCount := range account.countedBytes {
		if byteCount > 0 && account.exemptionEnd == nil {
			account.exemptionEnd = make(chan struct{})
		}
		budget.classes[class].Release(byteCount)
		account.countedBytes[class], account.exemptBytes[class] = 0, account.exemptBytes[class]+byteCount
	}
}

func (conn *Conn) releaseResponseBytes(class budgetClass, byteCount int64) {
	account := conn.account
	account.mutex.Lock()
	defer account.mutex.Unlock()
	countedBytes := max(byteCount-account.exemptBytes[class], 0)
	account.exemptBytes[class] -= byteCount - countedBytes
	account.countedBytes[class] -= countedBytes
	conn.endpoint.responseBudget.classes[class].Release(countedBytes)
	account.window.Release(byteCount)
	if account.exemptionEnd != nil && account.exemptBytes == [budgetClassCount]int64{} {
		close(account.exemptionEnd)
		account.exemptionEnd = nil
	}
}

// reservation is the context of a call from a mount.
type reservation struct {
	context.Context
	conn   *Conn
	callID uint32
	// class and hasWaited belong to the handler's goroutine.
	class     budgetClass
	hasWaited bool
	byteCount atomic.Int64
	hasSlot   atomic.Bool
}

type reservationKey struct{}

func (call *reservation) Value(key any) any {
	if key == (reservationKey{}) {
		return call
	}
	return call.Context.Value(key)
}

// WithoutReservation returns the context for a handler that the CallHandler of ctx runs for itself, and that may outlast it.
func WithoutReservation(ctx context.Context) context.Context {
	return context.WithValue(ctx, reservationKey{}, nil)
}

// ReserveResponse waits until the CallHandler of ctx may produce a response of length bytes, and replaces its earlier reservation.
// With isBackground, all other frames pass that response. It returns at once unless the caller is a mount.
func ReserveResponse(ctx context.Context, length int, isBackground bool) error {
	call, isFound := ctx.Value(reservationKey{}).(*reservation)
	if !isFound {
		return nil
	}
	SuspendReservation(ctx)
	switch {
	case isBackground:
		call.class = budgetBackground
	case length >= minLongResponseLength:
		call.class = budgetLong
	default:
		call.class = budgetShort
	}
	turn := call.conn.account.turn
	if err := call.acquireWeight(ctx, turn, 1); err != nil {
		return err
	}
	defer turn.Release(1)
	if err := call.acquireBytes(ctx, int64(min(length, connBudgetBytes))); err != nil || !isBackground {
		return err
	}
	if slots := call.conn.endpoint.responseBudget.backgroundSlots; !slots.TryAcquire(1) {
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		netyield.YieldToNetwork()
	}
	call.hasSlot.Store(true)
	return nil
}

func (call *reservation) acquireBytes(ctx context.Context, byteCount int64) error {
	account, budget := call.conn.account, call.conn.endpoint.responseBudget
	account.mutex.Lock()
	exemptionEnd := account.exemptionEnd
	account.mutex.Unlock()
	if exemptionEnd != nil {
		call.reportWait()
		select {
		case <-exemptionEnd:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err := call.acquireWeight(ctx, account.window, byteCount); err != nil {
		return err
	}
	budget.waiterCount.Add(1)
	defer budget.waiterCount.Add(-1)
	if err := call.acquireWeight(ctx, budget.classes[call.class], byteCount); err != nil {
		account.window.Release(byteCount)
		return err
	}
	account.mutex.Lock()
	defer account.mutex.Unlock()
	account.countedBytes[call.class] += byteCount
	call.byteCount.Store(byteCount)
	return nil
}

func (call *reservation) acquireWeight(ctx context.Context, resource *semaphore.Weighted, weight int64) error {
	if resource.TryAcquire(weight) {
		return nil
	}
	call.reportWait()
	return resource.Acquire(ctx, weight)
}

func (call *reservation) reportWait() {
	if w := &call.conn.writer; !call.hasWaited {
		call.hasWaited = true
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.addNoticeLocked(call.callID, call.class == budgetBackground)
	}
}

// SuspendReservation returns what ReserveResponse has acquired. A handler calls it before it waits for another node or site.
func SuspendReservation(ctx context.Context) {
	if call, isFound := ctx.Value(reservationKey{}).(*reservation); isFound {
		call.releaseSlot()
		call.releaseBytes()
	}
}

// IsResponseOverBudget reports whether the handler of ctx has no reservation, and the unsent responses without one exceed a class's
// budget. It should then discard its response, and produce it again after ReserveResponse.
func IsResponseOverBudget(ctx context.Context) bool {
	call, isFound := ctx.Value(reservationKey{}).(*reservation)
	return isFound && call.byteCount.Load() == 0 && call.conn.endpoint.responseBudget.unreservedBytes.Load() > classBudgetBytes
}

func (call *reservation) releaseSlot() {
	if call.hasSlot.Swap(false) {
		call.conn.endpoint.responseBudget.backgroundSlots.Release(1)
	}
}

func (call *reservation) releaseBytes() {
	if byteCount := call.byteCount.Swap(0); byteCount > 0 {
		call.conn.releaseResponseBytes(call.class, byteCount)
	}
}

// finishHandler makes response hold the reserved bytes.
func (call *reservation) finishHandler(response Payload) Payload {
	call.releaseSlot()
	budget, unreservedBytes := call.conn.endpoint.responseBudget, int64(0)
	if call.byteCount.Load() == 0 {
		if unreservedBytes = int64(response.GetLength()); unreservedBytes < minGatedLength {
			return response
		}
		budget.unreservedBytes.Add(unreservedBytes)
	}
	return Payload{Parts: response.Parts, Release: func() {
		response.Discard()
		budget.unreservedBytes.Add(-unreservedBytes)
		call.releaseBytes()
	}}
}
