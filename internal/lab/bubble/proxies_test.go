package bubble_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

var firstProxy = records.AsProxy(1)

// spare is how many ballots a test can have on their way at once.
const spare = 32

// A meeting has one poll, on a roll of five.
type meeting struct {
	*bubble.Poll
	t *testing.T
	n *bubble.Network
}

func newMeeting(t *testing.T, n *bubble.Network, closesIn time.Duration) meeting {
	c := organising.New(n.Client)
	id, err := c.MakeRoll(n.Context(), n.Treasury, &api.MakeRoll{Registrar: keyfile.Public(n.Treasury), Size: 5})
	check(t, err)
	roll, err := c.GetRoll(n.Context(), id)
	check(t, err)
	spec := n.Spec(closesIn)
	spec.MinBallots, spec.MaxVoters, spec.MaxWeight = 1, 1+spare, 1+spare
	id, err = c.RequestOnRoll(n.Context(), n.Treasury, n.Treasury, roll, spec)
	check(t, err)
	return meeting{n.Open(id), t, n}
}

// give makes proxies of voter numbers 0 and 1.
func (m meeting) give(end time.Time) error {
	c := organising.New(m.n.Client)
	roll, err := c.GetRoll(m.n.Context(), m.Job.RollID())
	check(m.t, err)
	_, err = c.ChangeRoll(m.n.Context(), m.n.Treasury, m.n.Treasury, roll, func(*organising.VoterRoll) (*api.ChangeRoll, error) {
		return &api.ChangeRoll{Generations: []*api.Generation{{Serial: 0, Generation: firstProxy}, {Serial: 1, Generation: firstProxy}}, ProxiesEndMs: end.UnixMilli()}, nil
	})
	return err
}

func (m meeting) cast(serial, generation uint32) error {
	pass := organising.New(m.n.Client).PassFor(m.n.Treasury, m.Job, organising.Voter{Serial: serial, Generation: generation, Weight: 1})
	made, err := m.Make(pass, []voting.Answer{{0}})
	if err == nil {
		_, err = voting.New(m.n.Client).Cast(m.n.Context(), made.Data)
	}
	return err
}

// wantOneVote returns whether the result warns.
func (m meeting) wantOneVote() bool {
	result := m.Result()
	if !slices.Equal(result.Counts, []uint64{1, 0, 0}) {
		m.t.Errorf("counted %v", result.Counts)
	}
	if report, err := audit.Live(m.n.Context(), m.n.Client, m.ID, audit.Options{}); err != nil || !report.Established {
		m.t.Errorf("the audit gave %+v, %v", report, err)
	}
	return result.ShutOut.Possible()
}

// Once the poll has no room for another Refused leaf, gateways have only the replicas' word.
func TestEndedProxiesAreRefusedAndLeaveNoWarning(t *testing.T) {
	inEdition(t, genesis.FifthEdition, func(t *testing.T, n *bubble.Network) {
		m, end := newMeeting(t, n, 30*time.Second), time.Now().Add(5*time.Second)
		check(t, m.give(end))
		check(t, m.cast(0, firstProxy))
		time.Sleep(time.Until(end))
		var holders sync.WaitGroup
		for i := range m.Job.Spec().MaxVoters + intake.MaxRows + spare {
			holders.Go(func() { wantReason(t, m.cast(1+i%spare, firstProxy+i<<16), api.Reason_REASON_REVOKED) })
			if i%spare == spare-1 {
				holders.Wait()
			}
		}
		if holders.Wait(); m.wantOneVote() {
			t.Error("the result warns")
		}
	})
}

func TestAProxyThatLastsUntilTheCloseOutlastsAnOutage(t *testing.T) {
	inEdition(t, genesis.FifthEdition, func(t *testing.T, n *bubble.Network) {
		m := newMeeting(t, n, 15*time.Second)
		closes := time.UnixMilli(m.Job.ClosesMs())
		check(t, m.give(closes))
		time.Sleep(time.Until(closes) - 2*time.Second)
		for _, replica := range n.Replicas {
			replica.Kill()
		}
		var holder sync.WaitGroup
		holder.Go(func() { wantReason(t, m.cast(0, firstProxy), api.Reason_REASON_UNSPECIFIED) })
		time.Sleep(5 * time.Second)
		n.Start()
		holder.Wait()
		m.wantOneVote()
	})
}

func TestAProxyAwaitsEdition5AndThenEndsInAnOlderPollToo(t *testing.T) {
	t.Parallel()
	heldInEditionFour(t, func(t *testing.T, n *bubble.Network) {
		m := newMeeting(t, n, 30*time.Second)
		c := organising.New(n.Client)
		wantReason(t, c.CheckEndsProxies(n.Context()), api.Reason_REASON_INVALID_JOB)
		n.Start()
		for c.CheckEndsProxies(n.Context()) != nil && time.Now().UnixMilli() < m.Job.ClosesMs() {
			time.Sleep(time.Second)
		}
		end := time.Now().Add(5 * time.Second)
		check(t, m.give(end))
		check(t, m.cast(0, firstProxy))
		time.Sleep(time.Until(end))
		wantReason(t, m.cast(1, firstProxy), api.Reason_REASON_REVOKED)
		if m.wantOneVote() || m.Job.Edition >= genesis.FifthEdition {
			t.Errorf("the result warns, or the poll is of edition %d", m.Job.Edition)
		}
	})
}
