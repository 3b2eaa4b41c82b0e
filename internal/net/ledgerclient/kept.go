package ledgerclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// ErrLogLost means that the ledger no longer has a log that Q replicas signed.
var ErrLogLost = errors.New("the ledger has lost events")

// Kept asks every replica whether its log begins with one that was seen, and returns the
// first that is proved to. Otherwise its error is [ErrLogLost], or Unavailable if that is not sure.
//
// A shorter log proves no loss, even at Q replicas: a lying leader can keep all that did not
// sign the longer one in the past. So it takes more than those and the liar, or else Q that each
// have another log of that length. A reset that the keepers signed begins another era instead.
func (c *Client) Kept(ctx context.Context, network *evidence.Network, seen tlog.Tree) (tlog.Tree, error) {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	replicas := c.Pool.Len()
	replies := make(chan logReply, replicas)
	for replica := range replicas {
		go func() { replies <- c.askForLog(hedge.Pin(ctx, replica), network, seen) }()
	}
	var lacking, lost int
	for range replicas {
		reply := <-replies
		switch {
		case !reply.answered:
			continue
		case reply.lacks == nil:
			return reply.tree, nil
		case reply.forGood:
			lost++
		}
		lacking++
		if lost >= c.quorum || lacking >= max(c.quorum, min(replicas, replicas-c.quorum+2)) {
			return tlog.Tree{}, fmt.Errorf("%w: %v", ErrLogLost, reply.lacks)
		}
	}
	return tlog.Tree{}, api.Refuse(api.Reason_REASON_UNAVAILABLE, "%d replicas answered, and none has the log of %d events", lacking, seen.N)
}

type logReply struct {
	answered bool
	tree     tlog.Tree
	// lacks says why the replica's log is not proved to begin with the one that was seen.
	lacks error
	// forGood is set if that cannot be because it is behind.
	forGood bool
}

func (c *Client) askForLog(ctx context.Context, network *evidence.Network, seen tlog.Tree) logReply {
	response, err := c.GetCheckpoint(ctx, &api.GetCheckpointRequest{SinceSize: uint64(seen.N)})
	if err != nil {
		return logReply{}
	}
	tree, err := network.Extends(seen, response)
	if err == nil {
		return logReply{answered: true, tree: tree}
	}
	if errors.Is(err, evidence.ErrOtherEra) || !bytes.Equal(network.Eras().Present().Network.Roster().Era, c.roster.Era) {
		return logReply{} // that era's record will say what became of the log
	}
	other, _ := network.Checkpoint(response.GetCheckpoint()) // one that is false has no length
	return logReply{answered: true, lacks: err, forGood: other.N >= seen.N}
}
