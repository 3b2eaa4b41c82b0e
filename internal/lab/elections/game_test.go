package elections

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
)

const (
	funds         = 1000
	electionLasts = 2 * time.Hour
	// patience is for any one step. It only keeps a test from hanging.
	patience = 3 * time.Minute
)

// A game is one organiser's roll, and its elections.
type game struct {
	t      *testing.T
	random *rand.Rand
	front  front
	wire   *wire
	// voters and observer go straight to the gateways.
	voters   *client.Network
	observer *inner.Client

	model model
	// holders is by giver. Proxies change who has a link, and nothing in the model.
	holders map[int]int
	// links has the latest of each member's, and ended some that they had before.
	links map[int]string
	ended map[int][]string

	// restoreOld puts back a backup from earlier in the election, if there is one.
	restoreOld func()
	// closedApart says that a contest has been closed before the rest.
	closedApart bool
	// lacksHistory says that the files in use may have missed several changes, and caught up with them.
	lacksHistory bool

	story []string
	// asked counts the changes of the roll during an election, and accepted those that were made.
	asked, accepted int
}

type newFront func(t *testing.T, s stage, gateways []string) front

func play(t *testing.T, s stage, newFront newFront, seed uint64) (asked, accepted int) {
	g := &game{t: t, random: rand.New(rand.NewPCG(seed, 0)), holders: map[int]int{}, links: map[int]string{}, ended: map[int][]string{}}
	defer func() {
		switch fault := recover().(type) {
		case nil:
			t.Logf("the steps were:\n%s", strings.Join(g.story, "\n"))
		case broken:
			t.Errorf("seed %d: %v\nafter these steps:\n%s", seed, fault.error, strings.Join(g.story, "\n"))
		default:
			panic(fault)
		}
	}()
	g.wire = newWire(t, s)
	g.front = newFront(t, s, g.wire.gateways)
	g.voters = must(client.Connect(s.genesisPath, s.gateways...))
	defer g.voters.Close()
	g.observer = must(inner.New(inner.Config{Genesis: must(inner.LoadGenesis(s.genesisPath)), Gateways: s.gateways}))
	defer g.observer.Close()
	check(g.observer.Transfer(g.context(), s.treasury, g.front.account(), funds))

	g.makeRoll()
	if g.chance(3) {
		g.launch("Abandoned")
		g.changeRoll()
		g.end(step{action: cancelElection}, g.model.open(), true)
		g.restoreOld = nil
	}
	for range g.random.IntN(3) {
		g.changeRoll()
	}
	g.holdElection()
	return g.asked, g.accepted
}

func (g *game) context() context.Context {
	ctx, cancel := context.WithTimeout(g.t.Context(), patience)
	g.t.Cleanup(cancel)
	return ctx
}

func (g *game) tell(format string, args ...any) {
	g.story = append(g.story, fmt.Sprintf(format, args...))
}

func fail(format string, args ...any) { check(fmt.Errorf(format, args...)) }

// take returns the front end's verdict on a step, which any fault must leave as it would be without.
func (g *game) take(s step) (refusal error) {
	g.tell("%v", s)
	g.front.prepare(s)
	var restore func()
	if g.chance(4) {
		restore = g.front.keep()
	}
	ctx := g.context()
	if g.chance(2) {
		refusal = g.front.do(ctx, s)
	} else {
		f := g.drawFault(s)
		g.tell("\twith the fault %+v", f)
		if g.wire.during(ctx, f, func(ctx context.Context) { refusal = g.front.do(ctx, s) }) {
			g.tell("\tkilled: %v", refusal)
			if g.front.restart(ctx); refusal != nil {
				refusal = g.front.resume(ctx, s, refusal)
			}
		}
	}
	check(ctx.Err())
	if refusal != nil {
		g.tell("\trefused: %v", refusal)
	} else if restore != nil && slices.Contains([]action{launch, join, rejoin, leave, move, reweigh}, s.action) {
		g.repeatFromBackup(s, restore)
	}
	return refusal
}

// repeatFromBackup must change nothing, and pay nothing. If it is refused, the organiser finds their later backup.
// It is not tried of a new roll, for which the libraries keep no record.
func (g *game) repeatFromBackup(s step, restore func()) {
	restoreLatest := g.front.keep()
	restore()
	err := g.front.do(g.context(), s)
	if g.tell("\tagain from a backup: %v", err); err != nil {
		restoreLatest()
	}
}

func (g *game) makeRoll() {
	members := g.drawRoll()
	check(g.take(step{action: makeRoll, after: members}))
	g.model.members, g.model.paid = members, 1
	g.takeLinks()
	g.checkPayments()
}

func (g *game) launch(title string) (hasPaper bool) {
	s := step{action: launch, title: title, seats: g.drawSeats(), paper: !g.chance(4), closes: time.Now().Add(electionLasts), before: g.model.members, after: g.model.members}
	check(g.take(s))
	g.model.launch(s.seats)
	g.restoreOld, g.lacksHistory = nil, false
	g.takeLinks()
	g.checkPayments()
	return s.paper
}

func (g *game) checkPayments() {
	if paid := funds - must(g.observer.Balance(g.context(), g.front.account())); paid != g.model.paid {
		fail("the account has paid %d coins, for %d rolls and contests", paid, g.model.paid)
	}
}

func (g *game) changeRoll() {
	for _, s := range g.drawChange() {
		s.before, s.after = g.model.members, s.applyTo(g.model.members)
		refusal, isOpen := g.takeChange(s), g.model.open() != nil
		if isOpen {
			g.asked++
		}
		if refusal != nil && !isOpen {
			fail("a change was refused with no election open")
		}
		if refusal == nil {
			g.accept(s)
		}
		if refusal == nil && isOpen {
			g.accepted++
		}
		g.takeLinks() // a library's change is several calls, of which the first may have replaced the link
	}
}

// takeChange sometimes asks first of files that have missed any number of the election's steps. If they take it, they stay in use.
func (g *game) takeChange(s step) (refusal error) {
	if restoreOld := g.restoreOld; restoreOld != nil && g.chance(3) {
		restoreLatest := g.front.keep()
		g.restoreOld = nil
		g.tell("the old backup is restored")
		if restoreOld(); g.take(s) == nil {
			g.lacksHistory = true
			return nil
		}
		g.tell("the latest is restored")
		restoreLatest()
	} else if restoreOld == nil && g.model.open() != nil && g.chance(4) {
		g.tell("a backup is made")
		g.restoreOld = g.front.keep()
	}
	return g.take(s)
}

func (g *game) accept(s step) {
	g.model.setRoll(s.after)
	check(g.model.check())
	switch s.action {
	case giveProxy:
		g.holders[s.who] = s.holder
	case withdrawProxy:
		delete(g.holders, s.who)
	case endProxies:
		clear(g.holders)
	case leave:
		maps.DeleteFunc(g.holders, func(giver, holder int) bool { return giver == s.who || holder == s.who })
	}
}

func (g *game) takeLinks() {
	links := g.front.links(g.model.members)
	for who, m := range g.model.members {
		old, link := g.links[who], passIn(links[who])
		if !m.present {
			link = ""
		} else if link == "" {
			fail("nobody has a link for member %d", who)
		}
		if g.links[who] = link; old != "" && old != link {
			g.ended[who] = append(g.ended[who], old)
		}
	}
}

// passIn leaves out the gateway and any proxies, which may differ between two links of one pass.
func passIn(link string) string {
	pass, _, _ := strings.Cut(link[strings.LastIndex(link, "#")+1:], "&")
	return pass
}

// vote casts a member's ballot in one contest, which must be counted just if the model would count it.
func (g *game) vote(who, place int) {
	option, wanted := g.random.IntN(2), g.model.mayVote(who, place)
	if err := g.cast(who, place, option, g.links[who], "link"); (err == nil) != wanted {
		fail("the ballot should count: %v", wanted)
	}
	if wanted {
		g.model.vote(who, place, option)
	}
}

func (g *game) cast(who, place, option int, link, kind string) error {
	ctx := g.context()
	_, err := g.voters.Cast(ctx, client.Ballot{Link: link, Poll: g.front.polls()[place], Answers: [][]int{{option}}})
	g.tell("member %d's %s votes for option %d in contest %d: %v", who, kind, option, place, err)
	check(ctx.Err())
	return err
}

// tryEndedLinks tries the last of each member's where its vote would still be unused.
func (g *game) tryEndedLinks(place int) {
	for who := range g.model.members {
		if ended := g.ended[who]; ended != nil && !g.model.contests[place].counted[who] && g.cast(who, place, 0, ended[len(ended)-1], "ended link") == nil {
			fail("an ended link has voted")
		}
	}
}

func (g *game) holdElection() {
	const rounds = 10
	hasPaper := g.launch("Elections")
	for round := range rounds {
		if who := pick(g, g.present()); !g.chance(4) {
			for _, place := range g.model.open() {
				if g.model.mayVote(who, place) != g.chance(5) { // so some vote in part, and some try what they may not
					g.vote(who, place)
				}
			}
		}
		if open := g.model.open(); round >= rounds/2 && len(open) > 1 && g.chance(3) {
			g.endContest(pick(g, open))
		}
		g.changeRoll()
	}
	g.lastCall(hasPaper)
	g.compare(false)
	if hasPaper && g.addPaper() {
		g.compare(true)
	}
	g.checkPayments()
}

// lastCall has more members vote, so that what the changes did shows in the counts, and then ends every contest.
func (g *game) lastCall(hasPaper bool) {
	g.tryEndedLinks(pick(g, g.model.open()))
	for _, who := range g.present() {
		votes := !hasPaper || g.chance(2)
		for _, place := range g.model.open() {
			if g.model.mayVote(who, place) && (votes || g.model.contests[place].online.Ballots == 0) {
				g.vote(who, place)
			}
		}
	}
	for _, place := range g.model.open() {
		if g.model.contests[place].online.Ballots == 0 {
			g.endContest(place)
		}
	}
	if open := g.model.open(); open != nil {
		g.end(step{action: closeElection}, open, false)
	}
}

// endContest cancels one that has too few ballots to be closed.
func (g *game) endContest(place int) {
	s := step{action: closeContest, who: place}
	if g.model.contests[place].online.Ballots == 0 {
		s.action = cancelContest
	}
	g.closedApart = g.closedApart || s.action == closeContest
	g.end(s, []int{place}, s.action == cancelContest)
}

func (g *game) end(s step, places []int, cancels bool) {
	s.before, s.after = g.model.members, g.model.members
	// A close that comes late is refused, and so is a repeat of one that was made. So it is the contests' ending that counts.
	const mostTries = 4
	for tries, refusal := 1, g.take(s); refusal != nil && tries < mostTries; tries++ {
		refusal = g.front.do(g.context(), s)
		g.tell("\tonce more: %v", refusal)
	}
	for _, place := range places {
		for _, err := range g.voters.Watch(g.context(), g.front.polls()[place]) {
			check(err)
		}
		g.model.end(place, cancels)
	}
}

// addPaper lets files that have missed a change refuse, if the contests closed apart, since they may not know the roll of each close.
func (g *game) addPaper() (isAdded bool) {
	options := map[int]int{}
	for who := range g.model.members {
		if !g.chance(4) {
			options[who] = g.random.IntN(2)
		}
	}
	g.tell("papers come, with the options %v", options)
	got, refusal := g.front.strike(g.context(), slices.Sorted(maps.Keys(options)))
	if refusal != nil && g.lacksHistory && g.closedApart {
		g.tell("\trefused: %v", refusal)
		return false
	}
	check(refusal)
	want := g.model.addPaper(options)
	if slices.Sort(got); !slices.Equal(got, want) {
		fail("the papers of %v are to be counted; want %v", got, want)
	}
	check(g.model.check())
	return true
}

func (g *game) compare(hasPaper bool) {
	outcomes := must(g.front.results(g.context(), g.model.contests, hasPaper))
	g.tell("the results are %v", outcomes)
	for _, c := range g.model.contests {
		if got, has := outcomes[c.title]; c.hasResult() || has {
			check(c.compare(got))
		}
	}
}
