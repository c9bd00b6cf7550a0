package transport_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki/pkitest"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport/transporttest"
)

const (
	testTimeout   = time.Minute
	serviceEcho   = transport.ServiceExtent
	serviceCustom = transport.ServiceAdmin
)

// testPair is a server with node number 1 and a client that is a mount.
type testPair struct {
	testing.TB
	authority                            *pkitest.Authority
	serverCredentials, clientCredentials *pki.Credentials
	server, client                       *transport.Endpoint
	address                              string
}

func serveEcho(_ context.Context, _ *transport.Conn, request []byte) (transport.Payload, error) {
	return transport.NewPooledPayload(request), nil
}

func startPair(tb testing.TB) *testPair {
	p := &testPair{TB: tb, authority: pkitest.NewAuthority(tb)}
	p.serverCredentials, p.clientCredentials = p.authority.IssueNode(1, 1), p.authority.IssueMount(1)
	p.server, p.address = transporttest.StartServer(tb, p.serverCredentials)
	p.server.HandleCalls(serviceEcho, pki.AllRoles, serveEcho)
	p.client = transporttest.NewEndpoint(tb, p.clientCredentials)
	return p
}

func (p *testPair) requireNoError(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *testPair) expectErrorText(err error, expected string) {
	p.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		p.Fatalf("got error %v, expected one containing %q", err, expected)
	}
}

func (p *testPair) dialAddress(address string) *transport.Conn {
	p.Helper()
	conn, err := p.client.Dial(p.Context(), address, 1)
	p.requireNoError(err)
	return conn
}

func (p *testPair) dialServer() *transport.Conn { return p.dialAddress(p.address) }

func receiveValue[T any](tb testing.TB, channel <-chan T) T {
	tb.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		tb.Fatal("timeout while receiving from a channel")
		panic("unreachable")
	}
}

func generateBytes(seed, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func TestMessagesArriveInOrderInBothDirections(t *testing.T) {
	p := startPair(t)
	p.server.HandleMessages(serviceEcho, pki.RoleMount, func(conn *transport.Conn, payload []byte) {
		conn.SendPayload(serviceEcho, transport.NewPayload(payload[:len(payload)/2], nil, payload[len(payload)/2:]))
	})
	received := make(chan []byte, 1000)
	p.client.HandleMessages(serviceEcho, pki.RoleNode, func(_ *transport.Conn, payload []byte) { received <- payload })
	conn, random := p.dialServer(), rand.New(rand.NewPCG(1, 1))
	expected := [][]byte{nil, generateBytes(0, 16<<10-10), generateBytes(0, 16<<10), generateBytes(0, 17<<20)}
	for seed := range 500 {
		expected = append(expected, generateBytes(seed, random.IntN(1<<random.IntN(20))))
	}
	for _, payload := range expected {
		if !conn.Send(serviceCustom, payload[:len(payload)/8]) || !conn.Send(serviceEcho, payload) {
			t.Fatal("Send dropped a message below the queue bound")
		}
	}
	for index, payload := range expected {
		if actual := receiveValue(t, received); !bytes.Equal(actual, payload) {
			t.Fatalf("message %d: the %d bytes received differ from the %d sent", index, len(actual), len(payload))
		}
	}
}

// Each goroutine overwrites its buffers right after a call, so the race detector and the comparison
// catch a connection that still uses them.
func TestConcurrentCallsWithCancellationReleaseTheirBuffers(t *testing.T) {
	p := startPair(t)
	var corruptCount atomic.Int32
	p.server.HandleCalls(serviceCustom, pki.AllRoles, func(_ context.Context, _ *transport.Conn, request []byte) (transport.Payload, error) {
		if bytes.Count(request, request[:1]) != len(request) {
			corruptCount.Add(1)
		}
		return transport.NewPooledPayload(request), nil
	})
	conn := p.dialServer()
	var group errgroup.Group
	for seed := range uint64(16) {
		group.Go(func() error {
			random, request, buffer := rand.New(rand.NewPCG(seed, 0)), make([]byte, 1<<20), make([]byte, 1<<20)
			for index := range 60 {
				length := 1 + random.IntN(1<<(10+random.IntN(11)))
				copy(request, bytes.Repeat([]byte{byte(index)}, length))
				clear(buffer)
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1<<(12+random.IntN(20))))
				response, err := conn.CallInto(ctx, serviceCustom, buffer, request[:length/2], request[length/2:length])
				cancel()
				if !errors.Is(err, context.DeadlineExceeded) && (err != nil || !bytes.Equal(response, request[:length])) {
					return errors.Join(fmt.Errorf("seed %d, call %d: wrong response", seed, index), err)
				}
			}
			return nil
		})
	}
	p.requireNoError(group.Wait())
	if count := corruptCount.Load(); count != 0 {
		t.Fatalf("%d requests were modified in transit", count)
	}
}

func TestCallWindowLimitsConcurrentHandlers(t *testing.T) {
	const windowCallCount = 1024
	p := startPair(t)
	started, resume := make(chan struct{}, 3*windowCallCount), make(chan struct{})
	p.server.HandleCalls(serviceCustom, pki.AllRoles, func(context.Context, *transport.Conn, []byte) (transport.Payload, error) {
		started <- struct{}{}
		<-resume
		return transport.Payload{}, nil
	})
	conn := p.dialServer()
	var group errgroup.Group
	for range cap(started) {
		group.Go(func() error {
			_, err := conn.Call(t.Context(), serviceCustom)
			return err
		})
	}
	for range windowCallCount {
		receiveValue(t, started)
	}
	// This also outlasts the silence timeout: slow handlers must not look like a dead peer.
	time.Sleep(2 * time.Second)
	excessCount := len(started)
	close(resume)
	p.requireNoError(group.Wait())
	if excessCount != 0 {
		t.Fatalf("%d handlers started beyond the window", excessCount)
	}
}

func TestCallErrorsLeaveTheConnectionUsable(t *testing.T) {
	p := startPair(t)
	ctx, cancel := context.WithCancel(t.Context())
	handlerErrors := make(chan error, 1)
	p.server.HandleCalls(serviceCustom, pki.AllRoles, func(ctx context.Context, conn *transport.Conn, request []byte) (transport.Payload, error) {
		if len(request) == 0 {
			cancel()
			<-ctx.Done()
			handlerErrors <- conn.Err()
		}
		return transport.Payload{}, fmt.Errorf("refused for %s", conn.GetPeerIdentity())
	})
	conn := p.dialServer()
	_, err := conn.Call(ctx, serviceCustom, []byte("request"))
	if remote, found := errors.AsType[*transport.RemoteError](err); !found || remote.Message != `refused for mount "mount-1"` {
		t.Fatalf("got error %v, expected the handler's", err)
	}
	_, err = conn.Call(ctx, transport.ServiceRaft, make([]byte, 1<<20))
	p.expectErrorText(err, "no handler for service 2")
	_, err = conn.CallInto(ctx, serviceEcho, make([]byte, 3), []byte("four"))
	p.expectErrorText(err, "response of 4 bytes exceeds the buffer of 3")
	_, err = conn.Call(ctx, serviceEcho, make([]byte, transport.MaxPayloadLength+1))
	p.expectErrorText(err, "exceeds the limit")
	_, err = conn.Call(ctx, serviceCustom)
	p.expectErrorText(err, context.Canceled.Error())
	p.requireNoError(receiveValue(t, handlerErrors))
	_, err = conn.Call(t.Context(), serviceEcho)
	p.requireNoError(err)
}

func TestRolesRestrictServices(t *testing.T) {
	p := startPair(t)
	p.server.HandleCalls(transport.ServiceRaft, pki.RoleNode|pki.RoleAdmin, serveEcho)
	p.server.HandleMessages(transport.ServiceRaft, pki.RoleNode, func(*transport.Conn, []byte) { t.Error("a mount's message reached the handler") })
	conn := p.dialServer()
	_, err := conn.Call(t.Context(), transport.ServiceRaft)
	p.expectErrorText(err, `mount "mount-1" does not permit service 2`)
	conn.Send(transport.ServiceRaft, nil)
	receiveValue(t, conn.Done())
}

func TestDialVerifiesTheServer(t *testing.T) {
	p := startPair(t)
	_, err := p.client.Dial(t.Context(), p.address, 2)
	p.expectErrorText(err, "not node-2")
	_, err = p.client.Dial(t.Context(), p.address, pki.AnyNode)
	p.requireNoError(err)
	_, mountAddress := transporttest.StartServer(t, p.authority.IssueMount(1))
	_, err = p.client.Dial(t.Context(), mountAddress, pki.AnyNode)
	p.expectErrorText(err, "failed to verify certificate")
	_, otherClusterAddress := transporttest.StartServer(t, pkitest.NewAuthority(t).IssueNode(1, 1))
	_, err = p.client.Dial(t.Context(), otherClusterAddress, 1)
	p.expectErrorText(err, "unknown authority")
}

func TestRevocationClosesAndRefusesConnections(t *testing.T) {
	p := startPair(t)
	conn := p.dialServer()
	_, err := conn.Call(t.Context(), serviceEcho)
	p.requireNoError(err)
	p.requireNoError(p.serverCredentials.SetRevokedSerials([]string{strings.ToUpper(p.clientCredentials.GetSerial())}))
	receiveValue(t, conn.Done())
	if _, err = p.dialServer().Call(t.Context(), serviceEcho); !errors.Is(err, transport.ErrDisconnected) {
		t.Fatalf("got error %v with a revoked certificate, expected ErrDisconnected", err)
	}
	p.requireNoError(p.serverCredentials.SetRevokedSerials(nil))
	_, err = p.dialServer().Call(t.Context(), serviceEcho)
	p.requireNoError(err)
}

func TestDeferredMessagesWaitForTheEarliestDeadlineOrAFullRecord(t *testing.T) {
	p := startPair(t)
	received := make(chan []byte, 10)
	p.server.HandleMessages(serviceEcho, pki.RoleMount, func(_ *transport.Conn, payload []byte) { received <- payload })
	conn := p.dialServer()
	sendDeferred := func(length int, maxDelay time.Duration) {
		conn.SendDeferred(serviceEcho, transport.NewPayload(make([]byte, length)), maxDelay)
	}
	expectLengths := func(lengths ...int) {
		t.Helper()
		for _, expected := range lengths {
			if actual := len(receiveValue(t, received)); actual != expected {
				t.Fatalf("received a message of %d bytes, expected %d", actual, expected)
			}
		}
	}
	sendDeferred(1, time.Hour)
	sendDeferred(2, 0)
	expectLengths(2)
	sendDeferred(3, time.Millisecond)
	expectLengths(1, 3)
	sendDeferred(10_000, time.Hour)
	sendDeferred(10_001, time.Hour)
	expectLengths(10_000, 10_001)
}
