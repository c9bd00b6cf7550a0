package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// BenchmarkColdTransfer reads five seconds' worth of data over a link that has carried nothing, while
// small demand calls measure the added delay. Run it with -benchtime 1x.
func BenchmarkColdTransfer(b *testing.B) {
	for _, shape := range []wan.Shape{
		{RTT: 150 * time.Millisecond, Mbit: 1000}, {RTT: 40 * time.Millisecond, Mbit: 1000},
		{RTT: time.Millisecond, Mbit: 1000}, {RTT: 300 * time.Millisecond, Mbit: 1000},
		{RTT: 150 * time.Millisecond, Mbit: 100}, {RTT: 40 * time.Millisecond, Mbit: 100},
		{RTT: 150 * time.Millisecond, Mbit: 2500}, {RTT: 40 * time.Millisecond, Mbit: 10000},
	} {
		b.Run(fmt.Sprintf("%s/%gMbit", shape.RTT, shape.Mbit), func(b *testing.B) {
			for b.Loop() {
				measureTransfer(b, startCluster(b, 2, 1, shape), shape)
			}
		})
	}
}

func measureTransfer(b *testing.B, c *testCluster, shape wan.Shape) {
	const blockLength = 1 << 20
	node, blockCount := c.nodes[11], int64(5*shape.Mbit*1e6/8/blockLength)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	delays := make(chan []time.Duration)
	go func() {
		var measured []time.Duration
		for startTime := time.Now(); node.readRange(ctx, 2, NewPriority(pb.Class_CLASS_DEMAND), 0, 100) == nil; startTime = time.Now() {
			measured = append(measured, time.Since(startTime)-shape.RTT)
		}
		delays <- measured
	}()
	var group errgroup.Group
	var startedCount atomic.Int64
	startTime := time.Now()
	for range 200 {
		group.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= blockCount {
				err = node.readRange(ctx, 2, NewPriority(pb.Class_CLASS_PREFETCH), 0, blockLength)
			}
			return err
		})
	}
	c.requireNoError(group.Wait())
	elapsed := time.Since(startTime)
	cancel()
	sorted := slices.Sorted(slices.Values(<-delays))
	b.ReportMetric(100*shape.GetTransmissionTime(blockCount*blockLength).Seconds()/(elapsed-shape.RTT).Seconds(), "%-of-link")
	b.ReportMetric(sorted[len(sorted)/2].Seconds()*1e3, "p50-added-ms")
	b.ReportMetric(sorted[len(sorted)*9/10].Seconds()*1e3, "p90-added-ms")
	b.ReportMetric(sorted[len(sorted)-1].Seconds()*1e3, "max-added-ms")
	b.ReportMetric(float64(c.nodes[21].getLinks()[1].rate.Load())*8/1e6, "estimated-Mbit/s")
}

// BenchmarkRecovery reports the time from a fault, or its end, until a message and then a call cross
// a 150 ms link again. Both include their own transit.
func BenchmarkRecovery(b *testing.B) {
	shape := wan.Shape{RTT: 150 * time.Millisecond, Mbit: 1000}
	faults := listGatewayFaults()
	faults["cut-link"] = func(c *testCluster) { c.getLink(1, 2).SetDown(true) }
	faults["heal-partition"] = func(c *testCluster) {
		c.setSiteIsolated(2, true)
		time.Sleep(6 * time.Second)
		c.setSiteIsolated(2, false)
	}
	for name, injectFault := range faults {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c := startCluster(b, 3, 3, shape)
				time.Sleep(2 * time.Second)
				node := c.getRankedNode(1, 2, 2)
				injectFault(c)
				startTime := time.Now()
				c.expectDelivery(node, 2, pb.Class_CLASS_CONTROL, []byte(name))
				b.ReportMetric(time.Since(startTime).Seconds()*1e3, "message-ms")
				c.expectRead(node, 2, 1<<20)
				b.ReportMetric(time.Since(startTime).Seconds()*1e3, "then-1MiB-call-ms")
			}
		})
	}
}
