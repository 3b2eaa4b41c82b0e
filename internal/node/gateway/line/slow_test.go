package line

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// A surge is one poll with three gateways, whose members each have one slow link that their streams share.
// Every voter comes to the first gateway, a second later leaves a copy at another, and goes on to the next each half minute.
// After 25 s one member is cut off for good, one is paused for 80 s, and one is restarted.
type surge struct {
	members, threshold int
	voters             int
	arriveWithin       time.Duration
	kbits              int
	// The members with even numbers have quickKbits instead, if that is set. No member then fails.
	quickKbits int
	// firstIsCutOff leaves the first gateway with its voters and no members.
	firstIsCutOff bool

	now      time.Time
	gateways [3]*Lines
	streams  [][3][]*frame // by seat and gateway
	log      []evidence.ProvedBatch
	seen     [3]int // of the log
	counted  map[uint32]bool
}

type frame struct {
	Ask
	asked time.Time
	left  int  // bytes
	void  bool // it was withdrawn too late
}

const (
	ballotBytes = 34_000
	// A sender's kernel takes so much, which cannot be called back.
	kernelBytes = 3 << 20
	surgeStep   = 50 * time.Millisecond
	surgeCloses = time.Minute
	surgeEnds   = surgeCloses + 5*time.Minute
)

// run returns how many voters were lost, and when the last was counted.
func (s *surge) run() (lost int, took time.Duration) {
	s.now, s.streams, s.counted = epoch, make([][3][]*frame, s.members), map[uint32]bool{}
	for g := range s.gateways {
		s.gateways[g] = New(Config{Capacity: 10_000, Workers: 1})
		s.gateways[g].Open(s.now, Poll{ID: 1, Members: s.members, Threshold: s.threshold, Closes: epoch.Add(surgeCloses), SealsBy: epoch.Add(surgeEnds), MaxWeight: 10_000, Place: g, Gateways: 3}, nil)
		for member := 1; member <= s.members; member++ {
			s.gateways[g].Member(s.now, 1, member, g > 0 || !s.firstIsCutOff)
		}
	}
	random := rand.New(rand.NewPCG(0, 0))
	comes := map[time.Duration][]uint32{}
	for serial := range uint32(s.voters) {
		at := time.Duration(random.Int64N(int64(s.arriveWithin))).Truncate(surgeStep)
		comes[at] = append(comes[at], serial)
	}
	for ; took < surgeEnds && len(s.counted) < s.voters; took += surgeStep {
		s.now = epoch.Add(took)
		for _, serial := range comes[took] {
			s.cast(0, serial, false)
		}
		for _, serial := range comes[took-time.Second] {
			s.cast(1+int(serial%2), serial, true)
		}
		for _, serial := range comes[took-30*time.Second] {
			s.cast(2-int(serial%2), serial, false)
		}
		for _, serial := range comes[took-time.Minute] {
			s.cast(1+int(serial%2), serial, false)
		}
		for seat := range s.streams {
			s.carry(seat, took-25*time.Second)
		}
		for g, ls := range s.gateways {
			ls.Tick(s.now)
			for actions := ls.Actions(); len(actions) > 0; actions = ls.Actions() {
				for _, action := range actions {
					s.do(g, action)
				}
			}
		}
	}
	return s.voters - len(s.counted), took
}

func (s *surge) cast(g int, serial uint32, isCopy bool) {
	if ls := s.gateways[g]; !s.counted[serial] {
		ls.Admit(s.now, 1, ls.Arrive(s.now, 1), &Ballot{Serial: serial, Weight: 1, Digest: digest(serial, 0), Copy: isCopy, Ticket: true})
	}
}

// carry moves a step's bytes over one member's link.
func (s *surge) carry(seat int, sinceFaults time.Duration) {
	kbits := s.kbits
	if s.quickKbits > 0 {
		kbits, sinceFaults = []int{s.kbits, s.quickKbits}[seat%2], -1
	}
	out := sinceFaults >= 0 && (seat == 0 || (seat == 1 && sinceFaults < 80*time.Second))
	restarts := seat == 2 && sinceFaults == 0
	var busy []int
	for g := range s.gateways {
		s.withdraw(g, seat, restarts)
		if len(s.streams[seat][g]) > 0 && !out {
			busy = append(busy, g)
		}
	}
	for _, g := range busy {
		f, share := s.streams[seat][g][0], kbits*int(surgeStep/time.Millisecond)/8/len(busy)
		f.left -= share
		if f.left > 0 {
			continue
		}
		s.streams[seat][g] = s.streams[seat][g][1:]
		if !f.void {
			s.gateways[g].Signed(s.now, f.Batch, f.Member, nil)
		}
	}
}

// withdraw ends the calls that the gateway's driver would, or all if the stream has broken.
func (s *surge) withdraw(g, seat int, broken bool) {
	ahead := 0
	s.streams[seat][g] = slices.DeleteFunc(s.streams[seat][g], func(f *frame) bool {
		unwanted := !f.Batch.LacksSignatures() && s.now.Sub(f.asked) >= 30*time.Second
		if !f.void && (broken || unwanted) {
			f.void = true
			s.gateways[g].Signed(s.now, f.Batch, f.Member, refusal(api.Reason_REASON_UNAVAILABLE))
		}
		if broken || (f.void && ahead >= kernelBytes) {
			return true
		}
		ahead += f.left
		return false
	})
}

func (s *surge) do(g int, action Action) {
	switch ls := s.gateways[g]; a := action.(type) {
	case Prepare:
		ls.Prepared(s.now, a.Batch, make([]error, len(a.Batch.Ballots)))
	case Ask:
		stream := &s.streams[a.Member-1][g]
		*stream = append(*stream, &frame{Ask: a, asked: s.now, left: ballotBytes * len(a.Batch.Ballots)})
	case Submit:
		fates, err := s.submit(a)
		ls.Submitted(s.now, a.Batch, fates, err)
	case LookUp:
		news := s.log[s.seen[g]:]
		s.seen[g] = len(s.log)
		ls.LookedUp(s.now, 1, &evidence.Fates{Batches: news}, nil)
	}
}

// submit is the ledger's rule: those that have voted must be attached, and be no more than the rest.
func (s *surge) submit(a Submit) (*evidence.Fates, error) {
	batch := &api.Batch{Certificate: new(api.Certificate)}
	for _, b := range a.Batch.Ballots {
		batch.Certificate.Entries = append(batch.Certificate.Entries, &api.Certificate_Entry{Serial: b.Serial, BallotDigest: b.Digest[:]})
		if s.counted[b.Serial] {
			batch.Skipped = append(batch.Skipped, b.Serial)
		}
	}
	if len(batch.Skipped) > len(a.Clashing) || 2*len(batch.Skipped) > len(a.Batch.Ballots) {
		return nil, refusal(api.Reason_REASON_ALREADY_VOTED, batch.Skipped...)
	}
	for _, b := range a.Batch.Ballots {
		s.counted[b.Serial] = true
	}
	batch.TotalWeight = uint64(len(s.counted))
	s.log = append(s.log, evidence.ProvedBatch{Batch: batch, Proof: new(api.LogProof)})
	return &evidence.Fates{Batches: s.log[len(s.log)-1:]}, nil
}

// The ballots would take a link 163 s of the 360, if three members had to have them all and none came twice.
func TestMembersOnSlowLinksTakeASurgeThoughSomeFail(t *testing.T) {
	for _, members := range []int{5, 11} {
		for _, within := range []time.Duration{500 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
			for _, cutOff := range []bool{false, true} {
				s := surge{members: members, threshold: members/2 + 1, voters: 300, arriveWithin: within, kbits: 500, firstIsCutOff: cutOff}
				if lost, took := s.run(); lost > 0 || took > 270*time.Second {
					t.Errorf("%d members, voters within %v, the first gateway cut off: %t: %d were lost after %v", members, within, cutOff, lost, took)
				}
			}
		}
	}
}

// These ballots would take a link 272 s of the 360.
func TestBugMembersOnSlowLinksLoseVotersOfALargerSurge(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	for _, members := range []int{5, 11} {
		for _, within := range []time.Duration{500 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
			s := surge{members: members, threshold: members/2 + 1, voters: 500, arriveWithin: within, kbits: 500}
			if lost, _ := s.run(); lost > 0 {
				t.Errorf("%d members, voters within %v: %d were lost", members, within, lost)
			}
		}
	}
}

// Each batch needs only one of the six slow members. If all get the same batches, it takes at least as long as one link would: 163 s.
func TestQuickMembersDoNotHaveEveryBatchSentToAllTheSlowOnes(t *testing.T) {
	for _, quick := range []int{3000, 100_000} {
		for _, within := range []time.Duration{3 * time.Second, 25 * time.Second} {
			s := surge{members: 11, threshold: 6, voters: 300, arriveWithin: within, kbits: 500, quickKbits: quick}
			lost, took := s.run()
			if lost > 0 || took > 160*time.Second {
				t.Errorf("%d kbit/s, voters within %v: %d were lost after %v", quick, within, lost, took)
			}
		}
	}
}

// shared is a bench whose poll has other gateways too, and closes in an hour.
func shared(t *testing.T, voters uint32) *bench {
	b := &bench{T: t, Lines: New(Config{Capacity: 10_000, Workers: maxUnderWay}), now: epoch}
	b.open(1, time.Hour)
	b.lanes[0].Gateways = 3
	for serial := range voters {
		b.cast(serial)
	}
	return b
}

// sent has the batches prepared that are due, and returns them with their number of ballots.
func (b *bench) sent() (batches []*Batch, ballots int) {
	for actions := b.Actions(); len(actions) > 0; actions = b.Actions() {
		for _, action := range actions {
			if a, ok := action.(Prepare); ok {
				batches, ballots = append(batches, a.Batch), ballots+len(a.Batch.Ballots)
				b.prepared(a.Batch)
			}
		}
	}
	return batches, ballots
}

// signAll has the members sign some batches, and the ledger take them.
func (b *bench) signAll(batches []*Batch) {
	for _, batch := range batches {
		for seat, asked := range slices.Clone(batch.asked) {
			if !asked.IsZero() {
				b.Signed(b.now, batch, seat+1, nil)
			}
		}
		b.Submitted(b.now, batch, b.logged(serials(batch.Ballots)), nil)
	}
}

func TestQuickMembersSoonHaveAllThatALaneMaySend(t *testing.T) {
	b := shared(t, 250)
	batches, _ := b.sent()
	b.until(300 * time.Millisecond)
	b.signAll(batches)
	b.sent()
	if left := len(b.lanes[0].queue); left >= ballot.MaxBatch {
		t.Errorf("after one round of 300 ms, %d ballots are kept back", left)
	}
}

// Others' work takes the members half a minute, however little this lane sends them.
func TestAWaitThatIsNotOfItsMakingKeepsNoLaneFromFinishing(t *testing.T) {
	b := shared(t, 250)
	b.lanes[0].Closes, b.lanes[0].SealsBy = epoch.Add(time.Second), epoch.Add(200*time.Second)
	for round := range time.Duration(6) {
		batches, _ := b.sent()
		b.until((round + 1) * 30 * time.Second)
		more, _ := b.sent()
		b.signAll(append(batches, more...))
	}
	if b.weight < 250 {
		t.Errorf("%d of 250 were counted", b.weight)
	}
}

// Its spare is dead too, and other batches may yet be signed.
func TestABatchThatWaitsForItsLastSignatureHoldsUpNoOthers(t *testing.T) {
	b := shared(t, 100)
	batches, _ := b.sent()
	for _, batch := range batches {
		b.Signed(b.now, batch, 1+slices.IndexFunc(batch.asked, func(at time.Time) bool { return !at.IsZero() }), nil)
	}
	b.until(backlog + slow)
	if _, ballots := b.sent(); ballots == 0 {
		t.Error("nothing more has been sent")
	}
}

// The members' round is over half of the time until the seal, so no ballot can wait for a second one.
func TestNoBallotIsKeptBackJustBeforeTheSeal(t *testing.T) {
	b := shared(t, 1)
	b.lanes[0].Closes, b.lanes[0].SealsBy = epoch.Add(4*time.Second), epoch.Add(9*time.Second)
	batches, _ := b.sent()
	b.until(3 * time.Second)
	b.signAll(batches)
	b.sent()
	b.until(3900 * time.Millisecond)
	for serial := range uint32(60) {
		b.cast(1 + serial)
		b.sent()
	}
	b.until(4200 * time.Millisecond)
	b.sent()
	if b.lanes[0].allowance(b.now) == 0 {
		t.Error("a further ballot would wait for those before it")
	}
}

// A member's last signature met a pause of 10 s, and now it hangs. One ballot waits for a moment, and then none does.
func TestASlowMemberIsWaitedForOnlyWhileOthersAreInLine(t *testing.T) {
	b := shared(t, 1)
	batches, _ := b.sent()
	batch, asked := batches[0], []int{}
	for seat, at := range batch.asked {
		if !at.IsZero() {
			asked = append(asked, seat)
		}
	}
	b.lanes[0].committee.seats[asked[0]].took = 10 * time.Second
	b.cast(1)
	b.Signed(b.now, batch, asked[1]+1, nil)
	for step := range time.Duration(30) {
		b.until(step * 100 * time.Millisecond)
		b.sent()
	}
	if spare := 3 - asked[0] - asked[1]; batch.asked[spare].IsZero() {
		t.Error("after 3 s the spare has not been asked")
	}
}
