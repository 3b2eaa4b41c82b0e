package whole

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/follow"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// A timedPoll also has when its key and its end first reached somebody who follows every replica's log.
type timedPoll struct {
	*check.Poll
	keySeen, endSeen float64
}

// A milestone is a poll's key, or its end.
type milestone struct {
	job   uint64
	final bool
}

// warmUp has ballots go through every gateway, into polls that outlast the run. The limits are for nodes that have their connections.
func (r *run) warmUp() {
	for range r.Gateways { // each poll's voters begin at another
		id, err := organising.New(r.Client).Request(r.ctx, registrar, r.Network.Spec(time.Hour))
		r.ok(err)
		poll := r.Open(id)
		for serial := range uint32(3) {
			ballot, err := poll.Make(organising.New(r.Client).PassFor(r.Treasury, poll.Job, organising.Voter{Serial: serial, Weight: 1}), []voting.Answer{{0}})
			if r.ok(err) {
				_, err = voting.New(r.voters).Cast(r.ctx, ballot.Data)
				r.ok(err)
			}
		}
	}
}

// followEach notes when each milestone is first proved, by whichever replica.
func (r *run) followEach() {
	network, err := evidence.NewNetwork(r.Genesis)
	if !r.ok(err) {
		return
	}
	for _, replica := range r.Genesis.Replicas {
		host := r.Net.NewHost()
		only := func(ctx context.Context, address string) (net.Conn, error) {
			if address != replica.Address {
				return nil, errors.New("this follower has another replica")
			}
			return host.Dial(ctx, address)
		}
		ledger := ledgerclient.New(r.Genesis, ledgerclient.Options{Dialer: transport.Dialer{Network: only}})
		r.t.Cleanup(ledger.Close)
		go follow.New(follow.Config{Ledger: ledger, Network: network, Patience: time.Minute}).Run(r.t.Context(), tlog.Tree{}, func(run *evidence.Run) error {
			for _, l := range run.Leaves {
				if l.GetKeyed() != nil || l.GetFinal() != nil {
					r.firstSeen.LoadOrStore(milestone{l.Job, l.GetFinal() != nil}, time.Now())
				}
			}
			return nil
		})
	}
}

func (r *run) timed(p *check.Poll) timedPoll {
	seen := func(final bool) float64 {
		if at, ok := r.firstSeen.Load(milestone{p.Record.Job, final}); ok {
			return r.clock.Of(at.(time.Time))
		}
		return check.LostWait
	}
	return timedPoll{p, seen(false), seen(true)}
}
