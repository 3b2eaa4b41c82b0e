package gateway_test

import (
	"context"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// leaveInLine sends a ballot, and hangs up once it is in line.
func leaveInLine(f *fixture, gateway int, data []byte, isCopy bool) (inLine bool, err error) {
	ctx, hangUp := context.WithCancel(f.Context())
	defer hangUp()
	_, err = rpc.Cast(ctx, http.DefaultClient, f.network.GatewayURLs()[gateway], data, isCopy, func(place rpc.Place) {
		inLine = place == rpc.InLine
		hangUp()
	})
	return inLine, err
}

// useUpQuota has every member store one voter number alone four times, for gateway 0, and
// then leaves a ballot of that number in line there. No member will sign for it.
func useUpQuota(f *fixture) {
	for round := range uint64(8) {
		_, err := f.cast(1, f.ballot(uint32(1+round), 0))
		f.must(err)
		f.cast(0, f.weighted(0, 1000-round, 0)) // it fitted when gateway 0 last looked
	}
	leaveInLine(f, 0, f.ballot(0, 0), false)
}

// The attacker is an organiser with no stake, no seat and no gateway. All its polls have the
// default threshold, and every node is honest and well. The line is short only to keep the test short.
func TestBugAnOrganiserWithNoSeatFillsAGatewaysWholeLine(t *testing.T) {
	t.Parallel()
	for name, stick := range map[string]func(*fixture){
		"with an over-weight ballot in a batch": func(f *fixture) {
			ctx, hangUp := context.WithCancel(f.Context())
			defer hangUp()
			heavyAndLight(f, ctx, 0, 1)
		},
		"with a voter number that members have no room for": useUpQuota,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startWithoutPoll(t, devnet.Config{Gateways: 2, Flags: func(n *devnet.Node) []string {
				if n.Kind == devnet.Gateway {
					return []string{"--line", "64"}
				}
				return nil
			}})
			victim := addPoll(network, time.Hour, time.Minute)
			var polls []*fixture
			for range 5 {
				polls = append(polls, addPoll(network, time.Hour, time.Minute))
			}
			for _, f := range polls {
				stick(f)
			}
			time.Sleep(1500 * time.Millisecond)
			left := 0
			for _, f := range polls {
				for serial := uint32(100); serial < 164; serial++ {
					if inLine, _ := leaveInLine(f, 0, unproved(f, serial), true); !inLine {
						break
					}
					left++
				}
			}
			time.Sleep(10 * time.Second) // the attacker does nothing more

			// docs/limits.md keeps a quarter of the line for such a poll: 16 places here.
			var ballots [][]byte
			for serial := range uint32(8) {
				ballots = append(ballots, victim.ballot(serial, 1))
			}
			var refusals []error
			for _, data := range ballots {
				if inLine, err := leaveInLine(victim, 0, data, false); !inLine {
					refusals = append(refusals, err)
				}
			}
			if refusals != nil {
				t.Errorf("the attacker left %d ballots with no proof in line; 10 s later %d of another poll's first 8 voters got %v", left, len(refusals), refusals[0])
			}
		})
	}
}

// flood sends a poll one ballot more than a fragile one may have in a line of 64, and returns once one is refused.
func flood(f *fixture) {
	const ballots = 64/4 + 1
	refused := make(chan struct{}, ballots)
	for serial := range uint32(ballots) {
		data := f.ballot(serial, 0)
		go func() {
			f.cast(0, data)
			refused <- struct{}{}
		}()
	}
	<-refused
}

func startWithShortLine(t *testing.T) *fixture {
	return startWithoutPoll(t, devnet.Config{Gateways: 1, Flags: func(n *devnet.Node) []string {
		if n.Kind == devnet.Gateway {
			return []string{"--line", "64"}
		}
		return nil
	}})
}

// One member is dead, so polls of 5 of 5 stand still, and one of 4 of 5 does not. The line is short only to keep the test short.
func TestPollsThatStandStillTurnNoOtherPollsVoterAway(t *testing.T) {
	t.Parallel()
	network := startWithShortLine(t)
	victim := addPollOf(network, 4, time.Hour, time.Minute)
	var stalled []*fixture
	for range 4 {
		stalled = append(stalled, addPollOf(network, 5, time.Hour, time.Minute))
	}
	network.network.Operators[0].Kill()
	for _, f := range stalled {
		flood(f)
	}
	time.Sleep(1500 * time.Millisecond)

	var ballots [][]byte
	for serial := range uint32(12) {
		ballots = append(ballots, victim.ballot(serial, 1))
	}
	var voters sync.WaitGroup
	for serial, data := range ballots {
		voters.Go(func() {
			if _, err := victim.cast(0, data); err != nil {
				t.Errorf("voter %d got %v", serial, err)
			}
		})
	}
	voters.Wait()
}

// The members are paused across the close, so the poll's ballots wait, and give way to the organiser's newer ones.
func TestVotersWhoAreKeptOutUntilAfterTheCloseAreCounted(t *testing.T) {
	bugtest.Heavy(t)
	t.Parallel()
	network := startWithShortLine(t)
	var stalled []*fixture
	for range 7 {
		stalled = append(stalled, addPollOf(network, 5, time.Hour, time.Minute))
	}
	victim := addPollOf(network, 4, 2*briefly, 10*time.Minute)
	network.network.Operators[0].Kill()
	signalAll(network.network.Operators[1:], syscall.SIGSTOP)
	for _, f := range stalled[:4] {
		flood(f)
	}
	var voters sync.WaitGroup
	for serial := range uint32(12) {
		data := victim.ballot(serial, 1)
		voters.Go(func() {
			if _, err := victim.client.Cast(t.Context(), data); err != nil {
				t.Errorf("voter %d got %v", serial, err)
			}
		})
	}
	time.Sleep(1500 * time.Millisecond)
	for _, f := range stalled[4:] {
		flood(f)
	}
	victim.awaitClose()
	time.Sleep(2 * time.Second)
	signalAll(network.network.Operators[1:], syscall.SIGCONT)
	voters.Wait()
	victim.audited(0, 12)
}
