package transport_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const backlogPayloadLength = 1 << 20

func TestHeartbeatsAndShortResponsesPassTheBacklog(t *testing.T) {
	p, received := startPair(t), make(chan byte, 3)
	p.client.HandleMessages(serviceCustom, pki.AllRoles, func(_ *transport.Conn, payload []byte) { received <- payload[0] })
	p.server.HandleMessages(serviceCustom, pki.AllRoles, func(conn *transport.Conn, _ []byte) {
		conn.Send(serviceCustom, bytes.Repeat([]byte{'1'}, backlogPayloadLength))
		conn.Send(serviceCustom, []byte{'2'})
		conn.SendDeferred(serviceCustom, transport.NewPayload(bytes.Repeat([]byte{'h'}, backlogPayloadLength)), time.Millisecond)
	})
	resume, conn := p.server.FillSendGate(), p.dialServer()
	conn.Send(serviceCustom, nil)
	order := []byte{receiveValue(t, received)}
	_, err := conn.Call(t.Context(), serviceEcho, []byte("short"))
	p.requireNoError(err)
	resume()
	if order = append(order, receiveValue(t, received), receiveValue(t, received)); string(order) != "h12" {
		t.Errorf("the messages arrived in the order %q, expected the deferred one and then the others in their order", order)
	}
}

func TestBacklogReleasesResponsesThatNobodyReads(t *testing.T) {
	for _, isCancelled := range []bool{true, false} {
		p, released := startPair(t), make(chan bool, 1)
		p.server.HandleCalls(serviceCustom, pki.AllRoles, func(context.Context, *transport.Conn, []byte) (transport.Payload, error) {
			return transport.Payload{Parts: [][]byte{make([]byte, backlogPayloadLength)}, Release: func() { released <- true }}, nil
		})
		resume, conn := p.server.FillSendGate(), p.dialServer()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var isInBacklog atomic.Bool
		go func() { _, _ = conn.Call(transport.WithBacklogFlag(ctx, &isInBacklog), serviceCustom) }() // It fails in both cases.
		for deadline := time.Now().Add(testTimeout); !isInBacklog.Load(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the caller has not learnt that its response is in the backlog")
			}
		}
		if backlogBytes := p.server.GetBacklogBytes(); backlogBytes != backlogPayloadLength {
			t.Errorf("the backlog has %d bytes, expected %d", backlogBytes, backlogPayloadLength)
		}
		if isCancelled {
			cancel()
		} else {
			conn.Close()
		}
		receiveValue(t, released)
		if backlogBytes := p.server.GetBacklogBytes(); backlogBytes != 0 {
			t.Errorf("the backlog has %d bytes, expected 0", backlogBytes)
		}
		resume()
		if request := generateBytes(1, backlogPayloadLength); isCancelled {
			response, err := conn.Call(t.Context(), serviceEcho, request)
			if p.requireNoError(err); !bytes.Equal(response, request) {
				t.Errorf("the call after the cancellation got %d other bytes", len(response))
			}
		}
	}
}
