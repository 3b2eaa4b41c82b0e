package moduletest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

type decided struct {
	Winners, Tied []string
	Carried       bool
	Stages        [][]string
	ByLot         bool `json:"by_lot"`
	TooManyTies   bool `json:"too_many_ties"`
}

// smallCount makes one with so few votes that it often has ties, and says what Go decides.
func smallCount(random *rand.Rand) (object, decided) {
	options := 2 + random.IntN(7)
	q := &api.Question{Seats: uint32(1 + random.IntN(options))}
	totals, rankings := make([]int64, options), [][]int{}
	for i := range totals {
		q.Options, totals[i] = append(q.Options, fmt.Sprint(i)), random.Int64N(4)
	}
	var lot count.Lot
	if random.IntN(3) == 0 {
		lot = count.Lot{byte(random.Uint32())}
	}
	var want decided
	var decision count.Decision
	switch kind := random.IntN(7); kind {
	case 0:
		decision = count.Most(totals, int(q.Seats), lot)
	case 1:
		q.Kind, q.Seats, q.Majority = api.Question_KIND_MOTION, 0, &api.Question_Majority{Numerator: 1 + random.Uint32N(4), Denominator: 4}
		want.Carried = count.Motion{For: uint64(totals[0]), Against: uint64(totals[1])}.Carried(must(count.NewShare(q.Majority.Numerator, 4)), 0)
	case 2:
		var projects []count.Project
		for i, total := range totals {
			q.Costs = append(q.Costs, random.Uint64N(6))
			projects = append(projects, count.Project{Total: total, Cost: q.Costs[i]})
		}
		q.Seats, q.Funds = 0, 1+random.Uint64N(15)
		decision = count.Fund(projects, q.Funds, lot)
	default:
		q.Kind, q.Rule = api.Question_KIND_STV, api.Question_Rule(kind%2)
		election := count.Election{Options: options, Seats: int(q.Seats)}
		for range random.IntN(40) {
			ranking := random.Perm(options)[:random.IntN(options+1)]
			rankings, election.Ballots = append(rankings, ranking), append(election.Ballots, count.Ballot{Weight: 1, Ranking: ranking})
		}
		result := must(election.Count([]count.Rule{count.Scottish, count.Meek}[q.Rule], lot))
		for _, stage := range result.Stages {
			var written []string
			for _, total := range stage.Totals {
				written = append(written, total.String())
			}
			want.Stages = append(want.Stages, written)
		}
		decision = result.Decision
	}
	for _, option := range decision.Winners {
		want.Winners = append(want.Winners, q.Options[option])
	}
	for _, option := range decision.Tied {
		want.Tied = append(want.Tied, q.Options[option])
	}
	want.ByLot, want.TooManyTies = decision.ByLot, decision.TooManyTies
	return object{"question": asJSON(q), "totals": totals, "rankings": rankings, "lot": lot}, want
}

func TestTheModuleAndTheVerifierCountAsGoDoes(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	cases, wanted := make([]object, 3000), make([]decided, 3000)
	for i := range cases {
		cases[i], wanted[i] = smallCount(random)
	}
	wantDecided(t, "decide", cases, wanted)
}

func TestSchulzesSeatsGoByThePollsEdition(t *testing.T) {
	t.Parallel()
	var cases []object
	var wanted []decided
	add := func(options, seats int, counts []uint64, lot []byte, edition uint32) string {
		q := &api.Question{Kind: api.Question_KIND_RANKING, Seats: uint32(seats), Options: strings.Split("0123456"[:options], "")}
		job := &api.Job{
			Requested: &api.Requested{Spec: &api.JobSpec{Questions: []*api.Question{q}, TiesByLot: lot != nil}}, Drawn: &api.Drawn{Beacon: &api.Beacon{Signature: lot}},
			Sealed: &api.Sealed{CountEdition: edition}, Final: &api.Final{Turnout: &api.Turnout{Weight: 4}},
		}
		d := must(records.ReadOutcome(t.Context(), job, records.Opened{Counts: counts})).Decisions[0].Declare(q.Options)
		cases = append(cases, object{"question": asJSON(q), "counts": counts, "weight": 4, "lot": lot, "edition": edition})
		wanted = append(wanted, decided{Winners: d.Winners, Tied: d.Tied, ByLot: d.ByLot})
		return fmt.Sprint(d.Winners, d.Tied)
	}
	for edition, want := range map[uint32]string{0: "[0 2] []", 4: "[0] [1 2]"} {
		if got := add(3, 2, []uint64{4, 2, 2}, nil, edition); got != want {
			t.Errorf("in edition %d, the winners and the tied are %s", edition, got)
		}
	}
	random := rand.New(rand.NewPCG(3, 4))
	for i := range 2000 {
		options := 2 + random.IntN(6)
		counts := make([]uint64, options*(options-1)/2)
		for pair := range counts {
			counts[pair] = []uint64{0, 1, 2, 2, 2, 2, 3, 4}[random.IntN(8)]
		}
		add(options, 1+random.IntN(options), counts, [][]byte{nil, {byte(i)}}[i%2], []uint32{0, 4, 4}[i%3])
	}
	wantDecided(t, "schulze", cases, wanted)
}

func wantDecided(t *testing.T, method string, cases []object, wanted []decided) {
	for i, got := range ask[struct{ Module, Verifier decided }](t, method, cases) {
		want := wanted[i]
		diff := cmp.Diff(want, got.Value.Module, cmpopts.EquateEmpty())
		// The verifier lists winners in the ballot's order, and does not say how ties were settled.
		slices.Sort(want.Winners)
		want.ByLot = false
		if other := cmp.Diff(want, got.Value.Verifier, cmpopts.EquateEmpty()); got.Error+diff+other != "" {
			t.Fatalf("%s: %s\nthe module:\n%s\nthe verifier:\n%s", cases[i], got.Error, diff, other)
		}
	}
}

func TestRankingsAndPlans(t *testing.T) { runTests(t, "elections.test.js") }
