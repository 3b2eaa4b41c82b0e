package store

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// A Member is on a roll, whatever its polls.
type Member = rollchange.Member

// Members has those of each poll's roll whose numbers are known.
type Members struct{ s source }

// A Filter picks some of a roll's members.
type Filter struct {
	condition string
	args      []any
}

// Filters that need no value.
var (
	Everyone = Filter{}
	Present  = Filter{condition: "AND weight > 0"}
	Leavers  = Filter{condition: "AND weight = 0"}
	// Givers have given a proxy.
	Givers = Filter{condition: "AND id IN (SELECT id FROM members INDEXED BY members_by_holder WHERE roll = ?1 AND holder IS NOT NULL)"}
)

// WithID picks one member, if there is such a one.
func WithID(id uint32) Filter { return Filter{"AND id = ?", []any{id}} }

// WithSerial picks the holder of a voter number, if it has one.
func WithSerial(serial uint32) Filter { return Filter{"AND serial = ?", []any{serial}} }

// WithSerials picks the holders of the voter numbers from first, and below end.
func WithSerials(first, end uint32) Filter {
	return Filter{"AND serial >= ? AND serial < ?", []any{first, end}}
}

// ForAGlance picks those whom [rollchange.Roll.Glance] needs.
func ForAGlance(p *Poll) Filter {
	if !p.KeepsNumbers() {
		return Everyone
	}
	replaced := asJSON(slices.Collect(maps.Keys(p.Ledger.Generations)))
	return Filter{"AND serial IN (SELECT value FROM json_each(?) UNION SELECT max(serial) FROM members WHERE roll = ?)", []any{replaced, p.rollID}}
}

// Changed picks those who were added or given a new link after a poll or a standing roll was made. Of the latter it may pick more.
func Changed(p *Poll) Filter {
	if p.IsRoll {
		return Filter{condition: "AND (generation > 0 OR serial = id)"} // those who joined later are not shuffled
	}
	return Filter{"AND (generation > 0 OR serial >= ?)", []any{p.Job.Spec().GetRollSize()}}
}

// List is in the roll's order.
func (t Members) List(p *Poll, which Filter) ([]Member, error) {
	return t.where(p, which.condition, which.args...)
}

func (t Members) where(p *Poll, condition string, args ...any) ([]Member, error) {
	return list(t.s, func(v *Member) []any { return append(fieldsOf(v), &v.Row) },
		"SELECT "+memberColumns+", source_row FROM members v WHERE roll = ? "+condition+" ORDER BY id", append([]any{p.rollID}, args...)...)
}

// memberColumns are those of a member v, in the order of fieldsOf.
const memberColumns = "v.id, v.serial, v.generation, v.name, v.email, v.weight, v.grouping, v.member_no, v.language, v.postal, v.other, v.holder IS NOT NULL, ifnull(v.holder, 0)"

func fieldsOf(v *Member) []any {
	return []any{&v.ID, &v.Serial, &v.Generation, &v.Name, &v.Email, &v.Weight, &v.Group, &v.MemberNo, &v.Language, &v.Postal, (*string)(&v.Other), &v.Proxy.Given, &v.Proxy.Holder}
}

// memberValues takes the arguments that rowOf gives.
const memberValues = "INTO members VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11, ?12, ?13, iif(?14, ?15, NULL))"

func rowOf(p *Poll, v Member) []any {
	return []any{p.rollID, v.ID, v.Serial, v.Generation, v.Name, v.Email, int64(v.Weight), v.Group, v.Row, v.MemberNo, v.Language, v.Postal, string(v.Other), v.Proxy.Given, v.Proxy.Holder}
}

// InBatches is [Members.List] for a roll that need not fit in memory.
func (t Members) InBatches(p *Poll, which Filter, take func([]Member) error) error {
	const batch = 1 << 14
	end, err := one[int](t.s, "SELECT ifnull(max(id) + 1, 0) FROM members WHERE roll = ?", p.rollID)
	for from := 0; from < end && err == nil; from += batch {
		var members []Member
		if members, err = t.where(p, "AND id >= ? AND id < ? "+which.condition, append([]any{from, from + batch}, which.args...)...); err == nil {
			err = take(members)
		}
	}
	return err
}

// Each is [Members.InBatches] for a loop over everyone. It leaves any error in failed.
func (t Members) Each(p *Poll, failed *error) iter.Seq[Member] {
	return func(yield func(Member) bool) {
		*failed = t.InBatches(p, Everyone, func(members []Member) error {
			for _, v := range members {
				if !yield(v) {
					return context.Canceled
				}
			}
			return nil
		})
	}
}

// Count leaves out those who have left.
func (t Members) Count(p *Poll) (uint32, error) {
	return one[uint32](t.s, "SELECT count(*) FROM members WHERE roll = ? AND weight > 0", p.rollID)
}

// AnyWeighsOtherThan reports whether a present member does, on any roll of the store.
func (t Members) AnyWeighsOtherThan(weight uint64) (bool, error) {
	return one[bool](t.s, "SELECT EXISTS (SELECT 1 FROM members WHERE weight NOT IN (0, ?))", weight)
}

// ExpectMany comes before the first members of a roll that may have millions. The index of numbers fills in
// no order, and is written out again and again unless it fits in the cache. SQLite takes only what it uses.
func (t Members) ExpectMany() error { return exec(t.s, "PRAGMA cache_size = -180000") }

// Enrol adds members one at a time, so a roll need not fit in memory. It passes over any whose id is taken, or whose number is or was.
func (t Members) Enrol(p *Poll, members iter.Seq[Member]) error {
	insert, err := t.s.Prepare("INSERT OR IGNORE " + memberValues)
	if err != nil {
		return err
	}
	defer insert.Close()
	retired := p.Retired()
	for v := range members {
		if _, isRetired := slices.BinarySearch(retired, v.Serial); isRetired {
			continue
		}
		if _, err := insert.Exec(rowOf(p, v)...); err != nil {
			return err
		}
	}
	return nil
}

// earlierLink takes the place of the voter number in the messages that were meant for a link before the present one.
const earlierLink uint32 = math.MaxUint32

// Put adds each to a standing roll, or changes one who has an earlier link. What was sent with that link no longer counts,
// nor does what was sent to the holder of a new proxy, whose link now has that too.
// It sets the number of members in p, which the caller must store.
func (t Members) Put(p *Poll, members []Member) (err error) {
	for _, v := range members {
		put, err := t.s.Exec("INSERT "+memberValues+` ON CONFLICT (roll, id) DO UPDATE SET generation = ?4, name = ?5, email = ?6, weight = ?7, grouping = ?8,
			member_no = ?10, language = ?11, postal = ?12, other = ?13, holder = excluded.holder WHERE generation < ?4`, rowOf(p, v)...)
		if err != nil {
			return err
		}
		if changed, _ := put.RowsAffected(); changed == 0 || v.Generation == 0 {
			continue
		}
		err = exec(t.s, `UPDATE messages SET serial = ?, state = iif(state = 'waiting', 'dropped', state)
			WHERE poll IN (SELECT id FROM polls WHERE roll = ?) AND voter IN (?, iif(?, ?, NULL))`, earlierLink, p.rollID, v.ID, v.Proxy.Given, v.Proxy.Holder)
		if err != nil {
			return err
		}
	}
	p.Standing.Members, err = t.Count(p)
	return err
}

// Renew gives a member of a poll's own roll this address and link, unless they have as late a link.
func (t Members) Renew(p *Poll, v Member) error {
	if !p.KeepsNumbers() { // where the later link has the higher number
		return exec(t.s, "UPDATE OR IGNORE members SET serial = ?1, email = ?2, generation = ?3 WHERE roll = ?4 AND id = ?5 AND serial < ?1",
			v.Serial, v.Email, v.Generation, p.rollID, v.ID)
	}
	updated, err := t.s.Exec("UPDATE members SET email = ?1, generation = ?2 WHERE roll = ?3 AND id = ?4 AND generation < ?2", v.Email, v.Generation, p.rollID, v.ID)
	if err != nil {
		return err
	}
	if members, err := updated.RowsAffected(); members == 0 {
		return err
	}
	return exec(t.s, "UPDATE messages SET serial = ? WHERE poll = ? AND voter = ?", earlierLink, p.ID, v.ID)
}

// Correct rewrites the member who has this id, and leaves their messages and sign-ins as they are.
func (t Members) Correct(p *Poll, v Member) error {
	return exec(t.s, "UPDATE members SET serial = ?, generation = ?, name = ?, email = ? WHERE roll = ? AND id = ?", v.Serial, v.Generation, v.Name, v.Email, p.rollID, v.ID)
}

// SetName is for a member who had none.
func (t Members) SetName(p *Poll, id uint32, name string) error {
	return cmp.Or(exec(t.s, "UPDATE members SET name = ? WHERE roll = ? AND id = ?", name, p.rollID, id), t.noteProfiles(p))
}

// SetProfiles gives members their names and profiles, and leaves their links as they are.
func (t Members) SetProfiles(p *Poll, members []Member) error {
	if len(members) == 0 {
		return nil
	}
	return cmp.Or(t.writeProfiles(p, members), t.noteProfiles(p))
}

// noteProfiles is given a standing roll's own row.
func (t Members) noteProfiles(front *Poll) error {
	return decisions(t).note(topic{front.ID, profilesTopic}, front.Number, "")
}

func (t Members) writeProfiles(p *Poll, members []Member) error {
	update, err := t.s.Prepare("UPDATE members SET name = ?, language = ?, postal = ?, other = ? WHERE roll = ? AND id = ?")
	if err != nil {
		return err
	}
	defer update.Close()
	for _, v := range members {
		if _, err := update.Exec(v.Name, v.Language, v.Postal, string(v.Other), p.rollID, v.ID); err != nil {
			return err
		}
	}
	return nil
}

// Languages returns those that members have, the commonest first, with "" for those who have none.
func (t Members) Languages(p *Poll) ([]string, error) {
	return column[string](t.s, "SELECT language FROM members WHERE roll = ? AND weight > 0 GROUP BY language ORDER BY count(*) DESC, language", p.rollID)
}

// Headings returns those of the other columns, as the first member who has any has them.
func (t Members) Headings(p *Poll) (headings []string, _ error) {
	other, err := one[string](t.s, "SELECT other FROM members WHERE roll = ? AND weight > 0 AND other != '' ORDER BY id LIMIT 1", p.rollID)
	for heading := range roll.Cells(other).All() {
		headings = append(headings, heading)
	}
	return headings, err
}

// AreNumbered reports whether a roll goes by member numbers.
func (t Members) AreNumbered(p *Poll) (bool, error) {
	return one[bool](t.s, "SELECT member_no != '' FROM members WHERE roll = ? AND weight > 0 ORDER BY id LIMIT 1", p.rollID)
}

// Clear deletes everyone.
func (t Members) Clear(p *Poll) error {
	return exec(t.s, "DELETE FROM members WHERE roll = ?", p.rollID)
}

// ReplaceAll makes these the members of a poll's own roll. Messages stay with their voter numbers, if anybody has those.
func (t Members) ReplaceAll(p *Poll, members []Member) error {
	if err := t.Clear(p); err != nil {
		return err
	}
	if err := t.Enrol(p, slices.Values(members)); err != nil {
		return err
	}
	if err := exec(t.s, "DELETE FROM messages WHERE poll = ? AND serial NOT IN (SELECT serial FROM members WHERE roll = ?)", p.ID, p.rollID); err != nil {
		return err
	}
	// A file that version 2 has rewritten gives the same members other ids.
	return exec(t.s, "UPDATE messages SET voter = (SELECT id FROM members WHERE roll = ? AND serial = messages.serial) WHERE poll = ?", p.rollID, p.ID)
}
