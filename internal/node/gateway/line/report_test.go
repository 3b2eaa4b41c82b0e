package line

import (
	"slices"
	"testing"
	"time"
)

func TestALaneThatCannotReleaseNamesItsMembers(t *testing.T) {
	for name, test := range map[string]struct {
		happen func(*bench)
		want   bool
	}{
		"one has no stream, and one never answers": {func(b *bench) { b.Signed(b.now, b.last(), 3, nil) }, true},
		"a threshold has signed": {func(b *bench) {
			b.Signed(b.now, b.last(), 2, nil)
			b.Signed(b.now, b.last(), 3, nil)
		}, false},
		"another gateway's ballot was counted": {func(b *bench) { b.LookedUp(b.now, 1, b.logged([]uint32{9}), nil) }, false},
	} {
		b := newBench(t, roomy)
		b.Member(b.now, 1, 1, false)
		b.cast(1)
		b.drain()
		b.prepared(b.last())
		test.happen(b)
		b.until(65*time.Second - 1)
		early := b.drain()
		b.until(69 * time.Second)
		got := b.drain()
		if slices.Contains(early, "report [1 2]") || slices.Equal(got, []string{"report [1 2]"}) != test.want || (!test.want && got != nil) {
			t.Errorf("%s: %q, and then %q", name, early, got)
		}
	}
}

// Two such reports would count a miss against each member.
func TestARestartedGatewayNamesNobodyWhoHasHadNoTimeToDialIt(t *testing.T) {
	b := &bench{T: t, Lines: New(roomy), now: epoch.Add(65 * time.Second)}
	poll := Poll{ID: 1, Members: 3, Threshold: 2, Closes: epoch.Add(time.Minute), SealsBy: epoch.Add(70 * time.Second), MaxWeight: 1000, Restarted: true}
	b.Open(b.now, poll, []time.Time{epoch.Add(59 * time.Second)})
	b.Admit(b.now, 1, true, &Ballot{Serial: 1, Weight: 1, Digest: digest(1, 0)})
	b.until(65*time.Second + redial - 1)
	if got := b.drain(); slices.Contains(got, "report [1 2 3]") {
		t.Fatalf("just after its start: %q", got)
	}
	b.Member(b.now, 1, 3, true)
	b.until(69 * time.Second)
	if got := b.drain(); !slices.Contains(got, "report [1 2]") {
		t.Errorf("once they have had their time: %q", got)
	}
}

func TestAGatewayThatWasOutOfReachReportsNobody(t *testing.T) {
	var contact Contact
	for at := time.Duration(0); at < 20*time.Second; at += time.Second / 2 {
		cut := at > 5*time.Second && at < 10*time.Second
		if !cut {
			contact.Answered(epoch.Add(at))
		}
		want := (at >= redial && at < 6500*time.Millisecond) || at >= 10*time.Second+redial
		if got := contact.Steady(epoch.Add(at)); got != want {
			t.Errorf("at %v its contact is steady: %v", at, got)
		}
	}

	b := newBench(t, roomy)
	b.Member(b.now, 1, 1, false)
	b.Member(b.now, 1, 2, false)
	b.cast(1)
	b.Adrift(true)
	b.until(67 * time.Second)
	early := b.drain()
	b.Adrift(false)
	b.until(68 * time.Second)
	if late := b.drain(); slices.Contains(early, "report [1 2]") || !slices.Contains(late, "report [1 2]") {
		t.Errorf("%q while it was adrift, and then %q", early, late)
	}
}
