package line

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
)

// openWide opens a poll of some number in 11, whose members are all in touch.
func (b *bench) openWide(id uint64, threshold int, closes time.Duration) {
	b.Open(b.now, Poll{ID: id, Members: 11, Threshold: threshold, Closes: epoch.Add(closes), SealsBy: epoch.Add(closes + time.Minute), MaxWeight: 1 << 20}, nil)
	for member := 1; member <= 11; member++ {
		b.Member(b.now, id, member, true)
	}
}

// serve carries out all actions, but members sign only for one poll. It returns the answers and releases.
func (b *bench) serve(moving uint64) (told []Action) {
	for actions := b.Actions(); len(actions) > 0; actions = b.Actions() {
		for _, action := range actions {
			switch a := action.(type) {
			case Prepare:
				b.prepared(a.Batch)
			case Ask:
				if a.Batch.Poll == moving {
					b.Signed(b.now, a.Batch, a.Member, nil)
				}
			case Submit:
				b.Submitted(b.now, a.Batch, b.logged(serials(a.Batch.Ballots)), nil)
			case LookUp:
				b.LookedUp(b.now, a.Poll, new(evidence.Fates), nil)
			case Answer, Release:
				told = append(told, a)
			}
		}
	}
	return told
}

// 2,000 voters come in the last instant of a poll, after an organiser has taken all the room that it can.
func TestPollsThatStandStillCostAnotherPollNoVoter(t *testing.T) {
	const victim, voters = 2, 2000
	for _, c := range []struct{ polls, theirs, ours int }{{2, 11, 7}, {140, 11, 11}, {1000, 7, 7}, {1000, 6, 6}, {1000, 6, 11}} {
		if testing.Short() && c.polls > 2 {
			break
		}
		b := newBench(t, Config{Capacity: 32768, Workers: 1})
		for id := range uint64(c.polls) {
			b.openWide(10+id, c.theirs, time.Hour)
			b.fill(10 + id)
			b.serve(victim)
		}
		b.until(time.Minute)
		b.openWide(victim, c.ours, time.Minute+1)
		for serial := range uint32(voters) {
			if _, err := b.admit(victim, &Ballot{Serial: serial, Weight: 1, Digest: digest(serial, 0)}); err != nil {
				t.Fatalf("%+v: voter %d got %v", c, serial, err)
			}
		}
		b.until(time.Minute + 1)
		receipts, receiptsAtRelease := 0, 0
		for _, action := range b.serve(victim) {
			if answer, ok := action.(Answer); ok && answer.Err == nil {
				receipts++
			} else if ok && answer.Ballot.InLine() {
				t.Fatalf("%+v: a ballot in line got %v", c, answer.Err)
			} else if action == (Release{Poll: victim}) {
				receiptsAtRelease = receipts
			}
		}
		if receiptsAtRelease != voters {
			t.Errorf("%+v: %d receipts, and %d before a release that turned nobody away", c, receipts, receiptsAtRelease)
		}
	}
}

// The lobby borrows the line's free places, so a third poll's voters take room from it.
func TestTheLineTakesItsPlacesBackFromPollsThatStandStill(t *testing.T) {
	b := newBench(t, Config{Capacity: 4096})
	for id := uint64(10); id < 50; id++ {
		b.stall(id, 11, time.Hour)
	}
	b.until(2 * slow)
	b.openWide(2, 7, time.Minute)
	for serial := range uint32(500) {
		b.admit(2, &Ballot{Serial: serial, Weight: 1})
	}
	for serial := range uint32(200) {
		b.cast(serial)
	}
	if l := b.lane(2); l.waiting != 500 || b.InLobby() != b.lobbySize() {
		t.Errorf("%d of its 500 voters are left, and %d are in a lobby of %d", l.waiting, b.InLobby(), b.lobbySize())
	}
}

// crowded has a line of 256 that an organiser has filled, and a poll 2 with one batch in the lobby.
func crowded(t *testing.T) (*bench, *Batch) {
	b := newBench(t, Config{Capacity: 256, Workers: 1})
	for id := uint64(10); id < 50; id++ {
		b.stall(id, 6, time.Hour)
	}
	b.until(2 * slow)
	b.serve(0)
	b.openWide(2, 7, time.Minute)
	for serial := range uint32(21) {
		b.admit(2, &Ballot{Serial: serial, Weight: 1, Digest: digest(serial, 0)})
	}
	b.serve(0)
	b.until(4 * slow)
	b.serve(0)
	batch := b.lane(2).batches[len(b.lane(2).batches)-1]
	if len(batch.Ballots) < 2 || slices.ContainsFunc(batch.Ballots, (*Ballot).InLine) {
		t.Fatalf("its last batch is %v", serials(batch.Ballots))
	}
	return b, batch
}

// The poll's ballots wait for its members, while the organiser uploads new ones to other polls of its own.
func TestBugAnOrganisersUploadsTurnAnotherPollsVotersOutOfTheLobby(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	b, _ := crowded(t)
	before := b.lane(2).shutOut()
	for id := uint64(50); id < 60; id++ {
		b.stall(id, 6, time.Hour)
	}
	if out := b.lane(2).shutOut() - before; out > 0 {
		t.Errorf("%d of an honest poll's 21 voters came in time, and were turned out", out)
	}
}

func TestVotersWhoAreTurnedOutOfTheLobbyAreToldAndCounted(t *testing.T) {
	b, batch := crowded(t)
	l := b.lane(2)
	before := l.shutOut()
	l.turnOutNewest(b.now)
	b.advance(b.now, l)
	actions := b.Actions()
	if actions[0] != (Abandon{batch}) || slices.Contains(l.batches, batch) {
		t.Errorf("the batch goes on: %v", actions[0])
	}
	for i, ballot := range batch.Ballots {
		if answer := actions[1+i].(Answer); answer.Ballot != ballot || api.ReasonOf(answer.Err) != api.Reason_REASON_OVERLOADED {
			t.Errorf("voter %d got %v", ballot.Serial, answer.Err)
		}
		if slices.Contains(slices.Concat(l.ballots, l.queue, l.asked, l.lobby), ballot) {
			t.Errorf("voter %d's ballot is still in memory", ballot.Serial)
		}
	}
	if got := l.shutOut() - before; int(got) != len(batch.Ballots) {
		t.Errorf("%d were turned out, and a release would say %d", len(batch.Ballots), got)
	}
}

// It may have been counted through another gateway, and the result must then have no warning.
func TestBugAVoterWhoIsRefusedAndThenTurnedOutIsNotLookedUp(t *testing.T) {
	b, batch := crowded(t)
	l, serial := b.lane(2), batch.Ballots[0].Serial
	l.turnAway(serial) // as it was at its first try
	l.toCheck(maxLookedUp)
	l.turnOutNewest(b.now)
	if asked := l.toCheck(maxLookedUp); !slices.Contains(asked, serial) {
		t.Errorf("the ledger is asked after %v, and not after voter %d", asked, serial)
	}
}

func TestBallotsThatLeaveAStuckQueueAreForgotten(t *testing.T) {
	b := newBench(t, roomy)
	b.cast(0, 1, 2, 3) // the first is never prepared, so the second stays at the head
	b.LookedUp(b.now, 1, &evidence.Fates{Revoked: []uint32{2, 3}}, nil)
	b.until(2 * slow)
	if left := serials(b.lane(1).queue); !slices.Equal(left, []uint32{1}) {
		t.Errorf("the queue has %v", left)
	}
}

func TestTheLobbyKeepsItsBoundsWhateverComes(t *testing.T) {
	for seed := range uint64(20) {
		random, capacity := rand.New(rand.NewPCG(seed, 0)), 1+int(seed*seed)
		b := newBench(t, Config{Capacity: capacity, Workers: 1})
		for id := uint64(2); id <= 20; id++ {
			b.openWide(id, 6+random.IntN(6), time.Duration(random.IntN(60))*time.Second)
		}
		for step := range time.Duration(3000) {
			b.until(step * 10 * time.Millisecond)
			serial := random.Uint32N(200)
			b.admit(2+random.Uint64N(19), &Ballot{Serial: serial, Weight: 1, Digest: digest(serial, byte(random.IntN(2))), Copy: step%5 == 0, Ticket: step%3 == 0})
			if step%7 != 0 {
				continue
			}
			for _, action := range b.serve(2) {
				if a, ok := action.(Answer); ok && a.Ballot.InLine() && api.ReasonOf(a.Err) == api.Reason_REASON_OVERLOADED {
					t.Fatalf("seed %d: a ballot in line was turned out", seed)
				}
			}
			if b.InLobby() > b.lobbySize() {
				t.Fatalf("seed %d: %d in a lobby of %d", seed, b.InLobby(), b.lobbySize())
			}
		}
		for _, l := range b.lanes {
			b.LookedUp(b.now, l.ID, &evidence.Fates{Ended: true}, nil)
		}
		if b.Places()+b.Reserved()+b.InLobby()+len(b.lobby.lanes)+b.stalling != 0 || b.AnyInLine() {
			t.Errorf("seed %d: at the end %d places, %d reserved and %+v are left", seed, b.Places(), b.Reserved(), b.lobby)
		}
	}
}

// A churn has members that store only so many shared copies of a ballot, and a ledger that may be out.
type churn struct {
	*bench
	out bool
	// These are by poll and serial.
	waiting, promised, counted map[[2]uint64]bool
	stored                     map[[3]uint64]int // and by member
	pollOf                     map[*Ballot]uint64
	turnedAway                 map[uint64]uint32
	turnedOut                  int
}

func (c *churn) send(poll uint64, serial uint32) {
	voter := [2]uint64{poll, uint64(serial)}
	if c.waiting[voter] || c.counted[voter] {
		return
	}
	if b, err := c.admit(poll, &Ballot{Serial: serial, Weight: 1, Digest: digest(serial, 0)}); err == nil {
		c.waiting[voter], c.promised[voter], c.pollOf[b] = true, b.InLine(), poll
	}
}

func (c *churn) store(a Ask) error {
	refusal := &api.Refusal{Reason: api.Reason_REASON_OVERLOADED}
	for _, b := range a.Batch.Ballots {
		at := [3]uint64{a.Batch.Poll, uint64(b.Serial), uint64(a.Member)}
		c.stored[at]++
		if len(a.Batch.Ballots) > 1 && c.stored[at] > price.CopiesPerGateway-price.CopiesAlone {
			refusal.Serials = append(refusal.Serials, b.Serial)
		}
	}
	if refusal.Serials == nil {
		return nil
	}
	return refusal
}

func (c *churn) carryOut(action Action) {
	var ledger error
	if c.out {
		ledger = api.Refuse(api.Reason_REASON_UNAVAILABLE, "it is out")
	}
	switch a := action.(type) {
	case Prepare:
		c.prepared(a.Batch)
	case Ask:
		c.Signed(c.now, a.Batch, a.Member, c.store(a))
	case Submit:
		c.Submitted(c.now, a.Batch, c.logged(serials(a.Batch.Ballots)), ledger)
	case LookUp:
		c.LookedUp(c.now, a.Poll, new(evidence.Fates), ledger)
	case Release:
		c.turnedAway[a.Poll] = a.TurnedAway
	case Answer:
		voter := [2]uint64{c.pollOf[a.Ballot], uint64(a.Ballot.Serial)}
		c.waiting[voter], c.counted[voter] = false, a.Err == nil
		if a.Err != nil {
			c.turnedOut++
		}
	}
}

// The ledger is out from 30 s before the close until after it, and whoever is refused tries again.
func TestChurnInAnOutageLosesNobodyInLineAndNobodyUncounted(t *testing.T) {
	const polls, voters = 12, 60
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := &churn{bench: newBench(t, Config{Capacity: 256, Workers: 1})}
		c.waiting, c.promised, c.counted = map[[2]uint64]bool{}, map[[2]uint64]bool{}, map[[2]uint64]bool{}
		c.stored, c.pollOf, c.turnedAway = map[[3]uint64]int{}, map[*Ballot]uint64{}, map[uint64]uint32{}
		for poll := range uint64(polls) {
			c.Open(c.now, Poll{ID: 2 + poll, Members: 3, Threshold: 2, Closes: epoch.Add(30 * time.Second), SealsBy: epoch.Add(time.Minute), MaxWeight: 1 << 30}, nil)
			for member := 1; member <= 3; member++ {
				c.Member(c.now, 2+poll, member, true)
			}
		}
		came := map[[2]uint64]bool{}
		for at := time.Duration(0); at < time.Minute; at += 5 * time.Millisecond {
			c.until(at)
			c.out = at < 33*time.Second
			if at < 30*time.Second { // one more poll's voters begin every two seconds
				poll, serial := 2+random.Uint64N(min(polls, 1+uint64(at/(2*time.Second)))), random.Uint32N(voters)
				came[[2]uint64{poll, uint64(serial)}] = true
				c.send(poll, serial)
			}
			for actions := c.Actions(); len(actions) > 0; actions = c.Actions() {
				for _, action := range actions {
					c.carryOut(action)
				}
			}
		}
		lost := map[uint64]uint32{}
		for voter := range came {
			if c.counted[voter] {
				continue
			}
			lost[voter[0]]++
			if c.promised[voter] || c.waiting[voter] {
				t.Errorf("seed %d: voter %v had a place, and has no receipt", seed, voter)
			}
		}
		maps.DeleteFunc(c.turnedAway, func(_ uint64, voters uint32) bool { return voters == 0 })
		if !maps.Equal(lost, c.turnedAway) || c.turnedOut == 0 {
			t.Errorf("seed %d: %d were turned out, %v are lost, and the releases say %v", seed, c.turnedOut, lost, c.turnedAway)
		}
	}
}
