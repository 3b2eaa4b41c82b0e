package bfv

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// A dealingCheat changes a dealing at any of the steps of [Job.Deal].
type dealingCheat struct {
	witness func(dealingWitness[int8])
	secret  func(x0 vector)
	degree  int // added to the sharing's
	shares  func(field.Matrix)
	body    func([]byte) []byte
}

func (c *committee) cheatAtDealing(dealer int, cheat dealingCheat) (dealing []byte, witness []int8) {
	p, r, random := c.params, newRing(c.params.Profile), transcript.Secret()
	defer r.Release()
	witness = p.drawDealingWitness(random)
	if cheat.witness != nil {
		cheat.witness(cutDealingWitness(p, witness))
	}
	recipients := must(c.recipients(r, dealer, c.keys))
	honest, first := p.firstShares(r, recipients, witness), r.Matrix(p.Threshold+cheat.degree, p.width())
	random.Elements(first.Row(first.Rows - 1))
	for j := range honest.Rows {
		copy(first.Row(j), honest.Row(j))
	}
	if cheat.secret != nil {
		cheat.secret(first.Row(0))
	}
	shares := extendShares(r, first, p.Members)
	if cheat.shares != nil {
		cheat.shares(shares)
	}
	body := c.dealingBody(r, recipients, witness, shares)
	if cheat.body != nil {
		body = cheat.body(body)
	}
	statement := must(c.dealingStatement(r, dealer, recipients, body))
	return append(body, must(proof.Prove(p.Profile.proofs(), statement, witness))...), witness
}

func TestBadDealingsAreRefused(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		c := drawCommittee(testSpec(profile, 4, 3))
		p, n := c.params, profile.Degree()
		shortSlice := field.PackedLen(2*n + p.Slots)
		type witness = dealingWitness[int8]
		offByOne := func(member, entry int) dealingCheat {
			return dealingCheat{shares: func(m field.Matrix) { m.Row(member - 1)[entry] = field.Add(m.Row(member - 1)[entry], 1) }}
		}
		flip := func(at int) dealingCheat { return dealingCheat{body: func(b []byte) []byte { return flipped(b, at) }} }
		smudge := func(digits, firstDigit int8, beyond int64) dealingCheat {
			return dealingCheat{
				witness: func(w witness) { fill(w.smudging, digits); w.smudging[0] = firstDigit },
				secret:  func(x vector) { x[n] = field.Add(x[n], field.FromInt(beyond)) },
			}
		}
		for _, test := range []struct {
			name  string
			cheat dealingCheat
			flaws []string
		}{
			{"honest", dealingCheat{}, nil},
			{"a key share off the polynomial", offByOne(3, 0), []string{"degree"}},
			{"a share that is not its mask's negative", offByOne(1, 0), []string{"C3"}},
			{"a smudging share off the polynomial", offByOne(4, p.width()-1), []string{"degree"}},
			{"degree t", dealingCheat{degree: 1}, []string{"degree"}},
			{"shares of another key", dealingCheat{secret: func(x vector) { x[1] = field.Add(x[1], 1) }}, []string{"degree"}},
			{"a wrong b_i", flip(0), []string{"b_i"}},
			{"a wrong C1", flip(profile.KeySize() + shortSlice), []string{"C1"}},
			{"a wrong C2", flip(2*profile.KeySize() + 2*shortSlice), []string{"C3", "degree"}},
			{"a wrong C3", flip(p.dealingBodySize() - 1), []string{"C3"}},
			{"E = β", smudge(1, 1, 0), nil},
			{"E = -β", smudge(-1, -1, 0), nil},
			{"E = β + 1", smudge(1, 1, 1), []string{"degree"}},
			{"E = -β - 1", smudge(-1, -1, -1), []string{"degree"}},
			{"E = β + 1 with a digit of 2", smudge(1, 2, 0), []string{"trits"}},
			{"E = -β - 1 with a digit of -2", smudge(-1, -2, 0), []string{"trits"}},
			{"a 2 in s", dealingCheat{witness: func(w witness) { w.s[0] = 2 }}, []string{"trits"}},
			{"a 2 in the last e3", dealingCheat{witness: func(w witness) { w.slices[3].e3[p.width()-1] = 2 }}, []string{"trits"}},
		} {
			t.Run(test.name, func(t *testing.T) {
				dealing, witness := c.cheatAtDealing(2, test.cheat)
				checkCheat(t, c.dealingSystem(dealing), witness, c.VerifyDealing(2, c.keys, dealing), test.flaws...)
			})
		}
	})
}

func TestDealingIsBound(t *testing.T) {
	c := drawCommittee(testSpec(Toy, 3, 2))
	dealing := must(c.Deal(1, c.keys))
	swapped := []*OperatorKey{c.keys[0], c.keys[2], c.keys[1]}

	wantError(t, "unchanged", c.VerifyDealing(1, c.keys, dealing), nil)
	wantError(t, "another dealer", c.VerifyDealing(2, c.keys, dealing), ErrBadProof)
	wantError(t, "another job", c.otherJob().VerifyDealing(1, c.keys, dealing), ErrBadProof)
	wantError(t, "dealer 0", c.VerifyDealing(0, c.keys, dealing), ErrNotMember)
	wantError(t, "swapped keys", c.VerifyDealing(1, swapped, dealing), ErrWrongKey)
	wantError(t, "too few keys", c.VerifyDealing(1, c.keys[:2], dealing), ErrWrongKey)
	wantError(t, "no proof", c.VerifyDealing(1, c.keys, dealing[:c.params.dealingBodySize()]), ErrMalformed)
	_, err := c.Deal(1, swapped)
	wantError(t, "dealing to swapped keys", err, ErrWrongKey)
}

func TestSumsOfDealings(t *testing.T) {
	c := newCommittee(testSpec(Toy, 4, 3))
	var running [][]byte
	for _, dealing := range c.dealings {
		parts := must(c.params.SplitDealing(dealing))
		if !bytes.Equal(slices.Concat(parts.KeyPart, slices.Concat(parts.Slices...), parts.Proof), dealing) {
			t.Error("a dealing is not the concatenation of its parts")
		}
		running = [][]byte{must(SumKey(Toy, append(running, parts.KeyPart)...)).Bytes()}
	}
	if KeyDigest(running[0]) != c.key.Digest() {
		t.Error("a running sum gave another key")
	}
	_, err := SumKey(Toy)
	wantError(t, "a key of no parts", err, ErrThreshold)
	_, err = c.params.SumSlices(c.dealings[1:])
	wantError(t, "slices of t - 1 dealings", err, ErrThreshold)
}
