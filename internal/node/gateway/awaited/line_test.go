package awaited_test

// Whole crowds at real cores and queues, whose gateways' processors fall short. Times are the model's, so they never vary.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/crowd"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const second = time.Second

// surge is a poll whose voters all come in its last seconds.
func surge(voters int, perSecond float64) []crowd.Poll {
	return []crowd.Poll{{Voters: voters, PerSecond: perSecond, Closes: time.Duration(float64(voters)/perSecond*float64(second)) + second}}
}

// usualSurge has four gateways of a core each, and boxes that take 800 ballots a second.
func usualSurge(changes ...func(*crowd.Case)) crowd.Case {
	c := crowd.Case{Polls: surge(16384, 2500), Gateways: 4, Costs: crowd.Apart, Boxes: crowd.Dip(800, 0, 0, 0), Lasts: 5 * time.Minute}
	for _, change := range changes {
		change(&c)
	}
	return c
}

func wantAllCounted(t *testing.T, o crowd.Outcome) {
	t.Helper()
	t.Logf("sealed after %.0f s, with %.1f stubs and %.1f uploads at %.1f gateways for each voter",
		o.Sealed.Seconds(), float64(o.Stubs)/float64(o.Came), float64(o.Uploads)/float64(o.Came), float64(o.Tried)/float64(o.Came))
	if o.Sealed == 0 || o.Waiting > 0 || o.Warns {
		t.Errorf("it is sealed at %v, without %d of %d voters, and warns: %v", o.Sealed, o.Waiting, o.Came, o.Warns)
	}
}

// journal/pace-of-pauses.md has what each case took under version 3.1's pace.
func TestACrowdDrainsAndNobodyIsLost(t *testing.T) {
	onTwoCores := func(c *crowd.Case) { c.Costs, c.Boxes = crowd.Shared.Times(2), nil }
	for _, test := range []struct {
		name   string
		change func(*crowd.Case)
		within time.Duration
	}{
		{"shared cores", func(c *crowd.Case) { onTwoCores(c); c.Costs.Handshake = 0 }, 60 * second},
		{"shared cores, sorted", func(c *crowd.Case) { onTwoCores(c); c.Costs.Handshake, c.Sorted = 0, true }, 60 * second},
		{"shared cores, with handshakes", onTwoCores, 80 * second},
		{"and twice as fast", func(c *crowd.Case) { onTwoCores(c); c.Polls = surge(16384, 5000) }, 80 * second},
		{"gateways apart", func(*crowd.Case) {}, 36 * second},
		{"boxes stall for 11 s", func(c *crowd.Case) { c.Boxes = crowd.Dip(800, 0, 3*second, 14*second) }, 40 * second},
		{"boxes stall for 45 s", func(c *crowd.Case) { c.Boxes = crowd.Dip(800, 0, 10*second, 55*second) }, 78 * second},
		{"boxes run at a fifth for 20 s", func(c *crowd.Case) { c.Boxes = crowd.Dip(800, 0.2, 0, 20*second) }, 45 * second},
		{"gateways stall for 11 s", func(c *crowd.Case) { c.Conduct = crowd.All(crowd.Stalled, 3*second, 14*second) }, 50 * second},
		{"boxes are four times slower", func(c *crowd.Case) { c.Boxes = crowd.Dip(200, 0, 0, 0) }, 92 * second},
		{"all is four times larger", func(c *crowd.Case) {
			c.Polls, c.Costs, c.Boxes = surge(65536, 10000), crowd.Apart.Times(0.25), crowd.Dip(3200, 0, 0, 0)
		}, 40 * second},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			o := usualSurge(test.change).Play()[0]
			if wantAllCounted(t, o); o.Sealed > test.within {
				t.Errorf("the seal comes after %v; want %v at most", o.Sealed, test.within)
			}
		})
	}
}

// Most are counted after the close, so their tickets are needed.
// The boxes are out from the first voter until 30 s before the last moment, and then need 13 s for all.
func TestPausesThatAnOutageBeganEndBeforeTheLastMoment(t *testing.T) {
	for _, polls := range []int{1, 60} {
		t.Run(fmt.Sprint(polls, " polls"), func(t *testing.T) {
			t.Parallel()
			poll := crowd.Poll{Voters: 12000 / polls, PerSecond: 230 / float64(polls), Closes: 60 * second, Grace: 60 * second}
			outage := crowd.Case{Polls: slices.Repeat([]crowd.Poll{poll}, polls), Gateways: 2, Costs: crowd.Apart, Boxes: crowd.Dip(900, 0, 0, 90*second), Lasts: 120 * second}
			for _, o := range outage.Play() {
				wantAllCounted(t, o)
			}
		})
	}
}

func TestVotersAreCountedThoughGatewaysFailThemDuringAPause(t *testing.T) {
	for name, fault := range map[string]struct {
		gateways    int
		conduct     crowd.Conduct
		from, until time.Duration
	}{
		"one dies":            {1, crowd.Dead, 8 * second, time.Hour},
		"one restarts":        {1, crowd.Dead, 8 * second, 10 * second},
		"one begins to lie":   {1, crowd.Feigning, 8 * second, time.Hour},
		"two feign a crowd":   {2, crowd.Feigning, 0, time.Hour},
		"all lose the ledger": {4, crowd.OutOfTouch, 3 * second, 14 * second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantAllCounted(t, usualSurge(func(c *crowd.Case) {
				c.Polls[0].Closes += 2 * second // one who begins at two liars needs that long to reach a third
				c.Conduct = func(gateway int, now time.Duration) crowd.Conduct {
					if gateway < fault.gateways {
						return crowd.All(fault.conduct, fault.from, fault.until)(gateway, now)
					}
					return crowd.Sound
				}
			}).Play()[0])
		})
	}
}

// It cannot tell who was still opening the poll meanwhile, so the result must warn.
func TestAGatewayThatStallsOverTheCloseLosesNobody(t *testing.T) {
	t.Parallel()
	o := usualSurge(func(c *crowd.Case) {
		c.Conduct = func(gateway int, now time.Duration) crowd.Conduct {
			if gateway == 0 && 3*second <= now && now < 48*second {
				return crowd.Stalled
			}
			return crowd.Sound
		}
	}).Play()[0]
	if o.Sealed == 0 || o.Waiting > 0 || !o.Warns {
		t.Errorf("it is sealed at %v without %d voters, and warns: %v", o.Sealed, o.Waiting, o.Warns)
	}
}

func TestTheLeadersDeathInASurgeAddsGatewaysOnlyByTheTimer(t *testing.T) {
	t.Parallel()
	o := usualSurge(func(c *crowd.Case) {
		c.Gateways, c.Polls[0].Closes, c.Lasts, c.Conduct = 16, time.Hour, 60*second, crowd.All(crowd.OutOfTouch, 3*second, 14*second)
	}).Play()[0]
	if most := 2 + int(o.LongestWait/(30*second)); o.Waiting > 0 || o.MostTried > most {
		t.Errorf("%d voters still wait, and one tried %d gateways in %v", o.Waiting, o.MostTried, o.LongestWait)
	}
}

func TestATabThatOversleepsIsCountedOrElseTheResultWarns(t *testing.T) {
	t.Parallel()
	sleeping := func(long time.Duration) crowd.Outcome {
		return usualSurge(func(c *crowd.Case) {
			c.Polls[0].Sleep = func(serial int) time.Duration {
				if serial >= 1000 && serial < 1100 {
					return long
				}
				return 0
			}
		}).Play()[0]
	}
	wantAllCounted(t, sleeping(10*second))
	if o := sleeping(time.Hour); o.Sealed == 0 || o.Waiting == 0 || o.Waiting > 100 || !o.Warns {
		t.Errorf("with 100 tabs that never wake, it is sealed at %v without %d voters, and warns: %v", o.Sealed, o.Waiting, o.Warns)
	}
}

// These gateways can read all that comes, and the boxes can take a third of it.
func TestSmallPollsKeepTheirShareOfRoomBesideAHotOne(t *testing.T) {
	t.Parallel()
	playSmallPolls(t, crowd.Apart.Times(0.25))
}

// These cannot. Which poll a connection is for is not known until it has been read.
func TestBugSmallPollsWaitBehindAHotOnesHandshakes(t *testing.T) {
	if bugtest.Open(t, `small poll \d+: 0 voters are lost, one waited`) {
		return
	}
	playSmallPolls(t, crowd.Apart)
}

// lateCrowd is 20,000 voters who come in 5 s to twelve slow gateways, and have 110 s.
func lateCrowd(closes time.Duration, sorted bool) crowd.Outcome {
	return lateCrowdAt(crowd.Apart.Times(12), closes, sorted)
}

func lateCrowdAt(costs crowd.Costs, closes time.Duration, sorted bool) crowd.Outcome {
	costs.Handshake = 0
	poll := crowd.Poll{Voters: 20000, PerSecond: 4000, Closes: closes, Grace: 110*second - closes}
	return crowd.Case{Polls: []crowd.Poll{poll}, Gateways: 12, Costs: costs, Sorted: sorted, Lasts: 110 * second}.Play()[0]
}

func TestABacklogThatIsFarFromACloseDrains(t *testing.T) {
	t.Parallel()
	wantAllCounted(t, lateCrowd(100*second, false))
	wantAllCounted(t, lateCrowd(100*second, true))
}

func TestABacklogNearACloseKeepsHalfOfTheBestRate(t *testing.T) {
	t.Parallel()
	const best = 1000
	o := lateCrowd(10*second, true)
	wantAllCounted(t, o)
	for from := 0 * second; from+10*second < o.Sealed*9/10; from += second {
		if rate := o.Rate(from, from+10*second); rate < best/2 {
			t.Errorf("from %v, %.0f receipts come in a second", from, rate)
		}
	}
}

// Requests in HTTP/1.1 over a gateway's own TLS are read in order.
func TestBugABacklogThatIsReadInOrderStarvesItsBallots(t *testing.T) {
	if bugtest.Open(t, `without [1-9]\d* of \d+ voters`) {
		return
	}
	wantAllCounted(t, lateCrowd(10*second, false))
}

// With a connection for each request, as behind nginx, a stub that is dropped has still been accepted and read.
func TestABacklogOnAConnectionForEachRequestDrains(t *testing.T) {
	t.Parallel()
	costs := crowd.Apart.Times(12)
	costs.Moot = costs.Stub / 3
	// A gateway must warn if stubs wait for over V, and for nothing less.
	if o := lateCrowdAt(costs, 10*second, true); o.Sealed == 0 || o.Waiting > 0 || (o.Warns && o.LongestWait <= intake.V) {
		t.Errorf("it is sealed at %v, without %d voters, and after a wait of %v it warns: %v", o.Sealed, o.Waiting, o.LongestWait, o.Warns)
	}
}

func TestABacklogNearACloseDrainsAtGatewaysOfHalfTheSpeed(t *testing.T) {
	t.Parallel()
	wantAllCounted(t, lateCrowdAt(crowd.Apart.Times(24), 10*second, true))
}

// Voters come at 70% of what these gateways can take. If each replaced a stub that was unread after 30 s, none would hear an answer.
func TestGatewaysThatAreHalfAMinuteBehindCatchUp(t *testing.T) {
	t.Parallel()
	c := crowd.Case{
		Polls: []crowd.Poll{{Voters: 35000, PerSecond: 219, Closes: time.Hour}}, Gateways: 4, Lasts: 12 * time.Minute,
		Costs: crowd.Costs{Stub: 1600 * time.Microsecond, Refused: 2 * time.Millisecond, Upload: 3200 * time.Microsecond}.Times(4),
		Boxes: crowd.Dip(325, 0, 10*second, 55*second),
	}
	for _, c.Sorted = range []bool{false, true} {
		o := c.Play()[0]
		if t.Logf("the last receipt came after %d s", len(o.Receipts)); o.Waiting > 0 {
			t.Errorf("sorted: %v; %d of %d voters still wait", c.Sorted, o.Waiting, o.Came)
		}
	}
}

func playSmallPolls(t *testing.T, costs crowd.Costs) {
	outcomes := usualSurge(func(c *crowd.Case) {
		c.Costs = costs
		for i := range 20 {
			c.Polls = append(c.Polls, crowd.Poll{Voters: 100, PerSecond: 4, Closes: time.Duration(5+2*i) * second})
		}
	}).Play()
	for id, o := range outcomes[1:] {
		if o.Sealed == 0 || o.Waiting > 0 || o.Warns || o.LongestWait >= 5*second {
			t.Errorf("small poll %d: %d voters are lost, one waited %v, and it warns: %v", id, o.Waiting, o.LongestWait, o.Warns)
		}
	}
	wantAllCounted(t, outcomes[0])
}
