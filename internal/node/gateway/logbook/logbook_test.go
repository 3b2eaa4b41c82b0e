package logbook

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const closesMs = 100_000

var peer = Door{Gateway: "peer", URL: "https://peer"}

// A watch is a book whose run never stands still unless it is told to.
type watch struct{ *Book }

func newWatch() watch {
	closesIn := func(fromMs, untilMs int64) bool { return fromMs <= closesMs && closesMs <= untilMs }
	return watch{New(Config{Key: []byte("own"), Standstill: time.Second / 2, ClosesIn: closesIn})}
}

func (w watch) at(ms int64) watch {
	for w.nowMs < ms {
		w.Advance(min(ms, w.nowMs+100))
	}
	return w
}

func (w watch) wantBreaks(t *testing.T, want string) {
	t.Helper()
	got := ""
	for _, b := range w.Service().Breaks {
		got += fmt.Sprintf("%s %d-%d;", b.Gateway, b.FromMs, b.UntilMs)
	}
	if got != want {
		t.Errorf("got the breaks %q; want %q", got, want)
	}
}

func TestABreakIsKeptForAsLongAsItCanBearOnASeal(t *testing.T) {
	w := newWatch()
	w.Failed(w.at(50_000).Knock(peer))
	w.at(52_000).wantBreaks(t, "peer 50000-52000;")
	w.Answered(w.at(54_000).Knock(peer), 0, 0)
	w.at(98_000).Advance(98_600)
	w.at(500_000).Forget(closesMs)
	w.wantBreaks(t, "peer 50000-54000;own 98000-98600;")
	if named := w.Unreachable(0); len(named) != 1 || string(named[0]) != "peer" {
		t.Errorf("an old beat names %q", named)
	}
	w.Forget(closesMs + 2000)
	w.wantBreaks(t, "peer 50000-54000;")
	w.Forget(closesMs + 15_000)
	w.wantBreaks(t, "")
}

func TestASlowKnockIsABreakOnlyIfItWasDatedLateAtAClose(t *testing.T) {
	for _, c := range []struct {
		sentMs, cameMs int64
		want           string
	}{{90_000, 91_000, ""}, {99_500, 99_510, ""}, {99_500, 100_500, "peer 99500-100500;"}} {
		w := newWatch()
		k := w.at(c.sentMs).Knock(peer)
		if until := w.at(c.sentMs + 1500).UntilMs(); until != c.sentMs {
			t.Errorf("with a knock of %d under way, the evidence is whole until %d", c.sentMs, until)
		}
		w.Answered(k, c.cameMs, 0)
		w.wantBreaks(t, c.want)
	}
}

func TestAFullBookJoinsBreaksAndDropsNone(t *testing.T) {
	w := newWatch()
	for ms := int64(1000); ms <= 400_000; ms += 1000 {
		w.Failed(w.at(ms).Knock(peer))
		w.Answered(w.at(ms+100).Knock(peer), 0, 0)
	}
	if breaks := w.Service().Breaks; len(breaks) != intake.MaxBreaks || breaks[0].FromMs != 1000 || breaks[1].FromMs-breaks[0].UntilMs != 900 {
		t.Errorf("there are %d, beginning with %v", len(breaks), breaks[:2])
	}
}

func TestOnlyALookUpThatWantedTheLedgerIsMissed(t *testing.T) {
	w := newWatch()
	w.LookedUp(w.at(1000).LookUp(1), false)
	held := w.LookUp(2)
	w.at(3000).LostTouch()
	w.at(4000).LookedUp(held, false)
	if misses := w.Service().Misses; len(misses) != 1 || misses[0].Number != 2 || misses[0].FromMs != 1000 || misses[0].UntilMs != 3000 {
		t.Errorf("got %v", misses)
	}
}

func TestAURLThatOnceAnsweredIsRemembered(t *testing.T) {
	w, own := newWatch(), Door{Gateway: "own", URL: "https://own"}
	if w.Failed(w.at(1000).Knock(own)); w.MayBeOutOfReach() || !w.Unproved([]Door{own}) {
		t.Error("a URL that has never answered is taken to have worked")
	}
	w.Answered(w.Knock(own), 0, 0)
	w.KeepDoors(nil)
	if w.Failed(w.at(50_000).Knock(own)); !w.MayBeOutOfReach() {
		t.Error("its failure is taken for the router's")
	}
}

func TestAShortGapIsThisGatewaysOwnOnlyIfItsLinkLostTimeToo(t *testing.T) {
	link := Door{Gateway: "own"}
	for linkMs, want := range map[int64]string{210: "peer 99000-99400;", 600: "own 99000-99400;"} {
		w := newWatch()
		k := w.at(90_000).Knock(link)
		w.at(90_200).Answered(k, 0, 0)
		far, near := w.at(99_000).Knock(link), w.Knock(peer)
		if linkMs < 400 {
			w.at(99_000+linkMs).Answered(far, 0, 0)
		}
		w.at(99_400).Answered(near, 99_400, 0)
		w.wantBreaks(t, want)
		w.at(99_600).Answered(far, 0, 0)
		w.wantBreaks(t, want)
	}
}

func TestDelaysOfASecondAreBreaksAndDoNotAddUpToALongOne(t *testing.T) {
	w := newWatch()
	delay := func(fromMs, untilMs int64, wait time.Duration) {
		for ms := fromMs; ms <= untilMs; ms += 100 {
			w.at(ms).Delayed(wait)
		}
	}
	delay(10_000, 20_000, 999*time.Millisecond)
	w.wantBreaks(t, "")
	delay(50_000, 53_000, time.Second)
	w.wantBreaks(t, "own 49000-51900;own 51000-53000;")
	delay(60_000, 70_000, intake.W)
	delay(97_000, 97_000, time.Second)
	w.Forget(closesMs)
	w.wantBreaks(t, "own 57000-70000;own 96000-97000;")
}
