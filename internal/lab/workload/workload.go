// Package workload reads the files that say what the lab plays: a network, its
// polls and voters, and the faults that strike it. docs/lab.md has an
// example. Times are seconds from the moment every operator is registered.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
)

// Workload is one workload file.
type Workload struct {
	Name    string  `json:"name"`
	Seed    uint64  `json:"seed"`
	Profile string  `json:"profile"`
	Network Network `json:"network"`
	Polls   []Group `json:"polls"`
	Faults  []Fault `json:"faults,omitempty"`
	// Devices, if set, gives each voter a client and TLS connections of their own, and has them open the poll before they vote.
	Devices *Devices `json:"devices,omitempty"`
	// Election, if set, is the standing roll of the groups that are a Contest.
	Election *Election `json:"election,omitempty"`
	// BestRate is the receipts a second that this network gave on a ramp. Groups that have a Load are sized by it.
	BestRate float64 `json:"best_rate,omitempty"`
}

// Devices says how voters connect. A cut or a round trip puts them all behind the relay's address.
type Devices struct {
	// Addresses is how many they share, as behind carriers. With none, each has their own.
	Addresses int `json:"addresses,omitempty"`
}

// Network says which nodes run.
type Network struct {
	Ledgers   int `json:"ledgers"`
	Gateways  int `json:"gateways"`
	Operators int `json:"operators"`
	// StakeZipf gives the operator of rank r a stake in proportion to 1/r^StakeZipf.
	StakeZipf float64 `json:"stake_zipf"`
	// RoundTripMs, if set, lies between any two nodes, and between clients and nodes.
	RoundTripMs float64 `json:"round_trip_ms,omitempty"`
	// Signers is the number of replicas that make a quorum, if not a majority.
	Signers int `json:"signers,omitempty"`
	// NodeCores, if set, is how many cores all the nodes share. The lab keeps off those.
	NodeCores int `json:"node_cores,omitempty"`
	// GatewayCores, if set, is how many more the gateways have to themselves.
	GatewayCores int `json:"gateway_cores,omitempty"`
	// Shards is how many have each box as a process. With none, one is inside the replicas.
	Shards int `json:"shards,omitempty"`
	// Settings, if set, are the flags that it is founded with. Otherwise it has no capacity, and gentle prices.
	Settings string `json:"settings,omitempty"`
}

// Majority returns the least number of replicas that can make a quorum.
func (n Network) Majority() int { return n.Ledgers/2 + 1 }

// Quorum returns the number of replicas that make one.
func (n Network) Quorum() int { return max(n.Signers, n.Majority()) }

// Group is a number of like polls. Each draws its times evenly from Requested and Closes, and closes
// after its key window if those allow. Polls are indexed from 0, through all the groups.
type Group struct {
	Count       int         `json:"count"`
	Committee   int         `json:"committee"`
	Threshold   int         `json:"threshold"`
	MinBallots  int         `json:"min_ballots"`
	Question    Question    `json:"question"`
	Requested   Range       `json:"requested"`
	Closes      Range       `json:"closes"`
	Windows     Windows     `json:"windows"`
	Ballots     Ballots     `json:"ballots"`
	Arrival     Arrival     `json:"arrival"`
	Misbehaving Misbehaving `json:"misbehaving,omitzero"`

	// Groups is the number of groups of voters, of sizes 1/rank. Those with fewer than GroupMin ballots are withheld.
	Groups   int     `json:"groups,omitempty"`
	GroupMin int     `json:"group_min,omitempty"`
	Weights  Weights `json:"weights,omitzero"`
	// Breakdowns takes the place of Groups, with the number of groups in each of several that overlap.
	Breakdowns []int `json:"breakdowns,omitempty"`

	Contest Contest `json:"contest,omitempty"`
	Changes Changes `json:"changes,omitzero"`
	Moves   []Move  `json:"moves,omitempty"`

	// Comes, if set, is when the voters do, in place of the whole voting time.
	Comes Range `json:"comes,omitempty"`
	// Load takes the place of Ballots: over that time, each poll's voters come at so many times the best rate.
	Load   float64 `json:"load,omitempty"`
	Asleep Asleep  `json:"asleep,omitzero"`
}

// Asleep has a Share of the voters' tabs sleep For some seconds, if they still have no answer soon after they send.
type Asleep struct {
	Share float64 `json:"share"`
	For   Range   `json:"for"`
}

// Loaded returns how many voters the group's Load gives each of its polls.
func (g *Group) Loaded(bestRate float64) float64 {
	if len(g.Comes) != 2 {
		return 0
	}
	return g.Load * bestRate * (g.Comes[1] - g.Comes[0])
}

// Changes has a Share of the voters vote again, from once to Allowed times.
type Changes struct {
	Allowed int     `json:"allowed"`
	Share   float64 `json:"share"`
}

// A Move is the organiser's moving of the close, At one time and To another.
type Move struct {
	At float64 `json:"at"`
	To float64 `json:"to"`
}

// LastClose is the latest time at which one of the group's polls closes, after any moves.
func (g *Group) LastClose() float64 {
	if n := len(g.Moves); n > 0 {
		return g.Moves[n-1].To
	}
	return g.Closes[1]
}

// MaxBreakdowns is the most that a roll can have.
const MaxBreakdowns = 8

// GroupCounts returns the number of groups in each breakdown.
func (g *Group) GroupCounts() []int {
	if g.Groups > 0 {
		return []int{g.Groups}
	}
	return g.Breakdowns
}

// LeastReleased is the poll's group minimum. The network takes none below 2.
func (g *Group) LeastReleased() int {
	if len(g.GroupCounts()) == 0 {
		return 0
	}
	return max(g.GroupMin, 2)
}

// Weights gives the voter of rank r a weight of max(1, Largest/r^Zipf).
type Weights struct {
	Largest uint64  `json:"largest"`
	Zipf    float64 `json:"zipf"`
}

// Question is what a poll asks.
type Question struct {
	Kind    QuestionKind `json:"kind"`
	Options int          `json:"options"`
	// Max is the most picks of an approval, the top score or number, a budget, or a quadratic vote's credits.
	Max int `json:"max,omitempty"`
	// Optional lets a score or a number be [NoAnswer].
	Optional bool `json:"optional,omitempty"`
	// Ties lets ranked options share a place, or be [NoAnswer], which comes last.
	Ties bool `json:"ties,omitempty"`
	// Seats is how many a transferable vote fills.
	Seats int `json:"seats,omitempty"`
}

// NoAnswer is the value of an option that a voter passes over.
const NoAnswer = -1

// Ranks reports whether an answer gives each option a place.
func (q Question) Ranks() bool { return q.Kind == Ranking || q.Kind == Borda || q.Kind == STV }

// MostVotes is how many quadratic votes the credits buy for one option.
func (q Question) MostVotes() int { return int(math.Sqrt(float64(q.Max))) }

// QuestionKind is the way in which a question is answered.
type QuestionKind string

const (
	Single    QuestionKind = "single"
	Approval  QuestionKind = "approval"
	Score     QuestionKind = "score"
	Number    QuestionKind = "number" // with its variance
	Budget    QuestionKind = "budget"
	Quadratic QuestionKind = "quadratic"
	Ranking   QuestionKind = "ranking"
	Borda     QuestionKind = "borda"
	STV       QuestionKind = "stv"
)

// Range is [from, to]. It is a slice because JSON would let an array be too long.
type Range []float64

// Windows are the seconds that a committee has for each of its tasks.
type Windows struct {
	KeyGen  float64 `json:"keygen"`
	Decrypt float64 `json:"decrypt"`
}

// Ballots gives the group's poll of rank r max(Smallest, Largest/r^Zipf) voters.
type Ballots struct {
	Largest  int     `json:"largest"`
	Zipf     float64 `json:"zipf"`
	Smallest int     `json:"smallest"`
}

// Arrival is how ballots spread over the voting time.
type Arrival string

const (
	Even    Arrival = "even"
	Opening Arrival = "opening" // half in the first tenth
	Surge   Arrival = "surge"   // half in the last tenth
	Spike   Arrival = "spike"   // nine tenths in one minute
	Ramp    Arrival = "ramp"    // from nothing to twice the mean
)

// Misbehaving gives the extra submissions, as shares of a poll's voters.
type Misbehaving struct {
	Resent  float64 `json:"resent,omitempty"`
	Double  float64 `json:"double,omitempty"`
	Invalid float64 `json:"invalid,omitempty"`
	Late    float64 `json:"late,omitempty"`
}

// Fault is something done to some nodes, at a time or when a poll reaches a stage.
type Fault struct {
	At    *float64 `json:"at,omitempty"`
	On    *Trigger `json:"on,omitempty"`
	Every float64  `json:"every,omitempty"`
	Until *float64 `json:"until,omitempty"`

	Do  Action   `json:"do"`
	For *float64 `json:"for,omitempty"`
	Age float64  `json:"age,omitempty"`

	Target Target  `json:"target"`
	Count  int     `json:"count,omitempty"`
	Share  float64 `json:"share,omitempty"`
	Poll   *int    `json:"poll,omitempty"`
}

// Trigger is the moment at which a poll enters a stage.
type Trigger struct {
	Poll  int   `json:"poll"`
	Stage Stage `json:"stage"`
}

// Stage is a stage of a poll that can trigger a fault.
type Stage string

const (
	KeyGen  Stage = "keygen"
	Voting  Stage = "voting"
	Decrypt Stage = "decrypt"
)

// Action is what a fault does.
type Action string

const (
	Kill     Action = "kill"
	Pause    Action = "pause"
	Cut      Action = "cut"
	Split    Action = "split" // a replica is cut off from its peers, but not from clients
	Wipe     Action = "wipe"
	Rollback Action = "rollback"
	Slow     Action = "slow"
	Replace  Action = "replace" // a keeper is lost with its keys, and the others seat a newcomer
)

// Actions lists every action.
var Actions = []Action{Kill, Pause, Cut, Split, Wipe, Rollback, Slow, Replace}

// Cuts reports whether the fault is in the network, and so needs the relay.
func (a Action) Cuts() bool { return a == Cut || a == Split }

// LosesData reports whether the node comes back without what it had stored.
func (a Action) LosesData() bool { return a == Wipe || a == Rollback || a == Replace }

// EndsProcess reports whether the node has to be started again.
func (a Action) EndsProcess() bool { return a == Kill || a.LosesData() }

// Target says which nodes a fault strikes.
type Target string

const (
	Operators       Target = "operators"
	BusiestOperator Target = "busiest-operator"
	Committee       Target = "committee"
	Combiner        Target = "combiner"
	Gateway         Target = "gateway"
	LedgerLeader    Target = "ledger-leader"
	LedgerFollower  Target = "ledger-follower"
	AllLedgers      Target = "all-ledgers"
	Box             Target = "box"
	Shard           Target = "shard"  // all of its boxes
	Keeper          Target = "keeper" // a replica, and its box in each shard
)

// OfPoll reports whether the target is found on a poll's committee.
func (t Target) OfPoll() bool { return t == Committee || t == Combiner }

// OfLedger reports whether the target is one or more replicas.
func (t Target) OfLedger() bool { return t == LedgerLeader || t == LedgerFollower || t == AllLedgers }

// Load reads the workload at path.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse decodes and checks a workload. An unknown key is an error.
func Parse(data []byte) (*Workload, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	w := new(Workload)
	if err := decoder.Decode(w); err != nil {
		return nil, fmt.Errorf("not a workload: %w", err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return nil, errors.New("not a workload: there is more after its closing brace")
	}
	if err := w.Check(); err != nil {
		return nil, fmt.Errorf("invalid workload: %w", err)
	}
	return w, nil
}

// PollCount is the number of polls in all groups.
func (w *Workload) PollCount() (n int) {
	for _, group := range w.Polls {
		n += group.Count
	}
	return n
}

// Group returns the group of the poll with the given index, or nil.
func (w *Workload) Group(poll int) *Group {
	for i := range w.Polls {
		if poll >= 0 && poll < w.Polls[i].Count {
			return &w.Polls[i]
		}
		poll -= w.Polls[i].Count
	}
	return nil
}
