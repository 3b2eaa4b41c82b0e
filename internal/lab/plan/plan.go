// Package plan turns a workload and its seed into particular polls, votes and
// faults. It is pure: every machine that is given the same workload makes the
// same plan, and so does the checker.
package plan

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// topStake is the stake of the operator of rank 1. It is large so that rounding
// does not bend the distribution.
const topStake = 1_000_000_000

// Plan is all that the seed decides.
type Plan struct {
	Workload *workload.Workload
	Polls    []*Poll
	Strikes  []*Strike
	// These are of the election, if there is one.
	Contests                []*Poll
	Members, Constituencies int
}

// Poll is one poll of a group.
type Poll struct {
	Index     int
	Group     *workload.Group
	Requested float64
	// FirstCloses is the close that is requested, and Closes the one that any moves leave.
	FirstCloses, Closes float64
	Voters              int
	// FirstVoter is how many serials the polls before it have, which numbers voters through all of them.
	FirstVoter int
	// Seat is nil unless the poll is a contest.
	Seat *Seat
	// Extras counts the submissions beyond each voter's own ballot.
	Extras struct{ Resent, Double, Invalid, Late int }
	// changes has how often each of the voters who vote again does so.
	changes []int

	seed uint64
	// spikeAt places a spike, from 0 for the start of the voting to 1 for its end.
	spikeAt float64
}

// New makes the plan of a checked workload.
func New(w *workload.Workload) *Plan {
	p := &Plan{Workload: w}
	voters := 0
	for i := range w.Polls {
		for rank := 1; rank <= w.Polls[i].Count; rank++ {
			poll := newPoll(w, len(p.Polls), &w.Polls[i], rank)
			p.Polls, poll.FirstVoter, voters = append(p.Polls, poll), voters, voters+poll.Serials()
		}
	}
	p.seatContests()
	for i := range w.Faults {
		p.Strikes = append(p.Strikes, p.strikesOf(i)...)
	}
	return p
}

// stream returns randomness of its own for each purpose, so that changing one
// part of a workload leaves the draws of the others alone.
func stream(seed uint64, purpose string, numbers ...int) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed, purpose, numbers))))
}

func newPoll(w *workload.Workload, index int, group *workload.Group, rank int) *Poll {
	seed := w.Seed
	random := stream(seed, "poll", index)
	size := float64(group.Ballots.Largest)/math.Pow(float64(rank), group.Ballots.Zipf) + group.Loaded(w.BestRate)
	p := &Poll{Index: index, Group: group, Voters: max(group.Ballots.Smallest, int(size)), seed: seed}

	p.Requested = instant(random, group.Requested[0], group.Requested[1])
	earliest, latest := group.Closes[0], group.Closes[1]
	if earliest <= p.Requested {
		// The two ranges overlap. Leave the committee its window if there is room.
		earliest = min(p.Requested+group.Windows.KeyGen, latest)
	}
	p.FirstCloses = instant(random, earliest, latest)
	if p.Closes = p.FirstCloses; len(group.Moves) > 0 {
		p.Closes = group.LastClose()
	}
	p.spikeAt = stream(seed, "spike", index).Float64()

	// Rounding at random keeps the shares right over many small polls.
	extras := func(share float64) int { return int(share*float64(p.Voters) + random.Float64()) }
	p.Extras.Resent = extras(group.Misbehaving.Resent)
	p.Extras.Double = extras(group.Misbehaving.Double)
	p.Extras.Invalid = extras(group.Misbehaving.Invalid)
	p.Extras.Late = extras(group.Misbehaving.Late)
	// A voter with two first ballots could not make a change ahead, not knowing which will count.
	for range min(extras(group.Changes.Share), p.Voters-p.Extras.Double) {
		p.changes = append(p.changes, 1+random.IntN(group.Changes.Allowed))
	}
	return p
}

// instant draws a time in whole milliseconds, which is all that the ledger keeps.
func instant(random *rand.Rand, from, to float64) float64 {
	return math.Round((from+random.Float64()*(to-from))*1000) / 1000
}

// Deadline is the time by which the poll must be final.
func (p *Poll) Deadline() float64 { return p.Closes + p.Group.Windows.Decrypt }

// Serials is the number of credentials that the poll needs. Invalid and late
// submissions have their own, so that nothing but the check for which they are
// meant can refuse them.
func (p *Poll) Serials() int { return max(1, p.Voters+p.Extras.Invalid+p.Extras.Late) }

// SubmissionCount is the length of Submissions.
func (p *Poll) SubmissionCount() int {
	count := p.Voters + p.Extras.Resent + p.Extras.Double + p.Extras.Invalid + p.Extras.Late
	for _, changes := range p.changes {
		count += changes
	}
	return count
}

// Stakes returns each operator's stake, the largest first.
func (p *Plan) Stakes() []uint64 {
	stakes := make([]uint64, p.Workload.Network.Operators)
	for i := range stakes {
		stakes[i] = max(1, uint64(math.Round(topStake/math.Pow(float64(i+1), p.Workload.Network.StakeZipf))))
	}
	return stakes
}

// LastClose is the latest closing time of any poll.
func (p *Plan) LastClose() (last float64) {
	for _, poll := range p.Polls {
		last = max(last, poll.Closes)
	}
	return last
}

// LastDeadline is the time by which every poll must be final.
func (p *Plan) LastDeadline() (last float64) {
	for _, poll := range p.Polls {
		last = max(last, poll.Deadline())
	}
	return last
}
