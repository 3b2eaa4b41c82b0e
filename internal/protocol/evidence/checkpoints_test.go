package evidence

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
)

// branch returns a log of this size, whose leaves from the fourth on bear a name.
func branch(name string, size int) *checkpointtest.Log {
	log := new(checkpointtest.Log)
	for i := range size {
		if i < 3 {
			log.Append(fmt.Append(nil, i))
		} else {
			log.Append(fmt.Append(nil, name, i))
		}
	}
	return log
}

func TestAForkNamesThoseWhoSignedBoth(t *testing.T) {
	for size := 1; size <= 9; size++ {
		l, left, right := newLedger(), branch("left", size), branch("right", 9)
		earlier := checkpointtest.Sign(l.genesis, left.Head(), l.keys[:4]...)
		later := right.Since(checkpointtest.Sign(l.genesis, right.Head(), l.keys[1:]...), int64(size))

		err := l.CheckExtension(earlier, later)
		if size <= 3 {
			if err != nil {
				t.Errorf("size %d is before the fork: %v", size, err)
			}
			continue
		}
		fork, ok := errors.AsType[*ForkError](err)
		if !ok || !slices.Equal(fork.Signers, []int{2, 3, 4}) {
			t.Fatalf("size %d: got %v", size, err)
		}
		if err := newLedger().CheckExtension(fork.Earlier, fork.Later); !errors.Is(err, ErrFork) {
			t.Errorf("size %d: the evidence convinces nobody else: %v", size, err)
		}
		if _, err := l.Checkpoint(earlier); !errors.Is(err, ErrFork) {
			t.Errorf("size %d: after the fork, a checkpoint gets %v", size, err)
		}
	}
}

func TestAFalseProofFramesNoReplica(t *testing.T) {
	l, short, long := newLedger(), branch("one", 5), branch("one", 9)
	earlier := checkpointtest.Sign(l.genesis, short.Head(), l.keys...)
	for name, spoil := range map[string]func(*api.GetCheckpointResponse){
		"no proof":       func(r *api.GetCheckpointResponse) { r.Consistency = nil },
		"a changed hash": func(r *api.GetCheckpointResponse) { r.Consistency[0][0] ^= 1 },
		"another log's proof and root": func(r *api.GetCheckpointResponse) {
			other := branch("other", 9).Since("", 5)
			r.Consistency, r.SinceRoot = other.Consistency, other.SinceRoot
		},
		"an older checkpoint": func(r *api.GetCheckpointResponse) {
			r.Checkpoint = checkpointtest.Sign(l.genesis, branch("one", 4).Head(), l.keys...)
		},
	} {
		later := long.Since(checkpointtest.Sign(l.genesis, long.Head(), l.keys...), 5)
		spoil(later)
		if err := l.CheckExtension(earlier, later); !errors.Is(err, ErrNotInLog) || errors.Is(err, ErrFork) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func BenchmarkCheckpointSeenBefore(b *testing.B) {
	l := newLedger()
	signed := checkpointtest.Sign(l.genesis, branch("one", 5).Head(), l.keys...)
	for b.Loop() {
		must(l.Checkpoint(signed))
	}
}
