package watchdog

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

const (
	// claimMargin is how long before the end of its lease the watchdog acts on a file.
	claimMargin = 300 * time.Millisecond
	// scanInterval is the longest time between two scans of the table.
	scanInterval = 200 * time.Millisecond
	// MinLeaseTime is the least time from Table.Arm to its expiry for which the watchdog is punctual.
	MinLeaseTime = claimMargin + scanInterval
	// settleDuration is the time that a thread gets from taking a page or the cached attributes to reading the size.
	settleDuration = 100 * time.Millisecond
	// exitPollInterval is the period of the wait for the last thread of the mount process.
	exitPollInterval = 10 * time.Millisecond
)

// RunIfRequested runs the watchdog and exits, if Start has started this process. A program that calls Start must call it first.
func RunIfRequested() {
	if len(os.Args) < 2 || os.Args[1] != startArgument {
		return
	}
	memory, err := mapSharedMemory(os.NewFile(tableDescriptor, "watchdog table"))
	relay, relayErr := fusedev.InheritRelay(firstRelayDescriptor)
	if err = cmp.Or(err, relayErr); err != nil {
		fmt.Fprintf(os.Stderr, "%s is only for the process that \"roamfs mount\" starts: %v\n", startArgument, err)
		os.Exit(1)
	}
	runWatchdog(memory, fusedev.InheritDevice(deviceDescriptor), relay)
	runExitCommand(memory)
	os.Exit(0)
}

func runWatchdog(memory *sharedMemory, device *fusedev.Device, relay *fusedev.Relay) {
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, stopSignal)
	signal.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGPIPE) // A service manager signals both processes.
	fmt.Print(readyLine)
	watcher := &watcher{memory: memory, dropper: newDropper(device, relay.IsWritingBack), relay: relay}
	for !watcher.isStopping.Load() {
		nextDeadline := watcher.claimSlots(clock.Now())
		select {
		case <-stop:
			watcher.isStopping.Store(true)
		case <-time.After(clock.GetTimerDuration(min(nextDeadline.Sub(clock.Now()), scanInterval))):
		}
	}
	if memory.isStandby.Load() {
		os.Exit(0)
	}
	// Each request must end: a READ keeps its pages locked, and a dirty page is written back before it is dropped.
	go device.FailRequests()
	watcher.relayMutex.Lock()
	relay.CloseClones()
	watcher.relayMutex.Unlock()
	device.ResendRequests()
	watcher.claimSlots(math.MaxInt64)
	watcher.revocations.Wait()
	// A thread that waits for a request would keep the connection from ending with this process.
	for !memory.isDeviceClosed.Load() && os.Getppid() == memory.mountProcess {
		time.Sleep(exitPollInterval)
	}
}

type watcher struct {
	memory *sharedMemory
	*dropper
	revocations sync.WaitGroup
	isStopping  atomic.Bool
	relay       requestRelay
	// relayMutex is held during RelayRequests.
	relayMutex sync.Mutex
}

// requestRelay is the part of *fusedev.Relay that the watchdog uses for a file.
type requestRelay interface {
	RelayRequests(isNeeded func() bool)
	CancelReplies(nodeID uint64)
	FindPageRead(nodeID, offset uint64) (end uint64)
}

// claimSlots starts to revoke the files whose deadline is not after now, and returns the earliest other deadline.
func (watcher *watcher) claimSlots(now clock.Instant) (nextDeadline clock.Instant) {
	nextDeadline = math.MaxInt64
	for index := range watcher.memory.usedCount.Load() {
		slot := &watcher.memory.slots[index]
		switch deadline := clock.Instant(slot.state.Load()); {
		case deadline <= 0:
		case deadline > now:
			nextDeadline = min(nextDeadline, deadline)
		case slot.state.CompareAndSwap(int64(deadline), makeClaim(deadline, phaseDropping)):
			watcher.revocations.Go(func() { watcher.revokeFile(slot, deadline) })
		}
	}
	return nextDeadline
}

// relayRequests lets the kernel drop dirty pages, and shows the READ requests, while isBlocked returns true.
func (watcher *watcher) relayRequests(isBlocked func() bool) {
	watcher.relayMutex.Lock()
	defer watcher.relayMutex.Unlock()
	watcher.relay.RelayRequests(func() bool { return isBlocked() && !watcher.isStopping.Load() })
}

// dropPadding returns once no page from offset on has bytes. The first may be locked by a READ instead, since each reply that could
// still fill it is cancelled. A thread that waits for a later READ can hold a padded page, so that drop must end.
func (watcher *watcher) dropPadding(slot *sharedSlot, nodeID, offset uint64) {
	dropped := make(chan struct{})
	watcher.revocations.Go(func() {
		defer close(dropped)
		watcher.dropPages(nodeID, offset)
	})
	var isFinished atomic.Bool
	defer isFinished.Store(true)
	startRelay := sync.OnceFunc(func() {
		go watcher.relayRequests(func() bool { return !isFinished.Load() && slot.state.Load() < 0 })
	})
	for ; ; startRelay() {
		select {
		case <-dropped:
			return
		case <-time.After(blockedTimeout):
		}
		if watcher.isStopping.Load() { // The requests are about to fail.
			continue
		}
		if end := watcher.relay.FindPageRead(nodeID, offset); end != 0 {
			watcher.dropPages(nodeID, end)
			return
		}
	}
}

// revokeFile raises the size only once the padded pages are dropped, whose zeros would become data. The caller of a
// GETATTR may read the size after its reply: either that is cancelled, or the caller has had settleDuration since.
func (watcher *watcher) revokeFile(slot *sharedSlot, deadline clock.Instant) {
	nodeID, marker := slot.nodeID.Load(), watcher.memory.sizeMarker
	watcher.relay.CancelReplies(nodeID)
	var isDropped atomic.Bool
	watcher.revocations.Go(func() {
		defer isDropped.Store(true)
		watcher.dropPages(nodeID, 0)
	})
	if slot.mayHaveStores.Load() {
		go watcher.relayRequests(func() bool { return !isDropped.Load() && slot.state.Load() < 0 })
	}
	watcher.dropPadding(slot, nodeID, slot.paddingOffset.Load())
	time.Sleep(settleDuration)
	if slot.state.CompareAndSwap(makeClaim(deadline, phaseDropping), makeClaim(deadline, phaseRaising)) {
		// These fail only if the kernel no longer has the inode.
		_ = watcher.kernel.InvalidateAttributes(nodeID)
		_ = watcher.kernel.RaiseSize(nodeID, marker)
		slot.state.CompareAndSwap(makeClaim(deadline, phaseRaising), makeClaim(deadline, phaseRaised))
	}
}
