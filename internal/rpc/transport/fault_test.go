package transport_test

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport/transporttest"
)

// startLink returns an emulated link to the server and the address to dial.
func (p *testPair) startLink(shape wan.Shape) (*wan.Link, string) {
	emulator, link := wan.NewEmulator("127.0.0.1"), wan.NewLink(shape)
	p.Cleanup(emulator.Close)
	address, err := emulator.AddRoute(wan.Route{Target: p.address, Outbound: &link.AToB, Inbound: &link.BToA})
	p.requireNoError(err)
	return link, address
}

func (p *testPair) waitUntilConnected(peer *transport.Peer) *transport.Conn {
	p.Helper()
	ctx, cancel := context.WithTimeout(p.Context(), testTimeout)
	defer cancel()
	for ; ; time.Sleep(time.Millisecond) {
		if conn, err := peer.Connect(ctx); err == nil || ctx.Err() != nil {
			p.requireNoError(err)
			return conn
		}
	}
}

func TestSendStateShowsAReceiverThatDoesNotRead(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.server.HandleMessages(serviceCustom, pki.AllRoles, func(conn *transport.Conn, _ []byte) {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			conn.Send(serviceCustom, nil) // Keeps the sender from closing a silent connection.
		}
	})
	conn := p.waitUntilConnected(p.client.NewPeer(transport.PeerConfig{Address: p.address, Node: 1}))
	state, err := conn.GetSendState()
	if err != nil || state.UsableBytes <= 0 {
		t.Fatalf("an idle connection has the state %+v and error %v", state, err)
	}
	for deadline := time.Now().Add(testTimeout); state.UsableBytes >= 0 || state.UnsentBytes == 0; time.Sleep(time.Millisecond) {
		conn.Send(serviceCustom, make([]byte, 256<<10))
		if state, err = conn.GetSendState(); err != nil || time.Now().After(deadline) {
			t.Fatalf("a blocked connection has the state %+v and error %v", state, err)
		}
	}
}

func TestSilentPeerFailsAPendingCallAndIsRedialled(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	link, address := p.startLink(wan.Shape{})
	p.server.HandleCalls(serviceCustom, pki.AllRoles, func(ctx context.Context, _ *transport.Conn, _ []byte) (transport.Payload, error) {
		time.Sleep(time.Second) // The request is acknowledged by now, so only a ping can find the cut.
		link.SetDown(true)
		<-ctx.Done()
		return transport.Payload{}, nil
	})
	peer := p.client.NewPeer(transport.PeerConfig{Address: address, Node: 1})
	if _, err := peer.Call(t.Context(), serviceCustom); !errors.Is(err, transport.ErrPeerSilent) || !errors.Is(err, transport.ErrDisconnected) {
		t.Fatalf("got error %v, expected ErrPeerSilent", err)
	}
	if _, err := peer.Call(t.Context(), serviceEcho); !errors.Is(err, transport.ErrDisconnected) || peer.Send(serviceEcho, nil) {
		t.Fatalf("got error %v from a peer that is down, expected ErrDisconnected", err)
	}
	link.SetDown(false)
	_, err := p.waitUntilConnected(peer).Call(t.Context(), serviceEcho)
	p.requireNoError(err)
}

func TestSlowOneWayTransferKeepsTheConnection(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	_, address := p.startLink(wan.Shape{RTT: 100 * time.Millisecond, Mbit: 8})
	received := make(chan int, 1)
	p.server.HandleMessages(serviceCustom, pki.AllRoles, func(_ *transport.Conn, payload []byte) { received <- len(payload) })
	conn := p.dialAddress(address)
	conn.Send(serviceCustom, make([]byte, 3<<20))
	select {
	case <-received:
	case <-conn.Done():
		t.Fatal(conn.Err())
	}
}

func TestIdleConnectionExchangesNothing(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	link, address := p.startLink(wan.Shape{})
	conn := p.dialAddress(address)
	_, err := conn.Call(t.Context(), serviceEcho)
	p.requireNoError(err)
	byteCount := link.AToB.GetByteCount() + link.BToA.GetByteCount()
	time.Sleep(3 * time.Second)
	// The call may be followed by one ping and two acks of 32 bytes each.
	if addedBytes := link.AToB.GetByteCount() + link.BToA.GetByteCount() - byteCount; addedBytes > 3*32 || conn.Err() != nil {
		t.Fatalf("an idle connection carried %d bytes and has error %v", addedBytes, conn.Err())
	}
}

func TestSendDropsAtTheQueueBoundAndReleasesEveryPayload(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	link, address := p.startLink(wan.Shape{})
	conn := p.dialAddress(address)
	link.SetDown(true)
	const messageCount = 1000
	released := make(chan struct{}, 2*messageCount)
	payload, acceptedCount := transport.Payload{Parts: [][]byte{make([]byte, 1<<20)}, Release: func() { released <- struct{}{} }}, 0
	for range messageCount {
		if conn.SendPayload(serviceCustom, payload) {
			acceptedCount++
		}
	}
	if acceptedCount < 64 || acceptedCount > 200 {
		t.Errorf("a blocked connection accepted %d MiB, expected 64 to 200", acceptedCount)
	}
	receiveValue(t, conn.Done())
	p.client.Close()
	if len(released) != messageCount {
		t.Fatalf("%d releases for %d payloads", len(released), messageCount)
	}
}

func TestPeerSendsOnConnectFirstAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	received := make(chan string, 10)
	recordMessage := func(_ *transport.Conn, payload []byte) { received <- string(payload) }
	expectMessage := func(expected string) {
		t.Helper()
		if actual := receiveValue(t, received); actual != expected {
			t.Fatalf("received %q, expected %q", actual, expected)
		}
	}
	p.server.HandleMessages(serviceCustom, pki.AllRoles, recordMessage)
	pool := p.client.NewPool(func(conn *transport.Conn, _ transport.Lane) { conn.Send(serviceCustom, []byte("hello")) })
	peer := pool.GetPeer(1, p.address, transport.LaneControl)
	peer.Send(serviceCustom, []byte("sent while connecting"))
	expectMessage("hello")
	expectMessage("sent while connecting")

	conn := p.waitUntilConnected(peer)
	p.server.Close()
	receiveValue(t, conn.Done())
	restarted := transporttest.NewEndpoint(t, p.serverCredentials)
	restarted.HandleMessages(serviceCustom, pki.AllRoles, recordMessage)
	_, err := restarted.Listen(p.address)
	p.requireNoError(err)
	expectMessage("hello")

	conn = p.waitUntilConnected(peer)
	pool.RetainNodes(func(uint32) bool { return false })
	receiveValue(t, conn.Done())
	if _, err := peer.Connect(t.Context()); !errors.Is(err, transport.ErrDisconnected) {
		t.Fatalf("got error %v from a closed peer, expected ErrDisconnected", err)
	}
}

// A node announces its leaderships in this way, and repeats a lost announcement only after seconds.
func TestPeerThatWasDownDeliversWhatOnConnectCausesToBeSent(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.server.Close()
	var peer atomic.Pointer[transport.Peer]
	peer.Store(p.client.NewPeer(transport.PeerConfig{Address: p.address, Node: 1, OnConnect: func(*transport.Conn) {
		if !peer.Load().Send(serviceCustom, []byte("announcement")) {
			t.Error("Send during OnConnect dropped its message")
		}
	}}))
	if _, err := peer.Load().Connect(t.Context()); !errors.Is(err, transport.ErrDisconnected) {
		t.Fatalf("got error %v without a listener, expected ErrDisconnected", err)
	}
	received := make(chan string, 1)
	restarted := transporttest.NewEndpoint(t, p.serverCredentials)
	restarted.HandleMessages(serviceCustom, pki.AllRoles, func(_ *transport.Conn, payload []byte) { received <- string(payload) })
	_, err := restarted.Listen(p.address)
	p.requireNoError(err)
	receiveValue(t, received)
}

func TestRefusedPeerBacksOff(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.requireNoError(p.serverCredentials.SetRevokedSerials([]string{p.clientCredentials.GetSerial()}))
	var connectCount atomic.Int32
	startTime := time.Now()
	p.client.NewPeer(transport.PeerConfig{Address: p.address, Node: 1, OnConnect: func(*transport.Conn) { connectCount.Add(1) }})
	time.Sleep(time.Second)
	if count, elapsed := connectCount.Load(), time.Since(startTime); float64(count) > 20*elapsed.Seconds() {
		t.Fatalf("%d handshakes in %s", count, elapsed)
	}
}

// The receiver can decrypt nothing of the message for 3 s.
func TestSlowRecordKeepsTheConnection(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	link, address := p.startLink(wan.Shape{})
	conn := p.dialAddress(address)
	_, err := conn.Call(t.Context(), serviceEcho)
	p.requireNoError(err)
	link.SetShape(wan.Shape{Mbit: 0.04})
	p.server.HandleCalls(serviceCustom, pki.AllRoles, func(context.Context, *transport.Conn, []byte) (transport.Payload, error) {
		return transport.Payload{}, nil
	})
	_, err = conn.Call(t.Context(), serviceCustom, make([]byte, 15<<10))
	p.requireNoError(err)
}

func TestMinSilenceTimeoutOutlastsAStall(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	link, address := p.startLink(wan.Shape{})
	conn := p.dialAddress(address)
	_, err := conn.Call(t.Context(), serviceEcho)
	p.requireNoError(err)
	time.Sleep(time.Second) // The response is acknowledged by now.
	conn.SetMinSilenceTimeout(testTimeout)
	link.AToB.SetDown(true) // The server keeps its default timeout, and expects no answer.
	time.AfterFunc(3*time.Second, func() { link.AToB.SetDown(false) })
	_, err = conn.Call(t.Context(), serviceEcho)
	p.requireNoError(err)
}

func TestUnansweredDialAttemptsAreBounded(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	p.requireNoError(err)
	defer listener.Close()
	startTime := time.Now()
	p.client.NewPeer(transport.PeerConfig{Address: listener.Addr().String(), Node: 1, RedialInterval: 10 * time.Millisecond})
	var hasEnded atomic.Bool
	for index := 0; !hasEnded.Load(); index++ {
		accepted, err := listener.Accept()
		p.requireNoError(err)
		go func() {
			defer accepted.Close()
			_, _ = io.Copy(io.Discard, accepted) // It returns when the dialler abandons the attempt.
			hasEnded.Store(true)
		}()
		if index == 100 {
			t.Fatalf("none of %d attempts was abandoned in %s", index, time.Since(startTime))
		}
	}
}

func TestNodeKeepsTheConnectionOfAStalledMount(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	link, address := p.startLink(wan.Shape{})
	conn := p.dialAddress(address)
	conn.SetMinSilenceTimeout(testTimeout)
	_, err := conn.Call(t.Context(), serviceEcho)
	p.requireNoError(err)
	link.AToB.SetDown(true) // The server expects the acknowledgement of its response.
	time.Sleep(3 * time.Second)
	link.AToB.SetDown(false)
	_, err = conn.Call(t.Context(), serviceEcho)
	p.requireNoError(err)
}

func TestStalledConnectionIsKeptWhileAnotherHearsFromTheNode(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	stalledLink, stalledAddress := p.startLink(wan.Shape{})
	_, otherAddress := p.startLink(wan.Shape{})
	stalled, other := p.dialAddress(stalledAddress), p.dialAddress(otherAddress)
	other.SetMinSilenceTimeout(testTimeout)
	stalledLink.AToB.SetDown(true)
	result := make(chan error, 1)
	go func() {
		_, err := stalled.Call(t.Context(), serviceEcho)
		result <- err
	}()
	for start := time.Now(); time.Since(start) < 3*time.Second; {
		_, err := other.Call(t.Context(), serviceEcho)
		p.requireNoError(err)
		time.Sleep(10 * time.Millisecond)
	}
	stalledLink.AToB.SetDown(false)
	p.requireNoError(<-result)
}
