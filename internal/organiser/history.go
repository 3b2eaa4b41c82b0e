package organiser

import (
	"cmp"
	"database/sql"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// The voters of a standing roll's poll are those who had a link at any time from its launch to its close.
// The table of members has only the present, so each change leaves in the history what its members were until then.

// historySchema has a member's weight and group from one revision until another. The weight is 0 while they are no member.
// Like the sign-ins, its rows name nobody and refer to no other table, so they outlast a restore and take no new format.
const historySchema = `
	CREATE TABLE IF NOT EXISTS history (
		registrar BLOB, id INTEGER, since INTEGER NOT NULL, until INTEGER, weight INTEGER NOT NULL, grouping TEXT NOT NULL,
		PRIMARY KEY (registrar, id, until)) WITHOUT ROWID;
	CREATE INDEX IF NOT EXISTS history_by_end ON history (registrar, until);`

// noteHistory comes before the members are changed. A store that has missed changes can only begin its history again.
func (p *Poll) noteHistory(tx *sql.Tx, change *rollchange.Change, members []Member, hasMissed bool) error {
	revision := p.Ledger.Revision
	if change != nil {
		revision = change.Follows + 1
	}
	if hasMissed || change == nil {
		p.Standing.HistoryFrom = &revision
	} else if p.Standing.HistoryFrom == nil {
		p.Standing.HistoryFrom = &change.Follows
	}
	insert, err := tx.Prepare(`INSERT OR IGNORE INTO history
		SELECT ?1, ?2, (SELECT ifnull(max(until), 0) FROM history WHERE registrar = ?1 AND id = ?2 AND until < ?3), ?3, ifnull(weight, 0), ifnull(grouping, '')
		FROM (SELECT 1) LEFT JOIN members ON roll = ?4 AND id = ?2`)
	if err != nil {
		return err
	}
	defer insert.Close()
	for _, v := range members {
		if _, err := insert.Exec(p.job.Spec().GetRegistrar(), v.ID, int64(revision), p.rollID); err != nil {
			return err
		}
	}
	return nil
}

// dateLeavers enters those whom version 3.0 removed, once. It kept no history, but the log has the revision that ended each link.
// Their weight is lost, and is taken for 1.
func (p *Poll) dateLeavers(tx *sql.Tx, proved *organising.VoterRoll) error {
	if p.Standing == nil || p.Standing.LeaversDated || p.job.Spec() == nil {
		return nil
	}
	gone, err := p.holders(tx, "AND weight = 0")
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
		_, err := tx.Exec("INSERT OR IGNORE INTO history VALUES (?, ?, 0, ?, ?, ?)",
			p.job.Spec().GetRegistrar(), v.ID, int64(left.Revision), int64(p.Standing.Decimals.One()), v.Group)
		if err != nil {
			return err
		}
	}
	p.Standing.LeaversDated = true
	return nil
}

// shifts is by id. Only the polls of a standing roll have any.
func (p *Poll) shifts(s source) (map[uint32]rollchange.Shift, error) {
	spec := p.job.Spec()
	if p.Standing == nil || p.IsRoll || spec == nil {
		return nil, nil
	}
	last := uint64(math.MaxUint64)
	if p.hasClosed() {
		last = p.lastRevision()
	}
	type period struct {
		now                  Member
		voted                bool
		since, until, weight uint64
		group                string
	}
	periods, err := list(s, func(h *period) []any {
		v := &h.now
		return []any{&v.ID, &v.Serial, &v.Generation, &v.Name, &v.Email, &v.Weight, &v.Group, &h.voted, &h.since, &h.until, &h.weight, &h.group}
	}, `SELECT m.id, serial, generation, name, email, m.weight, m.grouping, EXISTS (SELECT 1 FROM turnout t WHERE poll = ? AND t.serial = m.serial),
			since, until, h.weight, h.grouping
		FROM history h INDEXED BY history_by_end CROSS JOIN members m ON m.roll = ? AND m.id = h.id WHERE registrar = ? AND until > ? ORDER BY until DESC`,
		p.ID, p.rollID, spec.Registrar, int64(spec.RollRevision))
	all := map[uint32]rollchange.Shift{}
	for _, h := range periods {
		moved, isSeen := all[h.now.ID]
		if !isSeen {
			if moved = (rollchange.Shift{Now: h.now, Then: h.now, Voted: h.voted}); h.until > last {
				moved.Then.Weight = 0
			}
		}
		if h.since <= last && h.weight > moved.Then.Weight {
			moved.Then.Weight, moved.Then.Group = h.weight, h.group
		}
		all[h.now.ID] = moved
	}
	if err == nil && p.lacksHistory() {
		err = p.shiftsByLog(s, all)
	}
	return all, err
}

// lastRevision is the roll's at a poll's close.
func (p *Poll) lastRevision() uint64 {
	return max(p.job.Spec().GetRollRevision(), p.job.GetRoll().GetRevision(), p.job.GetFinal().GetRoll().GetRevision())
}

// lacksHistory reports whether the roll was changed after a poll's launch by version 3.0, or by another copy of the store.
func (p *Poll) lacksHistory() bool {
	return p.job.Spec().GetRollRevision() < *cmp.Or(p.Standing.HistoryFrom, &p.Ledger.Revision)
}

// shiftsByLog adds what the log shows: whoever voted was a voter, and whoever got a number after the close was none.
// A leaver's weight is lost, and is taken for 1.
func (p *Poll) shiftsByLog(s source, all map[uint32]rollchange.Shift) error {
	for id, moved := range all {
		if moved.Then.Weight == 0 && id < p.job.RollSize() && (moved.Voted || moved.Now.Generation == 0) {
			delete(all, id)
		}
	}
	gone, err := p.holders(s, "AND weight = 0 AND serial IN (SELECT serial FROM turnout WHERE poll = ?)", p.ID)
	for _, v := range gone {
		moved := rollchange.Shift{Now: v, Then: v, Voted: true}
		moved.Then.Weight = cmp.Or(all[v.ID].Then.Weight, p.Standing.Decimals.One())
		all[v.ID] = moved
	}
	if err != nil || !p.hasClosed() || p.isLost() {
		return err
	}
	late, err := p.holders(s, "AND id >= ?", p.job.RollSize())
	for _, v := range late {
		all[v.ID] = rollchange.Shift{Now: v}
	}
	if err != nil {
		return err
	}
	return p.shiftThoseAway(s, all)
}

// shiftThoseAway takes out those who left before a closed poll and came back after it. In the log that looks like two
// replaced links. So it does so only if all who could have been away are just as many as the poll's list has too many.
func (p *Poll) shiftThoseAway(s source, all map[uint32]rollchange.Shift) error {
	surplus := p.listedVoters(all) - int(p.Admitted.Voters)
	if p.Admitted.Voters == 0 || surplus <= 0 || p.lastRevision() > p.job.Spec().GetRollRevision() { // another copy may have admitted more
		return nil
	}
	away, err := p.holders(s, "AND generation > 1 AND serial NOT IN (SELECT serial FROM turnout WHERE poll = ?)", p.ID)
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

// votersAmong turns the present members into the poll's voters. While it is open, links are made from these, so members stay as they are now.
func (p *Poll) votersAmong(members []Voter, shifts map[uint32]rollchange.Shift) []Voter {
	for i, v := range members {
		if moved, ok := shifts[v.ID]; ok && p.hasClosed() {
			members[i].Weight, members[i].Group = moved.Then.Weight, moved.Then.Group
		}
	}
	for _, moved := range shifts {
		if moved.Now.Weight == 0 {
			members = append(members, Voter{Member: moved.Then, Voted: moved.Voted, Left: true})
		}
	}
	slices.SortFunc(members, func(a, b Voter) int { return cmp.Compare(a.ID, b.ID) })
	return slices.DeleteFunc(members, func(v Voter) bool { return v.Weight == 0 })
}

// corrections turn counts of the present members into counts of the poll's voters.
func corrections(shifts map[uint32]rollchange.Shift) (all []voterCount) {
	for _, moved := range shifts {
		if moved.Now.Weight > 0 {
			all = append(all, voterCount{group: moved.Now.Group, size: -1})
		}
		if moved.Then.Weight > 0 {
			all = append(all, voterCount{group: moved.Then.Group, size: 1})
		}
	}
	return all
}

// standingVoters is how many voters a standing roll or one of its polls has.
func (p *Poll) standingVoters(shifts map[uint32]rollchange.Shift) int {
	if p.Admitted.Voters > 0 && p.lacksHistory() {
		return int(p.Admitted.Voters)
	}
	return max(p.listedVoters(shifts), int(p.job.GetTurnout().GetBallots()))
}

func (p *Poll) listedVoters(shifts map[uint32]rollchange.Shift) int {
	voters := int(p.Standing.Members)
	for _, c := range corrections(shifts) {
		voters += c.size
	}
	return voters
}
