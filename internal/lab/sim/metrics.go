package sim

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// metricsSiteOffsets move the site's byte of a metrics address above that of all node addresses.
var metricsSiteOffsets = map[ProcessKind]int{KindNode: 64, KindMount: 128}

func (b addressBlock) getMetricsAddress(kind ProcessKind, site, index int) string {
	return b.getAddress(metricsSiteOffsets[kind]+site, index)
}

// Metrics has the metric families of one process, by name.
type Metrics map[string]*dto.MetricFamily

// ReadMetrics scrapes the process. The simulation needs Topology.HasMetrics.
func (p ProcessStatus) ReadMetrics(ctx context.Context) (Metrics, error) {
	if p.MetricsAddress == "" {
		return nil, fmt.Errorf("%s has no metrics address: start the simulation with --metrics", p.ID)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.MetricsAddress+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("read the metrics of %s: %w", p.ID, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("read the metrics of %s: status %s", p.ID, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(response.Body)
}

// SumValues adds up the counters or gauges of the family name that have all of labelValues. It fails if the family is missing.
func (m Metrics) SumValues(name string, labelValues ...string) (sum float64, err error) {
	if m[name] == nil {
		return 0, fmt.Errorf("the process has no metric %s", name)
	}
	for _, metric := range m[name].GetMetric() {
		isMissing := func(value string) bool {
			return !slices.ContainsFunc(metric.GetLabel(), func(label *dto.LabelPair) bool { return label.GetValue() == value })
		}
		if !slices.ContainsFunc(labelValues, isMissing) {
			sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return sum, nil
}
