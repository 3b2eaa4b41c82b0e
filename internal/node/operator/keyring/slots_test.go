package keyring

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

func digestOf(number int) bfv.Digest { return sha256.Sum256(fmt.Append(nil, number)) }

// answeredRing has an epoch key and an opening, each with one answer.
func answeredRing(t *testing.T) (*Ring, Seat) {
	ring := open(t.TempDir())
	seat := seatOf(must(ring.Generate(bfv.V3, 1, time.Now())), 9)
	check(t, errors.Join(ring.Keep(seat, testOpening()), ring.Answer(seat, digestOf(1))))
	return ring, seat
}

func TestNoFlippedBitCostsASecretOrAnAnswer(t *testing.T) {
	ring, _ := answeredRing(t)
	for _, f := range ring.files(1) {
		want := f.contents()
		// The free room is all alike, so three slots stand for it.
		for at := range f.next + 3*slotSize {
			contents := bytes.Clone(want)
			contents[at] ^= 1 << (at % 8)
			var got *file
			if key, err := ring.decodeKey(bytes.Clone(contents)); err == nil {
				got = key.file
			} else if k, err := ring.decodeKept(contents); err == nil {
				clear(k.prefix[slotSize+k.length:])
				got = k.file
			}
			if got == nil || !bytes.Equal(got.contents(), want) {
				t.Fatalf("%s is not read as it was, after a flip in byte %d", f.path, at)
			}
		}
	}
}

func TestDamageToTheFreeRoomCostsNothing(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"its last bit":        func(b []byte) []byte { b[len(b)-1] ^= 1; return b },
		"its first byte":      func(b []byte) []byte { b[len(b)-extentSize+2*slotSize] = 0xff; return b },
		"an answer's padding": func(b []byte) []byte { b[len(b)-extentSize+slotSize+answerSize] = 0xff; return b },
		"a block of noise":    func(b []byte) []byte { rand.NewChaCha8([32]byte{}).Read(b[4096:8192]); return b },
		"a byte less":         func(b []byte) []byte { return b[:len(b)-1] },
		"a byte more":         func(b []byte) []byte { return append(b, '\n') },
	} {
		ring, seat := answeredRing(t)
		for _, f := range ring.files(1) {
			check(t, os.WriteFile(f.path, damage(f.contents()), 0o600))
		}
		ring = open(ring.dir)
		if ring.Pinned(seat) == nil || !ring.Keeps(seat) {
			t.Fatalf("%s: a secret was given up", name)
		}
		if err := ring.Answer(seat, digestOf(2)); !errors.Is(err, ErrOtherTotal) {
			t.Errorf("%s: another total got %v", name, err)
		}
		check(t, ring.Answer(seat, digestOf(1)))
		if left := must(open(ring.dir).Mend()); len(left) > 0 {
			t.Errorf("%s: %v were left damaged", name, left)
		}
	}
}
