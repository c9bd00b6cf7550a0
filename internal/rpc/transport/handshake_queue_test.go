package transport_test

import (
	"crypto/tls"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport/transporttest"
)

func TestNodeSkipsTheQueueOfHandshakesAndAMountWaitsBriefly(t *testing.T) {
	p := startPair(t)
	slotCount := p.server.TakeHandshakeSlots()
	if slotCount == 0 {
		t.Fatal("the server has no slot for handshakes")
	}
	_, err := transporttest.NewEndpoint(t, p.authority.IssueNode(1, 2)).Dial(t.Context(), p.address, 1)
	p.requireNoError(err)
	start := time.Now()
	_, err = p.client.Dial(t.Context(), p.address, 1)
	p.requireNoError(err)
	if duration := time.Since(start); duration < transport.MaxHandshakeDelay {
		t.Errorf("the mount's handshake took %v in a full queue, expected at least %v", duration, transport.MaxHandshakeDelay)
	}
}

// silentConn never delivers the server's answer.
type silentConn struct {
	net.Conn
	isAnswered chan<- struct{}
}

func (conn silentConn) Read(buffer []byte) (int, error) {
	_, _ = conn.Conn.Read(buffer) // A failure shows as a slot that is still taken.
	conn.isAnswered <- struct{}{}
	return 0, net.ErrClosed
}

func TestUnfinishedHandshakesKeepNoSlot(t *testing.T) {
	p, expected := startPair(t), max(runtime.GOMAXPROCS(0)/2, 1)
	isAnswered := make(chan struct{}, 1)
	dialled, err := net.Dial("tcp", p.address)
	p.requireNoError(err)
	defer dialled.Close()
	_ = tls.Client(silentConn{dialled, isAnswered}, p.clientCredentials.NewClientConfig(1)).Handshake() // It fails at its first read.
	<-isAnswered
	if actual := p.server.TakeHandshakeSlots(); actual != expected {
		t.Errorf("%d slots are free while a client does not finish its handshake, expected %d", actual, expected)
	}
}
