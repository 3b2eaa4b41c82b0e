package keyring

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

var openingSeed = bytes.Repeat([]byte("seed"), bfv.SeedSize/4)

// testOpening opens nothing, which the ring cannot tell.
func testOpening() *bfv.Opening {
	return must(bfv.ParseOpening(slices.Concat(openingSeed, bytes.Repeat([]byte{7}, 300))))
}

func check(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// Whichever secret is left, and whenever the opening was kept, the answer stands.
func TestAnAnswerLastsAsLongAsAnySecret(t *testing.T) {
	keep := func(r *Ring, seat Seat) error { return r.Keep(seat, testOpening()) }
	answer := func(r *Ring, seat Seat) error { return r.Answer(seat, bfv.Digest{1}) }
	erase := func(r *Ring, seat Seat) error { return r.Erase(seat.Epoch) }
	forget := func(r *Ring, seat Seat) error { return r.Forget(seat.Job) }
	for name, steps := range map[string][]func(*Ring, Seat) error{
		"answer, keep, erase":        {answer, keep, erase},
		"keep, answer, erase":        {keep, answer, erase},
		"keep, erase, answer":        {keep, erase, answer},
		"keep, answer, forget":       {keep, answer, forget},
		"keep, answer, forget, keep": {keep, answer, forget, keep, erase},
	} {
		ring := open(t.TempDir())
		seat := seatOf(must(ring.Generate(bfv.V2, 1, time.Now())), 9)
		for _, step := range steps {
			check(t, step(ring, seat))
			ring = open(ring.dir)
		}
		if err := ring.Answer(seat, bfv.Digest{2}); !errors.Is(err, ErrOtherTotal) {
			t.Errorf("%s: another total got %v", name, err)
		}
		check(t, answer(ring, seat))
	}
}

func TestForget(t *testing.T) {
	ring := open(t.TempDir())
	seat := seatOf(must(ring.Generate(bfv.V2, 1, time.Now())), 9)
	check(t, errors.Join(ring.Keep(seat, testOpening()), ring.Erase(1)))
	if !bytes.Equal(must(ring.ReadBack(seat)).Bytes(), testOpening().Bytes()) {
		t.Fatal("another opening came back")
	}
	blocks := filepath.Join(t.TempDir(), "blocks")
	check(t, errors.Join(os.Link(ring.path(pollFormat, 9), blocks), ring.Forget(9)))
	if bytes.Contains(must(os.ReadFile(blocks)), openingSeed) {
		t.Error("the secret was unlinked but not overwritten")
	}
	if err := ring.Answer(seat, bfv.Digest{1}); !errors.Is(err, ErrNoSecret) || len(must(os.ReadDir(ring.dir))) > 0 {
		t.Errorf("with nothing left, an answer got %v", err)
	}
}

func TestADamagedOpeningIsNeverUsedAndCanBeReplaced(t *testing.T) {
	ring := open(t.TempDir())
	seat := seatOf(must(ring.Generate(bfv.V2, 1, time.Now())), 9)
	check(t, ring.Keep(seat, testOpening()))
	contents := must(os.ReadFile(ring.path(pollFormat, 9)))
	contents[slotSize+200] ^= 3
	check(t, os.WriteFile(ring.path(pollFormat, 9), contents, 0o600))
	if _, err := ring.ReadBack(seat); err == nil {
		t.Error("the damage was not noticed")
	}
	if ring = open(ring.dir); ring.Keeps(seat) || !slices.Equal(ring.Polls(), []uint64{9}) {
		t.Error("the opening is still in use, or would never be erased")
	}
	check(t, ring.Keep(seat, testOpening()))
	must(ring.ReadBack(seat))
}

func TestAFolderThatGoesIsWrittenAgain(t *testing.T) {
	ring := open(t.TempDir())
	seat := seatOf(must(ring.Generate(bfv.V2, 1, time.Now())), 9)
	must(ring.Generate(bfv.V2, 2, time.Now()))
	check(t, errors.Join(ring.Keep(seat, testOpening()), ring.Answer(seat, bfv.Digest{1}), ring.Erase(2), os.RemoveAll(ring.dir)))
	if paths := must(ring.Mend()); len(paths) != 2 {
		t.Errorf("wrote %v again", paths)
	}
	restarted := open(ring.dir)
	if err := restarted.Answer(seat, bfv.Digest{2}); !errors.Is(err, ErrOtherTotal) || !restarted.Keeps(seat) || len(restarted.Epochs()) != 1 {
		t.Errorf("another total got %v, with epochs %v", err, restarted.Epochs())
	}

	check(t, errors.Join(os.RemoveAll(ring.dir), os.WriteFile(ring.dir, nil, 0o600)))
	if ring.Secure(seat) == nil {
		t.Error("secrets that cannot be written are called secure")
	}
}

func TestMendTakesOpeningsInTurnUntilOneIsDamaged(t *testing.T) {
	ring := open(t.TempDir())
	key := must(ring.Generate(bfv.V3, 1, time.Now()))
	const polls = 2*openingsPerMend + 1
	for job := range polls {
		check(t, ring.Keep(seatOf(key, job+1), testOpening()))
	}
	check(t, errors.Join(os.Remove(ring.path(pollFormat, openingsPerMend+1)), os.Remove(ring.path(pollFormat, polls))))
	if first, second := must(ring.Mend()), must(ring.Mend()); len(first) != 0 || len(second) != 2 {
		t.Errorf("it mended %v, and then %v", first, second)
	}
}

func TestAKeyKeepsItsFormAcrossARestart(t *testing.T) {
	for _, version := range []bfv.Version{bfv.V2, bfv.V3} {
		dir := t.TempDir()
		made := must(open(dir).Generate(version, 1, time.Now()))
		if got := open(dir).Key(1).Public(); got.Digest() != made.Digest || !bytes.Equal(got.Bytes(), made.Secret.PublicFor(version).Bytes()) {
			t.Errorf("a key of version %d came back with %d bytes", version, len(got.Bytes()))
		}
	}
}

func TestALossThatSecureMendsIsStillReported(t *testing.T) {
	ring := open(t.TempDir())
	key := must(ring.Generate(bfv.V3, 1, time.Now()))
	seat := seatOf(key, 9)
	if check(t, ring.Secure(seat)); ring.TakeRewritten() != nil {
		t.Error("a sound file was reported")
	}
	check(t, errors.Join(os.RemoveAll(ring.dir), ring.Secure(seat)))
	if first, second := ring.TakeRewritten(), ring.TakeRewritten(); len(first) != 1 || first[0] != key.path || second != nil {
		t.Errorf("it reported %v, and then %v", first, second)
	}
}
