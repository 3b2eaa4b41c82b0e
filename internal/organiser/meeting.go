package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A Motion is what a chair puts to a meeting. The rest is as in a [plan.Poll].
type Motion struct {
	Text         string `json:"text"`
	Majority     string `json:"majority"`
	MajorityOf   string `json:"majority_of"`
	Quorum       string `json:"quorum"`
	MinBallots   uint32 `json:"min_ballots"`
	Unweighted   bool   `json:"unweighted"`
	VotesMayShow bool   `json:"votes_may_show"`
	Locked       bool   `json:"locked"`
}

// NewDraftOn returns the id of a new draft, whose voters are a standing roll's members.
func (d *Desk) NewDraftOn(front string, written plan.Poll) (string, error) {
	return d.addDraftOn(front, newPoll(written))
}

// NewMotion puts a draft on a meeting's agenda. The chair may close it at any time, and one that is forgotten closes by itself.
// It has no results by group, which for the few who attend would mostly be withheld.
func (d *Desk) NewMotion(front string, m Motion) (string, error) {
	p := newPoll(plan.Poll{
		Questions: []plan.Question{{Text: m.Text, Kind: "motion", Majority: m.Majority, MajorityOf: m.MajorityOf}}, Closes: "1h", Schedule: plan.Schedule{EarliestClose: "0s"},
		Quorum: m.Quorum, MinBallots: m.MinBallots, Unweighted: m.Unweighted, VotesMayShow: m.VotesMayShow, Locked: m.Locked, Ungrouped: true,
	})
	p.InMeeting = true
	if len(m.Text) > records.MaxTitle { // which its text is
		return "", problemf("This motion %s. Or put it as a new poll on this roll, which has a title and a longer question.", tooLong(len(m.Text), records.MaxTitle))
	}
	if err := d.checkMotion(front, p); err != nil {
		return "", err
	}
	return d.addDraftOn(front, p)
}

// checkMotion goes by the store's members. If the network has others, the review says so.
func (d *Desk) checkMotion(front string, p *Poll) error {
	if p, err := d.db.Polls.Get(front); err != nil || p.Standing == nil {
		return rollchange.ErrNotStanding
	}
	e, err := d.electorate(front)
	if e.Roll == nil {
		return err
	}
	e.Present = e.Crowds.Size() // they are counted when voting opens
	c, err := d.connect()
	if err == nil {
		_, err = requestOf(p, c.Genesis(), func(written plan.Poll) (*api.JobSpec, error) { return motionSpec(written, e) })
	}
	return err
}

// motionSpec also refuses a quorum that only newcomers could meet, as they might in a longer poll.
func motionSpec(written plan.Poll, e plan.Electorate) (*api.JobSpec, error) {
	spec, err := written.SpecOn(e)
	size := e.Crowds.Size()
	if written.Unweighted {
		size.Weight = uint64(size.Voters)
	}
	if spec.GetQuorum() > size.Weight {
		return nil, errors.New("the quorum is more than all the members' votes")
	}
	return spec, err
}

// quoteFor prices a draft's request. A motion asks that it may be set aside, if the network has that rule.
func quoteFor(ctx context.Context, c *client.Client, p *Poll, spec *api.JobSpec) (*organising.Quote, error) {
	if p.InMeeting {
		edition, err := organising.New(c).Edition(ctx)
		if err != nil {
			return nil, err
		}
		spec.MaySetAside = edition >= genesis.FifthEdition
	}
	return organising.New(c).Quote(ctx, spec)
}

// SetAside ends a motion that has too few votes to be closed. The network does it, so that nobody can go on to carry the motion.
func (d *Desk) SetAside(ctx context.Context, id string) error {
	return d.cancel(ctx, id, "This motion can no longer be set aside: it has closed, or has enough votes to be closed.")
}

// A Quorum is how a poll stands against the weight that it needs to decide anything.
type Quorum struct {
	Needed string `json:"needed"`
	Cast   string `json:"cast"`
	Met    bool   `json:"met"`
}

// quorumOf returns nil if the poll has none.
func quorumOf(p *Poll) *Quorum {
	spec := p.Job.Spec()
	if spec.GetQuorum() == 0 || spec.GetPaper() { // whose quorum the online ballots do not settle
		return nil
	}
	cast, decimals := cmp.Or(p.Job.GetFinal().GetTurnout(), p.Job.GetTurnout()).GetWeight(), count.Decimals(spec.GetWeightDecimals())
	return &Quorum{Needed: count.Format(spec.GetQuorum(), decimals), Cast: count.Format(cast, decimals), Met: cast >= spec.GetQuorum()}
}

// newsMs is when the chair last opened the poll, moved its close, set it aside or put it on the screen, by the ledger's clock.
// A close that came by itself is news too, once it has a result.
func newsMs(p *Poll) int64 { return max(p.Shown.NewsMs, recordsNewsMs(p)) }

func recordsNewsMs(p *Poll) int64 {
	if p.Job.WasSetAside() {
		return p.Job.GetFinal().GetTimeMs()
	}
	moves := organising.Moves(p.Job)
	if wasClosed := len(moves) > 0 && moves[len(moves)-1].To.Before(moves[len(moves)-1].From); !wasClosed && p.Job.GetStage() == api.Stage_STAGE_COMPLETE {
		return p.Job.ClosesMs()
	}
	if moves := p.Job.GetMoves(); len(moves) > 0 {
		return moves[len(moves)-1].GetTimeMs()
	}
	return p.Job.GetRequested().GetTimeMs()
}

func (d *Desk) addDraftOn(front string, p *Poll) (string, error) {
	d.newDrafts.Store(p.ID, nil)
	return p.ID, d.db.ChangeIn(Voting, front, func(tx *store.Tables, front *Poll) error {
		if !front.IsRoll {
			return rollchange.ErrNotStanding
		}
		p.Roll, p.Plan.Organiser, p.Plan.Contact = front.Roll, front.Plan.Organiser, front.Plan.Contact
		p.Plan.Committee, p.Plan.Unlisted, p.Plan.VotesMayShow = front.Plan.Committee, front.Plan.Unlisted, p.Plan.VotesMayShow || front.Plan.VotesMayShow
		if p.Plan.Language == "" && !p.InMeeting { // a motion is quicker with no details to fetch
			p.Plan.Language, p.Plan.Translations, p.Plan.Logo = front.Plan.Language, front.Plan.Translations, cmp.Or(p.Plan.Logo, front.Plan.Logo)
		}
		return tx.Polls.Put(p)
	})
}

// PollsOn is [Desk.List] for a standing roll. Its own row comes last.
func (d *Desk) PollsOn(front string) ([]Status, error) {
	p, err := d.db.Polls.Get(front)
	if err != nil {
		return nil, err
	}
	d.noteWatched(front)
	return d.summaries(d.db.Polls.OnRoll(p))
}

// proposeOnRoll goes by the roll as it was last read. The request names that revision, so the network refuses it if there is a later one.
func (d *Desk) proposeOnRoll(p *Poll, g *client.Genesis) (*proposal, error) {
	e, err := d.electorate(p.Standing.Front)
	if err != nil {
		return nil, err
	}
	if e.Present, err = d.checkedIn(p.Standing.Front); err != nil {
		return nil, err
	}
	if err := p.Plan.CheckWeightsOn(e); err != nil {
		return nil, problemf("%s Change those members' weights; or, in this vote's settings, count each member once or accept that votes may show.", sentence(err.Error()))
	}
	if p.InMeeting {
		motion := *p
		if motion.Plan, err = withinMeeting(p.Plan, e); err != nil {
			return nil, err
		}
		p = &motion
	}
	spec, err := requestOf(p, g, func(written plan.Poll) (*api.JobSpec, error) { return written.SpecOn(e) })
	if err != nil {
		return nil, err
	}
	proposed := &proposal{spec: spec, details: p.Plan.Details(spec), registrar: d.registrar(p), crowds: e.Crowds, draft: p.ID}
	if e.Proxies > 0 && !p.InMeeting {
		proposed.warnings = []string{e.ProxyWarning()}
	}
	return proposed, nil
}

// findLaunch returns the number of the poll that a draft has made, or 0.
func (d *Desk) findLaunch(ctx context.Context, c *client.Client, p *Poll, account, registrar ed25519.PrivateKey) (uint64, error) {
	switch {
	case p.Standing == nil:
		return findPoll(ctx, c, account, registrar)
	case p.IsRoll: // the ledger lists no rolls, so one with no poll is found only by asking for it again
		job, err := organising.New(c).FindRequest(ctx, keyfile.Public(account), keyfile.Public(registrar))
		return job.Spec().GetRoll(), err
	}
	// The polls of a standing roll share its registrar, so only the nonce tells which is this one.
	known, err := d.db.Polls.OnRoll(p)
	if err != nil {
		return 0, err
	}
	isOther := func(number uint64) bool {
		return slices.ContainsFunc(known, func(p *Poll) bool { return p.Number == number })
	}
	return organising.New(c).FindRequestWith(ctx, keyfile.Public(account), keyfile.Public(registrar), (&proposal{registrar: registrar, draft: p.ID}).nonce(), isOther)
}

// AwaitOpening notes a launched poll's key as soon as there is one, where [Desk.Run] would take a few seconds more.
func (d *Desk) AwaitOpening(ctx context.Context, id string) error {
	p, err := d.db.Polls.Get(id)
	if err == nil && p.IsElection {
		return d.awaitElection(ctx, p)
	}
	if err != nil || p.Stage() != Opening {
		return err
	}
	if c, err := d.connect(); err == nil && !p.IsRoll {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		voting.New(c).Open(ctx, p.Number) // the refresh finds whatever is wrong
	}
	return d.Refresh(ctx, id)
}

// awaitResults saves the result of each poll that is about to close the moment it is published, since a room may be
// waiting. [Desk.keep] would get to it only in its turn, behind other polls' archives, and does if this fails.
func (d *Desk) awaitResults(ctx context.Context) {
	var waits sync.WaitGroup
	defer waits.Wait()
	var begun moments
	d.visit(ctx, func(ctx context.Context, p *Poll) {
		if d.config.Render != nil && isClosing(p) && !begun.within(p.ID, patience) {
			begun.note(p.ID)
			waits.Go(func() { d.awaitResult(ctx, p) })
		}
	})
}

// isClosing does not trust this computer's clock to the second if the close was brought forward.
func isClosing(p *Poll) bool {
	left := time.Until(p.Closes())
	if moves := organising.Moves(p.Job); len(moves) > 0 && p.Closes().Before(moves[len(moves)-1].From) {
		return !p.Job.GetStage().Final() && left.Abs() < deferral
	}
	return p.Stage() == Voting && left < 2*pace
}

func (d *Desk) awaitResult(ctx context.Context, p *Poll) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, err := d.connect()
	if err != nil {
		return
	}
	observer := observing.New(c).NewObserver(p.Number)
	defer observer.Close()
	result, err := observer.Await(ctx, p.Number)
	if failed, ok := errors.AsType[*client.FailedError](err); ok {
		d.noteRecord(p.ID, failed.Job)
	} else if err == nil {
		d.putResult(p, result)
	}
}
