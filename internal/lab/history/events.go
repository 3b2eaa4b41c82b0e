// Package history is the record of a run: all that clients sent and got back,
// and all that was done to the nodes, as lines of JSON. It is the only thing
// that the checker sees.
//
// Times are seconds from the start of the run. Nodes go by name, and polls by
// their index in the workload.
package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// Event is one line of a history. Exactly one field is set.
type Event struct {
	Run      *Run      `json:"run,omitempty"`
	Request  *Request  `json:"request,omitempty"`
	Move     *Move     `json:"move,omitempty"`
	Sighting *Sighting `json:"sighting,omitempty"`
	Opened   *Opened   `json:"opened,omitempty"`
	Tally    *Tally    `json:"tally,omitempty"`
	Cast     *Cast     `json:"cast,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
	Counted  *Counted  `json:"counted,omitempty"`
	Balances *Balances `json:"balances,omitempty"`
	Audit    *Audit    `json:"audit,omitempty"`
	Spared   *Spared   `json:"spared,omitempty"`
	Replica  *Replica  `json:"replica,omitempty"`
	Sample   *Sample   `json:"sample,omitempty"`
	Interval *Interval `json:"interval,omitempty"`
	Usage    *Usage    `json:"usage,omitempty"`
	Trouble  *Trouble  `json:"trouble,omitempty"`
	End      *End      `json:"end,omitempty"`
}

// Run begins every history.
type Run struct {
	// Part names the writer, of which a run on several machines has several.
	Part     string             `json:"part"`
	Start    time.Time          `json:"start"`
	Workload *workload.Workload `json:"workload"`
	Nodes    []Node             `json:"nodes"`
	// These come from the genesis file.
	DrawCharge uint64  `json:"draw_charge"`
	DrawWindow float64 `json:"draw_window"`
	AwayAfter  float64 `json:"away_after"`
	Retention  float64 `json:"retention"`
	// Edition is that of the rules when the network was founded.
	Edition int `json:"edition,omitempty"`
	// Keepers has the account of each replica's keeper, where keepers are paid.
	Keepers []string `json:"keepers,omitempty"`
}

// End is the last line of a part that was not cut short.
type End struct {
	Part string  `json:"part"`
	At   float64 `json:"at"`
}

// The kinds of process.
const (
	Ledger   = "ledger"
	Box      = "box" // one that is not inside a replica
	Gateway  = "gateway"
	Operator = "operator"
	Client   = "client" // the lab itself, with its relays
)

// Node is one node of the network. An operator's account has the node's name.
type Node struct {
	Name string `json:"name"`
	Kind string `json:"kind"`
	Host string `json:"host,omitempty"`
	// Shard is a box's, from 0.
	Shard int `json:"shard,omitempty"`
}

// Request is the requester's call for a poll, retries included.
type Request struct {
	Poll     int     `json:"poll"`
	Sent     float64 `json:"sent"`
	Answered float64 `json:"answered"`
	Account  string  `json:"account"`
	Fee      uint64  `json:"fee"`
	Job      uint64  `json:"job,omitempty"`
	Error    string  `json:"error,omitempty"`
}

// Move is the requester's call to move a poll's close, retries included.
type Move struct {
	Poll     int     `json:"poll"`
	Sent     float64 `json:"sent"`
	Answered float64 `json:"answered"`
	Error    string  `json:"error,omitempty"`
}

// Watch is the source of the sightings made by the stream that follows every poll.
const Watch = "watch"

// Sighting is a job's record as someone gave it.
type Sighting struct {
	Poll int     `json:"poll"`
	At   float64 `json:"at"`
	// Source is Watch, or the replica that was asked.
	Source string `json:"source"`
	// Round is 1 when the replicas are asked after the polls, and 2 at the end.
	Round  int    `json:"round,omitempty"`
	Record Record `json:"record"`
}

// Opened is the moment at which a client held a poll's key, checked against the log.
type Opened struct {
	Poll int     `json:"poll"`
	At   float64 `json:"at"`
}

// Tally is the moment at which the observer had checked a final record: its log
// proofs and, if it is Complete, its decryption shares.
type Tally struct {
	Poll   int      `json:"poll"`
	At     float64  `json:"at"`
	Counts []uint64 `json:"counts,omitempty"`
	// Wide says that the poll decrypts too many slots for its record to hold the counts.
	Wide bool `json:"wide,omitempty"`
	// Warns says that the result tells its readers that voters may have been shut out.
	Warns bool `json:"warns,omitempty"`
	// Rankings are those that a transferable vote opened, each its options from the best.
	Rankings [][]int `json:"rankings,omitempty"`
	// Fingerprint is that of the record as the log proves it.
	Fingerprint string `json:"fingerprint,omitempty"`
	Error       string `json:"error,omitempty"`
}

// Cast is one submission, from its first send to its answer, retries included.
type Cast struct {
	Poll int `json:"poll"`
	// Number is the submission's place in the poll's plan.
	Number int       `json:"number"`
	Kind   plan.Kind `json:"kind"`
	Serial int       `json:"serial"`
	Turn   int       `json:"turn,omitempty"`
	Answer []int     `json:"answer,omitempty"`
	// Ballot is the start of the ballot's digest.
	Ballot    string  `json:"ballot"`
	Scheduled float64 `json:"scheduled"`
	Sent      float64 `json:"sent"`
	Answered  float64 `json:"answered"`
	// Began is when a voter with a device of their own began to open the poll. Sent is then when they had.
	Began float64 `json:"began,omitempty"`
	// Slept and Woke are set if the voter's tab slept before it had an answer.
	Slept float64 `json:"slept,omitempty"`
	Woke  float64 `json:"woke,omitempty"`
	// Left is when its first request had been written to a connection, if that is known. It excuses nothing.
	Left float64 `json:"left,omitempty"`
	// Size is in bytes.
	Size int `json:"size,omitempty"`
	// Tries has one entry for each gateway that was tried, in the order of trying.
	Tries []Try `json:"tries,omitempty"`

	// One of these three is set. Receipt is a fingerprint of a receipt that the
	// client has verified; Refusal is a lasting reason; Error is any other end.
	Receipt string `json:"receipt,omitempty"`
	Refusal string `json:"refusal,omitempty"`
	Error   string `json:"error,omitempty"`
}

// Start returns when the voter first asked the network for anything.
func (c *Cast) Start() float64 { return cmp.Or(c.Began, c.Sent) }

// Try is all that passed between a voter and one gateway.
type Try struct {
	// Gateway is a node's name, or the URL of one that is not the network's.
	Gateway string `json:"gateway"`
	// Sent is when it was first sent the ballot or its stub. InLine is when it first
	// gave a ticket.
	Sent   float64  `json:"sent"`
	InLine *float64 `json:"in_line,omitempty"`
	// Refusal is the last one that it gave, whether or not the voter believed it.
	Refusal string `json:"refusal,omitempty"`
}

// Try returns the entry for a gateway, and adds one if it is first tried now.
func (c *Cast) Try(gateway string, now float64) *Try {
	i := slices.IndexFunc(c.Tries, func(try Try) bool { return try.Gateway == gateway })
	if i < 0 {
		i, c.Tries = len(c.Tries), append(c.Tries, Try{Gateway: gateway, Sent: now})
	}
	return &c.Tries[i]
}

// WasInLine reports whether any gateway gave the ballot a ticket.
func (c *Cast) WasInLine() bool {
	return slices.ContainsFunc(c.Tries, func(try Try) bool { return try.InLine != nil })
}

// Fault is something done to some nodes. On several machines, each logs its own
// nodes under the same ID.
type Fault struct {
	// ID names the plan's strike. It is empty for a fault that is not in the workload.
	ID string          `json:"id,omitempty"`
	Do workload.Action `json:"do"`
	// Nodes are struck, and so are all the nodes on Hosts.
	Nodes []string `json:"nodes,omitempty"`
	Hosts []string `json:"hosts,omitempty"`
	// Due is when the fault should have come and From when it had been
	// delivered. To is when it ended, and is absent if it never did.
	Due  float64  `json:"due,omitempty"`
	From float64  `json:"from"`
	To   *float64 `json:"to,omitempty"`
	// Betrays is set for a dishonest gateway that releases polls with voters still in line.
	Betrays bool `json:"betrays,omitempty"`
	// Holds is set for a dishonest gateway that never releases a poll.
	Holds bool `json:"holds,omitempty"`
	// Answers is set for replicas that serve nobody, as if paused, but go on answering their peers.
	Answers bool `json:"answers,omitempty"`
	// AtGate has the replicas that had not yet had the time to pass their recovery gate when
	// this fault came. Only the simulation can tell.
	AtGate []string `json:"at_gate,omitempty"`
	// Missed says why the fault could not be delivered.
	Missed string `json:"missed,omitempty"`
}

// Counted is the ledger's own list of the ballots in a poll's sum.
type Counted struct {
	Poll    int      `json:"poll"`
	Serials []int    `json:"serials"`
	Ballots []string `json:"ballots"`
	// Turns is given if votes may be changed. The ballots that were replaced are then listed too.
	Turns []int `json:"turns,omitempty"`
	// Batches is the number of leaves that have any of them.
	Batches int `json:"batches"`
	// AfterClose is how many of them were counted at or after the close.
	AfterClose int `json:"after_close,omitempty"`
}

// Balances are those of every account, before the first request or at the end.
type Balances struct {
	// Leaves comes with the final ones, since the whole log is read for those.
	Leaves Leaves `json:"leaves,omitzero"`

	Final    bool              `json:"final"`
	Accounts map[string]uint64 `json:"accounts"`
	// Charged is all that the log had charged each of them by then.
	Charged map[string]uint64 `json:"charged,omitempty"`
	// TimesCharged is in how many leaves.
	TimesCharged map[string]uint64 `json:"times_charged,omitempty"`
	// EachKeeper is how much of all charges the log had given to every keeper by then.
	EachKeeper uint64 `json:"each_keeper,omitempty"`
	// Forgone has, for each keeper who has been replaced, how much of that came afterwards.
	Forgone map[string]uint64 `json:"forgone,omitempty"`
}

// Verdict is what a full audit found.
type Verdict string

const (
	AuditOK          Verdict = "ok"
	AuditUnavailable Verdict = "unavailable"
	AuditFraud       Verdict = "fraud"
	AuditError       Verdict = "error" // the audit could not be made
)

// Audit is a full audit of one poll.
type Audit struct {
	Poll    int     `json:"poll"`
	From    float64 `json:"from"`
	To      float64 `json:"to"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail,omitempty"`
}

// Spared lists the polls that a run was told not to audit. The rest were drawn at random.
type Spared struct {
	Polls []int `json:"polls"`
}

// Replica is how far one replica had got, by its own word, and what its data folder held.
type Replica struct {
	Name     string  `json:"name"`
	At       float64 `json:"at"`
	Open     bool    `json:"open"`
	Revision uint64  `json:"revision"`
	Leaves   uint64  `json:"leaves"`
	Kept     uint64  `json:"kept"`
}

// Sample is the state of one machine's processes, by kind, at one moment.
type Sample struct {
	Part string  `json:"part"`
	At   float64 `json:"at"`
	// CPU is in seconds since the start. RSS is that of the largest process, in bytes.
	CPU map[string]float64 `json:"cpu"`
	RSS map[string]uint64  `json:"rss"`
	// Busy is the share of the nodes' cores that was in use, by anyone, since the last sample.
	// If the gateways have their own, it is that of the busier set. LabBusy is that of the lab's, if it has its own.
	Busy    float64 `json:"busy,omitempty"`
	LabBusy float64 `json:"lab_busy,omitempty"`
}

// Usage is what one part's processes used while polls were under way.
type Usage struct {
	Machine string  `json:"machine"`
	Cores   int     `json:"cores"`
	Seconds float64 `json:"seconds"`
	// Steal is the share of the machine's processor time that its host kept from it.
	Steal float64 `json:"steal,omitempty"`
	// Network is what the whole machine sent, and Relayed how much of that was
	// only the relay sending it on.
	Network   uint64    `json:"network"`
	Relayed   uint64    `json:"relayed"`
	Processes []Process `json:"processes"`
}

// Process is what one node used, over all the times that it was started.
type Process struct {
	Name    string  `json:"name"`
	Kind    string  `json:"kind"`
	CPU     float64 `json:"cpu"`
	PeakPSS uint64  `json:"peak_pss,omitempty"`
	// Read and Written count files and sockets alike. Disk is what reached the
	// disk, and Kept the size of the data folder at the end.
	Read    uint64 `json:"read"`
	Written uint64 `json:"written"`
	Disk    uint64 `json:"disk"`
	Kept    uint64 `json:"kept"`
}

// Trouble is something that spoils a run by itself, such as a node that
// stopped unbidden, or a replica that would not answer at the end.
type Trouble struct {
	At   float64 `json:"at"`
	What string  `json:"what"`
}
