// Package load is all that a replica knows of being short of processors, and what it then does first.
//
// There is one measure, the [Meter]'s lag: how long the process is kept waiting for a processor. Distance,
// a slow disk and a slow operator do not raise it. There is one signal, [Meter.Swamped], which callers are
// told, so that they wait and do not retry. The [Intake] bounds the bundles under way, the [Order] serves
// members poll by poll, and the [Witness] finds the time in which they could not have been served.
package load

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	interval = 20 * time.Millisecond
	// longest is the most that one sample counts for: after a pause of the whole
	// process, the machine may well be idle.
	longest = 250 * time.Millisecond
	// smoothing is about how many samples the average remembers.
	smoothing = 4

	starvedLag = 25 * time.Millisecond

	// A process is swamped when it is starved with swampedCrowd waiting, and for
	// swampedLingers after. A few callers on a slow machine do not swamp it: their
	// retries would do no harm.
	swampedCrowd   = 200
	swampedLingers = 3 * time.Second
	// In a rush it needs no crowd once it has been starved for longRush in all. However few the members, each has many
	// seats. If they began their watches again, and spares were called, it would be kept from the shares that are due.
	longRush = time.Second
)

// A Meter is safe for concurrent use. It reads zero until it is run.
type Meter struct {
	// Crowd counts the goroutines and requests that are waiting for a processor.
	Crowd func() int
	// Rush, if set, reports whether many shares are due.
	Rush func() bool

	average atomic.Int64
	// lingering is how many more samples the process counts as swamped for.
	lingering atomic.Int64
	// starvedFor adds up this rush's time. It never runs down, since each pause in being swamped sets all that members have put off going.
	starvedFor time.Duration
}

// Lag returns the recent average wait.
func (m *Meter) Lag() time.Duration { return time.Duration(m.average.Load()) }

// Starved reports whether the process is short of processor time, whatever the cause.
func (m *Meter) Starved() bool { return m.Lag() >= starvedLag }

// Swamped reports whether the process is slow because of the crowd that it serves.
func (m *Meter) Swamped() bool { return m.lingering.Load() > 0 }

// Run measures until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	sleep.Every(ctx, interval, func(late time.Duration) {
		woke := time.Now()
		runtime.Gosched() // a goroutine that a timer wakes jumps the queue
		m.Note(late + time.Since(woke))
	})
}

// Note takes one sample of the wait. It is for one goroutine at a time.
func (m *Meter) Note(wait time.Duration) {
	m.average.Add(int64(min(wait, longest)-m.Lag()) / smoothing)
	if m.Rush == nil || !m.Rush() {
		m.starvedFor = 0
	} else if m.Starved() {
		m.starvedFor += interval + min(wait, longest)
	}
	if m.Starved() && (m.starvedFor >= longRush || (m.Crowd != nil && m.Crowd() >= swampedCrowd)) {
		m.NoteSwamped()
	} else if m.Swamped() {
		m.lingering.Add(-1)
	}
}

// NoteSwamped is for a process that keeps its lag low by keeping a crowd waiting for seconds.
func (m *Meter) NoteSwamped() { m.lingering.Store(int64(swampedLingers / interval)) }
