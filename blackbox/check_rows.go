//go:build linux

package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// What the log has of ballots and rolls, hashed here as docs/formats-3.md says.

func rowBytes(r *api.Row) []byte {
	return append(must(binary.Append(nil, binary.BigEndian, struct {
		Poll               uint64
		Serial, Generation uint32
		Turn               uint8
		Cell               uint32
		Weight             uint64
	}{r.Job, r.Serial, r.Generation, uint8(r.Turn), r.Cell, r.Weight})), r.Digest...)
}

func hash(parts ...[]byte) []byte {
	sum := sha256.Sum256(slices.Concat(parts...))
	return sum[:]
}

// climb returns the root that an audit path leads to, from the leaf in one place of so many: RFC 6962.
func climb(leaf []byte, place, size uint32, path [][]byte) []byte {
	if size == 1 && place == 0 && len(path) == 0 {
		return hash([]byte{0}, leaf)
	} else if size <= 1 || len(path) == 0 {
		return nil
	}
	left, last := uint32(1)<<(bits.Len32(size-1)-1), len(path)-1
	if place < left {
		return hash([]byte{1}, climb(leaf, place, left, path[:last]), path[last])
	}
	return hash([]byte{1}, path[last], climb(leaf, place-left, size-left, path[:last]))
}

func (c *checker) bundleOf(r *api.RowProof) *api.Bundled {
	if r.Leaf >= uint64(len(c.events)) {
		return nil
	}
	return c.events[r.Leaf].GetBundled()
}

// takenAt returns the times at which the ledger took a poll's batches or rows, in order.
func (c *checker) takenAt(p *Poll) (times []int64) {
	for _, b := range p.Batches {
		times = append(times, b.TimeMs)
	}
	for _, r := range p.Rows {
		times = append(times, c.bundleOf(r).GetTimeMs())
	}
	return times
}

// rows checks that each is in the log, on the word of Q of the poll's boxes, and that the seal covers just these: P2 and P9.
func (c *checker) rows(p *Poll, b *box) {
	digest := make([]byte, sha256.Size)
	for _, r := range p.Rows {
		leaf := c.bundleOf(r)
		if leaf == nil || int64(r.Row.Job) != p.ID || !bytes.Equal(leaf.Root, climb(rowBytes(r.Row), r.Place, leaf.Rows, r.Path)) {
			c.fail("P2: job %d lists a row for serial %d that is not under leaf %d", p.ID, r.Row.Serial, r.Leaf)
		}
		t := c.termOf(int(r.Leaf))
		if holders := bits.OnesCount32(leaf.GetHolders() & (1<<len(t.Replicas) - 1)); holders < t.Signers || leaf.GetShard() != p.Job.Requested.Shard {
			c.fail("P9: job %d, of shard %d, took a row that %d boxes of shard %d hold", p.ID, p.Job.Requested.Shard, holders, leaf.GetShard())
		}
		if at := leaf.GetTimeMs(); at >= sealsBy(p) || (p.Job.Sealed != nil && at > p.Job.Sealed.TimeMs) {
			c.fail("P2: job %d took a row too late, at %+d ms from its close", p.ID, at-p.Close)
		}
		if !c.admits(p, int64(r.Row.Serial)) {
			c.fail("P56: job %d counted serial %d, which its roll lacked at the close", p.ID, r.Row.Serial)
		}
		digest = hash(digest, rowBytes(r.Row))
		c.take(p, b, r.Row)
	}
	if t := p.Job.Sealed.GetTurnout(); p.Job.Sealed != nil && (t.GetRows() != uint64(len(p.Rows)) || (len(p.Rows) > 0 && !bytes.Equal(t.GetRowsDigest(), digest))) {
		c.fail("P2: job %d's seal is not of the %d rows that it lists", p.ID, len(p.Rows))
	}
}

// bundles checks that the log has no row but those that the polls list: P2.
func (c *checker) bundles() {
	var logged, listed int
	for _, e := range c.events[c.eraLeaf:] {
		logged += int(e.GetBundled().GetRows())
	}
	for _, p := range c.Polls {
		listed += len(p.Rows)
	}
	for _, e := range c.Errands {
		listed += len(e.Voted)
	}
	for _, s := range c.Sittings {
		listed += int(c.minutesOf(s).final.GetTurnout().GetBallots()) // which lockedRecord holds to the receipts
	}
	for _, s := range c.Elections {
		for _, step := range s.Steps {
			if step.Exit == 0 && (step.What == votes || step.What == votesByProxy) {
				listed++
			}
		}
	}
	if logged != listed {
		c.fail("P2: the log's bundles have %d rows, and the polls %d", logged, listed)
	}
}

// changesOf returns a roll's changes, and checks that each follows the last: P23.
func (c *checker) changesOf(roll int64) (changes []*api.RollChanged) {
	last, generations := new(api.RollChanged), map[uint32]uint32{}
	for _, e := range c.events {
		change := e.GetRollChanged()
		if change == nil || int64(change.Roll) != roll {
			continue
		}
		follows := change.Revision == last.Revision+1 && change.Size >= last.Size
		for _, g := range change.Generations {
			follows, generations[g.Serial] = follows && g.Generation > generations[g.Serial], g.Generation
		}
		if !follows {
			c.fail("P23: change %d of roll %d does not follow the one before", change.Revision, roll)
		}
		last, changes = change, append(changes, change)
	}
	return changes
}

// revokedIn returns the passes that the log revokes in a poll, by their passNumber.
func (c *checker) revokedIn(job int64) map[int64]bool {
	revoked := map[int64]bool{}
	for _, e := range c.events {
		for _, serial := range e.GetRevoked().GetSerials() {
			if int64(e.Job) == job {
				revoked[int64(serial)] = true
			}
		}
	}
	for _, change := range c.changesOf(job) {
		for _, g := range change.Generations {
			for older := range min(g.Generation, 1000) { // no run makes so many
				revoked[passNumber(int64(g.Serial), int64(older))] = true
			}
		}
	}
	return revoked
}

// revokedOnStandingRoll returns the first passes that were replaced before they had voted in a poll, and before its seal.
func (c *checker) revokedOnStandingRoll(p *Poll) map[int64]bool {
	revoked := map[int64]bool{}
	for leaf, e := range c.events {
		if e.Job == p.Job.Id && e.GetSealed() != nil {
			break
		} else if e.GetRollChanged().GetRoll() != p.Job.Requested.Spec.Roll {
			continue
		}
		for _, g := range e.GetRollChanged().Generations {
			hadVoted := slices.ContainsFunc(p.Rows, func(r *api.RowProof) bool { return r.Row.Serial == g.Serial && r.Leaf < uint64(leaf) })
			revoked[int64(g.Serial)] = !hadVoted
			c.tally[fmt.Sprint("passes replaced on a standing roll, having voted: ", hadVoted)]++
		}
	}
	return revoked
}

// standingRolls returns how many were made. Each takes a number from the polls' counter.
func (c *checker) standingRolls() (made int64) {
	for _, answers := range c.Rolls {
		if len(answers) == 0 {
			continue
		}
		if made++; c.oneAnswer("a roll", answers).Says != "ok" {
			c.fail("P25: a sound roll was answered %v", answers)
		}
	}
	return made
}

// wasOvertaken is true if another change of the roll followed the revision that a revocation named.
func (c *checker) wasOvertaken(p *Poll, r *Revoke) bool {
	changes := c.changesOf(cmp.Or(int64(p.Job.Requested.Spec.GetRoll()), p.ID))
	return r.Follows < int64(len(changes)) && !slices.ContainsFunc(changes[r.Follows].Generations, func(g *api.Generation) bool { return int64(g.Serial) == r.Serial })
}
