package ballot

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

func TestBallotNamesItself(t *testing.T) {
	e, pass := toyElection(), testPass(42, 3)
	data := e.cast(pass, testAnswers)
	if got, want := must(e.Verify(data)).Entry, (Entry{Serial: 42, Weight: 3, Digest: Digest(data), CiphertextDigest: must(e.Verify(data)).Ciphertext.Digest()}); got != want {
		t.Errorf("entry %v, want %v", got, want)
	}
	if must(Peek(data)) != pass.Credential {
		t.Error("Peek found another credential")
	}
	for _, at := range []int{0, CredentialSize, headerSizeV2, len(data) / 2, len(data) - 65, len(data) - 1} {
		if Digest(flipped(data, at)) == Digest(data) {
			t.Errorf("the digest ignores byte %d", at)
		}
	}
}

func TestIneligibleCredentials(t *testing.T) {
	e := toyElection()
	promoted, renumbered, stolen := testPass(1, 1), testPass(1, 1), testPass(1, 1)
	regrouped := groupPass(1, 1, 1)
	regrouped.Group = 0
	promoted.Weight++
	renumbered.Serial++
	stolen.Seed = seedOf("thief")
	stolen.Voter = stolen.publicKey()
	otherJob := IssuePass(testRegistrar, testNetwork, Terms{Job: testJobNumber + 1, Serial: 1, Weight: 1})
	redirected := otherJob
	redirected.Job = testJobNumber

	parts := must(Split(e.Job.Params(), e.cast(testPass(1, 1), testAnswers)))
	for name, pass := range map[string]Pass{
		"another registrar":          IssuePass(signingKey("impostor"), testNetwork, Terms{Job: testJobNumber, Serial: 1, Weight: 1}),
		"another network":            IssuePass(testRegistrar, seedOf("testnet"), Terms{Job: testJobNumber, Serial: 1, Weight: 1}),
		"another job":                otherJob,
		"a changed job":              redirected,
		"a changed weight":           promoted,
		"a changed serial":           renumbered,
		"a changed group":            regrouped,
		"a group, in a poll of none": groupPass(1, 1, 1),
		"a changed key":              stolen,
		"a serial at the limit":      testPass(testVoters, 1),
		"no weight":                  testPass(1, 0),
		"a weight over the cap":      testPass(1, 50001),
	} {
		_, err := e.Verify(Seal(pass, parts.Ciphertext, parts.Proof))
		wantError(t, name, err, ErrIneligible)
	}
	wantError(t, "the last serial and the whole weight", e.CheckCredential(testPass(testVoters-1, 50000).Credential), nil)
}

func TestBadBallots(t *testing.T) {
	e, pass := toyElection(), testPass(1, 1)
	data := e.cast(pass, testAnswers)
	parts := must(Split(e.Job.Params(), data))
	thief := pass
	thief.Seed = seedOf("thief")
	doubled := must(e.Job.Params().Counts(pass.AsVoter(), testAnswers))
	doubled[2] = 2
	illegal := must(e.Job.Encrypt(e.Key, doubled, seedOf("illegal"))).Bytes()

	for name, test := range map[string]struct {
		data []byte
		want error
	}{
		"sealed again":           {Seal(pass, parts.Ciphertext, parts.Proof), nil},
		"empty":                  {nil, ErrMalformed},
		"no proof":               {Seal(pass, parts.Ciphertext, nil), ErrMalformed},
		"oversized":              {slices.Concat(data, data), ErrMalformed},
		"an element beyond q":    {Seal(pass, bytes.Repeat([]byte{0xff}, len(illegal)), parts.Proof), ErrMalformed},
		"signed by another":      {Seal(thief, parts.Ciphertext, parts.Proof), ErrBadSignature},
		"a changed ciphertext":   {flipped(data, headerSizeV2), ErrBadSignature},
		"a changed length":       {flipped(data, CredentialSize), ErrMalformed},
		"a changed proof":        {flipped(data, len(data)-ed25519.SignatureSize-1), ErrBadSignature},
		"an illegal vote":        {Seal(pass, illegal, parts.Proof), ErrBadProof},
		"a copy of another's":    {Seal(testPass(2, 1), parts.Ciphertext, parts.Proof), ErrBadProof},
		"proved at other weight": {Seal(testPass(1, 2), parts.Ciphertext, parts.Proof), ErrBadProof},
		"a short proof":          {Seal(pass, parts.Ciphertext, parts.Proof[:len(parts.Proof)-1]), ErrBadProof},
	} {
		_, err := e.Verify(test.data)
		wantError(t, name, err, test.want)
		if signed, err := e.CheckSigned(test.data); err == nil {
			wantError(t, name+", for the verdict alone", e.CheckProof(signed), test.want)
		}
	}
	wantError(t, "a sound proof after those", e.CheckProof(must(e.CheckSigned(data))), nil)
	_, _, err := e.Make(pass, []question.Answer{{2, 2}, {0}, {0, 0}})
	wantError(t, "making an illegal vote", err, question.ErrInvalidAnswer)
}

// Proofs share pooled memory and the poll's cached polynomials, and refusals must leave neither dirty.
func TestPollServesManyGoroutines(t *testing.T) {
	e := toyElection()
	var voters sync.WaitGroup
	for serial := range uint32(32) {
		voters.Go(func() {
			pass := testPass(serial, 1)
			for range 10 {
				data, opening, err := e.Make(pass, testAnswers)
				wantError(t, "a valid ballot", errors.Join(err, e.checkOpening(data, opening)), nil)
				parts := must(Split(e.Job.Params(), data))
				_, err = e.Verify(Seal(pass, parts.Ciphertext, flipped(parts.Proof, len(parts.Proof)-1)))
				wantError(t, "a damaged proof", err, ErrBadProof)
			}
		})
	}
	voters.Wait()
}

func (e *election) checkOpening(data []byte, opening Opening) error {
	return e.CheckChallenge(NewChallenge(data, opening))
}

func TestChallenge(t *testing.T) {
	e := toyElection()
	data, opening, err := e.Make(testPass(1, 1), testAnswers)
	if err != nil {
		t.Fatal(err)
	}
	challenge := NewChallenge(data, opening)
	if err := e.CheckChallenge(challenge); err != nil || challenge.Digest() != Digest(data) {
		t.Errorf("the challenge fails (%v), or has another digest than its ballot", err)
	}
	if bytes.Contains(slices.Concat(challenge.Ballot, challenge.SignatureHash, challenge.Seed), data[len(data)-32:]) {
		t.Error("the challenge gives away the signature")
	}

	otherVote := []question.Answer{{1}, {0, 3}, {3, 1}}
	wantError(t, "another vote", e.checkOpening(data, Opening{opening.Seed, otherVote}), ErrWrongOpening)
	wantError(t, "a short vote", e.checkOpening(data, Opening{opening.Seed, testAnswers[1:]}), ErrWrongOpening)
	wantError(t, "another ballot", e.checkOpening(e.cast(testPass(1, 1), testAnswers), opening), ErrWrongOpening)
	wantError(t, "a bad credential", e.checkOpening(flipped(data, CredentialSize-1), opening), ErrIneligible)
	wantError(t, "a bad proof", e.checkOpening(flipped(data, len(data)-80), opening), ErrBadProof)
	err = e.CheckChallenge(Challenge{Ballot: data, Seed: challenge.Seed, Answers: testAnswers})
	wantError(t, "a ballot that can be cast", err, ErrMalformed)
}

func TestPassText(t *testing.T) {
	pass := IssuePass(testRegistrar, testNetwork, Terms{Job: 1 << 63, Serial: 1 << 31, Weight: 9})
	text := pass.Text()
	if must(ParsePass(text)) != pass || url.QueryEscape(text) != text || len(text) != 163 {
		t.Errorf("%q does not stand for the pass in a URL", text)
	}
	for name, bad := range map[string]string{
		"cut short":       text[:162],
		"another version": "qg1" + text[3:],
		"a line break":    text[:80] + "\n" + text[81:],
		"padding":         text[:162] + "=",
	} {
		_, err := ParsePass(bad)
		wantError(t, name, err, ErrMalformed)
	}
}

func TestPassKeepsItsSecretOutOfLogs(t *testing.T) {
	pass := testPass(1, 1)
	pass.Seed = [32]byte{211, 211}
	var output strings.Builder
	fmt.Fprintf(&output, "%v %+v %s", pass, &pass, pass)
	slog.New(slog.NewJSONHandler(&output, nil)).Info("voting", "pass", pass)
	if text := output.String(); strings.Contains(text, "211,") || strings.Contains(text, "211 ") {
		t.Errorf("the seed shows in %s", text)
	}
}

// Ballots vary with their Merkle paths. The very longest path passes 34 KB by 70 bytes.
func TestBallotSize(t *testing.T) {
	e, pass, answers := benchElection()
	var sizes []int
	for range 21 {
		sizes = append(sizes, len(e.cast(pass, answers)))
	}
	slices.Sort(sizes)
	if bound := MaxSize(e.Job.Params()); sizes[10] > 34_000 || sizes[20] > bound || bound > 34_070 {
		t.Errorf("ballots have %v bytes and at most %d, want 34 KB", sizes, bound)
	}
}

func TestNobodyVotesUnderAKeyOfSmallOrder(t *testing.T) {
	e := toyElection()
	pass := Pass{Credential: Issue(testRegistrar, testNetwork, Terms{Job: testJobNumber, Weight: 1}, [32]byte{})}
	data := e.cast(pass, testAnswers)
	clear(data[len(data)-ed25519.SignatureSize:])
	_, err := e.Verify(data)
	wantError(t, "a zero signature under a zero key", err, ErrBadSignature)
}
