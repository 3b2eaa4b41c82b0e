package ballot

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// This saves writing vectors by hand. It is off because the test then checks nothing. Turn it on only for a change
// that is meant. Not measured, and no journal entry.
var update = flag.Bool("update", false, "write new vectors to testdata; old ballots and archives may then be unreadable")

// vectors is a folder of recorded messages.
type vectors string

// read returns a recorded message. Under -update it first records a new one.
func (v vectors) read(t *testing.T, name string, record func() []byte) []byte {
	t.Helper()
	path := filepath.Join("testdata", string(v), name)
	if *update {
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, record(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return must(os.ReadFile(path))
}

// recordedWithheld is the group that the recorded shares leave out.
var recordedWithheld = []uint32{0}

// A printout lists all that follows from the seeds and the recorded messages.
type printout struct{ strings.Builder }

func (tr *printout) note(name string, value any) { fmt.Fprintf(tr, "%-26s %v\n", name, value) }

func (tr *printout) noteHex(name string, value any) { tr.note(name, fmt.Sprintf("%x", value)) }

// TestVectors replays a recorded poll of each profile. Proofs are random, so
// their format is pinned by verifying old ones; all else is made again from
// fixed seeds and compared with transcript.txt.
func TestVectors(t *testing.T) {
	for _, profile := range []bfv.Profile{bfv.Toy, bfv.Standard} {
		t.Run(profile.String(), func(t *testing.T) {
			v, tr := vectors(profile.String()), &printout{}
			e := drawSpec(bfv.Spec{Profile: profile, Members: 3, Threshold: 2, MaxBallots: testVoters, MaxWeight: 1 << 30, Groups: 2, Questions: testQuestions})
			tr.note("withheld", recordedWithheld)
			replayKey(t, v, tr, e)
			total := replayVoting(t, v, tr, e)
			replayTally(t, v, tr, e, total)
			replayAnchoredShare(t, v, e, total)

			want := v.read(t, "transcript.txt", func() []byte { return []byte(tr.String()) })
			if diff := cmp.Diff(string(want), tr.String()); diff != "" {
				t.Errorf("(-recorded +now):\n%s", diff)
			}
		})
	}
}

func replayKey(t *testing.T, v vectors, tr *printout, e *election) {
	for i, key := range e.keys {
		tr.noteHex(fmt.Sprint("operator key digest ", i+1), key.Digest())
	}
	tr.note("job", string(must(json.Marshal(describeJob(e.Job)))))
	var dealings [][]byte
	for dealer := 1; dealer <= 2; dealer++ {
		dealing := v.read(t, fmt.Sprintf("dealing-%d.bin", dealer), func() []byte { return must(e.Job.Deal(dealer, e.keys)) })
		wantError(t, "recorded dealing", e.Job.VerifyDealing(dealer, e.keys, dealing), nil)
		dealings = append(dealings, dealing)
	}
	e.accept(dealings)
	tr.noteHex("key digest", e.Key.Digest())
}

func replayVoting(t *testing.T, v vectors, tr *printout, e *election) *bfv.Ciphertext {
	pass, opening := groupPass(42, 3, 1), Opening{Seed: seedOf("encryption"), Answers: testAnswers}
	tr.noteHex("credential", pass.Credential.Bytes())
	tr.note("pass", pass.Text())
	tr.noteHex("seed", opening.Seed)
	tr.note("answers", opening.Answers)

	data := v.read(t, "ballot.bin", func() []byte {
		ciphertext, proof, err := e.Job.EncryptVote(e.Key, pass.AsVoter(), opening.Answers, opening.Seed)
		return must(Seal(pass, ciphertext, proof), err)
	})
	if err := e.checkOpening(data, opening); err != nil {
		t.Fatalf("recorded ballot: %v", err)
	}
	batch, total, err := e.NewBatch([]*Ballot{must(e.Verify(data))})
	if err != nil {
		t.Fatal(err)
	}
	tr.noteHex("ballot digest", Digest(data))
	tr.noteHex("sum digest", batch.SumDigest)
	tr.noteHex("batch id", batch.ID())
	tr.noteHex("batch signature 1", SignBatch(e.identities[0], batch.ID()))
	return total
}

func replayTally(t *testing.T, v vectors, tr *printout, e *election, total *bfv.Ciphertext) {
	params := e.Job.Params()
	data := v.read(t, "share-3.bin", func() []byte {
		share := e.share(3, total, recordedWithheld)
		return slices.Concat(share.Value, share.Proof)
	})
	recorded := bfv.Share{Value: data[:params.ShareValueSize()], Proof: data[params.ShareValueSize():]}
	verifier := must(e.Job.NewShareVerifier(e.Key.Digest(), 3, e.keys[2], e.slices[2]))
	wantError(t, "recorded share", verifier.Verify(total, recordedWithheld, recorded), nil)

	fresh := e.share(1, total, recordedWithheld)
	tr.noteHex("share value 1", fresh.Value)
	tr.note("counts", must(params.Tally(total.C0(), recordedWithheld, []bfv.MemberValue{{Member: 1, Value: fresh.Value}, {Member: 3, Value: recorded.Value}})))
}

func replayAnchoredShare(t *testing.T, v vectors, e *election, total *bfv.Ciphertext) {
	prover, fresh, err := e.Job.PrepareAnchoredShare(e.Key.Digest(), 2, e.secrets[1], e.slices[1])
	share := must(must(prover, err).Finish(total, recordedWithheld))
	anchor := v.read(t, "anchor-2.bin", func() []byte { return fresh })
	data := v.read(t, "anchored-share-2.bin", func() []byte { return slices.Concat(share.Value, share.Proof) })

	verifier, err := must(e.Job.NewShareVerifier(e.Key.Digest(), 2, e.keys[1], e.slices[1])).VerifyAnchor(anchor)
	if err != nil {
		t.Fatalf("recorded anchor: %v", err)
	}
	recorded := bfv.Share{Value: data[:len(share.Value)], Proof: data[len(share.Value):]}
	wantError(t, "recorded anchored share", verifier.Verify(total, recordedWithheld, recorded), nil)
	if !slices.Equal(recorded.Value, e.share(2, total, recordedWithheld).Value) {
		t.Error("the recorded anchored share does not have the value of a plain one")
	}
}
