package organiser

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Paper takes two steps, since the papers that are set aside must be taken out before any is opened.

// A PaperDesk adds the paper ballots to one election that has ended.
type PaperDesk struct {
	desk *Desk
	// holder is the row that keeps the list: the election's own or, in a register, that of its first contest.
	holder   string
	election *election.Election
	// rows are by place, and contests are those that take paper.
	rows     []*Poll
	contests []election.Contest
}

// Paper returns that of one of the console's elections. It needs no network.
func (d *Desk) Paper(id string) (*PaperDesk, error) {
	e, rows, err := d.storedElection(id)
	if err != nil {
		return nil, err
	}
	contests, err := e.OnPaper()
	return &PaperDesk{d, id, e, rows, contests}, inWords(err)
}

// Paper first reads who has voted in each contest of an election of the register's roll.
func (r *Register) Paper(ctx context.Context, e *election.Election) (*PaperDesk, error) {
	contests, err := e.OnPaper()
	if err != nil {
		return nil, err
	}
	rows := make([]*Poll, len(e.Contests))
	err = election.Each(ctx, e.Contests, election.AtOnce, func(ctx context.Context, i int, contest election.Contest) (err error) {
		if contest.Job == nil {
			return nil
		}
		id := fmt.Sprint(contest.Job.Id)
		if err := cmp.Or(r.ListPoll(contest.Job.Id), r.noteRecord(id, contest.Job), r.Refresh(ctx, id)); err != nil {
			return err
		}
		rows[i], err = r.db.Polls.Get(id)
		return err
	})
	return &PaperDesk{r.Desk, fmt.Sprint(contests[0].Job.Id), e, rows, contests}, err
}

// inWords makes a problem of what the core refuses.
func inWords(err error) error {
	if refusal, ok := err.(*api.Refusal); ok {
		return Problem(sentence(refusal.GetMessage()))
	}
	return err
}

// online refuses unless every ballot's voter is marked.
func (s *PaperDesk) online() (election.Online, error) {
	online := election.Online{}
	for _, row := range s.rows {
		if row == nil {
			continue
		}
		serials, err := s.desk.db.Turnout.All(row.ID)
		if err != nil {
			return nil, err
		}
		if len(serials) < int(row.Job.GetTurnout().GetBallots()) {
			return nil, problemf("Not all who voted online in “%s” have been read yet. Try again in a moment.", row.Job.Spec().GetTitle())
		}
		online.Add(serials)
	}
	return online, nil
}

// StrikeOff takes the whole list of those who sent a paper, in place of any earlier one. It changes no link.
func (s *PaperDesk) StrikeOff(list []byte) error {
	sheet, err := roll.Parse(list)
	if err != nil {
		return err
	}
	online, err := s.online()
	if err != nil {
		return err
	}
	senders, err := s.sendersIn(sheet, online)
	if err != nil {
		return err
	}
	return s.keep(senders)
}

func (s *PaperDesk) keep(senders []Sender) error {
	struck := election.NewPaper(s.contests, struckAmong(senders))
	file, err := json.Marshal(senders)
	if err != nil {
		return err
	}
	return s.desk.db.Change(s.holder, func(tx *store.Tables, p *Poll) error {
		p.Election.PaperOutdated = nil
		err := cmp.Or(tx.Files.PutSenders(p, file), tx.Files.PutStruckOff(p, struck.StruckOff), noteOutdated(tx, p))
		for _, row := range s.rows {
			if row != nil {
				err = cmp.Or(err, tx.Files.PutStruckOff(row, records.StruckOffAtClose(struck, row.Job.GetId())))
			}
		}
		what := fmt.Sprintf("struck off %d for paper ballots, and set aside %d", len(struck.StruckOff), len(senders)-len(struck.StruckOff))
		return cmp.Or(err, s.desk.log(tx, p, what, actions.Counts{}, ""))
	})
}

// savedSenders returns nil if no list has been given.
func savedSenders(tx *store.Tables, holder string) (senders []Sender, _ error) {
	file, err := tx.Files.Get(holder, store.SendersFile)
	if err != nil || file == nil {
		return nil, err
	}
	return senders, json.Unmarshal(file, &senders)
}

// Version changes with the list, and with the return.
func (s *PaperDesk) Version() (string, error) {
	list, err := s.desk.db.Files.Get(s.holder, store.SendersFile)
	signed, unread := s.desk.db.Files.Result(s.holder, paperForm)
	return fmt.Sprintf("%x", sha256.Sum256(slices.Concat(list, signed))), cmp.Or(err, unread)
}

// ErrNoList is for a step that comes after [PaperDesk.StrikeOff].
const ErrNoList = Problem("Nobody has been struck off yet. Give the list of those who sent a paper first, even if it names nobody.")

// A PaperState is how far the adding of paper has come.
type PaperState struct {
	// HasList says that one has been given. Of its members, so many are StruckOff.
	HasList   bool     `json:"has_list"`
	StruckOff int      `json:"struck_off"`
	SetAside  []Sender `json:"set_aside"`
	// Apart has those who are struck off, and whose papers count only as their Only says.
	Apart []Sender `json:"apart,omitempty"`
	// Counts has a form for each contest that takes paper, and Failed the titles of the others.
	Counts []PaperCount `json:"counts"`
	Failed []string     `json:"failed,omitempty"`
	// Digest is the SHA-256 of the return that a console has signed. Outdated says that it strikes off others than the list does.
	Digest   string `json:"digest,omitempty"`
	Outdated bool   `json:"outdated,omitempty"`
}

// State fills the forms in from any return that the desk has.
func (s *PaperDesk) State() (PaperState, error) {
	senders, err := savedSenders(s.desk.db.Tables, s.holder)
	file, signed, unread := s.desk.savedPaper(s.holder)
	struck := election.NewPaper(s.contests, struckAmong(senders))
	state := PaperState{HasList: senders != nil, StruckOff: len(struck.StruckOff), SetAside: []Sender{}}
	for _, v := range senders {
		if v.SetAside != "" {
			state.SetAside = append(state.SetAside, v)
		} else if v.Only != "" {
			state.Apart = append(state.Apart, v)
		}
	}
	for _, contest := range s.election.Contests {
		if contest.Job.GetStage() != api.Stage_STAGE_COMPLETE {
			state.Failed = append(state.Failed, contest.Title)
			continue
		}
		state.Counts = append(state.Counts, countOf(contest, struck, records.PaperOf(signed, contest.Job.Id)))
	}
	if signed != nil {
		state.Digest = digestOfReturn(file)
		state.Outdated = !strikesOff(signed, senders) || s.desk.checkPaperCurrent(s.holder) == ErrListChanged // as after a restore
	}
	return state, cmp.Or(err, unread)
}

// WriteSenders writes CSV for those who sort the envelopes, in the order of the list.
func (s *PaperDesk) WriteSenders(w io.Writer) error {
	senders, err := savedSenders(s.desk.db.Tables, s.holder)
	if senders == nil {
		return cmp.Or(err, error(ErrNoList))
	}
	rows, decimals := [][]string{{"number", "name", "email", "weight", "group", "paper"}}, s.rows[s.contests[0].Place].Standing.Decimals
	for _, v := range senders {
		fate := "count"
		if v.SetAside != "" {
			fate = "set aside: " + v.SetAside
		} else if v.Only != "" {
			fate = "count only in " + v.Only
		}
		rows = append(rows, append(cellsOf(v.Member, decimals), fate))
	}
	return WriteCSV(w, withProfiles(rows, func(i int) Member { return senders[i].Member }))
}

// Sign returns the file of a return, of those who are struck off and of a count for each contest that takes paper.
func (s *PaperDesk) Sign(counts []PaperCount) ([]byte, error) {
	senders, err := savedSenders(s.desk.db.Tables, s.holder)
	if senders == nil {
		return nil, cmp.Or(err, error(ErrNoList))
	}
	online, err := s.online()
	if err != nil {
		return nil, err
	}
	paper := election.NewPaper(s.contests, struckAmong(senders))
	for i, contest := range s.contests {
		at := slices.IndexFunc(counts, func(c PaperCount) bool { return c.Contest == contest.Title })
		if at < 0 {
			return nil, problemf("There is no count of “%s”.", contest.Title)
		}
		if err := counts[at].readInto(paper.Contests[i], countOf(contest, paper, nil), contest.Job); err != nil {
			return nil, problemf("“%s”: %v.", contest.Title, err)
		}
	}
	if len(counts) > len(s.contests) {
		return nil, Problem("A contest is counted twice, or has no online result to which paper could be added.")
	}
	file, err := s.election.SignPaper(s.desk.registrar(s.rows[s.contests[0].Place]), paper, online)
	return file, inWords(err)
}
