package organiser

import (
	"database/sql"
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// takeBackup puts the attached backup in the place of the store.
func takeBackup(tx *sql.Tx) error {
	holders, err := spareHolders(tx)
	if err != nil {
		return err
	}
	for _, table := range slices.Backward(tables) {
		if _, err := tx.Exec("DELETE FROM main." + table); err != nil {
			return err
		}
	}
	for _, table := range tables {
		if _, err := tx.Exec(fmt.Sprintf("INSERT INTO main.%[1]s SELECT * FROM backup.%[1]s", table)); err != nil {
			return explainBackup(err)
		}
	}
	if _, err := tx.Exec("INSERT OR IGNORE INTO main.signins SELECT * FROM backup.signins; INSERT OR IGNORE INTO main.history SELECT * FROM backup.history"); err != nil {
		return explainBackup(err)
	}
	if _, err := tx.Exec("INSERT OR IGNORE INTO main.successions SELECT * FROM backup.successions;" + dropStraySuccessions); err != nil {
		return explainBackup(err)
	}
	polls, err := queryPolls(tx, "ORDER BY rowid DESC") // so a standing roll's own row has the last word on it
	for _, p := range polls {
		mayBeOpen := p.Number != 0 && !p.hasClosed() // its close may have been moved since the backup
		if mayBeOpen {
			p.Paused = true
			p.MailTrouble = "This poll comes from a backup, which does not know what was sent or replaced after it was made. Going on may repeat some messages."
		}
		err = errors.Join(err, keepHolders(tx, p, holders[p.passKey()]), putPoll(tx, p))
		if mayBeOpen { // the backup has no message for those holders
			err = errors.Join(err, queueInvitations(tx, p))
		}
	}
	return err
}

// passKey is the same for two records of a poll if they make the same links.
func (p *Poll) passKey() string { return fmt.Sprint(p.ID, p.Number, p.Registrar) }

// holders are the voters who were added or given a new link after their poll's launch, and those whom that desk had recalled.
type holders struct {
	voters   []Member
	recalled roll.Roll
	replaced []uint32
	// former has the addresses that they had, and admitted is the room that they take in a standing roll's poll.
	former   rollchange.FormerKeys
	admitted organising.Size
}

// spareHolders returns them by their poll's passKey.
// A restore keeps them, since the network cannot tell who has those numbers, or at what address.
func spareHolders(s source) (map[string]holders, error) {
	polls, err := queryPolls(s, "")
	all := map[string]holders{}
	for _, p := range polls {
		if err == nil && p.IsRoll && p.Number != 0 {
			h := holders{former: p.Standing.Former}
			h.voters, err = p.holders(s, "AND (generation > 0 OR serial = id)") // those who joined later are not shuffled
			all[p.passKey()] = h
		} else if err == nil && p.job.Spec() != nil && p.Standing == nil {
			h := holders{recalled: p.Recalled, replaced: p.Replaced, former: p.Corrected}
			h.voters, err = p.holders(s, "AND (serial >= ? OR generation > 0)", p.job.Spec().GetRollSize())
			all[p.passKey()] = h
		} else if p.Number != 0 {
			all[p.passKey()] = holders{admitted: p.Admitted}
		}
	}
	return all, err
}

func keepHolders(tx *sql.Tx, p *Poll, h holders) error {
	if p.Standing != nil {
		p.Standing.Former.Add(h.former)
		p.Admitted = organising.Size{Voters: max(p.Admitted.Voters, h.admitted.Voters), Weight: max(p.Admitted.Weight, h.admitted.Weight)}
		return p.keepMembers(tx, h.voters)
	}
	p.Corrected.Add(h.former)
	// A voter whom only the backup has recalled may be one of the holders, under another name, and would then count twice.
	mayBeRecalled := slices.ContainsFunc(p.Recalled, func(v roll.Voter) bool { return !slices.Contains(h.recalled, v) })
	if !mayBeRecalled {
		p.Replaced = rollchange.Union(p.Replaced, h.replaced)
	}
	for _, v := range h.voters {
		if err := dropIfDone(tx, p, v); err != nil {
			return err
		}
		if !mayBeRecalled {
			if err := p.enrol(tx, slices.Values([]Member{v})); err != nil {
				return err
			}
		}
		if p.keepsNumbers() {
			if err := p.renew(tx, v); err != nil {
				return err
			}
			continue
		}
		// A voter's later link has the higher number.
		_, err := tx.Exec("UPDATE OR IGNORE members SET serial = ?1, email = ?2, generation = ?3 WHERE roll = ?4 AND id = ?5 AND serial < ?1",
			v.Serial, v.Email, v.Generation, p.rollID, v.ID)
		if err != nil {
			return err
		}
		p.Batches = 0 // who of them has voted is read again
	}
	return nil
}

// keepMembers also forgets a backup's unfinished amendment if the store had gone on from there.
func (p *Poll) keepMembers(tx *sql.Tx, members []Member) error {
	if a := p.Standing.Amendment; a != nil && len(a.Members) > 0 {
		last := a.Members[len(a.Members)-1]
		if slices.ContainsFunc(members, func(v Member) bool { return v.ID == last.ID && v.Generation >= last.Generation }) {
			p.Standing.Amendment = nil
			if err := forgetStep(tx, p.Standing.Front); err != nil {
				return err
			}
		}
	}
	return p.putMembers(tx, members)
}

// dropIfDone forgets a backup's unfinished issuing if this holder shows that it was finished later.
func dropIfDone(tx *sql.Tx, p *Poll, holder Member) error {
	u := p.Issuing
	if u == nil {
		return nil
	}
	isDone := u.First == holder.ID
	if u.Replaces != nil {
		same, err := queryVoters(tx, p.ID, "AND v.id = ? AND v.serial = ?", holder.ID, *u.Replaces)
		if err != nil {
			return err
		}
		isDone = len(same) > 0 && (*u.Replaces < holder.Serial || (u.Change != nil && u.Generation() <= holder.Generation))
	}
	if isDone {
		p.Issuing = nil
	}
	return nil
}
