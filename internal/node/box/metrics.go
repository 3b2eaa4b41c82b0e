package box

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/internal/node/box/carrier"
	"github.com/quorumglass/quorumglass/internal/node/box/holder"
	"github.com/quorumglass/quorumglass/internal/sys/host"
)

const metricPrefix = "quorumglass_box_"

type metrics struct {
	held, verified, refused, fetched, totals, failures, oldDamaged prometheus.Counter
	work                                                           *holder.Metrics
	carried                                                        *carrier.Metrics
}

func newMetrics() *metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		work:       holder.NewMetrics(metricPrefix),
		carried:    carrier.NewMetrics(metricPrefix),
		held:       counter("ballots_held_total", "Ballots that the box has signed for, copies included."),
		verified:   counter("proofs_checked_total", "Ballots whose proofs it has checked."),
		refused:    counter("stores_refused_total", "Stores for which it did not sign."),
		fetched:    counter("ballots_fetched_total", "Ballots and ciphertexts that it has fetched from other boxes."),
		totals:     counter("totals_signed_total", "Totals that it has signed."),
		oldDamaged: counter("old_batches_damaged_total", "Stored batches from before edition 3, or pieces of them, that have failed their checksums."),
		failures:   counter("failures_total", "Times that it had to close its folder, as after a failed write."),
	}
}

func (b *Box) collectors() []prometheus.Collector {
	// Each of these is zero while the folder is closed.
	read := func(figure func(*opening) int64) func() float64 {
		return func() float64 {
			value, _ := answerEvenIfLeft(b, func(o *opening) (int64, error) { return figure(o), nil })
			return float64(value)
		}
	}
	gauge := func(name, help string, value func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, value)
	}
	m, held := b.metrics, read(func(o *opening) int64 { return int64(o.totals.figures().Held) })
	return append(append(m.work.Collectors(), m.carried.Collectors()...),
		m.held, m.verified, m.refused, m.fetched, m.totals, m.failures, m.oldDamaged,
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + "ballots_damaged_total", Help: "Stored ballots that have failed their checksums."},
			read(func(o *opening) int64 { return int64(o.store.Damages()) })),
		gauge("unready", "1 while a box that is in use takes no ballots, or is not level.", func() float64 {
			if !b.idle() && b.Ready() != nil {
				return 1
			}
			return 0
		}),
		gauge("log_read", "Leaves of the signed log that it has read.", read(func(o *opening) int64 { return o.store.Progress().N })),
		gauge("ballots_missing", "Ballots that it should have, and lacks.", read(func(o *opening) int64 { return o.store.Progress().Missing })),
		gauge("old_batches_missing", "Batches from before edition 3 that it has yet to rebuild.", read(func(o *opening) int64 { return o.upkeep.missing.Load() })),
		gauge("disk_bytes", "The size of its segments.", read(func(o *opening) int64 { return o.store.Figures().DiskBytes })),
		gauge("disk_free_bytes", "Room left for its folder.", host.FreeGauge(b.cfg.Dir)),
		gauge("live_bytes", "What is still needed of its segments.", read(func(o *opening) int64 { return o.store.Figures().LiveBytes })),
		gauge("untaken_bytes", "Stored ballots that the ledger has not taken.", read(func(o *opening) int64 { return o.store.Figures().UntakenBytes })),
		gauge("line_places", "Polls that may be between their total and their end at once.", read(func(o *opening) int64 { return int64(o.totals.figures().Places) })),
		gauge("line_waiting", "Sealed polls that wait for a place.", read(func(o *opening) int64 { return int64(o.totals.figures().Waiting) })),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + "line_polls_total", Help: "Polls that have ended in their places."},
			read(func(o *opening) int64 { return int64(o.totals.figures().Timed) })),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + "line_seconds_total", Help: "How long those polls had their places."},
			func() float64 { return time.Duration(held()).Seconds() }),
		gauge("work_cache_bytes", "Memory that holds epoch keys, summed dealings and totals.", read((*opening).cachedWorkBytes)),
	)
}

func (o *opening) cachedWorkBytes() int64 {
	if o.hasLeft() { // it has no holder
		return 0
	}
	return int64(o.holder.CachedBytes())
}
