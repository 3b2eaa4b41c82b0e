package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// commands has all that were ever proposed. Raft's log holds only their numbers.
type commands struct {
	all []*rulespb.Command
	// passed has the commands and releases whose signatures are known to hold.
	passed map[any]bool
	writes int
}

func (c *commands) encode(command *rulespb.Command) []byte {
	c.all = append(c.all, command)
	return binary.BigEndian.AppendUint32(nil, uint32(len(c.all)-1))
}

// A ledger is one replica's state: the rules', and what package state keeps beside it.
type ledger struct {
	w      *world
	rules  *rules.State
	leaves []*api.Event
	// roots has a hash of the log at each size, which stands in for its Merkle root.
	roots []tlog.Hash
	jobs  []*api.Job // by id, from 1
	// serials has who has voted in each job, and marks the leaf that counted or revoked a serial.
	serials   map[uint64][]byte
	marks     map[pass]uint64
	lastBatch map[uint64]uint64
}

type pass struct {
	job    uint64
	serial uint32
}

// newLedger returns a network's state once its operators have registered.
func newLedger(w *world) *ledger {
	founded := rules.Saved{Counters: &rulespb.Counters{Edition: rules.SecondEdition}}
	for _, account := range w.genesis.Accounts {
		founded.Accounts = append(founded.Accounts, rules.Account{Key: [32]byte(account.Key), Balance: account.Balance})
	}
	l := &ledger{
		w: w, rules: must(rules.Restore(w.genesis, founded)), roots: []tlog.Hash{{}},
		serials: map[uint64][]byte{}, marks: map[pass]uint64{}, lastBatch: map[uint64]uint64{},
	}
	for i, command := range w.registrations {
		l.run(rules.Entry{Revision: uint64(i + 1), Time: bigBang, Command: command})
	}
	return l
}

func (l *ledger) head() cosign.Head {
	return cosign.Head{N: int64(len(l.leaves)), Hash: l.roots[len(l.leaves)]}
}

func (l *ledger) apply(entry core.Entry) rules.Result {
	step := rules.Entry{Revision: maxMachines + entry.Index, Time: entry.Time, Outage: entry.Outage}
	var refusal error
	if len(entry.Command) > 0 {
		step.Command = l.w.commands.all[binary.BigEndian.Uint32(entry.Command)]
		refusal = l.authorise(step.Command)
	}
	if refusal != nil {
		step.Command = nil
	}
	result := l.run(step)
	if refusal != nil {
		result.Err = refusal
	}
	return result
}

// authorise asks the real checker about a seal. Nobody here forges any other command.
func (l *ledger) authorise(command *rulespb.Command) error {
	if command.GetSeal() == nil || l.w.commands.passed[command] {
		return nil
	}
	refusal := l.w.checker.Check([]*rulespb.Command{command}, l.rules)[0]
	// Nothing is checked against a job that is final, so that verdict is not for a replica that lags.
	open := !slices.ContainsFunc(command.GetSeal().Jobs, func(named *rulespb.Seal_Job) bool { return l.rules.Job(named.Job) == nil })
	l.w.commands.passed[command] = refusal == nil && open
	return refusal
}

func (l *ledger) run(entry rules.Entry) rules.Result {
	result := l.rules.Apply(entry)
	for _, event := range result.Events {
		l.append(event)
	}
	for _, changed := range l.rules.TakeChanges().Jobs {
		if changed.Job.Id > uint64(len(l.jobs)) {
			l.jobs = append(l.jobs, nil)
		}
		l.jobs[changed.Job.Id-1] = changed.Job
		if changed.Serials != nil {
			l.serials[changed.Job.Id] = changed.Serials
		}
	}
	l.w.checkDelay(l, entry.Time)
	return result
}

func (l *ledger) append(event *api.Event) {
	index := uint64(len(l.leaves))
	root := l.roots[index]
	root = sha256.Sum256(must(proto.MarshalOptions{Deterministic: true}.MarshalAppend(root[:], event)))
	l.leaves, l.roots = append(l.leaves, event), append(l.roots, root)
	for _, entry := range records.Counted(event.GetBatch()) {
		l.marks[pass{event.Job, entry.Serial}], l.lastBatch[event.Job] = index, index
	}
	for _, serial := range event.GetRevoked().GetSerials() {
		l.marks[pass{event.Job, serial}] = index
	}
	l.w.noteLeaf(index, event, root)
}

func (l *ledger) job(id uint64) (*api.Job, error) {
	if id == 0 || id > uint64(len(l.jobs)) {
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "there is no job %d", id)
	}
	return l.jobs[id-1], nil
}

func eventsAt(log []*api.Event, leaves []uint64) (events []evidence.Event) {
	for _, index := range leaves {
		events = append(events, evidence.Event{Index: index, Event: log[index]})
	}
	return events
}

// milestones returns a job as the proof of its leaves would show it.
func (l *ledger) milestones(job *api.Job) *api.Job {
	return must(evidence.ReadRecord(job.Id, eventsAt(l.leaves, job.Leaves)))
}

// fateLeaves follows package state's FateLeaves.
func (l *ledger) fateLeaves(job *api.Job, serials []uint32) (leaves []uint64) {
	for _, serial := range serials {
		if leaf, found := l.marks[pass{job.Id, serial}]; found {
			leaves = append(leaves, leaf)
		}
	}
	if leaf, found := l.lastBatch[job.Id]; found {
		leaves = append(leaves, leaf)
	}
	const beforeSeal, finalAndPayment = 3, 2
	switch {
	case job.Sealed != nil:
		leaves = append(leaves, job.Leaves[beforeSeal])
	case job.Final != nil:
		leaves = append(leaves, job.Leaves[len(job.Leaves)-finalAndPayment])
	}
	slices.Sort(leaves)
	return slices.Compact(leaves)
}

// proofOf returns a proof, which here is only the leaves' numbers.
func proofOf(leaves ...uint64) *api.LogProof {
	proof := new(api.LogProof)
	for _, index := range leaves {
		proof.Leaves = append(proof.Leaves, &api.LogProof_Leaf{Index: index})
	}
	return proof
}

// fates returns what a proof of some leaves would show.
func (l *ledger) fates(job *api.Job, leaves []uint64) *evidence.Fates {
	serials := make([]byte, (job.Spec().MaxVoters+7)/8)
	copy(serials, l.serials[job.Id])
	return must(evidence.ReadFates(job.Id, eventsAt(l.leaves, leaves), proofOf(leaves...), serials))
}

// newWrite returns a write as a replica would propose it, with no signature.
func (w *world) newWrite(signer []byte, write *api.Write) *rulespb.Write {
	w.commands.writes++
	write.ExpiresMs = w.time().Add(2 * time.Minute).UnixMilli()
	write.Nonce = hashOf("nonce", w.commands.writes)[:16]
	return &rulespb.Write{Id: hashOf("write", w.commands.writes), Signer: signer, Write: write}
}
