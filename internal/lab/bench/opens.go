package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

// replacedFileBytes is large against the heartbeats that cross a link meanwhile. Each reader caches two versions.
const replacedFileBytes = 2 << 20

// OpensScenario configures RunOpens, which runs one generator per site.
type OpensScenario struct {
	OpensOptions
	SiteCount                         int
	NodeCount, MountCount, ShardCount uint32
	// ReaderCount is the number of clients, at all sites together, that cache the replaced file.
	ReaderCount int
	// IdleDuration is the interval of OpensReport.IdleUsage.
	IdleDuration time.Duration
}

func (s *OpensScenario) buildTopology() *sim.Topology {
	topology := sim.NewTopology(s.SiteCount)
	topology.ShardCount = s.ShardCount
	topology.SetNodeCount(s.NodeCount)
	topology.SetMountCount(max(s.MountCount, 1)) // The Go clients use the first mount's certificate.
	return topology
}

// Replacement describes a rename over a file that many clients have cached.
type Replacement struct {
	ReaderCount int `json:"readers"`
	// RenameMillis includes the recall of all leases. MaxRTTMillis is that of the writer's longest link.
	RenameMillis float64 `json:"rename_ms"`
	MaxRTTMillis float64 `json:"max_rtt_ms"`
	// MaxCopiesPerLink is the traffic of the writer's busiest link, while all read the new file, divided by its length.
	MaxCopiesPerLink float64 `json:"max_copies_per_link"`
}

func (r *Replacement) formatSummary() string {
	return fmt.Sprintf("Replacing a file with %d readers took %.0f ms (longest round trip %.0f ms) and sent at most %.2f copies per link",
		r.ReaderCount, r.RenameMillis, r.MaxRTTMillis, r.MaxCopiesPerLink)
}

// RunOpens loads all sites of a new simulation, and then replaces a widely read file.
func (l Launcher) RunOpens(ctx context.Context, scenario OpensScenario) (report *OpensReport, err error) {
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	err = l.runWithClients(ctx, "", scenario.buildTopology(), func(c *clientCluster) (err error) {
		if report, err = c.runGenerators(ctx, scenario); err == nil && scenario.ReaderCount > 0 {
			report.Replacement, err = c.measureReplacement(ctx, scenario)
		}
		return err
	})
	return report, err
}

// createGenerators returns one generator per site, after it has created its files.
func (c *clientCluster) createGenerators(ctx context.Context, scenario OpensScenario) ([]*OpensGenerator, error) {
	sites := c.topology.GetSiteNames()
	var generators []*OpensGenerator
	var creating errgroup.Group
	c.reportProgress("Creating %d files at each site", scenario.FileCount)
	for index, site := range sites {
		generator := &OpensGenerator{Options: scenario.OpensOptions, Index: index, ShotIndex: index, Connection: c.connections[site], Sites: sites}
		for mountIndex := range int(scenario.MountCount) {
			generator.MountPaths = append(generator.MountPaths, c.getPath(site, mountIndex+1, ""))
		}
		generators = append(generators, generator)
		creating.Go(func() error { return generator.CreateFiles(ctx) })
	}
	return generators, creating.Wait()
}

func (c *clientCluster) runGenerators(ctx context.Context, scenario OpensScenario) (_ *OpensReport, err error) {
	var idleUsage *SimulationUsage
	if scenario.IdleDuration > 0 {
		c.reportProgress("Measuring the idle processes for %s", scenario.IdleDuration)
		if idleUsage, err = c.measureUsage(func() error { return clock.SleepFor(ctx, scenario.IdleDuration) }); err != nil {
			return nil, err
		}
	}
	generators, err := c.createGenerators(ctx, scenario)
	if err != nil {
		return nil, err
	}
	var loading errgroup.Group
	startStatus, startTime := c.admin.GetStatus(ctx), time.Now()
	c.reportProgress("Running %d stages of %s", len(scenario.Rates), scenario.Duration)
	reports := make([]*OpensReport, len(generators))
	for index, generator := range generators {
		loading.Go(func() (err error) {
			reports[index], err = generator.RunLoad(ctx, time.Now())
			return err
		})
	}
	loadUsage, usageErr := c.measureUsage(loading.Wait)
	if err := cmp.Or(loading.Wait(), usageErr); err != nil {
		return nil, err
	}
	report, err := MergeOpensReports(reports...)
	if err == nil {
		report.IdleUsage, report.LoadUsage = idleUsage, loadUsage
		report.NodeRequests = computeNodeRequests(startStatus, c.admin.GetStatus(ctx), time.Since(startTime))
	}
	return report, err
}

func (c *clientCluster) measureReplacement(ctx context.Context, scenario OpensScenario) (*Replacement, error) {
	c.reportProgress("Replacing a file that %d clients read", scenario.ReaderCount)
	sites, writer := c.topology.GetSiteNames(), c.newClient(sourceSite)
	var readers []*client.Client
	for index := range scenario.ReaderCount {
		readers = append(readers, c.newClient(sites[index%len(sites)]))
	}
	newVersion := func(seed uint64) *fileSet {
		return newFileSet(scenario.Directory+"/replaced", 1, 1, seed, func(*rand.Rand) int { return replacedFileBytes })
	}
	original, replacing := newVersion(scenario.Seed), newVersion(scenario.Seed+1)
	path := original.getFilePath(0)
	if err := original.createFiles(ctx, writer); err != nil {
		return nil, err
	}
	if err := writer.WriteFile(ctx, path+".new", replacing.buildContent(0), 0o644); err != nil {
		return nil, err
	}
	if err := original.readWithAll(ctx, readers); err != nil {
		return nil, err
	}
	before, err := c.simulation.GetStatus()
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	if err := writer.Rename(ctx, path+".new", path); err != nil {
		return nil, err
	}
	result := &Replacement{ReaderCount: len(readers), RenameMillis: roundValue(time.Since(startTime).Seconds() * 1e3)}
	if err := replacing.readWithAll(ctx, readers); err != nil {
		return nil, err
	}
	after, err := c.simulation.GetStatus()
	if err != nil {
		return nil, err
	}
	for index, link := range after.Links {
		if link.A == sourceSite {
			result.MaxRTTMillis = max(result.MaxRTTMillis, link.RTTMillis)
			result.MaxCopiesPerLink = max(result.MaxCopiesPerLink, roundValue(float64(link.BytesAToB-before.Links[index].BytesAToB)/replacedFileBytes))
		}
	}
	return result, nil
}

// readWithAll verifies the first file with each reader.
func (s *fileSet) readWithAll(ctx context.Context, readers []*client.Client) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxCreatorCount)
	for _, reader := range readers {
		group.Go(func() error { return s.readFile(ctx, reader, 0) })
	}
	return group.Wait()
}
