package keyring

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

func TestDamageAfterTheRereadingAllowsNoSecondAnswer(t *testing.T) {
	t.Run("in turn", func(t *testing.T) { damageAfterTheRereading(t, (*Ring).AnswerSecured) })
	t.Run("at once", func(t *testing.T) { damageAfterTheRereading(t, (*Ring).AnswerAtOnce) })
}

func damageAfterTheRereading(t *testing.T, answer func(*Ring, Seat, bfv.Digest) error) {
	for name, damage := range map[string]func(path string, old []byte) error{
		"none":     func(string, []byte) error { return nil },
		"removed":  func(path string, _ []byte) error { return os.Remove(path) },
		"emptied":  func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"cut":      func(path string, old []byte) error { return os.Truncate(path, int64(len(old)-extentSize+slotSize)) },
		"restored": func(path string, old []byte) error { return os.WriteFile(path, old, 0o600) },
	} {
		ring := open(t.TempDir())
		key := must(ring.Generate(bfv.V3, 1, time.Now()))
		seat := seatOf(key, 1)
		check(t, ring.Keep(seat, testOpening()))
		old := map[string][]byte{key.path: nil, ring.kept(seat).path: nil}
		for path := range old {
			old[path] = must(os.ReadFile(path))
		}
		check(t, errors.Join(ring.Answer(seatOf(key, 2), bfv.Digest{}), ring.Secure(seat)))
		for path, contents := range old {
			check(t, damage(path, contents))
		}
		check(t, answer(ring, seat, bfv.Digest{1}))

		restarted := open(ring.dir)
		for _, r := range []*Ring{ring, restarted} {
			if answer(r, seat, bfv.Digest{2}) == nil || r.Answer(seat, bfv.Digest{2}) == nil {
				t.Errorf("%s: a second total was answered", name)
			}
		}
		if err := restarted.Answer(seat, bfv.Digest{1}); err != nil && name != "emptied" {
			t.Errorf("%s: the secret is lost: %v", name, err)
		}
	}
}

func BenchmarkAnswerSecured(b *testing.B) {
	ring := open(b.TempDir())
	key := must(ring.Generate(bfv.V3, 1, time.Now()))
	for job := 0; b.Loop(); job++ {
		check(b, ring.AnswerSecured(seatOf(key, job), bfv.Digest{}))
	}
}
