package transport_test

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

func BenchmarkCallLatency(b *testing.B) {
	p := startPair(b)
	conn, request := p.dialServer(), make([]byte, 64)
	var latencies []time.Duration
	for b.Loop() {
		startTime := time.Now()
		_, err := conn.Call(context.Background(), serviceEcho, request)
		p.requireNoError(err)
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2])/1e3, "p50-µs")
}

func BenchmarkHandshake(b *testing.B) {
	p := startPair(b)
	for b.Loop() {
		conn := p.dialServer()
		_, err := conn.Call(b.Context(), serviceEcho)
		p.requireNoError(err)
		conn.Close()
	}
}

// BenchmarkMessageEcho keeps 64 small messages in flight.
func BenchmarkMessageEcho(b *testing.B) {
	p := startPair(b)
	credits := make(chan struct{}, 64)
	p.server.HandleMessages(serviceEcho, pki.AllRoles, func(conn *transport.Conn, payload []byte) { conn.Send(serviceEcho, payload) })
	p.client.HandleMessages(serviceEcho, pki.AllRoles, func(*transport.Conn, []byte) { <-credits })
	conn, payload := p.dialServer(), make([]byte, 64)
	for b.Loop() {
		credits <- struct{}{}
		conn.Send(serviceEcho, payload)
	}
}

// BenchmarkBulkRead keeps four reads of 1 MiB in flight on one connection.
func BenchmarkBulkRead(b *testing.B) {
	p := startPair(b)
	data := make([]byte, 1<<20)
	p.server.HandleCalls(serviceCustom, pki.AllRoles, func(context.Context, *transport.Conn, []byte) (transport.Payload, error) {
		return transport.NewPayload(data), nil
	})
	conn := p.dialServer()
	var group errgroup.Group
	var startedCount atomic.Int64
	b.SetBytes(int64(len(data)))
	b.ResetTimer()
	for range 4 {
		group.Go(func() (err error) {
			for buffer := make([]byte, len(data)); err == nil && startedCount.Add(1) <= int64(b.N); {
				_, err = conn.CallInto(context.Background(), serviceCustom, buffer)
			}
			return err
		})
	}
	p.requireNoError(group.Wait())
}

// BenchmarkIdleMemory reports the heap and stack of one end of a connection that has carried 1 MiB.
func BenchmarkIdleMemory(b *testing.B) {
	const connectionCount = 740
	measureMemory := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	for b.Loop() {
		p, request, before := startPair(b), make([]byte, 1<<20), measureMemory()
		for range connectionCount {
			_, err := p.dialServer().Call(b.Context(), serviceEcho, request)
			p.requireNoError(err)
		}
		b.ReportMetric((measureMemory()-before)/(2*connectionCount)/1024, "KiB/end")
	}
}

// BenchmarkFarmReads keeps 16 reads of 18 KiB in flight on each of 500 connections, which fills the send gate.
func BenchmarkFarmReads(b *testing.B) {
	const connCount, callCount = 500, 16
	p, data := startPair(b), make([]byte, 18<<10)
	p.server.HandleCalls(serviceCustom, pki.AllRoles, func(context.Context, *transport.Conn, []byte) (transport.Payload, error) {
		return transport.NewPayload(data), nil
	})
	conns := make([]*transport.Conn, connCount)
	for index := range conns {
		conns[index] = p.dialServer()
		conns[index].SetMinSilenceTimeout(testTimeout)
	}
	var remainingCount atomic.Int64
	var readers sync.WaitGroup
	remainingCount.Store(int64(b.N))
	b.SetBytes(int64(len(data)))
	b.ResetTimer()
	for index := range connCount * callCount {
		readers.Go(func() {
			for remainingCount.Add(-1) >= 0 {
				response, err := conns[index%connCount].Call(b.Context(), serviceCustom)
				if transport.PutBuffer(response); err != nil {
					b.Error(err)
				}
			}
		})
	}
	readers.Wait()
}
