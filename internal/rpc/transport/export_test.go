package transport

import "github.com/guhl-pictures/roamfs/internal/base/format"

// SetLatestFormat makes endpoint that of a later program. It must have no connection or listener yet.
func (endpoint *Endpoint) SetLatestFormat(version format.Version) { endpoint.latestFormat = version }

const (
	MaxHandshakeDelay      = maxHandshakeDelay
	ClassBudgetBytes       = classBudgetBytes
	BackgroundSlotsPerCore = backgroundSlotsPerCore
)

// TakeHandshakeSlots returns how many were free, and never releases them.
func (endpoint *Endpoint) TakeHandshakeSlots() (slotCount int) {
	for endpoint.handshakes.slots.TryAcquire(1) {
		slotCount++
	}
	return slotCount
}

// FillSendGate makes all long frames to mounts wait until resume is called.
func (endpoint *Endpoint) FillSendGate() (resume func()) {
	gate := endpoint.sendGate
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.flightBytes, gate.isPolling = maxFlightLimit, true
	return gate.startPolling
}

// ReduceRequestBudget leaves byteCount of the clientRequestBudget.
func (endpoint *Endpoint) ReduceRequestBudget(byteCount int64) {
	endpoint.requestBudget.bytes.TryAcquire(clientRequestBudget - byteCount)
}

// HasPartialRequest reports whether conn is reading a request that has its budget.
func (conn *Conn) HasPartialRequest() bool { return conn.liveness.partialRequestBudget.Load() != nil }

func (endpoint *Endpoint) CountGateWaiters() int {
	endpoint.sendGate.mutex.Lock()
	defer endpoint.sendGate.mutex.Unlock()
	return len(endpoint.sendGate.waiters)
}
