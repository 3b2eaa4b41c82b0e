package bfv

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

func bump(v vector, at int, by int64) {
	at = (at + len(v)) % len(v)
	v[at] = field.Add(v[at], field.FromInt(by))
}

// A dealerCheat strays from [Job.Deal] at one seat.
type dealerCheat struct {
	// both changes the witness before the body is made of it, and dealt changes it for the body alone.
	both, dealt func(dealerSecret[field.Element], sliceOpening)
	lines       func(keyPart vector, lines sliceLines)
}

func tritsOf(v vector) (trits []int8) {
	for _, x := range centered(v) {
		trits = append(trits, int8(x))
	}
	return trits
}

func (c panel) cheatAsDealer(t *testing.T, seat int, cheat dealerCheat) (dealing []byte, witness []int8) {
	p, r := c.params, testRing(t, c.params.Profile)
	d := must(c.newDealer(r, 1, c.keys))
	changed := func(trits []int8, change func(dealerSecret[field.Element], sliceOpening)) []int8 {
		all := elementsOf(trits)
		if rest := all; change != nil {
			secret := takeDealerSecret(p, &rest)
			change(secret, d.cutOpening(rest[(seat-1)*d.openingLen():][:d.openingLen()]))
		}
		return tritsOf(all)
	}
	witness = changed(p.drawDealingWitness(transcript.Secret()), cheat.both)
	body := d.body(r, changed(witness, cheat.dealt))
	if cheat.lines != nil {
		parts := p.cutDealing(body)
		keyPart, slice := refOfBytes(parts.KeyPart), refOfBytes(parts.Slices[seat-1])
		cheat.lines(keyPart, d.cutLines(slice))
		copy(parts.KeyPart, field.AppendPacked(nil, keyPart))
		copy(parts.Slices[seat-1], field.AppendPacked(nil, slice))
	}
	return append(body, must(proof.Prove(p.dealingProofs(), must(d.statement(r, body)), witness))...), witness
}

func TestEachFaultInADealingIsRefused(t *testing.T) {
	type secret = dealerSecret[field.Element]
	c := drawPanel(panelSpec(Toy, 3, 2, 100, 2), true)
	try := func(name string, seat int, cheat dealerCheat, flaws ...string) {
		t.Run(fmt.Sprintf("%s at seat %d", name, seat), func(t *testing.T) {
			dealing, witness := c.cheatAsDealer(t, seat, cheat)
			checkCheat(t, c.refDealing(dealing), witness, c.VerifyDealing(1, c.keys, dealing), flaws...)
		})
	}
	try("honest", 1, dealerCheat{})
	try("E = β", 1, dealerCheat{both: func(w secret, _ sliceOpening) { fill(w.smudging, 1) }})
	entries := []int{-1, 0} // the last and the first
	if testing.Short() {
		entries = entries[:1]
	}
	for _, at := range entries {
		two := func(v vector) { v[(at+len(v))%len(v)] = 2 }
		try("a 2 in s", 1, dealerCheat{both: func(w secret, _ sliceOpening) { two(w.s) }}, "trits")
		try("a 2 in e", 1, dealerCheat{both: func(w secret, _ sliceOpening) { two(w.e) }}, "trits")
		try("a 2 in E", 1, dealerCheat{both: func(w secret, _ sliceOpening) { two(w.smudging) }}, "trits")
		try("another E or pad", 1, dealerCheat{dealt: func(w secret, _ sliceOpening) { bump(w.smudging, at, 1) }}, "degree")
		try("a wrong b_i", 1, dealerCheat{lines: func(b vector, _ sliceLines) { bump(b, at, 1) }}, "b_i")
		try("a wrong A2", 3, dealerCheat{lines: func(_ vector, l sliceLines) { bump(l.a2, at, 1) }}, "degree")

		for _, seat := range []int{1, 3, 4} { // with no A2, with one, and the lock
			for i, name := range []string{"A1", "C", "A4", "A3"} {
				try("a wrong "+name, seat, dealerCheat{lines: func(_ vector, l sliceLines) { bump([]vector{l.a1, l.c, l.a4, l.a3}[i], at, 1) }}, name)
			}
			for name := range (sliceOpening{}).parts() {
				try("a 2 in "+name, seat, dealerCheat{both: func(_ secret, o sliceOpening) { two(o.parts()[name]) }}, "trits")
			}
		}
	}
}

func TestAVersion3DealingIsBound(t *testing.T) {
	c := drawPanel(panelSpec(Toy, 3, 2, 16, 0), true)
	dealing := must(c.Deal(1, c.keys))
	wantError(t, "unchanged", c.VerifyDealing(1, c.keys, dealing), nil)
	wantError(t, "another dealer", c.VerifyDealing(2, c.keys, dealing), ErrBadProof)
	wantError(t, "another job", c.otherJob().VerifyDealing(1, c.keys, dealing), ErrBadProof)
	wantError(t, "the lock as a dealer", c.VerifyDealing(4, c.keys, dealing), ErrNotMember)
	for name, keys := range map[string][]*OperatorKey{
		"no lock key":                   c.keys[:3],
		"a nil lock key":                {c.keys[0], c.keys[1], c.keys[2], nil},
		"another lock key":              {c.keys[0], c.keys[1], c.keys[2], c.keys[1]},
		"the first third of an old key": {c.secrets[0].PublicFor(V3), c.keys[1], c.keys[2], c.keys[3]},
	} {
		_, err := c.Deal(1, keys)
		wantError(t, name, err, ErrWrongKey)
		wantError(t, name, c.VerifyDealing(1, keys, dealing), ErrWrongKey)
	}
	slice := must(c.params.SplitDealing(dealing)).Slices[3]
	for _, count := range []int{1, 3} {
		_, err := c.params.AddSlices(4, slices.Repeat([][]byte{slice}, count))
		wantError(t, "other than t slices", err, ErrThreshold)
	}
	_, err := c.params.AddSlices(5, [][]byte{slice, slice})
	wantError(t, "a seat beyond the lock", err, ErrNotMember)
}

func TestOneSeedServesBothVersions(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		secret := must(GenerateOperatorSecret(profile, testNetwork))
		long, short := secret.Public().Bytes(), secret.PublicFor(V3).Bytes()
		if len(long) != 3*len(short) || !bytes.HasPrefix(long, short) {
			t.Error("a new key is not the first third of an old one")
		}
		for _, data := range [][]byte{long, short} {
			if must(ParseOperatorKeyFor(V3, profile, data)).Digest() != OperatorKeyDigest(data) {
				t.Error("a key's digest is not that of all its bytes")
			}
		}
		_, err := ParseOperatorKeyFor(V2, profile, short)
		wantError(t, "a new key for version 2", err, ErrMalformed)
		_, err = ParseOperatorKeyFor(V3, profile, long[:2*len(short)])
		wantError(t, "two thirds of a key", err, ErrMalformed)
	})
}

func TestZeroAndCopiedKeysStopNobodyElse(t *testing.T) {
	spec := panelSpec(Toy, 5, 3, 16, 0)
	c := drawPanel(spec, false)
	c.keys[1], c.keys[3] = must(ParseOperatorKeyFor(V3, Toy, make([]byte, Toy.KeySize()))), c.keys[0]
	c.pin(spec)
	total, plain := c.dealt().fullTotal()
	if !c.decrypts(must(c.params.Recombine(total.C0(), c.answers(t, total, 1, 3, 5), nil)), plain) {
		t.Error("wrong slots")
	}
}

// A tally would be right with no smudging at all, or with one value for every sum.
func TestEverySlotHasSmudgingOfItsOwn(t *testing.T) {
	c := newPanel(panelSpec(Toy, 3, 2, 250, 21), false)
	p := c.params
	total := must(p.NewTotal(Digest{}, slices.Repeat([]Sum{{SlotRange{0, p.Slots}, must(NewCiphertext(Toy, p.Slots))}}, 22)))
	smudging := must(p.Recombine(total.C0(), c.answers(t, total, 1, 2), nil))
	// Each dealer adds 16 values that are uniform within ±β/16. The estimate's own deviation is 1%.
	if got := deviation(smudging) / (float64(p.Beta) * math.Sqrt(2.0/48)); math.Abs(got-1) > 0.08 {
		t.Errorf("the smudging has %.3f times the deviation that it should", got)
	}
	slices.Sort(smudging)
	if distinct := len(slices.Compact(smudging)); distinct < p.Decrypted-3 {
		t.Errorf("%d values for %d slots", distinct, p.Decrypted)
	}
}

// Two slices under one r would show the difference of their shares. Their A1's would differ only by noise.
func TestEverySliceHasAnROfItsOwn(t *testing.T) {
	c := newPanel(panelSpec(Toy, 3, 2, 16, 0), true)
	r := newRing(Toy)
	defer r.Release()
	var firsts []field.Element
	for range 2 {
		for _, slice := range must(c.params.SplitDealing(must(c.Deal(1, c.keys)))).Slices {
			first := must(r.unpack("A1", r.degree, slice[:Toy.KeySize()]))[0]
			for i, earlier := range firsts {
				if gap := field.Centered(field.Sub(first, earlier)); -2 <= gap && gap <= 2 {
					t.Errorf("slices %d and %d have one r", i, len(firsts))
				}
			}
			firsts = append(firsts, first)
		}
	}
}
