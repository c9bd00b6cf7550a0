package transport_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const longRequestLength = 8 << 20

// startStalledRequest lets a long request take the last of the server's budget. Only its first MiB arrives.
func (p *testPair) startStalledRequest() (serverConn *transport.Conn) {
	p.server.ReduceRequestBudget(longRequestLength)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	p.requireNoError(err)
	outbound, err := net.Dial("tcp", p.address)
	p.requireNoError(err)
	p.Cleanup(func() { _, _ = listener.Close(), outbound.Close() })
	go func() {
		if inbound, err := listener.Accept(); err == nil {
			go func() { _, _ = io.CopyN(outbound, inbound, 1<<20) }()
			_, _ = io.Copy(inbound, outbound)
		}
	}()
	serverConns := make(chan *transport.Conn, 1)
	p.server.HandleMessages(serviceCustom, pki.AllRoles, func(conn *transport.Conn, _ []byte) { serverConns <- conn })
	conn := p.dialAddress(listener.Addr().String())
	conn.Send(serviceCustom, nil)
	go func() { _, _ = conn.Call(p.Context(), serviceEcho, make([]byte, longRequestLength)) }()
	serverConn = receiveValue(p, serverConns)
	for !serverConn.HasPartialRequest() {
		time.Sleep(time.Millisecond)
	}
	return serverConn
}

func (p *testPair) callWithLength(length int) {
	p.Helper()
	// The stalled connection would be closed for its silence after 30 s.
	ctx, cancel := context.WithTimeout(p.Context(), 25*time.Second)
	defer cancel()
	conn := p.dialServer()
	conn.SetMinSilenceTimeout(testTimeout)
	_, err := conn.Call(ctx, serviceEcho, make([]byte, length))
	p.requireNoError(err)
}

func TestStalledRequestIsClosedOnlyForARequestThatNeedsItsBudget(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	stalled := p.startStalledRequest()
	p.callWithLength(1 << 20)
	time.Sleep(time.Second)
	p.requireNoError(stalled.Err())
	p.callWithLength(longRequestLength)
	p.expectErrorText(stalled.Err(), "stopped sending a request")
}
