package transport_test

import (
	"crypto/tls"
	"errors"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport/transporttest"
)

func TestProgramsOfEarlierVersionsAreRefusedInBothDirections(t *testing.T) {
	p := startPair(t)
	clientConfig, serverConfig := p.clientCredentials.NewClientConfig(1), p.serverCredentials.NewServerConfig()
	clientConfig.NextProtos, serverConfig.NextProtos = []string{"roamfs/1", "roamfs/2", "roamfs/3"}, []string{"roamfs/1", "roamfs/2", "roamfs/3"}
	_, err := (&tls.Dialer{Config: clientConfig}).DialContext(t.Context(), "tcp", p.address)
	p.expectErrorText(err, "no application protocol")

	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	p.requireNoError(err)
	defer listener.Close()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			_, _ = accepted.Read(make([]byte, 1)) // It runs the handshake, which fails.
			_ = accepted.Close()
		}
	}()
	if _, err := p.client.Dial(t.Context(), listener.Addr().String(), 1); !errors.Is(err, transport.ErrVersionMismatch) {
		t.Errorf("error is %v, expected %v", err, transport.ErrVersionMismatch)
	}
}

func TestOlderProgramsConnectUntilTheNextFormatIsRequired(t *testing.T) {
	const nextFormat = format.Latest + 1
	p := startPair(t)
	server, newer := transporttest.NewEndpoint(t, p.serverCredentials), transporttest.NewEndpoint(t, p.clientCredentials)
	server.SetLatestFormat(nextFormat)
	newer.SetLatestFormat(nextFormat)
	server.HandleCalls(serviceEcho, pki.AllRoles, serveEcho)
	address, err := server.Listen("127.0.0.1:0")
	p.requireNoError(err)
	newerConn, err := newer.Dial(t.Context(), address, 1)
	p.requireNoError(err)
	toOlderServer, err := newer.Dial(t.Context(), p.address, 1)
	p.requireNoError(err)
	olderConn := p.dialAddress(address)
	for _, conn := range []*transport.Conn{newerConn, toOlderServer, olderConn} {
		_, err := conn.Call(t.Context(), serviceEcho, []byte("a"))
		p.requireNoError(err)
	}
	expected := transport.OlderPeer{Identity: p.client.GetIdentity(), Host: "127.0.0.1", LatestFormat: format.Latest}
	if peers := server.GetOlderPeers(); len(peers) != 1 || !peers[expected] {
		t.Errorf("the older peers are %v, expected %v", peers, expected)
	}

	server.RequireFormat(nextFormat)
	receiveValue(t, olderConn.Done())
	if _, err := p.client.Dial(t.Context(), address, 1); !errors.Is(err, transport.ErrVersionMismatch) {
		t.Errorf("error is %v, expected %v", err, transport.ErrVersionMismatch)
	}
	_, err = newerConn.Call(t.Context(), serviceEcho, []byte("a"))
	p.requireNoError(err)
}
