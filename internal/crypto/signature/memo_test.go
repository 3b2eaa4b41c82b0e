package signature

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
)

func TestAMemoVouchesOnlyForWhatHasHeld(t *testing.T) {
	key, private, _ := ed25519.GenerateKey(nil)
	other, _, _ := ed25519.GenerateKey(nil)
	message := []byte("a total")
	signed := ed25519.Sign(private, message)
	claims := []Claim{
		{Key: key, Message: message, Signature: signed},
		{Key: other, Message: message, Signature: signed},
		{Key: key, Message: []byte("another"), Signature: signed},
		{Key: key, Message: message, Signature: ed25519.Sign(private, nil)},
		// The same bytes, divided elsewhere.
		{Key: key, Message: message[1:], Signature: slices.Concat(signed, message[:1])},
		{Key: key[:31], Message: message, Signature: slices.Concat(key[31:], signed)},
		{Key: key, Message: nil, Signature: ed25519.Sign(private, nil)},
	}
	want := []bool{true, false, false, false, false, false, true}
	var m Memo
	if learnt, held := m.Learn(claims[:6]), m.WhichHold(claims); !slices.Equal(learnt, want[:6]) || !slices.Equal(held, want) || len(m.newer) != 1 {
		t.Errorf("it learnt %v, remembers %d, and then said %v", learnt, len(m.newer), held)
	}
	for i := range 2 * memoClaims {
		m.add(Claim{Message: fmt.Append(nil, i)}.digest())
	}
	if m.has(claims[0].digest()) || len(m.newer)+len(m.older) > 2*memoClaims || !m.WhichHold(claims)[0] {
		t.Errorf("it keeps %d claims, and the first: %v", len(m.newer)+len(m.older), m.has(claims[0].digest()))
	}
}
