package stream

import (
	"context"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// A Method is a kind of call. None of them decrypts anything.
type Method byte

const (
	// Certify goes from a gateway to a member, which verifies a batch, syncs its
	// piece to disk, and replies with its signature. See [Stream.Certify].
	Certify Method = iota
	// GetPiece goes from a gateway to a member, with an api.GetPieceRequest. The reply is the piece.
	GetPiece
	// RelayPiece is GetPiece from one gateway to another that has the member's stream.
	RelayPiece
	// Rebuild goes from an operator to a gateway, with an api.RebuildRequest. The
	// reply is a piece that the gateway has made from those of others.
	Rebuild
	// NameVoters goes from a gateway to another, with an api.KeepHoldsRequest whose
	// lines the replicas may not have had. The reply is empty.
	NameVoters

	methods
)

const (
	small = 256
	large = rpc.MaxMessageSize

	// maxCalls is how many calls of one method may be under way on a stream, however small.
	maxCalls = 256
)

// limits holds the sizes that both ends of a stream keep to. Each method has a
// window of its own, so that audits cannot crowd out batches.
var limits = [methods]struct{ call, reply, window int }{
	// That is 2,000 ballots a second, at a quarter of a second each.
	Certify:    {call: large, reply: small, window: 16 << 20},
	GetPiece:   {call: small, reply: large, window: 4 * (small + large)},
	RelayPiece: {call: small, reply: large, window: 64 * (small + large)},
	Rebuild:    {call: small, reply: large, window: 16 * (small + large)},
	NameVoters: {call: 32 << 10, reply: small, window: 256 << 10},
}

// charge is how much of its method's window a call takes until it is answered.
func charge(h header) int {
	limit := limits[h.method]
	return max(h.length+limit.reply, limit.window/maxCalls)
}

// A batch is sent as follows, with integers little-endian:
//
//	job (8) ‖ number of ballots (1) ‖ their lengths (4 each) ‖ the ballots
const batchPrefix = 9

// Certify asks a member to sign a batch of ballots, given by rising serial. They
// are not copied, and must never change again. A batch of none is a probe, which
// the member answers without a signature once it is ready for the job's ballots.
func (s *Stream) Certify(ctx context.Context, job uint64, ballots [][]byte) (signature []byte, err error) {
	if len(ballots) > ballot.MaxBatch {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "a batch has at most %d ballots, not %d", ballot.MaxBatch, len(ballots))
	}
	return s.Call(ctx, Certify, encodeBatch(job, ballots)...)
}

func encodeBatch(job uint64, ballots [][]byte) [][]byte {
	prefix := binary.LittleEndian.AppendUint64(make([]byte, 0, batchPrefix+4*len(ballots)), job)
	prefix = append(prefix, byte(len(ballots)))
	for _, data := range ballots {
		prefix = binary.LittleEndian.AppendUint32(prefix, uint32(len(data)))
	}
	return append([][]byte{prefix}, ballots...)
}

var errBatch = api.Refuse(api.Reason_REASON_MALFORMED, "the batch does not decode")

// DecodeBatch reads the body of a [Certify] call. The ballots point into it.
func DecodeBatch(body []byte) (job uint64, ballots [][]byte, err error) {
	if len(body) < batchPrefix {
		return 0, nil, errBatch
	}
	job, count := binary.LittleEndian.Uint64(body), int(body[batchPrefix-1])
	if count > ballot.MaxBatch || len(body) < batchPrefix+4*count {
		return 0, nil, errBatch
	}
	lengths, rest := body[batchPrefix:], body[batchPrefix+4*count:]
	for i := range count {
		length := uint64(binary.LittleEndian.Uint32(lengths[4*i:]))
		if length > uint64(len(rest)) {
			return 0, nil, errBatch
		}
		ballots, rest = append(ballots, rest[:length:length]), rest[length:]
	}
	if len(rest) > 0 {
		return 0, nil, errBatch
	}
	return job, ballots, nil
}

// Ask makes a call whose body is a message.
func (s *Stream) Ask(ctx context.Context, method Method, request proto.Message) ([]byte, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	return s.Call(ctx, method, body)
}

// Decode reads the body of a call that was made with [Stream.Ask].
func (c *Call) Decode(request proto.Message) error {
	err := wire.Unmarshal(c.Body, request)
	if err != nil {
		return api.Refuse(api.Reason_REASON_MALFORMED, "the request does not decode: %v", err)
	}
	return nil
}
