package lab

import (
	"context"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/faults"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// A Script does to a run on one machine what a workload cannot say. The relay
// reads every write that the operators make for a job.
type Script struct {
	// Direct leaves the relay out, so that the replicas see the operators' own keys.
	Direct bool
	// Holds are in force from before the first request. Jobs are numbered from 1.
	Holds []relay.Hold
	// Play starts a moment before time zero. The network is examined only once it has returned,
	// and an error spoils the run.
	Play func(context.Context, *Scene) error
	// Cast, if set, sends the voters' ballots for them.
	Cast func(ctx context.Context, ballot []byte) (*api.Receipt, error)
}

// A Scene is what a script acts on.
type Scene struct {
	// The injector also has the plan, the relay, the tracker and the log.
	*faults.Injector
	// Ledger reaches the founders' replicas whatever is cut.
	Ledger    *ledgerclient.Client
	Network   *devnet.Network
	Client    *client.Client
	Registrar ed25519.PrivateKey
}

func (p *player) cast() func(context.Context, []byte) (*api.Receipt, error) {
	if p.Script != nil && p.Script.Cast != nil {
		return p.Script.Cast
	}
	return voting.New(p.voting).Cast
}

func (p *player) prepareScript() error {
	if p.Script == nil || p.Script.Direct {
		return nil
	}
	for _, operator := range p.network.Operators {
		if err := p.relay.Inspect(operator.Name); err != nil {
			return err
		}
	}
	for _, hold := range p.Script.Holds {
		if err := p.relay.Hold(hold); err != nil {
			return err
		}
	}
	return nil
}

// runScript starts the script, if there is one, and returns a context that ends
// once it has returned and played has ended.
func (s *site) runScript(ctx, played context.Context, p *player) context.Context {
	if s.Script == nil {
		return played
	}
	both, end := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer end()
		scene := &Scene{Injector: s.injector, Ledger: s.direct.Present(), Network: s.network, Client: p.client, Registrar: s.registrar}
		if err := s.Script.Play(ctx, scene); err != nil {
			s.log.Troublef("the script failed: %v", err)
		}
		<-played.Done()
	}()
	return both
}
