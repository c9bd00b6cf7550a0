// Package metrics exports the state of a node or a mount to Prometheus. Values are read when they
// are scraped, so they cost nothing on the data path. Every name starts with "roamfs_".
package metrics

import (
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// NewRegistry returns a registry with the metrics of the process and of its certificate.
func NewRegistry(credentials *pki.Credentials) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), Collector(func(sink Sink) {
		sink.AddGauge("certificate_expiry_timestamp_seconds", "When the certificate of this process expires.", float64(credentials.GetExpiryTime().Unix()))
	}))
	return registry
}

// NewHandler returns a handler for /metrics and /debug/pprof/. It has no authentication.
func NewHandler(registry *prometheus.Registry) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

// Collector is an unchecked prometheus.Collector that is called for each scrape.
type Collector func(Sink)

// Describe implements prometheus.Collector.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (collect Collector) Collect(output chan<- prometheus.Metric) { collect(Sink{output: output}) }

// Sink receives the values of one scrape.
type Sink struct {
	// Labels apply to the values that are added next.
	Labels prometheus.Labels
	output chan<- prometheus.Metric
}

// AddGauge adds a value that can decrease.
func (sink Sink) AddGauge(name, help string, value float64) {
	sink.addMetric(name, help, prometheus.GaugeValue, value)
}

// AddCounter adds a value that only increases.
func (sink Sink) AddCounter(name, help string, value int64) {
	sink.addMetric(name, help, prometheus.CounterValue, float64(value))
}

func (sink Sink) addMetric(name, help string, valueType prometheus.ValueType, value float64) {
	sink.output <- prometheus.MustNewConstMetric(prometheus.NewDesc("roamfs_"+name, help, nil, sink.Labels), valueType, value)
}
