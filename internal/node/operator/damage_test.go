package operator_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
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
		restore := hide(path("epoch-1.key"), path(fmt.Sprintf("poll-%d.key", p.ID)))
		r.Operators[0].Start()
		time.Sleep(20 * time.Second)
		restore()
		if r.wantCounted(p.Result()); len(r.job(p).Lost) > 0 {
			t.Error("it reported a loss")
		}
	})
}

// hide keeps some files from being opened.
func hide(files ...string) (restore func()) {
	for _, file := range files {
		surely(0, errors.Join(os.Rename(file, file+".aside"), os.Symlink(file, file)))
	}
	return func() {
		for _, file := range files {
			surely(0, os.Rename(file+".aside", file))
		}
	}
}

func TestAMemberThatCannotRegisterStillReadsItsSecretsAgain(t *testing.T) {
	inEdition3(t, bubble.Config{}, 0, func(t *testing.T, r *rig) {
		p, path := r.needing(240 * time.Second)
		restore, member := hide(path("epoch-1.key"), path(fmt.Sprintf("poll-%d.key", p.ID))), r.Operators[0]
		member.Cut()
		member.Start()
		time.Sleep(time.Second)
		surely(0, os.Mkdir(path("epoch-2.key"), 0o700)) // so that no file can be made there
		member.Heal()
		time.Sleep(220 * time.Second)
		restore()
		time.Sleep(5 * time.Second)
		if err := member.Ready(); err != nil {
			t.Errorf("five seconds after the disk is well: %v", err)
		}
		r.wantCounted(p.Result())
	})
}

// Folders in the files' places refuse every write, even root's. The member has its secrets in memory.
func TestBugAMemberThatCannotWriteToItsKeysGivesNoShare(t *testing.T) {
	if bugtest.Open(t, `poll 1 failed: DecryptionTimeout`) {
		return
	}
	inEdition3(t, bubble.Config{}, 0, func(t *testing.T, r *rig) {
		p, path := r.needing(20 * time.Second)
		r.Operators[0].Start()
		r.Operators[0].AwaitReady()
		for _, file := range []string{path("epoch-1.key"), path(fmt.Sprintf("poll-%d.key", p.ID))} {
			surely(0, errors.Join(os.Remove(file), os.Mkdir(file, 0o700)))
		}
		r.wantCounted(p.Result())
	})
}
