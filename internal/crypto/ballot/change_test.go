package ballot

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

func TestEachChangeNamesItsParentsRow(t *testing.T) {
	spec, pass, code := rollSpec(), rollPass(1, 2, 3), NewChangeCode()
	spec.Changes = 255
	e := keyed(spec)
	var last Stub
	for turn, data := range e.turns(pass, code, testAnswers) {
		s := must(e.Verify(data)).Stub
		if parent, ok := s.ParentRow(); ok != (turn > 0) || (ok && parent != last.Row()) || s.Changeable() != (turn < 255) {
			t.Fatalf("turn %d has the header %+v", turn, s.Header)
		}
		last = s
	}
	_, _, err := e.MakeChange(pass, code, last, testAnswers)
	wantError(t, "a turn that wraps to 0", err, ErrBadChange)
}

func TestBadChanges(t *testing.T) {
	e, pass, code := keyed(rollSpec()), rollPass(1, 2, 3), NewChangeCode()
	first := must(StubOf(made(e.MakeChangeable(pass, code, testAnswers))))
	// reparent gives the draft a parent that differs from the true one.
	reparent := func(change func(*Header)) func(*draft) {
		return func(d *draft) {
			h := first.Header
			change(&h)
			parent := newStub(h, first.ciphertext, first.proof, nil, first.signature[:])
			d.parent, d.header.Parent = &parent, parent.Digest()
		}
	}
	for name, test := range map[string]struct {
		cheat func(*draft)
		want  error
	}{
		"honest":                  {reparent(func(*Header) {}), nil},
		"signed with the pass":    {func(d *draft) { d.signer = pass.privateKey() }, ErrBadSignature},
		"signed with its own key": {func(d *draft) { d.signer, _ = code.key(pass, d.header) }, ErrBadSignature},
		"another voter's":         {func(d *draft) { d.header.Credential = rollPass(2, 2, 3).Credential }, ErrBadChange},
		"another weight and cell": {func(d *draft) { d.header.Credential = rollPass(1, 5, 0).Credential }, ErrBadChange},
		"a turn skipped":          {func(d *draft) { d.header.Turn, d.header.ChangeKey = 2, [32]byte{} }, ErrBadChange},
		"a key at the last turn":  {func(d *draft) { reparent(func(h *Header) { h.Turn = 1 })(d); d.header.Turn = 2 }, ErrBadChange},
		"a turn too many":         {func(d *draft) { reparent(func(h *Header) { h.Turn = 2 })(d); d.header.Turn = 3 }, ErrBadChange},
		"a final parent":          {reparent(func(h *Header) { clear(h.ChangeKey[:]) }), ErrBadChange},
		"another job's parent":    {reparent(func(h *Header) { h.JobDigest[0]++ }), ErrBadChange},
		"another poll's parent":   {reparent(func(h *Header) { h.Poll++ }), ErrBadChange},
		"a parent not named":      {func(d *draft) { d.header.Parent[0]++ }, ErrMalformed},
		"a parent not carried":    {func(d *draft) { d.parent, d.signer = nil, pass.privateKey() }, ErrMalformed},
		"a parent at turn 0":      {func(d *draft) { d.header.Turn, d.parent, d.signer = 0, nil, pass.privateKey() }, ErrMalformed},
	} {
		d := must(e.nextDraft(pass, code, first))
		test.cheat(&d)
		data := made(e.fill(d, testAnswers))
		_, err := e.Verify(data)
		wantError(t, name, err, test.want)
		s, err := StubOf(data)
		if err == nil {
			_, err = e.CheckStub(s.Bytes())
		}
		wantError(t, name+", in a stub", err, test.want)
	}
}

func TestAProofServesOnlyItsHeader(t *testing.T) {
	e, pass, code := keyed(rollSpec()), rollPass(1, 2, 3), NewChangeCode()
	data := made(e.MakeChangeable(pass, code, testAnswers))
	parts := must(Split(e.Job.Params(), data))
	for name, d := range map[string]draft{
		"the next turn":      must(e.nextDraft(pass, code, must(StubOf(data)))),
		"another change key": e.allowChange(e.firstDraft(pass), pass, NewChangeCode()),
		"another voter":      e.allowChange(e.firstDraft(rollPass(2, 2, 3)), pass, code),
	} {
		_, err := e.Verify(d.seal(parts.Ciphertext, parts.Proof))
		wantError(t, name, err, ErrBadProof)
	}
}

func TestAChangeTakesThePassAndTheCode(t *testing.T) {
	e, pass, code := keyed(rollSpec()), rollPass(1, 2, 3), NewChangeCode()
	first := must(StubOf(made(e.MakeChangeable(pass, code, testAnswers))))
	_, _, err := e.MakeChange(pass, NewChangeCode(), first, testAnswers)
	wantError(t, "another code", err, ErrBadChange)
	_, _, err = e.MakeChange(Pass{Credential: pass.Credential}, code, first, testAnswers)
	wantError(t, "no secret of the pass", err, ErrBadChange)
	_, _, err = e.MakeChange(pass, code, must(StubOf(e.cast(pass, testAnswers))), testAnswers)
	wantError(t, "a ballot made without a code", err, ErrBadChange)
	_, _, err = e.MakeChangeable(pass, ChangeCode{}, testAnswers)
	wantError(t, "an empty code", err, ErrBadChange)
}

func TestEveryTurnCanBeChallenged(t *testing.T) {
	e, pass, code := keyed(rollSpec()), rollPass(1, 2, 3), NewChangeCode()
	data, opening, err := e.MakeChangeable(pass, code, testAnswers)
	for turn := range 3 {
		challenge := NewChallenge(must(data, err), opening)
		if err := e.CheckChallenge(challenge); err != nil || challenge.Digest() != Digest(data) {
			t.Errorf("turn %d: the challenge fails (%v), or has another digest than its ballot", turn, err)
		}
		wantError(t, "another vote", e.checkOpening(data, Opening{opening.Seed, []question.Answer{{1}, {0, 3}, {3, 1}}}), ErrWrongOpening)
		wantError(t, "another poll's", e.checkOpening(flipped(data, 0), opening), ErrIneligible)
		data, opening, err = e.MakeChange(pass, code, must(StubOf(data)), testAnswers)
	}
}

func TestChangeCodeText(t *testing.T) {
	code := NewChangeCode()
	text := code.Text()
	if must(ParseChangeCode(text)) != code || must(ParseChangeCode(strings.ToLower(text[:5]+text[6:]))) != code || NewChangeCode() == code {
		t.Errorf("%q does not stand for one random code", text)
	}
	for _, bad := range []string{"", text[1:], text + "A", text[:8] + "1" + text[9:]} {
		_, err := ParseChangeCode(bad)
		wantError(t, bad, err, ErrMalformed)
	}
	var output strings.Builder
	fmt.Fprintf(&output, "%v %+v ", code, &code)
	slog.New(slog.NewJSONHandler(&output, nil)).Info("voting", "code", code)
	if logged := output.String(); !strings.HasPrefix(logged, "a change code a change code ") || !strings.Contains(logged, `"code":{}`) {
		t.Errorf("the code is logged as %s", logged)
	}
}

// Two ballots from one seed would show the difference of their votes.
func TestEveryTurnHasAFreshSeed(t *testing.T) {
	e, pass, code, seen := keyed(rollSpec()), rollPass(1, 2, 3), NewChangeCode(), map[string]bool{}
	for range 2 {
		for turn, data := range e.turns(pass, code, testAnswers) {
			ciphertext := string(must(split(data)).Ciphertext)
			if seen[ciphertext] {
				t.Errorf("turn %d repeats a ciphertext", turn)
			}
			seen[ciphertext] = true
		}
	}
}

func TestANoticeFitsOnlyItsOwnChange(t *testing.T) {
	e, pass, code := keyed(rollSpec()), rollPass(1, 2, 3), NewChangeCode()
	first := must(StubOf(made(e.MakeChangeable(pass, code, testAnswers))))
	notice, finish, err := e.MakeNotice(pass, code, testAnswers, "salt")
	if err != nil || !must(e.CheckStub(notice.Bytes())).IsNotice() || first.IsNotice() {
		t.Fatalf("a notice cannot be told from a ballot's stub: %v", err)
	}
	again, _, _ := e.MakeNotice(pass, code, testAnswers, "salt")
	resalted, _, _ := e.MakeNotice(pass, code, testAnswers, "pepper")
	recoded, _, _ := e.MakeNotice(pass, NewChangeCode(), testAnswers, "salt")
	if again.Digest() != notice.Digest() || resalted.ciphertext == notice.ciphertext || recoded.ciphertext == notice.ciphertext {
		t.Error("it cannot be made again from its salt and code, or can be without them")
	}
	if back := must(e.CheckStub(notice.Withdrawal(pass).Bytes())); !back.IsWithdrawal() || notice.IsWithdrawal() || back.NoticeDigest() != notice.NoticeDigest() {
		t.Error("its withdrawal cannot be told from it, or does not name it")
	}
	if _, err := e.CheckStub(notice.Withdrawal(rollPass(2, 2, 3)).Bytes()); err == nil {
		t.Error("another pass can withdraw it")
	}
	own, other := must(e.Verify(made(finish(first)))).Stub, must(StubOf(made(e.MakeChange(pass, code, first, testAnswers))))
	if own.NoticeDigest() != notice.NoticeDigest() || other.NoticeDigest() == notice.NoticeDigest() {
		t.Error("its tickets would not date its own change, or would date one that was encrypted later")
	}
}
