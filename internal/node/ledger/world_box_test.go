package ledger

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/net/verify"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

// A standIn plays all the boxes inside a cluster's replicas, as far as work goes. It checks real proofs, and keeps one copy in memory.
type standIn struct {
	*world
	kept   sync.Map // of attachments, by hash
	client func() *ledgerclient.Client
	// lie, if set, is given each answer of a keeper's box before it is sent.
	lie atomic.Pointer[func(keeper uint32, answer any)]
	// idle has a bit for each keeper whose box says that work was taken, and does nothing.
	idle atomic.Uint32
	down atomic.Bool
}

func newStandIn(w *world) *standIn {
	client := func() *ledgerclient.Client {
		return w.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: w.box(1)}})
	}
	return &standIn{world: w, client: sync.OnceValue(client)}
}

type standInBox struct {
	apiconnect.UnimplementedBoxServiceHandler
	apiconnect.UnimplementedWorkServiceHandler
	*standIn
	keeper uint32
}

func (s *standIn) handler(keeper uint32) http.Handler {
	mux, box := http.NewServeMux(), standInBox{standIn: s, keeper: keeper}
	mux.Handle(apiconnect.NewBoxServiceHandler(box, rpc.HandlerOptions()))
	mux.Handle(apiconnect.NewWorkServiceHandler(box, rpc.HandlerOptions()))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func told[T any](b standInBox, answer T) T {
	if lie := b.lie.Load(); lie != nil {
		(*lie)(b.keeper, answer)
	}
	return answer
}

func (b standInBox) GetBoxStatus(context.Context, *api.GetBoxStatusRequest) (*api.GetBoxStatusResponse, error) {
	return told(b, &api.GetBoxStatusResponse{Level: true, LatestEdition: rules.LatestEdition}), nil
}

func (b standInBox) Carry(ctx context.Context, request *api.CarryRequest, stream *connect.ServerStream[api.CarryResponse]) error {
	if b.idle.Load()&(1<<(b.keeper-1)) == 0 {
		// As a real box does, it says that it has the piece, so that the next is not sent a copy at once.
		done := make(chan error, 1)
		go func() { done <- b.bring(ctx, request) }()
		for waiting := true; waiting; {
			stream.Send(&api.CarryResponse{Step: api.CarryResponse_STEP_RECEIVED})
			select {
			case err := <-done:
				if waiting = false; err != nil {
					return err
				}
			case <-time.After(100 * time.Millisecond):
			}
		}
	}
	return stream.Send(&api.CarryResponse{Step: api.CarryResponse_STEP_TAKEN})
}

func (s *standIn) bring(ctx context.Context, request *api.CarryRequest) error {
	work := new(api.SubmitWorkRequest)
	var pieces []*api.Work_Piece
	if request.Write != nil {
		piece, lasting, err := s.check(ctx, request.Write, request.Attachment)
		if err != nil {
			return err
		}
		if pieces = append(pieces, piece); lasting {
			work.Lasting = request.Attachment
		}
	}
	work.Work = s.worded(pieces)
	verdicts, err := s.client().SendWork(ctx, work, 0)
	if len(verdicts) > 0 && verdicts[0] != taken {
		return api.Refuse(verdicts[0], "the ledger did not take it")
	}
	return err
}

// check also keeps a piece that holds.
func (s *standIn) check(ctx context.Context, signed *api.SignedWrite, attachment []byte) (piece *api.Work_Piece, lasting bool, err error) {
	w := openedWrite(signed, must(records.OpenWrite(signed, s.network.ID)))
	id, _ := records.ContributionJob(w.Write)
	got, err := s.client().GetJob(ctx, &api.GetJobRequest{Id: id, WithTotal: true})
	if err != nil {
		return nil, false, err
	}
	job, verifier := got.Job, s.verifier()
	defer verifier.Close()
	var proof verify.Proof
	if give := w.Write.GetGiveShare(); give != nil {
		total := func(ctx context.Context, _ *api.Job) ([]byte, error) {
			if hash := job.Closed.GetTotalHash(); len(hash) > 0 {
				return s.blob(ctx, [32]byte(hash))
			}
			return got.Total, nil
		}
		proof, err = verifier.Share(ctx, job, total, job.MemberNumber(w.Signer), len(give.AnchorHash) > 0, bfv.Share{Value: give.Value, Proof: attachment})
		lasting = records.Wide(must(records.ParamsOf(s.network.Profile, id, job.Spec())))
	} else {
		proof, err = verifier.Dealing(ctx, job, job.MemberNumber(w.Signer), attachment)
		lasting = job.Spec().Locked()
	}
	if err == nil {
		err = proof.Check()
	}
	if err != nil {
		return nil, false, err
	}
	s.kept.Store([32]byte(hashOf(attachment)), attachment)
	w.KeyPart, w.SlicesHash = proof.KeyPart, proof.SlicesHash
	statement, err := records.AttachmentDigest(s.scope.Era, w, job)
	return &api.Work_Piece{Write: signed, Statement: statement[:], KeyPart: w.KeyPart, SlicesHash: w.SlicesHash}, lasting, err
}

func (s *standIn) verifier() *verify.Verifier {
	return verify.New(s.network, sched.NewSparing(1), s.blob, "")
}

func (s *standIn) blob(ctx context.Context, hash [32]byte) ([]byte, error) {
	if data, kept := s.kept.Load(hash); kept {
		return data.([]byte), nil
	}
	response, err := s.client().GetBlobs(ctx, &api.GetBlobsRequest{Hashes: [][]byte{hash[:]}})
	if err != nil {
		return nil, err
	}
	return response.Blobs[0], nil
}

func (b standInBox) ReadWork(ctx context.Context, request *api.ReadWorkRequest) (*api.ReadWorkResponse, error) {
	if asked := request.GetSlices(); asked != nil {
		slices, err := b.slices(ctx, asked)
		return told(b, &api.ReadWorkResponse{What: &api.ReadWorkResponse_Slices{Slices: slices}}), err
	}
	blobs := new(api.GetBlobsResponse)
	for _, hash := range request.GetBlobs().GetHashes() {
		data, kept := b.kept.Load([32]byte(hash))
		if !kept {
			return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "no such piece")
		}
		blobs.Blobs = append(blobs.Blobs, data.([]byte))
	}
	return told(b, &api.ReadWorkResponse{What: &api.ReadWorkResponse_Blobs{Blobs: blobs}}), nil
}

func (s *standIn) slices(ctx context.Context, asked *api.GetSlicesRequest) (*api.GetSlicesResponse, error) {
	got, err := s.client().GetJob(ctx, &api.GetJobRequest{Id: asked.Job})
	if err != nil {
		return nil, err
	}
	verifier := s.verifier()
	defer verifier.Close()
	free := func(_ context.Context, read func() (int, error)) error {
		_, err := read()
		return err
	}
	if asked.Dealt {
		dealt, err := verifier.DealtSlices(ctx, got.Job, int(asked.Members[0]), free)
		return records.DealtPart(dealt, asked.FirstDealing), err
	}
	sums, err := verifier.Slices(ctx, got.Job, free)
	if err != nil {
		return nil, err
	}
	response := new(api.GetSlicesResponse)
	for _, member := range asked.Members {
		response.Slices = append(response.Slices, sums[member-1])
	}
	return response, nil
}
