package holder

import "github.com/prometheus/client_golang/prometheus"

// Metrics outlast a holder.
type Metrics struct {
	dealings, shares, falsehoods, held, refused, behind, ledgerReads prometheus.Counter
	all                                                              []prometheus.Collector
}

// NewMetrics returns counters whose names begin with a prefix.
func NewMetrics(prefix string) *Metrics {
	m := new(Metrics)
	counter := func(name, help string) prometheus.Counter {
		c := prometheus.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
		m.all = append(m.all, c)
		return c
	}
	m.dealings = counter("dealings_checked_total", "Dealings whose proofs the box has checked.")
	m.shares = counter("shares_checked_total", "Shares whose proofs it has checked.")
	m.falsehoods = counter("work_false_total", "Dealings and shares whose proofs have failed.")
	m.held = counter("work_held_total", "Dealings and shares that it has signed for, renewals included.")
	m.refused = counter("work_stores_refused_total", "Other boxes' stores of dealings or shares for which it did not sign.")
	m.behind = counter("work_words_behind_total", "Times that it has signed that it is behind with dealings or shares.")
	m.ledgerReads = counter("work_ledger_reads_total", "Calls to replicas for epoch keys, totals, anchors and dealings.")
	return m
}

// Collectors returns them all.
func (m *Metrics) Collectors() []prometheus.Collector { return m.all }
