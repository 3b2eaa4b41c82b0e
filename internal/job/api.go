package job

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/genesis"
	"github.com/quorumglass/quorumglass/internal/job/jobpb"
)

const pending = "job: the bodies follow"

// State is all that the rules remember.
type State struct{}

// An Entry is one step of the ledger.
type Entry struct {
	// Revision rises from entry to entry. It is stamped on the jobs that change.
	Revision uint64
	// Time is ledger time, which never goes back.
	Time time.Time
	// Outage is for how long before Time the ledger took no writes.
	Outage time.Duration
	// Command is nil in an entry that only moves time on.
	Command *jobpb.Command
}

// A Result is what came of an entry.
type Result struct {
	// Outcome is set if the command was accepted, now or before.
	Outcome *api.Outcome
	// Err is set if it was refused. It is or wraps an *api.Refusal.
	Err error
	// Events are the log's new leaves, and the first has the index FirstLeaf.
	// Those of deadlines come first; an accepted batch's is the last.
	Events    []*api.Event
	FirstLeaf uint64
}

// Changes lists the records to store, each once and in a fixed order.
type Changes struct {
	Counters  *jobpb.Counters // nil if unchanged
	Accounts  []Account
	Operators []*api.Operator
	Jobs      []Record
	// Answers are to be stored, and after that Forgotten ones deleted.
	Answers, Forgotten []*jobpb.Answer
	// Registries are those that new requests name. One may be stored already.
	Registries []Registry
	// Keep has the hash of an epoch key, dealing or share proof for each new
	// reference to it, and Release for each that has ended; apply Keep first.
	// A job's references outlive it: when its retention ends, release [Blobs].
	Keep, Release [][32]byte
}

// An Account is a balance. One that has been funded is kept, even when empty.
type Account struct {
	Key     [32]byte
	Balance uint64
}

// A Record is a job with its bulky parts. In [Changes], a part is nil unless it changed.
type Record struct {
	Job *api.Job
	// Key is the sum of the dealings so far: the job's key once Job.Keyed is set.
	Key []byte
	// Sum is the sum of the batches so far: the total once Job.Closed is set.
	Sum []byte
	// Serials marks who has voted, and is needed only while the job is voting.
	Serials []byte
}

// A Registry is an encoded api.Registry and its SHA-256.
type Registry struct {
	Hash [32]byte
	Data []byte
}

// Saved is the latest of each record that [Changes] has listed. Order does not matter.
type Saved struct {
	Counters  *jobpb.Counters // nil in a new network
	Accounts  []Account
	Operators []*api.Operator // those that have left, too
	Jobs      []Record        // the open ones
	Answers   []*jobpb.Answer
	// Registries must include those of the jobs that are drawing.
	Registries []Registry
}

// Restore returns the state that was saved. With nothing saved that is a new
// network's, whose first changes include the accounts of the genesis.
func Restore(g *genesis.Genesis, saved Saved) (*State, error) { panic(pending) }

// Apply fires the deadlines that are due, and then runs the entry's command.
func (s *State) Apply(entry Entry) Result { panic(pending) }

// TakeChanges returns what has changed since it was last called.
func (s *State) TakeChanges() Changes { panic(pending) }

// Check tells, cheaply and without changing anything, whether a command is worth
// verifying and logging. It needs no key part or sum. It returns a refusal, or
// the outcome of a write that is already done, or neither: go ahead.
//
// A replica that lags may refuse what a current one would not, so it should
// catch up and ask again before it passes a refusal on.
func (s *State) Check(command *jobpb.Command, now time.Time) (*api.Outcome, error) { panic(pending) }

// An ArchivedError refuses a write for a job that is final. It wraps a TooLate
// refusal, which [AnswerFinal] may overturn.
type ArchivedError struct{ Job uint64 }

func (e *ArchivedError) Error() string { panic(pending) }

// AnswerFinal answers a write that met an [*ArchivedError], given that job's record.
func AnswerFinal(record *api.Job, w *jobpb.Write) (*api.Outcome, error) { panic(pending) }

// SameBatch reports whether two certificates are for one batch, whoever signed them.
func SameBatch(a, b *api.Certificate) bool { panic(pending) }

// Blobs returns the references that [Changes] has added to Keep on a job's behalf.
func Blobs(record *api.Job) [][32]byte { panic(pending) }

// NextDeadline returns the time of the earliest deadline, or zero if no job is open.
func (s *State) NextDeadline() time.Time { panic(pending) }

// Job returns an open job, or nil.
func (s *State) Job(id uint64) *api.Job { panic(pending) }

// Record returns an open job with all of its parts, freshly encoded.
func (s *State) Record(id uint64) (Record, bool) { panic(pending) }

// OpenJobs returns the open jobs, oldest first.
func (s *State) OpenJobs() []*api.Job { panic(pending) }

// AwaitingBeacon returns the jobs that are drawing, oldest first.
func (s *State) AwaitingBeacon() []*api.Job { panic(pending) }

// Balance returns what an account holds.
func (s *State) Balance(account []byte) uint64 { panic(pending) }

// Operator returns an operator, even one that has left, or nil.
func (s *State) Operator(identity []byte) *api.Operator { panic(pending) }

// Operators returns every operator that has not left, in no order.
func (s *State) Operators() []*api.Operator { panic(pending) }

// EpochsInUse returns, in rising order, an operator's current epoch and those that open jobs have pinned.
func (s *State) EpochsInUse(identity []byte) []uint64 { panic(pending) }

// Stats are the sizes of things.
type Stats struct {
	Jobs, Leaves, Burnt                uint64
	OpenJobs, Operators, OperatorsAway int
}

// Stats counts without looking at any record.
func (s *State) Stats() Stats { panic(pending) }
