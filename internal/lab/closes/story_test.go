package closes

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	roundTrip = 20 * time.Millisecond
	// A story has a poll with each of these windows, and they close together.
	longWindow, shortWindow = time.Hour, 40 * time.Second
	// recovery is for how long the nodes may go on failing after a fault has ended, as for an election and a start.
	recovery = 2 * intake.W
)

// A blow is a fault between two times from the close.
type blow struct {
	fault
	from, until time.Duration
}

// A story is one network's close.
type story struct {
	blows    []blow
	gateways int
	// lone has one replica, in place of three.
	lone bool
	// boxesApart gives them machines of their own, as does any fault of theirs.
	boxesApart bool
	// early has the polls closed by their chair, at the least notice before the first blow or the close.
	early bool
	// direct has no proxies, so a gateway's knock at its own URL never leaves its machine.
	direct bool
	// losesNobody owes every voter what is otherwise owed to those with tickets. Those who look their votes up need losesNoLookUp too.
	losesNobody, losesNoLookUp bool
}

func (s story) String() string {
	text := fmt.Sprintf("%d gateways,lone=%t,early=%t,direct=%t", s.gateways, s.lone, s.early, s.direct)
	for _, b := range s.blows {
		text += fmt.Sprintf(",%s from %v to %v", b.name, b.from, b.until)
	}
	return text
}

// strikes reports whether some fault has one of these words in its name.
func (s story) strikes(words ...string) bool {
	return slices.ContainsFunc(s.blows, func(b blow) bool { return slices.Contains(words, strings.Fields(b.name)[0]) })
}

// A way is what a voter has when they come, and so what they must do.
type way string

const (
	byLink    way = "with a standing link"
	byChange  way = "to change their vote"
	byNotice  way = "to change their vote from another device"
	byLookUp  way = "to look their vote up, and change it"
	byBallot  way = "with a ballot"
	byTrickle way = "with a ballot that takes 2 s to send"
)

// A voter comes at some time from the close, and keeps trying until they are told.
type voter struct {
	way
	comes time.Duration

	tickets []string
	err     error
}

var voters = []voter{
	{way: byLink, comes: -5 * time.Second}, {way: byTrickle, comes: -4 * time.Second}, {way: byChange, comes: -3 * time.Second},
	{way: byBallot, comes: -2200 * time.Millisecond}, {way: byLink, comes: -1500 * time.Millisecond}, {way: byChange, comes: -time.Second},
	{way: byTrickle, comes: -700 * time.Millisecond}, {way: byBallot, comes: -400 * time.Millisecond}, {way: byTrickle, comes: -150 * time.Millisecond},
}

// These have lost the ballots that they change. Each kind has polls of its own, so that its warning hides no other loss.
var (
	notifiers = []voter{{way: byNotice, comes: -2700 * time.Millisecond}, {way: byNotice, comes: -800 * time.Millisecond}}
	elsewhere = []voter{{way: byLookUp, comes: -3500 * time.Millisecond}, {way: byLookUp, comes: -1300 * time.Millisecond}, {way: byLookUp, comes: -600 * time.Millisecond}}
)

type poll struct {
	*bubble.Poll
	voters []voter
}

func (s *site) open(closes time.Time, window time.Duration, early bool, voters []voter) *poll {
	id := must(organising.New(s.Client).MakeRoll(s.Context(), s.Treasury, &api.MakeRoll{Registrar: keyfile.Public(s.Treasury), Size: 20}))
	spec := s.Spec(0)
	spec.ClosesMs, spec.DecryptWindowMs, spec.Changes, spec.MinBallots = closes.UnixMilli(), window.Milliseconds(), 1, 1
	if early {
		spec.EarliestCloseMs, spec.ClosesMs = spec.ClosesMs, closes.Add(time.Hour).UnixMilli()
	}
	id = must(organising.New(s.Client).RequestOnRoll(s.Context(), s.Treasury, s.Treasury, must(organising.New(s.Client).GetRoll(s.Context(), id)), spec))
	return &poll{s.Open(id), slices.Clone(voters)}
}

// prepare does what a voter did beforehand, and returns the rest.
func (s *site) prepare(p *poll, serial int) func(context.Context) error {
	v, c := &p.voters[serial], s.NewClient()
	pass, code, answers := organising.New(c).PassFor(s.Treasury, p.Job, organising.Voter{Serial: uint32(serial), Weight: 1}), ballot.NewChangeCode(), []voting.Answer{{1}}
	data := must(p.MakeChangeable(pass, code, answers)).Data
	switch v.way {
	case byChange, byNotice, byLookUp:
		must(voting.New(s.Client).Cast(s.Context(), data))
	case byBallot, byTrickle:
		must(voting.New(c).Open(s.Context(), p.ID))
	}
	return func(ctx context.Context) error {
		trace := voting.CastTrace{Ticketed: func(tickets []string) { v.tickets = tickets }}
		switch v.way {
		case byLink, byChange:
			opened, err := voting.New(c).OpenFor(ctx, pass)
			if err != nil {
				return err
			}
			if trace.Confirm = voting.New(c).Confirmation(opened); v.way == byChange {
				data = must(opened.MakeChange(pass, code, must(ballot.StubOf(data)), answers)).Data
			}
		case byNotice:
			opened, err := voting.New(c).OpenFor(ctx, pass)
			if err != nil {
				return err
			}
			made, err := voting.New(c).MakeChangeOfLast(voting.WithCastTrace(ctx, trace), opened, voting.ChangeOfLast{Pass: pass, Code: code, Answers: answers, Notice: new(voting.Notice)})
			if err != nil {
				return err
			}
			data, trace.Tickets, trace.Confirm = made.Data, v.tickets, voting.New(c).Confirmation(opened)
		case byLookUp:
			opened, err := voting.New(c).Open(ctx, p.ID)
			if err != nil {
				return err
			}
			parent, err := voting.New(c).Replaceable(ctx, opened, pass.Serial)
			for api.ReasonOf(err).Retryable() && sleep.For(ctx, time.Second) == nil {
				parent, err = voting.New(c).Replaceable(ctx, opened, pass.Serial)
			}
			if err != nil {
				return err
			}
			data = must(opened.MakeChange(pass, code, parent, answers)).Data
		case byTrickle:
			trace.Confirm = func(ctx context.Context) error { return sleep.For(ctx, 2*time.Second) }
		}
		_, err := voting.New(c).Cast(voting.WithCastTrace(ctx, trace), data)
		return err
	}
}

// An event is something that the story's own goroutine does at some time from the close.
type event struct {
	at time.Duration
	do func()
}

func (s story) play(t *testing.T) {
	t.Parallel()
	config := bubble.Config{Replicas: 3, Gateways: s.gateways, RoundTrip: roundTrip, Stopped: true}
	if s.lone {
		config.Replicas = 1
	}
	if s.boxesApart || s.strikes("boxes") {
		config.Shards = 1
	}
	if !s.direct {
		config.GatewayAddress = behind
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		at := &site{Network: n, t: t}
		for index := range n.Gateways {
			if !s.direct {
				at.proxies = append(at.proxies, n.Net.NewHost())
				at.startProxy(index)
			}
		}
		n.Start()
		begins, ends := voters[0].comes, time.Duration(0)
		notice := -intake.W - time.Second/2
		var events []event
		for _, b := range s.blows {
			var heal func()
			events = append(events, event{b.from, func() { heal = b.strike(at) }}, event{b.until, func() { heal() }})
			begins, ends, notice = min(begins, b.from), max(ends, b.until), min(notice, b.from-time.Second/2)
		}
		closes := time.Now().Add(11*time.Second - begins).Truncate(time.Millisecond)
		polls := []*poll{
			at.open(closes, longWindow, s.early, voters), at.open(closes, shortWindow, s.early, voters),
			at.open(closes, longWindow, s.early, notifiers), at.open(closes, shortWindow, s.early, notifiers),
			at.open(closes, longWindow, s.early, elsewhere),
		}
		at.leads = int(must(n.Ledger.Status(n.Context())).Leader) - 1

		ctx, cancel := context.WithDeadline(t.Context(), closes.Add(ends+bubble.Patience))
		defer cancel()
		var voting sync.WaitGroup
		for _, p := range polls {
			for serial := range p.voters {
				v, vote := &p.voters[serial], at.prepare(p, serial)
				voting.Go(func() {
					time.Sleep(time.Until(closes.Add(v.comes)))
					v.err = vote(ctx)
				})
			}
			if s.early {
				moves := notice
				if way := p.voters[0].way; way == byNotice || way == byLookUp {
					moves -= time.Second / 2 // one chair's writes take turns
				}
				move := &api.Write{Action: &api.Write_Move{Move: &api.Move{Job: p.ID, Number: 1, ClosesMs: closes.UnixMilli()}}}
				events = append(events, event{moves, func() { must(n.Client.Settle(ctx, must(n.Client.Sign(ctx, n.Treasury, move)))) }})
			}
		}
		if time.Until(closes) < -min(begins, notice) {
			t.Fatal("the polls took too long to open")
		}
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
		for _, e := range events {
			time.Sleep(time.Until(closes.Add(e.at)))
			e.do()
		}
		voting.Wait()
		for _, p := range polls {
			s.judge(at, p, closes.Add(ends+recovery))
		}
	})
}

// judge is given the time by which the network worked again.
func (s story) judge(at *site, p *poll, works time.Time) {
	record := at.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
	sealed, warned := record.GetSealed(), must(observing.New(at.Client).ShutOut(at.Context(), record)).Possible()
	var troubles []string
	for _, trouble := range sealed.GetTroubles() {
		brief := proto.CloneOf(trouble)
		brief.Gateway, brief.Url = nil, ""
		troubles = append(troubles, fmt.Sprint(at.indexOf(trouble)+1, " ", brief))
	}
	fail := func(format string, args ...any) {
		at.t.Errorf("with a window of %d s, sealed after %d ms with %v: %s",
			record.Spec().DecryptWindowMs/1000, sealed.GetTimeMs()-record.ClosesMs(), troubles, fmt.Sprintf(format, args...))
	}
	inTime, counted := works.UnixMilli() < records.LatestSeal(record), uint32(0)
	if inTime && record.Stage != api.Stage_STAGE_COMPLETE {
		fail("it has failed as %v", record.Final.GetFailure())
	}
	for _, v := range p.voters {
		if v.err == nil || v.way == byChange || v.way == byNotice || v.way == byLookUp {
			counted++
		}
		switch {
		case v.err == nil:
		case (v.tickets != nil || (s.losesNobody && (v.way != byLookUp || s.losesNoLookUp))) && inTime:
			fail("one who came at %v %s is owed a receipt, and lost: %v", v.comes, v.way, v.err)
		case !warned && record.Stage == api.Stage_STAGE_COMPLETE:
			fail("one who came at %v %s is lost with no warning: %v", v.comes, v.way, v.err)
		}
	}
	if counted != record.Turnout.GetBallots() {
		fail("%d voters have receipts, and %d are counted", counted, record.Turnout.GetBallots())
	}
	for _, trouble := range sealed.GetTroubles() {
		if index := at.indexOf(trouble); (trouble.Absent || trouble.Unreachable) && index >= s.spoils() {
			fail("the sound gateway %d is blamed", index+1)
		}
	}
}

func (s *site) indexOf(trouble *api.Trouble) int {
	return slices.IndexFunc(s.Genesis.Gateways, func(g genesis.Gateway) bool { return g.URL == trouble.Url })
}

func (s story) spoils() (count int) {
	for _, b := range s.blows {
		if count = max(count, b.spoils); s.lone && b.name == "leader cut" {
			count = max(count, ledgerCut.spoils) // it is the same fault
		}
	}
	return count
}
