package store

import (
	"fmt"
	"testing"

	"github.com/quorumglass/quorumglass/internal/node/box/recent"
)

// Memory is made tiny, so that it is emptied again and again while polls go on.
func TestMemoryNeverDeniesWhatTheIndexHas(t *testing.T) {
	r := newRig(t)
	var kept []Ballot
	for round := range uint32(12) {
		switch round % 4 {
		case 1:
			r.openOn(r.disk)
		case 2:
			r.crash()
		case 3:
			r.loseIndex()
		}
		r.seen.words, r.recent = r.seen.words[:1], recent.New[key, entry](4)
		r.seen.words[0] = ^uint64(0) // it must not forget what was indexed at the start
		for serial := range uint32(20) {
			b := sample(uint64(1+round+serial/4), 100*round+serial)
			if r.Renew(b.Row, gateway, 1000) {
				t.Fatal("it has a ballot that it was never given")
			}
			r.keep(1000, b)
			kept = append(kept, b)
			r.want(true, fmt.Sprint("in round ", round), kept...)
			if first := kept[len(kept)/2]; !r.Renew(first.Row, gateway, 1000) {
				t.Fatalf("in round %d it does not know a copy", round)
			}
		}
	}
}

func TestFewNewBallotsAreLookedUp(t *testing.T) {
	const words = 64
	seen, doubted := newSeenKeys(1, words), 0
	for serial := range uint32(words*keysPerWord - 1) {
		seen.add(keyOf(sample(2, serial).Row))
	}
	for serial := range uint32(1000) {
		if !seen.lacks(keyOf(sample(3, serial).Row)) {
			doubted++
		}
	}
	if doubted > 60 || seen.lacks(keyOf(sample(1, 0).Row)) {
		t.Errorf("it doubts %d new keys in 1,000, or speaks for a poll from before it", doubted)
	}
}
