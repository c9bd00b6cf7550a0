package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync"
	"syscall"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

const (
	// minFarmProcessCount lets a quarter of the processes vanish in two ways.
	minFarmProcessCount  = 8
	maxClientsPerProcess = 25
	// settlingDelay precedes each stage. idleDelay also lets the clients store their working sets, and the nodes their rows.
	settlingDelay = 3 * time.Second
	idleDelay     = 7 * time.Second
	// farmFaultDelay is the time from the start of a stage to its fault.
	farmFaultDelay  = time.Second
	farmThreadCount = 64

	maxIdleCores      = 1.0
	maxFailoverStall  = time.Second
	maxRestartTime    = 5 * time.Second
	maxVanishingStall = 4 * time.Second
)

// FarmOptions are the flags of "bench farm".
type FarmOptions struct {
	ClientCount, MountCount, DirectoryCount int
	NodeCount, ShardCount                   uint32
	// ReadRate and SaveRate are per second, for all clients together.
	ReadRate, SaveRate float64
	StageDuration      time.Duration
	Stages             []string
	Seed               uint64
}

// FarmReport is the result of RunFarm.
type FarmReport struct {
	Verdicts
	Stages []FarmStage `json:"stages"`
}

// FarmStage has the calls of the clients that stay.
type FarmStage struct {
	Name  string      `json:"name"`
	Reads LoadSummary `json:"reads"`
	Saves LoadSummary `json:"saves"`
	// PeakCoreCount is what the whole machine used in the busiest second. If that is all cores, the times are those of the machine.
	PeakCoreCount float64 `json:"peak_cores"`
}

func (s FarmStage) getLongestCall() time.Duration {
	return time.Duration(max(s.Reads.MaxMillis, s.Saves.MaxMillis)) * time.Millisecond
}

func (s FarmStage) sumOutcomes() Outcomes {
	outcomes := s.Reads.Outcomes
	outcomes.addOutcomes(s.Saves.Outcomes)
	return outcomes
}

// PrintTable writes the report as text.
func (r *FarmReport) PrintTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STAGE\tREADS\tP99 MS\tMAX MS\tSAVES\tP99 MS\tMAX MS\tREFUSED\tPEAK CORES")
	for _, stage := range r.Stages {
		fmt.Fprintf(table, "%s\t%d\t%.0f\t%.0f\t%d\t%.0f\t%.0f\t%d\t%.0f\n", stage.Name, stage.Reads.Succeeded, stage.Reads.P99Millis, stage.Reads.MaxMillis,
			stage.Saves.Succeeded, stage.Saves.P99Millis, stage.Saves.MaxMillis, stage.sumOutcomes().Refused, stage.PeakCoreCount)
	}
	fmt.Fprintln(table)
	return errors.Join(table.Flush(), r.Verdicts.PrintTable(output))
}

type farmRun struct {
	*clientCluster
	options FarmOptions
	report  *FarmReport
	nodes   []string
	// stopMeter ends the measurement of the current stage's FarmStage.PeakCoreCount.
	stopMeter func() (float64, error)
	// processes has all that were started, and workers those that take part in the load: the mounts' first.
	processes, workers []*farmProcess
}

// farmStages is in the order in which they run.
var farmStages = []struct {
	name string
	run  func(r *farmRun, ctx context.Context, name string) error
}{
	{"idle", (*farmRun).measureIdleCost},
	{"load", (*farmRun).measureLoad},
	{"node-kill", (*farmRun).measureNodeKill},
	{"hung-reader", (*farmRun).measureHungReader},
	{"restart", (*farmRun).measureRestart},
	{"vanish", (*farmRun).measureVanishing},
	{"overload", (*farmRun).measureOverload},
}

// ListFarmStages returns the valid elements of FarmOptions.Stages.
func ListFarmStages() (names []string) {
	for _, stage := range farmStages {
		names = append(names, stage.name)
	}
	return names
}

func (o FarmOptions) checkValues() error {
	if index := slices.IndexFunc(o.Stages, func(name string) bool { return !slices.Contains(ListFarmStages(), name) }); index >= 0 {
		return fmt.Errorf("--stages has %q, expected some of %v", o.Stages[index], ListFarmStages())
	}
	if o.MountCount < 1 || o.ClientCount < o.MountCount+minFarmProcessCount || o.NodeCount < sim.DefaultNodeCount || o.DirectoryCount < 1 {
		return fmt.Errorf("--mounts and --directories must be at least 1, --clients at least %d more than --mounts, and --nodes at least %d", minFarmProcessCount, sim.DefaultNodeCount)
	}
	if o.ReadRate <= 0 || o.SaveRate <= 0 || o.StageDuration <= farmFaultDelay {
		return fmt.Errorf("--read-rate and --save-rate must be positive, and --duration above %s", farmFaultDelay)
	}
	return nil
}

// RunFarm measures one site whose clients each have their own sockets, while they are idle and while nodes and clients fail.
func (l Launcher) RunFarm(ctx context.Context, options FarmOptions) (*FarmReport, error) {
	if err := options.checkValues(); err != nil {
		return nil, err
	}
	topology := (&OpensScenario{SiteCount: 1, NodeCount: options.NodeCount, ShardCount: options.ShardCount, MountCount: uint32(options.MountCount)}).buildTopology()
	report := &FarmReport{Verdicts: Verdicts{Scenario: "farm"}}
	return report, l.runWithClients(ctx, "", topology, func(c *clientCluster) error {
		run := &farmRun{clientCluster: c, options: options, report: report}
		err := run.runStages(ctx)
		var savedPaths []string
		for _, process := range run.processes {
			process.killProcess()
			savedPaths = append(savedPaths, process.savedPaths...)
		}
		if err == nil {
			run.verifySaves(ctx, savedPaths)
		}
		return err
	})
}

func (r *farmRun) runStages(ctx context.Context) error {
	if err := errors.Join(r.createFiles(ctx), r.startWorkers(ctx)); err != nil {
		return err
	}
	r.reportProgress("Loading the shot on %d clients", r.options.ClientCount)
	if _, _, err := runFarmAction(actionLoadShot, r.workers...); err != nil {
		return err
	}
	for _, stage := range farmStages {
		if !slices.Contains(r.options.Stages, stage.name) {
			continue
		}
		status, err := r.waitForStatus(ctx, "every node leads a shard", func(status clusterStatus) bool { return hasBalancedSite(status, 0) })
		if err != nil {
			return err
		}
		r.nodes = nil
		for _, node := range status.Sites[0].Nodes {
			r.nodes = append(r.nodes, node.Name)
		}
		sleepUntil(ctx, time.Now().Add(settlingDelay))
		r.reportProgress("Running the stage %s", stage.name)
		r.stopMeter = startPeakCoreMeter(ctx)
		err = stage.run(r, ctx, stage.name)
		if _, meterErr := r.stopMeter(); err != nil || meterErr != nil {
			return fmt.Errorf("stage %s: %w", stage.name, errors.Join(err, meterErr))
		}
	}
	return nil
}

func (r *farmRun) createFiles(ctx context.Context) error {
	creator := r.newClient(sourceSite)
	err := creator.MkdirAll(ctx, "logs", 0o755)
	for index := 0; index < farmFrameDirectoryCount && err == nil; index++ {
		err = creator.MkdirAll(ctx, getFrameDirectory(index), 0o755)
	}
	for index := 0; index < r.options.DirectoryCount && err == nil; index++ {
		err = createFarmFile(ctx, creator, getShotPath(index))
	}
	// Another client keeps the library out of the shot's working sets.
	creator = r.newClient(sourceSite)
	for index := 0; index < r.options.DirectoryCount && err == nil; index++ {
		err = createFarmFile(ctx, creator, getLibraryPath(index))
	}
	return errors.Join(err, r.closeClients(ctx))
}

func createFarmFile(ctx context.Context, creator *client.Client, file string) error {
	if err := creator.MkdirAll(ctx, path.Dir(file), 0o755); err != nil {
		return err
	}
	return creator.WriteFile(ctx, file, buildFarmContent(file), 0o644)
}

func (r *farmRun) startWorkers(ctx context.Context) error {
	var configs []farmWorkerConfig
	for index := range r.options.MountCount {
		configs = append(configs, farmWorkerConfig{ClientCount: 1, MountPath: r.getPath(sourceSite, index+1, "")})
	}
	clientCount := r.options.ClientCount - r.options.MountCount
	processCount := max((clientCount+maxClientsPerProcess-1)/maxClientsPerProcess, minFarmProcessCount)
	for index := range processCount {
		configs = append(configs, farmWorkerConfig{ClientCount: (clientCount + index) / processCount})
	}
	for _, config := range configs {
		if err := r.addWorker(ctx, config); err != nil {
			return err
		}
	}
	return nil
}

func (r *farmRun) addWorker(ctx context.Context, config farmWorkerConfig) error {
	process, err := r.startProcess(ctx, config)
	if err == nil {
		r.workers = append(r.workers, process)
	}
	return err
}

// runUnderLoad calls injectFault, which may remove workers, after farmFaultDelay of the load.
func (r *farmRun) runUnderLoad(ctx context.Context, name string, injectFault func() error) (FarmStage, error) {
	if _, _, err := runFarmAction(actionStartLoad, r.workers...); err != nil {
		return FarmStage{}, err
	}
	start := time.Now()
	sleepUntil(ctx, start.Add(farmFaultDelay))
	if err := injectFault(); err != nil {
		return FarmStage{}, err
	}
	sleepUntil(ctx, start.Add(r.options.StageDuration))
	return r.finishStage(name, actionStopLoad)
}

func (r *farmRun) finishStage(name string, action farmAction) (FarmStage, error) {
	reads, saves, err := runFarmAction(action, r.workers...)
	peakCoreCount, _ := r.stopMeter() // runStages reports its error.
	stage := FarmStage{name, reads.LoadSummary, saves.LoadSummary, peakCoreCount}
	r.report.Stages = append(r.report.Stages, stage)
	return stage, err
}

// addStallTarget requires that stage has refused nothing, and has delayed nothing beyond limit.
func (r *farmRun) addStallTarget(stage FarmStage, limit time.Duration) {
	outcomes := stage.sumOutcomes()
	r.report.addTarget(fmt.Sprintf("%s: no call takes over %s", stage.Name, limit), stage.getLongestCall() <= limit && outcomes.Refused+outcomes.Skipped == 0,
		"%.2f s, %d refused", stage.getLongestCall().Seconds(), outcomes.Refused)
}

func (r *farmRun) measureIdleCost(ctx context.Context, name string) error {
	sleepUntil(ctx, time.Now().Add(idleDelay))
	usage, err := r.measureUsage(func() error { return clock.SleepFor(ctx, r.options.StageDuration) })
	if err == nil {
		coreCount := usage.Nodes.getCoreCount()
		r.report.addTarget(fmt.Sprintf("%s: the nodes use under %g core", name, maxIdleCores), coreCount < maxIdleCores, "%.2f cores, %.0f MiB a node", coreCount, usage.Nodes.MeanResidentMiB)
	}
	return err
}

func (r *farmRun) measureLoad(ctx context.Context, name string) error {
	_, err := r.runUnderLoad(ctx, name, ctx.Err)
	return err
}

func (r *farmRun) controlNodes(action sim.Action, nodes ...string) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return r.simulation.ControlProcess(sim.KindNode, node, action) })
	}
	return group.Wait()
}

// measureFailover kills node right after prepareFault, and starts it after the stage.
func (r *farmRun) measureFailover(ctx context.Context, name, node string, prepareFault func() error) error {
	stage, err := r.runUnderLoad(ctx, name, func() error { return errors.Join(prepareFault(), r.controlNodes(sim.ActionKill, node)) })
	r.addStallTarget(stage, maxFailoverStall)
	return errors.Join(err, r.controlNodes(sim.ActionStart, node))
}

func (r *farmRun) measureNodeKill(ctx context.Context, name string) error {
	return r.measureFailover(ctx, name, r.nodes[0], ctx.Err)
}

// measureHungReader stops a client at the moment of a failover. It has read only the library: the shot's working sets
// name the directories of the frames too.
func (r *farmRun) measureHungReader(ctx context.Context, name string) error {
	reader, err := r.startProcess(ctx, farmWorkerConfig{ClientCount: 1})
	if err != nil {
		return err
	}
	defer reader.killProcess()
	if _, _, err := runFarmAction(actionLoadLibrary, reader); err != nil {
		return err
	}
	sleepUntil(ctx, time.Now().Add(settlingDelay))
	return r.measureFailover(ctx, name, r.nodes[1], func() error { return reader.command.Process.Signal(syscall.SIGSTOP) })
}

func (r *farmRun) measureRestart(ctx context.Context, name string) error {
	_, err := r.runUnderLoad(ctx, name, func() error {
		if err := errors.Join(r.controlNodes(sim.ActionKill, r.nodes...), r.controlNodes(sim.ActionStart, r.nodes...)); err != nil {
			return err
		}
		start := time.Now()
		_, _, err := runFarmAction(actionAwaitService, r.workers...)
		duration := time.Since(start)
		r.report.addTarget(fmt.Sprintf("%s: each client saves and reads within %s", name, maxRestartTime), duration <= maxRestartTime, "%.2f s", duration.Seconds())
		return err
	})
	return err
}

func (r *farmRun) measureOverload(_ context.Context, name string) error {
	stage, err := r.finishStage(name, actionSaturate)
	r.report.addTarget(name+": no call is refused", stage.Saves.Refused == 0, "%d refused", stage.Saves.Refused)
	return err
}

// measureVanishing ends a quarter of the processes of Go clients, which have unsaved files. Every second one is paused
// instead of killed. New ones then take their place.
func (r *farmRun) measureVanishing(ctx context.Context, name string) error {
	survivorCount := len(r.workers) - (len(r.workers)-r.options.MountCount)/4
	victims := slices.Clone(r.workers[survivorCount:])
	if _, _, err := runFarmAction(actionWriteLogs, victims...); err != nil {
		return err
	}
	var longestCall, longestListing time.Duration
	stage, err := r.runUnderLoad(ctx, name, func() (err error) {
		r.workers = r.workers[:survivorCount]
		for index, victim := range victims {
			err = errors.Join(err, victim.command.Process.Signal([]syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP}[index%2]))
		}
		if err == nil {
			longestCall, longestListing, err = r.listLogs(ctx, victims)
		}
		return err
	})
	r.addStallTarget(stage, maxVanishingStall)
	r.report.addTarget(fmt.Sprintf("%s: no call of ls -l takes over %s", name, maxVanishingStall), longestCall <= maxVanishingStall,
		"%.2f s; %.2f s for %d unsaved files", longestCall.Seconds(), longestListing.Seconds(), unsavedFileCount)
	for index := 0; index < len(victims) && err == nil; index++ {
		victims[index].killProcess()
		err = r.addWorker(ctx, farmWorkerConfig{ClientCount: victims[index].ClientCount})
	}
	return err
}

// listLogs does what "ls -l" does in the log directories of all victims at once.
func (r *farmRun) listLogs(ctx context.Context, victims []*farmProcess) (longestCall, longestListing time.Duration, err error) {
	lister, start := r.newClient(sourceSite), time.Now()
	var group errgroup.Group
	var mutex sync.Mutex
	timeCall := func(call func() error) error {
		callStart := time.Now()
		err := call()
		mutex.Lock()
		defer mutex.Unlock()
		longestCall = max(longestCall, time.Since(callStart))
		return err
	}
	for _, victim := range victims {
		for clientIndex := range victim.ClientCount {
			group.Go(func() error {
				directory := getLogDirectory(victim.Index, clientIndex)
				err := timeCall(func() error { _, err := lister.ReadDir(ctx, directory); return err })
				for index := 0; index < unsavedFileCount && err == nil; index++ {
					err = timeCall(func() error { _, err := lister.Stat(ctx, fmt.Sprintf("%s/%d", directory, index)); return err })
				}
				return err
			})
		}
	}
	err = group.Wait()
	return longestCall, time.Since(start), err
}

func (r *farmRun) verifySaves(ctx context.Context, paths []string) {
	r.reportProgress("Reading %d saves back", len(paths))
	reader, errs := r.newClient(sourceSite), make([]error, len(paths))
	var group errgroup.Group
	group.SetLimit(farmThreadCount)
	for index, file := range paths {
		group.Go(func() error { errs[index] = verifyFarmFile(ctx, reader, file); return nil })
	}
	_ = group.Wait() // The errors are in errs.
	var readBack, calls Outcomes
	for _, err := range errs {
		readBack.addResult(err)
	}
	for _, stage := range r.report.Stages {
		calls.addOutcomes(stage.sumOutcomes())
	}
	r.report.addPromise("every save is read back", readBack.Succeeded == len(paths), "%s", readBack.formatCounts())
	r.report.addPromise("no call gets a wrong result", calls.isCorrect(), "%s", calls.formatCounts())
}
