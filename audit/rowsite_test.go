package audit_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/summing"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A rowSite is a network of edition 3 on simulated time, with three keepers whose boxes run apart.
type rowSite struct {
	*bubble.Network
	// registrar pays for nothing, so its word is always a countersignature.
	registrar ed25519.PrivateKey
	code      ballot.ChangeCode
}

func withRowSite(t *testing.T, test func(*testing.T, *rowSite)) {
	withSiteOfEdition(t, genesis.BoxEdition, test)
}

func withSiteOfEdition(t *testing.T, edition uint32, test func(*testing.T, *rowSite)) {
	config := bubble.Config{Replicas: 3, Gateways: 2, Shards: 1, RoundTrip: 20 * time.Millisecond, Genesis: func(g *genesis.Genesis) {
		g.Edition, g.Settings.MemberCharge = edition, 30_000
	}}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		test(t, &rowSite{n, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ballot.NewChangeCode()})
	})
}

// sign has the treasury pay for a write, with a registrar's word if it needs one.
func (s *rowSite) sign(registrar ed25519.PrivateKey, w *api.Write) *api.SignedWrite {
	if w.GetChangeRoll() == nil && w.GetSetElectorate() == nil && w.GetRequest().GetRoll() == 0 {
		registrar = s.Treasury
	}
	return must(records.CountersignWrite(s.Treasury, registrar, s.Genesis.ID(), time.Now().Add(time.Minute), records.NewNonce(), w))
}

func (s *rowSite) write(w *api.Write) uint64 {
	return must(s.Ledger.SubmitToAll(s.Context(), &api.SubmitRequest{Write: s.sign(s.registrar, w)})).GetOutcome().GetJob()
}

func (s *rowSite) changeRoll(change *api.ChangeRoll, replaced uint32) {
	change.Registrar, change.Generations = keyfile.Public(s.registrar), []*api.Generation{{Serial: replaced, Generation: 1}}
	s.write(&api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: change}})
}

// A rowPoll is one of a site's polls.
type rowPoll struct {
	*bubble.Poll
	site *rowSite
	// receipts are in the order of casting.
	receipts []*api.Receipt
	archive  []byte
}

func (s *rowSite) request(closesIn time.Duration, edit func(*api.JobSpec)) *rowPoll {
	spec := s.Spec(closesIn)
	spec.Version, spec.Registrar, spec.MinBallots, spec.DecryptWindowMs = records.Version, keyfile.Public(s.registrar), 2, 12_000
	edit(spec)
	return &rowPoll{Poll: s.Open(s.write(&api.Write{Action: &api.Write_Request{Request: spec}})), site: s}
}

func (p *rowPoll) pass(voter organising.Voter) ballot.Pass {
	terms := ballot.Terms{Roll: p.Job.RollID(), Serial: voter.Serial, Generation: voter.Generation, Group: voter.Group, Weight: max(voter.Weight, 1)}
	return ballot.DerivePass(p.site.registrar, p.site.Genesis.ID(), terms)
}

func (p *rowPoll) first(voter organising.Voter, option int) []byte {
	data, _, err := p.Crypto().MakeChangeable(p.pass(voter), p.site.code, []question.Answer{{option}})
	return must(data, err)
}

func (p *rowPoll) change(voter organising.Voter, parent []byte, option int) []byte {
	data, _, err := p.Crypto().MakeChange(p.pass(voter), p.site.code, must(ballot.StubOf(parent)), []question.Answer{{option}})
	return must(data, err)
}

func (p *rowPoll) cast(ballots ...[]byte) {
	var voters sync.WaitGroup
	receipts := make([]*api.Receipt, len(ballots))
	for i, data := range ballots {
		voters.Go(func() { receipts[i] = must(voting.New(p.site.Client).Cast(p.site.Context(), data)) })
	}
	voters.Wait()
	p.receipts = append(p.receipts, receipts...)
}

func (p *rowPoll) closeIn(wait time.Duration) {
	p.site.write(&api.Write{Action: &api.Write_Move{Move: &api.Move{Job: p.ID, Number: 1, ClosesMs: time.Now().Add(wait).UnixMilli()}}})
}

// export waits for the poll's end.
func (p *rowPoll) export(via *client.Client) (archive []byte, unavailable []string) {
	p.site.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
	var buffer bytes.Buffer
	unavailable = must(audit.Export(p.site.Context(), via, p.ID, &buffer, audit.Options{MemberWait: time.Second}))
	return buffer.Bytes(), unavailable
}

// standingPoll has groups, of which two are withheld, weights, a vote that is changed twice, and a move.
// Its roll is changed before the request, before the voting, and for a voter who has voted.
func (s *rowSite) standingPoll() *rowPoll {
	sites := []*api.Breakdown{{Name: "site", Groups: []string{"north", "south", "east"}}}
	roll := s.write(&api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: keyfile.Public(s.registrar), Size: 6, Breakdowns: sites}}})
	s.changeRoll(&api.ChangeRoll{Roll: roll}, 1)
	p := s.request(time.Minute, func(spec *api.JobSpec) {
		spec.Roll, spec.RollRevision, spec.MaxVoters, spec.Changes, spec.EarliestCloseMs = roll, 1, 8, 2, time.Now().Add(time.Second).UnixMilli()
		spec.Breakdowns, spec.UsedBreakdowns, spec.GroupMinimum, spec.CellMinimum, spec.MaxCharge = sites, []uint32{0}, 2, 2, 1e6
	})
	s.changeRoll(&api.ChangeRoll{Roll: roll, Follows: 1, Size: 12, UnlessVotedIn: []uint64{p.ID}}, 2)
	last := p.first(organising.Voter{}, 0)
	p.cast(last)
	p.cast(p.first(organising.Voter{Serial: 1, Generation: 1}, 0), p.first(organising.Voter{Serial: 2, Generation: 1, Weight: 3}, 1), p.first(organising.Voter{Serial: 3, Group: 1}, 1))
	p.cast(p.first(organising.Voter{Serial: 4, Group: 1}, 0))
	p.cast(p.first(organising.Voter{Serial: 10, Group: 2}, 0))
	for option := range 2 {
		last = p.change(organising.Voter{}, last, option+1)
		p.cast(last)
	}
	s.changeRoll(&api.ChangeRoll{Roll: roll, Follows: 2}, 0)
	p.closeIn(4 * time.Second)
	return p
}

// ownPoll has a roll of its own with a replaced pass. Everybody votes, and it closes before its earliest close.
func (s *rowSite) ownPoll() *rowPoll {
	p := s.request(time.Minute, func(spec *api.JobSpec) { spec.RollSize, spec.MaxVoters = 3, 3 })
	s.changeRoll(&api.ChangeRoll{Roll: p.ID}, 1)
	p.cast(p.first(organising.Voter{}, 0), p.first(organising.Voter{Serial: 1, Generation: 1}, 2))
	p.cast(p.first(organising.Voter{Serial: 2}, 2))
	p.closeIn(4 * time.Second)
	return p
}

// plainPoll has some votes for the first option.
func (s *rowSite) plainPoll(voters uint32) *rowPoll {
	p := s.request(8*time.Second, func(*api.JobSpec) {})
	for serial := range voters {
		p.cast(p.first(organising.Voter{Serial: serial}, 0))
	}
	return p
}

// signFalseSum plays boxes that count every ballot for the last option.
func (p *rowPoll) signFalseSum() {
	s := p.site
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	var job *api.Job
	for ; job.GetSealed() == nil; time.Sleep(100 * time.Millisecond) {
		job = must(s.Ledger.GetJob(ctx, &api.GetJobRequest{Id: p.ID})).Job
	}
	var rows []*api.Row
	for _, receipt := range p.receipts {
		rows = append(rows, receipt.Row.Row)
	}
	adder := must(summing.NewAdder(p.Crypto().Job.Params(), job, rows))
	for _, row := range rows {
		must(0, adder.Add(row, must(p.Crypto().Verify(p.first(organising.Voter{}, 2))).Ciphertext))
	}
	total := must(adder.Total(nil))
	summed := summing.Summed(p.Crypto().Job.Params(), job, total)
	for i, box := range s.Boxes {
		key := must(box.Identity())
		ledger := ledgerclient.New(s.Genesis, ledgerclient.Options{Dialer: transport.Dialer{Identity: key, Network: s.Net.NewHost().Dial}})
		defer ledger.Close()
		signature := &api.BoxSignature{Keeper: uint32(i + 1), Signature: ed25519.Sign(key, intake.FirstEra(s.Genesis.ID()).Summed(job, summed))}
		go ledger.OfferTotal(ctx, &api.SubmitTotalRequest{Summed: summed, Signature: signature, Total: total.Bytes()})
	}
	s.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING)
}
