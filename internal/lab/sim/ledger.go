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
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// commands has all that were ever proposed. Raft's log holds only their numbers.
type commands struct {
	all []*rulespb.Command
	// forged has those that a liar made. The others have no signatures, and are taken to be sound.
	forged map[*rulespb.Command]bool
	writes int
}

func (c *commands) encode(command *rulespb.Command) []byte {
	c.all = append(c.all, command)
	return binary.BigEndian.AppendUint32(nil, uint32(len(c.all)-1))
}

// A ledger is one replica's state: the rules', and what package state keeps beside it.
type ledger struct {
	w     *world
	rules *rules.State
	// roots has a hash of the log at each size, which stands in for its Merkle root.
	roots []tlog.Hash
	jobs  []*api.Job
	// totals has what was committed for each job.
	totals map[uint64][]byte
}

// newLedger returns a network's state once its operators have registered, and it has a standing roll.
func newLedger(w *world) *ledger {
	l := &ledger{w: w, rules: must(rules.Restore(w.genesis, rules.Saved{})), roots: []tlog.Hash{{}}, totals: map[uint64][]byte{}}
	for i, command := range w.registrations {
		must(0, l.run(rules.Entry{Revision: uint64(i + 1), Time: bigBang, Command: command}).Err)
	}
	return l
}

func (l *ledger) size() uint64 { return uint64(len(l.roots) - 1) }

func (l *ledger) head() cosign.Head { return cosign.Head{N: int64(l.size()), Hash: l.roots[l.size()]} }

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

// authorise asks the real checker about what a liar has proposed.
func (l *ledger) authorise(command *rulespb.Command) error {
	if !l.w.commands.forged[command] {
		return nil
	}
	return l.w.checker.Check([]*rulespb.Command{command}, l.rules)[0]
}

func (l *ledger) run(entry rules.Entry) rules.Result {
	result := l.rules.Apply(entry)
	for _, event := range result.Events {
		next := leaf{Event: evidence.Event{Index: l.size(), Event: event}}
		if event.GetBundled() != nil {
			next.Rows = result.Rows
		} else if event.GetClosed() != nil {
			l.totals[event.Job] = entry.Command.GetTotal().GetTotal()
		}
		root := l.roots[next.Index]
		root = sha256.Sum256(must(proto.MarshalOptions{Deterministic: true}.MarshalAppend(root[:], event)))
		l.roots = append(l.roots, root)
		l.w.noteLeaf(next, root)
	}
	for _, changed := range l.rules.TakeChanges().Jobs {
		if at := l.placeOf(changed.Job.Id); at >= 0 {
			l.jobs[at] = changed.Job
		} else {
			l.jobs = append(l.jobs, changed.Job)
		}
	}
	l.w.checkDelay(l, entry.Time)
	return result
}

func (l *ledger) placeOf(id uint64) int {
	return slices.IndexFunc(l.jobs, func(job *api.Job) bool { return job.Id == id })
}

func (l *ledger) job(id uint64) (*api.Job, error) {
	if at := l.placeOf(id); at >= 0 {
		return l.jobs[at], nil
	}
	return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "there is no job %d", id)
}

// milestones returns a job as the proof of its leaves would show it.
func (l *ledger) milestones(job *api.Job) *api.Job { return l.w.recordAt(l.w.pollOf(job.Id), l.size()) }

// newWrite returns a write as a replica would propose it, with no signature.
func (w *world) newWrite(signer []byte, write *api.Write) *rulespb.Write {
	w.commands.writes++
	write.ExpiresMs = w.time().Add(2 * time.Minute).UnixMilli()
	write.Nonce = hashOf("nonce", w.commands.writes)[:16]
	return &rulespb.Write{Id: hashOf("write", w.commands.writes), Signer: signer, Write: write}
}
