package mountsim

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence/kernelmodel"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	// loadDuration is the time during which threads begin operations.
	loadDuration = 2 * time.Second
	// maxCallDuration is the limit of the history check.
	maxCallDuration = 10 * time.Second
	// drainDuration outlasts each timer and each wait of the cache.
	drainDuration = 3 * time.Minute
)

var fileID = fragment.NewID(1, 0, 1, false)

// violationKind is a broken promise.
type violationKind string

const (
	lostData       violationKind = "lost data"
	staleRead      violationKind = "stale read"
	mappedZeros    violationKind = "zeros in a mapping"
	splicedZeros   violationKind = "zeros from splice"
	earlyEnd       violationKind = "early end of file"
	wrongSize      violationKind = "wrong size"
	visibleMarker  violationKind = "visible marker"
	wrongPosition  violationKind = "wrong position"
	wrongLinkCount violationKind = "wrong link count"
	missedLink     violationKind = "missed link"
	failedFault    violationKind = "failed page fault"
	failedCall     violationKind = "failed call"
	slowCall       violationKind = "slow call"
	slowRecall     violationKind = "slow recall"
)

type violation struct {
	kind    violationKind
	message string
}

// workload describes the users of the file.
type workload struct {
	// threads has, for each thread, the operations from which it draws.
	threads [][]operation
	// handles are open during the whole run.
	handles []kernelcache.HandleKind
	// hasLock states that this mount has an exclusive file lock, so that other mounts only read.
	hasLock bool
	// isUntraceable states that the threads are outside the mount's PID namespace, so that their requests have thread 0.
	isUntraceable bool
	// pageLimit, unless it is 0, is the argument of kernelcache.Cache.SetPageLimit.
	pageLimit uint64
	// knownKinds are the known issues that the workload has on any machine.
	knownKinds []violationKind
}

// simulation is one run. The scheduler's mutex guards it.
type simulation struct {
	workload  workload
	scheduler *kernelmodel.Scheduler
	inode     *kernelmodel.Inode
	cache     *kernelcache.Cache
	owner     *owner
	history   history
	startTime time.Time
	// latency is the lowest one-way delay to the owner.
	latency            time.Duration
	applicationThreads []procfs.Thread
	blockCount         kernelmodel.Block
	timerCount         atomic.Int64
	callCount          int
	violations         []violation
}

func (sim *simulation) report(kind violationKind, format string, arguments ...any) {
	message := fmt.Sprintf("%s at %v: %s", kind, time.Since(sim.startTime), fmt.Sprintf(format, arguments...))
	sim.scheduler.Tracef("VIOLATION %s", message)
	sim.violations = append(sim.violations, violation{kind, message})
}

// newBlock returns content that the file has never had.
func (sim *simulation) newBlock() kernelmodel.Block {
	sim.blockCount++
	return sim.blockCount
}

// runSimulation runs load once. The seed determines the calls, the delays and the stalls. Go's scheduler orders the goroutines
// of the cache that become runnable at the same instant, so a repetition can differ.
func runSimulation(t *testing.T, load workload, stalls kernelmodel.StallPolicy, seed uint64) (sim *simulation) {
	synctest.Test(t, func(*testing.T) {
		random := rand.New(rand.NewPCG(seed, 0))
		sim = &simulation{workload: load, scheduler: kernelmodel.NewScheduler(seed, stalls), startTime: time.Now()}
		if *isTracing {
			sim.scheduler.Trace = func(format string, arguments ...any) {
				fmt.Printf("%v: %s\n", time.Since(sim.startTime), fmt.Sprintf(format, arguments...))
			}
		}
		sim.latency = []time.Duration{100 * time.Microsecond, 2 * time.Millisecond, 20 * time.Millisecond}[random.IntN(3)]
		threads := sim.openFile(minBlockCount + random.IntN(8))
		var group sync.WaitGroup
		for index, operations := range load.threads {
			maxPause := []time.Duration{2 * time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond}[random.IntN(3)]
			group.Go(func() { sim.runThread(threads[index], operations, maxPause) })
		}
		group.Wait()
		sim.scheduler.Run(sim.readRemotely) // This checks that all stores are saved.
		for _, kind := range load.handles {
			sim.cache.Release(fileID, kind)
		}
		time.Sleep(drainDuration)
	})
	runtime.GC()
	return sim
}

// openFile returns a thread for each element of workload.threads.
func (sim *simulation) openFile(blockCount int) (threads []*kernelmodel.Thread) {
	kernelcache.ReplaceSystem(sim)
	sim.owner = &owner{simulation: sim, saved: content{mode: 0o644, linkCount: 1}, dataVersion: 1, hasReadLease: true}
	for range blockCount {
		sim.owner.saved.blocks = append(sim.owner.saved.blocks, sim.newBlock())
	}
	first := sim.owner.saved
	first.blocks = slices.Clone(first.blocks)
	sim.history = history{versions: []content{first}, report: sim.report}
	for range sim.workload.threads {
		thread := sim.scheduler.NewThread()
		thread.IsHidden = sim.workload.isUntraceable
		threads, sim.applicationThreads = append(threads, thread), append(sim.applicationThreads, procfs.Thread(thread.GetVisibleID()))
	}
	mount := mount{sim.owner}
	sim.cache = kernelcache.New(mount, slog.Default())
	if sim.cache.SetBackend(mount); sim.workload.pageLimit != 0 {
		sim.cache.SetPageLimit(sim.workload.pageLimit)
	}
	attributes, grant := sim.owner.buildAttributes(true), sim.cache.BeginGrant()
	attributes.Expiry = 0
	grant.AddInode(fragment.RootID, &attributes)
	sim.inode = kernelmodel.NewInode(sim.scheduler, server{mount}, convertAttributes(&attributes, 0))
	for _, kind := range sim.workload.handles {
		attributes, kind.Opener = sim.owner.buildAttributes(true), sim.applicationThreads[0]
		grant.Open(&attributes, kind)
	}
	if sim.workload.hasLock {
		sim.cache.RefreshSizeForLock(background, fileID)
	}
	return threads
}

func (sim *simulation) runThread(thread *kernelmodel.Thread, operations []operation, maxPause time.Duration) {
	sim.scheduler.Run(func(*kernelmodel.Thread) {
		defer func() { thread.State = kernelmodel.StateInterruptible }()
		for time.Since(sim.startTime) < loadDuration {
			// A thread that never sleeps gives the mount no sign that its call has ended.
			if thread.Random.IntN(2) == 0 {
				thread.Compute(thread.DrawDuration(maxPause))
			} else {
				thread.Sleep(thread.DrawDuration(maxPause))
			}
			start := time.Now()
			operations[thread.Random.IntN(len(operations))](sim, thread)
			if sim.callCount++; time.Since(start) > maxCallDuration {
				sim.report(slowCall, "a call of thread %d took %v", thread.ID, time.Since(start))
			}
		}
	})
}
