package observing_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// An editor stands between an observer and its gateways.
type editor struct {
	http.RoundTripper
	// isOld has it drop the fields that a gateway of 4.0 does not know.
	isOld bool
	// streamed may change each leaf of a watch's news, and says whether it is sent.
	streamed func(*api.Event) bool
	answered func(*api.GetJobResponse)
	// records counts those that the replicas gave.
	records atomic.Int32
}

func framed(flags byte, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(data))), data...)
}

func (e *editor) RoundTrip(request *http.Request) (*http.Response, error) {
	call := path.Base(request.URL.Path)
	if e.isOld && (call == "GetJob" || call == "WatchJobs") {
		body, get, watch := must(io.ReadAll(request.Body)), new(api.GetJobRequest), new(api.WatchJobsRequest)
		if call == "GetJob" {
			must(0, proto.Unmarshal(body, get))
			get.KnownLeaf = 0
			body = must(proto.Marshal(get))
		} else {
			must(0, proto.Unmarshal(body[5:], watch))
			watch.OrNews = false
			body = framed(0, must(proto.Marshal(watch)))
		}
		request = request.Clone(request.Context())
		request.Body, request.ContentLength, request.GetBody = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
	}
	response, err := e.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	switch body := response.Body; call {
	case "GetJob":
		defer body.Close()
		data, err := io.ReadAll(body)
		answer := new(api.GetJobResponse)
		if err != nil || proto.Unmarshal(data, answer) != nil {
			return nil, io.ErrUnexpectedEOF
		}
		if answer.Job != nil {
			e.records.Add(1)
		}
		if e.answered != nil {
			e.answered(answer)
		}
		response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(must(proto.Marshal(answer)))), -1
	case "WatchJobs":
		edited, out := io.Pipe()
		go func() { out.CloseWithError(e.editStream(body, out)) }()
		response.Body = edited
	}
	return response, nil
}

func (e *editor) editStream(in io.ReadCloser, out io.Writer) error {
	defer in.Close()
	for {
		var head [5]byte
		_, err := io.ReadFull(in, head[:])
		data, response := make([]byte, binary.BigEndian.Uint32(head[1:])), new(api.WatchJobsResponse)
		if _, late := io.ReadFull(in, data); err != nil || late != nil || head[0] != 0 {
			return io.ErrUnexpectedEOF
		}
		must(0, proto.Unmarshal(data, response))
		e.records.Add(int32(len(response.Updates)))
		for _, proof := range response.News.GetProofs() {
			proof.Leaves = slices.DeleteFunc(proof.Leaves, func(leaf *api.LogProof_Leaf) bool {
				event := new(api.Event)
				must(0, proto.Unmarshal(leaf.Data, event))
				sent := e.streamed == nil || e.streamed(event)
				leaf.Data = must(proto.Marshal(event))
				return !sent
			})
		}
		if _, err := out.Write(framed(0, must(proto.Marshal(response)))); err != nil {
			return err
		}
	}
}

func (e *editor) observer(t *testing.T, n *bubble.Network, id uint64) *observing.Observer {
	e.RoundTripper = n.NewHTTPClient().Transport
	config := client.Config{Genesis: n.Genesis, HTTPClient: &http.Client{Transport: e}}
	for _, g := range n.Genesis.Gateways {
		config.Gateways = append(config.Gateways, g.URL)
	}
	c := must(client.New(config))
	observer := observing.New(c).NewObserver(id)
	t.Cleanup(c.Close)
	t.Cleanup(observer.Close)
	return observer
}

// awaitGreen checks that the one vote is tallied within a time of the close, and whether the replicas did anything for that.
func (e *editor) awaitGreen(t *testing.T, n *bubble.Network, poll *bubble.Poll, waits *sync.WaitGroup, name string, within time.Duration, byReplicas bool) {
	observer, ctx := e.observer(t, n, poll.ID), n.Context()
	time.AfterFunc(time.Until(poll.Closes)-time.Second, func() { e.records.Store(0) })
	waits.Go(func() {
		result, err := observer.Await(ctx, poll.ID)
		took := time.Since(poll.Closes)
		if t.Logf("%s: %v", name, took); err != nil || !slices.Equal(result.Counts, []uint64{0, 1, 0}) || took > within {
			t.Errorf("%s: %v after the close it gave %+v, %v", name, took, result, err)
		}
		if records := e.records.Load(); (records > 0) != byReplicas {
			t.Errorf("%s: the replicas gave %d records", name, records)
		}
	})
}

func votedPoll(n *bubble.Network, closesIn time.Duration) *bubble.Poll {
	poll := n.Request(n.Spec(closesIn))
	must(poll.Vote(0, voting.Answer{1}))
	return poll
}

func TestNewsSparesTheReplicasAndFalseNewsChangesNoResult(t *testing.T) {
	bubble.Run(t, bubble.Config{Replicas: 4, Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		poll := votedPoll(n, 20*time.Second)
		silent := func(*api.Event) bool { return false }
		var waits sync.WaitGroup
		defer waits.Wait()
		await := func(name string, e *editor, within time.Duration, byReplicas bool) {
			e.awaitGreen(t, n, poll, &waits, name, within, byReplicas)
		}
		await("true", new(editor), 2*time.Second, false)
		await("version 4.0", &editor{isOld: true}, 2*time.Second, true)
		await("no news", &editor{streamed: silent}, 5*time.Second, false)
		await("no seal", &editor{streamed: func(e *api.Event) bool { return e.GetSealed() == nil }}, 5*time.Second, false)
		await("false counts", &editor{streamed: func(e *api.Event) bool {
			slices.Reverse(e.GetFinal().GetCounts()[:min(2, len(e.GetFinal().GetCounts()))])
			return true
		}}, 5*time.Second, false)
		await("a false total", &editor{answered: func(r *api.GetJobResponse) {
			if r.News != nil && len(r.Total) > 0 {
				r.Total[len(r.Total)/2] ^= 1
			}
		}}, 5*time.Second, true)
		await("a false look-up", &editor{streamed: silent, answered: func(r *api.GetJobResponse) {
			for _, proof := range r.News.GetProofs() {
				proof.Leaves[0].Index++
			}
		}}, 5*time.Second, true)
	})
}

func TestNewsOutlastsRestartsAndAHandover(t *testing.T) {
	for name, disturb := range map[string]func(*bubble.Network){
		"all gateways restart": func(n *bubble.Network) {
			for _, g := range n.Gateways {
				g.Restart()
			}
		},
		"a gateway dies": func(n *bubble.Network) { n.Gateways[0].Kill() },
		"a handover": func(n *bubble.Network) {
			h := n.PrepareHandover(1)
			h.Begin()
			h.Finish()
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, bubble.Config{Replicas: 4, Gateways: 2}, func(t *testing.T, n *bubble.Network) {
				poll := votedPoll(n, 30*time.Second)
				var waits sync.WaitGroup
				defer waits.Wait()
				new(editor).awaitGreen(t, n, poll, &waits, name, 3*time.Second, name == "a handover") // a new era must prove the whole record
				time.Sleep(3 * time.Second)
				disturb(n)
			})
		})
	}
}

func TestAnObserverHearsOfAnEndThatNoGatewaySaw(t *testing.T) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		poll := votedPoll(n, time.Hour)
		copied := n.CopyLedger()
		must(poll.Vote(1, voting.Answer{1}))
		observer, ctx, ended := new(editor).observer(t, n, poll.ID), n.Context(), make(chan error, 1)
		go func() {
			_, err := observer.Await(ctx, poll.ID)
			ended <- err
		}()
		time.Sleep(5 * time.Second)
		n.Gateways[0].Kill()
		n.ResetTo(copied)
		n.Start()
		started := time.Now()
		failed, _ := errors.AsType[*client.FailedError](<-ended)
		if failed == nil || failed.Job.Final.Failure != api.Failure_FAILURE_LEDGER_RESET || time.Since(started) > 10*time.Second {
			t.Errorf("%v after the reset, the wait ended with %v", time.Since(started), failed)
		}
	})
}
