package casting_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestABallotGetsItsReceiptAtAnyGatewayAtAnyTime(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open)
		first, other := p.ballot(1), p.ballot(1)
		if r.stub(0, first).room() == "" || r.stub(1, first).room() == "" {
			r.t.Error("a stub got no ticket")
		}
		alone := r.cast(0, p.ballot(2))
		if alone.receipt(); alone.ticket == "" {
			r.t.Error("a ballot with no stub got no ticket")
		}
		row := r.cast(0, first).receipt()
		again := func() {
			r.stub(1, first).receipt()
			r.cast(1, first).receipt()
			r.stub(1, other).refused(api.Reason_REASON_ALREADY_VOTED)
			r.cast(0, other).refused(api.Reason_REASON_ALREADY_VOTED)
		}
		time.Sleep(prompt)
		again()
		p.sealedCleanly(2, 0, prompt)
		again()
		r.cast(0, p.ballot(3)).refused(api.Reason_REASON_TOO_LATE)

		service := apiconnect.NewGatewayServiceClient(r.http, r.Genesis.Gateways[1].URL, rpc.ClientOptions())
		absent := &api.Row{Job: p.ID, Serial: 9, Digest: row.Digest}
		got, err := service.GetBallots(r.Context(), &api.GetBallotsRequest{Job: p.ID, Rows: []*api.Row{absent, row}})
		if err != nil || !slices.EqualFunc(got.Ballots, [][]byte{nil, first}, bytes.Equal) {
			r.t.Errorf("an auditor got %d ballots, and %v", len(got.GetBallots()), err)
		}
	})
}

func TestJunkIsRefusedByNameAndHoldsNothing(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open, func(s *api.JobSpec) { s.MaxWeight = 200 })
		good, checker := p.ballot(1), p.checker()
		r.cast(0, good).receipt()
		if err := organising.New(r.Client).Revoke(r.Context(), r.Treasury, p.ID, 5); err != nil {
			r.t.Fatal(err)
		}
		flip := func(data []byte, at int) []byte {
			data = bytes.Clone(data)
			data[(at+len(data))%len(data)] ^= 4
			return data
		}
		parts := must(ballot.Split(checker.Job.Params(), good))
		copied := checker.Seal(p.pass(2), parts.Ciphertext, parts.Proof)
		heavy := must(p.Make(organising.New(r.Client).Issue(r.Treasury, p.ID, 6, 200), []voting.Answer{{1}})).Data
		p.at(-time.Second / 2)
		var calls []func()
		for _, junk := range []struct {
			path string
			body []byte
			want api.Reason
		}{
			{rpc.CastPath, nil, api.Reason_REASON_MALFORMED},
			{rpc.CastPath, stubOf(good), api.Reason_REASON_MALFORMED},
			{rpc.CastPath, good[:len(good)-1], api.Reason_REASON_BAD_SIGNATURE},
			{rpc.CastPath, flip(good, 0), api.Reason_REASON_NOT_FOUND},
			{rpc.CastPath, flip(good, 2000), api.Reason_REASON_BAD_SIGNATURE},
			{rpc.CastPath, copied, api.Reason_REASON_BAD_PROOF},
			{rpc.CastPath, p.ballot(5), api.Reason_REASON_REVOKED},
			{rpc.CastPath, p.ballot(100), api.Reason_REASON_INELIGIBLE},
			{rpc.CastPath, heavy, api.Reason_REASON_OVER_WEIGHT},
			{rpc.StubPath, good[:2000], api.Reason_REASON_TOO_LARGE},
			{rpc.StubPath, good[:500], api.Reason_REASON_MALFORMED},
			{rpc.StubPath, flip(stubOf(good), -40), api.Reason_REASON_BAD_SIGNATURE},
		} {
			c := r.post(r.Genesis.Gateways[0].URL, junk.path, junk.body, "junk")
			calls = append(calls, func() { c.refused(junk.want) })
		}
		for _, check := range calls {
			check()
		}
		r.stub(0, copied).end()
		p.sealedWithOneTooHeavy(1, 0, prompt)
	})
}

func TestAStubWhoseBallotIsRefusedElsewhereRaisesNoWarning(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open)
		r.cast(0, p.ballot(1)).receipt()
		p.at(-2 * time.Second)
		r.stub(1, p.ballot(100)).room()
		p.sealedCleanly(1, 0, prompt)
	})
}

func TestOnlyItsOwnTicketLetsABallotInAfterTheClose(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open)
		timely, late := p.ballot(1), p.ballot(2)
		p.at(-prompt)
		ticket := r.stub(0, timely).room()
		p.at(time.Second)
		stolen, bare := r.cast(1, late, ticket), r.cast(1, timely)
		p.at(2 * time.Second)
		r.cast(1, timely, "junk", ticket).receipt()
		stolen.refused(api.Reason_REASON_TOO_LATE)
		if bare.receipt(); bare.place != rpc.Late || bare.ticket != "" {
			r.t.Errorf("with no ticket it was told %d, and given %q", bare.place, bare.ticket)
		}
		p.sealedCleanly(1, 2*time.Second, intake.W-prompt)
	})
}

// trickle uploads a ballot in some time, and returns the status.
func (r *rig) trickle(data []byte, ticket string, over time.Duration) int {
	body, pipe := io.Pipe()
	go func() {
		defer pipe.Close()
		for part := range slices.Chunk(data, len(data)/40+1) {
			time.Sleep(over / 40)
			pipe.Write(part)
		}
	}()
	response := must(r.http.Post(r.Genesis.Gateways[0].URL+rpc.CastPath+"?ticket="+ticket, "", body))
	defer response.Body.Close()
	return response.StatusCode
}

func TestHowLongASealWaitsForAnUpload(t *testing.T) {
	for name, c := range map[string]struct {
		stranger    bool
		takes, seal time.Duration
		counted     uint32
	}{
		"slow":                  {false, 10 * time.Second, 10 * time.Second, 1},
		"stalling":              {false, 40 * time.Second, intake.V, 0},
		"vanished and mimicked": {true, 10 * time.Second, intake.W, 0},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, bubble.Config{}, func(r *rig) {
				p := r.poll(open, func(s *api.JobSpec) { s.DecryptWindowMs *= 3 })
				r.cast(0, p.ballot(0)).receipt()
				data := p.ballot(1)
				p.at(-prompt)
				ticket := r.stub(0, data).room()
				if c.stranger {
					r.http = r.NewHTTPClient()
					r.trickle(data, "", c.takes)
				} else {
					r.trickle(data, ticket, c.takes)
				}
				troubles := p.sealed(1+c.counted, c.seal-2*prompt, c.seal+3*prompt)
				if len(troubles) != int(1-c.counted) || (troubles != nil && troubles[0].GivenUp != 1) {
					r.t.Errorf("the seal warns of %v", troubles)
				}
				if c.counted == 0 {
					r.cast(1, data, ticket).refused(api.Reason_REASON_NOT_COUNTED)
				}
			})
		})
	}
}

func TestAVoteIsChangedOnlyFromTheBallotThatWasCounted(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p, code := r.poll(open, func(s *api.JobSpec) { s.Changes = 2 }), ballot.NewChangeCode()
		pass := p.pass(1)
		begin := func() []byte { return must(p.MakeChangeable(pass, code, []voting.Answer{{0}})).Data }
		change := func(parent []byte) []byte {
			return must(p.MakeChange(pass, code, must(ballot.StubOf(parent)), []voting.Answer{{2}})).Data
		}
		first := begin()
		second := change(first)
		r.stub(0, second).refused(api.Reason_REASON_TOO_EARLY)
		r.cast(0, first).receipt()
		invented := r.stub(1, change(begin()))
		if invented.refused(api.Reason_REASON_MALFORMED); invented.ticket != "" {
			r.t.Error("a change of an invented parent got a ticket")
		}
		r.cast(1, second, r.stub(1, second).room()).receipt()
		if row := r.cast(0, change(second)).receipt(); row.Turn != 2 {
			r.t.Errorf("the last receipt is of turn %d", row.Turn)
		}
		if row := r.cast(1, first).receipt(); row.Turn != 0 {
			r.t.Errorf("the first ballot got the receipt of turn %d", row.Turn)
		}
		r.cast(0, change(first)).refused(api.Reason_REASON_ALREADY_VOTED)
		p.sealedCleanly(1, 0, prompt)
	})
}

const ownAddress = "127.254.0.1:80"

// ownGateway adds a stopped gateway that the settings lack, and returns how a request names it.
func (r *rig) ownGateway() (*bubble.Node, []*api.Gateway) {
	identity := r.Treasury
	own := r.Add("gateway", 1, func(ctx context.Context, p *bubble.Process) error {
		config := gateway.Config{
			Genesis: r.Genesis, Identity: identity, Line: 100, Network: p.Dial, Log: p.Log, Metrics: p.Metrics, Ready: p.SetReady,
			Listener: must(p.Host.Listen(ownAddress)),
		}
		r.tap(p.Node, &config)
		return gateway.Run(ctx, config)
	})
	return own, []*api.Gateway{{Key: keyfile.Public(identity), Url: "http://" + ownAddress}}
}

func TestAPollsOwnGatewayServesItAloneAndIsNotKnockedAt(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		own, listed := r.ownGateway()
		p := r.poll(intake.Lead+20*time.Second, func(s *api.JobSpec) {
			s.Gateways = listed
		})
		other := r.poll(open)
		r.cast(0, p.ballot(0)).receipt()
		own.Start() // so it has to find its poll
		own.AwaitReady()
		r.post(listed[0].Url, rpc.CastPath, other.ballot(1)).refused(api.Reason_REASON_UNAVAILABLE)
		p.at(-3 * roundTrip)
		r.post(listed[0].Url, rpc.CastPath, p.ballot(1)).receipt()
		p.sealedCleanly(2, 0, time.Second)
		if _, knocked := r.dialled.Load(ownAddress); knocked {
			r.t.Error("a gateway dialled a URL that an organiser named")
		}
	})
}
