package organiser

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"database/sql"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/plan"
	"github.com/quorumglass/quorumglass/internal/cli/roll"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A proposal is a draft that the network would take.
type proposal struct {
	spec      *api.JobSpec
	voters    roll.Roll
	registrar ed25519.PrivateKey
}

// request returns the request for a draft's questions and these voters.
func (p *Poll) request(g *client.Genesis, voters roll.Roll, registrar ed25519.PublicKey) (*api.JobSpec, error) {
	written := p.Plan
	written.Committee = cmp.Or(written.Committee, plan.DefaultCommittee)
	if len(voters.GroupNames()) == 0 {
		written.GroupMinimum = 0
	}
	if len(written.Questions) == 0 {
		return nil, Problem("The poll has no question yet.")
	}
	for i, q := range written.Questions {
		if strings.TrimSpace(q.Text) == "" || slices.Contains(q.Options, "") {
			return nil, problemf("Question %d needs its text, and a text for each option.", i+1)
		}
	}
	questions, err := plan.Questions(written.Questions)
	if err != nil {
		return nil, Problem(sentence(err.Error()))
	}
	spec, err := written.Spec(questions, voters, registrar)
	if err != nil {
		return nil, Problem("Choose when voting closes.")
	}
	spec = client.WithDefaults(g, spec)
	profile, err := bfv.ParseProfile(g.Profile)
	if err == nil {
		_, err = records.Params(profile, spec)
	}
	return spec, err
}

// Preview returns a draft as the voting page takes it. It needs no roll.
func (d *Desk) Preview(id string) (*api.JobSpec, error) {
	c, key, err := d.account()
	if err != nil {
		return nil, err
	}
	p, err := getPoll(d.db, id)
	if err != nil {
		return nil, err
	}
	if spec := p.job.Spec(); spec != nil {
		return spec, nil
	}
	return p.request(c.Genesis(), roll.Roll{{Weight: 1}}, keyfile.Public(key))
}

func propose(s source, p *Poll, g *client.Genesis, account ed25519.PrivateKey) (*proposal, error) {
	in, err := readRoll(s, p)
	switch {
	case err != nil:
		return nil, err
	case in == nil:
		return nil, Problem("The poll has no voters yet. Import a file of them.")
	case len(in.Faults) > 0:
		return nil, Problem("Some rows of the voters' file need your attention. Mend them, or leave them out.")
	}
	registrar := deriveRegistrar(account, p.ID, in.roll)
	spec, err := p.request(g, in.roll, keyfile.Public(registrar))
	if err != nil {
		return nil, err
	}
	switch open := time.Until(time.UnixMilli(spec.ClosesMs)); {
	case open <= 0:
		return nil, Problem("The closing time has passed. Choose a later one.")
	case open > records.MaxDuration:
		return nil, problemf("A poll can stay open for %.0f days at most. Choose an earlier closing time.", records.MaxDuration.Hours()/24)
	case spec.RollSize < spec.MinBallots:
		return nil, problemf("The result is opened only if %d people vote, and the poll has %d voters. Add voters, or lower that number under More settings.", spec.MinBallots, spec.RollSize)
	}
	return &proposal{spec, in.roll, registrar}, nil
}

// deriveRegistrar gives a draft the same key at every attempt, even from an old backup,
// so that its poll can be known on the network by that key. Another roll gets
// another key, since the same voter number would mean somebody else.
func deriveRegistrar(account ed25519.PrivateKey, id string, voters roll.Roll) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, account.Seed())
	fmt.Fprintf(mac, "quorumglass/v2/registrar\n%s\n", id)
	json.NewEncoder(mac).Encode(voters) // neither can fail
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

// A Review is what to know before launching.
type Review struct {
	Voters     uint32   `json:"voters"`
	Spare      uint32   `json:"spare"`
	Groups     []string `json:"groups"`
	MinBallots uint32   `json:"min_ballots"`
	ClosesMs   int64    `json:"closes_ms"`
	Price      Price    `json:"price"`
	Odds       string   `json:"odds"`
}

// Review returns the first thing that stands in the way of a launch, if anything does.
func (d *Desk) Review(ctx context.Context, id string) (*Review, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, key, err := d.account()
	if err != nil {
		return nil, err
	}
	p, err := getPoll(d.db, id)
	if err != nil {
		return nil, err
	}
	proposed, err := propose(d.db, p, c.Genesis(), key)
	if err != nil {
		return nil, err
	}
	spec := proposed.spec
	cost, err := price(ctx, c, spec)
	return &Review{spec.RollSize, spec.MaxVoters - spec.RollSize, spec.Groups, spec.MinBallots, spec.ClosesMs, cost, odds(spec)}, err
}

// Launch pays for a draft's poll. If the answer is lost, the poll stays launching,
// and [Desk.Run] offers the very same request until its fate is known.
func (d *Desk) Launch(ctx context.Context, id string) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, key, err := d.account()
	if err != nil {
		return err
	}
	p, err := getPoll(d.db, id)
	if err != nil || p.Stage() != Draft {
		return err
	}
	proposed, err := propose(d.db, p, c.Genesis(), key)
	if err != nil {
		return err
	}
	// A draft from a backup may have been launched since.
	number, err := findPoll(ctx, c, key, proposed.registrar)
	if err != nil {
		return err
	}
	var request []byte
	if number == 0 {
		request, err = signRequest(ctx, c, key, proposed.spec)
		if err != nil {
			return err
		}
	}
	err = d.changeIn(Draft, id, func(tx *sql.Tx, now *Poll) error {
		now.Plan, now.Reading = p.Plan, p.Reading
		now.Number, now.Request, now.Registrar, now.Notice = number, request, proposed.registrar.Seed(), ""
		return insertVoters(tx, id, 0, proposed.voters)
	})
	if err != nil {
		return err
	}
	return d.settleLaunch(ctx, id)
}

func signRequest(ctx context.Context, c *client.Client, key ed25519.PrivateKey, spec *api.JobSpec) ([]byte, error) {
	cost, err := price(ctx, c, spec)
	if err != nil {
		return nil, err
	}
	balance, err := c.Balance(ctx, keyfile.Public(key))
	if err != nil {
		return nil, err
	}
	if balance < cost.Total {
		return nil, problemf("This poll costs %d, and your account holds %d. Settings shows how to fund it. Your draft is saved.", cost.Total, balance)
	}
	return c.SignRequest(key, spec)
}

// settleLaunch makes a launching poll a real one, or a draft again. It needs d.acting.
func (d *Desk) settleLaunch(ctx context.Context, id string) error {
	p, err := getPoll(d.db, id)
	if err != nil || p.Stage() != Launching {
		return err
	}
	c, key, err := d.account()
	if err != nil {
		return err
	}
	number, refusal := c.SubmitRequest(ctx, p.Request)
	err = refusal
	if isFinal(refusal) {
		// An expired request is refused even if it made a poll.
		number, err = findPoll(ctx, c, key, d.registrar(p))
	}
	if err != nil {
		return err
	}
	err = d.change(id, func(tx *sql.Tx, p *Poll) error {
		p.Number, p.Request, p.Trouble = number, nil, ""
		if number != 0 {
			return nil
		}
		p.Notice = "The poll was not launched. " + Explain(refusal)
		_, err := tx.Exec("DELETE FROM voters WHERE poll = ?", id)
		return err
	})
	if err == nil && number == 0 {
		return refusal
	}
	return err
}

// findPoll returns the number of the account's poll that has this registrar, or 0.
func findPoll(ctx context.Context, c *client.Client, account, registrar ed25519.PrivateKey) (uint64, error) {
	for job, err := range c.Jobs(ctx, &api.ListJobsRequest{Requester: keyfile.Public(account)}) {
		if err != nil {
			return 0, err
		}
		if bytes.Equal(job.Spec().GetRegistrar(), keyfile.Public(registrar)) {
			return job.GetId(), nil
		}
	}
	return 0, nil
}

func (d *Desk) registrar(p *Poll) ed25519.PrivateKey {
	if d.config.Registrar != nil {
		return d.config.Registrar
	}
	return ed25519.NewKeyFromSeed(p.Registrar)
}

// Cancel ends a poll in which nobody has voted.
func (d *Desk) Cancel(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, key, err := d.account()
	if err != nil {
		return err
	}
	p, err := getPoll(d.db, id)
	if err != nil {
		return err
	}
	err = c.Cancel(ctx, key, p.Number)
	if api.ReasonOf(err) == api.Reason_REASON_TOO_LATE {
		return Problem("A poll cannot be cancelled once somebody has voted.")
	}
	if err != nil {
		return err
	}
	return d.Refresh(ctx, id)
}
