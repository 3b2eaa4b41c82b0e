package core

import (
	"encoding/binary"
	"fmt"
	"time"
)

func violated(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

// The judge sees every replica, and is the application on each.
type judge struct {
	// The history is whatever was first applied anywhere at each index.
	digests map[uint64]uint64
	entries []Entry
	last    uint64

	proposedAt []time.Duration   // by command
	appliedAt  map[uint64]uint64 // command → index
	leaders    map[uint64]uint64 // term → boot id
	deadlines  []time.Time       // in order
	blobs      int

	reads, snapshots, rebuilds int
	// lies is set while a liar is about, which can split the history and lead any term.
	lies bool
}

func newJudge() judge {
	return judge{digests: map[uint64]uint64{}, appliedAt: map[uint64]uint64{}, leaders: map[uint64]uint64{}}
}

func (j *judge) newCommand(now time.Duration) []byte {
	j.proposedAt = append(j.proposedAt, now)
	return binary.BigEndian.AppendUint64(nil, uint64(len(j.proposedAt)-1))
}

func (j *judge) deadlineAfter(p Progress) time.Time {
	for _, deadline := range j.deadlines {
		if deadline.UnixNano() > p.Time {
			return deadline
		}
	}
	return time.Time{}
}

func (j *judge) apply(m *machine, im *image, a Apply) {
	for _, e := range a.Entries {
		if e.Index <= im.Applied.Index || e.Time.UnixNano() < im.Applied.Time {
			violated("replica %d goes back from %+v to %+v", m.id, im.Applied, e)
		}
		ahead := e.Time.Sub(genesisTime.Add(m.w.now))
		if ahead > stampSlack || (ahead > 0 && !j.lies) {
			violated("entry %d is %v ahead of the true time", e.Index, ahead)
		}
		j.skipTo(m, im, e.Index-1)
		im.Applied.Index, im.Applied.Time = e.Index, e.Time.UnixNano()
		im.digest = mix(im.digest, e.Index, uint64(e.Time.UnixNano()), uint64(e.Outage), j.applyCommand(m, e))
		j.record(m, e.Index, im.digest)
		if m.w.notary != nil {
			m.log(im, e)
		}
		if e.Index > j.last {
			j.last, j.entries = e.Index, append(j.entries, e)
		}
	}
	j.skipTo(m, im, a.Through.Index)
	im.Applied = a.Through
}

// skipTo records the entries that the application is not shown. One of them may
// stand where another replica applied a command.
func (j *judge) skipTo(m *machine, im *image, index uint64) {
	for skipped := im.Applied.Index + 1; skipped <= index; skipped++ {
		j.record(m, skipped, im.digest)
	}
}

func mix(digest uint64, values ...uint64) uint64 {
	for _, v := range values {
		digest = (digest ^ v) * 0x9e3779b97f4a7c15
		digest ^= digest >> 29
	}
	return digest
}

func (j *judge) record(m *machine, index, digest uint64) {
	if first, ok := j.digests[index]; ok && first != digest && !j.lies {
		violated("replica %d has a different history at entry %d", m.id, index)
	}
	j.digests[index] = digest
}

func (j *judge) applyCommand(m *machine, e Entry) uint64 {
	if len(e.Command) == 0 {
		return 0
	}
	command := binary.BigEndian.Uint64(e.Command)
	if first, ok := j.appliedAt[command]; ok && first != e.Index && !j.lies {
		violated("command %d is applied at both %d and %d", command, first, e.Index)
	}
	j.appliedAt[command] = e.Index
	if m.proposals[e.Proposal] {
		delete(m.proposals, e.Proposal)
		m.confirmed[e.Proposal] = true
	}
	return command + 1
}

func (j *judge) observe(m *machine, out Output) {
	n := m.node
	if out.Fatal != nil {
		violated("replica %d stops: %v", m.id, out.Fatal)
	}
	if n.leading != nil {
		if boot, ok := j.leaders[n.leading.term]; ok && boot != n.boot && !j.lies {
			violated("term %d has two leaders", n.leading.term)
		} else if !ok {
			m.w.tracef("%d leads term %d", m.id, n.leading.term)
		}
		j.leaders[n.leading.term] = n.boot
	}
	for _, failed := range out.Failed {
		delete(m.proposals, failed.ID)
	}
	for _, read := range out.Reads {
		if read.Err != nil {
			continue
		}
		j.reads++
		if m.disk.Applied.Index < m.reads[read.ID] && !j.lies {
			violated("a read on replica %d sees %d, after %d was applied", m.id, m.disk.Applied.Index, m.reads[read.ID])
		}
	}
}

// checkBlobs runs no repair: the gate alone must keep every blob on a majority.
func (j *judge) checkBlobs(machines []*machine) {
	for blob := range j.blobs {
		copies := 0
		for _, m := range machines {
			copies += int(m.disk.blobs >> blob & 1)
		}
		if copies <= len(machines)/2 {
			violated("blob %d is down to %d copies", blob, copies)
		}
	}
}
