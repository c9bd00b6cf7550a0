package node

import (
	"context"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
)

const (
	// After each usageBatchLength inodes, a count pauses for usagePauseFactor times as long as those took.
	usageBatchLength = 1024
	usagePauseFactor = 7
)

// requestUsageCount follows each replacement of the replica's rows.
func (replica *shardReplica) requestUsageCount() {
	replica.usage.Reset()
	replica.needsCount.Store(true)
	sendWakeup(replica.node.countRequested)
}

// runUsageCounts counts the rows of one replica at a time, so that only one snapshot keeps old files of the database.
func (node *Node) runUsageCounts(ctx context.Context) {
	for {
		select {
		case <-node.countRequested:
		case <-ctx.Done():
			return
		}
		for shard := range node.replicas {
			replica := node.replicas[shard].Load()
			if replica == nil || !replica.needsCount.Swap(false) {
				continue
			}
			if err := replica.countRows(ctx); err != nil && ctx.Err() == nil {
				replica.logger.Warn("cannot count the files of a replica, so df shows too few", "error", err)
			}
		}
	}
}

// countRows stops the replica's goroutine while it takes a snapshot, so each command is either in that or among the later changes.
// If the rows are replaced meanwhile, needsCount is set again, and the next count discards this one.
func (replica *shardReplica) countRows(ctx context.Context) error {
	stopped := make(chan struct{})
	resumed, resume := context.WithCancel(ctx)
	defer resume()
	replica.Post(func() {
		replica.usage.Reset()
		close(stopped)
		<-resumed.Done()
	})
	select {
	case <-stopped:
	case <-ctx.Done():
		return ctx.Err()
	}
	inodeCount, batchStart := 0, time.Now()
	err := replica.node.host.ScanState(replica.number, resume, state.GetInodePrefix(), state.IsInodeKey, func(inode []byte) bool {
		replica.usage.AddInode(inode)
		if inodeCount++; inodeCount%usageBatchLength != 0 {
			return true
		}
		err := clock.SleepFor(ctx, usagePauseFactor*time.Since(batchStart))
		batchStart = time.Now()
		return err == nil
	})
	if err != nil || ctx.Err() != nil {
		return err
	}
	replica.Post(func() { // No Reload runs beside this.
		if !replica.needsCount.Load() {
			replica.usage.Direct.MarkComplete()
		}
	})
	return nil
}

// sumUsage returns the totals of state.Usage over the node's replicas.
func (node *Node) sumUsage() (fragmentCount, byteCount uint64) {
	for shard := range node.replicas {
		if replica := node.replicas[shard].Load(); replica != nil {
			replicaFragments, replicaBytes := replica.usage.GetCounts()
			fragmentCount, byteCount = fragmentCount+replicaFragments, byteCount+replicaBytes
		}
	}
	return fragmentCount, byteCount
}
