package bench

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Counts has the work of all processes of a simulation, by the keys below. Unlike times, counts hardly depend on the machine.
type Counts map[string]float64

// The keys of Counts.
const (
	CountFUSERequests = "fuse_requests"
	// CountRoundTrips is half of the WAN messages that a call waits for. It omits heartbeats and prefetching.
	CountRoundTrips = "wan_round_trips"
	CountLogEntries = "log_entries"
	// CountWaitTimeouts is the number of waits in a mount that only a timeout has ended.
	CountWaitTimeouts = "wait_timeouts"
)

var countedMetrics = []struct {
	key         string
	kind        sim.ProcessKind
	name        string
	labelValues []string
	// divisor is how often the processes together count one event.
	divisor float64
}{
	{CountFUSERequests, sim.KindMount, "roamfs_mount_fuse_requests_total", nil, 1},
	{CountRoundTrips, sim.KindNode, "roamfs_link_sent_messages_total", []string{pb.Class_CLASS_DEMAND.String()}, 2},
	{CountLogEntries, sim.KindNode, "roamfs_raft_applied_entries", nil, 3},
	{CountWaitTimeouts, sim.KindMount, "roamfs_mount_wait_timeouts_total", nil, 1},
}

// readCounts omits the keys whose metric no process has, as with an earlier program. Only a gateway has those of links.
func readCounts(ctx context.Context, status *sim.Status) (Counts, error) {
	counts := Counts{}
	for _, site := range status.Sites {
		for kind, processes := range map[sim.ProcessKind][]sim.ProcessStatus{sim.KindNode: site.Nodes, sim.KindMount: site.Mounts} {
			for _, process := range processes {
				if err := counts.addProcess(ctx, kind, process); err != nil {
					return nil, err
				}
			}
		}
	}
	return counts, nil
}

func (counts Counts) addProcess(ctx context.Context, kind sim.ProcessKind, process sim.ProcessStatus) error {
	if process.MetricsAddress == "" || process.State != sim.StateUp {
		return nil
	}
	metrics, err := process.ReadMetrics(ctx)
	if err != nil {
		return err
	}
	for _, counted := range countedMetrics {
		if counted.kind != kind || metrics[counted.name] == nil {
			continue
		}
		sum, err := metrics.SumValues(counted.name, counted.labelValues...)
		if err != nil {
			return err
		}
		counts[counted.key] += sum / counted.divisor
	}
	return nil
}

func (counts Counts) computeMeanIncrease(earlier Counts, runCount float64) Counts {
	difference := Counts{}
	for key, count := range counts {
		difference[key] = roundValue((count - earlier[key]) / runCount)
	}
	return difference
}
