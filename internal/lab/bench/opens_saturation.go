package bench

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

const (
	// lanProbeRate is the number of TCP connects per second, and lanProbeTimeout the limit of each.
	lanProbeRate    = 10
	lanProbeTimeout = time.Second
)

// startClosedLoop starts Options.Concurrency readers that open files back to back until stop is closed. The
// returned function waits for them, and adds their samples to the open classes of stage.
func (r *opensRun) startClosedLoop(ctx context.Context, stop <-chan struct{}, stage *OpensStage) (wait func()) {
	var readers sync.WaitGroup
	records := make([]*pacedLoad, len(r.trees))
	closedLoop := &OpensStage{Seconds: stage.Seconds, Classes: map[string]*LatencyRecord{}}
	for range r.Options.Concurrency {
		sources := make([]func() loadOperation, len(r.trees))
		for index, tree := range r.trees {
			if sources[index] = r.newReadSource(tree, tree.readFile); records[index] == nil {
				records[index] = &pacedLoad{record: closedLoop.getClass("open_" + tree.name).addSample}
			}
		}
		readers.Go(func() {
			for {
				select {
				case <-stop:
					return
				default:
					index, startTime := r.drawTreeIndex(), time.Now()
					records[index].addSample(startTime, sources[index]()(ctx))
				}
			}
		})
	}
	return func() {
		readers.Wait()
		stage.addStage(closedLoop)
	}
}

// drawTreeIndex selects a tree with the probability of its readShare.
func (r *opensRun) drawTreeIndex() (index int) {
	for share := rand.Float64(); index < len(r.trees)-1 && share >= r.trees[index].readShare; index++ {
		share -= r.trees[index].readShare
	}
	return index
}

// probeLAN takes one round trip to a random node. A node that does not answer gives no sample.
func (r *opensRun) probeLAN(ctx context.Context) error {
	dialer := net.Dialer{Timeout: lanProbeTimeout}
	conn, err := dialer.DialContext(ctx, "tcp", r.NodeAddresses[rand.IntN(len(r.NodeAddresses))])
	if err != nil {
		return errSkipped
	}
	return conn.Close()
}
