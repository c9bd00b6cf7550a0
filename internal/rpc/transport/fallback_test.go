package transport_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

func TestPeerWithALateHandshakeFallsBackOnlyToAConnectionThatAnswers(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0") // It starts no handshake.
	p.requireNoError(err)
	defer listener.Close()
	late := p.client.NewPeer(transport.PeerConfig{Address: listener.Addr().String(), Node: 1})
	fallback := p.client.NewPeer(transport.PeerConfig{Address: p.address, Node: 1})
	var conn *transport.Conn
	for deadline := time.Now().Add(testTimeout); conn == nil; {
		if time.Now().After(deadline) {
			t.Fatalf("got the error %v, expected the connection of the fallback", err)
		}
		if _, err = fallback.Call(t.Context(), serviceEcho, []byte("x")); err == nil {
			conn, err = late.ConnectWithFallback(t.Context(), fallback)
		}
	}
	for deadline := time.Now().Add(testTimeout); !errors.Is(err, transport.ErrDisconnected); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("got the error %v beside a silent fallback, expected %v", err, transport.ErrDisconnected)
		}
		_, err = late.ConnectWithFallback(t.Context(), fallback)
	}
}
