package bfv

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

func TestTotalsThatAJobCannotDecryptAreRefused(t *testing.T) {
	p := must(NewParams(panelSpec(Toy, 3, 2, 16, 2)))
	zero := must(NewCiphertext(Toy, 16))
	whole := Sum{SlotRange{0, 16}, zero}
	for name, sums := range map[string][]Sum{
		"no sums":            nil,
		"no slots":           {{SlotRange{3, 3}, zero}},
		"K + 1 slots":        {whole, whole, whole, {SlotRange{0, 1}, zero}},
		"slot k":             {{SlotRange{1, 17}, zero}},
		"slot -1":            {{SlotRange{-1, 3}, zero}},
		"a backward range":   {whole, {SlotRange{3, 2}, zero}},
		"another job's sums": {{SlotRange{0, 1}, must(NewCiphertext(Toy, 15))}},
	} {
		_, err := p.NewTotal(Digest{}, sums)
		wantError(t, name, err, ErrMalformed)
	}
	data := must(p.NewTotal(Digest{}, []Sum{whole, whole, whole})).Bytes()
	if len(data) != Toy.TotalSize(3, 48) {
		t.Errorf("a total has %d bytes, and is said to have %d", len(data), Toy.TotalSize(3, 48))
	}
	for length := range data {
		_, err := p.ParseTotal(data[:length])
		wantError(t, "a total cut short", err, ErrMalformed)
	}
}

func TestEveryByteOfATotalIsInItsDigest(t *testing.T) {
	c := newPanel(panelSpec(Toy, 3, 2, 16, 2), false)
	total, _ := c.totalOf(SlotRange{0, 0}, SlotRange{2, 9})
	if TotalDigest(total.Context(), total.C1Digest(), total.C0()) != total.Digest() || total.Context() != (Digest{7}) {
		t.Error("a total's parts do not give its digest")
	}
	for at := range total.Bytes() {
		if other, err := c.params.ParseTotal(flipped(total.Bytes(), at)); err == nil && other.Digest() == total.Digest() {
			t.Fatalf("byte %d is not", at)
		}
	}
}

func TestRecombineRefusesWhatIsNotTSharesOfATotal(t *testing.T) {
	p, value := must(NewParams(panelSpec(Toy, 3, 2, 16, 0))), make([]byte, field.PackedLen(16))
	recombine := func(c0, pad []byte, shares ...MemberValue) error {
		_, err := p.Recombine(c0, shares, pad)
		return err
	}
	one, two, long := MemberValue{1, value}, MemberValue{2, value}, make([]byte, field.PackedLen(17))
	wantError(t, "t shares", recombine(value, nil, one, two), nil)
	wantError(t, "t - 1 shares", recombine(value, nil, one), ErrThreshold)
	wantError(t, "one share twice", recombine(value, nil, one, one), ErrThreshold)
	wantError(t, "a stranger's share", recombine(value, nil, one, MemberValue{4, value}), ErrNotMember)
	wantError(t, "a longer value", recombine(value, nil, one, MemberValue{2, long}), ErrMalformed)
	wantError(t, "K + 1 slots", recombine(long, nil, MemberValue{1, long}, MemberValue{2, long}), ErrMalformed)
	wantError(t, "a pad and no lock", recombine(value, value, one, two), ErrInvalidJob)
}
