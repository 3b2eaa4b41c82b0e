package operator

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// preparedWorker returns member 1 of a poll, with its share prepared.
func preparedWorker(keysDir string) (*worker, *api.Job) {
	var network [32]byte
	ring := sure(keyring.Open(keysDir, bfv.Toy, network))
	key := sure(ring.Generate(bfv.V3, 1, time.Now()))
	params := sure(bfv.NewParams(bfv.Spec{
		Version: bfv.V3, Profile: bfv.Toy, Members: 2, Threshold: 2, MaxBallots: 5, MaxWeight: 5,
		Questions: []question.Question{{Options: 2, Max: 1}},
	}))
	me, other, public := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32), key.Secret.PublicFor(bfv.V3)
	crypto := sure(bfv.NewJob(network, [32]byte{}, params, []bfv.Member{{Identity: me, KeyDigest: key.Digest}, {Identity: other, KeyDigest: key.Digest}}))
	keys := []*bfv.OperatorKey{public, public}
	slice := sure(params.SumSlice([][]byte{sure(crypto.Deal(1, keys)), sure(crypto.Deal(2, keys))}, 1))

	pinned := &api.Member{Operator: me, Key: &api.EpochKey{Epoch: key.Epoch, Digest: key.Digest[:]}}
	job := &api.Job{Drawn: &api.Drawn{JobDigest: new(crypto.Digest())[:], Committee: []*api.Member{pinned}}}

	n := &node{public: me, keys: ring, cpu: sched.New(1, func(int) {}), metrics: newMetrics(prometheus.NewRegistry())}
	w := &worker{seats: &seats{node: n}, busy: make(chan struct{}, 1), crypto: crypto, prover: sure(crypto.PrepareShare(bfv.Digest{}, 1, key.Secret, slice))}
	return w, job
}

// closeWithTotal commits a total in the job's record, and offers it to the worker.
func closeWithTotal(w *worker, job *api.Job) {
	params := w.crypto.Params()
	sum := bfv.Sum{SlotRange: bfv.SlotRange{To: params.Slots}, Ciphertext: sure(bfv.NewCiphertext(bfv.Toy, params.Slots))}
	total := sure(params.NewTotal(intake.SealDigest(job), []bfv.Sum{sum}))
	job.Closed = &api.Closed{TotalDigest: new(total.Digest())[:], TotalC0: total.C0()}
	w.total.Store(new(total.Bytes()))
}

// A share that is kept is sent at the next try, whatever total that try records.
// After a fork that may be another, and the member would have answered both.
func TestAShareIsNotKeptUnlessItsTotalIsRecorded(t *testing.T) {
	dir := t.TempDir()
	w, job := preparedWorker(dir)
	closeWithTotal(w, job)
	path := filepath.Join(dir, "epoch-1.key")
	sure(0, os.Remove(path))
	sure(0, os.Mkdir(path, 0o700)) // so that the file cannot be written
	if err := w.giveShare(t.Context(), seat.Action{Job: job}); err == nil || w.prover != nil {
		t.Fatalf("the share was not made, or its total was recorded: %v", err)
	}
	sure(0, os.Remove(path))
	if err := w.keys.Answer(w.placeIn(job), bfv.Digest{1}); err == nil && w.share != nil {
		t.Error("the member may answer another total, and still holds its share of the first")
	}
}

// In a fork, one number can name two draws. An answer is recorded under the draw of the
// latest record, so one that was made with the other draw's secret would leave that free to answer again.
func TestOneDrawsSecretAnswersNoOtherDrawsTotal(t *testing.T) {
	w, job := preparedWorker(t.TempDir())
	w.network = new(evidence.Network)
	job.Drawn.JobDigest[0]++
	closeWithTotal(w, job)
	defer func() {
		if recover() != nil { // the worker has no ledger to write to
			t.Errorf("it called the ledger, and had a share to send: %t", w.share != nil)
		}
	}()
	if err := w.work(t.Context(), seat.Action{Kind: seat.Share, Job: job}); err == nil || w.prover != nil || w.share != nil {
		t.Errorf("the first draw's secret is still in use: %v", err)
	}
}
