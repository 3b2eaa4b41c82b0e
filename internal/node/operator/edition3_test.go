package operator_test

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// decrypting is the time from a poll's total to its end.
func decrypting(job *api.Job) time.Duration {
	return time.Duration(job.Final.TimeMs-job.Closed.TimeMs) * time.Millisecond
}

func TestAMemberOfVersion3OpensOnceAndSeesNoBallot(t *testing.T) {
	inEdition3(t, bubble.Config{Replicas: 3, Operators: 7}, 0, func(t *testing.T, r *rig) {
		p := r.voted(8*time.Second, nil)
		key := surely(r.Ledger.GetBlobs(r.Context(), &api.GetBlobsRequest{Hashes: [][]byte{p.Job.Drawn.Committee[0].Key.Hash}})).Blobs[0]
		if len(key) != bfv.Toy.KeySize() {
			t.Errorf("an epoch key has %d bytes", len(key))
		}
		r.awaitOpenings(p, 7)
		if count := r.did("prepare", r.Operators...); count != 0 {
			t.Errorf("%d shares are prepared long before the close", count)
		}
		time.Sleep(time.Until(p.Closes) - time.Second)
		if job := r.job(p); len(job.Anchors)+len(job.Stored) > 0 {
			t.Errorf("members wrote while the poll was open: anchors %v, notes %v", job.Anchors, job.Stored)
		}
		r.wantCounted(p.Result())
		if opened, prepared := r.did("open", r.Operators...), r.did("prepare", r.Operators...); opened != 7 || prepared != 4+2 {
			t.Errorf("%d slices were opened, and %d shares prepared", opened, prepared)
		}
		for _, node := range r.Operators {
			if files, _ := os.ReadDir(node.DataDir); len(files) > 0 {
				t.Errorf("%s has %v in its data folder", node.Name, files)
			}
		}
		r.awaitOpenings(p, 0)
	})
}

func TestAnObserverChecksAResultOfVersion3ByGroups(t *testing.T) {
	inEdition3(t, bubble.Config{Replicas: 3}, 0, func(t *testing.T, r *rig) {
		p := r.request(5*time.Second, func(spec *api.JobSpec) {
			spec.Breakdowns = []*api.Breakdown{{Name: "site", Groups: []string{"north", "south", "east", "west"}}}
			spec.UsedBreakdowns, spec.GroupMinimum, spec.CellMinimum = []uint32{0}, 2, 2
		})
		r.cast(p, vote{0, 0}, vote{0, 1}, vote{0, 1}, vote{1, 2}, vote{2, 2}, vote{2, 0}, vote{3, 2})
		observer := observing.New(r.Client).NewObserver()
		defer observer.Close()
		result := surely(observer.Await(r.Context(), p.ID))
		if want := []uint64{2, 2, 3, 1, 2, 0, 0, 0, 0, 1, 0, 1, 0, 0, 0}; !slices.Equal(result.Counts, want) || !slices.Equal(p.Result().Counts, want) {
			t.Errorf("the counts are %v, not %v", result.Counts, want)
		}
		if g := result.Groups; len(g) != 4 || g[2].Name != "east" || g[2].Ballots != 2 || g[2].Withheld || !g[1].Withheld {
			t.Errorf("the groups are %+v", g)
		}
		if len(result.Job.Closed.TotalHash) == 0 {
			t.Error("a total of three sums is not a blob")
		}
	})
}

func TestAResultOfVersion3IsCheckedAgainstItsOwnTotal(t *testing.T) {
	inEdition3(t, bubble.Config{}, 0, func(t *testing.T, r *rig) {
		p, other := r.voted(4*time.Second, nil), r.voted(4*time.Second, nil)
		record, ctx := p.Result().Job, r.Context()
		totalOf := func(id uint64) []byte {
			return surely(r.Ledger.GetJob(ctx, &api.GetJobRequest{Id: id, WithTotal: true})).Total
		}
		otherClosed := other.Result().Job.Closed
		check := surely(surely(surely(evidence.NewNetwork(r.Genesis)).Bind(record)).NewResultCheck())
		for _, share := range record.Final.Shares {
			slice := surely(r.Ledger.GetSlices(ctx, &api.GetSlicesRequest{Job: p.ID, Members: []uint32{share.Member}})).Slices[0]
			proof := surely(r.Ledger.GetBlobs(ctx, &api.GetBlobsRequest{Hashes: [][]byte{share.ProofHash}})).Blobs[0]
			if err := errors.Join(check.Prepare(share.Member, nil, slice), check.VerifyShare(totalOf(p.ID), nil, share, proof)); err != nil {
				t.Fatal(err)
			}
			if err := check.VerifyShare(totalOf(other.ID), nil, share, proof); !errors.Is(err, evidence.ErrWrongShare) {
				t.Errorf("with another poll's total: %v", err)
			}
		}
		if _, err := check.Finish(record, nil); err != nil {
			t.Error(err)
		}
		for name, alter := range map[string]func(*api.Job){
			"total": func(job *api.Job) { job.Closed.TotalDigest = otherClosed.TotalDigest },
			"c0":    func(job *api.Job) { job.Closed.TotalC0 = otherClosed.TotalC0 },
			"seal":  func(job *api.Job) { job.Sealed.Turnout.RowsDigest[0]++ },
		} {
			altered := proto.CloneOf(record)
			alter(altered)
			if _, err := check.Finish(altered, nil); !errors.Is(err, evidence.ErrWrongTotal) {
				t.Errorf("with another %s in the record: %v", name, err)
			}
		}
	})
}

func TestAPollOfVersion3CompletesIfAThresholdReturns(t *testing.T) {
	inEdition3(t, bubble.Config{Operators: 5}, 0, func(t *testing.T, r *rig) {
		p := r.request(5*time.Second, nil)
		r.awaitOpenings(p, 5)
		members := p.Members()
		for _, node := range members {
			node.Kill()
		}
		// One of those who return has only its epoch key.
		if err := os.Remove(filepath.Join(members[4].KeysDir, "poll-1.key")); err != nil {
			t.Fatal(err)
		}
		r.cast(p, vote{option: 2}, vote{option: 0}, vote{option: 2})
		r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING)
		for _, node := range members[2:] {
			node.Start()
		}
		r.wantCounted(p.Result())
	})
}

func TestUnpreparedSparesStepInForTheDead(t *testing.T) {
	inEdition3(t, bubble.Config{Operators: 7}, 0, func(t *testing.T, r *rig) {
		p := r.voted(6*time.Second, nil)
		time.Sleep(time.Until(p.Closes) - time.Second)
		prepared := slices.DeleteFunc(p.Members(), func(node *bubble.Node) bool { return r.did("prepare", node) == 0 })
		for _, node := range prepared[:3] {
			node.Kill()
		}
		result := p.Result()
		r.wantCounted(result)
		if took := decrypting(result.Job); took > time.Second {
			t.Errorf("decrypting took %v", took)
		}
	})
}

func TestANoteFreesTheEpochKeyOfALongPoll(t *testing.T) {
	inEdition3(t, bubble.Config{}, 15*time.Second, func(t *testing.T, r *rig) {
		p := r.voted(30*time.Second, nil)
		r.until("the first epoch's keys are erased", func() bool { return r.holding("epoch-1.key") == 0 })
		if job := r.job(p); job.Sealed != nil || len(job.Stored) != 3 {
			t.Fatalf("the keys went with the notes of %v, and the seal %v", job.Stored, job.Sealed)
		}
		for _, node := range r.Operators {
			node.Restart()
		}
		r.wantCounted(p.Result())
		r.awaitOpenings(p, 0)
	})
}

func TestAMemberOfVersion3AnswersOneTotalAcrossRestarts(t *testing.T) {
	inEdition3(t, bubble.Config{}, 0, func(t *testing.T, r *rig) {
		p := r.voted(4*time.Second, nil)
		r.awaitOpenings(p, 3)
		members := p.Members()
		answer := func(member int, dir string, total bfv.Digest) error {
			pinned := p.Job.Drawn.Committee[member].Key
			seat := keyring.Seat{Job: p.ID, Digest: bfv.Digest(p.Job.Drawn.JobDigest), Epoch: pinned.Epoch, KeyDigest: bfv.Digest(pinned.Digest)}
			return surely(keyring.Open(dir, bfv.Toy, r.Genesis.ID())).Answer(seat, total)
		}
		members[1].Kill()
		members[2].Kill()
		r.until("the first member has answered", func() bool { return len(r.job(p).Shares) == 1 })
		members[0].Kill()

		// Either of its secrets could answer by itself, so each must know.
		for _, name := range []string{"epoch-1.key", "poll-1.key"} {
			dir := t.TempDir()
			if err := os.WriteFile(filepath.Join(dir, name), surely(os.ReadFile(filepath.Join(members[0].KeysDir, name))), 0o600); err != nil {
				t.Fatal(err)
			}
			if other, same := answer(0, dir, bfv.Digest{1}), answer(0, dir, records.Decryption(r.job(p))); other != keyring.ErrOtherTotal || same != nil {
				t.Errorf("%s says %v to another total, and %v to the same", name, other, same)
			}
		}

		// The second member comes back from a history with another total.
		if err := answer(1, members[1].KeysDir, bfv.Digest{1}); err != nil {
			t.Fatal(err)
		}
		members[1].Start()
		time.Sleep(5 * time.Second)
		if shares := r.job(p).Shares; len(shares) != 1 || r.did("share", members[1]) != 1 {
			t.Fatalf("the poll has %d shares, and the member made %d", len(shares), r.did("share", members[1]))
		}
		members[2].Start()
		r.wantCounted(p.Result())
	})
}

func TestShortKeysAreTakenWhateverTheGenesisSays(t *testing.T) {
	t.Parallel()
	for _, edition := range []uint32{0, 2, 3} {
		config := bubble.Config{Operators: 1, Genesis: func(g *genesis.Genesis) { g.Edition = edition }}
		bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
			key := surely(bfv.GenerateOperatorSecret(bfv.Toy, n.Genesis.ID())).PublicFor(bfv.V3)
			digest, hash := key.Digest(), sha256.Sum256(key.Bytes())
			register := &api.Register{Stake: bubble.Stake, Key: &api.EpochKey{Epoch: 1, Digest: digest[:], Hash: hash[:]}}
			_, err := n.Ledger.Write(n.Context(), n.Treasury, &api.Write{Action: &api.Write_Register{Register: register}}, key.Bytes())
			if err != nil {
				t.Errorf("founded in edition %d: %v", max(edition, 1), err)
			}
		})
	}
}

// The test is the first member, and the only one at work.
func TestReplicasTakeAShareOfVersion3OnlyOfTheCommittedTotal(t *testing.T) {
	inEdition3(t, bubble.Config{Replicas: 3}, 0, func(t *testing.T, r *rig) {
		p, ctx := r.voted(4*time.Second, nil), r.Context()
		members, crypto := p.Members(), surely(surely(records.NewNetwork(r.Genesis)).Job(p.Job))
		for _, node := range members {
			node.Kill()
		}
		r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING)
		secret := surely(keyring.Open(members[0].KeysDir, bfv.Toy, r.Genesis.ID())).Key(1).Secret
		slice := surely(r.Ledger.GetSlices(ctx, &api.GetSlicesRequest{Job: p.ID, Members: []uint32{1}})).Slices[0]
		give := func(total []byte) error {
			prover := surely(crypto.PrepareShare(bfv.Digest(p.Job.Keyed.KeyDigest), 1, secret, slice))
			share := surely(prover.Answer(surely(crypto.Params().ParseTotal(total))))
			hash := sha256.Sum256(share.Proof)
			write := &api.Write{Action: &api.Write_GiveShare{GiveShare: &api.GiveShare{Job: p.ID, Value: share.Value, ProofHash: hash[:]}}}
			_, err := r.Ledger.Write(ctx, surely(members[0].Identity()), write, share.Proof)
			return err
		}
		total := surely(r.Ledger.GetJob(ctx, &api.GetJobRequest{Id: p.ID, WithTotal: true})).Total
		other := slices.Clone(total)
		other[0]++ // the same sums, under another seal
		if err := give(other); api.ReasonOf(err) != api.Reason_REASON_BAD_PROOF {
			t.Errorf("a share of another total: %v", err)
		}
		if err := give(total); err != nil {
			t.Errorf("a share of the committed total: %v", err)
		}
	})
}
