package node

import (
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/guhl-pictures/roamfs/internal/pb"
)

// metrics has the counters of the message path. Everything else is read from the parts when scraped.
type metrics struct {
	registry                                                                      *prometheus.Registry
	mountMessages, nodeMessages                                                   prometheus.Counter
	overloadMessages, leaderlessMessages, undeliverableMessages, rejectedMessages prometheus.Counter
}

func newMetrics(node *Node) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{node})
	factory := promauto.With(registry)
	received := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "roamfs_messages_received_total", Help: "Shard messages received, by the role of the sender.",
	}, []string{"sender"})
	dropped := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "roamfs_messages_dropped_total", Help: "Messages dropped, by reason. Senders repeat them.",
	}, []string{"reason"})
	return &metrics{
		registry: registry, mountMessages: received.WithLabelValues("mount"), nodeMessages: received.WithLabelValues("node"),
		overloadMessages: dropped.WithLabelValues("overload"), leaderlessMessages: dropped.WithLabelValues("no_leader"),
		undeliverableMessages: dropped.WithLabelValues("disconnected"), rejectedMessages: dropped.WithLabelValues("rejected"),
	}
}

// NewMetricsHandler returns a handler for /metrics and /debug/pprof/. It has no authentication.
func (node *Node) NewMetricsHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(node.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

// statusCollector is an unchecked prometheus.Collector of the statuses of a node's parts.
type statusCollector struct{ node *Node }

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (collector statusCollector) Collect(output chan<- prometheus.Metric) {
	sink := metricSink{output: output}
	collector.collectReplicas(sink)
	collector.collectExtents(sink)
	collector.collectLinks(sink)
}

func (collector statusCollector) collectReplicas(sink metricSink) {
	node := collector.node
	var voterCount, learnerCount, leaderCount, degradedCount, applyLag float64
	for _, group := range node.host.GetStatus().Groups {
		voterCount += convertBool(group.HasReplica && !group.IsLearner)
		learnerCount += convertBool(group.HasReplica && group.IsLearner)
		leaderCount += convertBool(group.IsLeader)
		degradedCount += convertBool(group.IsLeader && len(listHealthyVoters(group)) < len(group.Members))
		applyLag += float64(group.CommitIndex - min(group.AppliedIndex, group.CommitIndex))
	}
	sink.addGauge("raft_voters", "Local replicas that vote.", voterCount)
	sink.addGauge("raft_learners", "Local replicas that are catching up.", learnerCount)
	sink.addGauge("raft_leaders", "Groups that this node leads.", leaderCount)
	sink.addGauge("raft_degraded_groups", "Led groups with a member that is silent or behind.", degradedCount)
	sink.addGauge("raft_unapplied_entries", "Committed log entries that are not yet applied.", applyLag)
	sink.addGauge("site_map_version", "Version of the site map that the node acts on.", float64(node.watcher.GetMap().Version))
	sink.addGauge("mounts", "Connected mounts.", float64(node.router.mounts.getCount()))
	sink.addGauge("connections", "Open connections.", float64(node.endpoint.GetConnectionCount()))
}

func (collector statusCollector) collectExtents(sink metricSink) {
	status := collector.node.extents.GetStatus()
	sink.addGauge("extent_capacity_bytes", "Space for extents.", float64(status.CapacityBytes))
	sink.addGauge("extent_available_bytes", "Space for more replicas.", float64(status.AvailableBytes))
	sink.addGauge("extent_replica_bytes", "Size of the durable replicas.", float64(status.ReplicaBytes))
	sink.addGauge("extent_replicas", "Durable replicas.", float64(status.ReplicaCount))
	sink.addGauge("extent_cache_bytes", "Size of the site cache on this node.", float64(status.CacheBytes))
	sink.addCounter("extent_written_bytes_total", "Bytes written to replicas.", status.WrittenBytes)
	sink.addCounter("extent_read_bytes_total", "Bytes read from replicas.", status.ReadBytes)
	sink.addCounter("extent_cache_hit_bytes_total", "Bytes served from the site cache.", status.CacheHitBytes)
	sink.addCounter("extent_wan_fetched_bytes_total", "Bytes fetched from other sites.", status.WANFetchedBytes)
	sink.addCounter("extent_scrubbed_bytes_total", "Bytes verified by the scrubber.", status.ScrubbedBytes)
	sink.addCounter("extent_corrupt_reads_total", "Reads of a replica that failed verification.", status.CorruptReadCount)
	sink.addCounter("extent_repaired_total", "Missing or damaged replicas that were restored.", status.RepairedCount)
	sink.addCounter("extent_freed_total", "Replicas that were collected.", status.FreedCount)
}

func (collector statusCollector) collectLinks(sink metricSink) {
	config := collector.node.getConfig()
	for _, link := range collector.node.gateway.GetLinkStatuses() {
		site := config.GetSite(link.Site).Name
		sink.labels = prometheus.Labels{"site": site}
		sink.addGauge("link_up", "Whether the direct link to a site works.", convertBool(link.IsUp))
		sink.addGauge("link_round_trip_seconds", "Round trip time of the direct link, with queueing.", link.RoundTripTime.Seconds())
		for class, byteCount := range link.SentBytes {
			sink.labels = prometheus.Labels{"site": site, "class": pb.Class(class).String()}
			sink.addCounter("link_sent_bytes_total", "Bytes that this node has put on a link.", byteCount)
		}
	}
}

type metricSink struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (sink metricSink) addGauge(name, help string, value float64) {
	sink.addMetric(name, help, prometheus.GaugeValue, value)
}

func (sink metricSink) addCounter(name, help string, value int64) {
	sink.addMetric(name, help, prometheus.CounterValue, float64(value))
}

func (sink metricSink) addMetric(name, help string, valueType prometheus.ValueType, value float64) {
	sink.output <- prometheus.MustNewConstMetric(prometheus.NewDesc("roamfs_"+name, help, nil, sink.labels), valueType, value)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
