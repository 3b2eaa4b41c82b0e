package carrier_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const ms = time.Millisecond

func hostsOf(nodes []*bubble.Node) (hosts []*memnet.Host) {
	for _, node := range nodes {
		hosts = append(hosts, node.Host)
	}
	return hosts
}

func TestEachPieceIsCheckedByQBoxesAndTheResultComesWithTheShares(t *testing.T) {
	withNetwork(t, 5, func(t *testing.T, n *network) {
		p := n.Request(n.Spec(15 * time.Second))
		n.vote(p, 0)
		n.wantResult(p, 1)
		final := n.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE).Final
		if dealings, shares := n.count("dealings_checked_total"), n.count("shares_checked_total"); dealings != 6 || shares != 6 {
			t.Errorf("the boxes checked %d dealings and %d shares", dealings, shares)
		}
		// A member that waited for the log would need a round trip more.
		if late := final.TimeMs - final.Shares[2].TimeMs; n.count("early_results_total") != 1 || late > 100 {
			t.Errorf("the result came %d ms after the last share", late)
		}
	})
}

// Each fault begins just before the draw, and again just before the close, so that no member has learned of it.
func TestAPollOutlivesOneFaultyBox(t *testing.T) {
	type fault func(*network) (heal func())
	onBox := func(box func(*network) *bubble.Node) map[string]fault {
		return map[string]fault{
			"dies": func(n *network) func() { box(n).Kill(); return box(n).Start },
			"hangs": func(n *network) func() {
				box(n).Host.SetPaused(true)
				return func() { box(n).Host.SetPaused(false) }
			},
			"has a disk that hangs": func(n *network) func() { return n.disks[box(n).Index].Hang() },
			"has a full disk": func(n *network) func() {
				free := n.disks[box(n).Index].Free.Swap(0)
				return func() { n.disks[box(n).Index].Free.Store(free) }
			},
		}
	}
	faults := map[string]fault{
		"the carrier loses the other boxes": func(n *network) func() {
			n.carrier.Host.Shun(n.Boxes[0].Host, n.next.Host)
			return func() { n.carrier.Host.Shun() }
		},
		"the carrier loses the ledger": func(n *network) func() {
			n.carrier.Host.Shun(hostsOf(n.Replicas)...)
			return func() { n.carrier.Host.Shun() }
		},
	}
	for name, fault := range onBox(func(n *network) *bubble.Node { return n.carrier }) {
		faults["the carrier "+name] = fault
	}
	faults["the next box hangs"] = onBox(func(n *network) *bubble.Node { return n.next })["hangs"]
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			withNetwork(t, 3, func(t *testing.T, n *network) {
				heal := fault(n)
				p := n.Request(n.Spec(30 * time.Second))
				heal()
				n.vote(p, 0)
				time.Sleep(time.Until(p.Closes))
				defer fault(n)()
				key, tally := n.wantResult(p, 1)
				// A member must be live for five seconds.
				if key > 5*time.Second || tally > 5*time.Second {
					t.Errorf("the key took %v, and the tally %v", key, tally)
				}
			})
		})
	}
}

func TestACarrierThatDiesAtAnyStepLosesNoShare(t *testing.T) {
	withNetwork(t, 3, func(t *testing.T, n *network) {
		var polls []*bubble.Poll
		closes := time.Now().Add(20 * time.Second)
		for i := range 6 {
			spec := n.Spec(time.Until(closes) + time.Duration(i)*8*time.Second)
			polls = append(polls, n.Request(spec))
			n.vote(polls[i], 0)
		}
		// The total is logged about 240 ms after the close, and the result 400 ms after that.
		for i, p := range polls {
			carrier := n.Boxes[boxclient.Carriers(p.ID, 3)[0]]
			time.Sleep(time.Until(p.Closes) + time.Duration(380+50*i)*ms)
			carrier.Kill()
			_, tally := n.wantResult(p, 1)
			if carrier.Start(); tally > 1500*ms {
				t.Errorf("poll %d took %v", p.ID, tally)
			}
			carrier.AwaitReady()
		}
	})
}

func TestAPollOutlivesACarrierThatLies(t *testing.T) {
	type say = func(*api.CarryResponse) error
	refuse := func(reason api.Reason) func(context.Context, say) error {
		return func(context.Context, say) error { return api.Refuse(reason, "so it says") }
	}
	for name, carry := range map[string]func(context.Context, say) error{
		"drops it":      func(context.Context, say) error { return nil },
		"says false":    refuse(api.Reason_REASON_BAD_PROOF),
		"says too late": refuse(api.Reason_REASON_TOO_LATE),
		"says taken, with false shares": func(_ context.Context, say say) error {
			return say(&api.CarryResponse{Step: api.CarryResponse_STEP_TAKEN, Shares: []*api.Share{{Member: 1}, {Member: 99}}})
		},
		"feigns progress": func(ctx context.Context, say say) error {
			for step := 0; sleep.For(ctx, 50*ms) == nil; step++ {
				say(&api.CarryResponse{Step: api.CarryResponse_Step(min(1+step/50, 4))})
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			withNetwork(t, 3, func(t *testing.T, n *network) {
				n.replaceCarrier(liar{carry: carry})
				p := n.Request(n.Spec(20 * time.Second))
				n.vote(p, 0)
				key, tally := n.wantResult(p, 1)
				if key > 10*time.Second || tally > 10*time.Second {
					t.Errorf("the key took %v, and the tally %v", key, tally)
				}
			})
		})
	}
}

func TestOfTwoDealingsAtTwoBoxesOneIsTakenAndTheOtherExpires(t *testing.T) {
	withNetwork(t, 3, func(t *testing.T, n *network) {
		for _, operator := range n.Operators {
			operator.Kill()
		}
		id := must(organising.New(n.Client).Request(n.Context(), n.Treasury, n.Spec(25*time.Second)))
		job, shard := n.AwaitStage(id, api.Stage_STAGE_KEYGEN), n.shardAs(must(n.Operators[0].Identity()))
		time.Sleep(time.Second)
		dealings, verdicts := []boxclient.Delivery{n.deal(job, n.Operators[0]), n.deal(job, n.Operators[0])}, make([]error, 2)
		var sending sync.WaitGroup
		for i, dealing := range dealings {
			dealing.First = uint32(i + 1)
			sending.Go(func() { verdicts[i] = shard.Carry(n.Context(), dealing) })
		}
		sending.Wait()
		won := 0
		if verdicts[0] != nil {
			won = 1
		}
		if verdicts[won] != nil || api.ReasonOf(verdicts[1-won]) != api.Reason_REASON_DUPLICATE || n.count("untaken_bytes") == 0 {
			t.Fatalf("the verdicts are %v, and the boxes have %d bytes that were not taken", verdicts, n.count("untaken_bytes"))
		}
		n.Start()
		p := n.Open(id)
		if kept := must(n.Client.Blob(n.Context(), p.Job.Keyed.Dealings[0].Hash)); !bytes.Equal(kept, dealings[won].Attachment) {
			t.Error("the key is not of the dealing that was taken")
		}
		n.vote(p, 0)
		n.wantResult(p, 1)
		n.Await(func(context.Context) error { // a box tells the time by the log's leaves
			if left := n.count("untaken_bytes"); left > 0 {
				return fmt.Errorf("the boxes still have %d bytes that were not taken", left)
			}
			return nil
		})
	})
}

func TestSharesOutliveAnOutageOfTheLedgerThatIsLongerThanTheirWords(t *testing.T) {
	withNetwork(t, 3, func(t *testing.T, n *network) {
		p := n.Request(n.Spec(15 * time.Second))
		n.vote(p, 0)
		for time.Sleep(time.Until(p.Closes)); n.count("shares_checked_total") == 0; {
			time.Sleep(10 * ms)
		}
		n.Net.Cut(hostsOf(n.Replicas)...)
		time.Sleep(2 * intake.HeldLife)
		n.Net.Heal(hostsOf(n.Replicas)...)
		if _, tally := n.wantResult(p, 1); tally > 2*intake.HeldLife+5*time.Second || n.count("work_retries_total") == 0 {
			t.Errorf("the tally took %v, with %d retries", tally, n.count("work_retries_total"))
		}
	})
}

func TestNobodyIsNamedWhileLinksBetweenBoxesAreTooThinForTheirDealings(t *testing.T) {
	withNetwork(t, 3, func(t *testing.T, n *network) {
		size := len(n.deal(n.Request(n.Spec(time.Hour)).Job, n.Operators[0]).Attachment)
		for i, box := range n.Boxes[:2] {
			box.Host.SetRate(size/20, hostsOf(n.Boxes[i+1:])...)
		}
		spec := n.Spec(time.Hour)
		spec.KeygenWindowMs = (15 * time.Second).Milliseconds()
		final := n.AwaitStage(must(organising.New(n.Client).Request(n.Context(), n.Treasury, spec)), api.Stage_STAGE_VOTING).Final
		if final.GetFailure() != api.Failure_FAILURE_LEDGER_UNAVAILABLE || len(final.Absent) > 0 {
			t.Errorf("the poll ended as %v", final)
		}
	})
}

func TestNoWorkIsReadFromStrangersAndTheirFloodLosesNoVoter(t *testing.T) {
	withNetwork(t, 3, func(t *testing.T, n *network) {
		p := n.Request(n.Spec(20 * time.Second))
		member, gateway := n.shardAs(must(n.Operators[0].Identity())), n.shardAs(must(n.Gateways[0].Identity()))
		for _, shard := range []*boxclient.Shard{member, gateway, n.shardAs(nil)} {
			if _, err := shard.StoreWork(n.Context(), 1, true, new(api.StoreWorkRequest)); api.ReasonOf(err) != api.Reason_REASON_NOT_ALLOWED {
				t.Errorf("a store of work by no box got %v", err)
			}
		}
		if err := member.Carry(n.Context(), boxclient.Delivery{}); api.ReasonOf(err) != api.Reason_REASON_MALFORMED {
			t.Errorf("a member's empty call got %v", err)
		}

		// Strangers take more connections than the carrier keeps for them, and more of its rate, after the members have connected.
		time.Sleep(time.Until(p.Closes) - 1500*ms)
		flooding, stop := context.WithDeadline(n.Context(), p.Closes.Add(time.Second))
		defer stop()
		var all sync.WaitGroup
		dealing, host := n.deal(p.Job, n.Operators[0]), n.Net.NewHost()
		for range 1100 {
			all.Go(func() { host.Dial(flooding, n.Genesis.Shards[0].Boxes[1].Address) })
		}
		for range 4 {
			_, key, _ := ed25519.GenerateKey(nil)
			stranger := n.shardAs(key)
			all.Go(func() {
				if err := stranger.Carry(flooding, dealing); !api.ReasonOf(err).Retryable() {
					t.Errorf("a stranger's work got %v", err)
				}
			})
			for range 8 {
				all.Go(func() {
					for flooding.Err() == nil {
						stranger.AwaitShares(flooding, &api.AwaitSharesRequest{Job: 99})
					}
				})
			}
		}
		time.Sleep(time.Second)
		for serial := range uint32(10) {
			all.Go(func() { n.vote(p, serial) })
		}
		all.Wait()
		if _, tally := n.wantResult(p, 10); tally > time.Second {
			t.Errorf("the tally took %v", tally)
		}
	})
}

func TestDealingsThatMeetACloseLoseNoVoter(t *testing.T) {
	withNetwork(t, 3, func(t *testing.T, n *network) {
		p := n.Request(n.Spec(20 * time.Second))
		// The carrier's link to the others takes five dealings a second, and it is to send or get forty.
		n.carrier.Host.SetRate(5*len(n.deal(p.Job, n.Operators[0]).Attachment), n.Boxes[0].Host, n.next.Host)
		time.Sleep(time.Until(p.Closes) - 2*time.Second)
		var all sync.WaitGroup
		later := make([]uint64, 20)
		for i := range later {
			all.Go(func() { later[i] = must(organising.New(n.Client).Request(n.Context(), n.Treasury, n.Spec(time.Hour))) })
		}
		time.Sleep(1500 * ms)
		for serial := range uint32(10) {
			all.Go(func() { n.vote(p, serial) })
		}
		all.Wait()
		n.wantResult(p, 10)
		for _, id := range later {
			if job := n.AwaitStage(id, api.Stage_STAGE_VOTING); job.Stage != api.Stage_STAGE_VOTING {
				t.Errorf("poll %d ended as %v", id, job.Final)
			}
		}
	})
}
