package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quorumglass/quorumglass/api"
)

type metrics struct {
	// registerer adds the gateway's prefix.
	registerer  prometheus.Registerer
	casts       *prometheus.CounterVec
	receiptWait prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	registerer = prometheus.WrapRegistererWithPrefix("quorumglass_gateway_", registerer)
	with := promauto.With(registerer)
	m := &metrics{
		registerer: registerer,
		casts: with.NewCounterVec(prometheus.CounterOpts{
			Name: "casts_total", Help: "Ballots answered: with a Receipt, or the reason for refusal.",
		}, []string{"answer"}),
		receiptWait: with.NewHistogram(prometheus.HistogramOpts{
			Name: "receipt_seconds", Help: "Time from a ballot's arrival to its receipt.",
			Buckets: prometheus.ExponentialBuckets(1.0/64, 2, 11),
		}),
	}
	// An alert on a counter's rate misses its first burst unless it has seen a zero.
	for _, reason := range []api.Reason{api.Reason_REASON_UNAVAILABLE, api.Reason_REASON_OVERLOADED} {
		m.casts.WithLabelValues(reason.Name())
	}
	return m
}

// watch registers what others count. They may be called at once.
func (m *metrics) watch(inHand func() int, overloaded func() float64) {
	with := promauto.With(m.registerer)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "line_ballots", Help: "Ballots that wait for an answer."}, func() float64 { return float64(inHand()) })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "overloaded_total", Help: "Requests turned away or evicted by a limit."}, overloaded)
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
