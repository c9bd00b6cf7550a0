package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Each mount of a farm enters and leaves the registry of each shard. A leader therefore has at most one pb.RegistryBatch
// in its log and not applied, and the changes that arrive meanwhile share the next. See journal/registry-batches.md.

const (
	// registryBatchInterval separates the batches that no application waits for. It divides Raft's heartbeat interval, and the
	// shards of a site use the same wall times, so their batches share log writes and packets.
	registryBatchInterval = 50 * time.Millisecond
	// maxRegistryBatchLength bounds the tasks that one log entry wakes.
	maxRegistryBatchLength = 512
)

type registryBatch struct {
	command   pb.RegistryBatch
	isApplied bool
	applied   task.Signal
}

// registryBatchQueue has the changes of mounts that have not been proposed. Its zero value is empty.
type registryBatchQueue struct {
	waiting []*registryBatch
	// proposerLock is held from the first change until registryBatchInterval after the last.
	proposerLock task.Mutex
	// urgentCount counts the tasks in expediteBatches, each of which notifies becameUrgent.
	urgentCount  int
	becameUrgent task.Signal
}

// commitChange returns when change is applied. The caller must have the lock of its holder in holderLocks.
func (registry *holderRegistry) commitChange(change *pb.ChangeHolderRegistry) {
	if change.Mount == 0 || !registry.IsFormatActive(format.Version5) {
		registry.proposeCommand(&pb.Command{Kind: &pb.Command_ChangeHolderRegistry{ChangeHolderRegistry: change}})
		return
	}
	registry.queueDeferredEnrollments() // One of them may be about the same mount.
	batch := registry.getOpenBatch()
	batch.command.Changes = append(batch.command.Changes, change)
	registry.waitForBatch(batch)
}

// getOpenBatch returns the last batch of the queue, which has room for a change. The caller must fill it before it waits.
func (registry *holderRegistry) getOpenBatch() *registryBatch {
	queue := &registry.batches
	if count := len(queue.waiting); count == 0 || len(queue.waiting[count-1].command.Changes) == maxRegistryBatchLength {
		queue.waiting = append(queue.waiting, new(registryBatch))
	}
	if queue.proposerLock.TryGo(registry.scheduler, registry.proposeBatches); queue.urgentCount > 0 {
		queue.becameUrgent.Notify()
	}
	return queue.waiting[len(queue.waiting)-1]
}

func (registry *holderRegistry) waitForBatch(batch *registryBatch) {
	if !batch.isApplied {
		registry.scheduler.Wait(&batch.applied, task.Never)
	}
}

// expediteBatches suspends registryBatchInterval until finish is called.
func (registry *holderRegistry) expediteBatches() (finish func()) {
	queue := &registry.batches
	queue.urgentCount++
	queue.becameUrgent.Notify()
	return func() { queue.urgentCount-- }
}

func (registry *holderRegistry) proposeBatches() {
	for queue := &registry.batches; len(queue.waiting) > 0; {
		batch := queue.waiting[0]
		queue.waiting[0], queue.waiting = nil, queue.waiting[1:]
		registry.proposeCommand(&pb.Command{Kind: &pb.Command_RegistryBatch{RegistryBatch: &batch.command}})
		batch.isApplied = true
		batch.applied.Notify()
		tickTime := clock.GetSiteTickTime(registry.env.GetWallTime(), registry.config.Site)
		deadline := registry.env.Now().Add(registryBatchInterval - tickTime%registryBatchInterval)
		for registry.env.Now() < deadline && !queue.isDue() {
			registry.scheduler.Wait(&queue.becameUrgent, deadline)
		}
	}
}

// isDue reports whether a batch is full, or a task may be waiting for one that must not be delayed.
func (queue *registryBatchQueue) isDue() bool {
	return len(queue.waiting) > 1 || len(queue.waiting) == 1 && queue.urgentCount > 0
}
