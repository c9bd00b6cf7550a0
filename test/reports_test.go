package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/history/check"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// The mounts of a scenario. Those that a scenario kills or cuts off are used by no other.
const (
	mountA             = "vancouver-1"
	mountB             = "tokyo-1"
	lockHolderMount    = "vancouver-2"
	orphanWriterMount  = "vancouver-3"
	storageOutageMount = "london-1"
	evictedMount       = "montreal-1"
	unmountedMount     = "montreal-2"
)

// The conditions under which each scenario runs.
const (
	atRest          = "at rest"
	duringMigration = "during migration"
	// acrossPartition cuts off the site of mountB when the scenarios call startFault.
	acrossPartition = "across partition"
	partitionLength = 6 * time.Second
)

// scenario reproduces a bug that was reported in another file system.
type scenario struct {
	name string
	run  func(*scenarioRun) error
	// homeSite owns the scenario's directory, except during migration. If it is "", the scenario
	// moves the directory itself, from vancouver.
	homeSite string
}

// scenarioWaves run one after another, and the scenarios of a wave run concurrently.
var scenarioWaves = [][]scenario{{
	{"cached size hides an append", checkAppendIsVisible, "vancouver"},
	{"cached name leads to a deleted file", checkRecreatedFileIsVisible, "vancouver"},
	{"invalidation deadlock", checkInvalidationsDoNotBlock, "vancouver"},
	{"lookup races with unlink", checkLookupDoesNotRestoreName, "vancouver"},
	{"appends overwrite each other", checkAppendsAppearOnce, "vancouver"},
	{"mapped writer gets SIGBUS", checkMappedWrites, "vancouver"},
	{"lookup finds both names of a rename", checkRenameHasOneName, "vancouver"},
	{"crossed directory moves detach a loop", checkCrossedMoves, "vancouver"},
	{"calls on an unlinked file fail", checkUnlinkedFileCalls, "vancouver"},
	{"unlink hangs a writer", checkWriterSurvivesUnlink, "vancouver"},
	{"close hides a storage outage", checkCloseReportsOutage, "london"},
	{"shared lock outlives its mount", checkLocksEndWithMount, "vancouver"},
	{"evicted mount hangs", checkEvictedMountRefuses, "vancouver"},
	{"cleanup removes the live copy", checkMoveBackKeepsFile, ""},
}, {
	{"retried rename deletes the file", checkRenameIsAppliedOnce, ""},
}}

// wave is the state that concurrent scenarios share.
type wave struct {
	cluster   *harness.Cluster
	condition string
	// prepared counts the scenarios that have not yet called startFault.
	prepared sync.WaitGroup
	// started is closed once the partition has begun, and healed once it has ended. Under the other
	// conditions, both are closed when all scenarios are prepared.
	started, healed chan struct{}
	// durableFiles maps paths to the content that they must have after a restart.
	durableFiles *sync.Map
}

// scenarioRun is one scenario under one condition. Its methods are safe for concurrent use.
type scenarioRun struct {
	*wave
	ctx          context.Context
	directory    string
	markPrepared func()
}

func buildReportsTopology() *sim.Topology {
	topology := sim.NewTopology(4)
	topology.Sites[0].MountCount, topology.Sites[3].MountCount = new(uint32(3)), new(uint32(2))
	topology.SetRTT(2 * time.Millisecond) // Short links allow thousands of exchanges between two sites.
	return topology
}

func TestReportedBugsAreAbsent(t *testing.T) {
	topology := buildReportsTopology()
	cluster := harness.StartCluster(t, topology)
	var durableFiles sync.Map
	for _, condition := range []string{atRest, duringMigration, acrossPartition} {
		cluster.ResetHangTimeout()
		t.Run(condition, func(t *testing.T) {
			for _, scenarios := range scenarioWaves {
				w := &wave{cluster: cluster, condition: condition, started: make(chan struct{}), healed: make(chan struct{}), durableFiles: &durableFiles}
				w.runScenarios(t, scenarios)
			}
		})
	}
	requireOrphansAreFreed(t, cluster)
	cluster.RunSimCommand("down")
	cluster.StartProcesses(topology)
	for path, content := range durableFiles.Range {
		harness.RequireNoError(t, harness.CheckContent(path.(string), content.([]byte)))
	}
	cluster.RequireCleanAudit(mountA)
}

// requireOrphansAreFreed waits until the cluster stores only the fragments that have a name.
func requireOrphansAreFreed(t *testing.T, cluster *harness.Cluster) {
	location, err := harness.Program.LocateSubtree(t.Context(), cluster.GetPath(mountA))
	harness.RequireNoError(t, err)
	var namedCount int64
	for _, count := range location.FragmentsBySite {
		namedCount += count
	}
	harness.WaitUntil(t, "unlinked files are freed", func() error {
		audit, err := harness.Program.AuditCluster(t.Context(), cluster.GetPath(mountA))
		if err == nil && audit.Fragments != namedCount {
			err = fmt.Errorf("fsck counts %d fragments, of which %d have a name", audit.Fragments, namedCount)
		}
		return err
	})
}

func (w *wave) runScenarios(t *testing.T, scenarios []scenario) {
	var finished sync.WaitGroup
	w.prepared.Add(len(scenarios))
	for _, s := range scenarios {
		markPrepared := sync.OnceFunc(w.prepared.Done)
		finished.Go(func() {
			defer markPrepared()
			t.Run(s.name, func(t *testing.T) {
				r := &scenarioRun{wave: w, ctx: t.Context(), directory: s.name + " " + w.condition, markPrepared: markPrepared}
				harness.RequireNoError(t, r.runScenario(s))
			})
		})
	}
	w.prepared.Wait()
	var err error
	if w.condition == acrossPartition {
		err = w.changeLinks("tokyo", []string{"vancouver", "london", "montreal"}, sim.LinkChange{IsDown: new(true)})
		close(w.started)
		time.Sleep(partitionLength)
		// The link to montreal stays down, because a scenario may have cut that site off.
		err = errors.Join(err, w.changeLinks("tokyo", []string{"vancouver", "london"}, sim.LinkChange{IsDown: new(false)}))
	} else {
		close(w.started)
	}
	close(w.healed)
	finished.Wait()
	harness.RequireNoError(t, errors.Join(err, w.cluster.HealNetwork()))
	harness.RequireNoError(t, retryRefusals(func() error { _, err := os.ReadDir(w.cluster.GetPath(evictedMount)); return err }))
}

// changeLinks applies change to the link from each of sources to site.
func (w *wave) changeLinks(site string, sources []string, change sim.LinkChange) (err error) {
	for _, source := range sources {
		change.A, change.B = source, site
		err = errors.Join(err, w.cluster.ChangeLink(change))
	}
	return err
}

func (r *scenarioRun) runScenario(s scenario) error {
	directory := r.getPath(mountA)
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	if s.homeSite != "" && r.condition != duringMigration {
		if _, err := harness.Program.RunCommand(r.ctx, "hold", directory, "--at", s.homeSite); err != nil {
			return err
		}
		return errors.Join(r.moveDirectory(r.ctx, s.homeSite), s.run(r))
	}
	if r.condition != duringMigration {
		return s.run(r)
	}
	sites := []string{"tokyo", "vancouver"}
	if s.homeSite == "london" {
		sites[1] = s.homeSite
	}
	// A move may be delayed or cancelled, for example by a lock or by the scenario's own faults.
	return runDuring(func() error { return s.run(r) }, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_ = r.moveDirectory(ctx, sites[0])
		slices.Reverse(sites)
		time.Sleep(100 * time.Millisecond)
		return nil
	})
}

func (r *scenarioRun) moveDirectory(ctx context.Context, site string) error {
	_, err := harness.Program.RunCommand(ctx, "move", r.getPath(mountA), "--to", site, "--wait")
	return err
}

func (r *scenarioRun) getPath(mountID string, elements ...string) string {
	return r.cluster.GetPath(mountID, r.directory, filepath.Join(elements...))
}

// startFault ends the scenario's preparation, and returns once the condition's partition has begun.
func (r *scenarioRun) startFault() {
	r.markPrepared()
	<-r.started
}

// repeatRounds calls runRound at least minimumCount times, and until a second after the heal.
func (r *scenarioRun) repeatRounds(minimumCount int, runRound func(round int) error) error {
	var endTime time.Time
	for round := 0; round < minimumCount || endTime.IsZero() || time.Now().Before(endTime); round++ {
		if err := runRound(round); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
		select {
		case <-r.healed:
			if endTime.IsZero() {
				endTime = time.Now().Add(time.Second)
			}
		default:
		}
	}
	return nil
}

// callAtB makes a call through mountB. Across a partition, it repeats the call while it is refused.
func (r *scenarioRun) callAtB(call func() error) error {
	if r.condition == acrossPartition {
		return retryRefusals(call)
	}
	return call()
}

func (r *scenarioRun) checkContentAtB(name string, expected []byte) error {
	return r.callAtB(func() error { return harness.CheckContent(r.getPath(mountB, name), expected) })
}

// retryRefusals repeats call while it fails with EHOSTUNREACH within the refusal limit.
func retryRefusals(call func() error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		startTime := time.Now()
		err := call()
		if !errors.Is(err, syscall.EHOSTUNREACH) || time.Now().After(deadline) {
			return err
		}
		if duration := time.Since(startTime); duration > check.RefusalLimit {
			return fmt.Errorf("the refusal took %s: %w", duration, err)
		}
	}
}

// limitDuration makes call. If it takes longer than the refusal limit, that is the only error.
func limitDuration(call func() error) error {
	startTime := time.Now()
	err := call()
	if duration := time.Since(startTime); duration > check.RefusalLimit {
		return fmt.Errorf("a call took %s and returned %v", duration, err) //nolint:errorlint // The caller must not accept this error as a refusal.
	}
	return err
}

// runDuring repeats each of steps on its own goroutine until main returns or the step fails.
func runDuring(main func() error, steps ...func(context.Context) error) error {
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	for _, step := range steps {
		group.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = step(ctx)
				time.Sleep(2 * time.Millisecond)
			}
			return err
		})
	}
	err := main()
	cancel()
	return errors.Join(err, group.Wait())
}

// runConcurrently makes all calls at once, and returns all their errors.
func runConcurrently(calls ...func() error) error {
	errs := make([]error, len(calls))
	var finished sync.WaitGroup
	for index, call := range calls {
		finished.Go(func() { errs[index] = call() })
	}
	finished.Wait()
	return errors.Join(errs...)
}

// runInOrder makes the calls until one fails.
func runInOrder(calls ...func() error) error {
	for _, call := range calls {
		if err := call(); err != nil {
			return err
		}
	}
	return nil
}
