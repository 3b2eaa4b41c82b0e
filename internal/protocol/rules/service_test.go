package rules_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A closing is a network of edition 4, whose poll number 1 has two ballots.
type closing struct {
	*world
	// says has what each gateway's next beat is to say.
	says map[string]*api.Beat
}

// newClosing stops two minutes before the close.
func newClosing(t failer, window time.Duration) *closing {
	g := boxedGenesis()
	g.Edition = rules.FourthEdition
	c := &closing{world: boxedWorld(t, g), says: map[string]*api.Beat{}}
	c.start("a", "b", "c")
	spec := c.specV3()
	spec.RollSize, spec.ClosesMs, spec.DecryptWindowMs = 2, c.now.Add(2*time.Minute).UnixMilli(), window.Milliseconds()
	c.keyed(spec)
	c.expectVerdicts(c.bundle("a", rowOf(1, 0, 0), rowOf(1, 1, 0)), "", "")
	return c
}

// at returns the time so many seconds after the close.
func (c *closing) at(seconds float64) int64 { return c.disk.job(1).ClosesMs() + int64(1000*seconds) }

func (c *closing) start(gateways ...string) {
	for _, name := range gateways {
		c.says[name] = &api.Beat{Gateway: keyOf(name), Run: c.says[name].GetRun() + 1, Service: &api.Service{SinceMs: c.now.UnixMilli()}}
	}
}

// until has a tick, and some gateways' beats, each second.
func (c *closing) until(seconds float64, beating ...string) {
	for end := c.at(seconds); c.now.UnixMilli() < end; {
		c.pass(time.Second)
		for _, name := range beating {
			beat := proto.CloneOf(c.says[name])
			beat.TimeMs, beat.LogRead = c.now.UnixMilli(), uint64(len(c.log))
			if beat.Service.UntilMs == 0 {
				beat.Service.UntilMs = beat.TimeMs
			}
			c.must(&rulespb.Command{Kind: &rulespb.Command_Beats{Beats: &rulespb.Beats{Beats: []*api.Beat{beat}}}})
		}
	}
}

func (c *closing) outageUntil(seconds float64) {
	outage := time.UnixMilli(c.at(seconds)).Sub(c.now)
	c.now = c.now.Add(outage)
	c.apply(nil, outage)
}

func (c *closing) awaits(gateway string, voters uint32) {
	c.says[gateway].Polls = []*api.Beat_Poll{{Job: 1, Awaited: voters}}
}

func (c *closing) sawBreak(witness, gateway string, from, until float64) {
	service := c.says[witness].Service
	service.Breaks = append(service.Breaks, &api.Service_Break{Gateway: keyOf(gateway), FromMs: c.at(from), UntilMs: c.at(until)})
}

func (c *closing) list(gateways ...string) {
	settings := c.state.Settings()
	settings.Gateways = nil
	for _, name := range gateways {
		settings.Gateways = append(settings.Gateways, genesis.Gateway{Key: keyOf(name), URL: "https://" + name})
	}
	c.must(c.amend(c.state.Amended().GetNumber()+1, settings))
}

func (c *closing) shardIsOut(gateways ...string) {
	for name, beat := range c.says {
		if beat.Service.ShardsOut = nil; slices.Contains(gateways, name) {
			beat.Service.ShardsOut = []uint32{0}
		}
	}
}

type sealStory struct {
	play func(c *closing)
	want string
}

// tell begins each story 20 s before the close, and ends it with every listed gateway beating.
func tell(t *testing.T, window time.Duration, stories map[string]sealStory) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClosing(t, window)
			c.until(-20, "a", "b")
			story.play(c)
			var listed []string
			for _, gateway := range c.state.Settings().Gateways {
				listed = append(listed, nameOf(gateway.Key))
			}
			c.until(float64(c.now.UnixMilli()-c.at(0))/1000+50, listed...)
			if got := describeBeatSeal(c.disk.job(1)); got != story.want {
				t.Errorf("got %q, want %q", got, story.want)
			}
			if job := c.disk.job(1); job.Sealed.GetCutShort() != (job.Sealed.GetTimeMs() >= records.LoggedLastMoment(job)) {
				t.Errorf("an audit would refuse the seal %v", job.Sealed)
			}
		})
	}
}

func TestInDoubtTheSealWaits(t *testing.T) {
	tell(t, time.Hour, map[string]sealStory{
		"no doubt":             {func(*closing) {}, "0s"},
		"a death at the close": {func(c *closing) { c.until(-1, "a", "b"); c.until(40, "b") }, "29s, a absent"},
		"an earlier death":     {func(c *closing) { c.until(40, "b") }, "27s, a absent"},
		"an earlier restart":   {func(c *closing) { c.start("a") }, "10s, a absent"},
		"a quick restart":      {func(c *closing) { c.until(-1, "a", "b"); c.start("a", "b") }, "29s, a absent, b absent"},
		"a pause that is over": {func(c *closing) { c.until(-10, "b") }, "0s, a absent"},
		"restarts without end": {func(c *closing) {
			for at := -1.0; at < 100; at += 10 {
				c.until(at, "a", "b")
				c.start("a")
			}
		}, "29s, a absent"},
		"every gateway is out for minutes": {func(c *closing) { c.until(200); c.start("a", "b") }, "3m24s, a absent, b absent"},
		"every gateway is out for good":    {func(c *closing) { c.until(400) }, "5m0s, cut short, a absent, b absent"},
		"a knock is overdue": {func(c *closing) {
			c.says["a"].Service.UntilMs = c.at(-1)
			c.until(1, "a", "b")
			c.says["a"].Service.UntilMs = 0
		}, "2s"},
		"a gateway with voters is dropped": {func(c *closing) { c.awaits("a", 2); c.until(1, "a", "b"); c.list("b") }, "28s, a absent, a awaited 2"},
	})
}

func TestAShortWindowHasNoTimeForDoubt(t *testing.T) {
	tell(t, time.Minute, map[string]sealStory{
		"a death at the close": {func(c *closing) { c.until(-1, "a", "b"); c.until(9, "b") }, "2s, a absent"},
		"each new run gets W":  {func(c *closing) { c.until(-1, "a", "b"); c.until(0); c.start("a", "b") }, "4s, a absent, b absent"},
		"every gateway is out": {func(c *closing) { c.until(20) }, "15s, a absent, b absent"},
		"and then the ledger":  {func(c *closing) { c.until(4); c.outageUntil(14); c.until(29) }, "25s, a absent, b absent"},
		"a dead run's beat is logged late": {func(c *closing) {
			c.until(-3, "a", "b")
			kept := proto.CloneOf(c.says["a"])
			kept.TimeMs = c.at(-2.9)
			c.until(-2, "b")
			c.start("a")
			c.until(-1, "a", "b")
			c.until(0, "a")
			c.must(&rulespb.Command{Kind: &rulespb.Command_Beats{Beats: &rulespb.Beats{Beats: []*api.Beat{kept}}}})
		}, "2s, a absent"},
		"an outage is not time that a gateway was live": {func(c *closing) {
			c.until(-2)
			c.until(-1, "a")
			c.outageUntil(5)
			c.until(20, "a")
		}, "8s, a absent, b absent"},
	})
}

func TestOutagesSpendNoneOfTheSealsTime(t *testing.T) {
	tell(t, time.Hour, map[string]sealStory{
		"no outage": {func(c *closing) { c.awaits("a", 1); c.until(300, "a", "b") }, "5m0s, cut short, a awaited 1"},
		"the ledger's": {func(c *closing) {
			c.outageUntil(1000)
			c.expectVerdicts(c.bundle("a", rowOf(1, 2, 0)), "")
		}, "16m41s"},
		"two add up": {func(c *closing) {
			c.awaits("a", 1)
			c.outageUntil(100)
			c.until(200, "a", "b")
			c.outageUntil(700)
			c.until(900, "a", "b")
		}, "15m0s, cut short, a awaited 1"},
		"one reaches the reserve": {func(c *closing) { c.outageUntil(3300) }, "55m0s, cut short"},
		"solitude": {func(c *closing) {
			for range 400 {
				c.now = c.now.Add(time.Second)
				c.must(&rulespb.Command{Kind: &rulespb.Command_Unheard{Unheard: &rulespb.Unheard{SinceMs: c.at(-20)}}})
			}
		}, "6m21s"},
		"the shard's": {func(c *closing) {
			c.awaits("a", 1)
			c.shardIsOut("a", "b")
			c.until(59, "a", "b")
			c.shardIsOut()
			c.until(400, "a", "b")
		}, "6m0s, cut short, a awaited 1"},
		"one gateway's word for that": {func(c *closing) { c.awaits("a", 1); c.shardIsOut("a"); c.until(300, "a", "b") }, "5m0s, cut short, a awaited 1"},
		"dead gateways' word":         {func(c *closing) { c.shardIsOut("a", "b"); c.until(-10, "a", "b"); c.until(300) }, "5m0s, cut short, a absent, b absent"},
		"a ledger that nobody reaches": {func(c *closing) {
			c.until(9)
			c.must(c.away("op1", "op2", "op3", "op4", "op5"))
			c.until(1000)
			c.expectVerdicts(c.bundle("a", rowOf(1, 2, 0)), "")
		}, "16m44s, a absent, b absent"},
		"a jam": {func(c *closing) {
			c.awaits("a", 1)
			c.until(200, "a", "b")
			c.must(jam(c.at(0), c.at(200)))
			c.until(300, "a", "b")
		}, "5m0s, cut short, a awaited 1"},
	})
}

func jam(from, until int64) *rulespb.Command {
	return &rulespb.Command{Kind: &rulespb.Command_Swamped{Swamped: &rulespb.Swamped{Spells: []*rulespb.Spell{{SinceMs: from, UntilMs: until}}}}}
}

// Everybody on the roll has voted, but the poll has spare numbers, so no trouble is waived.
func TestAResultIsCleanOnlyOnEvidence(t *testing.T) {
	missed := func(number uint64, from, until float64) func(*closing) {
		return func(c *closing) {
			c.outageUntil(10)
			c.says["a"].Service.Misses = []*api.Service_Miss{{Number: number, FromMs: c.at(from), UntilMs: c.at(until)}}
		}
	}
	lostKeepers := func(c *closing) {
		c.says["a"].Service.Breaks = []*api.Service_Break{{Gateway: intake.MostKeepers[:], FromMs: c.at(-20), UntilMs: c.at(-9)}}
	}
	tell(t, time.Hour, map[string]sealStory{
		"most keepers are lost":       {lostKeepers, "0s, a unreachable"},
		"since they are out":          {func(c *closing) { c.outageUntil(-10); lostKeepers(c) }, "0s"},
		"a break within an outage":    {func(c *closing) { c.outageUntil(10); c.sawBreak("a", "a", -15, -10) }, "11s, a unreachable"},
		"a short break":               {func(c *closing) { c.sawBreak("a", "a", -25, -23) }, "0s"},
		"a short break at the close":  {func(c *closing) { c.until(-1, "a", "b"); c.sawBreak("b", "a", -2, -1.75) }, "0s, a unreachable"},
		"a long break, long ago":      {func(c *closing) { c.sawBreak("b", "a", -90, -61) }, "0s"},
		"a witness that was cut off":  {func(c *closing) { c.until(-10, "b"); c.sawBreak("a", "b", -20, -10) }, "0s, a absent"},
		"two that accuse each other":  {func(c *closing) { c.sawBreak("a", "b", -30, -20); c.sawBreak("b", "a", -30, -20) }, "0s, a unreachable, b unreachable"},
		"a look-up fails":             {missed(1, -5, -5), "11s, a unreachable"},
		"that of another poll":        {missed(2, -5, -5), "11s"},
		"one after the close":         {missed(1, 1, 5), "11s"},
		"a gateway is listed":         {func(c *closing) { c.list("a", "b", "c"); c.start("c") }, "0s"},
		"and is slow to serve":        {func(c *closing) { c.list("a", "b", "c"); c.says["c"].Service.SinceMs = c.at(-15) }, "0s, c absent"},
		"and is first heard too late": {func(c *closing) { c.list("a", "b", "c"); c.start("c"); c.until(-10, "a", "b") }, "0s, c absent"},
		"which is the ledger's fault": {func(c *closing) { c.list("a", "b", "c"); c.start("c"); c.outageUntil(-10) }, "0s"},
		"a dead gateway is dropped":   {func(c *closing) { c.until(-5, "b"); c.list("b") }, "10s, a absent"},
		"a dropped gateway's voters are not forgotten": {func(c *closing) {
			c.awaits("a", 2)
			c.awaits("b", 1)
			c.until(1, "a", "b")
			c.list("b")
			c.until(200, "b")
			c.awaits("b", 0)
		}, "3m21s, a absent, a awaited 2"},
		"every number has voted": {func(c *closing) {
			for serial := uint32(2); serial < c.specOf(1).MaxVoters; serial++ {
				c.expectVerdicts(c.bundle("a", rowOf(1, serial, 0)), "")
			}
			c.until(-10, "b")
		}, "0s"},
	})
}

func TestGatewaysThatAnOutageKeptFromTheLogPutOffNoSeal(t *testing.T) {
	c := newClosing(t, time.Minute)
	c.outageUntil(5)
	c.until(20, "a", "b")
	if got := describeBeatSeal(c.disk.job(1)); got != "6s" {
		t.Error(got)
	}
}

func TestAPollThatHadNoGatewayInItsLastMinuteWarns(t *testing.T) {
	c := newClosing(t, time.Hour)
	c.list()
	c.until(-20)
	c.list("c")
	c.start("c")
	c.until(0, "c")
	if got := describeBeatSeal(c.disk.job(1)); got != "0s, c absent" {
		t.Error(got)
	}
}

func TestOutagesAndJamsAddUpInAnyOrder(t *testing.T) {
	for _, story := range []struct{ spells, want string }{
		{"jjj", "LedgerUnavailable"}, {"ojj", "LedgerUnavailable"}, {"joo", "LedgerUnavailable"}, {"oj-", "DecryptionTimeout"},
	} {
		c := newClosing(t, 10*time.Minute)
		c.until(0, "a", "b")
		c.must(c.total(1, 0))
		for i, spell := range story.spells {
			from := 200 * float64(i)
			if spell == 'o' {
				c.outageUntil(from + 110)
			}
			if c.until(from+110, "a"); spell != '-' {
				c.must(jam(c.at(from), c.at(from+110))) // what is booked twice counts once
			}
			c.until(from+200, "a")
		}
		if got := c.disk.job(1).Final.GetFailure().Name(); got != story.want {
			t.Errorf("after %s it failed as %s, not %s", story.spells, got, story.want)
		}
	}
}

func TestAPollThatAnOutageLeftTooFewBallotsSaysSo(t *testing.T) {
	c := newClosing(t, time.Minute)
	id := c.keyed(c.specV3())
	c.outageUntil(40) // its deadline
	if got := c.disk.job(id).Final.GetFailure().Name(); got != "LedgerUnavailable" {
		t.Errorf("it failed as %s", got)
	}
}

func TestWhatCanBearOnNoSealIsForgotten(t *testing.T) {
	c := newClosing(t, time.Minute)
	c.until(0, "a", "b")
	c.list("c")
	c.until(64)
	if saved := c.disk.saved(); len(saved.Runs)+len(saved.Past.Listings) > 0 {
		t.Errorf("it still has %v and %v", saved.Runs, saved.Past)
	}
}

func TestEdition4BeginsWhileAPollAwaitsItsSeal(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	ranking := func(seats uint32) uint64 {
		spec := w.specV3()
		spec.Questions = []*api.Question{{Kind: api.Question_KIND_RANKING, Options: []string{"soup", "pie", "salad"}, Seats: seats}}
		spec.DecryptWindowMs = time.Hour.Milliseconds()
		return w.keyed(spec)
	}
	old := ranking(2)
	w.passTo(old, -10*time.Second, "a", "b")
	w.pass(4*time.Second, "b")
	w.passTo(old, -time.Second, "a", "b")
	w.pass(time.Second, "a")
	command := w.beat("b", 1)
	command.GetBeats().Beats[0].Service = &api.Service{UntilMs: w.now.UnixMilli()}
	w.expectRefusal(command, "Malformed")

	w.must(&rulespb.Command{Kind: &rulespb.Command_Edition{Edition: &rulespb.Edition{Number: rules.FourthEdition}}})
	w.now = w.now.Add(10 * time.Minute)
	w.apply(nil, 10*time.Minute)
	later, plain := ranking(2), ranking(1)
	w.passTo(later, 0, "a", "b")
	if got := describeBeatSeal(w.disk.job(old)) + "; " + describeBeatSeal(w.disk.job(later)); got != "10m1s, a absent; 0s" {
		t.Error(got)
	}
	for id, want := range map[uint64]uint32{old: 0, later: rules.FourthEdition, plain: 0} {
		if got := w.disk.job(id).Sealed.CountEdition; got != want {
			t.Errorf("poll %d is counted by edition %d, not %d", id, got, want)
		}
	}
}

func TestALastingRefusalIsLoggedUpToALimit(t *testing.T) {
	c := newClosing(t, time.Minute)
	c.must(c.changeRoll("alice", &api.ChangeRoll{Roll: 1, Generations: []*api.Generation{{Serial: 2, Generation: 1}}}))
	heavy := rowOf(1, 3, 0)
	heavy.Weight = 19
	logged := map[string]int{}
	for range 200 {
		for _, event := range c.submit(c.bundle("a", rowOf(1, 0, 0), rowOf(1, 2, 0), heavy, rowOf(1, 99, 0)), 0).Events {
			for row, reason := range intake.Refusals(event.GetRefused()) {
				logged[fmt.Sprint(row.Serial, reason.Name())]++
			}
		}
	}
	if half := (20 + intake.MaxRows) / 2; len(logged) != 2 || logged["2Revoked"] != half || logged["3OverWeight"] != half {
		t.Errorf("the log has %v", logged)
	}
}

func TestAChangeToARollRewritesNoPoll(t *testing.T) {
	c := newClosing(t, time.Minute)
	change := c.changeRoll("alice", &api.ChangeRoll{Roll: 1, Size: 3})
	c.state.Apply(rules.Entry{Time: c.now, Command: change})
	if jobs := c.state.TakeChanges().Jobs; len(jobs) != 1 || !jobs[0].TurnoutOnly || !jobs[0].RollWithTurnout || jobs[0].Job.Roll.Size != 3 {
		t.Errorf("it stores %v", jobs)
	}
}

// No leaf proves the count, so it has no place in a final record.
func TestAPollThatEndsUnsealedKeepsNoCountOfRefusals(t *testing.T) {
	c := newClosing(t, time.Minute)
	id := c.keyed(c.specV3())
	heavy := rowOf(id, 0, 0)
	heavy.Weight = 21
	c.expectVerdicts(c.bundle("a", heavy), "OverWeight")
	if c.must(c.cancel("alice", id)); c.disk.job(id).Refusals != 0 {
		t.Errorf("it counts %d", c.disk.job(id).Refusals)
	}
}

func TestAPollsOwnGatewayOwesNothingBeforeItMayBeat(t *testing.T) {
	for late, want := range map[time.Duration]int{0: 0, 2 * intake.W: 1} {
		g := boxedGenesis()
		g.Edition = rules.FourthEdition
		c := &closing{world: boxedWorld(t, g), says: map[string]*api.Beat{}}
		c.start("a", "b")
		spec := c.specV3()
		spec.RollSize, spec.ClosesMs, spec.Gateways = 2, c.now.Add(5*time.Minute).UnixMilli(), []*api.Gateway{{Key: keyOf("c"), Url: "https://c"}}
		c.keyed(spec)
		c.expectVerdicts(c.bundle("a", rowOf(1, 0, 0), rowOf(1, 1, 0)), "", "")
		c.until(-200, "a", "b")
		c.must(c.move(1, 1, 10*time.Second))
		c.until(late.Seconds()-10, "a", "b")
		c.start("c")
		c.until(0, "a", "b", "c")
		if sealed := c.disk.job(1).Sealed; sealed == nil || len(sealed.Troubles) != want {
			t.Errorf("it began %v after the move, and the seal is %v", late, sealed)
		}
	}
}
