package ledger

import (
	"context"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A replica is quiet while its log awaits one command: that which begins edition 3. It serves no
// client, and as leader it stamps nothing else. So ledger time stands still, and no deadline fires.

// awaited says why the replica is quiet, and returns nil if it is not.
func (n *node) awaited() error {
	if n.state.Summary().Edition < rules.ThirdEdition {
		return fmt.Errorf("it is waiting for %d replicas to be upgraded to version 3", n.genesis.Signers)
	}
	return nil
}

// mayStamp is [replica.Config.MayStamp].
func (n *node) mayStamp(command []byte) bool { return n.awaited() == nil || n.beginsEdition3(command) }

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
