package transport_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// FuzzReadFrames sends stream on an authenticated connection, and closes its own direction. The server must then end
// that connection, and go on serving another.
func FuzzReadFrames(f *testing.F) {
	const message, request, response, cancel = 1, 2, 3, 5
	f.Add([]byte{request, byte(serviceEcho), 1, 0, 0, 0, 9, 0, 0, 0, 'a', cancel, 0, 0, 0, 0, 0, 9, 0, 0, 0})
	f.Add([]byte{message, byte(serviceEcho), 0, 0, 0, 16, 0, 0, 0, 0, 'a'})
	f.Add([]byte{response, 0, 1, 0, 0, 0, 1, 0, 0, 0, 'a'})
	p := startPair(f)
	p.server.HandleMessages(serviceEcho, pki.AllRoles, func(_ *transport.Conn, payload []byte) { transport.PutBuffer(payload) })
	config, other := p.clientCredentials.NewClientConfig(1), p.dialServer()
	config.NextProtos = []string{fmt.Sprintf("roamfs/%d", format.Latest)}
	f.Fuzz(func(t *testing.T, stream []byte) {
		conn, err := tls.Dial("tcp", p.address, config)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_, _ = conn.Write(stream) // The server may close the connection before it has read all.
		_ = conn.CloseWrite()
		deadline := time.Now().Add(testTimeout)
		_ = conn.SetDeadline(deadline)
		if _, _ = io.Copy(io.Discard, conn); time.Now().After(deadline) {
			t.Fatal("the server has kept the connection open")
		}
		if _, err := other.Call(t.Context(), serviceEcho, []byte("a")); err != nil {
			t.Fatal(err)
		}
	})
}
