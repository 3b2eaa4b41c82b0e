// Package drawing gathers the replicas' parts of each waiting job's beacon. It has
// no I/O, clock or goroutine. Whoever leads, every replica tells
// every other, so each has verified a beacon by the time that it must apply it, and
// a new leader has it at once.
//
// A replica gives its part only once the request is cosigned. Before that, a lying
// leader could see the committee and then drop the request. Parts are not stored
// and may be lost, so a replica repeats its own until the draw is logged.
package drawing

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
)

// maxAhead bounds the jobs for which parts are kept before this replica has
// applied their requests.
const maxAhead = 1024

// StandInAfter is how long a beacon waits for a leader that has given no part of it.
const StandInAfter = 500 * time.Millisecond

// Config describes one replica. Replicas are numbered from 0.
type Config struct {
	Self, Replicas int
	// Part and Combine are those of a [beacon.Share] and a [beacon.Source].
	Part    func(*api.Requested) []byte
	Combine func(requested *api.Requested, parts [][]byte) (beacon *api.Beacon, liars []int)
	// Width is how many calls of those two may be under way at once. Unless it is zero, Each must be set. That calls
	// work with each number below a count of at most Width, and returns when all have.
	Width int
	Each  func(count int, work func(i int))
}

// A Part is one replica's, of one job's beacon.
type Part struct {
	Job   uint64
	Bytes []byte
}

// A Table is for one goroutine.
type Table struct {
	cfg     Config
	waiting []*api.Job
	newest  uint64
	rows    map[uint64]*row // by job
}

type row struct {
	parts [][]byte // by replica
	// heard marks the replicas that have had their one try, true or false.
	heard  []bool
	tried  bool // these very parts gave no beacon
	beacon *api.Beacon
	// readyAt is when [Table.Proposes] first found the beacon.
	readyAt time.Time
}

// New returns an empty table.
func New(cfg Config) *Table {
	if cfg.Width == 0 {
		cfg.Width, cfg.Each = 1, func(_ int, work func(int)) { work(0) }
	}
	return &Table{cfg: cfg, rows: map[uint64]*row{}}
}

func (t *Table) row(job uint64) *row {
	if t.rows[job] == nil {
		t.rows[job] = &row{parts: make([][]byte, t.cfg.Replicas), heard: make([]bool, t.cfg.Replicas)}
	}
	return t.rows[job]
}

func (r *row) add(from int, part []byte) {
	if !r.heard[from] {
		r.parts[from], r.heard[from], r.tried = bytes.Clone(part), true, false
	}
}

// Update takes the jobs that await their beacons, in order, the number of the
// newest job of all, and how many of the log's leaves are cosigned. It returns the
// parts that this replica may now give for the first time.
func (t *Table) Update(waiting []*api.Job, newest, cosigned uint64) (fresh []Part) {
	t.waiting, t.newest = waiting, newest
	wanted := make(map[uint64]bool, len(waiting))
	var due []*api.Job
	for _, job := range waiting {
		wanted[job.Id] = true
		r, request := t.row(job.Id), job.Leaves[0]
		if request < cosigned && !r.heard[t.cfg.Self] {
			due = append(due, job)
		}
	}
	for some := range slices.Chunk(due, t.cfg.Width) {
		parts := make([][]byte, len(some))
		t.cfg.Each(len(some), func(i int) { parts[i] = t.cfg.Part(some[i].Requested) })
		for i, job := range some {
			t.rows[job.Id].add(t.cfg.Self, parts[i])
			fresh = append(fresh, Part{job.Id, parts[i]})
		}
	}
	maps.DeleteFunc(t.rows, func(job uint64, _ *row) bool { return job <= newest && !wanted[job] })
	return fresh
}

// Given returns all of this replica's parts that are to be repeated.
func (t *Table) Given() (parts []Part) {
	for _, job := range t.waiting {
		if part := t.rows[job.Id].parts[t.cfg.Self]; part != nil {
			parts = append(parts, Part{job.Id, part})
		}
	}
	return parts
}

// Receive takes parts that are known to be from a peer.
func (t *Table) Receive(from int, parts []Part) {
	for _, part := range parts {
		soon := part.Job > t.newest && part.Job-t.newest <= maxAhead
		if soon || t.rows[part.Job] != nil {
			t.row(part.Job).add(from, part.Bytes)
		}
	}
}

// Combine works on the first few jobs that have new parts and no beacon, which takes
// milliseconds. It reports whether that came to anything, and whose parts it found false.
func (t *Table) Combine() (worked bool, liars []int) {
	untried := slices.DeleteFunc(slices.Clone(t.waiting), func(job *api.Job) bool {
		return t.rows[job.Id].beacon != nil || t.rows[job.Id].tried
	})
	for some := range slices.Chunk(untried, t.cfg.Width) {
		found := make([][]int, len(some))
		t.cfg.Each(len(some), func(i int) {
			r := t.rows[some[i].Id]
			r.beacon, found[i] = t.cfg.Combine(some[i].Requested, r.parts)
		})
		for i, job := range some {
			r := t.rows[job.Id]
			r.tried = len(found[i]) == 0
			for _, replica := range found[i] {
				r.parts[replica] = nil
			}
			worked, liars = worked || r.beacon != nil || !r.tried, append(liars, found[i]...)
		}
		if worked {
			break
		}
	}
	return worked, liars
}

// Beacon returns a waiting job's verified beacon, or nil.
func (t *Table) Beacon(job uint64) *api.Beacon {
	if r := t.rows[job]; r != nil {
		return r.beacon
	}
	return nil
}

// Proposes reports whether this replica is to propose a job's beacon now. The leader does. But one that is behind in
// applying goes on taking commands, and knows nothing of the job. So the first of those that gave a part stands in for it.
func (t *Table) Proposes(job uint64, leader int, now time.Time) bool {
	r := t.rows[job]
	if t.Beacon(job) == nil || leader < 0 {
		return false
	}
	if r.readyAt.IsZero() {
		r.readyAt = now
	}
	standsIn := !r.heard[leader] && slices.Index(r.heard, true) == t.cfg.Self && now.Sub(r.readyAt) >= StandInAfter
	return leader == t.cfg.Self || standsIn
}

// On the wire a part is its job's number, in 8 bytes, and then its point.
const partSize = 8 + beacon.Size

// MaxParts bounds one message.
const MaxParts = 1024

// Encode returns parts as they are sent.
func Encode(parts []Part) (data []byte) {
	for _, part := range parts {
		data = append(binary.BigEndian.AppendUint64(data, part.Job), part.Bytes...)
	}
	return data
}

// Decode undoes Encode. The result shares data's memory.
func Decode(data []byte) (parts []Part, err error) {
	if len(data)%partSize != 0 || len(data) > MaxParts*partSize {
		return nil, errors.New("the message is malformed")
	}
	for encoded := range slices.Chunk(data, partSize) {
		parts = append(parts, Part{binary.BigEndian.Uint64(encoded), encoded[8:]})
	}
	return parts, nil
}
