package casting

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// reached returns when each of some gateways, which all behave alike, was first sent anything.
func reached(v vector, all conduct, gateways int) (times []int) {
	v.play(slices.Repeat([]conduct{all}, gateways))
	for _, turn := range v.Turns {
		for slices.Contains(turn.Stubs, len(times)) || slices.Contains(turn.Uploads, len(times)) {
			times = append(times, turn.At)
		}
	}
	return times
}

// So the timer takes none of the last 30 s, in which a voter must get past any gateways that fail them.
func TestOneWhoCameEarlyReachesEachGatewayNoLaterThanOneWhoCameAsTheCloseCameNear(t *testing.T) {
	for name, fault := range map[string]conduct{"hung": hung, "feigning": feigns, "swallowing": swallows, "out of touch": cutOff, "teasing": teases} {
		for _, voters := range []int{100, 5000} {
			newcomer := reached(vector{Closes: 30_000, Voters: voters}, fault, 12)
			newcomer = slices.DeleteFunc(newcomer, func(ms int) bool { return ms >= 30_000 })
			for early := 5000; early < 200_000; early += early/2 + 137 {
				got := reached(vector{Closes: early + 30_000, Voters: voters, Draw: early % Draws}, fault, 12)
				for i, ms := range newcomer {
					if i >= len(got) || got[i] > early+ms || got[i] >= early+30_000 {
						t.Errorf("%s, %d voters, %d ms early: reached at %v, and a newcomer at %v", name, voters, early, got, newcomer)
						break
					}
				}
			}
		}
	}
}

// These are the places in a voter's order that version 3.1 had reached by the close, so many seconds after it began.
func TestAnHonestGatewayIsFoundBehindAsManyFaultyOnesAsInVersion31(t *testing.T) {
	left := []int{10, 30, 35, 45, 60, 120, 290}
	for name, test := range map[string]struct {
		fault  conduct
		places []int
	}{
		"hung":         {hung, []int{6, 10, 10, 11, 12, 13, 18}},
		"feigning":     {feigns, []int{4, 4, 5, 5, 5, 7, 10}},
		"swallowing":   {swallows, []int{3, 4, 5, 5, 6, 10, 20}},
		"out of touch": {cutOff, []int{7, 10, 10, 12, 13, 18, 26}},
		"teasing":      {teases, []int{6, 10, 10, 12, 13, 18, 26}},
	} {
		for i, place := range test.places {
			for _, voters := range []int{100, 5000} {
				v := vector{Closes: left[i] * 1000, Voters: voters}
				// The honest one gives a ticket only before the close, and with room awaits the voter for V after it.
				v.play(append(slices.Repeat([]conduct{test.fault}, place-1), closedAt(v.Closes, horizon)))
				ticketed := slices.ContainsFunc(v.Turns, func(t turn) bool { return t.At < v.Closes && slices.Contains(t.Stubs, place-1) })
				if e := v.ending(); !ticketed || e.how != "receipt" || e.at >= v.Closes+30_000 {
					t.Errorf("behind %d %s, with %d voters and %d s left: reached in time %v, and %+v", place-1, name, voters, left[i], ticketed, e)
				}
			}
		}
	}
}

// wantFound plays a voter whose last gateway is honest. It gives a ticket only before the close, and with room awaits them for V after it.
func wantFound(t *testing.T, v vector, faulty []conduct) {
	t.Helper()
	closes := max(v.Closes, v.Due) - v.Ahead
	v.play(append(slices.Clone(faulty), closedAt(closes, horizon)))
	ticketed := slices.ContainsFunc(v.Turns, func(t turn) bool { return t.At < closes && slices.Contains(t.Stubs, len(faulty)) })
	if e := v.ending(); !ticketed || e.how != "receipt" || e.at >= closes+30_000 {
		t.Errorf("behind %d, with %d voters and %d ms left: reached in time %v, and %+v", len(faulty), v.Voters, closes, ticketed, e)
	}
}

func TestALateVoterReachesAnHonestGatewayBehindManyThatKeepThemWaiting(t *testing.T) {
	for _, test := range []struct{ left, faulty int }{{3500, 4}, {8000, 11}, {20_000, 4}, {20_000, 11}, {29_000, 11}} {
		swallowing, mixed := slices.Repeat([]conduct{swallows}, test.faulty), slices.Repeat([]conduct{feigns, swallows, hung, teases}, 3)[:test.faulty]
		// The second could have been closed early, and was not.
		for _, v := range []vector{{Closes: test.left}, {Closes: -far, Due: test.left}} {
			wantFound(t, v, swallowing)
			wantFound(t, v, mixed)
			wantFound(t, v, slices.Repeat([]conduct{feigns}, test.faulty))
			v.Voters = 5000
			wantFound(t, v, swallowing)
		}
	}
}

// To the voter they are a real crowd's gateways, which could not bear it if each voter tried them all.
func TestBugALateVoterOfALargePollDoesNotGetPastFourThatFeignACrowd(t *testing.T) {
	if bugtest.Open(t, `behind 4, .*reached in time false`) {
		return
	}
	wantFound(t, vector{Closes: 20_000, Voters: 5000}, slices.Repeat([]conduct{feigns}, 4))
}

func TestAVoterWhoseClockIsSlowHurriesByTheGateways(t *testing.T) {
	for _, fault := range []conduct{hung, swallows} {
		wantFound(t, vector{Closes: far, Ahead: far - 10_000}, slices.Repeat([]conduct{fault}, 5))
	}
}

func TestAGatewayThatLiesAboutTheTimeKeepsAVoterFromNoOther(t *testing.T) {
	for _, ahead := range []int{far, math.MaxInt64 / int(time.Millisecond)} {
		if got := reached(vector{Closes: 20_000, Ahead: ahead}, swallows, 8); len(got) != 8 || got[7] >= 20_000 {
			t.Errorf("with a date %d ms ahead, gateways are reached at %v", ahead, got)
		}
	}
}

func TestAVoterWhoseGatewaysAnswerTriesTwoMoreAndThenOneEveryTwoMinutes(t *testing.T) {
	for name, all := range map[string]conduct{"pauses": pausesUntil(horizon, 7000), "signs of life": swallows} {
		if got := reached(vector{Closes: far, Voters: 5000}, all, 8); len(got) != 5 || got[2]-got[1] != 50_000 || got[3]-got[2] != 50_000 || got[4]-got[3] != 120_000 {
			t.Errorf("with %s, gateways are reached at %v", name, got)
		}
	}
}

func TestAnOutageOfTheLedgerAddsGatewaysOnlyByTheTimer(t *testing.T) {
	if got := reached(vector{Closes: far, Voters: 5000}, cutOff, 4); !slices.Equal(got, []int{0, 10, 30_010, 60_010}) {
		t.Errorf("gateways are reached at %v", got)
	}
}

func TestOnlyTheFirstGatewayIsLeftForWantOfAConnection(t *testing.T) {
	if got := reached(vector{Closes: far}, switchedOff, 3); !slices.Equal(got, []int{0, 250, 30_250}) {
		t.Errorf("gateways are reached at %v", got)
	}
}

func TestThoseWhoStillWaitDoNotAllHurryAtOnce(t *testing.T) {
	inSecond := map[int]int{}
	for draw := 1; draw < Draws; draw++ {
		inSecond[reached(vector{Closes: 90_000, Voters: 5000, Draw: draw}, feigns, 4)[3]/1000]++
	}
	for second, voters := range inSecond {
		if second >= 60 || voters > Draws/3 {
			t.Errorf("%d of %d voters try a fourth gateway in second %d of 90", voters, Draws-1, second)
		}
	}
}
