package bfvtest

import (
	"cmp"
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"
)

// This file looks for timing leaks by the method of Reparaz, Balasch and
// Verbauwhede ("Dude, is my code constant time?", 2017). It times calls with two
// classes of secret in random order, and compares the classes by Welch's t.
// A pass speaks only for this processor, this compiler, and leaks above the size that it prints.

// This looks for time that depends on a secret; three runs found none (journal/short-proof.md). It is off because
// it needs minutes and a quiet core. Turn it on, by "make test-timing", after a change to the arithmetic.
var timing = flag.Duration("timing", 0, "look for timing leaks, for this long in each case")

// significant is a |t| that chance should reach in fewer than one case of 100,000.
const significant = 5

// A Trial readies one call with a secret of class 0 or 1. Only the call is timed.
// It must ready both classes by the same steps and in fresh memory, since an
// input that one class shares would stay in the cache and look like a leak.
type Trial func(class int) (call func())

// NoLeak fails the test if the classes take different times. It needs the flag -timing.
func NoLeak(t *testing.T, name string, trial Trial) { compare(t, name, trial, false) }

// PlantedLeak fails the test unless they do: the machine is then too noisy for NoLeak to mean much.
func PlantedLeak(t *testing.T, name string, trial Trial) { compare(t, name, trial, true) }

func compare(t *testing.T, name string, trial Trial, leaks bool) {
	t.Run(name, func(t *testing.T) {
		if *timing == 0 {
			t.Skip("it takes minutes and a quiet core: make test-timing")
		}
		samples := measure(trial)
		worst, finest := 0.0, math.Inf(1)
		// Interruptions only add time, so the fastest samples have the least noise.
		for _, share := range []float64{0.25, 0.5, 0.75, 0.9, 0.99} {
			gap, deviation := welch(samples[:int(share*float64(len(samples)))])
			worst = max(worst, math.Abs(gap/deviation))
			if share >= 0.9 { // A tighter crop cuts into the gap too, and would flatter this figure.
				finest = min(finest, significant*deviation)
			}
		}
		t.Logf("%d calls: t = %.1f; a leak of about %.0f ns would show", len(samples), worst, max(finest, 10))
		if (worst > significant) != leaks {
			t.Errorf("a leak was found: %t, want %t", !leaks, leaks)
		}
	})
}

type sample struct {
	class int
	ns    float64 // less the median of its round, as the machine's speed drifts
}

// measure returns samples from the fastest to the slowest.
func measure(trial Trial) (samples []sample) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	measureRound(trial) // builds tables, and fills the pools
	for began := time.Now(); time.Since(began) < *timing && len(samples) < 1<<22; {
		samples = append(samples, measureRound(trial)...)
	}
	slices.SortFunc(samples, byTime)
	return samples
}

func byTime(a, b sample) int { return cmp.Compare(a.ns, b.ns) }

// measureRound readies all its calls first, so that the timed loop never looks at a class.
func measureRound(trial Trial) []sample {
	runtime.GC()
	round, calls := make([]sample, 64), make([]func(), 64)
	for i := range round {
		round[i].class = rand.IntN(2)
		calls[i] = trial(round[i].class)
	}
	for i, call := range calls {
		start := time.Now()
		call()
		round[i].ns = float64(time.Since(start))
	}
	median := slices.SortedFunc(slices.Values(round), byTime)[len(round)/2].ns
	for i := range round {
		round[i].ns -= median
	}
	return round
}

// welch returns the gap between the classes' means, and that gap's standard deviation.
func welch(samples []sample) (gap, deviation float64) {
	var n, sum, squares [2]float64
	for _, s := range samples {
		n[s.class], sum[s.class], squares[s.class] = n[s.class]+1, sum[s.class]+s.ns, squares[s.class]+s.ns*s.ns
	}
	if min(n[0], n[1]) < 2 { // The classes do not even overlap.
		return math.Inf(1), 1
	}
	var variance float64
	for class := range n {
		variance += (squares[class] - sum[class]*sum[class]/n[class]) / (n[class] - 1) / n[class]
	}
	return sum[1]/n[1] - sum[0]/n[0], max(math.Sqrt(variance), 1e-3)
}
