package fusedev

import (
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// Most of a small request's time is the wake-up of the caller's processor, which goes idle while the caller waits. So a thread that
// sends requests in quick succession gets a colocation: a thread of the mount on its processor, to which the readers pass its
// requests. That thread replies under SCHED_IDLE, the only policy beside which the kernel wakes a task without moving it to an idle
// processor. The two then alternate on one processor, with no interrupt. See journal/colocated-replies.md.
//
// A colocation changes where a handler runs, and nothing else. Any other task can keep its thread from that processor, so no request
// may depend on it: a supervisor, which has neither restriction, ends each colocation that makes no progress. It serves the request
// that was not taken, and gives the thread its policy and all processors back.

func tune(name string, value int) int {
	if n, err := strconv.Atoi(os.Getenv("T_" + name)); err == nil {
		return n
	}
	return value
}

var (
	// A thread gets a colocation after a run of requests that are less than maxRunGap apart.
	maxRunGap    = time.Duration(tune("GAP", 500)) * time.Microsecond
	minRunLength = tune("RUN", 4)
	// A colocation ends after colocationTimeout without a new request, or if a request is not taken within claimTimeout.
	colocationTimeout  = time.Duration(tune("END", 1000)) * time.Microsecond
	claimTimeout       = time.Duration(tune("CLAIM", 200)) * time.Microsecond
	maxColocationCount = tune("MAX", 16)
	colocatedReadSize  = uint32(tune("READ", 128<<10))
	selfMode           = tune("SELF", 0)
	napTime            = tune("NAP", 100)
	colocatesPages     = tune("PAGES", 1) != 0
)

const (
	// A colocation that serves fewer than minUsefulCount requests doubles the run that its caller needs next, up to maxBackoffCount times.
	minUsefulCount  = 8
	maxBackoffCount = 10
	// supervisionInterval is the period of the supervisor.
	supervisionInterval = 200 * time.Microsecond
	// A reader needs up to postDuration to pass a request on, once its caller sleeps.
	postDuration = 4 * time.Microsecond
	// A thread that has yielded soloYieldCount times without a request has the processor to itself, so its caller may have moved.
	soloYieldCount = 32
	// Threads whose IDs are equal modulo callerSlotCount share a callerSlot.
	callerSlotCount = 256
)

// closedMailbox is in the mailbox of each colocation that has ended.
var closedMailbox = new(worker)

// colocation is one thread of the mount that serves one caller.
type colocation struct {
	caller    procfs.Thread
	own       *worker
	processor int
	// penalty counts the requests whose gain the colocation has lost.
	penalty atomic.Int64
	// mailbox is nil, a worker whose request is not taken yet, or closedMailbox. postedAt is the server's time of the latest request.
	mailbox  atomic.Pointer[worker]
	postedAt atomic.Int64
	// takenCount counts the requests that the thread has taken.
	takenCount atomic.Int64
	// thread is 0 until the goroutine has locked it.
	thread atomic.Int32
	// isRestricting is true while the thread may restrict its policy or its processors. It is set before the thread checks that the
	// mailbox is open. So once it is false after the closing, the thread has SCHED_NORMAL and sets no affinity again.
	isRestricting atomic.Bool
	// released is closed after the supervisor's last change of thread.
	released chan struct{}
}

// callerSlot is the recent requests of one thread.
type callerSlot struct {
	mutex                   sync.Mutex
	thread                  uint32
	receivedAt              time.Duration
	runLength, backoffCount int
	// current is nil unless thread has a colocation.
	current *colocation
}

// colocationTable has the colocations of one server.
type colocationTable struct {
	// limit is 0 if no thread can be colocated.
	limit     int
	startTime time.Time
	// processors are those that the threads of the process may use.
	processors unix.CPUSet
	callers    [callerSlotCount]callerSlot

	// mutex guards all and hasSupervisor. count is the length of all.
	mutex         sync.Mutex
	all           []*colocation
	hasSupervisor bool
	count         atomic.Int32
}

// enableColocations leaves one processor to the readers.
func (server *server) enableColocations() {
	table := &server.colocations
	if server.mayPoll && canLeaveIdlePolicy() && unix.SchedGetaffinity(0, &table.processors) == nil {
		table.limit, table.startTime = min(runtime.GOMAXPROCS(0)/2, maxColocationCount), time.Now()
	}
}

// isColocatable reports whether the caller of request is likely to wait for its reply, and the handler to need only the mount's memory.
func isColocatable(request *Request) bool {
	switch request.Opcode {
	case OpLookup, OpGetattr, OpReadlink, OpOpen, OpFlush, OpGetxattr, OpListxattr, OpIoctl, OpOpendir, OpReaddir, OpReaddirplus, OpStatfs:
		return request.Pid != 0
	case OpRead:
		input, _ := ParseInput[fuse.ReadIn](request)
		return request.Pid != 0 && input.Size <= colocatedReadSize && input.Flags&unix.O_DIRECT == 0 && (colocatesPages || !isPageRead(request))
	}
	return false
}

// postRequest reports whether the colocation of the caller has got posted, which its reader must then no longer use.
func (server *server) postRequest(posted *worker) bool {
	table, request := &server.colocations, &posted.request
	if table.limit == 0 || !isColocatable(request) {
		return false
	}
	slot, now := &table.callers[request.Pid%callerSlotCount], time.Since(table.startTime)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.current != nil {
		return slot.thread == request.Pid && slot.current.postWorker(posted, now)
	}
	if slot.thread != request.Pid {
		slot.thread, slot.runLength, slot.backoffCount = request.Pid, 0, 0
	} else if now-slot.receivedAt > maxRunGap {
		slot.runLength = 0
	}
	if slot.runLength, slot.receivedAt = slot.runLength+1, now; slot.runLength >= minRunLength<<slot.backoffCount {
		slot.runLength, slot.current = 0, server.startColocation(procfs.Thread(request.Pid), now)
	}
	return false
}

// postWorker fails until the thread is on the caller's processor, and while it has not taken the previous request.
func (colocation *colocation) postWorker(posted *worker, now time.Duration) bool {
	if colocation.thread.Load() == 0 || colocation.mailbox.Load() != nil {
		return false
	}
	colocation.postedAt.Store(int64(now))
	return colocation.mailbox.CompareAndSwap(nil, posted)
}

// startColocation returns nil at the limit.
func (server *server) startColocation(caller procfs.Thread, now time.Duration) *colocation {
	table := &server.colocations
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.all) >= table.limit {
		return nil
	}
	started := &colocation{caller: caller, processor: -1, released: make(chan struct{})}
	started.postedAt.Store(int64(now))
	table.all = append(table.all, started)
	table.count.Add(1)
	server.goroutines.Go(func() { started.serveCaller(server) })
	if !table.hasSupervisor {
		table.hasSupervisor = true
		server.goroutines.Go(server.superviseColocations)
	}
	return started
}

// serveCaller returns once the supervisor has ended the colocation.
func (colocation *colocation) serveCaller(server *server) {
	runtime.LockOSThread() // The runtime creates no thread from a locked one, so none inherits the restrictions.
	defer runtime.UnlockOSThread()
	defer func() {
		if colocation.own != nil {
			colocation.own.closeWorker()
		}
		<-colocation.released
	}()
	colocation.followCaller(&server.colocations.processors)
	for posted := colocation.takeWorker(server); posted != nil; posted = colocation.takeWorker(server) {
		colocation.takenCount.Add(1)
		posted.servePostedRequest(colocation)
	}
}

// beginRestriction returns false if the colocation has ended. Otherwise the caller must reset isRestricting.
func (colocation *colocation) beginRestriction() bool {
	colocation.isRestricting.Store(true)
	if colocation.mailbox.Load() == closedMailbox {
		colocation.isRestricting.Store(false)
		return false
	}
	return true
}

// followCaller moves the thread to the processor on which the caller has run last. Its read of /proc can wait for a lock that
// the caller holds until a reply. The supervisor then serves that request.
func (colocation *colocation) followCaller(allowed *unix.CPUSet) {
	processor, err := colocation.caller.ReadProcessor()
	if err != nil || processor == colocation.processor || !allowed.IsSet(processor) || !colocation.beginRestriction() {
		return
	}
	colocation.processor = processor
	colocation.penalty.Add(minUsefulCount)
	stats[4].Add(1)
	defer colocation.isRestricting.Store(false)
	colocation.thread.Store(int32(unix.Gettid()))
	var only unix.CPUSet
	only.Set(processor)
	_ = unix.SchedSetaffinity(0, &only) // The requests are then served from another processor.
}

// takeWorker returns the next request, or nil once the colocation has ended.
func (colocation *colocation) takeWorker(server *server) *worker {
	for start, waitCount := time.Now(), 0; ; {
		switch posted := colocation.mailbox.Load(); {
		case posted == closedMailbox || colocation.thread.Load() == 0:
			return nil
		case posted != nil:
			if colocation.mailbox.CompareAndSwap(posted, nil) {
				return posted
			}
		case selfMode > 0 && colocation.readRequest(server):
		case waitCount == 0 && time.Since(start) < postDuration:
		case colocation.beginRestriction():
			device := -1
			if selfMode > 0 {
				device = server.device.descriptor
			}
			isReady := yieldAsIdleThread(&colocation.mailbox, &unix.PollFd{Fd: int32(device), Events: unix.POLLIN}, soloYieldCount<<min(4*waitCount, 8))
			colocation.isRestricting.Store(false)
			if isReady {
				continue
			}
			if waitCount++; waitCount == 1 {
				colocation.followCaller(&server.colocations.processors)
			}
		}
	}
}

// readRequest reports whether the device had a request.
func (colocation *colocation) readRequest(server *server) bool {
	if colocation.own == nil {
		colocation.own = server.acquireWorker()
	}
	received := colocation.own
	if !received.tryRead() {
		return false
	}
	colocation.own = nil
	if server.postRequest(received) {
		return true
	}
	if request := &received.request; isColocatable(request) || request.Opcode == OpRelease || request.Opcode == OpReleasedir {
		stats[3].Add(1)
		received.servePostedRequest(nil)
	} else {
		server.goroutines.Go(func() { received.servePostedRequest(nil) })
	}
	return true
}

// writeReply is writev(2). It returns only once the caller sleeps again or the colocation has ended. So a reply that is
// nearly late is written at once and in the ordinary way, because its revocation must follow it.
func (colocation *colocation) writeReply(request *Request, iovecs []unix.Iovec) syscall.Errno {
	mayBeLate := request.onLate != nil && !request.deadline.IsZero() && time.Until(request.deadline) < 2*colocationTimeout
	if mayBeLate || !colocation.beginRestriction() {
		return writeVector(request.descriptor, iovecs)
	}
	defer colocation.isRestricting.Store(false)
	return writeAsIdleThread(request.descriptor, iovecs)
}

// superviseColocations returns when there is none.
func (server *server) superviseColocations() {
	table := &server.colocations
	for {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(supervisionInterval))), nil) // The runtime's timers would take a millisecond.
		table.mutex.Lock()
		all := slices.Clone(table.all)
		if table.hasSupervisor = len(all) > 0; !table.hasSupervisor {
			table.mutex.Unlock()
			return
		}
		table.mutex.Unlock()
		for _, current := range all {
			if server.closeIfInactive(current) && current.liftRestrictions(&table.processors) {
				table.removeColocation(current)
			}
		}
	}
}

// closeIfInactive reports whether the mailbox of checked is closed. It has another goroutine serve the request that was in it.
func (server *server) closeIfInactive(checked *colocation) bool {
	posted, timeout := checked.mailbox.Load(), colocationTimeout
	if posted == closedMailbox {
		return true
	} else if posted != nil {
		timeout = claimTimeout
	}
	if time.Since(server.colocations.startTime)-time.Duration(checked.postedAt.Load()) < timeout && checked.penalty.Load() < checked.takenCount.Load()+4*minUsefulCount {
		return false
	}
	if posted = checked.mailbox.Swap(closedMailbox); posted != nil {
		stats[2].Add(1)
		checked.penalty.Add(2 * minUsefulCount)
		server.goroutines.Go(func() { posted.servePostedRequest(nil) })
	}
	return true
}

// liftRestrictions follows the closing of the mailbox. It returns false if it must be repeated, because the thread may undo it.
func (colocation *colocation) liftRestrictions(processors *unix.CPUSet) bool {
	isFinal := !colocation.isRestricting.Load()
	if thread := int(colocation.thread.Load()); thread != 0 { // The goroutine keeps it until released is closed.
		_ = unix.SchedSetaffinity(thread, processors) // It fails only if the process has lost all of them, and the kernel has then chosen others.
		_ = setPolicy(thread, unix.SCHED_NORMAL)
	}
	return isFinal
}

var stats [5]atomic.Int64

func init() {
	if tune("STATS", 0) != 0 {
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				if n := stats[0].Swap(0); n > 0 {
					println(time.Now().UnixMilli()%100000, "sessions", n, "taken", stats[1].Swap(0), "unclaimed", stats[2].Swap(0), "other", stats[3].Swap(0), "moves", stats[4].Swap(0))
				}
			}
		}()
	}
}

func (table *colocationTable) removeColocation(removed *colocation) {
	stats[0].Add(1)
	stats[1].Add(removed.takenCount.Load())
	close(removed.released)
	slot := &table.callers[removed.caller%callerSlotCount]
	slot.mutex.Lock()
	if slot.current = nil; removed.takenCount.Load() < removed.penalty.Load() {
		slot.backoffCount = min(slot.backoffCount+1, maxBackoffCount)
	} else {
		slot.backoffCount /= 2
	}
	slot.mutex.Unlock()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.all = slices.DeleteFunc(table.all, func(other *colocation) bool { return other == removed })
	table.count.Add(-1)
}
