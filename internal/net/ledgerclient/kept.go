package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// ErrLogLost means that the ledger no longer has a log that Q replicas signed.
var ErrLogLost = errors.New("the ledger has lost events")

// A SeenLog is the head of a cosigned log, and when its holder first had it.
type SeenLog struct {
	tlog.Tree
	At time.Time
}

// Kept asks every replica whether its log begins with one that was seen, and returns the
// first that is proved to. Otherwise its error is [ErrLogLost], or Unavailable if that is not sure.
//
// A shorter log proves no loss, even at Q replicas: a lying leader can keep all that did not
// sign the longer one in the past. So it takes more than those and the liar, or else Q that each
// have another log of that length, or say that they have been through a reset since.
func (c *Client) Kept(ctx context.Context, network *evidence.Network, seen SeenLog) (tlog.Tree, error) {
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

func (c *Client) askForLog(ctx context.Context, network *evidence.Network, seen SeenLog) logReply {
	// The monotonic clock would leave out the time for which the machine was suspended.
	age := max(time.Since(seen.At.Round(0)), time.Since(seen.At))
	response, err := c.GetCheckpoint(ctx, &api.GetCheckpointRequest{SinceSize: uint64(seen.N), ResetWithinMs: age.Milliseconds()})
	if err != nil {
		return logReply{}
	}
	tree, err := network.Extends(seen.Tree, response)
	if err == nil {
		return logReply{answered: true, tree: tree}
	}
	other, _ := network.Checkpoint(response.GetCheckpoint()) // one that is false has no length
	return logReply{answered: true, lacks: err, forGood: response.GetWasReset() || other.N >= seen.N}
}
