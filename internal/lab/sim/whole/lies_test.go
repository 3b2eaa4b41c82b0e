package whole

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/sim"
	"github.com/quorumglass/quorumglass/internal/lab/sim/judge"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// liar returns the schedule's dishonest node, if it has one. A gateway is the first poll's voters' first.
func (r *run) liar() *bubble.Node {
	switch r.Lie {
	case sim.HoldsForEver, sim.ClearsFalsely, sim.Replays:
		return r.Gateways[1%len(r.Gateways)]
	case sim.RefusesFalsely, sim.AnswersFalsely:
		return r.Replicas[int(r.Seed)%len(r.Replicas)]
	case sim.AddsFalsely:
		return r.Boxes[int(r.Seed)%len(r.Replicas)]
	}
	return nil
}

// beginLie tells the judge. To the checker, a gateway or a box that does not do its duty is under a fault that never ends.
func (r *run) beginLie() {
	liar := r.liar()
	switch {
	case r.Lie == sim.HoldsAnothersPoll:
		go r.holdAsStranger()
	case slices.Contains(r.Gateways, liar):
		r.history.Faults = append(r.history.Faults, history.Fault{Do: workload.Slow, Nodes: []string{liar.Name}, Betrays: r.Lie == sim.ClearsFalsely, Holds: r.Lie == sim.HoldsForEver})
	case slices.Contains(r.Boxes, liar):
		r.history.Faults = append(r.history.Faults, history.Fault{Do: workload.Pause, Nodes: []string{liar.Name}})
	}
	if liar != nil {
		r.seen.Liar = liar.Name
	}
}

// lies gives a mask the schedule's lie, and counts each time that it is told.
func (r *run) lies(m *mask) {
	identity, err := r.liar().Identity()
	r.ok(err)
	switch r.Lie {
	case sim.HoldsForEver, sim.ClearsFalsely:
		r.beatFalsely(m, identity)
	case sim.Replays:
		r.replayBundles(m)
	case sim.RefusesFalsely:
		r.refuseFalsely(m)
	case sim.AnswersFalsely:
		r.answerFalsely(m)
	case sim.AddsFalsely:
		r.addFalsely(m, identity)
	}
}

func (r *run) awaitingAll() (polls []*api.Beat_Poll) {
	for i := range r.Workload.PollCount() {
		polls = append(polls, &api.Beat_Poll{Job: r.roll + 1 + uint64(i), Awaited: 1})
	}
	return polls
}

// holdAsStranger beats with a key that no poll names, and always awaits somebody.
func (r *run) holdAsStranger() {
	_, key, _ := ed25519.GenerateKey(nil) // it fails only with a reader of ours
	replica, ctx := r.Genesis.Replicas[0], r.t.Context()
	link := transport.Dialer{Identity: key, Network: r.Net.NewHost().Dial}.Client(ed25519.PublicKey(replica.Key))
	ledger := apiconnect.NewIntakeServiceClient(link, "https://"+replica.Address, rpc.ClientOptions())
	for sleep.For(ctx, 500*time.Millisecond) == nil {
		r.told.Add(1)
		ledger.SubmitBeat(ctx, &api.SubmitBeatRequest{Beat: impostor.NewSigner(r.Genesis, key).Beat(keyfile.Public(key), 1, time.Now(), r.awaitingAll()...), News: true})
	}
}

// beatFalsely has a gateway await somebody for ever, or never.
func (r *run) beatFalsely(m *mask, key ed25519.PrivateKey) {
	intercept(m, apiconnect.IntakeServiceSubmitBeatProcedure,
		func(ctx context.Context, request *api.SubmitBeatRequest, truth call[api.SubmitBeatRequest, api.SubmitBeatResponse]) (*api.SubmitBeatResponse, error) {
			beat := request.Beat
			if r.Lie == sim.HoldsForEver || len(beat.Polls) > 0 {
				r.told.Add(1)
			}
			if beat.Polls = nil; r.Lie == sim.HoldsForEver && r.begun.Load() {
				beat.Polls = r.awaitingAll()
			}
			beat.Signature = ed25519.Sign(key, intake.FirstEra(r.Genesis.ID()).Beat(beat))
			return truth(ctx, request)
		})
}

// replayBundles has a gateway send each again and again, some of them after the seal.
func (r *run) replayBundles(m *mask) {
	intercept(m, apiconnect.IntakeServiceSubmitBundleProcedure,
		func(ctx context.Context, request *api.SubmitBundleRequest, truth call[api.SubmitBundleRequest, api.SubmitBundleResponse]) (*api.SubmitBundleResponse, error) {
			for _, within := range []time.Duration{1, 300 * time.Millisecond, time.Second} {
				again := proto.CloneOf(request)
				time.AfterFunc(rand.N(within), func() {
					later, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
					defer cancel()
					r.told.Add(1)
					truth(later, again)
				})
			}
			return truth(ctx, request)
		})
}

// addFalsely has a box sign a total of a thousand votes.
func (r *run) addFalsely(m *mask, key ed25519.PrivateKey) {
	intercept(m, apiconnect.IntakeServiceSubmitTotalProcedure,
		func(ctx context.Context, request *api.SubmitTotalRequest, truth call[api.SubmitTotalRequest, api.SubmitTotalResponse]) (*api.SubmitTotalResponse, error) {
			open, _ := r.opened.Load(request.Summed.Job)
			sealed := r.awaitLeaf(r.now()+1, func(l judge.Leaf) bool { return l.Job == request.Summed.Job && l.GetSealed() != nil })
			if open == nil || sealed == nil {
				return new(api.SubmitTotalResponse), nil
			}
			poll := open.(*voting.Poll)
			job := proto.CloneOf(poll.Job)
			job.Sealed = sealed.GetSealed()
			total, err := impostor.FalseTotal(poll.Crypto(), job)
			if !r.ok(err) {
				return nil, err
			}
			response, err := truth(ctx, impostor.NewSigner(r.Genesis, key).Total(request.Signature.Keeper, poll.Crypto().Job.Params(), job, total))
			if reason := api.ReasonOf(err); err == nil || reason == api.Reason_REASON_DUPLICATE { // or else the forgery is at fault
				r.told.Add(1)
			}
			return response, err
		})
}

var falseReasons = []api.Reason{
	api.Reason_REASON_TOO_LATE, api.Reason_REASON_ALREADY_VOTED, api.Reason_REASON_NOT_FOUND, api.Reason_REASON_GONE,
	api.Reason_REASON_OVER_WEIGHT, api.Reason_REASON_REVOKED, api.Reason_REASON_DUPLICATE, api.Reason_REASON_TOO_EARLY,
}

func falseReason() api.Reason { return falseReasons[rand.IntN(len(falseReasons))] }

// isLiedTo spares the test's own questions, which have no key, and the nodes' start.
func (r *run) isLiedTo(ctx context.Context, chance float64) bool {
	lied := r.begun.Load() && len(ctx.Value(callerKey{}).(ed25519.PublicKey)) > 0 && rand.Float64() < chance
	if lied {
		r.told.Add(1)
	}
	return lied
}

// dropBundles has a replica say that their rows were refused, or taken.
func (r *run) dropBundles(m *mask, chance float64, verdict func() api.Reason) {
	intercept(m, apiconnect.IntakeServiceSubmitBundleProcedure,
		func(ctx context.Context, request *api.SubmitBundleRequest, truth call[api.SubmitBundleRequest, api.SubmitBundleResponse]) (*api.SubmitBundleResponse, error) {
			if !r.isLiedTo(ctx, chance) {
				return truth(ctx, request)
			}
			response := new(api.SubmitBundleResponse)
			for range request.Bundle.Rows {
				response.Verdicts = append(response.Verdicts, verdict())
			}
			return response, nil
		})
}

// refuseFalsely has a replica refuse nine calls in ten, for any reason. It gives its status and its streams truly.
func (r *run) refuseFalsely(m *mask) {
	r.dropBundles(m, 0.9, falseReason)
	truthful := []string{"/GetStatus", "/WatchJobs", "/AwaitNeed", "/FollowLog"}
	for _, service := range []string{apiconnect.LedgerServiceName, apiconnect.IntakeServiceName} {
		m.HandleFunc("/"+service+"/", func(w http.ResponseWriter, request *http.Request) {
			if slices.ContainsFunc(truthful, func(name string) bool { return strings.HasSuffix(request.URL.Path, name) }) || !r.isLiedTo(request.Context(), 0.9) {
				m.passOn(w, request)
			} else {
				rpc.Refuse(w, request, api.Refuse(falseReason(), "a lie"))
			}
		})
	}
}

// answerFalsely has a replica claim the lead and another time, keep its log back, and drop bundles, dealings and shares that it says it took.
func (r *run) answerFalsely(m *mask) {
	r.dropBundles(m, 0.5, func() api.Reason { return api.Reason_REASON_UNSPECIFIED })
	intercept(m, apiconnect.LedgerServiceGetStatusProcedure,
		func(ctx context.Context, request *api.GetStatusRequest, truth call[api.GetStatusRequest, api.GetStatusResponse]) (*api.GetStatusResponse, error) {
			status, err := truth(ctx, request)
			if err == nil && r.isLiedTo(ctx, 1) {
				skews := []time.Duration{-time.Hour, -2 * time.Second, 0, 2 * time.Second, time.Hour}
				status.Leader, status.Open, status.TimeMs = status.Replica, true, status.TimeMs+skews[rand.IntN(len(skews))].Milliseconds()
			}
			return status, err
		})
	intercept(m, apiconnect.LedgerServiceSubmitProcedure,
		func(ctx context.Context, request *api.SubmitRequest, truth call[api.SubmitRequest, api.SubmitResponse]) (*api.SubmitResponse, error) {
			write, err := records.OpenWrite(request.Write, r.Genesis.ID())
			if _, contributes := records.ContributionJob(write); err == nil && contributes && r.isLiedTo(ctx, 0.5) {
				return &api.SubmitResponse{Outcome: new(api.Outcome)}, nil
			}
			return truth(ctx, request)
		})
	m.HandleFunc(apiconnect.IntakeServiceFollowLogProcedure, func(w http.ResponseWriter, request *http.Request) {
		if r.isLiedTo(request.Context(), 1) {
			<-request.Context().Done()
		} else {
			m.passOn(w, request)
		}
	})
}
