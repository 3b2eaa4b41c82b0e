package casting_test

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// The boxes are so far away that a call for each ballot would serve 16 voters a second, and the rest would time out.
// One box is silent, so the row that no box has is waited for to the end.
func TestACrowdGetsTheBallotsThatItsChangesReplace(t *testing.T) {
	const voters, devicesEach = 20, 15
	run(t, bubble.Config{Shards: 1}, func(r *rig) {
		p := r.poll(2 * time.Minute)
		var ballots [][]byte
		var rows []*api.Row
		for serial := range uint32(voters) {
			ballots = append(ballots, p.ballot(serial))
			rows = append(rows, r.cast(0, ballots[serial]).receipt())
		}
		time.Sleep(2 * time.Second)
		for _, box := range r.Boxes {
			box.Host.SetLag(500 * time.Millisecond)
		}
		r.Boxes[0].Cut()
		gateway := apiconnect.NewGatewayServiceClient(r.http, r.Genesis.Gateways[0].URL)
		get := func(row *api.Row) ([][]byte, error) {
			response, err := gateway.GetBallots(r.t.Context(), &api.GetBallotsRequest{Job: p.ID, Rows: []*api.Row{row}})
			return response.GetBallots(), err
		}
		unknown := proto.CloneOf(rows[0])
		unknown.Weight++

		var asking sync.WaitGroup
		var failed atomic.Int64
		for device := range voters * devicesEach {
			asking.Go(func() {
				given, err := get(rows[device%voters])
				if (err != nil || !bytes.Equal(given[0], ballots[device%voters])) && failed.Add(1) == 1 {
					r.t.Errorf("a voter got another ballot, or %v", err)
				}
			})
			if device == voters {
				asking.Go(func() {
					if _, err := get(unknown); err == nil {
						r.t.Error("a ballot was given for a row that was never cast")
					}
				})
			}
		}
		if asking.Wait(); failed.Load() > 0 {
			r.t.Errorf("%d did not get their ballots", failed.Load())
		}
	})
}

// slowToAnswer has every replica wait before it answers one procedure for the first gateway, and counts those calls.
func (r *rig) slowToAnswer(procedure string, wait func()) *atomic.Int64 {
	calls := new(atomic.Int64)
	for replica := range r.Replicas {
		r.mask(replica, func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == procedure {
				calls.Add(1)
				wait()
			}
			honest.ServeHTTP(w, request)
		})
	}
	return calls
}

func TestChangesDoNotTakeTurnsToFindTheirParents(t *testing.T) {
	const voters = 100
	run(t, bubble.Config{Stopped: true}, func(r *rig) {
		calls := r.slowToAnswer(apiconnect.LedgerServiceGetFatesProcedure, func() { time.Sleep(time.Second) })
		r.Start()
		p := r.poll(time.Minute)
		r.cast(0, p.ballot(0)).receipt()
		ledger := apiconnect.NewLedgerServiceClient(r.http, r.Genesis.Gateways[0].URL)
		var asking sync.WaitGroup
		for range voters {
			asking.Go(func() {
				if fates, err := ledger.GetFates(r.t.Context(), &api.GetFatesRequest{Job: p.ID, Serials: []uint32{0}}); len(fates.GetRows()) != 1 {
					r.t.Errorf("got %v, %v", fates, err)
				}
			})
		}
		if time.Sleep(900 * time.Millisecond); int(calls.Load()) < voters*len(r.Replicas) {
			r.t.Errorf("some wait for others' answers: the replicas have only %d questions", calls.Load())
		}
		asking.Wait()
	})
}

func TestAChangeThatRepeatsItsStubHasItsParentFetchedOnce(t *testing.T) {
	run(t, bubble.Config{Stopped: true}, func(r *rig) {
		const beyondAStubsPatience = 450 * time.Millisecond
		calls := r.slowToAnswer(apiconnect.LedgerServiceGetReceiptProcedure, func() { time.Sleep(beyondAStubsPatience) })
		r.Start()
		p := r.poll(time.Minute, func(spec *api.JobSpec) { spec.Changes = 1 })
		pass, code := p.pass(0), ballot.NewChangeCode()
		first := must(p.MakeChangeable(pass, code, []voting.Answer{{0}})).Data
		r.cast(1, first).receipt()
		change := must(p.MakeChange(pass, code, must(ballot.StubOf(first)), []voting.Answer{{1}})).Data
		for range 3 {
			r.stub(0, change).room()
			time.Sleep(time.Second)
		}
		if r.cast(0, change).receipt(); calls.Load() != 1 {
			r.t.Errorf("the replicas were asked for the parent %d times", calls.Load())
		}
	})
}

// If each were told of room, which it cannot use, a crowd that is held up would cost a gateway a request a second for every voter.
func TestChangesThatWaitForTheirParentsSeldomRepeatTheirNotices(t *testing.T) {
	const voters, wait = 20, 20 * time.Second
	run(t, bubble.Config{Shards: 1}, func(r *rig) {
		p, code := r.poll(2*time.Minute, func(spec *api.JobSpec) { spec.Changes = 1 }), ballot.NewChangeCode()
		for serial := range uint32(voters) {
			r.cast(0, must(p.MakeChangeable(p.pass(serial), code, []voting.Answer{{0}})).Data).receipt()
		}
		for _, box := range r.Boxes {
			box.Host.SetLag(wait)
		}
		ctx, cancel := context.WithTimeout(r.t.Context(), wait)
		defer cancel()
		var changing sync.WaitGroup
		for serial := range uint32(voters) {
			change := voting.ChangeOfLast{Pass: p.pass(serial), Code: code, Answers: []voting.Answer{{1}}, Notice: new(voting.Notice)}
			changing.Go(func() { voting.New(r.Client).MakeChangeOfLast(ctx, p.Poll.Poll, change) })
		}
		changing.Wait()
		if each := (r.metric(0, "stubs_total") + r.metric(1, "stubs_total")) / voters; each > wait.Seconds()/2 {
			r.t.Errorf("each sent %.0f notices in %v", each, wait)
		}
	})
}
