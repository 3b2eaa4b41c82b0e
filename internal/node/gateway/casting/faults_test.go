package casting_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func TestACrowdAtTheCloseIsCountedThroughFullQueues(t *testing.T) {
	const voters, places = 90, 3
	run(t, bubble.Config{Gateway: func(_ *bubble.Node, c *gateway.Config) { c.Line = places }}, func(r *rig) {
		p := r.poll(open)
		p.at(-2 * prompt)
		var crowd sync.WaitGroup
		for serial := range uint32(voters) {
			crowd.Go(func() {
				if _, err := voting.New(r.Client).Cast(r.Context(), p.ballot(serial)); err != nil {
					r.t.Errorf("voter %d: %v", serial, err)
				}
			})
		}
		p.at(prompt)
		if waiting, kept := r.metric(0, "stubs_waiting")+r.metric(1, "stubs_waiting"), r.metric(0, "line_ballots"); waiting == 0 || kept > places {
			r.t.Errorf("%v stubs wait, and %v ballots are in memory", waiting, kept)
		}
		crowd.Wait()
		p.sealedCleanly(voters, prompt, 10*time.Second)
		if stored := r.metric(0, "store_ballots") + r.metric(1, "store_ballots"); stored > voters*1.1 {
			r.t.Errorf("%v ballots were stored for %d voters", stored, voters)
		}
	})
}

func TestReceiptsOutliveOneBoxAndVotersOutwaitTwo(t *testing.T) {
	for name, fail := range map[string]func(*bubble.Node){"killed": (*bubble.Node).Kill, "cut off": (*bubble.Node).Cut} {
		t.Run(name, func(t *testing.T) {
			run(t, bubble.Config{Shards: 2}, func(r *rig) {
				p, elsewhere := r.poll(2*open), r.poll(2*open)
				fail(r.Boxes[0])
				for serial := range uint32(3) {
					began := time.Now()
					if r.cast(0, p.ballot(serial)).receipt(); time.Since(began) > time.Second/2 {
						r.t.Errorf("a receipt took %v", time.Since(began))
					}
				}
				fail(r.Boxes[1])
				data, began := p.ballot(3), time.Now()
				if r.cast(0, data).refused(api.Reason_REASON_UNAVAILABLE); time.Since(began) > intake.W+time.Second {
					r.t.Errorf("the refusal took %v", time.Since(began))
				}
				began = time.Now()
				// The header is in the first two parts of forty, and the third comes after 2.25 s.
				if status := r.trickle(data, "", 30*time.Second); status != http.StatusServiceUnavailable || time.Since(began) > 2*time.Second {
					r.t.Errorf("an upload got %d after %v; want it refused unread", status, time.Since(began))
				}
				r.cast(0, elsewhere.ballot(0)).receipt()
				held := r.stub(0, data)
				p.at(2 * intake.W)
				r.Boxes[1].Heal()
				r.Boxes[1].Start()
				if held.room(); held.silence > intake.W/2 {
					r.t.Errorf("a lone voter was sent away for %v", held.silence)
				}
				r.cast(0, data).receipt()
				p.sealedCleanly(4, 2*intake.W, 3*intake.W)
			})
		})
	}
}

func TestAnOutageOverTheCloseLosesNobody(t *testing.T) {
	for name, shards := range map[string]int{"the boxes fail with the replicas": 0, "their words expire": 1} {
		t.Run(name, func(t *testing.T) {
			run(t, bubble.Config{Shards: shards}, func(r *rig) {
				p := r.poll(open, func(s *api.JobSpec) { s.DecryptWindowMs *= 3 })
				for serial := range uint32(2) {
					r.cast(0, p.ballot(2+serial)).receipt()
				}
				p.at(-intake.W)
				for _, replica := range r.Replicas {
					replica.Kill()
				}
				p.at(-time.Second)
				r.Open(p.ID)
				left := r.cast(0, p.ballot(1))
				<-left.held
				left.hangUp()
				p.at(2 * intake.HeldLife)
				r.Start()
				p.sealedCleanly(3, 2*intake.HeldLife, 3*intake.HeldLife)
			})
		})
	}
}

func TestAGatewayThatIsToldToStopFinishesWhatItHas(t *testing.T) {
	run(t, bubble.Config{Shards: 1}, func(r *rig) {
		p := r.poll(3 * open)
		time.Sleep(time.Second)
		r.Net.Cut(r.Replicas[0].Host, r.Replicas[1].Host, r.Replicas[2].Host)
		data := p.ballot(1)
		<-r.cast(0, data).held
		time.AfterFunc(2*intake.W, func() { r.Net.Heal(r.Replicas[0].Host, r.Replicas[1].Host, r.Replicas[2].Host) })
		r.Gateways[0].Stop()
		time.Sleep(intake.W)
		r.stub(1, data).receipt()
	})
}

func TestARestartAtTheCloseLosesNoTicketAndLetsNoStrangerHoldThePoll(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		p := r.poll(open)
		counted, owed := p.ballot(1), p.ballot(2)
		first := r.cast(0, counted)
		first.receipt()
		p.at(-prompt)
		ticket := r.stub(0, owed).room()
		r.Gateways[0].Kill()
		p.at(time.Second)
		r.Gateways[0].Start()
		time.Sleep(time.Millisecond)
		replayed := r.cast(0, counted, first.ticket)
		r.cast(0, owed, ticket).receipt()
		replayed.receipt()
		r.stub(0, counted, first.ticket).receipt()
		if troubles := p.sealed(2, time.Second+intake.W, time.Second+intake.W+5*prompt); len(troubles) != 1 || !troubles[0].Absent || troubles[0].GivenUp > 0 {
			r.t.Errorf("the seal warns of %v", troubles)
		}
	})
}

// The restarts are spread over the time between two ordinary beats.
func TestASealThatAwaitsARestartedGatewayDoesNotAlsoAwaitItsNextBeat(t *testing.T) {
	for i := range time.Duration(5) {
		back := time.Second + i*50*time.Millisecond
		t.Run(back.String(), func(t *testing.T) {
			run(t, bubble.Config{Gateways: 1}, func(r *rig) {
				p := r.poll(open)
				owed := p.ballot(0)
				p.at(-prompt)
				ticket := r.stub(0, owed).room()
				r.Gateways[0].Kill()
				p.at(back)
				r.Gateways[0].Start()
				time.Sleep(time.Millisecond)
				r.cast(0, owed, ticket).receipt()
				p.sealed(1, back+intake.W, back+intake.W+450*time.Millisecond)
			})
		})
	}
}

func TestAGatewayBehindADeadProxyIsNamed(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		r.detours.Store(strings.TrimPrefix(r.Genesis.Gateways[0].URL, "http://"), "127.254.0.1:80")
		go http.Serve(must(r.Net.NewHost().Listen("127.254.0.1:80")), http.RedirectHandler("http://127.254.0.2:80/", http.StatusFound))
		p := r.poll(open)
		r.cast(0, p.ballot(1)).receipt()
		if troubles := p.sealed(1, 0, prompt); len(troubles) != 1 || !troubles[0].Unreachable || troubles[0].Absent {
			r.t.Errorf("the seal warns of %v", troubles)
		}
		if _, followed := r.dialled.Load("127.254.0.2:80"); followed {
			r.t.Error("a knock followed a redirect")
		}
	})
}

// One keeper tells every lie in turn, as a box and as a replica. One of the three is the leader.
func TestALyingKeeperCostsOnlyTime(t *testing.T) {
	all := func(reason api.Reason) []api.Reason { return []api.Reason{reason} }
	full := &api.GetJobResponse{Job: &api.Job{Turnout: &api.Turnout{Ballots: 100}}}
	const store, bundle = apiconnect.BoxServiceStoreProcedure, apiconnect.IntakeServiceSubmitBundleProcedure
	lies := []map[string]proto.Message{
		{store: &api.StoreResponse{Verdicts: all(api.Reason_REASON_BAD_PROOF)}},
		{store: &api.StoreResponse{Verdicts: slices.Repeat(all(api.Reason_REASON_TOO_LATE), 9)}},
		{store: &api.StoreResponse{Held: &api.Held{Keeper: 1, TimeMs: 1 << 50, Signature: make([]byte, 64)}}},
		{store: nil},
		{bundle: &api.SubmitBundleResponse{Verdicts: all(0)}},
		{bundle: &api.SubmitBundleResponse{Verdicts: all(api.Reason_REASON_ALREADY_VOTED)}},
		{bundle: &api.SubmitBundleResponse{Verdicts: all(api.Reason_REASON_REVOKED)}},
		{bundle: &api.SubmitBundleResponse{Verdicts: all(api.Reason_REASON_TOO_LATE)}},
		{bundle: &api.SubmitBundleResponse{Verdicts: all(api.Reason_REASON_OVER_WEIGHT)}, apiconnect.LedgerServiceGetJobProcedure: full},
		{bundle: nil},
	}
	run(t, bubble.Config{Gateways: 1, Stopped: true}, func(r *rig) {
		var act, told atomic.Int64
		act.Store(-1)
		for keeper := range r.Replicas {
			r.mask(keeper, func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
				now := int(act.Load())
				lie, lying := lies[max(0, now)/3][request.URL.Path]
				if !lying || now%3 != keeper {
					honest.ServeHTTP(w, request)
				} else if told.Add(1); lie != nil {
					say(w, lie)
				} else {
					<-request.Context().Done()
				}
			})
		}
		r.Start()
		p, serial := r.poll(time.Hour), uint32(0)
		for i := range lies {
			told.Store(0)
			for keeper := range r.Replicas {
				act.Store(int64(3*i + keeper))
				for range 2 {
					began := time.Now()
					if r.cast(0, p.ballot(serial)).receipt(); time.Since(began) > 2*time.Second {
						r.t.Errorf("lie %d of keeper %d cost %v", i, keeper+1, time.Since(began))
					}
					serial++
				}
			}
			if told.Load() == 0 {
				r.t.Errorf("lie %d was never told", i)
			}
		}
	})
}

func TestABallotThatNoBoxKeepsHoldsUpNoOther(t *testing.T) {
	run(t, bubble.Config{Gateways: 1, Stopped: true}, func(r *rig) {
		var shunned atomic.Pointer[[]byte]
		var mixed atomic.Bool
		for keeper := range r.Replicas {
			r.mask(keeper, func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Path == apiconnect.BoxServiceStoreProcedure {
					body, _ := io.ReadAll(request.Body)
					store := new(api.StoreRequest)
					proto.Unmarshal(body, store)
					if at := slices.IndexFunc(store.Ballots, func(b []byte) bool { return bytes.Equal(b, *shunned.Load()) }); at >= 0 {
						verdicts := make([]api.Reason, len(store.Ballots))
						verdicts[at] = api.Reason_REASON_BAD_PROOF
						mixed.CompareAndSwap(false, len(verdicts) > 1)
						say(w, &api.StoreResponse{Verdicts: verdicts})
						return
					}
					request.Body = io.NopCloser(bytes.NewReader(body))
				}
				honest.ServeHTTP(w, request)
			})
		}
		r.Start()
		p := r.poll(open)
		shunned.Store(new(p.ballot(0)))
		time.Sleep(time.Second)
		first := r.cast(0, p.ballot(1))
		time.Sleep(time.Millisecond) // the next two wait for the next store
		bad, good, began := r.cast(0, *shunned.Load()), r.cast(0, p.ballot(2)), time.Now()
		first.receipt()
		if good.receipt(); time.Since(began) > time.Second/2 || !mixed.Load() {
			r.t.Errorf("the receipt took %v; the two shared a store: %v", time.Since(began), mixed.Load())
		}
		bad.refused(api.Reason_REASON_UNAVAILABLE)
	})
}

func TestAGatewayThatLagsBehindAnEarlyCloseCountsOnlyTheTimely(t *testing.T) {
	run(t, bubble.Config{Stopped: true}, func(r *rig) {
		var resumes atomic.Pointer[time.Time]
		resumes.Store(new(time.Time))
		for replica := range r.Replicas {
			r.mask(replica, func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Path == apiconnect.IntakeServiceFollowLogProcedure {
					w = dam{w, &resumes}
				}
				honest.ServeHTTP(w, request)
			})
		}
		r.Start()
		p := r.poll(time.Hour, func(s *api.JobSpec) { s.EarliestCloseMs = time.Now().Add(open).UnixMilli() })
		r.cast(0, p.ballot(0)).receipt()
		p.Closes = time.UnixMilli(p.Job.Spec().EarliestCloseMs)
		resumes.Store(new(p.Closes.Add(2 * intake.W)))
		if err := organising.New(r.Client).Move(r.Context(), r.Treasury, p.Job, p.Closes); err != nil {
			r.t.Fatal(err)
		}
		p.at(-prompt)
		timely := r.cast(0, p.ballot(1))
		p.at(prompt)
		data := p.ballot(2)
		late := r.cast(0, data)
		timely.receipt()
		late.refused(api.Reason_REASON_UNAVAILABLE)
		r.cast(1, data, late.ticket).refused(api.Reason_REASON_TOO_LATE)
		p.sealedCleanly(2, 2*intake.W, 4*intake.W)
	})
}

// A dam lets nothing of a stream through until some time.
type dam struct {
	http.ResponseWriter
	until *atomic.Pointer[time.Time]
}

func (d dam) Write(data []byte) (int, error) {
	if time.Now().Before(*d.until.Load()) {
		return 0, io.ErrClosedPipe
	}
	defer http.NewResponseController(d.ResponseWriter).Flush()
	return d.ResponseWriter.Write(data)
}
