package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/history/check"
	"github.com/guhl-pictures/roamfs/internal/lab/history/nemesis"
	"github.com/guhl-pictures/roamfs/internal/lab/history/workload"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const (
	// PromisesSiteCount is the least number of sites in which a third can relay.
	PromisesSiteCount = 3
	// repairTimeout detects a repair that never ends.
	repairTimeout     = 2 * time.Minute
	auditPollInterval = 500 * time.Millisecond
)

// Defaults of PromisesOptions.
const (
	DefaultPromisesClientCount = 4
	DefaultThinkTime           = 20 * time.Millisecond
	DefaultSearchTimeout       = 2 * time.Minute
)

// PromisesOptions configures RunPromises.
type PromisesOptions struct {
	SiteCount int
	// RTT is that of every link, or 0 for the simulator's defaults.
	RTT time.Duration
	// Faults are injected in rounds for Duration, or once each if Duration is 0.
	Faults   []string
	Duration time.Duration
	Seed     uint64
	// HasOverlaps adds a node fault at every site to each fault of a link or a mount.
	HasOverlaps bool
	// Profiles are run in addition to the general one.
	Profiles []string
	// ClientCount is the number of clients on each of a site's two mounts, and of its Go clients.
	ClientCount, GroupCount int
	ThinkTime               time.Duration
	// SearchTimeout limits the check of each object.
	SearchTimeout time.Duration
}

// PromisesReport is the result of RunPromises.
type PromisesReport struct {
	Seed uint64 `json:"seed"`
	*check.Verdict
	// Handoffs counts the migrations of the directories and the files that are changed in place.
	Handoffs uint64         `json:"handoffs"`
	Audit    operator.Audit `json:"fsck"`
}

// promisesRun is one run of the scenario.
type promisesRun struct {
	*environment
	options PromisesOptions
	status  *sim.Status
	// nextClient is the lowest client number that no worker has.
	nextClient int
	report     *PromisesReport
}

// RunPromises records clients under faults and checks the record. It fails if a promise is broken,
// and returns the report whenever the check has run.
func (l Launcher) RunPromises(ctx context.Context, options PromisesOptions) (*PromisesReport, error) {
	if options.SiteCount < PromisesSiteCount {
		return nil, fmt.Errorf("--sites must be at least %d, not %d", PromisesSiteCount, options.SiteCount)
	}
	if options.GroupCount < 1 || options.ClientCount < options.GroupCount {
		return nil, fmt.Errorf("--groups must be from 1 to the %d of --clients, not %d", options.ClientCount, options.GroupCount)
	}
	if err := errors.Join(nemesis.CheckFaultNames(options.Faults), workload.CheckProfileNames(options.Profiles)); err != nil {
		return nil, err
	}
	topology := sim.NewTopology(options.SiteCount)
	topology.SetMountCount(2)
	topology.HasLANFaults = true
	if slices.ContainsFunc(nemesis.ListMaintenanceFaultNames(), func(name string) bool { return slices.Contains(options.Faults, name) }) {
		topology.ReplacementTimeout.Duration = nemesis.MaintenanceReplacementTimeout
		for index := range topology.Sites {
			topology.Sites[index].NodeCount = new(uint32(nemesis.MaintenanceNodeCount))
		}
	}
	if slices.ContainsFunc(nemesis.ListRackFaultNames(), func(name string) bool { return slices.Contains(options.Faults, name) }) {
		topology.ReplacementTimeout.Duration = nemesis.MaintenanceReplacementTimeout
		for index := range topology.Sites {
			topology.Sites[index].NodeCount, topology.Sites[index].RackCount = new(uint32(nemesis.RackNodeCount)), nemesis.RackCount
		}
	}
	if slices.ContainsFunc(nemesis.ListDiskFaultNames(), func(name string) bool { return slices.Contains(options.Faults, name) }) {
		for index := range topology.Sites {
			topology.Sites[index].DiskCount = nemesis.DiskCount
		}
	}
	if options.RTT != 0 {
		topology.SetRTT(options.RTT)
	}
	run := &promisesRun{options: options}
	err := l.runScenario(ctx, topology, func(e *environment) (err error) {
		run.environment = e
		if run.status, err = e.simulation.GetStatus(); err != nil {
			return err
		}
		run.report = &PromisesReport{Seed: options.Seed}
		err = run.recordHistory(ctx, func(ctx context.Context, faults *nemesis.Nemesis) error {
			return faults.InjectFaults(ctx, options.Faults, options.Duration)
		})
		return errors.Join(err, run.checkHistory())
	})
	if run.report == nil || run.report.Verdict == nil {
		return nil, err
	}
	run.report.IsValid = err == nil
	return run.report, err
}

func (r *promisesRun) getRecordPath(name string) string {
	return filepath.Join(r.simulation.Directory.GetLogDirectory(), "records", name+".jsonl")
}

// recordHistory runs all phases. That of the load lasts as long as injectFaults.
func (r *promisesRun) recordHistory(ctx context.Context, injectFaults func(context.Context, *nemesis.Nemesis) error) (err error) {
	if err := os.Mkdir(filepath.Dir(r.getRecordPath("")), 0o755); err != nil {
		return err
	}
	recorder, err := history.CreateRecorder(r.getRecordPath("faults"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recorder.Close()) }()
	faults := &nemesis.Nemesis{
		Simulation: r.simulation, Sites: r.status.Sites, Recorder: recorder, Progress: r.Progress, Seed: r.options.Seed, HasOverlaps: r.options.HasOverlaps,
		WaitUntilReplicated: func(ctx context.Context) error {
			return r.waitForAudit(ctx, func(audit operator.Audit) bool { return audit.UnderReplicated == 0 })
		},
		RunAdminCommand: func(arguments ...string) error {
			ctx, cancel := context.WithTimeout(ctx, repairTimeout)
			defer cancel()
			_, err := r.Program.RunCommand(ctx, append(arguments, "--cluster", r.status.AdminClusterPath, "--cert", r.status.AdminCertificatePath)...)
			return err
		},
		WaitForNodes: func(ids []string, check func(admin.NodeStatus) bool) error { return r.waitForNodes(ctx, ids, check) },
	}
	groupWorkers := r.listProfileWorkers(workload.ProfileGeneral, r.options.GroupCount)
	if err := r.runPhase(ctx, workload.PhasePrepare, groupWorkers[:1], nil); err != nil {
		return err
	}
	if err := r.runPhase(ctx, workload.PhaseLoad, r.listLoadWorkers(), func(ctx context.Context) error { return injectFaults(ctx, faults) }); err != nil {
		return err
	}
	if err := faults.RestartAllSites(ctx); err != nil {
		return err
	}
	if err := r.runPhase(ctx, workload.PhaseFinal, groupWorkers, nil); err != nil {
		return err
	}
	err = r.waitForAudit(ctx, func(audit operator.Audit) bool { return audit == operator.Audit{Fragments: audit.Fragments} })
	return errors.Join(err, r.countHandoffs(ctx))
}

// waitForAudit runs fsck until isDone accepts its result. It fails at once if fsck finds damage.
func (r *promisesRun) waitForAudit(ctx context.Context, isDone func(operator.Audit) bool) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	for ; ; time.Sleep(auditPollInterval) {
		audit, err := r.Program.AuditCluster(ctx, r.status.Sites[0].Mounts[0].Path)
		r.report.Audit = audit
		switch {
		case audit.MultipleOwners+audit.NoOwner+audit.DanglingEntries+audit.Corrupt > 0:
			return errors.Join(fmt.Errorf("fsck finds damage: %+v", audit), err)
		case err == nil && isDone(audit):
			return nil
		case ctx.Err() != nil:
			return errors.Join(fmt.Errorf("fsck still reports %+v after %s", audit, repairTimeout), err)
		}
	}
}

// waitForNodes runs status until check accepts each of the nodes ids.
func (r *promisesRun) waitForNodes(ctx context.Context, ids []string, check func(admin.NodeStatus) bool) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	for ; ; time.Sleep(auditPollInterval) {
		status, err := operator.RunJSON[admin.Status](ctx, r.Program, "status", r.status.Sites[0].Mounts[0].Path)
		remaining := slices.Clone(ids)
		for _, site := range status.Sites {
			for _, node := range site.Nodes {
				remaining = slices.DeleteFunc(remaining, func(id string) bool { return id == node.Name && check(node) })
			}
		}
		if len(remaining) == 0 {
			return nil
		}
		if ctx.Err() != nil {
			return errors.Join(fmt.Errorf("the nodes %v have not reached the expected state after %s", remaining, repairTimeout), err)
		}
	}
}

func (r *promisesRun) countHandoffs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, workerTimeout)
	defer cancel()
	for _, path := range workload.ListMigratingPaths(workload.DefaultDirectory, r.options.GroupCount) {
		location, err := r.Program.LocateFragment(ctx, filepath.Join(r.status.Sites[0].Mounts[0].Path, path))
		if err != nil {
			return err
		}
		r.report.Handoffs += location.Epoch - 1
	}
	return nil
}

func (r *promisesRun) checkHistory() error {
	paths, err := filepath.Glob(r.getRecordPath("*"))
	if err != nil {
		return err
	}
	merged, err := history.LoadRecords(paths, 0)
	if err != nil {
		return err
	}
	r.reportProgress("Checking %d operations", len(merged.Operations))
	r.report.Verdict = check.Run(merged, r.options.SearchTimeout)
	return r.report.GetError()
}
