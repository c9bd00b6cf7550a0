package transport_test

import (
	"bytes"
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// The one byte of a request to a reservingServer.
const (
	requestLong = iota
	requestShort
	requestBackground
)

// reservingServer counts the responses that exist.
type reservingServer struct {
	*testPair
	heldCount atomic.Int64
}

// startReservingServer calls onReserve between a reservation and its response.
func startReservingServer(t *testing.T, onReserve func(ctx context.Context, kind byte)) *reservingServer {
	server, content := &reservingServer{testPair: startPair(t)}, make([]byte, backlogPayloadLength)
	server.server.HandleCalls(serviceCustom, pki.AllRoles, func(ctx context.Context, _ *transport.Conn, request []byte) (transport.Payload, error) {
		response := content
		if request[0] == requestShort {
			response = content[:1]
		}
		if err := transport.ReserveResponse(ctx, len(response), request[0] == requestBackground); err != nil {
			return transport.Payload{}, err
		}
		server.heldCount.Add(1)
		onReserve(ctx, request[0])
		return transport.Payload{Parts: [][]byte{response}, Release: func() { server.heldCount.Add(-1) }}, nil
	})
	return server
}

// startCalls returns the backlog flag of each call.
func startCalls(ctx context.Context, group *errgroup.Group, conn *transport.Conn, kind byte, callCount int) []atomic.Bool {
	flags := make([]atomic.Bool, callCount)
	for index := range flags {
		group.Go(func() error {
			response, err := conn.Call(transport.WithBacklogFlag(ctx, &flags[index]), serviceCustom, []byte{kind})
			transport.PutBuffer(response)
			return err
		})
	}
	return flags
}

func waitForCondition(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestResponsesThatWaitForTheLinkHaveBoundedMemory(t *testing.T) {
	const connCount, callCount = 10, 10
	for _, kind := range []byte{requestLong, requestBackground} {
		server := startReservingServer(t, func(context.Context, byte) {})
		resume := server.server.FillSendGate()
		var group errgroup.Group
		for range connCount {
			flags := startCalls(t.Context(), &group, server.dialServer(), kind, callCount)
			for index := range flags {
				waitForCondition(t, "each call is reported to wait", flags[index].Load)
			}
		}
		if heldBytes := server.heldCount.Load() * backlogPayloadLength; heldBytes > transport.ClassBudgetBytes {
			t.Errorf("the responses had %d bytes, expected at most %d", heldBytes, transport.ClassBudgetBytes)
		}
		_, err := server.dialServer().Call(t.Context(), serviceCustom, []byte{requestShort})
		server.requireNoError(err)
		resume()
		server.requireNoError(group.Wait())
	}
}

func TestMountsThatDoNotReadLeaveTheBudgetToOthers(t *testing.T) {
	const connCount, callCount = 10, 24
	server, isResumed := startReservingServer(t, func(context.Context, byte) {}), make(chan struct{})
	server.client.HandleMessages(serviceCustom, pki.AllRoles, func(*transport.Conn, []byte) { <-isResumed })
	server.server.HandleMessages(serviceCustom, pki.AllRoles, func(conn *transport.Conn, _ []byte) { conn.Send(serviceCustom, nil) })
	var stalled, running errgroup.Group
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range connCount {
		conn := server.dialServer()
		conn.SetMinSilenceTimeout(testTimeout)
		conn.Send(serviceCustom, nil)
		startCalls(ctx, &stalled, conn, requestLong, callCount)
	}
	waitForCondition(t, "the stalled connections exceed the budget", func() bool {
		return server.heldCount.Load()*backlogPayloadLength > transport.ClassBudgetBytes
	})
	startCalls(t.Context(), &running, server.dialServer(), requestLong, 4)
	server.requireNoError(running.Wait())
	cancel()
	close(isResumed)
	waitForCondition(t, "all responses are released", func() bool { return server.heldCount.Load() == 0 })
}

func TestBackgroundHandlersAreLimitedUnlessSuspended(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const callCount = 100
	maySuspend, mayReturn := make(chan struct{}), make(chan struct{})
	server := startReservingServer(t, func(ctx context.Context, kind byte) {
		if kind == requestBackground {
			<-maySuspend
			transport.SuspendReservation(ctx)
			<-mayReturn
		}
	})
	var group errgroup.Group
	flags := startCalls(t.Context(), &group, server.dialServer(), requestBackground, callCount)
	waitForCondition(t, "most calls are reported to wait", func() bool {
		waitingCount := 0
		for index := range flags {
			if flags[index].Load() {
				waitingCount++
			}
		}
		return waitingCount >= callCount-transport.BackgroundSlotsPerCore-1
	})
	if runningCount := server.heldCount.Load(); runningCount > transport.BackgroundSlotsPerCore {
		t.Errorf("%d handlers run on one core, expected at most %d", runningCount, transport.BackgroundSlotsPerCore)
	}
	_, err := server.dialServer().Call(t.Context(), serviceCustom, []byte{requestLong})
	server.requireNoError(err)
	close(maySuspend)
	waitForCondition(t, "all handlers run", func() bool { return server.heldCount.Load() == callCount })
	close(mayReturn)
	server.requireNoError(group.Wait())
}

func TestForegroundMessagesPassBackgroundOnes(t *testing.T) {
	p, received, sent := startPair(t), make(chan byte, 4), make(chan bool)
	p.client.HandleMessages(serviceCustom, pki.AllRoles, func(_ *transport.Conn, payload []byte) { received <- payload[0] })
	p.server.HandleMessages(serviceCustom, pki.AllRoles, func(conn *transport.Conn, _ []byte) {
		conn.SendBackground(serviceCustom, transport.NewPayload(bytes.Repeat([]byte{'a'}, backlogPayloadLength)), 1)
		conn.SendBackground(serviceCustom, transport.NewPayload([]byte{'b'}), 1)
		conn.Send(serviceCustom, []byte{'1'})
		conn.Send(serviceCustom, bytes.Repeat([]byte{'2'}, backlogPayloadLength))
		sent <- conn.HasBackgroundMessage(1) && !conn.HasBackgroundMessage(2)
	})
	resume := p.server.FillSendGate()
	p.dialServer().Send(serviceCustom, nil)
	if !receiveValue(t, sent) {
		t.Error("HasBackgroundMessage does not report exactly the tag 1")
	}
	order := []byte{receiveValue(t, received)}
	resume()
	if order = append(order, receiveValue(t, received), receiveValue(t, received), receiveValue(t, received)); string(order) != "12ab" {
		t.Errorf("the messages arrived in the order %q, expected %q", order, "12ab")
	}
}

func TestPromotedMessagesAreFewAndPrecedeLaterOnes(t *testing.T) {
	t.Run("short", func(t *testing.T) { checkPromotionOrder(t, 25<<10, "ab1cd") })
	t.Run("long", func(t *testing.T) { checkPromotionOrder(t, 200<<10, "a1bcd") })
}

func checkPromotionOrder(t *testing.T, messageLength int, expected string) {
	p, received, sent := startPair(t), make(chan byte, 5), make(chan bool)
	p.client.HandleMessages(serviceCustom, pki.AllRoles, func(_ *transport.Conn, payload []byte) { received <- payload[0] })
	p.server.HandleMessages(serviceCustom, pki.AllRoles, func(conn *transport.Conn, _ []byte) {
		for _, name := range []byte("abcd") {
			conn.SendBackground(serviceCustom, transport.NewPayload(bytes.Repeat([]byte{name}, messageLength)), 1)
		}
		conn.PromoteBackgroundMessages()
		conn.PromoteBackgroundMessages()
		sent <- conn.Send(serviceCustom, []byte{'1'})
	})
	resume := p.server.FillSendGate()
	p.dialServer().Send(serviceCustom, nil)
	receiveValue(t, sent)
	waitForCondition(t, "the foreground asks for its admission", func() bool { return p.server.CountGateWaiters() == 2 })
	resume()
	var order []byte
	for range cap(received) {
		order = append(order, receiveValue(t, received))
	}
	if string(order) != expected {
		t.Errorf("the messages arrived in the order %q, expected %q", order, expected)
	}
}
