package ceremony

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/node/ledger/restored"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

var (
	// ErrMayLose refuses a reset that is not proved to keep all that was confirmed.
	ErrMayLose = errors.New("this plan may lose what was confirmed")
	// ErrUnsignedState refuses a reset from a copy whose snapshot is gone.
	ErrUnsignedState = errors.New("this plan's copy has no signed snapshot")
	// ErrFloorMoved refuses a plan that was made before the replica last signed.
	ErrFloorMoved = errors.New("the plan does not hold this replica's floor as it is now; make a new one")
)

// A TooSoonError refuses a reset from a copy that would take a write whose refusal was signed.
// It is an [ErrMayLose], but one that only waiting cures.
type TooSoonError struct{ Until time.Time }

func (e *TooSoonError) Error() string {
	return fmt.Sprintf("a replica may have refused a write that this copy would take, and that is good until %s", e.Until.Format(time.RFC3339))
}

func (e *TooSoonError) Unwrap() error { return ErrMayLose }

// Consent is what a keeper accepts of a plan, beyond what it proves.
type Consent struct{ Loss, UnsignedState bool }

// An application is one replica's part in a plan.
type application struct {
	reset.Plan
	verdict  reset.Verdict
	book     *eras.Book
	folders  restored.Folders
	settings replica.Config
	floor    floor.Contents
}

// Apply readies the folders to start as a plan says. If it is cut short, do it again.
func (s *Stopped) Apply(plan reset.Plan, consent Consent) (verdict reset.Verdict, err error) {
	book, unlock, err := s.lock()
	if err != nil {
		return verdict, err
	}
	defer unlock()
	if verdict, err = plan.Judge(s.genesis); err != nil {
		return verdict, err
	}
	if err := consent.covers(plan, verdict); err != nil {
		return verdict, err
	}
	known, err := eras.Follow(s.genesis, plan.Records)
	if err != nil {
		return verdict, err
	}
	a := application{Plan: plan, verdict: verdict, book: book, folders: s.home.Marks()}
	if a.settings, err = s.settings(known, verdict.Next); err != nil {
		return verdict, err
	}
	if a.floor, err = s.readFloor(); err != nil {
		return verdict, err
	}
	if verdict.Loss != "" {
		return verdict, a.beginEra()
	}
	return verdict, errors.Join(a.stayInEra(), a.folders.Note())
}

// covers goes by this keeper's clock. Q keepers do so, and a majority's clocks make ledger time.
// A wait that is longer than any write lives comes of a wrong clock or a lie, and only that can be waived.
func (c Consent) covers(plan reset.Plan, verdict reset.Verdict) error {
	if verdict.Loss != "" && !c.Loss {
		return ErrMayLose
	}
	if plan.Restart.Unsigned != nil && !c.UnsignedState {
		return ErrUnsignedState
	}
	for _, until := range plan.Waits(verdict) {
		switch left := time.Until(until); {
		case left <= 0:
		case left <= 2*reset.LongestRefusal:
			return &TooSoonError{until}
		case !c.Loss:
			return fmt.Errorf("%w: a floor is dated far ahead of this clock, so its refusals cannot be waited out", ErrMayLose)
		}
	}
	return nil
}

// checkReport fails unless the plan has the replica's report, and that is still true.
func (a application) checkReport() error {
	report, _ := a.ReportOf(a.settings.Identity)
	if own := a.book.Own().EraID(); !bytes.Equal(report.Era, own[:]) || report.Floor != reset.HeadOf(a.floor.Head) || !report.Refusals.Covers(a.floor.Refusals) {
		return ErrFloorMoved
	}
	return nil
}

// stayInEra keeps the floor's head. Only a replica that vouches owes the copy. Any other is
// left blank, so the gate opens only if enough do vouch, whatever the plan says of them.
func (a application) stayInEra() error {
	if err := a.checkReport(); err != nil {
		return err
	}
	var err error
	switch number := a.verdict.Present.Roster().Seat(a.settings.Identity) + 1; {
	case slices.Contains(a.verdict.Absent, number):
		return errors.New("this replica is in another era than the plan")
	case slices.Contains(a.verdict.Off, number):
		return replica.Blank(a.settings, a.Restart)
	case slices.Contains(a.verdict.On, number):
		err = a.oweCopy()
	default:
		err = replica.Blank(a.settings, a.Restart)
	}
	if err != nil {
		return err
	}
	return floor.Replace(a.folders.Keys, a.floorAt(a.floor.Head))
}

// beginEra moves the floor to the copy. A replica that wrote no report may do so too.
func (a application) beginEra() error {
	command, copied := a.Command(a.verdict), tlog.Tree{N: a.Copy.Size, Hash: a.Copy.Root}
	if a.book.Own().EraID() == a.verdict.Next.EraID() {
		if a.floor.Head != copied {
			return replica.ErrRunSince
		}
		return a.readyData()
	}
	if err := a.book.CheckLoss(command); err != nil {
		return err
	}
	if a.CopyRoster != nil {
		if err := era.CheckSigned(command.Era, *a.CopyRoster); err != nil {
			return fmt.Errorf("the copy has a later roster than the genesis file, whose keepers must sign too: %w", err)
		}
	}
	if dated := time.UnixMilli(command.Era.Charter.TimeMs); time.Until(dated) > rules.MaxCharterLead {
		return fmt.Errorf("the charter is dated %s, which is ahead of this clock", dated.UTC().Format(time.RFC3339))
	}
	if _, reported := a.ReportOf(a.settings.Identity); reported {
		if err := a.checkReport(); err != nil {
			return err
		}
	}
	if err := a.readyData(); err != nil {
		return err
	}
	return a.book.Adopt(command, a.floorAt(copied))
}

// readyData leaves a replica blank, and any mark on it, unless it can have promised nothing in the new era.
func (a application) readyData() error {
	known, err := a.book.With(a.book.Filed()...)
	if err != nil {
		return err
	}
	_, reported := a.ReportOf(a.settings.Identity)
	late := !reported && a.verdict.Present.Roster().Seat(a.settings.Identity) >= 0
	again := a.book.Own().EraID() == a.verdict.Next.EraID()
	begun := known.Present().TimeMs() >= a.verdict.Next.Charter().GetTimeMs()
	if (late || again || begun) && (a.folders.Marked() || !a.folders.HasData() || a.folders.HasCopiedKeys()) {
		return replica.Blank(a.settings, a.Restart)
	}
	if err := a.oweCopy(); err != nil {
		return err
	}
	return a.folders.Settle()
}

func (a application) oweCopy() error {
	return replica.Reset(a.settings, a.Restart, bytes.Equal(a.Source, a.settings.Identity))
}

// floorAt forgets the last committed entry, which the copy may lack. While refused
// writes are good, the replica still checks the copy against them as it applies it.
func (a application) floorAt(head tlog.Tree) floor.Contents {
	if refusals := a.floor.Refusals; a.Remembers(refusals) && refusals.UntilMs >= time.Now().UnixMilli() {
		return floor.Contents{Head: head, Refusals: refusals}
	}
	return floor.Contents{Head: head}
}
