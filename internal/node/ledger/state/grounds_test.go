package state

import (
	"math/rand/v2"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

func TestGroundsAreMetInAnyGroupingAndOnlyTheTrueOnes(t *testing.T) {
	s := playForgeries(t)
	signer, random := newMachine(t, s.genesis), rand.New(rand.NewPCG(1, 2))
	for _, entry := range s.entries {
		signer.apply(entry)
		if entry.Index%5 != 0 {
			continue
		}
		for _, isTrue := range []bool{true, false} {
			grounds := signer.Summary().Grounds
			if !isTrue {
				grounds.Digest[0] ^= 1
			}
			m, ticks := newMachine(t, s.genesis), 0
			m.Expect(nil, grounds, func() {})
			m.OnTick(func(tlog.Tree) { ticks++ })
			for rest := s.entries; len(rest) > 0; {
				size := min(1+random.IntN(len(s.entries)), len(rest))
				m.apply(rest[:size]...)
				must(0, m.Load(m.store))
				rest = rest[size:]
			}
			if missed := m.MissedGrounds() != 0; missed == isTrue || (missed && ticks > 0) {
				t.Fatalf("with grounds at entry %d that are %v, it has missed them: %v, and gave %d ticks", entry.Index, isTrue, missed, ticks)
			}
		}
	}
}
