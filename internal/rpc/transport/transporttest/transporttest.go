// Package transporttest starts endpoints for tests.
package transporttest

import (
	"log/slog"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// NewEndpoint returns an endpoint that logs to the test and is closed with it.
func NewEndpoint(test testing.TB, credentials *pki.Credentials) *transport.Endpoint {
	endpoint := transport.NewEndpoint(credentials, slog.New(slog.NewTextHandler(test.Output(), nil)))
	test.Cleanup(endpoint.Close)
	return endpoint
}

// StartServer is NewEndpoint that also listens on a free loopback port, whose address it returns.
func StartServer(test testing.TB, credentials *pki.Credentials) (*transport.Endpoint, string) {
	test.Helper()
	endpoint := NewEndpoint(test, credentials)
	address, err := endpoint.Listen("127.0.0.1:0")
	if err != nil {
		test.Fatal(err)
	}
	return endpoint, address
}
