package rules_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// describeBeatSeal says how long after its close a job was sealed, and with what warnings.
func describeBeatSeal(job *api.Job) string {
	if job.Sealed == nil {
		return "unsealed"
	}
	words := []string{fmt.Sprint(time.Duration(job.Sealed.TimeMs-job.ClosesMs()) * time.Millisecond)}
	note := func(applies bool, word ...any) {
		if applies {
			words = append(words, fmt.Sprint(word...))
		}
	}
	note(job.Sealed.CutShort, "cut short")
	for _, trouble := range job.Sealed.Troubles {
		name := nameOf(trouble.Gateway)
		note(trouble.Absent, name, " absent")
		note(trouble.Unreachable, name, " unreachable")
		note(trouble.GivenUp > 0, name, " gave up ", trouble.GivenUp)
		note(trouble.Awaited > 0, name, " awaited ", trouble.Awaited)
	}
	return strings.Join(words, ", ")
}

func TestWhenAPollIsSealed(t *testing.T) {
	const id, second = 1, time.Second
	awaiting := func(w *world, until time.Duration) {
		for w.now.UnixMilli() < w.disk.job(id).ClosesMs()+until.Milliseconds() {
			w.pass(second, "b")
			w.must(w.beat("a", 1, &api.Beat_Poll{Job: id, Awaited: 2}))
		}
	}
	// Each story begins 10 s before the close, and ends with both gateways beating.
	for name, story := range map[string]struct {
		play func(w *world)
		want string
	}{
		"quiet":                {func(*world) {}, "0s"},
		"voters are awaited":   {func(w *world) { awaiting(w, 7*second) }, "8s"},
		"awaited for ever":     {func(w *world) { awaiting(w, time.Minute) }, "50s, cut short, a awaited 2"},
		"death at the close":   {func(w *world) { w.passTo(id, -second, "a", "b"); w.pass(9*second, "b") }, "2s, a absent"},
		"death with voters":    {func(w *world) { awaiting(w, second); w.pass(9*second, "b") }, "4s, a absent, a awaited 2"},
		"an earlier death":     {func(w *world) { w.passTo(id, 0, "b") }, "0s, a absent"},
		"a pause that is over": {func(w *world) { w.pass(4*second, "b") }, "0s, a absent"},
		"a short pause":        {func(w *world) { w.pass(second, "b") }, "0s"},
		"all dead":             {func(w *world) { w.passTo(id, 9*second) }, "13s, a absent, b absent"},
		"all dead for long":    {func(w *world) { w.passTo(id, 20*second) }, "15s, a absent, b absent"},
		"all just back":        {func(w *world) { w.passTo(id, -second) }, "3s, a absent, b absent"},
		"a restart at the close": {func(w *world) {
			w.passTo(id, -second, "a", "b")
			for range 4 {
				w.pass(second, "b")
				w.must(w.beat("a", 2))
			}
		}, "2s, a absent"},
		"five runs at once": {func(w *world) {
			for run := range uint64(4) {
				w.must(w.beat("a", 2+run))
			}
		}, "0s, a absent"},
		"an outage over the close": {func(w *world) {
			w.now = w.now.Add(30 * second)
			w.apply(nil, 30*second)
			awaiting(w, 25*second)
		}, "26s"},
		"all dead, and back with the ledger": {func(w *world) {
			w.passTo(id, -second)
			w.now = w.now.Add(21 * second)
			w.apply(nil, 21*second)
			awaiting(w, 25*second)
		}, "26s, a absent, b absent"},
		"all dead, and not back with it": {func(w *world) {
			w.passTo(id, -second)
			w.now = w.now.Add(21 * second)
			w.apply(nil, 21*second)
			w.pass(10 * second)
		}, "23s, a absent, b absent"},
		"voters are given up": {func(w *world) {
			awaiting(w, 2*second)
			w.pass(second, "b")
			w.must(w.beat("a", 1, &api.Beat_Poll{Job: id, GivenUp: 2}))
		}, "3s, a gave up 2"},
		"the keepers remove a gateway that has voters": {func(w *world) {
			awaiting(w, second)
			settings := w.state.Settings()
			settings.Gateways = settings.Gateways[1:]
			w.must(w.amend(1, settings))
			w.pass(second, "b")
			settings.Gateways = w.genesis.Gateways
			w.must(w.amend(2, settings))
		}, "2s, a absent"},
		"a dead proxy": {func(w *world) {
			w.pass(second, "a")
			command := w.beat("b", 1)
			command.GetBeats().Beats[0].Unreachable = [][]byte{keyOf("a")}
			w.must(command)
		}, "0s, a unreachable"},
		"an older beat is replayed": {func(w *world) {
			awaiting(w, 0)
			w.now = w.now.Add(time.Millisecond)
			older := w.beat("a", 1)
			w.now = w.now.Add(-time.Millisecond)
			awaiting(w, 2*second)
			w.expectRefusal(older, "Expired")
		}, "3s"},
	} {
		t.Run(name, func(t *testing.T) {
			w := boxedWorld(t, boxedGenesis())
			w.passTo(w.keyed(w.specV3()), -10*second, "a", "b")
			story.play(w)
			w.pass(15*second, "a", "b")
			if got := describeBeatSeal(w.disk.job(id)); got != story.want {
				t.Errorf("got %q, want %q", got, story.want)
			}
		})
	}
}

func TestGatewaysThatWereNeverHeardAreAwaitedAfterAnOutage(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	id := w.keyed(w.specV3())
	w.passTo(id, -time.Second)
	w.now = w.now.Add(6 * time.Second)
	w.apply(nil, 6*time.Second)
	w.pass(5*time.Second, "a", "b")
	if got := describeBeatSeal(w.disk.job(id)); got != "9s, a absent, b absent" { // W after their first beats
		t.Error(got)
	}
}

func TestARestartLongBeforeTheCloseRaisesNoWarning(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	spec := w.specV3()
	spec.ClosesMs += 10_000
	id := w.keyed(spec)
	w.must(w.beat("a", 2))
	w.pass(5*time.Second, "b")
	w.passTo(id, 0, "a", "b")
	if got := describeBeatSeal(w.disk.job(id)); got != "0s" {
		t.Error(got)
	}
}

func TestAPollsOwnGatewayCountsForItAlone(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	spec, plain := withGateways(w.specV3(), 1), w.specV3()
	spec.ClosesMs, plain.ClosesMs = spec.ClosesMs+40_000, plain.ClosesMs+40_000
	own, other := w.keyed(spec), w.keyed(plain)
	w.expectRefusal(w.beat("gw1", 1), "TooEarly")
	w.expectRefusal(w.beat("stranger", 1), "NotAllowed")
	w.passTo(own, -intake.Lead-2*time.Second, "a", "b")
	w.passTo(own, -time.Second, "a", "b", "gw1")
	w.pass(time.Second, "a")
	command := w.beat("gw1", 1, &api.Beat_Poll{Job: own, Awaited: 1}, &api.Beat_Poll{Job: other, Awaited: 1, GivenUp: 1})
	command.GetBeats().Beats[0].Unreachable = [][]byte{keyOf("a")}
	w.must(command)
	w.must(w.beat("b", 1))
	w.pass(time.Second, "gw1")
	if got := describeBeatSeal(w.disk.job(own)) + "; " + describeBeatSeal(w.disk.job(other)); got != "1s, a unreachable; 0s" {
		t.Error(got)
	}
	w.pass(intake.W + intake.V)
	if kept := w.disk.saved().Runs; len(kept) > 0 {
		t.Errorf("dead runs are still kept: %v", kept)
	}
}

func TestAGatewayThatJoinsAndLeavesDuringAPollIsNamed(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	with, without := w.state.Settings(), w.state.Settings()
	without.Gateways = with.Gateways[1:]
	w.must(w.amend(1, without))
	id := w.keyed(w.specV3())
	w.must(w.amend(2, with))
	w.passTo(id, -time.Second, "a", "b")
	w.must(w.amend(3, without))
	w.pass(time.Second, "b")
	if got := describeBeatSeal(w.disk.job(id)); got != "0s, a absent" {
		t.Error(got)
	}
}
