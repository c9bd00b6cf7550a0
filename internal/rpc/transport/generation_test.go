package transport_test

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

func TestOnlyEqualGenerationsConnect(t *testing.T) {
	p, generations := startPair(t), []string{"", "0a", "0b"}
	for _, serverGeneration := range generations {
		server := transport.NewEndpoint(p.serverCredentials, slog.New(slog.DiscardHandler))
		t.Cleanup(server.Close)
		server.SetGeneration(serverGeneration)
		address, err := server.Listen("127.0.0.1:0")
		p.requireNoError(err)
		for _, clientGeneration := range generations {
			client := transport.NewEndpoint(p.clientCredentials, slog.New(slog.DiscardHandler))
			t.Cleanup(client.Close)
			client.SetGeneration(clientGeneration)
			var expected error
			if clientGeneration != serverGeneration {
				expected = transport.ErrGenerationMismatch
			}
			if _, err := client.Dial(t.Context(), address, 1); !errors.Is(err, expected) {
				t.Errorf("a client of generation %q at a server of %q has error %v, expected %v", clientGeneration, serverGeneration, err, expected)
			}
		}
	}
}
