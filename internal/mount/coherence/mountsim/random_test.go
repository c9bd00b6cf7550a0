package mountsim

import (
	"flag"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence/kernelmodel"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "the first seed of each workload")
	seedCount   = flag.Uint64("seeds", 20, "the number of seeds of each workload and machine")
	stopPattern = flag.String("stop-at-violation", "", "end a workload at its first violation that matches this regular expression")
	isTracing   = flag.Bool("trace", false, "print each step of the kernel and of the owner")
)

func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)  // Goroutines that become runnable at one instant then run in a fixed order, unless the runtime preempts one.
	debug.SetGCPercent(-1) // runSimulation collects between two runs, because a collection preempts goroutines.
	debug.SetMemoryLimit(1 << 30)
	os.Exit(m.Run())
}

var (
	readOnly  = kernelcache.HandleKind{}
	writeOnly = kernelcache.HandleKind{IsWritable: true}
	readWrite = kernelcache.HandleKind{IsWritable: true, MayStore: true}
	appending = kernelcache.HandleKind{IsWritable: true, IsAppending: true, MayStore: true}
)

type sim = simulation

var (
	attributeReads = []operation{(*sim).stat, (*sim).seekToEnd, (*sim).walkPath}
	remoteChanges  = []operation{(*sim).appendRemotely, (*sim).appendRemotely, (*sim).changeModeRemotely}
	openingThreads = [][]operation{{(*sim).openAndMap}, {(*sim).stat, (*sim).walkPath}, {(*sim).stat, (*sim).walkPath}, {(*sim).appendRemotely}}
)

var workloads = map[string]workload{
	"readers": {
		handles: []kernelcache.HandleKind{readOnly},
		threads: [][]operation{{(*sim).splice}, {(*sim).load}, attributeReads, append([]operation{(*sim).truncateRemotely}, remoteChanges...)},
	},
	"stores": {
		handles: []kernelcache.HandleKind{readWrite},
		threads: [][]operation{{(*sim).store, (*sim).load}, attributeReads, append([]operation{(*sim).readRemotely}, remoteChanges...)},
	},
	"appends": {
		handles: []kernelcache.HandleKind{appending},
		threads: [][]operation{
			{(*sim).append, (*sim).append, (*sim).changeMode}, {(*sim).splice, (*sim).load, (*sim).store}, {(*sim).stat, (*sim).seekToEnd}, {(*sim).appendRemotely},
		},
	},
	"truncations": {
		handles: []kernelcache.HandleKind{readOnly, writeOnly},
		threads: [][]operation{
			{(*sim).truncate, (*sim).allocate, (*sim).overwrite}, {(*sim).splice, (*sim).load}, {(*sim).stat, (*sim).seekToEnd}, {(*sim).appendRemotely},
		},
	},
	"links": {
		handles: []kernelcache.HandleKind{readOnly, writeOnly},
		threads: [][]operation{{(*sim).linkAndUnlink}, {(*sim).overwrite}, {(*sim).load}, attributeReads, remoteChanges},
	},
	"mixed": {
		handles: []kernelcache.HandleKind{appending, readOnly},
		threads: [][]operation{
			{(*sim).append, (*sim).overwrite, (*sim).allocate, (*sim).changeMode}, {(*sim).append, (*sim).linkAndUnlink, (*sim).allocate},
			{(*sim).store, (*sim).load}, {(*sim).splice}, attributeReads, append([]operation{(*sim).readRemotely}, remoteChanges...),
		},
	},
	"local": {
		handles: []kernelcache.HandleKind{appending, readOnly},
		threads: [][]operation{
			{(*sim).append, (*sim).truncate, (*sim).allocate, (*sim).changeMode}, {(*sim).append, (*sim).linkAndUnlink, (*sim).truncate},
			{(*sim).load}, {(*sim).splice}, attributeReads,
		},
	},
	"allocations": {
		handles: []kernelcache.HandleKind{readWrite},
		threads: [][]operation{{(*sim).allocate}, {(*sim).store}, {(*sim).stat, (*sim).walkPath}, {(*sim).readRemotely}},
	},
	"modes": {
		handles: []kernelcache.HandleKind{readWrite},
		threads: [][]operation{{(*sim).changeMode}, {(*sim).store, (*sim).load}, {(*sim).stat}, {(*sim).appendRemotely}},
	},
	"opens":          {threads: openingThreads},
	"opens-extended": {threads: [][]operation{{(*sim).openAndExtend}, {(*sim).stat, (*sim).walkPath}, {(*sim).stat, (*sim).walkPath}}},
	"creations":      {threads: [][]operation{{(*sim).openAndMap}, {(*sim).createExisting}, {(*sim).appendRemotely}}, knownKinds: []violationKind{earlyEnd}}, // That is a SIGBUS (336).
	"extensions": {
		handles: []kernelcache.HandleKind{readWrite},
		threads: [][]operation{{(*sim).extend}, {(*sim).store}, {(*sim).stat, (*sim).walkPath}, {(*sim).readRemotely}},
	},
	"locked": {
		handles: []kernelcache.HandleKind{appending}, hasLock: true,
		threads: [][]operation{
			{(*sim).append, appendAfter((*sim).store), appendAfter((*sim).allocate), appendAfter((*sim).changeMode), appendAfter((*sim).linkAndUnlink)},
			{(*sim).pollRemotely},
		},
	},
}

// These variants evict pages at most fills.
func init() {
	for _, name := range []string{"readers", "stores", "truncations"} {
		load := workloads[name]
		load.pageLimit = kernelmodel.PageSize
		workloads["evicted-"+name] = load
	}
}

// machine is a policy of stalls, and the known issues that those cause.
type machine struct {
	stalls     kernelmodel.StallPolicy
	knownKinds []violationKind
}

var (
	// failureKinds are the known issues 314 and 336, which return no wrong answer.
	failureKinds = []violationKind{failedCall, failedFault}
	// wakeupKinds adds the part of 310 and 313 that a stall after a sleep causes, and stallKinds the rest.
	wakeupKinds = append([]violationKind{wrongPosition, visibleMarker}, failureKinds...)
	stallKinds  = append([]violationKind{splicedZeros, wrongSize, wrongLinkCount}, wakeupKinds...)
)

var machines = map[string]machine{
	"idle":      {knownKinds: failureKinds},
	"busy":      {kernelmodel.StallPolicy{WakeupProbability: 0.01, MaxDuration: 100 * time.Millisecond}, append([]violationKind{wrongPosition}, failureKinds...)},
	"preempted": {kernelmodel.StallPolicy{WakeupProbability: 0.01, StepProbability: 0.05, MaxDuration: 300 * time.Millisecond}, stallKinds},
	"starved":   {kernelmodel.StallPolicy{WakeupProbability: 0.1, MaxDuration: 400 * time.Millisecond}, wakeupKinds},
	"paused":    {kernelmodel.StallPolicy{WakeupProbability: 0.005, StepProbability: 0.005, MaxDuration: time.Second}, stallKinds},
}

func TestRandomRuns(t *testing.T) {
	for _, workloadName := range slices.Sorted(maps.Keys(workloads)) {
		for _, machineName := range slices.Sorted(maps.Keys(machines)) {
			t.Run(workloadName+"/"+machineName, func(t *testing.T) { checkSeeds(t, workloads[workloadName], machines[machineName]) })
		}
	}
}

func checkSeeds(t *testing.T, load workload, machine machine) {
	callCount, knownCounts := 0, map[violationKind]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		sim := runSimulation(t, load, machine.stalls, seed)
		callCount += sim.callCount
		for _, found := range sim.violations {
			if !slices.Contains(machine.knownKinds, found.kind) && !slices.Contains(load.knownKinds, found.kind) {
				t.Errorf("seed %d: %s", seed, found.message)
				if *stopPattern != "" && regexp.MustCompile(*stopPattern).MatchString(found.message) {
					return
				}
				break
			}
			knownCounts[found.kind]++
		}
	}
	t.Logf("%d calls, with these known violations: %v", callCount, knownCounts)
}

// The model would be worthless if it missed what a real kernel shows. A fix of one of these issues must remove its case.
func TestKnownIssuesAreReproduced(t *testing.T) {
	for name, issue := range map[string]struct {
		load    workload
		machine string
		kind    violationKind
	}{
		"313 marker": {workloads["stores"], "preempted", visibleMarker},
		"313 zeros":  {workload{threads: workloads["readers"].threads, handles: workloads["readers"].handles, isUntraceable: true}, "preempted", splicedZeros},
		"332":        {workload{threads: openingThreads, isUntraceable: true}, "preempted", lostData},
		"336":        {workloads["appends"], "preempted", failedFault},
	} {
		t.Run(name, func(t *testing.T) { findViolation(t, issue.load, machines[issue.machine], issue.kind) })
	}
}

// In these seeds, a recall waits for a stalled truncation, and that for a READ which lacks the write lease.
func TestBlockedRecallLetsNoPageBecomeDirty(t *testing.T) {
	for _, seed := range []uint64{396, 568, 606, 854} {
		for _, found := range runSimulation(t, workloads["extensions"], machines["paused"].stalls, seed).violations {
			if found.kind == lostData {
				t.Errorf("seed %d: %s", seed, found.message)
			}
		}
	}
}

// findViolation fails unless some seed has a violation of kind.
func findViolation(t *testing.T, load workload, machine machine, kind violationKind) {
	const maxSeed = 5000
	for seed := range uint64(maxSeed) {
		for _, found := range runSimulation(t, load, machine.stalls, seed).violations {
			if found.kind == kind {
				t.Logf("seed %d: %s", seed, found.message)
				return
			}
		}
	}
	t.Errorf("no seed below %d has the violation %q", maxSeed, kind)
}
