package gateway

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// The leaves of history, which are all of poll 1.
const (
	requested = iota
	drawn
	keyed
	firstBatch
	secondBatch
)

// A signedLog has a checkpoint of the whole, and an old one.
type signedLog struct {
	checkpointtest.Log
	genesis     *genesis.Genesis
	latest, old string
	key         []byte
	batches     []*api.Batch
}

var history = func() *signedLog {
	l := &signedLog{genesis: genesis.New("test", "toy"), key: []byte("the key")}
	keys, digest := checkpointtest.Enrol(l.genesis, 2, 3), bfv.KeyDigest(l.key)
	for number := range uint32(2) {
		entries := []*api.Certificate_Entry{{Serial: number, BallotDigest: []byte{byte(number)}}}
		l.batches = append(l.batches, &api.Batch{Number: number, Certificate: &api.Certificate{Entries: entries}})
	}
	for _, event := range []*api.Event{
		{Kind: &api.Event_Requested{Requested: new(api.Requested)}}, {Kind: &api.Event_Drawn{Drawn: new(api.Drawn)}},
		{Kind: &api.Event_Keyed{Keyed: &api.Keyed{KeyDigest: digest[:]}}},
		{Kind: &api.Event_Batch{Batch: l.batches[0]}}, {Kind: &api.Event_Batch{Batch: l.batches[1]}},
	} {
		event.Job = 1
		leaf, _ := proto.Marshal(event)
		l.Append(leaf)
		l.old, l.latest = l.latest, checkpointtest.Sign(l.genesis, l.Head(), keys...)
	}
	return l
}()

func (l *signedLog) prove(leaves ...uint64) *api.LogProof { return l.Prove(l.latest, leaves...) }

// record is poll 1 as a proof shows it.
func (l *signedLog) record(proof *api.LogProof) *api.Job {
	network, _ := evidence.NewNetwork(l.genesis)
	record, _ := network.Record(1, proof)
	return record
}

// at has a gateway check proofs against this log's signers.
func (l *signedLog) at(g *gateway) *gateway {
	g.network, _ = evidence.NewNetwork(l.genesis)
	return g
}

func answering(message proto.Message) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		data, _ := proto.Marshal(message)
		serveEmpty(w, r)
		w.Write(data)
	}
}

// slowly lets a liar answer first.
func slowly(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(20 * time.Millisecond)
		next.ServeHTTP(w, r)
	}
}

// outlastsLies asks often enough to begin at each of three replicas, of which one tells each lie in turn.
func outlastsLies[Request, Response any](
	t *testing.T, call func(apiconnect.LedgerServiceClient, context.Context, *Request) (*Response, error),
	request *Request, truth *Response, lies map[string]*Response,
) {
	lies["nothing"] = new(Response)
	for name, lie := range lies {
		liar, honest := answering(any(lie).(proto.Message)), slowly(answering(any(truth).(proto.Message)))
		public := apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, history.at(standIns(t, 2, liar, honest, honest))), rpc.ClientOptions())
		for range 3 {
			if got, err := call(public, t.Context(), request); !proto.Equal(any(got).(proto.Message), any(truth).(proto.Message)) {
				t.Errorf("%T, with a liar that gives %s: got %.100v, %v", request, name, any(got), err)
			}
		}
	}
}

func TestAGatewayPassesOnOneReplicasFalseAnswer(t *testing.T) {
	t.Parallel()
	type client = apiconnect.LedgerServiceClient
	h, voting := history, &api.Job{Stage: api.Stage_STAGE_VOTING}
	milestones, forged := h.prove(requested, drawn, keyed), h.prove(firstBatch)
	forged.Leaves[0].Data = append([]byte{8, 1}, forged.Leaves[0].Data...)

	outlastsLies(t, client.GetJob, &api.GetJobRequest{Id: 1, WithProof: true, WithKey: true, AtLeast: voting.Stage},
		&api.GetJobResponse{Job: voting, Proof: milestones, Key: h.key}, map[string]*api.GetJobResponse{
			"a stage with no proof": {Job: voting, Proof: h.prove(requested, drawn)},
			"an old record":         {Proof: h.prove(requested, drawn)},
			"another key":           {Job: voting, Proof: milestones, Key: []byte("another")},
			"no key":                {Job: voting, Proof: milestones},
			"a total":               {Job: voting, Proof: milestones, Key: h.key, Total: []byte("early")},
			"false notes":           {Job: voting, Proof: milestones, Key: h.key, Notes: forged},
		})
	receipt := func(serial uint32, proof *api.LogProof) *api.GetReceiptResponse {
		return &api.GetReceiptResponse{Receipt: &api.Receipt{Job: 1, Serial: serial, BallotDigest: []byte{byte(serial)}, Proof: proof}}
	}
	outlastsLies(t, client.GetReceipt, &api.GetReceiptRequest{Job: 1}, receipt(0, h.prove(firstBatch)), map[string]*api.GetReceiptResponse{
		"another's": receipt(1, h.prove(secondBatch)), "a forgery": receipt(0, forged),
	})
	hash := sha256.Sum256(h.key)
	outlastsLies(t, client.GetBlobs, &api.GetBlobsRequest{Hashes: [][]byte{hash[:]}}, &api.GetBlobsResponse{Blobs: [][]byte{h.key}}, map[string]*api.GetBlobsResponse{
		"another blob": {Blobs: [][]byte{hash[:]}},
	})
	outlastsLies(t, client.ListBatches, &api.ListBatchesRequest{Job: 1, WithProof: true},
		&api.ListBatchesResponse{Batches: h.batches, Proof: h.prove(firstBatch, secondBatch)}, map[string]*api.ListBatchesResponse{
			"a later page":  {Batches: h.batches[1:], Proof: h.prove(secondBatch)},
			"another batch": {Batches: h.batches[:1], Proof: h.prove(secondBatch)},
			"a forgery":     {Batches: h.batches[:1], Proof: forged},
		})
	outlastsLies(t, client.GetLeaves, &api.GetLeavesRequest{From: firstBatch, Limit: 1}, &api.GetLeavesResponse{Proof: h.prove(firstBatch)}, map[string]*api.GetLeavesResponse{
		"another leaf": {Proof: h.prove(secondBatch)}, "a forgery": {Proof: forged}, "no leaf": {Proof: h.prove()},
	})
	outlastsLies(t, client.GetCheckpoint, new(api.GetCheckpointRequest), &api.GetCheckpointResponse{Checkpoint: h.latest}, map[string]*api.GetCheckpointResponse{
		"an old one": {Checkpoint: h.old},
	})
	for _, until := range []uint64{0, secondBatch + 1} {
		since := h.Since(h.latest, keyed)
		outlastsLies(t, client.GetCheckpoint, &api.GetCheckpointRequest{SinceSize: keyed, UntilSize: until}, since, map[string]*api.GetCheckpointResponse{
			"no path": {Checkpoint: h.latest, SinceRoot: since.SinceRoot},
		})
	}
	outlastsLies(t, client.GetSlices, &api.GetSlicesRequest{Dealt: true}, &api.GetSlicesResponse{Dealt: []*api.DealtSlice{{Slice: h.key}}}, map[string]*api.GetSlicesResponse{})

	_, key, _ := ed25519.GenerateKey(nil)
	write, _ := records.SignWrite(key, h.genesis.ID(), time.Now().Add(time.Hour), &api.Write{Action: &api.Write_Request{Request: new(api.JobSpec)}})
	outlastsLies(t, client.Submit, &api.SubmitRequest{Write: write}, &api.SubmitResponse{Outcome: &api.Outcome{Job: 1}}, map[string]*api.SubmitResponse{
		"another poll": {Outcome: &api.Outcome{Job: 2}},
	})
}

// The second verifier asks for a total alone, and blames the gateway for a false one.
func TestAValueThatIsAskedForWithoutProofIsNotChecked(t *testing.T) {
	t.Parallel()
	voting, milestones := &api.Job{Stage: api.Stage_STAGE_VOTING}, history.prove(requested, drawn, keyed)
	truth := &api.GetJobResponse{Job: voting, Proof: milestones, Key: history.key}
	for _, request := range []*api.GetJobRequest{{Id: 1, WithKey: true}, {Id: 1, WithTotal: true}} {
		outlastsLies(t, apiconnect.LedgerServiceClient.GetJob, request, truth, map[string]*api.GetJobResponse{
			"another key": {Job: voting, Proof: milestones, Key: []byte("another")},
			"a total":     {Job: voting, Proof: milestones, Key: history.key, Total: []byte("early")},
		})
	}
}

// Readers look at the record to see whether its proof is worth checking.
func TestARecordThatIsBehindItsProofIsPassedOn(t *testing.T) {
	t.Parallel()
	milestones := history.prove(requested, drawn, keyed)
	outlastsLies(t, apiconnect.LedgerServiceClient.GetJob, &api.GetJobRequest{Id: 1, WithProof: true},
		&api.GetJobResponse{Job: &api.Job{Stage: api.Stage_STAGE_VOTING}, Proof: milestones}, map[string]*api.GetJobResponse{
			"no record":  {Proof: milestones},
			"an old one": {Job: &api.Job{Stage: api.Stage_STAGE_KEYGEN}, Proof: milestones},
		})
}

func TestACallerThatNamesNoStageIsShownAnOldRecord(t *testing.T) {
	t.Parallel()
	outlastsLies(t, apiconnect.LedgerServiceClient.GetJob, &api.GetJobRequest{Id: 1, WithProof: true},
		&api.GetJobResponse{Job: &api.Job{Stage: api.Stage_STAGE_VOTING}, Proof: history.prove(requested, drawn, keyed)}, map[string]*api.GetJobResponse{
			"an old record": {Job: &api.Job{Stage: api.Stage_STAGE_KEYGEN}, Proof: history.prove(requested, drawn)},
		})
}

// notedLog has a poll that was sealed without its gateway, and that gateway's note.
func notedLog() (log *signedLog, milestones, notes *api.LogProof) {
	log = &signedLog{genesis: genesis.New("test", "toy")}
	keys := checkpointtest.Enrol(log.genesis, 2, 3)
	for _, event := range []*api.Event{
		{Kind: &api.Event_Requested{Requested: &api.Requested{Gateways: []*api.Gateway{{}}}}}, {Kind: &api.Event_Drawn{Drawn: new(api.Drawn)}},
		{Kind: &api.Event_Keyed{Keyed: new(api.Keyed)}}, {Kind: &api.Event_Sealed{Sealed: &api.Sealed{Holds: []*api.Hold{{}}, CutShort: true}}},
		{Kind: &api.Event_Closed{Closed: new(api.Closed)}},
		{Kind: &api.Event_LeftInLine{LeftInLine: new(api.LeftInLine)}},
	} {
		event.Job = 1
		leaf, _ := proto.Marshal(event)
		log.Append(leaf)
	}
	log.latest = checkpointtest.Sign(log.genesis, log.Head(), keys...)
	const seal, closed, note = keyed + 1, keyed + 2, keyed + 3
	return log, log.prove(requested, drawn, keyed, seal, closed), log.prove(note)
}

func TestAReplicaKeepsAGatewaysNoteBack(t *testing.T) {
	t.Parallel()
	log, milestones, notes := notedLog()
	job := log.record(milestones)
	liar := answering(&api.GetJobResponse{Job: job, Proof: milestones})
	honest := slowly(answering(&api.GetJobResponse{Job: job, Proof: milestones, Notes: notes}))
	public := apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, log.at(standIns(t, 2, liar, honest, honest))), rpc.ClientOptions())
	for call := range 3 { // calls begin at the replicas in turn
		got, err := public.GetJob(t.Context(), &api.GetJobRequest{Id: 1, WithProof: true, AtLeast: job.Stage})
		if got.GetNotes() == nil {
			t.Errorf("call %d gave no note, and the error is %v", call, err)
		}
	}
}

// A gateway that died at the close may never log its note.
func TestOnlyAReaderOfNotesPaysForOneThatIsMissing(t *testing.T) {
	t.Parallel()
	log, milestones, _ := notedLog()
	g := log.at(standIns(t, 2, http.NotFoundHandler()))
	response := &api.GetJobResponse{Job: log.record(milestones), Proof: milestones}
	for request, whole := range map[*api.GetJobRequest]bool{
		{Id: 1, WithProof: true, AtLeast: api.Stage_STAGE_VOTING}:     true,
		{Id: 1, AtLeast: api.Stage_STAGE_DECRYPTING}:                  true,
		{Id: 1, WithProof: true, AtLeast: api.Stage_STAGE_DECRYPTING}: false,
	} {
		if found, err := g.judgeJob(request, response); found.whole != whole {
			t.Errorf("for %v it is worth %+v, and the error is %v", request, found, err)
		}
	}
}

func TestAMissingNoteDoesNotMakeARecordWaitForHungReplicas(t *testing.T) {
	t.Parallel()
	log, milestones, _ := notedLog()
	up := answering(&api.GetJobResponse{Job: log.record(milestones), Proof: milestones})
	hung := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	g := log.at(standIns(t, 4, up, up, up, hung, hung))
	ctx, cancel := context.WithTimeout(t.Context(), relayTimeout-time.Second)
	defer cancel()
	_, err := g.passJob(ctx, &api.GetJobRequest{Id: 1, WithProof: true, AtLeast: api.Stage_STAGE_DECRYPTING})
	if err != nil || ctx.Err() != nil {
		t.Errorf("got %v, and its caller has %v", err, ctx.Err())
	}
}

func TestARecordIsHeldToItsProofAndToTheLatest(t *testing.T) {
	t.Parallel()
	old, latest := history.prove(requested, drawn), history.prove(requested, drawn, keyed)
	truth := history.record(latest)
	altered := func(change func(*api.Job)) *api.GetJobResponse {
		job := proto.CloneOf(truth)
		change(job)
		return &api.GetJobResponse{Job: job, Proof: latest}
	}
	down := refusing(api.Reason_REASON_UNAVAILABLE)
	for name, lie := range map[string]*api.GetJobResponse{
		"an old record":   {Job: history.record(old), Proof: old},
		"a result":        altered(func(job *api.Job) { job.Final = &api.Final{Counts: []uint64{7}} }),
		"another request": altered(func(job *api.Job) { job.Requested.TimeMs++ }),
		"no draw":         altered(func(job *api.Job) { job.Drawn = nil }),
	} {
		honest := slowly(answering(&api.GetJobResponse{Job: truth, Proof: latest}))
		g := history.at(standIns(t, 2, answering(lie), honest, honest))
		for range 3 {
			got, err := g.passJob(t.Context(), &api.GetJobRequest{Id: 1})
			if !proto.Equal(got, &api.GetJobResponse{Job: truth}) {
				t.Errorf("with a liar that gives %s: got %.100v, %v", name, got, err)
			}
		}
		alone := history.at(standIns(t, 2, answering(lie), down, down))
		for _, stage := range []api.Stage{api.Stage_STAGE_UNSPECIFIED, api.Stage_STAGE_COMPLETE} {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			if got, err := alone.passJob(ctx, &api.GetJobRequest{Id: 1, AtLeast: stage}); err == nil {
				t.Errorf("with only a liar that gives %s: got %.100v", name, got)
			}
			cancel()
		}
	}
}

func TestOneReplicaAloneDoesNotSayWhereTheLogEnds(t *testing.T) {
	t.Parallel()
	alone := func(lie proto.Message) (relay, context.Context) {
		down := refusing(api.Reason_REASON_UNAVAILABLE)
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		t.Cleanup(cancel)
		g := history.at(standIns(t, 2, answering(lie), down, down))
		g.relayTurn.Store(2) // so that the liar is asked first
		return relay{gateway: g}, ctx
	}
	r, ctx := alone(&api.GetCheckpointResponse{Checkpoint: history.old})
	if _, err := r.GetCheckpoint(ctx, new(api.GetCheckpointRequest)); err == nil {
		t.Error("an old checkpoint is given as the latest")
	}
	r, ctx = alone(new(api.ListBatchesResponse))
	if _, err := r.ListBatches(ctx, &api.ListBatchesRequest{Job: 1, WithProof: true}); err == nil {
		t.Error("a poll with two batches is said to have none")
	}
	r, ctx = alone(&api.GetLeavesResponse{Proof: history.prove()})
	if _, err := r.GetLeaves(ctx, new(api.GetLeavesRequest)); err == nil {
		t.Error("the log is said to be empty")
	}
}

func TestAnAuditOfAnEndedPollTakesOneReplica(t *testing.T) {
	t.Parallel()
	log := &signedLog{genesis: genesis.New("test", "toy")}
	keys := checkpointtest.Enrol(log.genesis, 2, 3)
	for _, event := range []*api.Event{
		{Kind: &api.Event_Requested{Requested: new(api.Requested)}},
		{Kind: &api.Event_Final{Final: &api.Final{Failure: api.Failure_FAILURE_CANCELLED, Turnout: &api.Turnout{Batches: 1}}}},
		{Kind: &api.Event_Payment{Payment: new(api.Payment)}},
	} {
		event.Job = 1
		leaf, _ := proto.Marshal(event)
		log.Append(leaf)
	}
	log.latest = checkpointtest.Sign(log.genesis, log.Head(), keys...)
	ended, head, down := log.prove(0, 1, 2), log.Head(), refusing(api.Reason_REASON_UNAVAILABLE)
	up := http.NewServeMux()
	up.Handle(apiconnect.LedgerServiceGetJobProcedure, answering(&api.GetJobResponse{Job: log.record(ended), Proof: ended}))
	up.Handle(apiconnect.LedgerServiceListBatchesProcedure, answering(new(api.ListBatchesResponse)))
	up.Handle(apiconnect.LedgerServiceGetCheckpointProcedure, answering(&api.GetCheckpointResponse{Checkpoint: log.latest, SinceRoot: head.Hash[:]}))
	r := relay{gateway: log.at(standIns(t, 2, up, down, down))}
	for from, isEnd := range []bool{false, true} {
		if _, err := r.ListBatches(t.Context(), &api.ListBatchesRequest{Job: 1, From: uint32(from), WithProof: true}); (err == nil) != isEnd {
			t.Errorf("an empty page from batch %d, of a poll that had one: %v", from, err)
		}
	}
	if _, err := r.GetCheckpoint(t.Context(), &api.GetCheckpointRequest{SinceSize: uint64(head.N)}); err != nil {
		t.Errorf("a proof that the log has only grown: %v", err)
	}
}

func TestAFalseAnswerIsNotPassedOnWhenNoOtherCanBeHad(t *testing.T) {
	t.Parallel()
	down := refusing(api.Reason_REASON_UNAVAILABLE)
	g := history.at(standIns(t, 2, answering(&api.GetBlobsResponse{Blobs: [][]byte{{1}}}), down, down))
	_, err := relay{gateway: g}.GetBlobs(t.Context(), &api.GetBlobsRequest{Hashes: [][]byte{{2}}})
	if api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		t.Errorf("got %v", err)
	}
}

// The honest replicas refuse, but not for good, as they do a write that is dated too far ahead.
func TestOneReplicasWordThatAWriteWasMadeIsNotPassedOn(t *testing.T) {
	t.Parallel()
	_, key, _ := ed25519.GenerateKey(nil)
	transfer := &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: key.Public().(ed25519.PublicKey), Amount: 5}}}
	write, _ := records.SignWrite(key, history.genesis.ID(), time.Now().Add(time.Hour), transfer)
	honest := refusing(api.Reason_REASON_MALFORMED)
	g := history.at(standIns(t, 2, answering(&api.SubmitResponse{Outcome: &api.Outcome{Leaf: 9}}), honest, honest))
	for turn := range uint64(3) {
		g.relayTurn.Store(turn)
		if got, err := g.relayWrite(t.Context(), &api.SubmitRequest{Write: write}); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
			t.Errorf("got %v, %v", got, err)
		}
	}
}

// Were the proof never taken, every such write would go to every replica, and nothing else would show it.
func TestTheLogProvesTheOutcomesOfAGatewaysWrites(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(2)})
	_, identity, _ := ed25519.GenerateKey(nil)
	g, err := newGateway(t.Context(), Config{Genesis: network.Genesis, Identity: identity, Metrics: prometheus.NewRegistry()})
	if err != nil {
		t.Fatal(err)
	}
	spec := &api.JobSpec{
		Questions: []*api.Question{{Text: "Soup?", Options: []string{"no", "yes"}, Min: 1, Max: 1}},
		Version:   records.Version, Committee: 2, Threshold: 2, Registrar: g.key, MaxVoters: 10, MaxWeight: 10, MinBallots: 1, Fee: 100,
		ClosesMs: time.Now().Add(time.Hour).UnixMilli(), KeygenWindowMs: 60_000, DecryptWindowMs: 60_000,
	}
	for _, w := range []*api.Write{{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: g.key, Amount: 5}}}, {Action: &api.Write_Request{Request: spec}}} {
		made, _ := records.SignWrite(network.Treasury, g.network.ID, time.Now().Add(5*time.Minute), w)
		other, _ := records.SignWrite(network.Treasury, g.network.ID, time.Now().Add(6*time.Minute), w)
		response, err := g.relayWrite(t.Context(), &api.SubmitRequest{Write: made})
		if err != nil {
			t.Fatal(err)
		}
		if id := response.Outcome.Job; id != 0 {
			wantWholeOnceCancelled(t, g, network.Treasury, id)
		}
		for signed, want := range map[*api.SignedWrite]bool{made: true, other: false} {
			opened, _ := records.OpenWrite(signed, g.network.ID)
			if got := g.isLogged(t.Context(), opened, signed, response.Outcome); got != want {
				t.Errorf("%T: proved is %v, want %v", w.Action, got, want)
			}
		}
	}
}

// If a real record differed from its proof, every read of it would go to every replica.
func wantWholeOnceCancelled(t *testing.T, g *gateway, requester ed25519.PrivateKey, id uint64) {
	cancel, _ := records.SignWrite(requester, g.network.ID, time.Now().Add(5*time.Minute), &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: id}}})
	if _, err := g.relayWrite(t.Context(), &api.SubmitRequest{Write: cancel}); err != nil {
		t.Fatal(err)
	}
	request := &api.GetJobRequest{Id: id, WithProof: true}
	response, err := g.passJob(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	if found, err := g.judgeJob(request, response); !found.whole {
		t.Errorf("an honest replica's final record is not taken for whole: %v", err)
	}
}
