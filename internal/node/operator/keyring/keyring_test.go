package keyring

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

var network = [32]byte{1}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func open(dir string) *Ring { return must(Open(dir, bfv.Toy, network)) }

func seatOf(key *Key, job int) Seat {
	return Seat{Job: uint64(job), Digest: digestOf(job), Epoch: key.Epoch, KeyDigest: key.Digest}
}

func TestKeysSurviveARestart(t *testing.T) {
	dir, created := t.TempDir(), time.UnixMilli(1_800_000_000_000)
	made := must(open(dir).Generate(bfv.V2, 7, created))
	ring := open(dir)
	if key := ring.Key(7); key == nil || key.Secret.Public().Digest() != made.Digest || !key.Created.Equal(created) {
		t.Fatal("another key came back")
	}
	if _, err := ring.Generate(bfv.V2, 7, created); err == nil || open(dir).Key(7).Digest != made.Digest {
		t.Error("an epoch's key was replaced")
	}
	if _, err := Open(dir, bfv.Toy, [32]byte{2}); err == nil {
		t.Error("another network took the keys")
	}
}

func TestOneTotalForEachJob(t *testing.T) {
	dir := t.TempDir()
	ring := open(dir)
	key := must(ring.Generate(bfv.V2, 1, time.Now()))
	const jobs = 2*extentSize/slotSize + 5 // the file must grow twice

	// Two totals race for every job, and exactly one may win.
	var winners [jobs]atomic.Int32
	var answers sync.WaitGroup
	for job := range jobs {
		for total := range byte(2) {
			answers.Go(func() {
				err := ring.Answer(seatOf(key, job), bfv.Digest{total})
				if err == nil {
					winners[job].Add(1 + int32(total))
				} else if !errors.Is(err, ErrOtherTotal) {
					t.Error(err)
				}
			})
		}
	}
	answers.Wait()

	ring = open(dir)
	for job := range jobs {
		id, winner := seatOf(key, job), byte(winners[job].Load()-1)
		if winner > 1 {
			t.Fatalf("job %d: both totals were answered, or neither", job)
		}
		if err := ring.Answer(id, bfv.Digest{1 - winner}); !errors.Is(err, ErrOtherTotal) {
			t.Fatalf("job %d: after a restart the other total got %v", job, err)
		}
		if err := ring.Answer(id, bfv.Digest{winner}); err != nil {
			t.Fatalf("job %d: the same total again: %v", job, err)
		}
	}
}

func TestDamageCondemnsTheKey(t *testing.T) {
	damages := map[string]func([]byte) []byte{
		"header":    func(b []byte) []byte { b[80] ^= 3; return b },
		"answer":    func(b []byte) []byte { b[slotSize+3] ^= 3; return b },
		"cut short": func(b []byte) []byte { return b[:slotSize+40] },
		"empty":     func([]byte) []byte { return nil },
	}
	for name, damage := range damages {
		ring := open(t.TempDir())
		if err := ring.Answer(seatOf(must(ring.Generate(bfv.V2, 1, time.Now())), 1), digestOf(2)); err != nil {
			t.Fatal(err)
		}
		os.WriteFile(ring.path(epochFormat, 1), damage(must(os.ReadFile(ring.path(epochFormat, 1)))), 0o600)
		if ring = open(ring.dir); ring.Key(1) != nil || !slices.Equal(ring.Epochs(), []uint64{1}) {
			t.Errorf("%s: the key is still in use, or would never be erased", name)
		}
	}
}

func TestErase(t *testing.T) {
	ring := open(t.TempDir())
	old, current := must(ring.Generate(bfv.V2, 1, time.Now())), must(ring.Generate(bfv.V2, 2, time.Now()))
	// A second name shows what becomes of the file's blocks.
	blocks := filepath.Join(t.TempDir(), "blocks")
	if err := os.Link(ring.path(epochFormat, 1), blocks); err != nil || !bytes.Contains(must(os.ReadFile(blocks)), old.Secret.Seed()) {
		t.Fatal("cannot see the secret before erasing it:", err)
	}
	seed := bytes.Clone(old.Secret.Seed())
	if err := ring.Erase(1); err != nil {
		t.Fatal(err)
	}
	if bytes.Contains(must(os.ReadFile(blocks)), seed) {
		t.Error("the secret was unlinked but not overwritten")
	}
	if bytes.Equal(old.Secret.Seed(), seed) {
		t.Error("the secret is still in memory")
	}
	if ring.Key(1) != nil || ring.Answer(seatOf(old, 1), bfv.Digest{2}) == nil {
		t.Error("an erased key still answers")
	}
	if left := must(os.ReadDir(ring.dir)); len(left) != 1 || open(ring.dir).Key(2).Digest != current.Digest {
		t.Errorf("the folder holds %v, want only epoch 2", left)
	}
}

func FuzzDecode(f *testing.F) {
	ring := open(f.TempDir())
	seat := seatOf(must(ring.Generate(bfv.V2, 1, time.Now())), 1)
	check(f, errors.Join(ring.Keep(seat, testOpening()), ring.Answer(seat, bfv.Digest{2})))
	for _, secret := range ring.files(1) {
		f.Add(must(os.ReadFile(secret.path))[:secret.next+slotSize])
	}
	f.Fuzz(func(t *testing.T, contents []byte) {
		var decoded *file
		if key, err := ring.decodeKey(contents); err == nil {
			decoded = key.file
		} else if k, err := ring.decodeKept(contents); err == nil {
			k.opening()
			decoded = k.file
		} else {
			return
		}
		if used := int(decoded.next); used > len(contents) || used <= len(decoded.answered)*slotSize {
			t.Fatalf("%d answers in %d of %d bytes", len(decoded.answered), used, len(contents))
		}
	})
}

// BenchmarkAnswer times the sync that stands between a total and its share.
func BenchmarkAnswer(b *testing.B) {
	ring := open(b.TempDir())
	key := must(ring.Generate(bfv.V2, 1, time.Now()))
	for job := 0; b.Loop(); job++ {
		if err := ring.Answer(seatOf(key, job), bfv.Digest{}); err != nil {
			b.Fatal(err)
		}
	}
}

// Taken for damaged, the key would be replaced and then erased.
func TestAFileOfALaterVersionIsRefused(t *testing.T) {
	dir := t.TempDir()
	key := must(open(dir).Generate(bfv.V2, 1, time.Now()))
	later := seal([]byte("QGEPOCH2"), []byte("whatever that version keeps"))
	if err := os.WriteFile(key.path, later, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir, bfv.Toy, network); err == nil {
		t.Error("the file was passed over")
	}
}

// One fdatasync fails. Then the disk is sound again; in the end it is even a new one.
func TestOneFailedSyncDoesNotEndAKeysUse(t *testing.T) {
	ring := open(t.TempDir())
	key := must(ring.Generate(bfv.V2, 1, time.Now()))
	key.syncs.Sync(func() error { return syscall.EIO }) // as in answer, for some earlier poll

	later := seatOf(key, 2)
	for _, mend := range []string{"nothing", "the file written again"} {
		if mend != "nothing" {
			os.Remove(key.path)
			must(ring.Mend())
		}
		if secure, err := ring.Secure(later), ring.Answer(later, bfv.Digest{1}); secure == nil && err != nil {
			t.Errorf("after %s: the member may sign another poll's ballots, and cannot give its share: %v", mend, err)
		}
	}
}

func TestWhatAFailedTryLeftDoesNotStopTheNext(t *testing.T) {
	whole := must(open(t.TempDir()).Generate(bfv.V2, 1, time.Now()))
	for name, left := range map[string][]byte{"nothing": nil, "half a slot": make([]byte, slotSize/2), "a key": must(os.ReadFile(whole.path))} {
		ring := open(t.TempDir())
		check(t, os.WriteFile(ring.path(epochFormat, 1), left, 0o600))
		key, err := ring.Generate(bfv.V2, 1, time.Now())
		if err != nil || (key.Digest == whole.Digest) != (name == "a key") {
			t.Errorf("with %s in the file: the wrong key, or %v", name, err)
		}
	}
}

// After a failed sync the kernel may go on showing a page that is not on the disk, take
// it for clean, and drop it later. The operator is restarted in between.
func TestAnAnswerFoundInTheFileIsWrittenAgain(t *testing.T) {
	dir := t.TempDir()
	first := open(dir)
	key := must(first.Generate(bfv.V2, 1, time.Now()))
	seat, onDisk := seatOf(key, 1), must(os.ReadFile(key.path))
	check(t, first.Answer(seat, bfv.Digest{1}))

	second := open(dir)
	check(t, os.WriteFile(key.path, onDisk, 0o600))
	check(t, second.Answer(seat, bfv.Digest{1}))
	if err := open(dir).Answer(seat, bfv.Digest{2}); !errors.Is(err, ErrOtherTotal) {
		t.Errorf("after a share of one total had left, another total got %v", err)
	}
}

func TestAnswersThatAreRepeatedTakeNoMoreRoom(t *testing.T) {
	ring := open(t.TempDir())
	key := must(ring.Generate(bfv.V2, 1, time.Now()))
	key.syncs.Sync(func() error { return syscall.EIO })
	for range 3 {
		check(t, ring.Answer(seatOf(key, 1), bfv.Digest{1}))
	}
	if key.next != 2*slotSize {
		t.Errorf("the key and one answer take %d slots", key.next/slotSize)
	}
}

// The member still has the key in memory, and goes on signing ballots on the strength of Secure.
func TestAKeyThatWouldNotSurviveARestartIsCalledSecure(t *testing.T) {
	damages := map[string]func(now, earlier []byte) []byte{
		"a bit of the secret":    func(b, _ []byte) []byte { b[80] ^= 1; return b },
		"a bit of an answer":     func(b, _ []byte) []byte { b[slotSize+3] ^= 1; return b },
		"a bit of the free room": func(b, _ []byte) []byte { b[len(b)-1] ^= 1; return b },
		"cut short":              func(b, _ []byte) []byte { return b[:slotSize+40] },
		"a byte more":            func(b, _ []byte) []byte { return append(b, 0) },
		"an older copy":          func(_, earlier []byte) []byte { return earlier },
	}
	for name, damage := range damages {
		ring := open(t.TempDir())
		key := must(ring.Generate(bfv.V2, 1, time.Now()))
		earlier := must(os.ReadFile(key.path))
		check(t, ring.Answer(seatOf(key, 1), bfv.Digest{1}))
		check(t, os.WriteFile(key.path, damage(must(os.ReadFile(key.path)), earlier), 0o600))
		check(t, ring.Secure(seatOf(key, 2)))
		if err := open(ring.dir).Answer(seatOf(key, 1), bfv.Digest{2}); !errors.Is(err, ErrOtherTotal) {
			t.Errorf("%s: after a restart, another total got %v", name, err)
		}
		if again := must(ring.Mend()); len(again) > 0 {
			t.Errorf("%s: a sound file was written again", name)
		}
	}
}
