package gateway

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

func TestStarvationKeepsASilentSessionButFailsItsCalls(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, wan.Shape{})
	for _, allowance := range []time.Duration{0, 5 * time.Second} {
		s, results := startSession(newLink(c.nodes[11].Gateway, 2), 1, nodeAddress{}), make(chan callResult, 1)
		s.mutex.Lock()
		s.outgoingCalls[1] = results
		s.mutex.Unlock()
		silence := tickInterval
		for ; s.countSilentTick(allowance); silence += tickInterval {
			if silence >= fragment.CutTimeout && len(results) == 0 {
				t.Fatalf("a call still waits after %s", silence)
			}
		}
		if expected := closeTicks*tickInterval + allowance; silence != expected || s.ctx.Err() == nil {
			t.Errorf("with an allowance of %s, the session closed after %s, expected %s", allowance, silence, expected)
		}
	}
}

func TestMessageWithoutARouteUsesASuspectSession(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, wan.Shape{})
	sender := c.nodes[11].Gateway
	head := envelope{kind: kindMessage, class: pb.Class_CLASS_CONTROL, service: transport.ServiceShard, source: 1, destination: 2}
	c.waitUntil("the message has arrived", func() bool {
		// Without an ingress, the link selects no session.
		routeless := newLink(sender, 2)
		if s := sender.getLinks()[2].getSession(); s != nil {
			routeless.sessions[s.id] = s
		}
		sender.transmitMessage(routeless, head, []byte("heartbeat"))
		return len(c.messages) > 0
	})
}
