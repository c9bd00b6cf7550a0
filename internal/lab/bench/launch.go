package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/prometheus/procfs"
)

// A launch reads launchLayouts, which have 175 MiB, with launchThreadCount threads per client.
var launchLayouts = []treeLayout{{[]int{100}, 3000, 16 * kibibyte, 16 * kibibyte}, {nil, 16, 8 * mebibyte, 8 * mebibyte}}

const (
	launchThreadCount = 4
	launchCacheBytes  = 96 * mebibyte
)

// LaunchOptions configures RunLaunch.
type LaunchOptions struct {
	SuiteOptions
	ClientCount int
	NodeCount   uint32
}

// LaunchResult describes one launch.
type LaunchResult struct {
	Name string `json:"name"`
	// Seconds is the time of the slowest client.
	Seconds              float64 `json:"wall_s"`
	WANBytes             int64   `json:"wan_bytes"`
	NodeCPUPerClient     float64 `json:"node_cpu_s_per_client"`
	BusiestNodeCPUToMean float64 `json:"busiest_node_cpu_to_mean"`
	// BusiestNodeBytesToMean compares the bytes of extents that the nodes have served from their caches.
	BusiestNodeBytesToMean float64 `json:"busiest_node_bytes_to_mean"`
}

// LaunchReport is the output of "bench launch --json".
type LaunchReport struct {
	Scenario    string         `json:"scenario"`
	ClientCount int            `json:"clients"`
	Results     []LaunchResult `json:"results"`
}

// RunLaunch lets new Go clients, each with its own sockets, read one scene of another site at once, and then as many again.
func (l Launcher) RunLaunch(ctx context.Context, options LaunchOptions) (*LaunchReport, error) {
	if err := options.checkSuite(nil); err != nil {
		return nil, err
	}
	if options.ClientCount < 1 {
		return nil, fmt.Errorf("--clients must be positive, got %d", options.ClientCount)
	}
	report, topology := &LaunchReport{Scenario: "launch", ClientCount: options.ClientCount}, options.buildTopology()
	topology.Sites[1].NodeCount, topology.HasMetrics = &options.NodeCount, true
	return report, l.runWithClients(ctx, "", topology, func(c *clientCluster) error {
		scene := LaunchScene{Directory: "scene", Seed: options.Seed, Scale: options.Scale}
		if err := scene.WriteFiles(ctx, c.getPath(sourceSite, 1, "")); err != nil {
			return err
		}
		loader := scene.newLoader()
		for _, name := range []string{"cold", "site-cached"} {
			result, err := c.measureLaunch(ctx, name, options.ClientCount, loader)
			if report.Results = append(report.Results, result); err != nil {
				return err
			}
		}
		return nil
	})
}

// sampleNodes returns the CPU seconds of each node of the destination, and the bytes that it has served from its cache.
func (c *clientCluster) sampleNodes(ctx context.Context) (cpuSeconds, servedBytes []float64, err error) {
	status, err := c.simulation.GetStatus()
	if err != nil {
		return nil, nil, err
	}
	for _, node := range status.Sites[1].Nodes {
		process, processErr := procfs.NewProc(node.PID)
		metrics, metricsErr := node.ReadMetrics(ctx)
		if err := errors.Join(processErr, metricsErr); err != nil {
			return nil, nil, err
		}
		stat, statErr := process.Stat()
		byteCount, sumErr := metrics.SumValues("roamfs_extent_cache_hit_bytes_total")
		if err := errors.Join(statErr, sumErr); err != nil {
			return nil, nil, err
		}
		cpuSeconds, servedBytes = append(cpuSeconds, stat.CPUTime()), append(servedBytes, byteCount)
	}
	return cpuSeconds, servedBytes, nil
}

// compareIncreases returns the total increase, and the ratio of the largest one to the mean, or 0.
func compareIncreases(before, after []float64) (sum, maxToMean float64) {
	increases := slices.Clone(after)
	for index := range increases {
		increases[index] -= before[index]
		sum += increases[index]
	}
	if sum == 0 {
		return 0, 0
	}
	return sum, roundValue(slices.Max(increases) * float64(len(increases)) / sum)
}

func (c *clientCluster) measureLaunch(ctx context.Context, name string, clientCount int, loader *sceneLoader) (LaunchResult, error) {
	clients, err := dialLaunchClients(c.configs[destinationSite], clientCount)
	if c.clients = append(c.clients, clients...); err != nil {
		return LaunchResult{}, err
	}
	time.Sleep(settleDelay)
	startBytes, linkErr := c.getLinkBytes()
	startCPU, startServed, err := c.sampleNodes(ctx)
	if err := errors.Join(linkErr, err); err != nil {
		return LaunchResult{}, err
	}
	startTime := time.Now()
	_, readErr := loader.loadScene(ctx, clients, startTime)
	result := LaunchResult{Name: name, Seconds: roundValue(time.Since(startTime).Seconds())}
	endBytes, linkErr := c.getLinkBytes()
	endCPU, endServed, err := c.sampleNodes(ctx)
	if err := errors.Join(readErr, linkErr, err); err != nil {
		return result, err
	}
	cpuSeconds, cpuRatio := compareIncreases(startCPU, endCPU)
	result.WANBytes, result.NodeCPUPerClient, result.BusiestNodeCPUToMean = endBytes-startBytes, roundValue(cpuSeconds/float64(clientCount)), cpuRatio
	_, result.BusiestNodeBytesToMean = compareIncreases(startServed, endServed)
	c.reportProgress("%s: %.2f s", name, result.Seconds)
	return result, c.closeClients(ctx)
}

// PrintTable writes the report as text.
func (r *LaunchReport) PrintTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CASE\tSECONDS\tWAN MB\tNODE CPU S PER CLIENT\tBUSIEST NODE TO MEAN: CPU\tBYTES")
	for _, result := range r.Results {
		fmt.Fprintf(table, "%s\t%.2f\t%s\t%.2f\t%.2f\t%.2f\n",
			result.Name, result.Seconds, formatMegabytes(result.WANBytes), result.NodeCPUPerClient, result.BusiestNodeCPUToMean, result.BusiestNodeBytesToMean)
	}
	return table.Flush()
}
