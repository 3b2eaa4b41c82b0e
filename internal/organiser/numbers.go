package organiser

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A pass is made from its voter number, so no number may be given out twice. The network keeps
// count: each spare number goes with either a larger roll or a revocation, and its link is made
// only once the network has that. So even a desk that was restored from an old backup can tell
// which numbers are free, and how many voters it does not know of.

// An addition is a voter who gets a number once the network's roll has grown by one.
type addition struct {
	Voter  roll.Voter         `json:"voter"`
	Serial uint32             `json:"serial"`
	Claim  client.Enlargement `json:"claim"`
}

const (
	errUnlisted = Problem("Voters have been added whom this console does not know of, as after a restore, so it cannot tell who has a link already. " +
		"Restore a later backup, or open “Add a voter” again and say who they are.")
	errNoSpareLink = Problem("This poll has used up its spare links, so no voter can be added and no link replaced.")
	errOtherCopy   = Problem("Another copy of this console has given out links meanwhile, so this one cannot tell whose the next link is. Use only one copy. " +
		"If neither has a link for this voter that works, and a spare link is left, add them there as a new voter, with no address and a name that is not on the list.")
)

// witnessedRoll refreshes a poll, and returns its roll on the word of two gateways. The one in its record is only for showing.
func (d *Desk) witnessedRoll(ctx context.Context, id string) (client.Roll, error) {
	if err := d.Refresh(ctx, id); err != nil {
		return client.Roll{}, err
	}
	i, err := d.issuer(id)
	if err != nil {
		return client.Roll{}, err
	}
	public, err := i.client.Roll(ctx, i.Number)
	if err != nil {
		return public, err
	}
	d.witnessed.Store(id, public)
	return public, d.readRevoked(ctx, i.client, id, public.Revoked, true)
}

// bestRoll is the last that was witnessed, if any was.
func (d *Desk) bestRoll(p *Poll) client.Roll {
	if public, ok := d.witnessed.Load(p.ID); ok {
		return public.(client.Roll)
	}
	return p.shownRoll()
}

func (p *Poll) shownRoll() client.Roll {
	return client.Roll{Size: p.job.RollSize(), Revoked: p.job.GetRoll().GetRevoked()}
}

// freeSerial returns a voter number that nobody has had.
func freeSerial(p *Poll, voters []Voter, public client.Roll) (uint32, error) {
	next := public.Size + public.Revoked
	for _, v := range voters {
		next = max(next, v.Serial+1)
	}
	switch {
	case p.Replacing != nil:
		return 0, Problem("A link is still being replaced. Try again when the network has answered.")
	case p.Adding != nil:
		return 0, Problem("A voter is still being added. Try again when the network has answered.")
	case next >= p.job.Spec().GetMaxVoters():
		return 0, errNoSpareLink
	}
	return next, nil
}

// isHopeless reports whether an addition or a replacement can be given up after this error.
// Most refusals are of one try only, as for a wrong clock, and an earlier try may have got through.
func (p *Poll) isHopeless(err error) bool {
	reason := api.ReasonOf(err)
	refusedForGood := isFinal(err) && (reason == api.Reason_REASON_ALREADY_VOTED || reason == api.Reason_REASON_TOO_LATE)
	return refusedForGood || err == errOtherCopy || err == errNoSpareLink || (err != nil && p.hasClosed())
}

// members returns all whom the desk knows to have a link.
func (p *Poll) members(voters []Voter) roll.Roll {
	var all roll.Roll
	for _, v := range voters {
		all = append(all, v.Voter)
	}
	return append(all, p.Recalled...)
}

// unlisted is how many on the network's roll the desk does not know of.
func (p *Poll) unlisted(voters []Voter, public client.Roll) int {
	known := len(voters) + len(p.Recalled)
	if p.Adding != nil {
		known++
	}
	return max(0, int(public.Size)-known)
}

// checkNewcomer holds a voter to the rules of an imported row, and refuses one whom others has.
func checkNewcomer(v roll.Voter, others roll.Roll) (roll.Voter, error) {
	v, err := v.Checked()
	if err != nil {
		return v, Problem(sentence(err.(roll.Problems)[0].What))
	}
	if slices.ContainsFunc(others, func(other roll.Voter) bool { return other.Key() == v.Key() }) {
		return v, problemf("%s is a voter already. If their link is lost, send it again or replace it.", v.Label())
	}
	return v, nil
}

// admit is checkNewcomer, and also sees that the poll has the voter's group, and room for their weight.
func (p *Poll) admit(v roll.Voter, voters []Voter) (roll.Voter, error) {
	members, spec := p.members(voters), p.job.Spec()
	v, err := checkNewcomer(v, members)
	room := spec.GetMaxWeight() - min(spec.GetMaxWeight(), members.Weight())
	_, inGroup := v.GroupIn(spec.GetGroups())
	switch {
	case err != nil:
		return v, err
	case !inGroup:
		return v, Problem("Choose one of the poll's groups.")
	case v.Weight > room:
		return v, problemf("The poll has room for only %d more in weight.", room)
	}
	return v.SpeltAs(spec.GetGroups()), nil
}

// changeVoters is changeIn for an edit that goes by the poll's voters.
func (d *Desk) changeVoters(id string, edit func(*Poll, []Voter) error) error {
	return d.changeIn(Voting, id, func(tx *sql.Tx, p *Poll) error {
		voters, err := queryVoters(tx, id, "")
		if err != nil {
			return err
		}
		return edit(p, voters)
	})
}

// AddVoter gives a late arrival one of the spare links, and an invitation if the others had one.
// If the network's answer is lost, [Desk.Run] finishes it.
func (d *Desk) AddVoter(ctx context.Context, id string, v roll.Voter) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	public, err := d.witnessedRoll(ctx, id)
	if err != nil {
		return err
	}
	err = d.changeVoters(id, func(p *Poll, voters []Voter) error {
		serial, err := freeSerial(p, voters, public)
		if err != nil {
			return err
		}
		if err := p.checkWhole(voters, public); err != nil {
			return err
		}
		v, err = p.admit(v, voters)
		if err == nil && !p.Plan.VotesMayShow && p.members(voters).ExposedBy(roll.Roll{v}) {
			return Problem("Weights are public, and fewer than five in this voter's group would have this one. Give another, or tick “Their vote may show”.")
		}
		before := serial - public.Revoked
		p.Adding, p.Notice = &addition{Voter: v, Serial: serial, Claim: client.Enlargement{Poll: p.Number, Before: before, Size: before + 1}}, ""
		return cmp.Or(err, p.checkNotReached(v))
	})
	if err != nil {
		return err
	}
	refusal, err := d.settleAddition(ctx, id)
	if err != nil {
		return problemf("%s is not added yet, and will be as soon as the network confirms it. %s", v.Label(), Explain(err))
	}
	return cmp.Or(refusal, d.Dismiss(id)) // the caller is told, so no notice is needed
}

// settleAddition needs d.acting. After an error the addition is still under way, and after a refusal it is given up.
func (d *Desk) settleAddition(ctx context.Context, id string) (refusal, err error) {
	p, err := getPoll(d.db, id)
	if err != nil || p.Adding == nil {
		return nil, err
	}
	c, err := d.connect()
	if err != nil {
		return nil, err
	}
	a := p.Adding
	refusal = c.Claim(ctx, d.registrar(p), &a.Claim, func() error { return d.set(id, func(p *Poll) { p.Adding = a }) })
	if refusal == nil {
		a.Serial, refusal = c.FirstOfEnlargement(ctx, p.job, a.Claim, a.Serial)
	}
	if errors.Is(refusal, client.ErrOvertaken) {
		refusal = errOtherCopy
	}
	if refusal != nil && !p.isHopeless(refusal) {
		return nil, refusal
	}
	return refusal, d.change(id, func(tx *sql.Tx, p *Poll) error {
		p.Adding = nil
		if refusal != nil {
			p.Notice = a.Voter.Label() + " was not added. " + Explain(refusal)
			return nil
		}
		if err := insertVoters(tx, id, a.Serial, roll.Roll{a.Voter}, nil); err != nil {
			return err
		}
		return inviteNewLink(tx, p, a.Serial)
	})
}

// Recall takes the organiser's word for who is one of the voters that the desk does not know of.
// They keep the link that they have. The desk makes none for them, since it cannot tell which was theirs.
func (d *Desk) Recall(ctx context.Context, id string, v roll.Voter) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	public, err := d.witnessedRoll(ctx, id)
	if err != nil {
		return err
	}
	return d.changeVoters(id, func(p *Poll, voters []Voter) error {
		if len(p.untold(voters, public)) > 0 { // or a voter with a new address could be taken for one who was added
			return errUntold
		}
		if p.unlisted(voters, public) == 0 {
			return Problem("This console knows of every voter already. To add one, open “Add a voter” again.")
		}
		v, err := p.admit(v, voters)
		p.Recalled = append(p.Recalled, v)
		return err
	})
}
