package bfv

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv/bfvtest"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

func fuzzPanel() panel { return newPanel(panelSpec(Toy, 3, 2, 10, 2), true) }

func FuzzOperatorKeyV3(f *testing.F) {
	bfvtest.Fuzz(f, fuzzPanel().keys[1].Bytes(), func(data []byte) ([]byte, error) {
		key, err := ParseOperatorKeyFor(V3, Toy, data)
		if err != nil {
			return nil, err
		}
		return field.AppendPacked(nil, refOfBytes(key.Bytes()).scaled(1)), nil
	}, ErrMalformed)
}

func FuzzDealingV3(f *testing.F) {
	c := fuzzPanel()
	bfvtest.Fuzz(f, c.dealings[0], c.decodeDealing, ErrMalformed, ErrBadProof)
}

func FuzzSliceV3(f *testing.F) {
	c := fuzzPanel()
	bfvtest.Fuzz(f, c.slices[1], func(data []byte) ([]byte, error) {
		if _, err := c.Open(c.key.Digest(), 2, c.secrets[1], data); err != nil {
			return nil, err
		}
		return sumPacked(Toy, "a slice", c.params.sliceLen(), [][]byte{data})
	}, ErrMalformed, ErrWrongKey)
}

func FuzzStoredOpening(f *testing.F) {
	c := fuzzPanel()
	valid := must(c.Open(c.key.Digest(), 2, c.secrets[1], c.slices[1])).Bytes()
	bfvtest.Fuzz(f, valid, func(data []byte) ([]byte, error) {
		opening, err := ParseOpening(data)
		if err == nil {
			_, err = c.ResumeShare(opening)
		}
		return valid, err
	}, ErrMalformed, ErrWrongKey, ErrNotMember)
}

func FuzzTotal(f *testing.F) {
	c := fuzzPanel()
	total, _ := c.totalOf(SlotRange{0, 10}, SlotRange{2, 7})
	bfvtest.Fuzz(f, total.Bytes(), func(data []byte) ([]byte, error) {
		parsed, err := c.params.ParseTotal(data)
		if err != nil {
			return nil, err
		}
		var sums []Sum
		c0 := refOfBytes(parsed.C0())
		for i, slots := range parsed.Ranges() {
			sum := must(NewCiphertext(Toy, c.params.Slots))
			copy(sum.c1(), coefficientsOf(parsed.c1()[i]))
			copy(slots.of(sum.c0()), c0.next(slots.Len()))
			sums = append(sums, Sum{slots, sum})
		}
		return must(c.params.NewTotal(parsed.Context(), sums)).Bytes(), nil
	}, ErrMalformed)
}

func FuzzAnswer(f *testing.F) {
	c := fuzzPanel()
	total, _ := c.fullTotal()
	share, verifier := must(c.prover(1).Answer(total)), c.verifier(1)
	valid := slices.Concat(share.Value, share.Proof)
	bfvtest.Fuzz(f, valid, func(data []byte) ([]byte, error) {
		cut := min(len(data), len(share.Value))
		return valid, verifier.VerifyAnswer(total, Share{Value: data[:cut], Proof: data[cut:]})
	}, ErrMalformed, ErrBadProof)
}

func FuzzRelease(f *testing.F) {
	c := fuzzPanel()
	valid := c.release()
	bfvtest.Fuzz(f, valid, func(data []byte) ([]byte, error) {
		_, err := c.verifyRelease(data)
		return valid, err
	}, ErrMalformed, ErrBadProof)
}

// Equal values interpolate to themselves, and an equal pad takes them off again.
func FuzzRecombine(f *testing.F) {
	c := fuzzPanel()
	bfvtest.Fuzz(f, c.pad(), func(data []byte) ([]byte, error) {
		slots, err := c.params.Recombine(data, []MemberValue{{1, data}, {3, data}}, data)
		return field.AppendPacked(nil, slots), err
	}, ErrMalformed)
}
