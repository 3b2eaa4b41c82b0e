package casting

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// A crowd is voters, each with a real policy, at gateways that work through their requests in order. Times are milliseconds.
type crowd struct {
	now    int
	agenda map[int][]func()
	// freeAt is when each gateway will have done all that it has been sent.
	freeAt []int
	lags   Lags
}

// A stub costs a gateway a third of an upload, as in the run that collapsed, even if its voter has hung up.
const uploadCost, stubCost = 60, 20

func (c *crowd) at(ms int, do func()) { c.agenda[ms] = append(c.agenda[ms], do) }

func (c *crowd) vote(config Config) {
	p, sendings, steps, counted := New(config), map[Request]int{}, 0, false
	var step func()
	send := func(name Request) {
		sendings[name]++
		cost, sending, sent := uploadCost, sendings[name], at(c.now)
		if name.Stub {
			cost = stubCost
		}
		c.freeAt[name.Gateway] = max(c.freeAt[name.Gateway], c.now) + cost
		c.at(c.freeAt[name.Gateway], func() {
			if counted || sending != sendings[name] {
				return
			}
			c.lags.Note(strconv.Itoa(name.Gateway), sent, at(c.now))
			if p.Held(name, at(c.now)); name.Stub {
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
func lagAfterAStall(percentBusy, pollSize int, stall time.Duration, oneProgram bool) time.Duration {
	const gateways = 32
	c, random := &crowd{agenda: map[int][]func(){}, freeAt: make([]int, gateways)}, rand.New(rand.NewPCG(1, 2))
	for i := range c.freeAt {
		c.freeAt[i] = int(stall.Milliseconds())
	}
	for ; c.now < 300_000; c.now++ {
		if random.IntN(100*uploadCost) < percentBusy*gateways {
			config := Config{Order: random.Perm(gateways), Closes: at(far), Voters: pollSize}
			if oneProgram {
				config.Lag = c.lags.Usual(at(c.now))
			}
			c.vote(config)
		}
		for _, do := range c.agenda[c.now] {
			do()
		}
		delete(c.agenda, c.now)
	}
	return time.Duration(max(0, c.freeAt[0]-c.now)) * time.Millisecond
}

func TestGatewaysWorkOffAStall(t *testing.T) {
	for _, c := range []struct {
		percentBusy, pollSize int
		stall                 time.Duration
		oneProgram            bool
	}{
		{60, 50_000, 11 * time.Second, true},
		{60, 100, 11 * time.Second, true},
		{35, 50_000, 11 * time.Second, false},
	} {
		if lag := lagAfterAStall(c.percentBusy, c.pollSize, c.stall, c.oneProgram); lag > time.Second {
			t.Errorf("%+v: five minutes later they are %v behind", c, lag)
		}
	}
}

func TestBugVotersWhoCastAloneKeepBusyGatewaysBehind(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	if lag := lagAfterAStall(50, 50_000, 11*time.Second, false); lag > time.Second {
		t.Errorf("gateways that were half busy are %v behind, five minutes after a stall of 11 s", lag)
	}
}

func TestOneSlowGatewayMakesNoVoterPatient(t *testing.T) {
	var lags Lags
	lags.Note("slow", at(0), at(20_000))
	alone := lags.Usual(at(20_000))
	lags.Note("sound", at(19_990), at(20_000))
	if beside := lags.Usual(at(20_000)); alone != 0 || beside != 10*time.Millisecond || lags.Usual(at(26_000)) != 0 {
		t.Errorf("the usual lag is %v, and %v beside a sound gateway, or it is never forgotten", alone, beside)
	}
}

func TestNoLagKeepsAVoterFromTwoStubsNearTheClose(t *testing.T) {
	p := New(Config{Order: []int{0, 1, 2}, Closes: at(35_000), Lag: time.Minute})
	if first := p.Step(at(0)); len(first.Sends) != 1 || !first.Wake.Equal(at(5000)) {
		t.Fatalf("the first step is %+v", first)
	}
	if sends := p.Step(at(5000)).Sends; len(sends) != 2 {
		t.Errorf("30 s before the close it sends %+v", sends)
	}
}
