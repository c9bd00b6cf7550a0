package mountsim

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/coherence/kernelmodel"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

// demandedLeaseDuration is that of package shard.
const demandedLeaseDuration = 40 * time.Millisecond

// owner is the file's owner together with the mount's volume. The scheduler's mutex guards it.
type owner struct {
	*simulation
	// saved lacks the stores that are only in dirty pages.
	saved                content
	dataVersion, ctimeNs uint64
	// hasTurn states that a change or the release of the write lease is in progress. The owner then grants no read lease.
	hasTurn bool
	// demandCount counts the reads that need a lease and are waiting. Writers yield to them, and then until yieldUntil.
	demandCount int
	yieldUntil  time.Time
	// recallCount increases at each recall. A grant that it has overtaken is void.
	recallCount                 int
	hasReadLease, hasWriteLease bool
	// isMapped states that pages have been filled under the write lease, and areFillsStopped that its release permits no more.
	isMapped, areFillsStopped bool
	// isAcquiring and isWriting stand for volume's writeLease.operation.
	isAcquiring, isWriting bool
}

// run calls run on a thread that never stalls, because the leases of a mount whose process stalls are the watchdog's concern.
func (owner *owner) run(run func(*kernelmodel.Thread)) { owner.scheduler.Run(run) }

func (owner *owner) travel(thread *kernelmodel.Thread) {
	thread.Sleep(owner.latency + thread.DrawDuration(owner.latency))
}

func (owner *owner) buildAttributes(hasLease bool) volume.Attributes {
	attributes := volume.Attributes{
		ID: fileID, Mode: syscall.S_IFREG | owner.saved.mode, LinkCount: owner.saved.linkCount, Size: owner.saved.getSize(),
		DataVersion: owner.dataVersion, CtimeNs: int64(owner.ctimeNs),
	}
	if hasLease {
		attributes.Expiry = owner.getExpiry()
	}
	return attributes
}

func (owner *owner) getExpiry() clock.Instant {
	if !owner.hasReadLease {
		return 0
	}
	return owner.GetLeaseTime().Add(lease.Duration)
}

// applyChange changes the file in one step.
func (owner *owner) applyChange(change func(*content)) {
	oldBlocks := slices.Clone(owner.saved.blocks)
	change(&owner.saved)
	owner.history.recordChange(change)
	owner.scheduler.Tracef("the file becomes %v, of %d bytes", owner.saved, owner.saved.getSize())
	if owner.ctimeNs++; !slices.Equal(oldBlocks, owner.saved.blocks) {
		owner.dataVersion++
	}
}

func (owner *owner) takeTurn(thread *kernelmodel.Thread) (finish func()) {
	for thread.WaitUntil(func() bool { return !owner.hasTurn && owner.demandCount == 0 }); time.Now().Before(owner.yieldUntil); {
		thread.Sleep(time.Until(owner.yieldUntil) + thread.DrawDuration(owner.latency))
		thread.WaitUntil(func() bool { return !owner.hasTurn && owner.demandCount == 0 })
	}
	owner.hasTurn = true
	return func() { owner.hasTurn = false }
}

// callMount runs a step of a recall, which must end before the lease does.
func (owner *owner) callMount(thread *kernelmodel.Thread, step func()) {
	start := time.Now()
	thread.State = kernelmodel.StateInterruptible
	owner.scheduler.RunUnlocked(step)
	thread.State = kernelmodel.StateRunnable
	if elapsed := time.Since(start); elapsed > lease.Duration {
		owner.report(slowRecall, "a recall took %v", elapsed)
	}
}

func (owner *owner) recallReadLease(thread *kernelmodel.Thread) {
	owner.travel(thread)
	if owner.hasReadLease {
		owner.callMount(thread, func() {
			if wait := owner.cache.GetRecallWait(fileID); wait != nil {
				wait()
			}
		})
	}
	hadLease := owner.hasReadLease
	owner.hasReadLease = false
	owner.recallCount++
	owner.scheduler.Tracef("the read lease is recalled (held: %t)", hadLease)
	if hadLease {
		owner.callMount(thread, func() { owner.cache.InvalidateFragments([]uint64{fileID}) })
	}
	owner.travel(thread)
}

func (owner *owner) releaseWriteLease(thread *kernelmodel.Thread) {
	if !owner.hasWriteLease {
		return
	}
	owner.travel(thread)
	thread.WaitUntil(func() bool { return !owner.isWriting })
	owner.scheduler.Tracef("the release of the write lease begins")
	if owner.isMapped {
		owner.callMount(thread, func() {
			owner.cache.WriteBackPages(fileID, func() { owner.run(func(*kernelmodel.Thread) { owner.areFillsStopped = true }) })
		})
		thread.WaitUntil(func() bool { return !owner.isWriting })
	}
	owner.hasWriteLease, owner.isMapped, owner.areFillsStopped = false, false, false
	owner.scheduler.Tracef("the write lease is released")
	owner.history.checkSavedContent(owner.saved)
	owner.scheduler.RunUnlocked(func() { owner.cache.PrepareMutation([]uint64{fileID}, nil) })
	owner.travel(thread)
}

// changeRemotely is a change by another mount. If change is nil, it is that mount's read.
func (owner *owner) changeRemotely(thread *kernelmodel.Thread, change func(*content)) {
	defer owner.takeTurn(thread)()
	owner.releaseWriteLease(thread)
	if change != nil {
		owner.recallReadLease(thread)
		owner.applyChange(change)
	}
	owner.history.confirmAll()
}

// mutate is a change that this mount sends to the owner. It keeps its leases.
func (owner *owner) mutate(change func(*content)) (attributes volume.Attributes) {
	owner.cache.PrepareMutation([]uint64{fileID}, nil)
	owner.run(func(thread *kernelmodel.Thread) {
		owner.travel(thread)
		// A release waits for the mount's pages, and those can wait for this mutation.
		thread.WaitUntil(func() bool { return !owner.hasTurn || owner.hasWriteLease })
		owner.applyChange(change)
		attributes = owner.buildAttributes(false)
		owner.travel(thread)
	})
	return attributes
}

func (owner *owner) acquireWriteLease(thread *kernelmodel.Thread) {
	isHeld := func() bool { return owner.hasWriteLease && !owner.areFillsStopped }
	if thread.WaitUntil(func() bool { return !owner.isAcquiring }); isHeld() {
		return
	}
	owner.isAcquiring = true
	defer func() { owner.isAcquiring = false }()
	for !isHeld() {
		owner.travel(thread)
		finishTurn := owner.takeTurn(thread)
		if !owner.hasWriteLease && thread.Random.IntN(4) == 0 { // A handoff can precede the grant.
			owner.recallReadLease(thread)
		}
		owner.travel(thread)
		owner.hasWriteLease, owner.hasReadLease = true, true
		owner.scheduler.Tracef("the write lease is granted")
		finishTurn()
	}
}

// write applies change under the write lease.
func (owner *owner) write(hook volume.WriteHook, change func(*content)) {
	owner.run(func(thread *kernelmodel.Thread) {
		owner.acquireWriteLease(thread)
		owner.isWriting = true
		owner.scheduler.RunUnlocked(hook.PrepareWrite)
		oldSize := owner.saved.getSize()
		if owner.applyChange(change); owner.saved.getSize() > oldSize {
			hook.ObserveSize(owner.saved.getSize())
		}
		owner.isWriting = false
	})
}

// fetchContent returns the file from the volume's cache, or from the owner.
func (owner *owner) fetchContent(needsLease bool) (attributes volume.Attributes, blocks []kernelmodel.Block) {
	owner.run(func(thread *kernelmodel.Thread) {
		if owner.hasReadLease {
			attributes, blocks = owner.buildAttributes(true), slices.Clone(owner.saved.blocks)
			return
		}
		owner.travel(thread)
		if needsLease {
			owner.demandCount++
			thread.WaitUntil(func() bool { return !owner.hasTurn })
			owner.demandCount--
			owner.yieldUntil = time.Now().Add(demandedLeaseDuration)
		}
		isGranted, recallCount := !owner.hasTurn, owner.recallCount
		attributes, blocks = owner.buildAttributes(false), slices.Clone(owner.saved.blocks)
		owner.travel(thread)
		owner.hasReadLease = owner.hasReadLease || isGranted && recallCount == owner.recallCount
		if owner.hasReadLease {
			attributes, blocks = owner.buildAttributes(true), slices.Clone(owner.saved.blocks)
		}
	})
	return attributes, blocks
}

// The following methods implement kernelcache.Leases.

func (owner *owner) GetAttributes(context.Context, uint64) (volume.Attributes, error) {
	attributes, _ := owner.fetchContent(false)
	return attributes, nil
}

func (owner *owner) AcquireReadLease(context.Context, uint64) error {
	owner.fetchContent(true)
	return nil
}

func (owner *owner) PrefetchReadLease(_ context.Context, _ uint64, urgency volume.LeaseUrgency) error {
	owner.fetchContent(urgency == volume.OverrideWithholding)
	return nil
}

func (owner *owner) GetLeaseExpiry(uint64) clock.Instant {
	owner.scheduler.Mutex.Lock()
	defer owner.scheduler.Mutex.Unlock()
	return owner.getExpiry()
}

func (owner *owner) AcquireWriteLease(context.Context, uint64) error {
	owner.run(owner.acquireWriteLease)
	return nil
}

func (owner *owner) RetainWriteLease(uint64) bool {
	owner.scheduler.Mutex.Lock()
	defer owner.scheduler.Mutex.Unlock()
	isHeld := owner.hasWriteLease && !owner.areFillsStopped
	owner.isMapped = owner.isMapped || isHeld
	return isHeld
}

func (owner *owner) HasExclusiveLock(uint64) bool { return owner.workload.hasLock }
