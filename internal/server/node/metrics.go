package node

import (
	"context"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/guhl-pictures/roamfs/internal/rpc/metrics"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// counters has the metrics of the message path. Everything else is read from the parts when scraped.
type counters struct {
	registry                                                                      *prometheus.Registry
	mountMessages, nodeMessages, relayedReplies                                   prometheus.Counter
	overloadMessages, leaderlessMessages, undeliverableMessages, rejectedMessages prometheus.Counter
}

func newCounters(node *Node, credentials *pki.Credentials) *counters {
	registry := metrics.NewRegistry(credentials)
	for _, collect := range []metrics.Collector{node.collectReplicas, node.collectShards, node.collectExtents, node.collectDisks, node.collectLinks, node.collectProtections, node.collectSiteHealth} {
		registry.MustRegister(collect)
	}
	factory := promauto.With(registry)
	received := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "roamfs_messages_received_total", Help: "Shard messages received, by the role of the sender.",
	}, []string{"sender"})
	dropped := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "roamfs_messages_dropped_total", Help: "Messages dropped, by reason. Senders repeat them.",
	}, []string{"reason"})
	return &counters{
		registry: registry, mountMessages: received.WithLabelValues("mount"), nodeMessages: received.WithLabelValues("node"),
		relayedReplies:   factory.NewCounter(prometheus.CounterOpts{Name: "roamfs_relayed_reads_total", Help: "Reads of hot shards that this node has served instead of their leaders."}),
		overloadMessages: dropped.WithLabelValues("overload"), leaderlessMessages: dropped.WithLabelValues("no_leader"),
		undeliverableMessages: dropped.WithLabelValues("disconnected"), rejectedMessages: dropped.WithLabelValues("rejected"),
	}
}

// NewMetricsHandler returns a handler for /metrics and /debug/pprof/. It has no authentication.
func (node *Node) NewMetricsHandler() http.Handler { return metrics.NewHandler(node.metrics.registry) }

func (node *Node) collectReplicas(sink metrics.Sink) {
	var voterCount, learnerCount, leaderCount, degradedCount, applyLag, appliedCount float64
	for _, group := range node.host.GetStatus().Groups {
		voterCount += convertBool(group.HasReplica && !group.IsLearner)
		learnerCount += convertBool(group.HasReplica && group.IsLearner)
		leaderCount += convertBool(group.IsLeader)
		degradedCount += convertBool(group.IsLeader && len(listHealthyVoters(group)) < len(group.Members))
		applyLag += float64(group.CommitIndex - min(group.AppliedIndex, group.CommitIndex))
		appliedCount += float64(group.AppliedIndex)
	}
	sink.AddGauge("raft_voters", "Local replicas that vote.", voterCount)
	sink.AddGauge("raft_learners", "Local replicas that are catching up.", learnerCount)
	sink.AddGauge("raft_leaders", "Groups that this node leads.", leaderCount)
	sink.AddGauge("raft_degraded_groups", "Led groups with a member that is silent or behind.", degradedCount)
	sink.AddGauge("raft_unapplied_entries", "Committed log entries that are not yet applied.", applyLag)
	sink.AddGauge("raft_applied_entries", "Sum of the applied log indices of the local replicas.", appliedCount)
	sink.AddGauge("node_degraded", "Whether the node is too slow for its roles, or cannot write its state.", convertBool(node.health.degradation.Load() != nil))
	sink.AddGauge("site_map_version", "Version of the site map that the node acts on.", float64(node.watcher.GetMap().Version))
	sink.AddGauge("mounts", "Connected mounts.", float64(node.router.mounts.getCount()))
	sink.AddGauge("connections", "Open connections.", float64(node.endpoint.GetConnectionCount()))
	sink.AddGauge("send_backlog_bytes", "Replies to mounts that wait for the node's link.", float64(node.endpoint.GetBacklogBytes()))
}

func (node *Node) collectExtents(sink metrics.Sink) {
	status := node.extents.GetStatus()
	sink.AddGauge("extent_capacity_bytes", "Space for extents.", float64(status.CapacityBytes))
	sink.AddGauge("extent_available_bytes", "Space for more replicas.", float64(status.AvailableBytes))
	sink.AddGauge("extent_replica_bytes", "Size of the durable replicas.", float64(status.ReplicaBytes))
	sink.AddGauge("extent_replicas", "Durable replicas.", float64(status.ReplicaCount))
	sink.AddGauge("extent_cache_bytes", "Size of the site cache on this node.", float64(status.CacheBytes))
	sink.AddCounter("extent_written_bytes_total", "Bytes written to replicas.", status.WrittenBytes)
	sink.AddCounter("extent_read_bytes_total", "Bytes read from replicas.", status.ReadBytes)
	sink.AddCounter("extent_cache_hit_bytes_total", "Bytes served from the site cache.", status.CacheHitBytes)
	sink.AddCounter("extent_wan_fetched_bytes_total", "Bytes fetched from other sites.", status.WANFetchedBytes)
	sink.AddCounter("extent_cache_failures_total", "Fetches that could not be cached.", status.CacheFailureCount)
	sink.AddCounter("extent_staged_bytes_total", "Bytes copied to this site for handoffs and remote writes.", status.StagedBytes)
	sink.AddCounter("extent_scrubbed_bytes_total", "Bytes verified by the scrubber.", status.ScrubbedBytes)
	sink.AddCounter("extent_corrupt_reads_total", "Reads of a replica that failed verification.", status.CorruptReadCount)
	sink.AddCounter("extent_repaired_total", "Missing or damaged replicas that were restored.", status.RepairedCount)
	sink.AddCounter("extent_freed_total", "Replicas that were collected.", status.FreedCount)
	sink.AddCounter("extent_demoted_total", "Replicas that became cache because their file has moved.", status.DemotedCount)
	sink.AddCounter("extent_audit_failures_total", "Requests for verdicts on replicas that failed.", status.AuditFailureCount)
}

func (node *Node) collectLinks(sink metrics.Sink) {
	config := node.getConfig()
	for _, link := range node.gateway.GetLinkStatuses() {
		site := config.GetSite(link.Site).Name
		sink.Labels = prometheus.Labels{"site": site}
		sink.AddGauge("link_up", "Whether the direct link to a site works.", convertBool(link.IsUp))
		sink.AddGauge("link_round_trip_seconds", "Round trip time of the direct link, with queueing.", link.RoundTripTime.Seconds())
		sink.AddGauge("link_silence_seconds", "Time since any route to a site completed a round trip.", link.Silence.Seconds())
		sink.AddGauge("link_capacity_bytes_per_second", "The gateway's estimate of the capacity of the direct link.", float64(link.BytesPerSecond))
		for class, byteCount := range link.SentBytes {
			sink.Labels = prometheus.Labels{"site": site, "class": pb.Class(class).String()}
			sink.AddCounter("link_sent_bytes_total", "Bytes that this node has put on a link.", byteCount)
			sink.AddCounter("link_sent_messages_total", "Messages that this node has put on a link.", link.SentMessages[class])
		}
	}
}

// collectShards reports each shard that this process has led. The gauges are 0 while another node leads it.
func (node *Node) collectShards(sink metrics.Sink) {
	ctx, cancel := context.WithTimeout(context.Background(), nodeStatusTimeout)
	defer cancel()
	unreachableCounts := map[uint32]float64{}
	for group, status := range node.collectShardStatuses(ctx) {
		sink.Labels = prometheus.Labels{"shard": strconv.Itoa(int(group))}
		sink.AddGauge("shard_sessions", "Mounts and peers with a lease session.", float64(status.SessionCount))
		sink.AddGauge("shard_leases", "Granted read leases.", float64(status.LeaseCount))
		sink.AddGauge("shard_requests", "Requests in progress.", float64(status.RequestCount))
		sink.AddGauge("shard_moves_in_flight", "Fragments that are being staged, released or delivered.", float64(status.MovesInFlight))
		sink.AddGauge("shard_moves_in_transfer", "Fragments that are released and not yet acknowledged.", float64(status.MovesInTransfer))
		sink.AddCounter("shard_released_total", "Fragments handed to other sites.", int64(status.ReleasedCount))
		sink.AddCounter("shard_installed_total", "Fragments received from other sites.", int64(status.InstalledCount))
		sink.AddCounter("shard_handoff_bytes_total", "Bytes of handoff messages, without extents.", int64(status.HandoffBytes))
		sink.AddCounter("shard_recalls_total", "Recalls of leases.", int64(status.RecallCount))
		sink.AddCounter("shard_fences_total", "Write leases and locks taken from silent mounts.", int64(status.FenceCount))
		sink.AddCounter("shard_refusals_total", "Requests of mounts that were refused because a site did not answer.", int64(status.RefusalCount))
		sink.AddCounter("shard_location_messages_total", "Messages sent to find owners or to repair pointers.", int64(status.LocationMessageCount))
		for _, site := range status.UnreachableSites {
			unreachableCounts[site]++
		}
	}
	for _, site := range node.getConfig().Sites {
		sink.Labels = prometheus.Labels{"site": site.Name}
		sink.AddGauge("unreachable_shards", "Led shards whose peer at a site does not answer.", unreachableCounts[site.Number])
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
