package casting

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A crowd is voters, each with a real policy, at gateways that work through their requests in order. Times are milliseconds.
type crowd struct {
	now    int
	agenda map[int][]func()
	// freeAt is when each gateway will have done all that it has been sent.
	freeAt []int
	// yields is set if a gateway that is 0.4 s behind gives no room, as the product's do, but a pause as long as its lag.
	yields bool
}

// A stub costs a gateway a third of an upload, as in the run that collapsed, even if its voter has hung up.
const uploadCost, stubCost = 60, 20

func (c *crowd) at(ms int, do func()) { c.agenda[ms] = append(c.agenda[ms], do) }

func (c *crowd) vote(config Config) {
	p, sendings, steps, counted := New(config), map[Request]int{}, 0, false
	var step func()
	send := func(name Request) {
		sendings[name]++
		cost, sending := uploadCost, sendings[name]
		if name.Stub {
			cost = stubCost
		}
		c.freeAt[name.Gateway] = max(c.freeAt[name.Gateway], c.now) + cost
		c.at(c.freeAt[name.Gateway], func() {
			if counted || sending != sendings[name] {
				return
			}
			p.Held(name, at(c.now))
			if lag := c.freeAt[name.Gateway] - c.now; name.Stub && c.yields && lag >= 400 {
				p.Paused(name.Gateway, time.Duration(lag)*time.Millisecond, at(c.now))
			} else if name.Stub {
				p.Room(name.Gateway, at(c.now))
			} else {
				c.at(c.now+300, func() { counted = true })
			}
			step()
		})
	}
	step = func() {
		steps++
		next, this := p.Step(at(c.now)), steps
		for _, name := range next.Sends {
			send(name)
		}
		c.at(int(next.Wake.UnixMilli()), func() {
			if !counted && this == steps {
				step()
			}
		})
	}
	step()
}

// lagAfterAStall returns how far 32 gateways are behind, five minutes after all stood still for a while.
func lagAfterAStall(percentBusy, pollSize int, stall time.Duration, yields bool) time.Duration {
	const gateways = 32
	c, random := &crowd{agenda: map[int][]func(){}, freeAt: make([]int, gateways), yields: yields}, rand.New(rand.NewPCG(1, 2))
	for i := range c.freeAt {
		c.freeAt[i] = int(stall.Milliseconds())
	}
	for ; c.now < 300_000; c.now++ {
		if random.IntN(100*uploadCost) < percentBusy*gateways {
			c.vote(Config{Order: random.Perm(gateways), Closes: at(far), Voters: pollSize})
		}
		for _, do := range c.agenda[c.now] {
			do()
		}
		delete(c.agenda, c.now)
	}
	return time.Duration(max(0, c.freeAt[0]-c.now)) * time.Millisecond
}

func TestGatewaysWorkOffAStall(t *testing.T) {
	t.Parallel()
	for _, pollSize := range []int{50_000, 100} {
		if lag := lagAfterAStall(70, pollSize, 11*time.Second, true); lag > time.Second {
			t.Errorf("with polls of %d, five minutes later they are %v behind", pollSize, lag)
		}
	}
}

func TestVotersWhoCastAloneLetBusyGatewaysCatchUp(t *testing.T) {
	t.Parallel()
	if lag := lagAfterAStall(50, 50_000, 11*time.Second, false); lag > time.Second {
		t.Errorf("gateways that were half busy are %v behind, five minutes after a stall of 11 s", lag)
	}
}
