//go:build linux

package main

import (
	"net/http"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// A History is all that clients sent and got back, and all that was done to the
// processes. The checker reads nothing else. Times are Unix milliseconds.
type History struct {
	Roster       // of the genesis
	Args         string
	Began, Calm  int64 // Calm is when the last poll and fault were over
	Upgraded     int64 // when a network of version 2 was killed, to be upgraded
	Rolled       int64 `json:",omitempty"` // when the last node of version 3.1 was stopped, to be upgraded
	Edition      int   // of the genesis
	Retention    int64 // if it is short enough for history to be dropped
	Doomed       bool
	Gateways     []string
	Operators    map[string]string // hex key → node
	Funds        map[string]int64  // the genesis: hex key → amount
	Network      []byte
	Liar         string // the gateway, if any, whose listed address lies
	LiarHasKey   bool
	LyingReplica string
	Sink         string // an account that only receives

	Loss      *Loss // what came before Began, if the run has a reset with loss
	Handovers []*Handover
	Polls     []*Poll
	Rolls     [2][]Answer // to the writes that make the long polls' standing roll, and the meeting's
	Joins     []*Revoke   // each raises a roll's size to admit its Serial
	Recalls   []Recall
	Casts     []*Cast
	Revokes   []*Revoke
	Transfers []*Transfer
	Errands   []*Errand
	Sittings  []*Sitting
	Elections []*Sitting
	Proposals []*Proposal
	Reads     []Read
	ReadCount int
	Spans     []*Span
	Strikes   []*Strike
	Heads     map[string]bool // signed checkpoints, from reads and receipts
	Alarms    []string        // what the driver saw for itself, already in "promise: text" form
	Figures   map[string]int  // of what the driver did
	Stalls    []Stall         // of the machine, so that a slow host is not taken for a bug

	Jobs     int64            // at the end
	Holdings map[string]int64 // at the end: balance + stake
	Log      [][]byte         // at the end; or as it grew, if history is dropped
	Remains  []Remains
}

// A Roster is the keepers of one era.
type Roster struct {
	Signers     int
	Replicas    []string
	ReplicaKeys []string
	Keepers     []string   // their accounts
	Shards      [][]string // the nodes that have the boxes of each
}

// A Handover is a roster that keepers signed for, and when they submitted its charter.
type Handover struct {
	Roster
	Era        []byte // the id that its ceremony printed
	Sent, Done int64
}

// A Recall is what a node said when it was asked again for a receipt, or for a poll's rows: "ok", or a refusal.
type Recall struct {
	Job, At         int64
	Call, Via, Says string
	Same            bool // as the first time
}

// Remains are the leaves that one node gave after history had been dropped.
type Remains struct {
	Via    string
	At     int64
	Asked  int            // for so many of the first
	Leaves map[int]string // index → the start of its hash
}

// An Answer is what one node said to a signed write: "ok" with a number, or a refusal.
type Answer struct {
	Via, Says  string
	Number     int64
	Sent, Done int64
	Expires    int64 // when the write does
	Signers    int   // how many replicas truly signed the refusal,
	Handovers  int   `json:",omitempty"` // in the roster after so many
}

type Poll struct {
	Kind, Requester       string
	Old                   bool // it was requested from version 2
	N, T, Min             int
	Groups, GroupMin      int
	Fee, MaxWeight        int64
	Close, KeyWin, DecWin int64
	Answers               []Answer // to the one signed request
	ID                    int64
	Requests              []*Revoke // in place of Answers, on a standing roll: one for each revision that was tried
	Moves                 []*Move   // Close is that of the last which was answered "ok"
	Cancel                []Answer
	Unopened              *Word             // why a voter could not open it
	Finals                map[string]string // reader → hash of the final record
	Relayed               []Relayed         // the different records that gateways gave once it had ended, while a replica lied
	Held                  bool              // by a gateway that misuses its key
	Job                   *api.Job
	Batches               []*api.Batch // that version 2 took
	Rows                  []*api.RowProof
	Audit                 int // exit code of "quorumglass audit"
	AuditAt, AuditTook    int64
	AuditSays             string
	Result                *Result // from the public Go client
	Reports               []Report
}

type Move struct {
	Number, Closes int64
	Answers        []Answer
}

// A Report is what the command "results", "audit" or "receipt check" said of a poll that had ended, before more disks were taken.
type Report struct {
	Command, Says string
	Exit          int
	At, Took      int64
	Eras          int       // how many records of eras the receipt's file had
	Warns         bool      // that voters may have been shut out
	Totals        [][]int64 // as in a Result
}

type Relayed struct {
	Via, Asked string
	Milestones map[string]string
}

type Result struct {
	Err     string
	Picks   []int64
	Totals  [][]int64 // of all three questions: everyone's, and then each group's, or nil if it is withheld
	ShutOut []string
}

// A Cast is one submission, retried until it had a receipt or a lasting refusal.
type Cast struct {
	Job, Serial, Weight int64
	Generation, Turn    int64 `json:",omitempty"`
	Group               int
	Vote                []int64
	Digest              string
	Bad, Again          bool
	Path                string // "client", "command", "module" and "page" are the product's own; "curl…" is plain HTTP
	First               string // the first gateway that it was sent to
	Sent, Done          int64
	Tickets, Refusals   []Word
	Outcome             string // "receipt" or a reason
	Index               int64  // of the receipt's leaf
	Leaf                string // and its hash

	tickets []string // that its voter has saved
}

type Word struct {
	Gateway, Says string
	At            int64
}

// A Revoke is a write that names a revision of a roll.
type Revoke struct {
	Job, Serial int64
	Follows     int64 // the revision of the roll
	Answers     []Answer
}

type Transfer struct {
	ID, From, To   string
	Amount, Signed int64
	Skew           int64 // of the command's clock at its last try, in seconds
	Answers        []Answer
}

// A Loss is what users did before a reset that lost part of the log, and what they were told afterwards.
type Loss struct {
	Stopped    int64   // when the ledger was killed
	Ended      int64   // a poll that was complete in the copy from which it went on
	Open       []int64 // those that were open in it
	Lost, Heir int64   // one that it lacks; and one of the same organiser, signed before the reset and sent after it
	LostHead   string  // a checkpoint that is beyond the copy
	Watched    []int64 // the polls whose end a watch gave, when it resumed from the lost log
	Tries      []Try
}

// A Try is one thing that a user did after a loss. It worked if its command exited with 0, or its write or ballot was taken.
type Try struct {
	What, Says string
	Worked     bool
}

// An Errand is a poll that was made with the command or the console, given more voters and new passes, and cancelled.
type Errand struct {
	Title, Failure     string
	Began, Ended, Job  int64
	Voters             []string
	Passes             []Pass // in all the files that were written
	Replaced, RollSize int

	ByConsole bool
	Withdrawn []int64 // the passNumbers of links that the console said it had replaced
	Invited   bool
	Mailed    []Pass // one for each message
	MayRepeat int    // messages: one for each kill or hang-up, and all for each restore

	Reminded  bool     // and then left to close
	Voted     []string // those who had a receipt when the reminder fell due
	Reminders []Pass
}

// A Sitting is a club's locked poll or a union's election, with the changes of its roll that came before.
type Sitting struct {
	Title     string
	Job       int64
	Contests  []int64 `json:",omitempty"`
	Steps     []Step
	Callbacks []Callback
}

// A Step is what one command said in the end, however often it had to be run.
type Step struct {
	What, Reason, Says string
	Exit               int
	Sent, Done         int64
	Choice             int   // of a vote
	Member, Contest    int   `json:",omitempty"`
	Until              int64 `json:",omitempty"` // when proxies are to end
	SetAside           int64 `json:",omitempty"` // the weight of those papers
	Totals             []int64
	Established        bool // by an audit
}

// A Callback is a call that the organiser's server got, and its answer.
type Callback struct {
	Header http.Header
	Body   string
	At     int64
	Status int
}

// A Proposal is a change of the settings, known by its capacity, and what the command that submitted it said in the end.
type Proposal struct {
	Capacity, At int64
	Exit         int
	Says         string
}

type Pass struct {
	Serial int64 // its passNumber
	Voter  string
}

// passNumber tells a voter number's passes apart. In a poll of version 2 each has only one.
func passNumber(serial, generation int64) int64 { return serial + generation<<32 }

// A Read is one sight of something that only grows: "sink", "jobs", "log", "stage/ID", "milestone/ID", "ballots/ID", "listed/ID" or "receipt/ID/SERIAL".
// It is recorded unless it equals the highest so far. A Floor is a confirmed write, which later reads must not fall below.
type Read struct {
	Key, Via        string
	From, To, Value int64
	Floor           bool `json:",omitempty"`
}

// A Span is a time in which a node was "dead", "paused", "cut" off or "starved"; or had a bad
// "disk"; or had lost its "keys"; or was in "doubt": neither surely live nor surely not. A gateway is "unplugged" while its proxy is dead.
type Span struct {
	Node, Kind string
	From, To   int64
}

// ballotsOf names the spans in which a node's box may lack ballots. The node itself is live in them.
func ballotsOf(node string) string { return "the ballots of " + node }

type Strike struct {
	Name, Detail    string
	Nodes           []string
	Close, From, To int64
	Landed          bool
}

type Stall struct {
	What   string
	At, Ms int64
}

const forever = int64(1) << 60

func now() int64          { return time.Now().UnixMilli() }
func sleepUntil(ms int64) { time.Sleep(time.Until(time.UnixMilli(ms))) }
func nap(ms int64)        { time.Sleep(time.Duration(ms) * time.Millisecond) }
