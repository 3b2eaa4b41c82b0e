package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A proposal is a draft that the network would take.
type proposal struct {
	spec      *api.JobSpec
	details   *api.Details
	voters    roll.Roll
	registrar ed25519.PrivateKey
	warnings  []string
	// A poll of a standing roll has crowds in place of voters, and its draft's id to tell it from the others.
	crowds organising.Crowds
	draft  string
}

// checkWritten refuses a draft that is not filled in.
func checkWritten(p *Poll) error {
	if len(p.Plan.Questions) == 0 {
		return Problem("The poll has no question yet.")
	}
	for i, q := range p.Plan.Questions {
		if strings.TrimSpace(q.Text) == "" || slices.Contains(q.Options, plan.Option{}) {
			return problemf("Question %d needs its text, and a text for each option.", i+1)
		}
	}
	if _, err := plan.ParseTime(p.Plan.Closes, time.Now()); err != nil {
		return Problem("Choose when voting closes.")
	}
	return nil
}

// requestOf returns what build makes of a draft, with its defaults, if the network would take that.
func requestOf(p *Poll, g *client.Genesis, build func(plan.Poll) (*api.JobSpec, error)) (*api.JobSpec, error) {
	if err := checkWritten(p); err != nil {
		return nil, err
	}
	spec, err := build(p.Plan)
	if errors.Is(err, plan.ErrRankedWeights) || errors.Is(err, plan.ErrRankedGroups) {
		if p.Standing != nil {
			return nil, problemf("%s Turn them off under Settings.", sentence(err.Error()))
		}
		return nil, problemf("%s Under Voters, choose no column for them.", sentence(err.Error()))
	}
	if errors.Is(err, plan.ErrNobodyPresent) {
		return nil, Problem("A majority of those present is measured against the members who have checked in at a standing roll's meeting, and none has. Check them in under Attendance, or choose another majority.")
	}
	if api.ReasonOf(err) != api.Reason_REASON_UNSPECIFIED {
		return nil, Problem(Explain(err))
	}
	if err != nil {
		return nil, Problem(sentence(err.Error()))
	}
	spec = organising.WithDefaults(g, spec)
	if err := plan.CheckSize(g.Profile, spec); err != nil {
		return nil, err
	}
	spec.KeygenWindowMs, spec.DecryptWindowMs = 0, 0 // the quote fills them in, from the network's present settings
	return spec, nil
}

// requestFor is request for a draft that has its voters.
func requestFor(p *Poll, g *client.Genesis, in *Import, registrar ed25519.PublicKey) (*api.JobSpec, error) {
	return requestOf(p, g, func(written plan.Poll) (*api.JobSpec, error) {
		if len(in.roll.GroupNames()) == 0 { // the page then hides these
			written.GroupMinimum, written.CellMinimum = 0, 0
		}
		return written.Spec(in.roll, in.Form, registrar)
	})
}

// Details returns those of a poll whose [Desk.Preview] this is.
func (d *Desk) Details(id string, spec *api.JobSpec) (*api.Details, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return nil, err
	}
	return p.Plan.Details(spec), nil
}

// Preview returns a draft as the voting page takes it. It needs no roll.
func (d *Desk) Preview(id string) (*api.JobSpec, error) {
	c, _, err := d.account()
	if err != nil {
		return nil, err
	}
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return nil, err
	}
	if spec := p.Job.Spec(); spec != nil {
		spec = proto.CloneOf(spec)
		spec.ClosesMs = p.Job.ClosesMs()
		return spec, nil
	}
	return requestOf(p, c.Genesis(), plan.Poll.Preview)
}

// CheckFit says what is wrong with a draft's questions, for its voters if it has any yet. It asks no gateway.
func (d *Desk) CheckFit(id string) error {
	c, key, err := d.account()
	if err != nil {
		return err
	}
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return err
	}
	in, err := readRoll(d.db.Tables, p)
	switch {
	case err != nil, p.IsRoll:
	case p.IsElection:
		_, err = d.draftElection(p, c.Genesis(), key, time.Now())
	case p.Standing != nil:
		_, err = d.proposeOnRoll(p, c.Genesis())
	case in == nil || len(in.roll) == 0:
		_, err = requestOf(p, c.Genesis(), plan.Poll.Preview)
	default:
		_, err = requestFor(p, c.Genesis(), in, keyfile.Public(key))
	}
	return err
}

// settledRoll refuses a draft's voters while anything about them is still to be decided.
func settledRoll(tx *store.Tables, p *Poll) (*Import, error) {
	in, err := readRoll(tx, p)
	switch {
	case err != nil:
		return nil, err
	case in == nil:
		return nil, Problem("The poll has no voters yet. Import a file of them.")
	case len(in.Faults) > 0:
		return nil, Problem("Some rows of the voters' file need your attention. Mend them, or leave them out.")
	case len(in.Doubts) > 0:
		return nil, problemf("The voters' file can be read in more than one way. %s Decide that under Voters.", sentence(in.Doubts[0].String()))
	}
	if err := p.Plan.CheckWeights(in.roll); err != nil {
		return nil, problemf("%s Under Voters, accept that votes may show, or choose no column of weights.", sentence(err.Error()))
	}
	return in, nil
}

func propose(tx *store.Tables, p *Poll, g *client.Genesis, account ed25519.PrivateKey) (*proposal, error) {
	in, err := settledRoll(tx, p)
	if err != nil {
		return nil, err
	}
	registrar := deriveRegistrar(account, p.ID, in.roll)
	spec, err := requestFor(p, g, in, keyfile.Public(registrar))
	if err != nil {
		return nil, err
	}
	return &proposal{spec: spec, details: p.Plan.Details(spec), voters: in.roll, registrar: registrar, warnings: in.Warnings}, nil
}

// proposalFor is for a draft with either kind of roll.
func (d *Desk) proposalFor(p *Poll, g *client.Genesis, account ed25519.PrivateKey) (proposed *proposal, err error) {
	if p.Standing != nil {
		proposed, err = d.proposeOnRoll(p, g)
	} else {
		proposed, err = propose(d.db.Tables, p, g, account)
	}
	if err != nil {
		return nil, err
	}
	spec := proposed.spec
	proposed.warnings = append(proposed.warnings, untranslated(p.Plan, organising.Texts(spec, proposed.details, nil))...)
	switch open := time.Until(time.UnixMilli(spec.ClosesMs)); {
	case open <= 0:
		return nil, Problem("The closing time has passed. Choose a later one.")
	case open > records.MaxDuration:
		return nil, problemf("A poll can stay open for %.0f days at most. Choose an earlier closing time.", records.MaxDuration.Hours()/24)
	case time.Until(time.UnixMilli(spec.LatestCloseMs)) > records.MaxDuration:
		return nil, problemf("A poll can stay open for %.0f days at most. Choose an earlier limit for extending it.", records.MaxDuration.Hours()/24)
	case spec.RollSize < spec.MinBallots && spec.Roll == 0:
		return nil, problemf("The result is opened only if %d people vote, and the poll has %d voters. Add voters, or lower that number under More settings.", spec.MinBallots, spec.RollSize)
	}
	return proposed, nil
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

// nonce is the same at every attempt, so that the ledger takes only one request, though two copies of the desk each send theirs.
func (p *proposal) nonce() client.Nonce {
	digest := sha256.Sum256(append(p.registrar.Seed(), "nonce"+p.draft...))
	return client.Nonce(digest[:])
}

// A Review is what to know before launching.
type Review struct {
	Terms        []plan.Term `json:"terms"`
	Voters       uint32      `json:"voters"`
	Spare        uint32      `json:"spare"`
	Groups       []string    `json:"groups"`
	MinBallots   uint32      `json:"min_ballots"`
	GroupMinimum uint32      `json:"group_minimum"`
	Warnings     []string    `json:"warnings"`
	// Withheld says which groups would get no result at each turnout, if any would.
	Withheld []plan.Term `json:"withheld,omitempty"`
	// Distinctive counts the voters whose votes may show.
	Distinctive int    `json:"distinctive"`
	ClosesMs    int64  `json:"closes_ms"`
	Price       uint64 `json:"price"`
	// The poll may close from EarliestCloseMs to LatestCloseMs, and ForExtension is what the latter adds to the price.
	OpensMs         int64  `json:"opens_ms"`
	EarliestCloseMs int64  `json:"earliest_close_ms"`
	LatestCloseMs   int64  `json:"latest_close_ms"`
	ForExtension    uint64 `json:"for_extension"`
	// LeastPrice is below Price if gateways differ. The true one is taken.
	LeastPrice uint64 `json:"least_price"`
	// Refundable is the part of the price that comes back if the poll fails.
	Refundable uint64 `json:"refundable"`
	Odds       string `json:"odds"`
	// Contests are an election's. Its Voters are those of the largest, and Distinctive counts those whose votes may show.
	Contests []ContestReview `json:"contests,omitempty"`
}

// maxPageNumber is the most that a page can send back exactly.
const maxPageNumber = 1<<53 - 1

// Review returns the first thing that stands in the way of a launch, if anything does.
func (d *Desk) Review(ctx context.Context, id string) (*Review, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, key, err := d.account()
	if err != nil {
		return nil, err
	}
	p, err := d.readStanding(ctx, c, id)
	if err != nil {
		return nil, err
	}
	if p.IsRoll {
		return d.reviewRoll(ctx, c, p)
	}
	if p.IsElection {
		return d.reviewElection(ctx, c, key, p)
	}
	proposed, err := d.proposalFor(p, c.Genesis(), key)
	if err != nil {
		return nil, err
	}
	quote, err := quoteFor(ctx, c, p, proposed.spec)
	if err != nil {
		return nil, err
	}
	spec := quote.Spec
	_, warning, err := d.Outbox.Forecast(outbox.Addressed(proposed.voters), time.UnixMilli(spec.ClosesMs))
	if err != nil {
		return nil, err
	}
	if warning != "" {
		proposed.warnings = append(proposed.warnings, warning)
	}
	review := &Review{
		Voters: spec.RollSize, Spare: spec.MaxVoters - spec.RollSize, Groups: spec.GroupNames(), MinBallots: spec.MinBallots,
		GroupMinimum: spec.GroupMinimum, Warnings: proposed.warnings, Distinctive: proposed.voters.Distinctive(),
		ClosesMs: spec.ClosesMs, Price: min(quote.Total(), max(quote.LeastTotal(), maxPageNumber)), LeastPrice: quote.LeastTotal(),
		Refundable: quote.Fee, Odds: plan.Odds(spec, quote.Keepers), OpensMs: spec.OpensMs,
	}
	marks, err := d.PriceOfMarks(ctx, id)
	if err != nil {
		return nil, err
	}
	review.Price, review.LeastPrice = review.Price+marks, review.LeastPrice+marks
	review.EarliestCloseMs, review.LatestCloseMs = spec.CloseRange()
	if members := proposed.crowds.Size().Voters; members > 0 {
		review.Voters, review.Spare = members, spec.MaxVoters-members
	}
	size := cmp.Or(proposed.crowds.Size(), proposed.voters.Size())
	for _, warning := range organising.Warnings(spec, size) {
		review.Warnings = append(review.Warnings, sentence(warning))
	}
	review.Terms = plan.Terms(spec, proposed.details, size)
	forecasts, err := plan.Forecast(spec, proposed.voters, proposed.crowds)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(forecasts, func(f organising.Forecast) bool { return len(f.Withheld) > 0 }) {
		review.Withheld = plan.ForecastTerms(spec, forecasts)
	}
	if !spec.Unweighted {
		review.Distinctive += proposed.crowds.Exposed()
	}
	review.ForExtension, err = organising.New(c).PriceOfExtension(ctx, quote)
	return review, err
}

// DraftDigest changes with anything that a launch goes by: the plan, the voters' file, and how that is read.
func (d *Desk) DraftDigest(id string) (string, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return "", err
	}
	file, err := d.db.Files.Get(id, store.RollFile)
	digest := sha256.New()
	if p.IsElection && err == nil { // whose members are in its roll's draft
		var ofRoll string
		ofRoll, err = d.DraftDigest(p.Standing.Front)
		fmt.Fprintln(digest, ofRoll)
	}
	json.NewEncoder(digest).Encode([]any{p.Plan, p.Reading, sha256.Sum256(file)}) // they are stored as JSON, so this cannot fail
	return fmt.Sprintf("%x", digest.Sum(nil)), err
}
