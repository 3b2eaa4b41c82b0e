package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// The voters of a standing roll's poll are those who had a link at any time from its launch to its close.
// The table of members has only the present, so each change leaves in the history what its members were until then.

// History has what a standing roll's members were before each change.
type History struct{ s source }

// Note comes before the members are changed. A store that has missed changes can only begin its history again.
func (t History) Note(p *Poll, change *rollchange.Change, members []Member, hasMissed bool) error {
	revision := p.Ledger.Revision
	if change != nil {
		revision = change.Follows + 1
	}
	if hasMissed || change == nil {
		p.SetHistorySpan(rollchange.Span{From: revision, To: revision})
	} else {
		p.NoteInHistory(change.Follows)
	}
	insert, err := t.s.Prepare(`INSERT OR IGNORE INTO history
		SELECT ?1, ?2, (SELECT ifnull(max(until), 0) FROM history WHERE registrar = ?1 AND id = ?2 AND until < ?3), ?3, ifnull(weight, 0), ifnull(grouping, '')
		FROM (SELECT 1) LEFT JOIN members ON roll = ?4 AND id = ?2`)
	if err != nil {
		return err
	}
	defer insert.Close()
	for _, v := range members {
		if _, err := insert.Exec(p.Job.Spec().GetRegistrar(), v.ID, int64(revision), p.rollID); err != nil {
			return err
		}
	}
	return nil
}

// Forget drops all that is kept under a standing roll's key.
func (t History) Forget(p *Poll) error {
	return exec(t.s, "DELETE FROM history WHERE registrar = ?", p.Job.Spec().GetRegistrar())
}

// DateLeavers enters those whom version 3.0 removed, once. It kept no history, but the log has the revision that ended each link.
// Their weight is lost, and is taken for 1.
func (t History) DateLeavers(p *Poll, proved *organising.VoterRoll) error {
	if p.Standing == nil || p.Standing.LeaversDated || p.Job.Spec() == nil {
		return nil
	}
	gone, err := Members(t).where(p, "AND weight = 0")
	if err != nil {
		return err
	}
	for _, v := range gone {
		left := organising.Raise{Generation: proved.Generations[v.Serial], Revision: proved.RaisedAt[v.Serial]}
		if records.IsVacant(left.Generation) { // another copy of the store has marked them since
			left = proved.Previous[v.Serial]
		}
		if records.IsVacant(v.Generation) || v.Generation != left.Generation {
			continue
		}
		_, err := t.s.Exec("INSERT OR IGNORE INTO history VALUES (?, ?, 0, ?, ?, ?)",
			p.Job.Spec().GetRegistrar(), v.ID, int64(left.Revision), int64(p.Standing.Decimals.One()), v.Group)
		if err != nil {
			return err
		}
	}
	p.Standing.LeaversDated = true
	return nil
}

// Shifts is by id. Only the polls of a standing roll have any.
func (t History) Shifts(p *Poll) (map[uint32]rollchange.Shift, error) {
	spec := p.Job.Spec()
	if p.Standing == nil || p.IsRoll || spec == nil {
		return nil, nil
	}
	last := uint64(math.MaxUint64)
	if p.HasClosed() {
		last = p.lastRevision()
	}
	type period struct {
		now                  Member
		voted                bool
		since, until, weight uint64
		group                string
	}
	periods, err := list(t.s, func(h *period) []any {
		return append(fieldsOf(&h.now), &h.voted, &h.since, &h.until, &h.weight, &h.group)
	}, `SELECT `+memberColumns+`, EXISTS (SELECT 1 FROM turnout t WHERE poll = ? AND t.serial = v.serial),
			since, until, h.weight, h.grouping
		FROM history h INDEXED BY history_by_end CROSS JOIN members v ON v.roll = ? AND v.id = h.id WHERE registrar = ? AND until > ? ORDER BY until DESC`,
		p.ID, p.rollID, spec.Registrar, int64(spec.RollRevision))
	all := map[uint32]rollchange.Shift{}
	for _, h := range periods {
		moved, isSeen := all[h.now.ID]
		if !isSeen {
			if moved = (rollchange.Shift{Now: h.now, Then: h.now, Voted: h.voted}); h.until > last || !h.now.IsAdmitted(spec) {
				moved.Then.Weight = 0
			}
			moved.MovedOut = !h.now.IsAdmitted(spec)
			moved.Gone = h.now.Weight == 0 || moved.MovedOut
		}
		if h.since <= last && last < h.until {
			moved.MovedOut = !(roll.Voter{Group: h.group}).IsAdmitted(spec)
			moved.Gone = h.weight == 0 || moved.MovedOut
		}
		if h.since <= last && h.weight > moved.Then.Weight && (roll.Voter{Group: h.group}).IsAdmitted(spec) {
			moved.Then.Weight, moved.Then.Group = h.weight, h.group
		}
		moved.First, moved.Most = h.weight, max(moved.Most, h.weight, h.now.Weight) // the earliest period comes last
		all[h.now.ID] = moved
	}
	if err == nil && p.LacksHistory() {
		err = t.shiftsByLog(p, all)
	}
	// A poll's turnout must be its result's, which the ledger takes out of all who were ever its voters. An election's is only the console's.
	for id, moved := range all {
		if p.IsElection && moved.Gone && !moved.Voted && !p.LacksTurnout() {
			moved.Then.Weight = 0
			all[id] = moved
		}
	}
	return all, err
}

// ShiftsInTurnout is [History.Shifts] for a poll's figures. From edition 6 a contest's size leaves out those who were moved, though they still take its room.
func (t History) ShiftsInTurnout(p *Poll) (map[uint32]rollchange.Shift, error) {
	all, err := t.Shifts(p)
	for id, moved := range all {
		if p.Job.Edition >= genesis.SixthEdition && !p.IsElection && moved.MovedOut && !moved.Voted {
			moved.Then.Weight = 0
			all[id] = moved
		}
	}
	return all, err
}

// lastRevision is the roll's at a poll's close.
func (p *Poll) lastRevision() uint64 {
	return max(p.Job.Spec().GetRollRevision(), p.Job.GetRoll().GetRevision(), p.Job.GetFinal().GetRoll().GetRevision())
}

// LacksHistory reports whether the roll was changed after a poll's launch by version 3.0, or by another copy of the store.
func (p *Poll) LacksHistory() bool {
	return !p.KnowsMembersAt(p.Job.Spec().GetRollRevision())
}

// shiftsByLog adds what the log shows: whoever voted was a voter, and whoever got a number after the close was none.
// A leaver's weight is lost, and is taken for 1.
func (t History) shiftsByLog(p *Poll, all map[uint32]rollchange.Shift) error {
	for id, moved := range all {
		if moved.Then.Weight == 0 && id < p.Job.RollSize() && (moved.Voted || moved.Now.Generation == 0) {
			delete(all, id)
		}
	}
	gone, err := Members(t).where(p, "AND weight = 0 AND serial IN (SELECT serial FROM turnout WHERE poll = ?)", p.ID)
	for _, v := range gone {
		moved := rollchange.Shift{Now: v, Then: v, Voted: true}
		moved.Then.Weight = cmp.Or(all[v.ID].Then.Weight, p.Standing.Decimals.One())
		all[v.ID] = moved
	}
	if err != nil || !p.HasClosed() || p.IsLost() {
		return err
	}
	late, err := Members(t).where(p, "AND id >= ?", p.Job.RollSize())
	for _, v := range late {
		all[v.ID] = rollchange.Shift{Now: v}
	}
	if err != nil {
		return err
	}
	return t.shiftThoseAway(p, all)
}

// shiftThoseAway takes out those who left before a closed poll and came back after it. In the log that looks like two
// replaced links. So it does so only if all who could have been away are just as many as the poll's list has too many.
func (t History) shiftThoseAway(p *Poll, all map[uint32]rollchange.Shift) error {
	surplus := p.ListedVoters(all) - int(p.Admitted.Voters)
	if p.Admitted.Voters == 0 || surplus <= 0 || p.lastRevision() > p.Job.Spec().GetRollRevision() { // another copy may have admitted more
		return nil
	}
	away, err := Members(t).where(p, "AND generation > 1 AND serial NOT IN (SELECT serial FROM turnout WHERE poll = ?)", p.ID)
	away = slices.DeleteFunc(away, func(v Member) bool {
		moved, hasMoved := all[v.ID]
		return (hasMoved && moved.Then.Weight == 0) || (!hasMoved && v.Weight == 0)
	})
	if len(away) == surplus {
		for _, v := range away {
			all[v.ID] = rollchange.Shift{Now: v}
		}
	}
	return err
}

// ListedVoters is how many voters the store has for a standing roll or one of its polls.
func (p *Poll) ListedVoters(shifts map[uint32]rollchange.Shift) int {
	voters := int(p.Standing.Members)
	for _, moved := range shifts {
		voters += int(min(moved.Then.Weight, 1)) - int(min(moved.Now.Weight, 1))
	}
	return voters
}

// An address can pass to a successor, who then holds its voter number. If that number has voted, the one
// who had it is like a leaver who has voted: under any other number they would count twice.

// NoteSuccessions comes once the ledger has the amendment's first write.
func (t History) NoteSuccessions(p *Poll, predecessors []Member) error {
	for _, v := range predecessors {
		if _, err := t.s.Exec("INSERT OR IGNORE INTO successions VALUES (?, ?, ?, ?)", p.Standing.Front, int64(p.Ledger.Revision), v.ID, v.Name); err != nil {
			return err
		}
	}
	return nil
}

// Predecessors returns those whose place another has taken since a poll's launch.
func (t History) Predecessors(p *Poll) ([]Member, error) {
	return list(t.s, func(v *Member) []any { return []any{&v.ID, &v.Name} },
		"SELECT id, name FROM successions WHERE front = ? AND until > ? ORDER BY until", p.Standing.Front, int64(p.Job.Spec().GetRollRevision()))
}
