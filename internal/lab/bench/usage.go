package bench

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// ProcessUsage describes a group of processes over an interval. 100 percent is one core.
type ProcessUsage struct {
	Count          int     `json:"count"`
	MeanCPUPercent float64 `json:"mean_cpu_percent"`
	MaxCPUPercent  float64 `json:"max_cpu_percent"`
	// MeanResidentMiB and MaxResidentMiB are those at the end of the interval.
	MeanResidentMiB float64 `json:"mean_resident_mib"`
	MaxResidentMiB  float64 `json:"max_resident_mib"`
}

// SimulationUsage describes all processes of a scenario.
type SimulationUsage struct {
	Nodes      ProcessUsage `json:"nodes"`
	Mounts     ProcessUsage `json:"mounts"`
	Supervisor ProcessUsage `json:"supervisor"`
	Generator  ProcessUsage `json:"generator"`
}

func (u *ProcessUsage) getCoreCount() float64 { return u.MeanCPUPercent * float64(u.Count) / 100 }

func (u *SimulationUsage) formatSummary() string {
	return fmt.Sprintf("a node used %.2f%% of a core (at most %.2f%%) and %.0f MiB (at most %.0f); cores: %.1f nodes, %.1f mounts, %.1f supervisor, %.1f generator",
		u.Nodes.MeanCPUPercent, u.Nodes.MaxCPUPercent, u.Nodes.MeanResidentMiB, u.Nodes.MaxResidentMiB,
		u.Nodes.getCoreCount(), u.Mounts.getCoreCount(), u.Supervisor.getCoreCount(), u.Generator.getCoreCount())
}

// NodeRequests describes the requests per second that the nodes got from clients, without heartbeats.
type NodeRequests struct {
	MeanRate float64 `json:"mean_per_s"`
	MaxRate  float64 `json:"max_per_s"`
}

// computeNodeRequests returns nil if a node is not up in both statuses.
func computeNodeRequests(before, after *admin.Status, interval time.Duration) *NodeRequests {
	requests, nodeCount := &NodeRequests{}, 0.0
	for siteIndex, site := range after.Sites {
		earlierNodes := before.Sites[siteIndex].Nodes
		if !site.IsReachable || len(earlierNodes) != len(site.Nodes) {
			return nil
		}
		for index, node := range site.Nodes {
			if node.Error != "" || earlierNodes[index].Error != "" {
				return nil
			}
			rate := float64(node.RequestCount-earlierNodes[index].RequestCount) / interval.Seconds()
			requests.MeanRate, requests.MaxRate, nodeCount = requests.MeanRate+rate, max(requests.MaxRate, rate), nodeCount+1
		}
	}
	requests.MeanRate /= nodeCount
	return requests
}

type processSample struct {
	procfs.ProcStat
	time time.Time
}

func sampleProcesses(groups map[int]*ProcessUsage) (map[int]processSample, error) {
	samples := map[int]processSample{}
	for pid := range groups {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return nil, err
		}
		stat, err := process.Stat()
		if err != nil {
			return nil, err
		}
		samples[pid] = processSample{stat, time.Now()}
	}
	return samples, nil
}

// measureUsage returns the usage during run. No process may start or end meanwhile.
func (e *environment) measureUsage(run func() error) (*SimulationUsage, error) {
	status, err := e.simulation.GetStatus()
	if err != nil {
		return nil, err
	}
	usage := &SimulationUsage{}
	groups := map[int]*ProcessUsage{status.PID: &usage.Supervisor}
	groups[os.Getpid()] = &usage.Generator
	for _, site := range status.Sites {
		for _, node := range site.Nodes {
			groups[node.PID] = &usage.Nodes
		}
		for _, mount := range site.Mounts {
			groups[mount.PID] = &usage.Mounts
		}
	}
	before, err := sampleProcesses(groups)
	if err == nil {
		err = run()
	}
	if err != nil {
		return nil, err
	}
	after, err := sampleProcesses(groups)
	for _, group := range groups {
		group.Count++
	}
	for pid, sample := range after {
		group, residentMiB := groups[pid], float64(sample.ResidentMemory())/(1<<20)
		cpuPercent := 100 * (sample.CPUTime() - before[pid].CPUTime()) / sample.time.Sub(before[pid].time).Seconds()
		group.MeanCPUPercent += cpuPercent / float64(group.Count)
		group.MeanResidentMiB += residentMiB / float64(group.Count)
		group.MaxCPUPercent, group.MaxResidentMiB = max(group.MaxCPUPercent, cpuPercent), max(group.MaxResidentMiB, residentMiB)
	}
	return usage, err
}

// startPeakCoreMeter samples the busy cores of the whole machine each second. stop returns their maximum, and may be called again.
func startPeakCoreMeter(ctx context.Context) (stop func() (float64, error)) {
	ctx, cancel := context.WithCancel(ctx)
	var sampling errgroup.Group
	var peakCoreCount float64
	sampling.Go(func() error {
		proc, err := procfs.NewDefaultFS()
		var previousSeconds float64
		for previousTime := (time.Time{}); err == nil && sleepUntil(ctx, previousTime.Add(time.Second)); {
			var stat procfs.Stat
			stat, err = proc.Stat()
			cpu, now := stat.CPUTotal, time.Now()
			busySeconds := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
			if !previousTime.IsZero() {
				peakCoreCount = max(peakCoreCount, (busySeconds-previousSeconds)/now.Sub(previousTime).Seconds())
			}
			previousSeconds, previousTime = busySeconds, now
		}
		return err
	})
	return func() (float64, error) {
		cancel()
		err := sampling.Wait()
		return roundValue(peakCoreCount), err
	}
}
