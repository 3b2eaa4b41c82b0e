package hedge

import (
	"slices"
	"testing"
	"time"
)

func at(ms int64) time.Time { return time.UnixMilli(ms) }

func newRace(want int, peers ...int) *Race {
	r := &Race{Want: want, Patience: 100 * time.Millisecond, LeastPause: 10 * time.Millisecond, LongestPause: time.Second}
	r.Enter(peers...)
	return r
}

func wantAsked(t *testing.T, r *Race, ms int64, want ...int) {
	t.Helper()
	var got []int
	for peer, ok := r.Next(at(ms)); ok; peer, ok = r.Next(at(ms)) {
		got = append(got, peer)
	}
	if !slices.Equal(got, want) {
		t.Errorf("at %d ms it asked %v, want %v", ms, got, want)
	}
}

func TestARaceAsksNoMoreThanItNeeds(t *testing.T) {
	r := newRace(2, 5, 4, 3, 2, 1)
	wantAsked(t, r, 0, 5, 4)
	r.Answered(5)
	wantAsked(t, r, 99)
	if wake := r.Wake(at(99)); !wake.Equal(at(100)) {
		t.Errorf("it wakes at %v", wake)
	}
	wantAsked(t, r, 100, 3)
	r.Late(3)
	wantAsked(t, r, 101, 2)
	r.Answered(4) // late, but still of use
	wantAsked(t, r, 1000)
	r.Drop(5)
	wantAsked(t, r, 1000, 1)
}

func TestARacePausesOnlyBeforeAskingAgain(t *testing.T) {
	r := newRace(1, 1, 2)
	wantAsked(t, r, 0, 1)
	r.Failed(1, at(0))
	wantAsked(t, r, 0, 2)
	r.Failed(2, at(40))
	wantAsked(t, r, 59)
	wantAsked(t, r, 60, 1)
	r.Failed(1, at(60_000))
	if wake := r.Wake(at(60_000)); !wake.Equal(at(61_000)) {
		t.Errorf("after a minute's outage it wakes at %v", wake)
	}
	r.Revive(1)
	wantAsked(t, r, 60_001, 1)
}
