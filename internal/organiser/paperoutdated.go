package organiser

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/lockfile"
)

// A return is outdated once the list of senders is another, or another count has been signed. Nothing in its file
// can say so. So whatever would use one first asks the store that has the list.

// Refusals of an outdated return, in a console and by a register.
const (
	ErrListChanged   = Problem("The list of those who sent a paper has changed since its count was signed. Sign the count again, under “Paper”.")
	ErrOutdatedPaper = Problem("it is out of date: another list of senders has been given since it was signed, or another count has been signed")
)

// strikesOff reports whether a return goes by this list.
func strikesOff(paper *api.Paper, senders []Sender) bool {
	byList := proto.CloneOf(paper)
	election.Strike(byList, struckAmong(senders))
	return proto.Equal(byList, paper)
}

// noteOutdated fills in what a console's election does not yet say of its return.
func noteOutdated(tx *store.Tables, p *Poll) error {
	if p.Election.Paper == "" || p.Election.PaperOutdated != nil {
		return nil
	}
	senders, err := savedSenders(tx, p.ID)
	file, unread := tx.Files.Result(p.ID, paperForm)
	isReplaced, unknown := tx.Files.HasLaterReturn(p)
	if err := cmp.Or(err, unread, unknown); err != nil {
		return err
	}
	paper, err := election.ParsePaper(file)
	if err == nil {
		p.Election.PaperOutdated = new(isReplaced || !strikesOff(paper, senders))
	}
	return err
}

// checkPaperCurrent refuses an election, or a contest of one, whose saved results have a return that is outdated.
func (d *Desk) checkPaperCurrent(id string) error {
	p, err := d.db.Polls.Get(id)
	if err == nil && p.PartOf != "" {
		p, err = d.db.Polls.Get(p.PartOf)
	}
	if err == nil && p.Election.Paper != "" && p.Election.PaperOutdated == nil { // as version 4.0 left it
		err = d.db.Change(p.ID, func(tx *store.Tables, now *Poll) error {
			p = now
			return noteOutdated(tx, now)
		})
	}
	if err == nil && p.Election.HasOutdatedPaper() {
		return ErrListChanged
	}
	return err
}

// lastSigned is what a register keeps of the last return that was signed with it.
type lastSigned struct {
	Digest string `json:"digest"`
	Path   string `json:"path"`
}

func digestOfReturn(file []byte) string { return fmt.Sprintf("%x", sha256.Sum256(file)) }

func lastSignedIn(tx *store.Tables, holder string) (last lastSigned, _ error) {
	file, err := tx.Files.Get(holder, store.SignedFile)
	if file == nil {
		return last, err
	}
	err = json.Unmarshal(file, &last)
	return last, err
}

// NoteSigned outdates every other return of a register's election. The path is where this one is to be kept.
func (s *PaperDesk) NoteSigned(file []byte, path string) error {
	path, err := filepath.Abs(path)
	record, _ := json.Marshal(lastSigned{digestOfReturn(file), path}) // which has only text
	return cmp.Or(err, s.desk.db.Files.Put(s.holder, store.SignedFile, record))
}

// SignedPath returns the last path that [PaperDesk.NoteSigned] was given, if any.
func (s *PaperDesk) SignedPath() (string, error) {
	last, err := lastSignedIn(s.desk.db.Tables, s.holder)
	return last.Path, err
}

// CheckCurrent returns [ErrOutdatedPaper] for a return that a register knows to be so. It passes one of another election.
func (s *PaperDesk) CheckCurrent(file []byte, paper *api.Paper) error {
	return checkCurrentIn(s.desk.db.Tables, file, paper)
}

func checkCurrentIn(tx *store.Tables, file []byte, paper *api.Paper) error {
	for _, part := range paper.Contests { // of which one has the list
		holder := fmt.Sprint(part.Job)
		senders, err := savedSenders(tx, holder)
		if senders == nil && err == nil {
			continue
		}
		row, unlisted := tx.Polls.Get(holder)
		last, unread := lastSignedIn(tx, holder)
		if err := cmp.Or(err, unlisted, unread); err != nil {
			return err
		}
		if _, err := records.CheckPaper(row.Job, paper, func(uint32) bool { return false }); err != nil {
			return nil // it was never this election's, which is for its user to find
		}
		if !strikesOff(paper, senders) || (last.Digest != "" && last.Digest != digestOfReturn(file)) {
			return ErrOutdatedPaper
		}
	}
	return nil
}

// CheckCurrentHere is [PaperDesk.CheckCurrent] for the registers of a roll that are in the working folder. It needs no key and no network.
func CheckCurrentHere(ctx context.Context, roll uint64, file []byte, paper *api.Paper) error {
	paths, _ := filepath.Glob(fmt.Sprintf("roll-%d-register-*.sqlite", roll)) // which fails only for a bad pattern
	for _, path := range paths {
		leave, err := lockfile.Lock(ctx, path+changingLock)
		if err != nil {
			return fmt.Errorf("waiting for a turn at %s: %w", path, err)
		}
		db, err := store.Open(path, nil)
		if err == nil {
			err = cmp.Or(checkCurrentIn(db.Tables, file, paper), db.Close())
		}
		if leave(); err != nil {
			return err
		}
	}
	return nil
}
