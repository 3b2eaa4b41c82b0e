package voters

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

func TestAVoterWhoCastsAgainShowsTheirTickets(t *testing.T) {
	bubble.Run(t, bubble.Config{Shards: 1}, func(t *testing.T, n *bubble.Network) {
		poll := n.Request(n.Spec(15 * time.Second))
		ballot, err := poll.Make(organising.New(n.Client).PassFor(n.Treasury, poll.Job, organising.Voter{Weight: 1}), []voting.Answer{{0}})
		if err != nil {
			t.Fatal(err)
		}
		casts := 0
		cast := func(ctx context.Context, data []byte) (receipt *api.Receipt, _ error) {
			if casts++; casts == 1 { // it gets only a ticket, from a gateway that then forgets it
				n.Boxes[0].Kill()
				defer n.Gateways[0].Kill()
				brief, cancel := context.WithTimeout(ctx, 2*time.Second)
				defer cancel()
				return voting.New(n.Client).Cast(brief, data)
			}
			time.Sleep(time.Until(poll.Closes) + 5*time.Second)
			n.Boxes[0].Start()
			n.Gateways[0].Start()
			receipt, err = voting.New(n.Client).Cast(ctx, data)
			return receipt, err
		}
		crowd := New(Config{Cast: cast, Log: history.NewLog(io.Discard, history.Run{Start: time.Now()})})
		crowd.cast(n.Context(), &booth{plan: new(plan.Poll), submissions: make([]plan.Submission, 1)}, 0, 0, ballot.Data, nil)
		if casts < 2 || err != nil {
			t.Errorf("cast %d ended with %v", casts, err)
		}
	})
}

func TestOnlyAMachineOfItsOwnMakesBallotsAheadWhileKeysAreMade(t *testing.T) {
	for own, want := range map[bool]int{false: 0, true: 1} {
		log := history.NewLog(io.Discard, history.Run{Start: time.Now()})
		c := New(Config{Log: log, Memory: 1 << 20, Busy: func() bool { return true }, OwnMachine: own})
		c.queue = voterQueue{{due: 3600}, {due: 3601}}
		for c.next(t.Context()) != nil {
		}
		if c.making != want {
			t.Errorf("with its own machine %v, %d are making ballots", own, c.making)
		}
	}
}
