package transport_test

import (
	"crypto/tls"
	"errors"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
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
