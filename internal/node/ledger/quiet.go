package ledger

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A replica is quiet while its log awaits one command: that which begins edition 3, or the charter of
// a loss. It serves no client, and as leader it stamps nothing else. So ledger time stands still, and no deadline fires.
// It also stands still during a [parting].

// awaited says why the replica is quiet, and returns nil if it is not.
func (n *node) awaited() error {
	if n.awaitsLoss() {
		return n.outsideEra()
	}
	if n.state.Summary().Edition < rules.ThirdEdition {
		return fmt.Errorf("it is waiting for %d replicas to be upgraded", n.genesis.Signers)
	}
	return nil
}

// mayStamp is [replica.Config.MayStamp].
func (n *node) mayStamp(data []byte) bool {
	if n.parting.begun() || n.leaps.Check() != nil {
		return false // it takes no beats, so the log must show an outage, or the gateways' runs would lapse
	}
	if !n.awaitsLoss() {
		return n.awaited() == nil || n.beginsEdition3(data)
	}
	command, _ := n.checker.Decode(data)
	return rules.IsLoss(command) && proto.Equal(command.GetCharter(), n.eras.Pending())
}

// raisesFormat is [replica.Config.RaisesFormat]. Version 2 knows no era but the first.
func (n *node) raisesFormat(command []byte) bool {
	return n.genesis.Charter() != nil || n.beginsEdition3(command)
}

// beginsEdition3 checks the attestations, since even a command that is refused moves time on.
func (n *node) beginsEdition3(data []byte) bool {
	command, _ := n.checker.Decode(data)
	return command.GetEdition().GetNumber() == rules.ThirdEdition && n.checker.Check([]*rulespb.Command{command}, n.state)[0] == nil
}

// proposeAwaited is propose for a replica that may be quiet.
func (n *node) proposeAwaited(ctx context.Context, command *rulespb.Command) error {
	data, err := authority.Encode(command)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	_, err = n.replica.Propose(ctx, data)
	return err
}
