package crowd

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/net/casting"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
)

const never = awaited.Never

type voter struct {
	*run
	who    awaited.Voter
	policy *casting.Policy
	came   time.Duration
	// sendings counts the uploads and the stubs that each gateway was sent.
	sendings [][2]int
	tried    int
	ticketMs int64
	// wake is when the policy next wants a step.
	wake time.Time
	// sleep is what is yet to be overslept, and asleepUntil when that ends.
	sleep, asleepUntil time.Duration
	isCounted          bool
}

// A request is one sending.
type request struct {
	casting.Request
	voter    *voter
	number   int
	came     time.Duration
	ticketMs int64
	// isFirst says that the gateway has had no other from this voter.
	isFirst bool
}

func (v *voter) sent(name casting.Request) *int {
	if name.Stub {
		return &v.sendings[name.Gateway][1]
	}
	return &v.sendings[name.Gateway][0]
}

func (v *voter) isDone() bool { return v.isCounted || v.outcomes[v.who.Poll].Sealed > 0 }

func (q *request) isHungUp() bool { return q.voter.isDone() || *q.voter.sent(q.Request) != q.number }

// answer tells the voter something, unless they have hung up.
func (q *request) answer(tell func(p *casting.Policy, now time.Time)) {
	v := q.voter
	v.after(step, func() {
		if !q.isHungUp() {
			tell(v.policy, v.clock())
			v.step()
		}
	})
}

func (v *voter) paused(pause time.Duration) {
	if v.sleep > 0 {
		v.sleep, v.asleepUntil = 0, v.now+pause+v.sleep
		v.after(v.asleepUntil-v.now, v.step)
	}
}

func (v *voter) step() {
	if v.isDone() || v.now < v.asleepUntil {
		return
	}
	next, o := v.policy.Step(v.clock()), &v.outcomes[v.who.Poll]
	for _, name := range next.Sends {
		q := &request{Request: name, voter: v, came: v.now, ticketMs: v.ticketMs, isFirst: v.sendings[name.Gateway] == [2]int{}}
		*v.sent(name)++
		if q.number = *v.sent(name); q.isFirst {
			v.tried++
			o.Tried, o.MostTried = o.Tried+1, max(o.MostTried, v.tried)
		}
		if name.Stub {
			o.Stubs++
		} else {
			o.Uploads++
		}
		v.gateways[name.Gateway].receive(q)
	}
	if !next.Done && !next.Wake.Equal(v.wake) {
		v.wake = next.Wake
		v.after(next.Wake.Sub(v.clock()), func() {
			if next.Wake.Equal(v.wake) {
				v.step()
			}
		})
	}
}
