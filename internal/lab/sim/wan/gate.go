package wan

import (
	"context"
	"sync/atomic"
)

// Gate stops traffic while it is closed. The zero value is open.
type Gate struct {
	// reopened is nil while the gate is open. Otherwise, opening the gate closes the channel.
	reopened atomic.Pointer[chan struct{}]
}

// SetClosed closes or opens the gate.
func (g *Gate) SetClosed(isClosed bool) {
	if isClosed {
		g.reopened.CompareAndSwap(nil, new(make(chan struct{})))
	} else if reopened := g.reopened.Swap(nil); reopened != nil {
		close(*reopened)
	}
}

// IsClosed reports whether the gate stops traffic.
func (g *Gate) IsClosed() bool { return g.reopened.Load() != nil }

// gateSet passes traffic only while all its gates are open.
type gateSet []*Gate

// getReopenChannel returns nil if all gates are open, or else a channel that is closed when one of
// the closed gates opens.
func (s gateSet) getReopenChannel() <-chan struct{} {
	for _, gate := range s {
		if reopened := gate.reopened.Load(); reopened != nil {
			return *reopened
		}
	}
	return nil
}

func (s gateSet) isOpen() bool { return s.getReopenChannel() == nil }

func (s gateSet) waitUntilOpen(ctx context.Context) error {
	for reopened := s.getReopenChannel(); reopened != nil; reopened = s.getReopenChannel() {
		select {
		case <-reopened:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
