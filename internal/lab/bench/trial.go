package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
)

// TrialCommand is the subcommand of "bench" that calls RunTrial. RunRegression calls that of earlier programs too, so
// its flags and its output can only gain fields.
const TrialCommand = "trial"

// minWarmDuration keeps one garbage collection or preemption from deciding the ratio of a fast measurement.
const minWarmDuration = 300 * time.Millisecond

// TrialOptions selects one execution of a regression case on a running simulation.
type TrialOptions struct {
	// Case is an element of ListRegressionCases.
	Case string
	// Program runs the simulation in Directory, whose topology is that of NewRegressionTopology.
	Program   operator.Program
	Directory string
	// Seed selects the content, and names the directory that the trial uses.
	Seed uint64
	// Scale multiplies the number of files or calls, or the size of a single file.
	Scale float64
}

// Measurement is one timed step of a trial.
type Measurement struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// SlowestCallSeconds is the longest operation, such as the save of one file or the run of one program.
	SlowestCallSeconds float64 `json:"slowest_call_s"`
	// Counts is empty if the simulation has no metrics.
	Counts Counts `json:"counts,omitempty"`
}

// trial is a running case. Its measure calls do not overlap.
type trial struct {
	TrialOptions
	ctx        context.Context
	simulation *sim.Simulation
	status     *sim.Status
	// root is the trial's directory.
	root string
	// owner and remote have the two stores of the site that creates the files, and of the other site.
	owner, remote [2]fileStore
	measurements  []Measurement

	mutex       sync.Mutex
	slowestCall time.Duration
}

// NewRegressionTopology returns the topology that a trial needs.
func NewRegressionTopology(rtt time.Duration) *sim.Topology {
	topology := sim.NewTopology(2)
	topology.SetMountCount(2)
	topology.SetRTT(rtt)
	topology.HasMetrics = true
	return topology
}

// GetTrialDirectory returns a child of the root, because no prefetching leads from one of those to another.
func GetTrialDirectory(caseName string, seed uint64) string {
	return fmt.Sprintf("%s-%s-%d", path.Dir(caseName), path.Base(caseName), seed)
}

// RunTrial executes one case, and verifies what it has read and written.
func RunTrial(ctx context.Context, options TrialOptions) (_ []Measurement, err error) {
	if !slices.Contains(ListRegressionCases(), options.Case) {
		return nil, fmt.Errorf("unknown case %q, expected one of %q", options.Case, ListRegressionCases())
	}
	if err := checkScale(options.Scale); err != nil {
		return nil, err
	}
	t := &trial{TrialOptions: options, ctx: ctx, root: GetTrialDirectory(options.Case, options.Seed)}
	if t.simulation, err = sim.Open(options.Directory); err != nil {
		return nil, err
	}
	if t.status, err = t.simulation.GetStatus(); err != nil {
		return nil, err
	}
	if sites := t.status.Sites; len(sites) < 2 || len(sites[0].Mounts) < 2 || len(sites[1].Mounts) < 2 {
		return nil, fmt.Errorf("the simulation in %q needs two sites with two mounts each", options.Directory)
	}
	defer func() { err = errors.Join(err, t.closeClients()) }()
	if err := t.openStores(); err != nil {
		return nil, err
	}
	if err := t.owner[0].MkdirAll(ctx, t.root, 0o755); err != nil {
		return nil, err
	}
	index := slices.IndexFunc(regressionCases, func(c regressionCase) bool { return c.name == path.Base(options.Case) })
	err = regressionCases[index].run(t)
	return t.measurements, err
}

func (t *trial) openStores() error {
	for siteIndex, stores := range [][]fileStore{t.owner[:], t.remote[:]} {
		for index := range stores {
			mount := t.status.Sites[siteIndex].Mounts[index]
			if path.Dir(t.Case) == mountInterface {
				stores[index] = mountStore{mountReader(mount.Path), t.Program}
				continue
			}
			dialed, err := client.Dial(client.Config{ClusterFile: mount.ClusterPath, CertificateFile: mount.CertificatePath}, client.Options{})
			if err != nil {
				return err
			}
			stores[index] = clientStore{dialed}
			if _, err := dialed.Stat(t.ctx, "."); err != nil { // This keeps the handshakes out of the measurements.
				return err
			}
		}
	}
	return nil
}

func (t *trial) closeClients() (err error) {
	for _, store := range slices.Concat(t.owner[:], t.remote[:]) {
		if dialed, isClient := store.(clientStore); isClient {
			err = errors.Join(err, dialed.Close(t.ctx))
		}
	}
	return err
}

// getMountPath returns the path of a name in the trial's directory, in a case that runs only on mounts.
func (t *trial) getMountPath(store fileStore, name string) string {
	return store.(mountStore).getPath(path.Join(t.root, name))
}

func (t *trial) scaleCount(count int) int { return max(1, int(float64(count)*t.Scale)) }

// measure records the time and the counts of run, which passes its operations to timeCall.
func (t *trial) measure(name string, run func() error) error { return t.measureMean(name, 0, run) }

// measureMean repeats run until minDuration has passed, and records the mean time and counts.
func (t *trial) measureMean(name string, minDuration time.Duration, run func() error) error {
	before, err := readCounts(t.ctx, t.status)
	if err != nil {
		return err
	}
	t.slowestCall = 0
	start, runCount := time.Now(), 0.0
	for ; runCount == 0 || time.Since(start) < minDuration; runCount++ {
		if err := run(); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	measurement := Measurement{Name: name, Seconds: time.Since(start).Seconds() / runCount, SlowestCallSeconds: t.slowestCall.Seconds()}
	after, err := readCounts(t.ctx, t.status)
	measurement.Counts = after.computeMeanIncrease(before, runCount)
	t.measurements = append(t.measurements, measurement)
	return err
}

func (t *trial) timeCall(call func() error) error {
	start := time.Now()
	err := call()
	duration := time.Since(start)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.slowestCall = max(t.slowestCall, duration)
	return err
}

// measureCall measures a single operation.
func (t *trial) measureCall(name string, call func() error) error {
	return t.measure(name, func() error { return t.timeCall(call) })
}

// measureRepeated measures callCount operations, one after another.
func (t *trial) measureRepeated(name string, callCount int, call func(index int) error) error {
	return t.measure(name, func() error { return t.repeatCall(callCount, call) })
}

// measureWarm is measureRepeated for operations that take as long when they are all repeated.
func (t *trial) measureWarm(name string, callCount int, call func(index int) error) error {
	return t.measureMean(name, minWarmDuration, func() error { return t.repeatCall(callCount, call) })
}

func (t *trial) repeatCall(callCount int, call func(index int) error) (err error) {
	for index := 0; index < callCount && err == nil; index++ {
		err = t.timeCall(func() error { return call(index) })
	}
	return err
}

// runCalls passes each file to call, on threadCount threads.
func (t *trial) runCalls(threadCount int, files []shotbench.File, call func(shotbench.File) error) error {
	_, err := runThreads(t.ctx, threadCount, files, func(file shotbench.File, _ []byte) (int64, error) {
		return 0, t.timeCall(func() error { return call(file) })
	})
	return err
}

func (t *trial) buildTree(layout treeLayout) tree {
	return SuiteOptions{Scale: t.Scale}.scaleLayout(layout).buildTree(t.Seed, rand.New(rand.NewPCG(t.Seed, 0)))
}

// makeDirectories creates the directories of the scaled layout at root, and returns its files.
func (t *trial) makeDirectories(root string, layout treeLayout) ([]shotbench.File, error) {
	built := t.buildTree(layout)
	for _, leaf := range built {
		if err := t.owner[0].MkdirAll(t.ctx, path.Dir(leaf[0].GetPath(root)), 0o755); err != nil {
			return nil, err
		}
	}
	return built.listFiles(), nil
}

// writeTree creates the scaled layout at root, through the owner's first store. Each directory has one writer, because
// parallel creates in one directory stall 10fae959, which could then be compared in no case.
func (t *trial) writeTree(root string, layout treeLayout) ([]shotbench.File, error) {
	files, err := t.makeDirectories(root, layout)
	if err != nil {
		return nil, err
	}
	_, err = runThreads(t.ctx, treeWriterCount, t.buildTree(layout), func(leaf []shotbench.File, _ []byte) (_ int64, err error) {
		for index := 0; index < len(leaf) && err == nil; index++ {
			err = t.owner[0].WriteFile(t.ctx, leaf[index].GetPath(root), leaf[index].BuildContent(), 0o644)
		}
		return 0, err
	})
	return files, err
}

func (t *trial) verifyFile(store fileStore, root string, file shotbench.File) error {
	content, err := store.ReadFile(t.ctx, file.GetPath(root))
	if err != nil {
		return err
	}
	return file.VerifyContent(content)
}

func (t *trial) verifyTree(store fileStore, root string, files []shotbench.File) error {
	return t.runCalls(readerCount, files, func(file shotbench.File) error { return t.verifyFile(store, root, file) })
}

// useFile calls use between the open and the close of the file at path.
func (t *trial) useFile(store fileStore, path string, flags int, use func(storedFile) error) error {
	file, err := store.openFile(t.ctx, path, flags)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func writeContent(writer io.Writer, content []byte) error {
	_, err := writer.Write(content)
	return err
}
