package ballot

import (
	"bytes"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

const testRoll = 5

// rollSpec is a toy poll of version 3, on a roll of 6 cells, that allows two changes.
func rollSpec() bfv.Spec {
	spec := onRoll(vectorSpec(bfv.Toy, testVoters, 50000, 0, testQuestions...))
	spec.Breakdowns, spec.Changes = []uint32{2, 3}, 2
	return spec
}

func onRoll(spec bfv.Spec) bfv.Spec {
	spec.Version, spec.Roll, spec.IgnoreWeights = bfv.V3, testRoll, spec.Ranked()
	return spec
}

// keyed returns an election that takes ballots, and that nobody can decrypt.
func keyed(spec bfv.Spec) *election {
	e := drawSpec(spec)
	e.Key = must(bfv.ParseKey(spec.Profile, vectorKey(spec.Profile)))
	return e
}

func rollPass(serial uint32, weight uint64, cell uint32) Pass {
	return DerivePass(testRegistrar, testNetwork, Terms{Roll: testRoll, Serial: serial, Generation: 9, Group: cell, Weight: weight})
}

func made(data []byte, _ Opening, err error) []byte { return must(data, err) }

// turns returns a voter's first ballot, and every change that the poll allows.
func (e *election) turns(pass Pass, code ChangeCode, answers []question.Answer) [][]byte {
	ballots := [][]byte{made(e.MakeChangeable(pass, code, answers))}
	for turn := range e.Job.Params().Changes {
		ballots = append(ballots, made(e.MakeChange(pass, code, must(StubOf(ballots[turn])), answers)))
	}
	return ballots
}

// eachEncoding gives a ballot of version 2, and one of each turn in version 3, with its row.
func eachEncoding(visit func(e *election, data []byte, want Row)) {
	for e, pass := range map[*election]Pass{keyed(vectorSpec(bfv.Toy, 100, 100, 5, testQuestions...)): groupPass(42, 3, 4), keyed(rollSpec()): rollPass(42, 3, 4)} {
		for turn, data := range e.turns(pass, NewChangeCode(), testAnswers) {
			visit(e, data, Row{Poll: testJobNumber, Serial: 42, Generation: pass.Generation, Turn: uint8(turn), Cell: 4, Weight: 3, Digest: Digest(data)})
		}
	}
}

func TestEveryEncodingGivesTheSameRow(t *testing.T) {
	eachEncoding(func(e *election, data []byte, want Row) {
		params, verified, bare := e.Job.Params(), must(e.Verify(data)), must(Bare(data))
		stub := verified.Stub.Bytes()
		ofBare, ciphertext, err := ParseBare(params, bare)
		for name, got := range map[string]Row{
			"verified": verified.Stub.Row(), "unchecked": must(RowOf(data)), "stub": must(e.CheckStub(stub)).Row(), "bare": must(ofBare, err).Row(),
		} {
			if got != want {
				t.Errorf("%s: got %+v, want %+v", name, got, want)
			}
		}
		if !bytes.Equal(ciphertext.Bytes(), verified.Ciphertext.Bytes()) || must(Peek(data)) != verified.Stub.Credential {
			t.Errorf("%+v: the bare ciphertext or the peeked credential is another", want)
		}
		if len(data) > MaxSize(params) || len(stub) > MaxStubSize || len(bare) > MaxStubSize+params.CiphertextSize() {
			t.Errorf("%+v: %d, %d and %d bytes are beyond the bounds", want, len(data), len(stub), len(bare))
		}
	})
}

func TestNoByteOfAStubIsFree(t *testing.T) {
	eachEncoding(func(e *election, data []byte, want Row) {
		stub, bare := must(StubOf(data)).Bytes(), must(Bare(data))
		for at := range stub {
			_, changed := e.CheckStub(flipped(stub, at))
			if _, short := e.CheckStub(stub[:at]); changed == nil || short == nil {
				t.Fatalf("turn %d: a stub passes with byte %d changed, or cut there", want.Turn, at)
			}
			// A store that checks its files by their digests must see damage to a parent too.
			if Digest(flipped(data, at)) == want.Digest || Digest(flipped(data, len(data)-1-at)) == want.Digest {
				t.Fatalf("turn %d: the digest ignores byte %d from one end", want.Turn, at)
			}
		}
		for at := range bare {
			if s, _, err := ParseBare(e.Job.Params(), flipped(bare, at)); err == nil && s.Digest() == want.Digest {
				t.Fatalf("turn %d: a bare ballot keeps its digest with byte %d changed", want.Turn, at)
			}
		}
	})
}

func TestABallotServesInNoOtherPollOfItsRoll(t *testing.T) {
	e, pass, spec := keyed(rollSpec()), rollPass(1, 1, 0), rollSpec()
	spec.MinBallots++
	otherJob, otherNumber := keyed(spec), keyed(rollSpec())
	otherNumber.Number++
	data := e.cast(pass, testAnswers)
	stub, parts := must(StubOf(data)).Bytes(), must(Split(e.Job.Params(), data))
	for _, other := range []*election{otherJob, otherNumber} {
		must(other.Verify(other.cast(pass, testAnswers)))
		_, err := other.CheckStub(stub)
		wantError(t, "the stub", err, ErrIneligible)
		_, err = other.Verify(data)
		wantError(t, "the ballot", err, ErrIneligible)
		_, err = other.CheckStub(slices.Concat(other.Header(pass.Credential).encode(), stub[headerSizeV3:]))
		wantError(t, "the stub, readdressed", err, ErrBadSignature)
		_, err = other.Verify(other.Seal(pass, parts.Ciphertext, parts.Proof))
		wantError(t, "the vote, signed again", err, ErrBadProof)
	}
}

func TestCredentialsOfARoll(t *testing.T) {
	e, renewed := keyed(rollSpec()), rollPass(1, 1, 0)
	renewed.Generation++
	parts := must(Split(e.Job.Params(), e.cast(rollPass(1, 1, 0), testAnswers)))
	for name, pass := range map[string]Pass{
		"another roll":          IssuePass(testRegistrar, testNetwork, Terms{Roll: testJobNumber, Weight: 1}),
		"another registrar":     IssuePass(signingKey("impostor"), testNetwork, Terms{Roll: testRoll, Weight: 1}),
		"another network":       IssuePass(testRegistrar, seedOf("testnet"), Terms{Roll: testRoll, Weight: 1}),
		"version 2":             testPass(1, 1),
		"a changed generation":  renewed,
		"no such cell":          rollPass(1, 1, 6),
		"no weight":             rollPass(1, 0, 0),
		"a weight over the cap": rollPass(1, 50001, 0),
	} {
		data := e.Seal(pass, parts.Ciphertext, parts.Proof)
		_, err := e.Verify(data)
		wantError(t, name, err, ErrIneligible)
		_, err = e.CheckStub(must(StubOf(data)).Bytes())
		wantError(t, name+", in a stub", err, ErrIneligible)
	}
	wantError(t, "a serial beyond B", e.CheckCredential(rollPass(1<<31, 50000, 5).Credential), nil)

	old := keyed(vectorSpec(bfv.Toy, 100, 100, 0, testQuestions...))
	wantError(t, "in a poll of version 2", old.CheckCredential(IssuePass(testRegistrar, testNetwork, Terms{Roll: testJobNumber, Weight: 1}).Credential), ErrIneligible)
	_, _, err := old.Make(rollPass(1, 1, 0), testAnswers)
	wantError(t, "making a ballot of version 2", err, ErrIneligible)
}

func TestRollPassText(t *testing.T) {
	pass := rollPass(1<<31, 9, 3)
	text := pass.Text()
	if must(ParsePass(text)) != pass || url.QueryEscape(text) != text || len(text) != 169 || text[:3] != "qg3" {
		t.Errorf("%q does not stand for the pass in a URL", text)
	}
	next := pass.Terms
	next.Generation++
	if DerivePass(testRegistrar, testNetwork, next).Seed == pass.Seed {
		t.Error("a replaced pass has the secret of the new one")
	}
	for name, bad := range map[string]string{
		"cut short":                    text[:168],
		"called version 2":             "qg2" + text[3:],
		"version 2's, with line feeds": "qg3" + testPass(1, 1).Text()[3:] + strings.Repeat("\n", 6),
		"no roll":                      "qg3" + strings.Repeat("A", 166),
	} {
		_, err := ParsePass(bad)
		wantError(t, name, err, ErrMalformed)
	}
}
