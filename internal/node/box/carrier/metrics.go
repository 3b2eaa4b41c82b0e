package carrier

import "github.com/prometheus/client_golang/prometheus"

// Metrics outlast a carrier.
type Metrics struct {
	batches                    prometheus.Histogram
	heldBack, retries, results prometheus.Counter
}

// NewMetrics returns metrics whose names begin with prefix.
func NewMetrics(prefix string) *Metrics {
	return &Metrics{
		batches:  prometheus.NewHistogram(prometheus.HistogramOpts{Name: prefix + "work_batch_pieces", Help: "Dealings or shares in each batch that it has carried.", Buckets: prometheus.ExponentialBuckets(1, 4, 5)}),
		heldBack: prometheus.NewCounter(prometheus.CounterOpts{Name: prefix + "work_held_back_total", Help: "Dealings and shares for another box that had to wait here, since this one was slow."}),
		retries:  prometheus.NewCounter(prometheus.CounterOpts{Name: prefix + "work_retries_total", Help: "Times that it had to carry a dealing or a share again."}),
		results:  prometheus.NewCounter(prometheus.CounterOpts{Name: prefix + "early_results_total", Help: "Results that it sent the ledger with their shares."}),
	}
}

// Collectors returns them all.
func (m *Metrics) Collectors() []prometheus.Collector {
	return []prometheus.Collector{m.batches, m.heldBack, m.retries, m.results}
}
