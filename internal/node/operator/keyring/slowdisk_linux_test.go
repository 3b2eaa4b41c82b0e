package keyring

import (
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// hangKeeping begins to keep a seat's opening, and returns once that waits for the disk. A lease on its file holds it up.
func hangKeeping(t *testing.T, ring *Ring, seat Seat) (finish func() error) {
	path := ring.path(pollFormat, seat.Job)
	check(t, os.WriteFile(path, nil, 0o600))
	leased := must(os.Open(path))
	if _, err := unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		bugtest.Lack(t, "leases on files: "+err.Error())
	}
	kept := make(chan error, 1)
	go func() { kept <- ring.Keep(seat, testOpening()) }()
	for must(unix.FcntlInt(leased.Fd(), unix.F_GETLEASE, 0)) != unix.F_UNLCK {
		time.Sleep(time.Millisecond)
	}
	finish = sync.OnceValue(func() error { return errors.Join(leased.Close(), <-kept) })
	t.Cleanup(func() { finish() })
	return finish
}

func TestOnePollsWritingHoldsUpNoOtherPoll(t *testing.T) {
	ring := open(t.TempDir())
	key := must(ring.Generate(bfv.V3, 1, time.Now()))
	slow, other := seatOf(key, 9), seatOf(key, 10)
	finish := hangKeeping(t, ring, slow)
	check(t, errors.Join(ring.Keep(other, testOpening()), ring.Answer(other, bfv.Digest{1})))
	if _, err := ring.Mend(); err != nil || ring.Keeps(slow) {
		t.Errorf("the other poll waited until the first was kept, or that counts as kept too soon (%v)", err)
	}
	check(t, finish())
}

func TestAnAnswerBesideTheWritingOfItsOpeningIsInThatToo(t *testing.T) {
	ring := open(t.TempDir())
	seat := seatOf(must(ring.Generate(bfv.V3, 1, time.Now())), 9)
	finish := hangKeeping(t, ring, seat)
	time.AfterFunc(50*time.Millisecond, func() { finish() })
	check(t, errors.Join(ring.Answer(seat, bfv.Digest{1}), finish(), ring.Erase(1)))
	if err := open(ring.dir).Answer(seat, bfv.Digest{2}); !errors.Is(err, ErrOtherTotal) {
		t.Errorf("another total got %v", err)
	}
}

// A file whose sync fails is written again. So that shows whether a sync was tried.
func TestAnOpeningIsSyncedWhenItIsReliedOnAndNotAtTheStart(t *testing.T) {
	ring := open(t.TempDir())
	seat := seatOf(must(ring.Generate(bfv.V3, 1, time.Now())), 9)
	check(t, errors.Join(ring.Keep(seat, testOpening()), ring.Erase(1)))
	withFailing(t, func() { ring = open(ring.dir) }, unix.SYS_FSYNC)
	if rewritten := must(ring.Mend()); len(rewritten) > 0 {
		t.Errorf("the start tried to sync %v", rewritten)
	}
	total := bfv.Digest{1}
	for name, rely := range map[string]func(*Ring) error{
		"Secure":        func(r *Ring) error { return r.Secure(seat) },
		"Answer":        func(r *Ring) error { return r.Answer(seat, total) },
		"AnswerSecured": func(r *Ring) error { return r.AnswerSecured(seat, total) },
		"AnswerAtOnce":  func(r *Ring) error { return r.AnswerAtOnce(seat, total) },
		"ReadBack":      func(r *Ring) error { _, err := r.ReadBack(seat); return err },
	} {
		var err error
		restarted := open(ring.dir)
		if withFailing(t, func() { err = rely(restarted) }, unix.SYS_FSYNC); err == nil {
			t.Errorf("%s passed, though the file and its folder were never synced", name)
		}
		check(t, rely(restarted))
	}
}

func TestAnOpeningWhoseAnswerAPowerCutToreOffGetsItBeforeTheKeyGoes(t *testing.T) {
	ring := open(t.TempDir())
	seat := seatOf(must(ring.Generate(bfv.V3, 1, time.Now())), 9)
	check(t, ring.Keep(seat, testOpening()))
	path := ring.path(pollFormat, seat.Job)
	torn := must(os.ReadFile(path))
	check(t, errors.Join(ring.Answer(seat, bfv.Digest{1}), os.WriteFile(path, torn, 0o600)))
	ring = open(ring.dir)
	must(ring.ReadBack(seat))
	check(t, ring.Erase(1))
	if err := open(ring.dir).Answer(seat, bfv.Digest{2}); !errors.Is(err, ErrOtherTotal) {
		t.Errorf("another total got %v", err)
	}
}
