package ledger

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A process runs in one era. All that it signs, whom it takes for its peers and how many must
// agree follow from node.genesis, which is the network as that era's charter has it.

// ErrNewEra means that the replica has entered a later era. Started again, it comes through the gate with that era's members.
var ErrNewEra = errors.New("the replica has entered a later era")

// A laterEra stops the node, so that it can take a passage.
type laterEra struct{ *eras.Passage }

func (laterEra) Error() string { return "the network is in a later era" }

// enter is for a node that has stopped. A database from before a loss may hold lost
// entries, and would look like a promise of the new era, so it goes before the record comes.
func (n *node) enter(cfg Config, passage *eras.Passage) error {
	next := passage.To.Network
	if next.Roster().Seat(keyfile.Public(n.secrets.Identity)) >= 0 && n.state.Summary().Era.LossMs != passage.LossMs {
		settings := cfg.home().ReplicaConfig(next, n.secrets.Identity)
		settings.Logger = n.log
		n.log.Warn("the ledger was reset with loss, without this replica; setting its database aside")
		if err := replica.SetAside(settings); err != nil {
			return err
		}
	}
	if inForce := n.state.Summary().Era; inForce.ID == passage.To.ID {
		passage.Entry = inForce.Entry
	}
	return enterEra(n.eras, passage, n.secrets.Identity)
}

func enterEra(book *eras.Book, passage *eras.Passage, identity ed25519.PrivateKey) error {
	passage.Key = keyfile.Public(identity)
	if err := book.Enter(passage); err != nil {
		return err
	}
	return fmt.Errorf("%w, %s", ErrNewEra, eras.Name(passage.To.ID))
}

func (n *node) GetEras(ctx context.Context, _ *api.GetErasRequest) (*api.GetErasResponse, error) {
	caller, _ := ctx.Value(callerKey{}).(ed25519.PublicKey)
	if records := n.parting.recordsFor(caller); records != nil {
		return &api.GetErasResponse{Records: records}, nil
	}
	return &api.GetErasResponse{Records: n.eras.Records()}, nil
}

// outsideEra says why the end of the log is not in the replica's era, or returns nil.
func (n *node) outsideEra() error {
	switch inForce := n.state.Summary().Era; {
	case inForce.ID == n.scope.Era:
		return nil
	case n.awaitsLoss():
		return fmt.Errorf("its log has yet to reach the charter of era %s", eras.Name(n.scope.Era))
	default:
		return fmt.Errorf("it is in era %s, and its log is in era %s", eras.Name(n.scope.Era), eras.Name(inForce.ID))
	}
}

// awaitsLoss reports whether the replica's era began with a loss that its log does not yet have.
func (n *node) awaitsLoss() bool {
	charter := n.genesis.Charter()
	return charter.GetCause() == api.Charter_CAUSE_LOSS && n.state.Summary().Era.TimeMs < charter.TimeMs
}

// beginEras has a pending charter logged, and makes the record of each that is. It returns nil when ctx ends.
func (n *node) beginEras(ctx context.Context) error {
	if err := n.takeRecords(n.eras.Filed()...); err != nil {
		return err
	}
	tick := time.Tick(touchInterval)
	for {
		cosigned := n.prover.Latest().Replaced
		if err := n.recordEra(); err != nil {
			return n.parting.passOn(ctx, n.dialer, err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
			n.proposeLoss(ctx)
		case <-cosigned:
		}
	}
}

func (n *node) proposeLoss(ctx context.Context) {
	charter := n.eras.Pending()
	if charter == nil || !n.leads() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if n.replica.Barrier(ctx) != nil || !n.awaitsLoss() {
		return
	}
	// A charter that is refused fires deadlines all the same, and the log is then no longer the one that it names.
	command := &rulespb.Command{Kind: &rulespb.Command_Charter{Charter: charter}}
	err := n.state.CheckLoss(command, n.replica.Now())
	if err == nil {
		err = n.proposeAwaited(ctx, command)
	}
	if err != nil && n.commandLogs.Allow() {
		n.log.Warn("could not log the charter of the reset; will try again", "error", err)
	}
}

// recordEra takes the record of the log's last charter, if that is new and has been cosigned.
// The same checkpoint proves any earlier charter that was logged, but never cosigned in its own era.
func (n *node) recordEra() error {
	inForce, latest := n.state.Summary().Era, n.prover.Latest()
	isNew := inForce.TimeMs > n.genesis.Charter().GetTimeMs() || (inForce.ID == n.scope.Era && n.eras.Pending() != nil)
	if !isNew || !latest.Covers(inForce.Leaves[0]+1) {
		return nil
	}
	proof, err := n.state.Prove(latest.Cosigned, inForce.Leaves...)
	if err != nil {
		return nil // a snapshot is being installed, or the database is damaged; a peer has the record too
	}
	var records []*api.LogProof
	for _, leaf := range proof.Leaves {
		records = append(records, &api.LogProof{Checkpoint: proof.Checkpoint, Leaves: []*api.LogProof_Leaf{leaf}})
	}
	return n.takeRecords(records...)
}

// takeRecords returns an error if the node must stop.
func (n *node) takeRecords(records ...*api.LogProof) error {
	passage, err := n.eras.Take(records...)
	if passage != nil {
		return laterEra{passage}
	}
	return err
}

// seekEras asks one peer for its records whenever this replica cannot serve, since the others may have gone on without it.
func (n *node) seekEras(ctx context.Context, peer int) error {
	err := eraSeeker{
		dialer: n.dialer, key: n.genesis.Replicas[peer].Key,
		address: func() string { return n.replica.Addresses()[peer] },
		wanted:  func() bool { return n.healthy() != nil },
		urgent:  n.succession.readyWord.given.held,
	}.run(ctx, n.takeRecords)
	return n.parting.passOn(ctx, n.dialer, err)
}

// An eraSeeker asks one replica for its records. One in a later era would refuse a peer, so it asks as a client.
type eraSeeker struct {
	dialer  transport.Dialer
	key     []byte
	address func() string
	// It asks now and then while that is wanted, and all the time while it is urgent.
	wanted, urgent func() bool
}

// run returns the first error of take, or nil when ctx ends.
func (s eraSeeker) run(ctx context.Context, take func(...*api.LogProof) error) error {
	client := s.dialer.Client(ed25519.PublicKey(s.key))
	defer client.CloseIdleConnections()
	var taken *api.GetErasResponse
	for asked := time.Now(); ; {
		pause := touchInterval
		if s.urgent() {
			pause = handoverPoll
		}
		if sleep.For(ctx, pause) != nil {
			return nil
		}
		if !s.urgent() && (time.Since(asked) < touchTimeout || !s.wanted()) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, barrierTimeout)
		response, err := apiconnect.NewLedgerServiceClient(client, "https://"+s.address(), rpc.ClientOptions()).GetEras(asking, new(api.GetErasRequest))
		cancel()
		if asked = time.Now(); err != nil || proto.Equal(response, taken) {
			continue
		}
		taken = response
		if err := take(response.Records...); err != nil {
			return err
		}
	}
}
