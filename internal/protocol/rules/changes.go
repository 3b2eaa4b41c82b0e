package rules

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// Changes lists the records to store, each once and in a fixed order.
type Changes struct {
	Counters  *rulespb.Counters // nil if unchanged
	Amended   *rulespb.Amended  // likewise
	Past      *rulespb.Past     // likewise
	Accounts  []Account
	Operators []*api.Operator
	Jobs      []Record
	Rolls     []*api.VoterRoll
	// Runs are by gateway. One with no run is to be deleted.
	Runs []*rulespb.Runs
	// Answers are to be stored, and after that Forgotten ones deleted.
	Answers, Forgotten []*rulespb.Answer
	// Unreleased are to be stored in this order, by job. One with no keys is to be deleted.
	Unreleased []*rulespb.Unreleased
	// SealedContests are by job. One with no voters is to be deleted.
	SealedContests []*rulespb.SealedContest
	// Payments are by name, and are kept for good.
	Payments []Payment
	// Registries are those that new requests name. One may be stored already.
	Registries []Registry
	// Keep has the hash of an epoch key, dealing, anchor or share proof for each new
	// reference to it, and Release for each that has ended; apply Keep first.
	// A job's references outlive it: when its retention ends, release [Blobs].
	// A piece that a Worked leaf names has none, unless it is lasting.
	Keep, Release [][32]byte
}

// An Account is a balance. An empty one leaves memory, but is stored all the
// same: see [EmptyAccountError].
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
	// Serials marks who has voted, and Revoked who may not.
	Serials, Revoked []byte

	// TurnoutOnly is set, in [Changes], if nothing of the job has changed but its turnout and its revision.
	TurnoutOnly bool
	// RollWithTurnout means that the job's Roll may then have changed too. It is the same all its life.
	RollWithTurnout bool
	// Rows yields, in [Saved] and in any order, those that a job has taken. It is read only if the job is
	// not sealed, and only for each one's serial, turn and cell. The same message may be yielded each time.
	Rows iter.Seq[*api.Row]
}

// A Roll is a roll's record, and the last generation that its leaves give each serial.
type Roll struct {
	Record      *api.VoterRoll
	Generations []*api.Generation
	// RaisedAt has, by serial, the revision that gave each of those.
	RaisedAt map[uint32]uint64
}

// A Registry is an encoded api.Registry and its SHA-256.
type Registry struct {
	Hash [32]byte
	Data []byte
}

// Blobs returns the references that [Changes] has added to Keep on a job's behalf.
func Blobs(record *api.Job) [][32]byte {
	var hashes []hash
	if details := record.Spec().GetDetailsHash(); len(details) > 0 {
		hashes = append(hashes, hash(details))
	}
	hashes = append(hashes, LockBlobs(record)...)
	for _, anchor := range record.GetAnchors() {
		hashes = append(hashes, hash(anchor.Hash))
	}
	for _, share := range record.GetShares() {
		hashes = append(hashes, hash(share.ProofHash))
	}
	return hashes
}

// A changeSet names what has changed. Records are gathered only when they are
// taken, so that a sum to which many batches were added is encoded once.
type changeSet struct {
	counters            bool
	amended             *rulespb.Amended
	past                *rulespb.Past
	accounts, operators []key
	jobs                map[*openJob]parts
	rolls               map[uint64]*roll
	answers, forgotten  []*rulespb.Answer
	registries          []Registry
	unreleased          []*rulespb.Unreleased
	sealedContests      map[uint64]*sealedContest
	payments            map[string]Payment
	keep, release       []hash
}

// parts picks among a job's bulky parts.
type parts struct{ key, ballots, revoked, turnoutOnly bool }

func (c *changeSet) markJob(j *openJob, more parts) {
	if c.jobs == nil {
		c.jobs = make(map[*openJob]parts)
	}
	if marked, ok := c.jobs[j]; ok {
		more = parts{marked.key || more.key, marked.ballots || more.ballots, marked.revoked || more.revoked, marked.turnoutOnly && more.turnoutOnly}
	}
	c.jobs[j] = more
}

func (c *changeSet) markRoll(r *roll) {
	if c.rolls == nil {
		c.rolls = make(map[uint64]*roll)
	}
	c.rolls[r.record.Id] = r
}

func (c *changeSet) markRegistry(registry Registry) {
	if !slices.ContainsFunc(c.registries, func(r Registry) bool { return r.Hash == registry.Hash }) {
		c.registries = append(c.registries, registry)
	}
}

// TakeChanges returns what has changed since it was last called.
func (s *State) TakeChanges() Changes {
	set := s.changed
	s.changed = changeSet{}

	changes := Changes{
		Amended:    set.amended,
		Past:       set.past,
		Answers:    set.answers,
		Forgotten:  slices.DeleteFunc(set.forgotten, s.answers.hasID), // a request's nonce can come back
		Registries: set.registries,
		Unreleased: set.unreleased,
		Keep:       set.keep,
		Release:    set.release,
		Runs:       s.runs.takeChanges(),
	}
	changes.SealedContests, changes.Payments = set.takeSealedContests(), set.takePayments()
	for _, id := range slices.Sorted(maps.Keys(set.rolls)) {
		changes.Rolls = append(changes.Rolls, set.rolls[id].record)
	}
	if set.counters {
		changes.Counters = s.counters()
	}
	for _, account := range distinct(set.accounts) {
		changes.Accounts = append(changes.Accounts, Account{Key: account, Balance: s.accounts[account]})
	}
	for _, identity := range distinct(set.operators) {
		op := s.operators[identity]
		changes.Operators = append(changes.Operators, op)
		if op.Left {
			delete(s.operators, identity)
		}
	}
	byID := func(a, b *openJob) int { return cmp.Compare(a.record.Id, b.record.Id) }
	for _, j := range slices.SortedFunc(maps.Keys(set.jobs), byID) {
		record := j.export(set.jobs[j])
		record.RollWithTurnout = s.isOfFourth(j)
		changes.Jobs = append(changes.Jobs, record)
	}
	return changes
}

func (s *State) counters() *rulespb.Counters {
	counters := &rulespb.Counters{Jobs: s.jobCount, Leaves: s.leafCount, Burnt: s.burnt, Bookings: s.bookings, Edition: s.edition}
	counters.SecondEditionMs, counters.Bundles = s.secondEditionMs, s.trailingBundles
	counters.JobsBeforeFourth, counters.FourthEditionMs = s.jobsBeforeFourth, s.fourthEditionMs
	counters.FifthEditionLeaf, counters.FifthEditionMs = s.fifthEditionLeaf, s.fifthEditionMs
	for _, j := range slices.SortedFunc(maps.Values(s.losing), byDeadline) {
		if j.lostMs != 0 {
			counters.Losses = append(counters.Losses, &rulespb.Counters_Loss{Job: j.record.Id, Ms: j.lostMs})
		}
	}
	return counters
}

// distinct sorts keys in place and drops the repeats.
func distinct(keys []key) []key {
	slices.SortFunc(keys, func(a, b key) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(keys)
}
