package store

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"maps"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
)

// A Position is how much of the cosigned log has been read, and the latest time in any leaf of that.
type Position struct {
	tlog.Tree
	TimeMs int64
}

func (c *change) savePosition() {
	c.set(numbered(tablePosition), binary.BigEndian.AppendUint64(encode(c.s.position), uint64(c.s.passedOver)))
}

// loadPosition knows version 3.1, which passed over all work, by the number that it did not write.
func (s *state) loadPosition(value []byte) error {
	size, err := binary.Decode(value, binary.BigEndian, &s.position)
	if s.passedOver = s.position.N; err != nil || size == len(value) {
		return err
	}
	return decode(value[size:], &s.passedOver)
}

// A Stage is how far an open poll has come, as a box sees it.
type Stage uint8

const (
	Voting Stage = iota
	Sealed
	Totalled
)

// A Poll is one of the shard's, and is not final.
type Poll struct {
	pollProgress
	// gateways are the keys of its own, end to end.
	gateways []byte
}

type pollProgress struct {
	Rows  uint64
	Stage Stage
}

func parsePoll(value []byte) (p Poll, err error) {
	n, err := binary.Decode(value, binary.BigEndian, &p.pollProgress)
	p.gateways = bytes.Clone(value[n:])
	return p, err
}

func (s *state) countGateways(p Poll, sign int) {
	for key := range slices.Chunk(p.gateways, ed25519.PublicKeySize) {
		if s.ownGateways[string(key)] += sign; s.ownGateways[string(key)] == 0 {
			delete(s.ownGateways, string(key))
		}
	}
}

// News is what some leaves of the cosigned log say, in their order. It is all that can have a ballot deleted.
type News struct {
	c       *change
	touched map[uint64]bool
}

// Advance records the news that leads to a position, all or none. It returns the polls that have changed.
func (s *Store) Advance(to tlog.Tree, tell func(News)) (polls []uint64, err error) {
	err = s.update(func(c *change) {
		news := News{c, map[uint64]bool{}}
		tell(news)
		s.position.Tree = to
		c.savePosition()
		for job := range news.touched {
			poll, open := s.polls[job]
			c.list(numbered(tablePolls, job), append(encode(poll.pollProgress), poll.gateways...), open)
			polls = append(polls, job)
		}
	})
	return polls, err
}

// Time notes a leaf's time.
func (n News) Time(ms int64) { n.c.s.position.TimeMs = max(n.c.s.position.TimeMs, ms) }

// Amend notes the settings that a leaf puts in force.
func (n News) Amend(leaf uint64, settings string) {
	n.c.set(numbered(tableAmended, leaf), []byte(settings))
}

func (n News) put(job uint64, p Poll) { n.c.s.polls[job], n.touched[job] = p, true }

// Begin notes a poll of this shard.
func (n News) Begin(job uint64, own []*api.Gateway) {
	var poll Poll
	for _, gateway := range own {
		poll.gateways = append(poll.gateways, gateway.Key...)
	}
	n.c.s.countGateways(poll, +1)
	n.put(job, poll)
}

// Take notes the rows of a leaf of this shard.
func (n News) Take(leaf uint64, holders uint32, rows []*api.Row) {
	for _, row := range rows {
		k, poll := keyOf(row), n.c.s.polls[row.Job]
		n.c.set(numbered(tableRows, row.Job, poll.Rows), k[:])
		poll.Rows++
		n.put(row.Job, poll)
		n.c.take(k, leaf, holders, true)
	}
}

func (c *change) take(k key, leaf uint64, holders uint32, open bool) {
	c.edit(k, func(e *entry) {
		e.Taken, e.Open, e.Leaf, e.Holders, e.Owed = true, open, leaf, uint8(holders), c.s.isAmong(holders)
	})
}

func (s *Store) isAmong(holders uint32) bool { return holders>>(s.cfg.Stamp.Keeper-1)&1 == 1 }

// Reach notes a poll's stage. Like End, it passes over those of other shards.
func (n News) Reach(job uint64, stage Stage) {
	if poll, open := n.c.s.polls[job]; open {
		poll.Stage = stage
		n.put(job, poll)
	}
}

// End notes that a poll is final. The ballots that the box signed for are kept until [Store.RetentionTime] is later than some time.
func (n News) End(job uint64, keepUntilMs int64) {
	poll, open := n.c.s.polls[job]
	if !open {
		return
	}
	n.c.s.countGateways(poll, -1)
	delete(n.c.s.polls, job)
	n.touched[job] = true
	n.c.set(numbered(tableEnds, atOnce, job), nil)
	n.c.set(numbered(tableEnds, uint64(keepUntilMs), job), nil)
}

// Mark says that the log has been read beyond any bundle that could rest on what the box signed before the store
// was opened. Until then the store is not level, and deletes no ballot for not being taken.
func (s *Store) Mark() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.markHere()
}

func (s *state) markHere() {
	s.marked, s.mark, s.overdue = true, uint64(s.position.N), s.missing
}

// Poll returns one that is open.
func (s *Store) Poll(job uint64) (_ Poll, open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	poll, open := s.polls[job]
	return poll, open
}

// Polls returns the open polls' numbers.
func (s *Store) Polls() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.polls))
}

// IsOwnGateway reports whether an open poll has a gateway of its own with some key.
func (s *Store) IsOwnGateway(key []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ownGateways[string(key)] > 0
}

// Rows returns up to so many of an open poll's rows, in the log's order, from some place on.
func (s *Store) Rows(job, from uint64, most int) (rows []*api.Row, err error) {
	for _, value := range s.scan(numbered(tableRows, job), numbered(tableRows, job, from)) {
		if rows = append(rows, key(value).row()); len(rows) == most {
			break
		}
	}
	return rows, s.Err()
}

// Amendments yields what [News.Amend] has been told, in the log's order.
func (s *Store) Amendments(yield func(leaf uint64, settings string) bool) {
	for k, settings := range s.scan(numbered(tableAmended), nil) {
		if !yield(numberAt(k, 0), string(settings)) {
			return
		}
	}
}

// Marked reports whether [Store.Mark] has been called.
func (s *Store) Marked() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.marked
}

// Overdue counts the ballots that alone keep the store from being level.
func (s *Store) Overdue() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.marked || !s.scrubbed {
		return 0
	}
	return s.overdue
}
