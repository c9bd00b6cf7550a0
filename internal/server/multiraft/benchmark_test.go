package multiraft

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkCommit runs three hosts with 16 groups on one disk. Each client commits incompressible
// values under new keys, one at a time, and a few groups get most of them.
func BenchmarkCommit(b *testing.B) {
	const groupCount = 16
	for _, size := range []int{200, 64 << 10} {
		for _, clientCount := range []int{1, 16, 128} {
			b.Run(fmt.Sprintf("size=%d/clients=%d", size, clientCount), func(b *testing.B) {
				site := startSite(b, 3, groupCount)
				site.commitRows(0, 1, size)
				var startedCount, failureCount atomic.Int64
				var clients sync.WaitGroup
				latencies := make([]time.Duration, b.N)
				b.ResetTimer()
				for client := range clientCount {
					clients.Go(func() {
						source := rand.NewChaCha8([32]byte{byte(client)})
						groups, value := rand.NewZipf(rand.New(source), 1.1, 1, groupCount-1), make([]byte, size)
						_, _ = source.Read(value)
						for index := startedCount.Add(1) - 1; index < int64(b.N); index = startedCount.Add(1) - 1 {
							command, start := append(buildCommand(source.Uint64(), 0), value...), time.Now()
							for group := uint32(groups.Uint64()); !site.tryCommit(group, command); time.Sleep(time.Millisecond) {
								failureCount.Add(1)
							}
							latencies[index] = time.Since(start)
						}
					})
				}
				clients.Wait()
				b.StopTimer()
				slices.Sort(latencies)
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
				b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
				b.ReportMetric(float64(failureCount.Load()), "retries")
			})
		}
	}
}
