package organiser

import (
	"cmp"
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// A console keeps an election's return among its results, and changes both in one transaction.

const paperForm = store.ReturnForm

// savedPaper returns nils if none has been signed.
func (d *Desk) savedPaper(id string) (file []byte, paper *api.Paper, err error) {
	if file, err = d.db.Files.Result(id, paperForm); err == nil && file != nil {
		paper, err = election.ParsePaper(file)
	}
	return file, paper, err
}

// PaperReturn returns an election's signed file, and refuses if it has none.
func (d *Desk) PaperReturn(id string) ([]byte, *api.Paper, error) {
	file, paper, err := d.savedPaper(id)
	if err == nil && file == nil {
		err = Problem("This election takes paper, and that has not been added yet. Add it under “Paper”, even if none came.")
	}
	return file, paper, cmp.Or(err, d.checkPaperCurrent(id))
}

// AddPaper signs a return, in place of any earlier one, and saves every result again with it.
func (d *Desk) AddPaper(ctx context.Context, id string, counts []PaperCount) error {
	s, err := d.Paper(id)
	if err != nil {
		return err
	}
	file, err := s.Sign(counts)
	if err != nil {
		return err
	}
	rendered, ok := endsOf(s.rows)
	if !ok {
		return Problem("The online results are still being checked. Try again in a moment.")
	}
	paper, err := election.ParsePaper(file)
	if err != nil {
		return err
	}
	forms, err := d.renderElection(ctx, id, s.election, s.rows, paper)
	if err != nil {
		return err
	}
	return d.db.Change(id, func(tx *store.Tables, p *Poll) error {
		digest := digestOfReturn(file)
		if p.Election.Paper != "" && p.Election.Paper != digest {
			p.Notice = "The paper count has changed, and so have the report and the certificate. Replace any copies that you have published."
		}
		p.HasResult, p.Election.Rendered, p.Election.Paper, p.Election.PaperOutdated = true, rendered, digest, nil
		what := "signed the count of paper ballots, whose SHA-256 is " + digest
		return cmp.Or(tx.Files.PutReturn(p, file), noteOutdated(tx, p), forms.put(tx), d.log(tx, p, what, actions.Counts{}, ""))
	})
}

// withPaper adds to a contest's result any paper that its election has.
func (d *Desk) withPaper(p *Poll, result *observing.Result) (*observing.Result, error) {
	_, paper, err := d.savedPaper(p.PartOf)
	if paper == nil {
		return result, err
	}
	return result.WithPaper(context.Background(), paper)
}

// checkedPaper holds an election's return once more against who voted online, which a reset may have changed, and against the list.
func (d *Desk) checkedPaper(id string) ([]byte, *api.Paper, error) {
	s, err := d.Paper(id)
	if err != nil {
		return nil, nil, err
	}
	file, paper, err := d.PaperReturn(id)
	online, unread := s.online()
	if err := cmp.Or(err, unread); err != nil {
		return nil, nil, err
	}
	return file, paper, inWords(s.election.CheckPaper(paper, online))
}
