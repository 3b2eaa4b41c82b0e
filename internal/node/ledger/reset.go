package ledger

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/merklelog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

var (
	// ErrMayLose refuses a reset that is not proved to keep all that was confirmed.
	ErrMayLose = errors.New("this plan may lose what was confirmed")
	// ErrUnsignedState refuses a reset from a copy whose snapshot is gone.
	ErrUnsignedState = errors.New("this plan's copy has no signed snapshot")
)

// A TooSoonError refuses a reset from a copy that would take a write whose refusal was signed.
// It is an [ErrMayLose], but one that only waiting cures.
type TooSoonError struct{ reset.Wait }

func (e *TooSoonError) Error() string {
	return fmt.Sprintf("replica %d may have refused a write that this copy would take, and that is good until %s", e.Replica, e.Until.Format(time.RFC3339))
}

func (e *TooSoonError) Unwrap() error { return ErrMayLose }

// Consent is what a keeper accepts of a plan, beyond what it proves.
type Consent struct{ Loss, UnsignedState bool }

// Stopped is the folders of a replica that is not running. Its methods are the
// three steps of a reset, which package reset explains.
type Stopped struct {
	genesis  *genesis.Genesis
	keysDir  string
	key      ed25519.PrivateKey
	number   int // from 1
	settings replica.Config
}

// OpenStopped fails if the replica is running.
func OpenStopped(g *genesis.Genesis, keysDir, dataDir string, log *slog.Logger) (*Stopped, error) {
	secrets, err := loadSecrets(keysDir, g)
	if err != nil {
		return nil, err
	}
	s := &Stopped{genesis: g, keysDir: keysDir, key: secrets.identity, settings: replicaConfig(g, dataDir, secrets.identity)}
	s.number = 1 + slices.IndexFunc(g.Replicas, func(r genesis.Replica) bool { return bytes.Equal(r.Key, keyfile.Public(s.key)) })
	s.settings.Signers, s.settings.Logger, s.settings.History = g.Signers, log, state.History{}
	if err := replica.CheckStopped(s.settings); err != nil {
		return nil, err
	}
	unlock, err := lockKeys(keysDir) // the data folder may be the wrong one
	if err != nil {
		return nil, err
	}
	unlock()
	return s, nil
}

// readFloor takes a damaged floor for none.
func (s *Stopped) readFloor() (reset.Head, floor.Refusals, error) {
	head, err := floor.Read(s.keysDir)
	if errors.Is(err, floor.ErrDamaged) {
		return reset.Head{}, floor.Refusals{}, nil
	}
	if err != nil {
		return reset.Head{}, floor.Refusals{}, err
	}
	refusals, err := floor.Refused(s.keysDir)
	return reset.HeadOf(head), refusals, err
}

// Report signs the replica's floor. One that is missing or damaged counts as restored.
// To start the replica again withdraws the report.
func (s *Stopped) Report(restored bool) (reset.Report, error) {
	unlock, err := lockKeys(s.keysDir)
	if err != nil {
		return reset.Report{}, err
	}
	defer unlock()
	head, refusals, err := s.readFloor()
	if err != nil {
		return reset.Report{}, err
	}
	report := reset.Report{Replica: s.number, Floor: head, Refusals: refusals, Restored: restored || head.Size == 0, Made: time.Now().UTC()}
	if err := addNotes(s.keysDir, &report); err != nil {
		return reset.Report{}, err
	}
	report.Sign(s.genesis, s.key)
	return report, noteReport(s.keysDir, report)
}

// Plan reads the whole data folder, and proposes it as the copy to start from.
func (s *Stopped) Plan(reports []reset.Report) (reset.Plan, error) {
	checker, err := authority.New(s.genesis)
	if err != nil {
		return reset.Plan{}, err
	}
	settings := s.settings
	settings.Application = state.New(s.genesis, checker, func(replica.Entry, error) {})
	plan := reset.Plan{Source: s.number, Reports: reports, Proofs: map[int]tlog.TreeProof{}}
	plan.Restart, err = replica.Inspect(settings, func(db pebble.Reader) error { return proveFloors(db, &plan) })
	plan.Sign(s.genesis, s.key)
	return plan, err
}

func proveFloors(db pebble.Reader, plan *reset.Plan) error {
	log, err := merklelog.Open(db)
	if err != nil {
		return err
	}
	plan.Copy = reset.HeadOf(log.Tree())
	for _, report := range plan.Reports {
		path, err := merklelog.At(db, log.Size()).Extends(uint64(report.Floor.Size))
		if err != nil {
			return err
		}
		for _, hash := range path {
			plan.Proofs[report.Replica] = append(plan.Proofs[report.Replica], tlog.Hash(hash))
		}
	}
	return nil
}

// Apply readies the folders to start as a plan says. If it is cut short, do it again.
func (s *Stopped) Apply(plan reset.Plan, consent Consent) (reset.Verdict, error) {
	unlock, err := lockKeys(s.keysDir)
	if err != nil {
		return reset.Verdict{}, err
	}
	defer unlock()
	verdict, err := plan.Judge(s.genesis)
	if err != nil {
		return verdict, err
	}
	if err := checkNotRunOn(s.keysDir, plan); err != nil {
		return verdict, err
	}
	if verdict.Liars < 0 && !consent.Loss {
		return verdict, ErrMayLose
	}
	if plan.Restart.Unsigned != nil && !consent.UnsignedState {
		return verdict, ErrUnsignedState
	}
	if err := checkExpired(plan.Waits(s.genesis), consent); err != nil {
		return verdict, err
	}
	now, refusals, err := s.readFloor()
	if err != nil {
		return verdict, err
	}
	reported, present := plan.ReportOf(s.number)
	if !present || (now != reported.Floor && now != verdict.Kept) || !reported.Refusals.Covers(refusals) {
		return verdict, fmt.Errorf("the plan does not hold replica %d's floor as it is now; make a new one", s.number)
	}
	if err := errors.Join(noteUsed(s.keysDir, plan), noteReset(s.keysDir)); err != nil {
		return verdict, err
	}
	if err := replica.Reset(s.settings, plan.Restart, plan.Source == s.number); err != nil {
		return verdict, err
	}
	// While those writes are good, the replica still checks the copy against them as it applies it.
	if !plan.Remembers(refusals) || refusals.UntilMs < time.Now().UnixMilli() {
		refusals = floor.Refusals{}
	}
	if err := s.moveFloor(verdict.Kept, refusals); err != nil {
		return verdict, err
	}
	return verdict, noteApplied(s.keysDir, plan)
}

// checkExpired goes by this keeper's clock. Q keepers do so, and a majority's clocks make ledger time.
// A wait that is longer than any write lives comes of a wrong clock or a lie, and only that can be waived.
func checkExpired(waits []reset.Wait, consent Consent) error {
	for _, wait := range waits {
		switch left := time.Until(wait.Until); {
		case left <= 0:
		case left <= 2*reset.LongestRefusal:
			return &TooSoonError{wait}
		case !consent.Loss:
			return fmt.Errorf("%w: replica %d's floor is dated far ahead of this clock, so its refusals cannot be waited out", ErrMayLose, wait.Replica)
		}
	}
	return nil
}

// moveFloor puts the floor at the largest on the copy, so that the source can serve no less.
// That is the only way in which a replica ever leaves its floor.
func (s *Stopped) moveFloor(to reset.Head, refusals floor.Refusals) error {
	scratch, err := os.MkdirTemp(s.keysDir, "reset")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	file, _, err := floor.Open(scratch)
	if err != nil {
		return err
	}
	file.NoteRefusals(refusals)
	if err := errors.Join(file.Write(tlog.Tree{N: to.Size, Hash: to.Root}), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(scratch, floor.Name), filepath.Join(s.keysDir, floor.Name)); err != nil {
		return err
	}
	return durable.SyncDir(s.keysDir)
}
