package watchdog

import (
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	// maxSlotCount bounds the open files of a mount. Only the slots that were used take memory.
	maxSlotCount = 1 << 24
	// raiseTimeout is how long Disarm waits for a watchdog that is between two notifications.
	raiseTimeout      = time.Second
	raisePollInterval = 50 * time.Microsecond
)

// claimPhase is the progress of the watchdog on a claimed slot.
type claimPhase int64

const (
	phaseDropping claimPhase = iota + 1
	phaseRaising
	phaseRaised
	phaseCount
)

// makeClaim returns the state of a slot whose deadline the watchdog has acted on.
func makeClaim(deadline clock.Instant, phase claimPhase) int64 {
	return -(int64(deadline)*int64(phaseCount) + int64(phase))
}

// getPhase returns 0 unless state is a claim.
func getPhase(state int64) claimPhase { return claimPhase(max(-state, 0)) % phaseCount }

type sharedSlot struct {
	// state is 0 if the slot is free, a deadline if it is positive, and otherwise from makeClaim.
	state  atomic.Int64
	nodeID atomic.Uint64
	// paddingOffset is at most the offset of each page that may be padded with zeros.
	paddingOffset atomic.Uint64
	// mayHaveStores states that a page can be dirty.
	mayHaveStores atomic.Bool
}

// sharedMemory is mapped by both processes.
type sharedMemory struct {
	// sizeMarker is the size that a file gets once its pages are dropped.
	sizeMarker uint64
	// mountProcess is the ID of the mount process. The watchdog may have another parent at its start already.
	mountProcess int
	// isDeviceClosed states that the mount process lives, but has no descriptor of the device.
	isDeviceClosed atomic.Bool
	// isStandby is that of Supervisor.SetStandby.
	isStandby atomic.Bool
	// exitCommand has the arguments from Supervisor.SetExitCommand, separated by NUL, in its first exitCommandLength bytes.
	exitCommand       [maxExitCommandLength]byte
	exitCommandLength atomic.Uint32
	// usedCount is the length of the prefix of slots that were ever allocated.
	usedCount atomic.Uint32
	slots     [maxSlotCount]sharedSlot
}

func mapSharedMemory(file *os.File) (*sharedMemory, error) {
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(sharedMemory{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	_ = unix.Madvise(mapping, unix.MADV_DONTDUMP) // A failure only makes a core dump larger.
	return (*sharedMemory)(unsafe.Pointer(&mapping[0])), nil
}

// Slot is the entry of one file in a Table. The zero value is disarmed. It is not safe for concurrent use.
type Slot struct{ shared *sharedSlot }

// Table has the deadlines of the open files. It is safe for concurrent use, and a nil Table watches nothing.
type Table struct {
	file   *os.File
	memory *sharedMemory
	// killWatchdog ends a watchdog that has stalled with a claim.
	killWatchdog func()
	mutex        sync.Mutex
	freeSlots    []*sharedSlot
}

// newTable returns a Table whose memory stays mapped for the life of the process.
func newTable(sizeMarker uint64, killWatchdog func()) (*Table, error) {
	descriptor, err := unix.MemfdCreate("roamfs-watchdog", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	table := &Table{file: os.NewFile(uintptr(descriptor), "watchdog table"), killWatchdog: killWatchdog}
	if err = table.file.Truncate(int64(unsafe.Sizeof(sharedMemory{}))); err == nil {
		table.memory, err = mapSharedMemory(table.file)
	}
	if err != nil {
		_ = table.file.Close() // It has no content.
		return nil, err
	}
	table.memory.sizeMarker, table.memory.mountProcess = sizeMarker, os.Getpid()
	return table, nil
}

// Arm has the watchdog drop the pages of nodeID and raise its size, unless slot is armed again or disarmed in
// time for expiry. It returns false if the watchdog has already begun that, or if the table is full.
func (table *Table) Arm(slot *Slot, nodeID uint64, expiry clock.Instant) bool {
	if table == nil {
		return true
	}
	if slot.shared == nil {
		if slot.shared = table.allocateSlot(); slot.shared == nil {
			return false
		}
		slot.shared.nodeID.Store(nodeID)
		slot.shared.paddingOffset.Store(math.MaxInt64)
		slot.shared.mayHaveStores.Store(false)
	}
	state := slot.shared.state.Load()
	return state >= 0 && slot.shared.state.CompareAndSwap(state, int64(expiry.Add(-claimMargin)))
}

func (table *Table) allocateSlot() (allocated *sharedSlot) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if last := len(table.freeSlots) - 1; last >= 0 {
		allocated, table.freeSlots = table.freeSlots[last], table.freeSlots[:last]
	} else if table.memory.usedCount.Load() < maxSlotCount {
		allocated = &table.memory.slots[table.memory.usedCount.Add(1)-1]
	}
	return allocated
}

// Disarm frees slot, and reports whether the watchdog may have raised the size of its file.
func (table *Table) Disarm(slot *Slot) (isRaised bool) {
	shared := slot.shared
	if shared == nil {
		return false
	}
	for isFreed := false; !isFreed; {
		state := shared.state.Load()
		if getPhase(state) == phaseRaising {
			state = table.waitForRaise(shared)
		}
		isRaised, isFreed = getPhase(state) >= phaseRaising, shared.state.CompareAndSwap(state, 0)
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	slot.shared, table.freeSlots = nil, append(table.freeSlots, shared)
	return isRaised
}

// waitForRaise returns the state of slot once the watchdog has raised its size, or has been killed.
func (table *Table) waitForRaise(slot *sharedSlot) (state int64) {
	for deadline := time.Now().Add(raiseTimeout); time.Now().Before(deadline); time.Sleep(raisePollInterval) {
		if state = slot.state.Load(); getPhase(state) != phaseRaising {
			return state
		}
	}
	if state = slot.state.Load(); getPhase(state) == phaseRaising {
		table.killWatchdog()
	}
	return state
}

// IsRaised reports whether the watchdog may have raised the size of the file of slot.
func (slot *Slot) IsRaised() bool {
	return slot.shared != nil && getPhase(slot.shared.state.Load()) >= phaseRaising
}

// IsClaimed reports whether the watchdog has begun to revoke the file of slot. If not, it will cancel the reply to each request
// for that file which is in progress and has called fusedev.Request.AllowCancellation.
func (slot *Slot) IsClaimed() bool { return slot.shared != nil && slot.shared.state.Load() < 0 }

// RecordPadding has the watchdog raise the size only after it has dropped the pages from fileSize on, of which one may
// be padded with zeros. It returns false if the watchdog has claimed slot, and may therefore not wait for them.
func (slot *Slot) RecordPadding(fileSize uint64) bool {
	if slot.shared == nil {
		return true
	}
	if fileSize < slot.shared.paddingOffset.Load() {
		slot.shared.paddingOffset.Store(fileSize)
	}
	return slot.shared.state.Load() >= 0
}

// RecordStores has the watchdog answer write-backs while it drops the pages of the file of slot.
func (slot *Slot) RecordStores() {
	if slot.shared != nil {
		slot.shared.mayHaveStores.Store(true)
	}
}
