package holds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

var (
	epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	a, b  = Key{'a'}, Key{'b'}
)

// A trio is three replicas that follow one poll with two gateways, which closes after ten seconds.
type trio struct {
	now       time.Time
	job       *api.Job
	listeners []*Listener
	views     []View
	// hears says which replicas the gateways reach.
	hears map[Key][]int
	// ticketed is what the first gateway says of tickets, and process changes when it restarts.
	ticketed []uint64
	process  uint64
	// counted is the ledger's bitmap of who has voted.
	counted []byte
}

func newTrio() *trio {
	spec := &api.JobSpec{ClosesMs: epoch.Add(10 * time.Second).UnixMilli(), DecryptWindowMs: 60_000, MaxVoters: 100}
	t := &trio{now: epoch, hears: map[Key][]int{a: {0, 1, 2}, b: {0, 1, 2}}}
	t.job = &api.Job{Id: 1, Requested: &api.Requested{Spec: spec, Gateways: []*api.Gateway{{Key: a[:]}, {Key: b[:]}}}}
	for i := range 3 {
		t.views = append(t.views, View{Voting: []*api.Job{t.job}, Gateways: []Key{a, b}, InTouch: true, Leader: 1})
		t.listeners = append(t.listeners, New(Config{Signers: 2, Lapse: func(_ []byte, from, until time.Time) *api.Lapse {
			return &api.Lapse{Replica: uint32(i + 1), FromMs: from.UnixMilli(), UntilMs: until.UnixMilli()}
		}}))
	}
	return t
}

// run returns the first proposal by a time, as "when replica holds". The first replica leads.
func (t *trio) run(until time.Duration) string {
	for t.now.Before(epoch.Add(until)) {
		t.now = t.now.Add(TickEvery)
		for i, l := range t.listeners {
			lapses := l.Tick(t.now, t.views[i])
			for _, other := range t.listeners {
				other.Told(t.now, uint32(i+1), lapses)
			}
			t.tellMissing(i)
			if slices.Contains(t.hears[a], i) {
				l.Ticketed(t.now, a, t.process, t.ticketed)
			}
			for key, replicas := range t.hears {
				if slices.Contains(replicas, i) {
					l.Heard(t.now, key)
				}
			}
		}
		for i, l := range t.listeners {
			if command := l.Seal(t.now, i == 0); command != nil {
				return fmt.Sprint(t.now.Sub(epoch), " ", i+1, " ", describe(command))
			}
		}
	}
	return "nothing"
}

func (t *trio) tellMissing(replica int) {
	var missing []uint64
	for _, job := range t.listeners[replica].Missing(t.now) {
		if t.listeners[replica].Counted(job.Id, t.counted) {
			missing = append(missing, job.Id)
		}
	}
	for i, other := range t.listeners {
		if i != replica {
			other.PeerMisses(t.now, uint32(replica+1), missing)
		}
	}
}

func describe(command *rulespb.Seal) (words []string) {
	for _, hold := range command.Jobs[0].Holds {
		switch {
		case hold.Release != nil:
			words = append(words, "released")
		case seal.Ended(hold):
			words = append(words, "lapsed")
		default:
			words = append(words, "held")
		}
	}
	return words
}

func (t *trio) release(gateway Key, replicas ...int) {
	for _, i := range replicas {
		t.listeners[i].Released(t.job, gateway, new(api.Release))
	}
}

// record has the log keep the first gateway's release.
func (t *trio) record() { t.job.Holds = []*api.Hold{{Release: new(api.Release)}, {}} }

func expect(t *testing.T, got, want string) {
	t.Helper()
	if got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestGatewaysHoldByDefault(t *testing.T) {
	r := newTrio()
	expect(t, r.run(30*time.Second), "nothing")
	expect(t, fmt.Sprint(r.listeners[0].Heard(r.now, a), r.listeners[0].Heard(r.now, Key{'c'})), "[1] []")
}

func TestTheLeaderSealsAtOnceButNotBeforeTheClose(t *testing.T) {
	r := newTrio()
	r.release(a, 0, 1, 2)
	r.release(b, 0, 1, 2)
	expect(t, r.run(time.Minute), "10s 1 [released released]")
	expect(t, r.run(time.Minute), "10.8s 1 [released released]") // it was lost
}

func TestAFollowerCarriesAReleaseThatMissedTheLeader(t *testing.T) {
	r := newTrio()
	r.release(a, 2)
	expect(t, r.run(time.Minute), "11.5s 3 [released held]")
	r.record()
	expect(t, r.run(20*time.Second), "nothing")
	r.release(b, 0)
	expect(t, r.run(time.Minute), "20.1s 1 [held released]")
}

func TestAHoldLapsesAtAQuorum(t *testing.T) {
	r := newTrio()
	r.record()
	r.hears[b] = []int{1, 2}
	expect(t, r.run(20*time.Second), "nothing")
	r.hears[b] = []int{2}
	expect(t, r.run(time.Minute), "21.5s 1 [held lapsed]")
}

// It may be only cut off, and have been giving tickets until the close.
func TestALongSilentGatewayDelaysOnlyByTheWaitForTickets(t *testing.T) {
	r := newTrio()
	r.record()
	delete(r.hears, b)
	expect(t, r.run(time.Minute), "13.4s 1 [held lapsed]")
}

func TestSilenceCountsOnlyWhileAReplicaListens(t *testing.T) {
	for name, interrupt := range map[string]func(*trio){
		"paused": func(r *trio) { r.now = epoch.Add(11900 * time.Millisecond) },
		"with no leader": func(r *trio) {
			views := r.views
			r.views = slices.Repeat([]View{{Voting: views[0].Voting}}, 3)
			r.run(12 * time.Second)
			r.views = views
		},
	} {
		r := newTrio()
		r.record()
		delete(r.hears, b)
		r.run(9 * time.Second)
		interrupt(r)
		expect(t, name+" "+r.run(time.Minute), name+" 13.5s 1 [held lapsed]")
	}
}

func TestAStarvedReplicaWaitsLonger(t *testing.T) {
	r := newTrio()
	r.record()
	r.run(10 * time.Second)
	delete(r.hears, b)
	r.views[1].Starved, r.views[2].Starved = true, true
	expect(t, r.run(time.Minute), "14.5s 1 [held lapsed]")
}

func TestManyDeadGatewaysDelayNoOtherPoll(t *testing.T) {
	r := newTrio()
	r.record()
	own := Key{'c'}
	r.job.Id = 10_000
	r.job.Requested.Gateways, r.job.Holds = append(r.job.Requested.Gateways, &api.Gateway{Key: own[:]}), append(r.job.Holds, new(api.Hold))
	delete(r.hears, b)
	voting := []*api.Job{r.job}
	for id := range 1000 {
		gateways := []*api.Gateway{{Key: a[:]}} // which goes on holding
		for i := range 3 {
			dead := Key{'x', byte(id), byte(id >> 8), byte(i)}
			gateways = append(gateways, &api.Gateway{Key: dead[:]})
		}
		voting = append(voting, &api.Job{Id: uint64(id + 1), Requested: &api.Requested{Spec: r.job.Spec(), Gateways: gateways}})
	}
	r.run(13300 * time.Millisecond)
	signed := 0
	for i, l := range r.listeners {
		r.views[i].Voting = voting
		sign := l.config.Lapse
		l.config.Lapse = func(gateway []byte, from, until time.Time) *api.Lapse { signed++; return sign(gateway, from, until) }
	}
	expect(t, r.run(14*time.Second), "13.4s 1 [held lapsed lapsed]")
	if signed > len(r.listeners)*MaxLapses {
		t.Errorf("%d lapses were signed at one tick", signed)
	}
}

func TestTheSealWaitsForAFailedGatewaysVoters(t *testing.T) {
	for ending, fail := range failures {
		for when, then := range map[string]func(*trio){
			"20.2s": func(r *trio) { r.ticketed = nil },
			"21.5s": func(r *trio) { delete(r.hears, a) },
			"22.5s": func(r *trio) { r.ticketed, r.process = nil, 1 },
		} {
			r := newTrio()
			r.record()
			r.ticketed = []uint64{r.job.Id}
			fail(r)
			expect(t, r.run(20*time.Second), "nothing")
			then(r)
			expect(t, r.run(time.Minute), when+" 1 [held "+ending+"]")
		}
	}
}

func TestTicketsDelayNoPollWhoseGatewaysAreWell(t *testing.T) {
	r := newTrio()
	r.ticketed = []uint64{r.job.Id}
	r.release(a, 0, 1, 2)
	r.release(b, 0, 1, 2)
	expect(t, r.run(time.Minute), "10s 1 [released released]")
}

func TestAGatewayThatFailsLongAfterTheCloseLeavesItsVotersTime(t *testing.T) {
	r := newTrio()
	r.record()
	r.run(20 * time.Second)
	delete(r.hears, b)
	expect(t, r.run(time.Minute), "22.5s 1 [held lapsed]")
}

// docs/promises.md has the seal due 4 s after the close.
func TestBugASealThatWaitsForTicketsIsOverdue(t *testing.T) {
	r := newTrio()
	r.job.Spec().DecryptWindowMs = (10 * time.Minute).Milliseconds()
	r.record()
	delete(r.hears, b)
	if r.run(14*time.Second) == "nothing" {
		t.Errorf("a gateway is down, and the seal comes at %s", r.run(time.Minute))
	}
}

// A gateway says "in line" at the close, and dies. Its voter waits 1.4 s, and needs three round trips of 600 ms to reach the other.
func TestBugTheSealDoesNotWaitForASlowVotersTicket(t *testing.T) {
	const onTheWay = 1400*time.Millisecond + 3*600*time.Millisecond
	r := newTrio()
	r.record()
	r.run(closes)
	delete(r.hears, b)
	if sealed := r.run(closes + onTheWay); sealed != "nothing" {
		t.Errorf("a voter who was in line shows their ticket at %v, and the seal came at %s", closes+onTheWay, sealed)
	}
}

// name has a gateway tell every replica of a change in its line.
func (t *trio) name(gateway Key, joined, refused []uint32) {
	for _, l := range t.listeners {
		l.Named(gateway, []*api.KeepHoldsRequest_Line{{Job: t.job.Id, Joined: joined, Refused: refused}})
	}
}

// withAVoterMissing returns a poll with the default window, whose second gateway has said "in line" to voter 9 at the close, and died.
func withAVoterMissing() *trio {
	r := newTrio()
	r.job.Spec().DecryptWindowMs = (10 * time.Minute).Milliseconds()
	r.record()
	r.run(10 * time.Second)
	r.name(b, []uint32{9}, nil)
	delete(r.hears, b)
	return r
}

func TestTheSealWaitsLongerOnlyForAVoterWhoIsMissing(t *testing.T) {
	for name, test := range map[string]struct {
		at   time.Duration
		then func(*trio)
		want string
	}{
		"they were counted already": {10 * time.Second, func(r *trio) { r.counted = []byte{0, 2} }, "13.4s"},
		"they are counted late":     {20 * time.Second, func(r *trio) { r.counted = []byte{0, 2} }, "20.1s"},
		"another is counted":        {20 * time.Second, func(r *trio) { r.counted = []byte{2, 1} }, "25s"},
		"they are refused":          {20 * time.Second, func(r *trio) { r.name(a, nil, []uint32{9}) }, "20.1s"},
		"a stranger says so":        {20 * time.Second, func(r *trio) { r.name(Key{'c'}, nil, []uint32{9}) }, "25s"},
		"no such voter is named":    {10 * time.Second, func(r *trio) { r.name(a, []uint32{100, 1 << 31}, []uint32{9, 1 << 31}) }, "13.4s"},
	} {
		r := withAVoterMissing()
		expect(t, name+" "+r.run(test.at), name+" nothing")
		test.then(r)
		expect(t, name+" "+r.run(time.Minute), name+" "+test.want+" 1 [held lapsed]")
	}
}

func TestARestartedGatewaysVoterIsWaitedFor(t *testing.T) {
	r := withAVoterMissing()
	for _, l := range r.listeners {
		l.Released(r.job, b, &api.Release{ServingSinceMs: r.job.Spec().ClosesMs})
	}
	expect(t, r.run(time.Minute), "25s 1 [held released]")
}

// restart has the second gateway begin again now, and release the poll.
func (t *trio) restart() {
	for _, l := range t.listeners {
		l.Released(t.job, b, &api.Release{ServingSinceMs: t.now.UnixMilli()})
		l.Restarted(t.job.Id, b, t.now.UnixMilli())
	}
}

func TestARestartedGatewayWaitsForItsVoters(t *testing.T) {
	for started, sealed := range map[time.Duration]string{time.Second: "10s", 10 * time.Second: "12.4s", 12 * time.Second: "13.4s", 15 * time.Second: "16s"} {
		r := newTrio()
		r.record()
		r.run(started)
		r.restart()
		expect(t, r.run(time.Minute), sealed+" 1 [held released]")
	}
}

// Each process lives for 0.9 s, and a voter is back in line at every other one.
func TestAGatewayThatKeepsRestartingHoldsTheSealOnlyForItsVoters(t *testing.T) {
	for voterUntil, want := range map[time.Duration]string{0: "12.4s", 20 * time.Second: "21.6s"} {
		r := newTrio()
		r.record()
		r.run(10 * time.Second)
		sealed := "nothing"
		for at := 10 * time.Second; sealed == "nothing"; at += TickEvery {
			var ticketed []uint64
			if at < voterUntil && (at-10*time.Second)%(1800*time.Millisecond) == 0 {
				ticketed = []uint64{r.job.Id}
			}
			r.restart()
			for _, l := range r.listeners {
				l.Ticketed(r.now, b, uint64(at), ticketed)
			}
			sealed = r.run(at + TickEvery)
		}
		expect(t, sealed, want+" 1 [held released]")
	}
}

// Each process is heard once, and dies before it has learned of the poll. To the replicas that is one live gateway.
func TestBugAGatewayThatRestartsBeforeItCanReleaseHoldsTheSeal(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	r := newTrio()
	r.record()
	r.run(9 * time.Second)
	delete(r.hears, b)
	for at := 10 * time.Second; at <= 14*time.Second; at += time.Second {
		for _, l := range r.listeners {
			l.Heard(r.now, b)
		}
		if r.run(at) != "nothing" {
			return
		}
	}
	t.Error("4 s after the close there is no seal, though nobody is in line")
}

func TestNamedVotersDelayNoPollWhoseGatewaysAreWell(t *testing.T) {
	r := withAVoterMissing()
	r.release(b, 0, 1, 2)
	expect(t, r.run(time.Minute), "10.1s 1 [held released]")
}

// docs/promises.md has the seal due 4 s after the close. Nothing tells a voter who has left from one who is slow.
func TestBugTheSealIsOverdueForAVoterWhoHasLeft(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	if r := withAVoterMissing(); r.run(14*time.Second) == "nothing" {
		t.Errorf("a dead gateway's voter has left, and the seal comes at %s", r.run(time.Minute))
	}
}
