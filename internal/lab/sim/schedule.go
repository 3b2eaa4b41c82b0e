package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// A Schedule is all that a run depends on.
type Schedule struct {
	Seed uint64
	// Workload has the network and the polls, whose one question has three options. Its faults are ignored.
	Workload *workload.Workload
	Faults   []Fault
	Lie      Lie
	// Revoked is the share of voters whose passes the registrar tries to replace. Half of them vote with the new one.
	Revoked float64
	// Standing gives all the polls one roll, in which the pass of a voter who has voted can be replaced too.
	Standing bool
	// Changing is the share of voters who change their votes, and of those who do so again.
	Changing float64
	// Moved, if not zero, is by how many seconds the organiser tries to move each close, to where the workload has it.
	Moved float64
	// Upload is how long a whole ballot takes to send, as on a slow link.
	Upload time.Duration
	// Line is how many ballots a gateway has room for, and Disk the longest that a sync takes.
	Line int
	Disk time.Duration
	// LeastWindow is the network's min-window, if over a millisecond. It changes the network's id, and so the draws.
	LeastWindow time.Duration
	// Warm spares members the call for a proof of the log at the start of a watch.
	Warm bool
	// Rush has gateways take a late answer for a queue, as they do in a rush.
	Rush bool
	// OverIssued gives a poll room for only two thirds of its voters' weight.
	OverIssued bool
	// Skew, if not zero, is how wrong the clocks are of about half the gateways and members, and from some moment of one replica.
	Skew time.Duration
}

// A Fault strikes up to Count machines, and heals. Its times are in seconds.
type Fault struct {
	At, For float64
	Do      Harm
	Whom    Target
	Count   int
	// Number, if not zero, names the one machine of its kind that is struck.
	Number int
}

// A Harm is what a fault does.
type Harm string

const (
	Kill     Harm = "kill"
	PowerCut Harm = "power cut" // loses what was not synced, and closes no connection
	Wipe     Harm = "wipe"
	Rollback Harm = "rollback"
	Pause    Harm = "pause"
	Cut      Harm = "cut"
	Split    Harm = "split" // it is cut off from the replicas, and from nobody else
	Starve   Harm = "starve"
	SlowLink Harm = "slow link"

	// These are for replicas, which go on answering.
	HungDisk Harm = "hung disk"        // no sync of the log or of a blob ends
	HungKeys Harm = "hung keys folder" // no sync of the floor ends
	Lag      Harm = "lag"              // it takes entries, and applies none; a gateway reads no leaf
)

// A Target says among which machines a fault picks.
type Target string

const (
	Leader       Target = "the leader"
	Replicas     Target = "replicas"
	FirstGateway Target = "the first gateway" // of the first poll's voters
	Gateways     Target = "gateways"
	Members      Target = "members"
	Boxes        Target = "boxes" // that run apart
)

// A Lie is what a schedule's one dishonest party does, if it has one.
type Lie string

const (
	HoldsForEver      Lie = "holds for ever"
	HoldsAnothersPoll Lie = "holds a poll not its own"
	ClearsFalsely     Lie = "clears falsely"
	Replays           Lie = "replays and overlaps bundles"
	RefusesFalsely    Lie = "refuses falsely"
	AnswersFalsely    Lie = "answers falsely"
	Forges            Lie = "forges beats, rows and totals"
	AddsFalsely       Lie = "adds up falsely"
)

// Quiet returns a schedule with one poll of some voters, which closes at 6 s, and no fault.
func Quiet(seed uint64, signers, replicas int, roundTripMs float64, voters int) *Schedule {
	return &Schedule{Seed: seed, Line: 1 << 16, Disk: 2 * time.Millisecond, Workload: &workload.Workload{
		Name: "simulation", Seed: seed, Profile: profile.String(),
		Network: workload.Network{Ledgers: replicas, Signers: signers, Gateways: 3, Operators: 5, RoundTripMs: roundTripMs},
		Polls: []workload.Group{{
			Count: 1, Committee: 5, Threshold: 3, MinBallots: 1,
			Question:  workload.Question{Kind: workload.Single, Options: options},
			Requested: workload.Range{0, 0.2}, Closes: workload.Range{6, 6},
			Windows: workload.Windows{KeyGen: 10, Decrypt: 20},
			Ballots: workload.Ballots{Largest: voters, Smallest: voters}, Arrival: workload.Even,
		}},
	}}
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// Draw returns the schedule that a seed stands for.
func Draw(seed uint64) *Schedule {
	s := drawFaults(seed)
	s.drawPath(rand.New(rand.NewPCG(seed, 4)))
	return s
}

// drawFaults draws the network, the polls, the lie and the faults. Tests of old bugs name its seeds, so it must not change.
func drawFaults(seed uint64) *Schedule {
	random := rand.New(rand.NewPCG(seed, 1))
	size := pick(random, [2]int{1, 1}, [2]int{2, 3}, [2]int{2, 3}, [2]int{3, 5}, [2]int{4, 5}, [2]int{5, 7})
	s := Quiet(seed, size[0], size[1], pick(random, 0.0, 10, 40, 80), pick(random, 2, 6, 12, 24))
	s.Revoked, s.Disk = pick(random, 0, 0.1, 0.3), pick(random, time.Millisecond, 5*time.Millisecond, 20*time.Millisecond)
	network, group := &s.Workload.Network, &s.Workload.Polls[0]
	network.Gateways = pick(random, 1, 2, 3, 3, 4)
	committee := pick(random, [2]int{2, 3}, [2]int{3, 4}, [2]int{3, 5})
	group.Threshold, group.Committee, network.Operators = committee[0], committee[1], committee[1]+random.IntN(2)
	group.Count, group.MinBallots = pick(random, 1, 1, 1, 2), pick(random, 1, 2, 5)
	group.Closes, group.Windows.Decrypt = workload.Range{6, 6.5}, pick(random, 8.0, 14, 20, 30)
	group.Arrival = pick(random, workload.Even, workload.Surge, workload.Surge)
	group.Misbehaving = workload.Misbehaving{Resent: 0.15, Double: pick(random, 0.1, 0.5), Invalid: 0.1, Late: 0.1}
	if random.IntN(3) == 0 {
		s.drawLie(random)
	}
	// A network survives the loss of a minority of its disks.
	disks := (network.Ledgers - 1) / 2
	for range pick(random, 0, 1, 1, 2, 2, 3, 4, 6) {
		s.Faults = append(s.Faults, drawFault(random, *network, &disks))
	}
	return s
}

// drawPath adds rolls, changes, moves, shards and full queues.
func (s *Schedule) drawPath(random *rand.Rand) {
	network, group := &s.Workload.Network, &s.Workload.Polls[0]
	s.Standing, s.Changing, s.Moved = random.IntN(3) == 0, pick(random, 0, 0, 0.4), pick(random, 0.0, 0, 0, 0, -2, 3)
	if random.IntN(3) == 0 {
		s.Line = max(2, group.Ballots.Largest/2)
	}
	network.Shards = pick(random, 0, 0, 0, 1, 2)
	if s.Lie == "" && network.Ledgers > 1 && network.Shards > 0 && random.IntN(6) == 0 {
		s.Lie = AddsFalsely
	}
	disks := network.Quorum() - 1
	for range min(network.Shards, 1) * random.IntN(3) {
		f := drawFault(random, *network, new(int))
		f.Whom, f.Count, f.Do = Boxes, 1+random.IntN(network.Ledgers), pick(random, Kill, PowerCut, Wipe, Wipe, Pause, Cut, Starve, SlowLink)
		if f.Do == Wipe {
			f.Count = min(f.Count, disks)
			disks -= f.Count
		}
		if f.Count > 0 {
			s.Faults = append(s.Faults, f)
		}
	}
}

// DrawHarsh returns the schedule that [Draw] does, made worse: with long faults, disks that hang,
// replicas that lag, wrong clocks, a replica that answers falsely, or too much weight.
func DrawHarsh(seed uint64) *Schedule { return Draw(seed).harshened() }

// WithLongWindows gives schedules such windows as real polls have, in which a seal awaits a failed gateway's voters.
func WithLongWindows(draw func(seed uint64) *Schedule) func(seed uint64) *Schedule {
	return func(seed uint64) *Schedule {
		s := draw(seed)
		s.Workload.Polls[0].Windows.Decrypt = pick(rand.New(rand.NewPCG(seed, 5)), 90.0, 200, 600, 3600)
		return s
	}
}

func (s *Schedule) harshened() *Schedule {
	random := rand.New(rand.NewPCG(s.Seed, 3))
	if random.IntN(2) == 0 {
		s.lengthened()
	}
	for i, f := range s.Faults {
		if (f.Whom == Leader || f.Whom == Replicas) && random.IntN(2) == 0 {
			s.Faults[i].Do = pick(random, HungDisk, HungKeys, Lag)
		}
	}
	s.Skew = pick(random, 0, 0, 0, 0, -time.Hour, -3*time.Second, 3*time.Second, time.Hour)
	if s.Lie == "" && s.Workload.Network.Ledgers > 1 && random.IntN(4) == 0 {
		s.Lie = AnswersFalsely
	}
	if random.IntN(4) == 0 {
		s.OverIssued, s.Workload.Polls[0].Weights = true, workload.Weights{Largest: 12, Zipf: 0.5}
	}
	return s
}

// lengthened makes every fault last four times as long. Outages can then hold a
// request up until its close, so the network needs a least window, as a real one has.
func (s *Schedule) lengthened() *Schedule {
	s.LeastWindow = 2 * time.Second
	for i := range s.Faults {
		s.Faults[i].For *= 4
	}
	return s
}

func (s *Schedule) drawLie(random *rand.Rand) {
	network := s.Workload.Network
	lies := []Lie{HoldsAnothersPoll}
	if network.Gateways > 1 {
		lies = append(lies, HoldsForEver, ClearsFalsely, Replays, Replays)
	}
	if network.Ledgers > 1 {
		lies = append(lies, RefusesFalsely, RefusesFalsely, Forges)
	}
	s.Lie = pick(random, lies...)
}

func drawFault(random *rand.Rand, network workload.Network, disks *int) Fault {
	upTo := func(most float64) float64 { return math.Round(1000*most*random.Float64()) / 1000 }
	f := Fault{
		At:   pick(random, 5.7+upTo(1), 5.7+upTo(1), 4+upTo(2.5), 2+upTo(4), 6+upTo(4)),
		For:  0.01 + upTo(pick(random, 0.5, 2, 4, 4, 10)),
		Do:   pick(random, Kill, Kill, PowerCut, Wipe, Rollback, Pause, Pause, Cut, Cut, Split, Starve, SlowLink),
		Whom: pick(random, Leader, Replicas, Replicas, FirstGateway, Gateways, Members), Count: 1,
	}
	if random.IntN(10) == 0 {
		f.At, f.For = upTo(1.5), min(f.For, 1.5) // while the key is made
	}
	if most := map[Target]int{Replicas: network.Ledgers, Gateways: network.Gateways, Members: network.Operators}[f.Whom]; most > 0 {
		f.Count = pick(random, 1, 1+random.IntN(most), most)
	}
	ofLedger := f.Whom == Leader || f.Whom == Replicas
	switch losesData := f.Do == Wipe || f.Do == Rollback; {
	case f.Do == Split && (!ofLedger || network.Ledgers == 1):
		f.Do = Cut
	case losesData && ofLedger && *disks == 0:
		f.Do = PowerCut
	case losesData && ofLedger:
		f.Count = min(f.Count, *disks)
		*disks -= f.Count
	}
	return f
}

func (s *Schedule) String() string {
	network, group := s.Workload.Network, s.Workload.Polls[0]
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d: %d of %d replicas, %d gateways, %d operators, %v ms round trips\n",
		s.Seed, network.Quorum(), network.Ledgers, network.Gateways, network.Operators, network.RoundTripMs)
	fmt.Fprintf(&text, "  polls: %d, of %d voters, by %d of %d members, with %v s to decrypt\n",
		group.Count, group.Ballots.Largest, group.Threshold, group.Committee, group.Windows.Decrypt)
	fmt.Fprintf(&text, "  shards apart: %d; room for %d ballots; a standing roll: %v; %v change their votes; the close moves by %v s\n",
		network.Shards, s.Line, s.Standing, s.Changing, s.Moved)
	if s.OverIssued {
		fmt.Fprintln(&text, "  the passes weigh more than a poll holds")
	}
	if s.Skew != 0 {
		fmt.Fprintf(&text, "  some clocks are %v ahead\n", s.Skew)
	}
	if s.Lie != "" {
		fmt.Fprintf(&text, "  one party %s\n", s.Lie)
	}
	for _, f := range s.Faults {
		fmt.Fprintf(&text, "  at %.3f s for %.3f s: %s, %s (%d)\n", f.At, f.For, f.Do, f.Whom, f.Count)
	}
	return text.String()
}
