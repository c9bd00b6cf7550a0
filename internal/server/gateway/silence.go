package gateway

import (
	"fmt"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// interruptTicks is the silence that fails the calls of a session which the starvation allowance keeps open. It is below
// fragment.CutTimeout, so the allowance delays no refusal.
const interruptTicks = 24

// countSilentTick reports whether the session remains open. A successor costs about 20 handshakes, so a starved
// process waits longer for an echo, by its allowance.
func (s *session) countSilentTick(allowance time.Duration) (isOpen bool) {
	silentTicks := s.silentTicks.Add(1)
	if silentTicks < closeTicks {
		return true
	}
	cause := fmt.Errorf("node %d of site %d: %w", s.remote.node, s.link.site, transport.ErrPeerSilent)
	if silentTicks >= closeTicks+int32(allowance/tickInterval) {
		s.close(cause)
		return false
	}
	if silentTicks >= interruptTicks {
		s.interruptCalls(cause)
	}
	return true
}

func (s *session) interruptCalls(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, results := range s.outgoingCalls {
		results <- callResult{err: fmt.Errorf("%w: %w", ErrInterrupted, cause), isAbandoned: true}
	}
	clear(s.outgoingCalls)
}

// getSuspectSession returns the open session with the latest echo, or nil. A message without another route uses it,
// because its silence may be a backlog.
func (l *link) getSuspectSession() (best *session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.sessions {
		if s.roundTripTime.Load() != 0 && s.ctx.Err() == nil && s.isUsable() && (best == nil || s.silentTicks.Load() < best.silentTicks.Load()) {
			best = s
		}
	}
	return best
}
