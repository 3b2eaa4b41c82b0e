package load

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestNoOneReplicaShortensOrMakesUpASpell(t *testing.T) {
	now := time.Unix(100, 0)
	var heard Spells
	heard.Put(0, &rulespb.Spell{SinceMs: 80_000, UntilMs: 100_000})
	heard.Put(1, &rulespb.Spell{SinceMs: 0, UntilMs: 90_000}) // which is over
	if got := heard.Longest(2, now); got != nil {
		t.Errorf("one replica's word gives %v", got)
	}
	heard.Put(1, &rulespb.Spell{SinceMs: 99_000, UntilMs: 100_000})
	heard.Put(2, &rulespb.Spell{SinceMs: 81_000, UntilMs: 99_000})
	if got := heard.Longest(2, now); len(got) != 2 || got[0].SinceMs != 80_000 || got[1].SinceMs != 81_000 {
		t.Errorf("the longest two are not %v", got)
	}
}

func TestASpellIsOnlyTimeInWhichEveryProbeWasLate(t *testing.T) {
	at := func(seconds float64) time.Time { return time.UnixMilli(int64(1000 * seconds)) }
	var s stall
	want := func(now float64, spell *rulespb.Spell) {
		t.Helper()
		wantEqual(t, fmt.Sprint("the spell at ", now), s.spell(at(now)), spell)
	}
	s.setOut(at(10))
	want(14, nil)
	want(15, &rulespb.Spell{SinceMs: 10_000, UntilMs: 15_000})
	s.cameBack(at(16))
	s.setOut(at(16))
	want(17, &rulespb.Spell{SinceMs: 10_000, UntilMs: 16_000}) // this one may yet be in time
	want(18, &rulespb.Spell{SinceMs: 10_000, UntilMs: 18_000})
	s.cameBack(at(18))
	s.setOut(at(18))
	s.cameBack(at(19))
	want(30, nil)
}

func TestTwoSpellsJoinOnlyIfTheyTouch(t *testing.T) {
	spell := func(since, until int64) *rulespb.Spell { return &rulespb.Spell{SinceMs: since, UntilMs: until} }
	for _, test := range [][3]*rulespb.Spell{
		{nil, nil, nil},
		{spell(1, 7), nil, spell(1, 7)},
		{spell(1, 7), spell(6, 12), spell(1, 12)},
		{spell(1, 7), spell(8, 14), spell(8, 14)},
	} {
		wantEqual(t, "one way", joined(test[0], test[1]), test[2])
		wantEqual(t, "the other way", joined(test[1], test[0]), test[2])
	}
}

func wantEqual(t *testing.T, what string, got, want *rulespb.Spell) {
	t.Helper()
	if !proto.Equal(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
