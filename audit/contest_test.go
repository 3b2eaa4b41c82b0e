package audit_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const north, south = 0, 1

// northernContest is a motion for three of a roll of forty, who are joined by a fourth. It closes once they have all voted:
// two for, one against, and one abstaining. That would carry it, but it needs over half of the five who are said to be present.
func (s *rowSite) northernContest(t *testing.T) *rowPoll {
	ctx, organiser := s.Context(), organising.New(s.Client)
	regions := []*api.Breakdown{{Name: "region", Groups: []string{"North", "South"}}}
	roll := must(organiser.GetRoll(ctx, must(organiser.MakeRoll(ctx, s.Treasury, &api.MakeRoll{Registrar: keyfile.Public(s.registrar), Size: 40, Breakdowns: regions}))))
	spec := s.Spec(time.Minute)
	spec.MaxVoters, spec.MinBallots, spec.MaxWeight, spec.DrawWindowMs = 0, 0, 5, time.Hour.Milliseconds()
	spec.Electorate = &api.Electorate{Size: 3, Limits: must(organising.Limits(regions, map[string][]string{"region": {"North"}}))}
	spec.Questions[0].Kind, spec.Questions[0].Base = api.Question_KIND_MOTION, &api.Question_Base{Of: api.Question_Base_OF_PRESENT, Weight: 5}
	p := &rowPoll{Poll: s.Open(must(organiser.RequestOnRoll(ctx, s.Treasury, s.registrar, roll, spec))), site: s}
	if sized := p.Job.Spec(); sized.MaxVoters != 4 || sized.MinBallots != 3 {
		t.Errorf("it has room for %d, and a minimum of %d", sized.MaxVoters, sized.MinBallots)
	}

	if _, err := p.VoteWith(p.pass(organising.Voter{Serial: 9, Group: south}), voting.Answer{0}); api.ReasonOf(err) != api.Reason_REASON_INELIGIBLE {
		t.Errorf("an outsider's own program says %v", err)
	}
	if _, err := voting.New(s.Client).Cast(ctx, p.outsider()); api.ReasonOf(err) != api.Reason_REASON_INELIGIBLE || !strings.Contains(err.Error(), "other groups") {
		t.Errorf("the gateways tell an outsider %v", err)
	}
	p.cast(p.first(organising.Voter{}, 0))
	p.cast(p.first(organising.Voter{Serial: 39}, 0), p.first(organising.Voter{Serial: 7}, 1))
	s.changeRoll(&api.ChangeRoll{Roll: roll.Id, Size: 41}, 20)
	if _, err := organiser.CloseNow(ctx, s.Treasury, p.ID); api.ReasonOf(err) != api.Reason_REASON_INVALID_JOB {
		t.Errorf("closing on an old count gives %v", err)
	}
	must(0, organiser.SetElectorate(ctx, s.Treasury, s.registrar, p.ID, 1, 4, 4))
	p.cast(p.first(organising.Voter{Serial: 40}, 2))
	p.Closes = time.UnixMilli(must(organiser.CloseNow(ctx, s.Treasury, p.ID)).ClosesMs())
	return p
}

// outsider is a ballot from a program that does not ask who may vote.
func (p *rowPoll) outsider() []byte {
	careless := ballot.Poll{Job: p.Crypto().Job, Key: p.Crypto().Key, Number: p.ID, Registrar: p.Crypto().Registrar}
	data, _, err := careless.MakeChangeable(p.pass(organising.Voter{Serial: 9, Group: south}), p.site.code, []question.Answer{{1}})
	return must(data, err)
}

// recount has a registrar give another size.
func (h *history) recount(set *api.ElectorateSet) {
	h.job.Final.Roll.Electorate = set
	write := &api.SetElectorate{Job: h.ID, Registrar: h.job.Spec().Registrar, RollRevision: set.RollRevision, Size: set.Size}
	h.signAs(h.seal(), h.site.registrar, &api.Write{Action: &api.Write_SetElectorate{SetElectorate: write}})
}

var liesOfAContest = map[string]lie[*history]{
	"nothing": {"", "", func(*history) {}},
	"an outsider's ballot": {audit.BallotAdded, "not in the contest's electorate", func(h *history) {
		h.swap(7, 0, h.outsider())
	}},
	"a size that nobody signed": {audit.Unsigned, "size of the electorate", func(h *history) { h.job.Final.Roll.Electorate.Size = 3 }},
	"a size that only the payer signed": {audit.Unsigned, "size of the electorate", func(h *history) {
		set := &api.SetElectorate{Job: h.ID, Registrar: keyfile.Public(h.site.Treasury), RollRevision: 1, Size: 4}
		h.signAs(h.seal(), h.site.Treasury, &api.Write{Action: &api.Write_SetElectorate{SetElectorate: set}})
	}},
	"a size that fell": {audit.BrokenRule, "electorate cannot be 2", func(h *history) {
		h.recount(&api.ElectorateSet{TimeMs: h.job.Final.Roll.Electorate.TimeMs, RollRevision: 1, Size: 2})
	}},
	"a size given after the close": {audit.BrokenRule, "was not open", func(h *history) {
		h.recount(&api.ElectorateSet{TimeMs: h.job.ClosesMs(), RollRevision: 1, Size: 4})
	}},
	"an early close with one to vote": {audit.BrokenRule, "not everybody had voted", func(h *history) {
		h.put(h.move(), h.bundleOf(40, 0))
	}},
	"an early close on an old count": {audit.BrokenRule, "not everybody had voted", func(h *history) {
		h.job.Final.Roll.Electorate, h.seal().Signed = nil, nil
	}},
}

func TestAContest(t *testing.T) {
	t.Parallel()
	var p *rowPoll
	withSiteOfEdition(t, genesis.FifthEdition, func(t *testing.T, s *rowSite) {
		p = s.northernContest(t)
		result := p.Result()
		if carried := *result.Decisions[0].Carried; carried || resultview.Summarize(result.Job).Voters != 4 {
			t.Errorf("it has %d voters, and that it was carried is %t", resultview.Summarize(result.Job).Voters, carried)
		}
		p.archive, _ = p.export(s.Client)
		if report := must(audit.Log(s.Context(), s.Client, nil)); len(report.Findings) > 0 {
			t.Errorf("the log has %v", report.Findings)
		}
	})
	if t.Failed() {
		return
	}
	g, d := p.site.Genesis, &docket{dir: t.TempDir()}
	for told, l := range liesOfAContest {
		t.Run(told, func(t *testing.T) {
			h := p.history()
			l.tell(h)
			l.check(t, d, g, h.sign())
		})
	}
	t.Run("the second verifier agrees", func(t *testing.T) { d.compare(t, g) })
}

func TestAContestFromWhichAMemberWasMoved(t *testing.T) {
	t.Parallel()
	var p *rowPoll
	withSiteOfEdition(t, genesis.SixthEdition, func(t *testing.T, s *rowSite) {
		ctx, organiser := s.Context(), organising.New(s.Client)
		regions := []*api.Breakdown{{Name: "region", Groups: []string{"North", "South"}}}
		roll := must(organiser.GetRoll(ctx, must(organiser.MakeRoll(ctx, s.Treasury, &api.MakeRoll{Registrar: keyfile.Public(s.registrar), Size: 40, Breakdowns: regions}))))
		spec := s.Spec(30 * time.Second)
		spec.Electorate = &api.Electorate{Size: 4, Limits: must(organising.Limits(regions, map[string][]string{"region": {"North"}}))}
		spec.MaxVoters, spec.MaxWeight = 5, 5
		p = &rowPoll{Poll: s.Open(must(organiser.RequestOnRoll(ctx, s.Treasury, s.registrar, roll, spec))), site: s}
		p.cast(p.first(organising.Voter{}, 0))
		s.changeRoll(&api.ChangeRoll{Roll: roll.Id}, 19)
		s.changeRoll(&api.ChangeRoll{Roll: roll.Id, Follows: 1, UnlessVotedIn: []uint64{p.ID}}, 20)
		must(0, organiser.SetElectorate(ctx, s.Treasury, s.registrar, p.ID, 2, 4, 3))
		if job := p.Result().Job; resultview.Summarize(job).Voters != 3 || job.Final.Roll.Electorate.Size != 4 {
			t.Errorf("it has %d voters, and its end has %v", resultview.Summarize(job).Voters, job.Final.Roll)
		}
		p.archive, _ = p.export(s.Client)
		if report := must(audit.Log(s.Context(), s.Client, nil)); len(report.Findings) > 0 {
			t.Errorf("the log has %v", report.Findings)
		}
	})
	if t.Failed() {
		return
	}
	recount := func(revision uint64, size, left uint32) func(*history) {
		return func(h *history) {
			set := h.job.Final.Roll.Electorate
			set.RollRevision, set.Size = revision, size
			w := &api.Write{Action: &api.Write_SetElectorate{SetElectorate: &api.SetElectorate{Job: h.ID, Registrar: h.job.Spec().Registrar, RollRevision: revision, Size: size}}}
			signed := must(records.SignWriteWith(h.site.registrar, h.site.Genesis.ID(), time.UnixMilli(set.TimeMs), records.NewNonceOfVotersLeft(left), w))
			h.seal().Signed, h.seal().VotersLeft = []*api.Signed{records.Abridge(signed.Signer, w, signed.Signature)}, left
		}
	}
	g, d := p.site.Genesis, &docket{dir: t.TempDir()}
	for told, l := range map[string]lie[*history]{
		"nothing":                     {"", "", recount(2, 4, 3)},
		"two moved out":               {audit.BrokenRule, "cannot have 2 of 4 voters left", recount(2, 4, 2)},
		"one moved out too soon":      {audit.BrokenRule, "cannot have 3 of 4 voters left", recount(1, 4, 3)},
		"more left than its size":     {audit.BrokenRule, "cannot have 5 voters left", recount(2, 4, 5)},
		"a size that fell":            {audit.BrokenRule, "electorate cannot be 3", recount(2, 3, 0)},
		"a number that nobody signed": {audit.Unsigned, "voters left", func(h *history) { h.seal().VotersLeft = 4 }},
		"a number left out":           {audit.Unsigned, "voters left", func(h *history) { h.seal().VotersLeft = 0 }},
	} {
		t.Run(told, func(t *testing.T) {
			h := p.history()
			l.tell(h)
			l.check(t, d, g, h.sign())
		})
	}
	t.Run("the second verifier agrees", func(t *testing.T) { d.compare(t, g) })
}
