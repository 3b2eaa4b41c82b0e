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
