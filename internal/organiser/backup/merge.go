package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// merge puts a backup in the place of the store, and keeps the links that only the store knows of.
func merge(tx *store.Tables, replace func() error) error {
	before, err := tx.Polls.All()
	if err != nil {
		return err
	}
	holders, err := spareHolders(tx, before)
	if err != nil {
		return err
	}
	if err := replace(); err != nil {
		return explain(err)
	}
	polls, err := tx.Polls.All() // in which a standing roll's own row comes last, and so has the last word on it
	err = errors.Join(err, dropStrayHistories(tx, before, polls))
	for _, p := range polls {
		mayBeOpen := p.Number != 0 && !p.HasClosed() // its close may have been moved since the backup
		// A roll that has nothing to repeat would only hold up the new links that it is given later.
		waiting, unread := tx.Messages.CountWaiting(p.ID)
		if mayBeOpen && (!p.IsRoll || p.Inviting || waiting > 0) {
			p.Paused = true
			p.MailTrouble = "This poll comes from a backup, which does not know what was sent or replaced after it was made. Going on may repeat some messages."
		}
		err = errors.Join(err, unread, keepHolders(tx, p, holders[passKey(p)]), tx.Polls.Put(p))
		if mayBeOpen { // the backup has no message for those holders
			err = errors.Join(err, tx.Messages.QueueInvitations(p))
		}
	}
	return err
}

// withID returns nil if there is none.
func withID(polls []*store.Poll, id string) *store.Poll {
	if at := slices.IndexFunc(polls, func(p *store.Poll) bool { return p.ID == id }); at >= 0 {
		return polls[at]
	}
	return nil
}

// passKey is the same for two records of a poll if they make the same links.
func passKey(p *store.Poll) string { return fmt.Sprint(p.ID, p.Number, p.Registrar) }

// holders are the voters who were added or given a new link after their poll's launch, and those whom that desk had recalled.
type holders struct {
	voters   []store.Member
	recalled roll.Roll
	replaced []uint32
	// former has the addresses that they had, and admitted is the room that they take in a standing roll's poll.
	former   rollchange.FormerKeys
	admitted organising.Size
	// proxiesEndMs is as of a revision of the roll.
	proxiesEndMs int64
	revision     uint64
	// history is nil unless it has a change. Its rows outlast the restore.
	history *rollchange.Span
}

// spareHolders returns them by their poll's passKey.
// A restore keeps them, since the network cannot tell who has those numbers, or at what address.
func spareHolders(tx *store.Tables, polls []*store.Poll) (_ map[string]holders, err error) {
	all := map[string]holders{}
	for _, p := range polls {
		if err == nil && p.IsRoll && p.Number != 0 {
			h := holders{former: p.Standing.Former, proxiesEndMs: p.Standing.ProxiesEndMs, revision: p.Ledger.Revision}
			if p.Standing.HistoryFrom != nil {
				h.history = new(p.HistorySpan())
			}
			h.voters, err = tx.Members.List(p, store.Changed(p))
			all[passKey(p)] = h
		} else if err == nil && p.Job.Spec() != nil && p.Standing == nil {
			h := holders{recalled: p.Recalled, replaced: p.Replaced, former: p.Corrected}
			h.voters, err = tx.Members.List(p, store.Changed(p))
			all[passKey(p)] = h
		} else if p.Number != 0 {
			all[passKey(p)] = holders{admitted: p.Admitted}
		}
	}
	return all, err
}

func keepHolders(tx *store.Tables, p *store.Poll, h holders) error {
	if p.Standing != nil {
		p.Standing.Former.Add(h.former)
		if h.history != nil || len(h.voters) > 0 { // the members and their history are then of two copies
			p.Standing.BeforeGap = nil
		}
		if h.history != nil {
			p.SetHistorySpan(h.history.Joined(p.HistorySpan()))
		}
		if h.revision > p.Ledger.Revision {
			p.Standing.ProxiesEndMs = h.proxiesEndMs
		}
		p.Admitted = organising.Size{Voters: max(p.Admitted.Voters, h.admitted.Voters), Weight: max(p.Admitted.Weight, h.admitted.Weight)}
		return keepMembers(tx, p, h.voters)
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
			if err := tx.Members.Enrol(p, slices.Values([]store.Member{v})); err != nil {
				return err
			}
		}
		if err := tx.Members.Renew(p, v); err != nil {
			return err
		}
		if !p.KeepsNumbers() {
			p.Batches = 0 // who of them has voted is read again
		}
	}
	return nil
}

// keepMembers also forgets a backup's unfinished amendment if the store had gone on from there.
func keepMembers(tx *store.Tables, p *store.Poll, members []store.Member) error {
	if a := p.Standing.Amendment; a != nil && len(a.Members) > 0 {
		last := a.Members[len(a.Members)-1]
		if slices.ContainsFunc(members, func(v store.Member) bool { return v.ID == last.ID && v.Generation >= last.Generation }) {
			p.Standing.Amendment = nil
			if err := tx.Files.Delete(p.Standing.Front, store.StepFile); err != nil {
				return err
			}
		}
	}
	return tx.Members.Put(p, members)
}

// dropIfDone forgets a backup's unfinished issuing if this holder shows that it was finished later.
func dropIfDone(tx *store.Tables, p *store.Poll, holder store.Member) error {
	u := p.Issuing
	if u == nil {
		return nil
	}
	isDone := u.First == holder.ID
	if u.Replaces != nil {
		same, err := tx.Members.List(p, store.WithSerial(*u.Replaces))
		if err != nil {
			return err
		}
		isDone = len(same) > 0 && same[0].ID == holder.ID && (*u.Replaces < holder.Serial || (u.Change != nil && u.Generation() <= holder.Generation))
	}
	if isDone {
		p.Issuing = nil
	}
	return nil
}
