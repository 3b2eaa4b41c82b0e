package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quorumglass/quorumglass/api"
)

const metricsPrefix = "quorumglass_gateway_"

type metrics struct {
	casts       *prometheus.CounterVec
	receiptWait prometheus.Histogram
	batchSize   prometheus.Histogram
	refused     prometheus.Counter
	unsigned    prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, places, overloaded func() float64) *metrics {
	with := promauto.With(prometheus.WrapRegistererWithPrefix(metricsPrefix, registerer))
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		casts: with.NewCounterVec(prometheus.CounterOpts{
			Name: "casts_total", Help: "Ballots answered: with a Receipt, or the reason for refusal.",
		}, []string{"answer"}),
		receiptWait: with.NewHistogram(prometheus.HistogramOpts{
			Name: "receipt_seconds", Help: "Time from a ballot's arrival to its receipt.",
			Buckets: prometheus.ExponentialBuckets(1.0/64, 2, 11),
		}),
		batchSize: with.NewHistogram(prometheus.HistogramOpts{
			Name: "batch_ballots", Help: "Ballots in each batch that the ledger took.",
			Buckets: prometheus.ExponentialBuckets(1, 2, 7),
		}),
		refused:  counter("batches_refused_total", "Certified batches that the ledger refused."),
		unsigned: counter("unsigned_total", "Times that a member was asked to sign a batch, and failed."),
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "line_ballots", Help: "Ballots that wait for an answer."}, places)
	with.NewCounterFunc(prometheus.CounterOpts{Name: "overloaded_total", Help: "Requests turned away or evicted by a limit."}, overloaded)
	// An alert on a counter's rate misses its first burst unless it has seen a zero.
	for _, reason := range []api.Reason{api.Reason_REASON_UNAVAILABLE, api.Reason_REASON_OVERLOADED} {
		m.casts.WithLabelValues(reason.Name())
	}
	return m
}

// answered counts a ballot's last answer.
func (m *metrics) answered(came time.Time, err error) {
	if err != nil {
		m.casts.WithLabelValues(api.ReasonOf(err).Name()).Inc()
		return
	}
	m.casts.WithLabelValues("Receipt").Inc()
	m.receiptWait.Observe(time.Since(came).Seconds())
}
