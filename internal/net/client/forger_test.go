package client_test

import (
	"bytes"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// A falsehood gives what a gateway says in place of a true answer.
type falsehood func(method string, request, answer []byte) []byte

// A forger stands before one gateway, and has no key.
type forger struct {
	http.RoundTripper
	url string
	lie falsehood
}

func (f forger) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasPrefix(r.URL.String(), f.url) || r.Header.Get("Content-Type") != "application/proto" {
		return f.RoundTripper.RoundTrip(r)
	}
	request, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	r = r.Clone(r.Context())
	r.Body = io.NopCloser(bytes.NewReader(request))
	r.Header.Set("Accept-Encoding", "identity")
	response, err := f.RoundTripper.RoundTrip(r)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	forged := *response
	forged.Body, forged.ContentLength = io.NopCloser(bytes.NewReader(f.lie(path.Base(r.URL.Path), request, answer))), -1
	return &forged, nil
}

// besideALiar returns a new client of two gateways, of which one lies.
func besideALiar(t *testing.T, n *bubble.Network, liar int, lie falsehood) *client.Client {
	urls, link := []string{n.Genesis.Gateways[0].URL, n.Genesis.Gateways[1].URL}, n.NewHTTPClient()
	t.Cleanup(link.CloseIdleConnections)
	return must(client.New(client.Config{Genesis: n.Genesis, Gateways: urls, HTTPClient: &http.Client{Transport: forger{link.Transport, urls[liar%2], lie}}}))
}

// editing changes the answers to one method.
func editing[M any, P interface {
	*M
	proto.Message
}](method string, edit func(P)) falsehood {
	return func(asked string, _, answer []byte) []byte {
		if m := P(new(M)); asked == method && proto.Unmarshal(answer, m) == nil {
			edit(m)
			return must(proto.Marshal(m))
		}
		return answer
	}
}

// replaying gives the first answer to each request for ever.
func replaying() falsehood {
	var kept sync.Map
	return func(method string, request, answer []byte) []byte {
		first, _ := kept.LoadOrStore(method+string(request), answer)
		return first.([]byte)
	}
}

// Most calls begin at a random gateway, so each is made this often.
const liarsTurns = 12

func TestOneGatewayCannotHideAReset(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		poll := n.Request(n.Spec(time.Minute))
		old := n.CopyLedger()
		must(poll.Vote(0, voting.Answer{1}))
		poll.Result()
		var wasReset atomic.Bool
		replay := replaying()
		for turn := range 2 * liarsTurns {
			if turn == liarsTurns {
				n.ResetTo(old)
				n.Start()
				time.Sleep(time.Minute)
				wasReset.Store(true)
			}
			_, noResult := observing.New(besideALiar(t, n, turn, replay)).Result(n.Context(), poll.ID)
			job := must(besideALiar(t, n, turn, replay).Job(n.Context(), poll.ID))
			report := must(audit.Live(n.Context(), besideALiar(t, n, turn, replay), poll.ID, audit.Options{Depth: audit.Quick}))
			_, noReceipt := voting.New(besideALiar(t, n, turn, replay)).Receipt(n.Context(), poll.ID, 0)
			if failed := []bool{api.ReasonOf(noReceipt) == api.Reason_REASON_NOT_FOUND, noResult != nil, job.Stage == api.Stage_STAGE_FAILED, report.Job.Stage == api.Stage_STAGE_FAILED}; slices.Contains(failed, !wasReset.Load()) {
				t.Fatalf("at turn %d, that the poll has failed is %v to the receipt, the result, the record and the audit", turn, failed)
			}
		}
	})
}

func TestAPollRunsItsCourseBesideOneLiar(t *testing.T) {
	clock := func(by time.Duration) falsehood {
		return editing("GetStatus", func(s *api.GetStatusResponse) { s.TimeMs += by.Milliseconds() })
	}
	for name, lie := range map[string]falsehood{
		"a fast clock":  clock(200 * time.Second),
		"a slow clock":  clock(-200 * time.Second),
		"replays":       replaying(),
		"half answers":  func(_ string, _, answer []byte) []byte { return answer[:len(answer)/2] },
		"empty answers": func(string, []byte, []byte) []byte { return nil },
		"lost keys":     editing("GetJob", func(r *api.GetJobResponse) { r.Job.Lost = []uint32{1, 2} }),
		"no turnout":    editing("GetJob", func(r *api.GetJobResponse) { r.Job.Turnout = nil }),
		"no move": editing("GetJob", func(r *api.GetJobResponse) {
			if keyed := 3; len(r.GetProof().GetLeaves()) > keyed {
				r.Proof.Leaves, r.Job.Stage = r.Proof.Leaves[:keyed], api.Stage_STAGE_VOTING
			}
		}),
		"unknown fields": editing("ListRows", func(page *api.ListRowsResponse) {
			for _, row := range page.Rows {
				row.Row.ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 1})
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
				for turn := range liarsTurns / 2 {
					runBeside(t, n, func() *client.Client { return besideALiar(t, n, turn, lie) })
				}
			})
		})
	}
}

// runBeside takes each step with a new client, which has not yet caught the liar.
func runBeside(t *testing.T, n *bubble.Network, fresh func() *client.Client) {
	spec := n.Spec(30 * time.Second)
	spec.EarliestCloseMs, spec.LatestCloseMs = time.Now().UnixMilli(), time.Now().Add(time.Hour).UnixMilli()
	poll := n.Open(must(organising.New(fresh()).Request(n.Context(), n.Treasury, spec)))
	must(organising.New(fresh()).Extend(n.Context(), n.Treasury, poll.ID, time.UnixMilli(spec.LatestCloseMs)))
	must(poll.Vote(0, voting.Answer{1}))
	time.Sleep(time.Until(poll.Closes) + time.Second)
	if job := must(fresh().Job(n.Context(), poll.ID)); len(job.Moves) != 1 || len(job.Lost) > 0 {
		t.Fatalf("it has %d moves, and the keys of %v are lost", len(job.Moves), job.Lost)
	}
	said := must(organising.New(fresh()).CloseNow(n.Context(), n.Treasury, poll.ID)).ClosesMs()
	if closes := must(n.Client.Job(n.Context(), poll.ID)).ClosesMs(); said != closes || time.Until(time.UnixMilli(closes)) > 6*time.Second {
		t.Fatalf("it closes in %v, and was said to in %v", time.Until(time.UnixMilli(closes)), time.Until(time.UnixMilli(said)))
	}
	want := poll.Result()
	if got := must(observing.New(fresh()).Result(n.Context(), poll.ID)); !slices.Equal(got.Job.Final.Counts, want.Job.Final.Counts) {
		t.Fatalf("the counts are %v", got.Counts)
	}
	must(voting.New(fresh()).Receipt(n.Context(), poll.ID, 0))
	if report := must(audit.Live(n.Context(), fresh(), poll.ID, audit.Options{})); report.Verdict != audit.OK {
		t.Fatalf("the audit found %+v", report.Checks)
	}
}

func TestOneGatewayCannotSizeTheCommittee(t *testing.T) {
	for _, test := range []struct{ operators, claimed, want uint32 }{{21, 30, organising.SmallCommittee}, {30, 11, 21}} {
		bubble.Run(t, bubble.Config{Gateways: 2, Operators: int(test.operators)}, func(t *testing.T, n *bubble.Network) {
			spec := n.Spec(time.Hour)
			spec.Committee, spec.Threshold, spec.Fee = 0, 0, 0
			c := besideALiar(t, n, 0, editing("GetStatus", func(s *api.GetStatusResponse) { s.Operators = test.claimed }))
			if got := must(organising.New(c).Quote(n.Context(), spec)).Spec.Committee; got != test.want {
				t.Errorf("%+v: the committee is of %d", test, got)
			}
		})
	}
}

func TestOperatorsThatAreAwayDoNotCountForALiar(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2, Operators: 30}, func(t *testing.T, n *bubble.Network) {
		spec, replay := n.Spec(24*time.Hour), replaying()
		spec.Committee, spec.Threshold, spec.Fee = 0, 0, 0
		quote := func(claimed uint32) uint32 {
			count := editing("GetStatus", func(s *api.GetStatusResponse) { s.Operators, s.OperatorsAway = claimed, 0 })
			return must(organising.New(besideALiar(t, n, 0, func(method string, request, answer []byte) []byte {
				if strings.Contains(method, "Operator") {
					return replay(method, request, answer)
				}
				return count(method, request, answer)
			})).Quote(n.Context(), spec)).Spec.Committee
		}
		before := quote(11) // and the liar keeps each operator's leaf
		n.Operators[0].Kill()
		time.Sleep(3 * time.Duration(n.Genesis.AwayAfterMs) * time.Millisecond)
		if after := quote(30); before != 21 || after != organising.SmallCommittee {
			t.Errorf("the committee is of %d with all present, and of %d with one away", before, after)
		}
	})
}
