package bundler

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// windowGauges show, for each shard that has had a ballot, whether its window sets its pace.
type windowGauges struct{ size, used, aim *prometheus.GaugeVec }

func newWindowGauges(with promauto.Factory) windowGauges {
	gauge := func(name, help string) *prometheus.GaugeVec {
		return with.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"shard"})
	}
	return windowGauges{
		size: gauge("window_ballots", "A shard's ballots that may be on their way to its boxes and the ledger. At 64, one of those is congested."),
		used: gauge("window_used_ballots", "A shard's ballots that are on that way."),
		aim:  gauge("window_aim_seconds", "The time that they should take. The window shrinks if they take longer."),
	}
}

func (g windowGauges) show(shard uint32, w *window) {
	label := strconv.FormatUint(uint64(shard), 10)
	w.mu.Lock()
	defer w.mu.Unlock()
	g.size.WithLabelValues(label).Set(float64(min(w.size, w.allowed)))
	g.used.WithLabelValues(label).Set(float64(w.ballots))
	g.aim.WithLabelValues(label).Set(w.aim().Seconds())
}
