package operator_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/ledger/load"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A meter counts the totals and ends that replicas prove to members.
type meter struct {
	apiconnect.LedgerServiceClient
	// old is an operator whose watch is made that of version 4.0.
	old []byte
	*meterings
}

// meterings are by poll. toOld has those in the old operator's watch, and toOthers all the rest.
type meterings struct {
	mu              sync.Mutex
	toOld, toOthers map[uint64]int
}

func (m *meterings) count(in map[uint64]int, job *api.Job, proof *api.LogProof) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if proof != nil && job.GetStage() > api.Stage_STAGE_VOTING {
		in[job.Id]++
	}
}

func (m meter) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	counts := m.toOthers
	if bytes.Equal(request.Operator, m.old) {
		request.ListensAtBoxes, counts = false, m.toOld
	}
	return rewriteWatch(ctx, m.LedgerServiceClient, request, out, func(response *api.WatchJobsResponse) {
		for _, update := range response.Updates {
			m.count(counts, update.Job, update.Proof)
		}
	})
}

func (m meter) GetJob(ctx context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
	response, err := m.LedgerServiceClient.GetJob(ctx, request)
	m.count(m.toOthers, response.GetJob(), response.GetProof())
	return response, err
}

// meterOperators restarts them, with a meter in front of each replica.
func (r *rig) meterOperators(m meter) {
	for i, replica := range r.Genesis.Replicas {
		host, address := r.Net.NewHost(), fmt.Sprintf("127.254.%d.1:7400", i)
		// A replica knows the meter as a member, or it would get a stranger's allowance.
		http := transport.Dialer{Network: host.Dial, Identity: surely(r.Operators[i].Identity())}.Client(ed25519.PublicKey(replica.Key))
		m.LedgerServiceClient = apiconnect.NewLedgerServiceClient(http, "https://"+replica.Address, rpc.ClientOptions())
		_, handler := apiconnect.NewLedgerServiceHandler(m, rpc.HandlerOptions())
		server := transport.NewServer(handler, surely(r.Replicas[i].Identity()))
		go server.ServeTLS(surely(host.Listen(address)), "", "")
		r.t.Cleanup(func() { server.Close() })
		r.ledgers = append(r.ledgers, address)
	}
	for _, node := range r.Operators {
		node.Restart()
	}
}

// Three lots of polls close in one rush: with all well, beside a box that has just fallen silent, and with every member shut out of the boxes.
func TestBoxesProveARushToItsMembers(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes 150 keys")
	}
	t.Parallel()
	const members, threshold, apart = 6, 4, 4500 * time.Millisecond
	const polls = load.RushShares / threshold
	r := new(rig)
	config := bubble.Config{Replicas: 4, Shards: 1, Operators: members, RoundTrip: 20 * time.Millisecond}
	config.Operator = func(_ *bubble.Node, c *operator.Config) { c.Ledgers = r.ledgers }
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		r.t, r.Network = t, n
		first := time.Now().Add(4 * time.Minute)
		closes := func(lot int) time.Time { return first.Add(time.Duration(lot) * apart) }
		var lots [3][polls]*bubble.Poll
		for lot := range lots {
			for i := range polls {
				lots[lot][i] = r.request(time.Until(closes(lot)), nil)
				r.cast(lots[lot][i], vote{option: 1})
			}
		}
		proved := &meterings{toOld: map[uint64]int{}, toOthers: map[uint64]int{}}
		r.meterOperators(meter{old: keyfile.Public(surely(r.Operators[0].Identity())), meterings: proved})

		time.Sleep(time.Until(closes(1)) - 200*time.Millisecond)
		r.Boxes[1].Host.SetPaused(true)
		time.Sleep(time.Until(closes(2)) - 200*time.Millisecond)
		r.Boxes[1].Host.SetPaused(false)
		var boxes []*memnet.Host
		for _, box := range r.Boxes {
			boxes = append(boxes, box.Host)
		}
		for _, node := range r.Operators {
			node.Host.Shun(boxes...)
		}
		r.until("every secret is erased", func() bool { return r.holding("poll-*.key") == 0 })

		proved.mu.Lock()
		defer proved.mu.Unlock()
		for lot := range lots {
			toOthers, longest := 0, time.Duration(0)
			for _, p := range lots[lot] {
				job := r.job(p)
				if job.Stage != api.Stage_STAGE_COMPLETE || proved.toOld[p.ID] == 0 {
					t.Fatalf("poll %d ended with %v, and was proved %d times to the member of version 4.0", p.ID, job.Final, proved.toOld[p.ID])
				}
				toOthers += proved.toOthers[p.ID]
				longest = max(longest, time.Duration(job.Final.TimeMs-job.Closed.TimeMs)*time.Millisecond)
			}
			if lot < 2 && (toOthers > polls/2 || longest >= 5*time.Second) {
				t.Errorf("in lot %d the replicas gave %d proofs for %d polls, and shares took up to %v", lot, toOthers, polls, longest)
			}
		}
	})
}

// Three operators of eight die after the keys are made. In some polls they are among the first six, and so more than the eager spares make up for.
func TestInARushSparesTakeDeadMembersPlacesAtOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes 50 keys")
	}
	t.Parallel()
	const members, threshold, roundTrip = 8, 4, 20 * time.Millisecond
	// A box's places go by the machine's processors. With under five, some of these polls would wait in its line.
	noLine := func(_ *bubble.Node, c *box.Config) {
		c.Tunables = box.Defaults()
		c.Tunables.Decrypting = 64
	}
	bubble.Run(t, bubble.Config{Replicas: 4, Shards: 1, Operators: members, RoundTrip: roundTrip, Box: noLine}, func(t *testing.T, n *bubble.Network) {
		r, closes := &rig{t: t, Network: n}, time.Now().Add(2*time.Minute)
		var polls [load.RushShares / threshold]*bubble.Poll
		for i := range polls {
			polls[i] = r.request(time.Until(closes), nil)
			r.cast(polls[i], vote{option: 1})
		}
		time.Sleep(time.Until(closes) - 500*time.Millisecond)
		for _, node := range r.Operators[:3] {
			node.Kill()
		}
		time.Sleep(10 * time.Second)
		for _, p := range polls {
			job := r.job(p)
			if job.Stage != api.Stage_STAGE_COMPLETE {
				t.Fatalf("poll %d is %s", p.ID, job.Stage.Name())
			}
			// This is simulated time, and so counts hops and waits.
			if took := time.Duration(job.Final.TimeMs-job.Closed.TimeMs) * time.Millisecond; took > 20*roundTrip {
				t.Errorf("poll %d took %v from its total", p.ID, took)
			}
		}
	})
}
