package operator_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
)

// needing returns a poll that cannot end without the first operator, which is stopped, and the paths in its keys folder.
func (r *rig) needing(closesIn time.Duration) (*bubble.Poll, func(name string) string) {
	p := r.voted(closesIn, nil)
	r.awaitOpenings(p, 3)
	r.Operators[0].Stop()
	r.Operators[1].Stop()
	return p, func(name string) string { return filepath.Join(r.Operators[0].KeysDir, name) }
}

func TestAMemberThatCanMakeNoEpochKeyStillGivesItsShare(t *testing.T) {
	inEdition3(t, bubble.Config{}, 0, func(t *testing.T, r *rig) {
		p, path := r.needing(20 * time.Second)
		surely(0, os.Truncate(path("epoch-1.key"), 0))
		r.Operators[0].Cut()
		r.Operators[0].Start()
		time.Sleep(time.Second)
		surely(0, os.Mkdir(path("epoch-2.key"), 0o700)) // so that no file can be made there
		r.Operators[0].Heal()
		r.wantCounted(p.Result())
	})
}

func TestASecretThatCannotBeOpenedForAWhileIsNotReportedLost(t *testing.T) {
	inEdition3(t, bubble.Config{}, 0, func(t *testing.T, r *rig) {
		p, path := r.needing(150 * time.Second)
		files := []string{path("epoch-1.key"), path(fmt.Sprintf("poll-%d.key", p.ID))}
		for _, file := range files {
			surely(0, errors.Join(os.Rename(file, file+".aside"), os.Symlink(file, file)))
		}
		r.Operators[0].Start()
		time.Sleep(20 * time.Second)
		for _, file := range files {
			surely(0, os.Rename(file+".aside", file))
		}
		if r.wantCounted(p.Result()); len(r.job(p).Lost) > 0 {
			t.Error("it reported a loss")
		}
	})
}
