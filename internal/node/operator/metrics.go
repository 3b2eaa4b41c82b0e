package operator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	openJobs, epochKeys, tasks, handingIn prometheus.Gauge
	publishes, detours                    prometheus.Counter
	failures                              *prometheus.CounterVec
	work                                  *prometheus.HistogramVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "quorumglass_operator_"
	factory := promauto.With(registerer)
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	counter := func(name, help string) prometheus.Counter { return counters(name, help).WithLabelValues() }
	m := &metrics{
		openJobs:  gauge("open_jobs", "Jobs that this operator sits on and that are not final."),
		epochKeys: gauge("epoch_keys", "Epoch keys in the keys folder."),
		tasks:     gauge("tasks", "Computations that are running or waiting for a processor."),
		handingIn: gauge("handing_in", "Ballot boxes that may still want pieces of ballots from before edition 3."),
		publishes: counter("publishes_total", "Results offered to the ledger, as combiner or backup."),
		detours:   counter("detours_total", "Reads and uploads that went through a replica, where a ballot box should have served."),
		failures:  counters("failures_total", "Things that this operator could not do: a stage's work, Keys, Proof or Disk.", "part"),
		work: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    prefix + "work_seconds",
			Help:    "Time spent computing: deal, open, anchor, prepare or share.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 7),
		}, []string{"kind"}),
	}
	// An alert on a counter's increase misses the first failure unless it has seen a zero.
	for _, part := range []string{"KeyGen", "Voting", "Decrypting", "Publishing", "Keys", "Proof", "Disk"} {
		m.failures.WithLabelValues(part)
	}
	return m
}

func serveDiskGauge(registerer prometheus.Registerer, trouble func() error) {
	opts := prometheus.GaugeOpts{Name: "quorumglass_operator_disk_failing", Help: "Whether a folder's disk is full or hangs."}
	promauto.With(registerer).NewGaugeFunc(opts, func() float64 {
		if trouble() != nil {
			return 1
		}
		return 0
	})
}

// timed wraps work so that it is counted as being of some kind.
func (m *metrics) timed(kind string, work func() error) func() error {
	return func() error {
		start := time.Now()
		err := work()
		m.work.WithLabelValues(kind).Observe(time.Since(start).Seconds())
		return err
	}
}
