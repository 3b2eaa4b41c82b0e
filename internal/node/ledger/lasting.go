package ledger

// A piece that the replicas keep may need longer to reach them than its boxes' words are good for. So its storing outlives
// the call that brought it. That is refused as TooEarly, and its carrier asks this replica again with new words and no bytes.

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// storingKept is how long a carrier has to come back for a piece's attestations.
const storingKept = time.Minute

var errStoring = api.Refuse(api.Reason_REASON_TOO_EARLY, "the replicas are storing this piece, or have just done so; ask this one again, with new words and without its bytes")

// storings has a *storing for each piece's write, by its id. The store of blobs bounds their memory.
type storings struct{ sync.Map }

type storing struct {
	// done is closed once the rest is set.
	done         chan struct{}
	attestations []*rulespb.Attestation
	err          error
}

// screenLasting is [node.screen] for work that may be such a piece, and returns its storing if it is.
func (n *node) screenLasting(ctx context.Context, command *rulespb.Command, attachment []byte) (*storing, error) {
	work := command.GetWork().Work
	_, err := n.screen(ctx, command)
	if len(attachment) > 0 && api.ReasonOf(err) == api.Reason_REASON_EXPIRED {
		err = n.screenSignatures(command) // the upload may have outlasted the words
	}
	switch {
	case err != nil:
		return nil, err
	case len(attachment) > 0:
		return n.beginStoring(work, attachment)
	case len(work.Pieces) != 1:
		return nil, nil
	}
	begun, _ := n.storings.Load(records.WriteID(work.Pieces[0].Write))
	s, _ := begun.(*storing)
	return s, nil
}

func (n *node) screenSignatures(command *rulespb.Command) error {
	command, err := n.decoded(command)
	if err != nil {
		return err
	}
	return n.checker.Screen(command, n.state)
}

// beginStoring puts a piece's attachment on a majority, for the word of k replicas that they hold it. It joins an earlier call.
func (n *node) beginStoring(work *api.Work, attachment []byte) (*storing, error) {
	statement, err := n.keptStatement(work, sha256.Sum256(attachment))
	if err != nil {
		return nil, err
	}
	piece := &api.Work_Piece{Write: work.Pieces[0].Write, Statement: work.Pieces[0].Statement}
	text, err := authority.Encode(workCommand(&api.Work{Pieces: []*api.Work_Piece{piece}}))
	if err != nil {
		return nil, err
	}
	id, s := records.WriteID(piece.Write), &storing{done: make(chan struct{})}
	if begun, joins := n.storings.LoadOrStore(id, s); joins {
		return begun.(*storing), nil
	}
	go func() {
		defer close(s.done)
		ctx, cancel := context.WithTimeout(n.life, records.MaxLifetime) // the store gives up sooner if its peers take nothing
		defer cancel()
		if s.attestations, s.err = n.storeAttested(ctx, attachment, statement, replica.Question{Text: text}, func() {}); s.err != nil {
			n.storings.Delete(id)
			return
		}
		s.attestations = append(s.attestations, n.attest(statement))
		time.AfterFunc(storingKept, func() { n.storings.Delete(id) })
	}()
	return s, nil
}

// await gives errStoring well before the carrier would take silence for a fault, and send the bytes elsewhere.
func (s *storing) await(ctx context.Context) ([]*rulespb.Attestation, error) {
	select {
	case <-s.done:
		return slices.Clone(s.attestations), s.err
	case <-time.After(intake.W):
		return nil, errStoring
	case <-ctx.Done():
		return nil, replica.Named(context.Cause(ctx))
	}
}
