package awaited

import (
	"math"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/gateway/queue"
)

// playOutage runs a core and its queue through nine seconds without boxes, which end as a fifth of the polls close.
// Voters come at 250 a second, and the boxes take 350. It returns how long after the close those polls' last voter is counted.
func playOutage(grace time.Duration) (last time.Duration) {
	const (
		step, polls, closing, come, served = 20 * time.Millisecond, 100, 20, 5, 7
		// These are in steps.
		outFrom, closes, end, upload, store = 200, 650, 2500, 20, 50
	)
	at := func(steps int) time.Time { return time.UnixMilli(closeMs).Add(time.Duration(steps-closes) * step) }
	core := New(Config{Voters: 1 << 17, Standstill: time.Second, HasRoom: func(uint64) bool { return false }, Ask: func(Voter) {}})
	q := queue.New[Voter](queue.Config{Ballots: 1 << 14, Bytes: 1, Backlog: time.Second, Burst: 128, Closed: core.Closed, Behind: func() bool { return false }, Swamped: func() bool { return false }})
	for id := range int64(polls) {
		core.SetTerms(uint64(id), Terms{ClosesMs: closeMs + id/closing*time.Hour.Milliseconds(), Whole: true})
	}
	stubs, uploads, rows := map[int][]Voter{}, map[int][]Voter{}, map[int][]Voter{}
	for now := range end {
		core.Advance(at(now).UnixMilli())
		q.Advance(at(now))
		for i := now * come; i < (now+1)*come; i++ {
			if who := (Voter{Poll: uint64(i * 37 % polls), Serial: uint32(i)}); !core.Closed(who.Poll) {
				stubs[now] = append(stubs[now], who)
			}
		}
		for _, who := range stubs[now] {
			core.Enter(who, Sighting{HereMs: at(now).UnixMilli(), FirstMs: Never})
			if line := (queue.Poll{ID: who.Poll}); q.HasRoom(line) {
				if core.Return(who) {
					q.Invite(line)
				}
				uploads[now+upload] = append(uploads[now+upload], who)
			} else {
				left := time.UnixMilli(core.polls[who.Poll].ClosesMs).Add(grace).Sub(at(now))
				back := now + 1 + int(core.Pause(who, Timely, left, 1)/step)
				stubs[back] = append(stubs[back], who)
			}
			core.Leave(who)
		}
		for _, who := range uploads[now] {
			q.Push(queue.Poll{ID: who.Poll}, who, 0)
			core.SetHand(who, Proved)
		}
		if now < outFrom || now >= closes {
			rows[now+store] = q.Take(0, served, math.MaxInt)
		}
		for _, who := range rows[now] {
			q.Free(0, 0)
			if core.Taken(who.Poll, who.Serial, 0, false); who.Poll < closing {
				last = at(now).Sub(at(closes))
			}
		}
	}
	return last
}

// The closed polls have 450 voters left, for whom half of the boxes' time is under three seconds.
func TestACrowdInOpenPollsDoesNotShutOutTheClosedOnes(t *testing.T) {
	for _, grace := range []time.Duration{7500 * time.Millisecond, 10 * time.Second, 15 * time.Second} {
		last := playOutage(grace)
		if t.Logf("the last was counted after %v, of %v", last, grace); last > grace-time.Second {
			t.Error("that leaves no second to spare")
		}
	}
}
