package netyield_test

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/netyield"
)

// With runtime.Gosched, the readers run only after the runtime's monitor has polled, which takes 10 ms for each 128.
func TestReadersRunBeforeTheYieldReturns(t *testing.T) {
	const readerCount, maxYieldCount = 300, 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var readers sync.WaitGroup
	var startedCount, finishedCount atomic.Int64
	var writers []*os.File
	for range readerCount {
		reader, writer, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		writers = append(writers, writer)
		readers.Go(func() {
			defer reader.Close()
			startedCount.Add(1)
			_, _ = reader.Read(make([]byte, 1)) // It ends with io.EOF.
			finishedCount.Add(1)
		})
	}
	for startedCount.Load() < readerCount {
		runtime.Gosched()
	}
	for _, writer := range writers {
		if err := writer.Close(); err != nil {
			t.Fatal(err)
		}
	}
	// A few yields are permitted, because the scheduler does not keep the order of runnable goroutines exactly.
	yieldCount := 0
	for ; finishedCount.Load() < readerCount; yieldCount++ {
		netyield.YieldToNetwork()
	}
	if readers.Wait(); yieldCount > maxYieldCount {
		t.Errorf("%d readers needed %d yields, expected at most %d", readerCount, yieldCount, maxYieldCount)
	}
}
