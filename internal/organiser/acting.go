package organiser

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// As returns the same desk in another person's hands. What it does is logged under their name,
// and unless their role allows, it gives out no link, changes no roll and makes no backup.
func (d *Desk) As(who staff.Person) *Desk { return &Desk{shared: d.shared, by: who} }

// By is whose hands the desk is in.
func (d *Desk) By() staff.Person { return d.by }

// rollID is the same for all polls that the same links serve in.
func rollID(p *Poll) string {
	if p.Standing != nil {
		return cmp.Or(p.Standing.Front, p.ID)
	}
	return p.ID
}

// record is of something that was done to a poll, or to the console if that is nil.
func (d *Desk) record(p *Poll, what string, counts actions.Counts) actions.Record {
	r := actions.Record{Who: d.by.Name, Role: string(d.by.Role), What: what, Counts: counts}
	if p != nil {
		r.Poll, r.Roll, r.Title = p.ID, rollID(p), clip(titleOf(p), 200)
	}
	return r
}

func clip(text string, most int) string { return fmt.Sprintf("%.*s", most, text) }

// mostDetail bounds the list of members in an entry. Its counts are of them all.
const mostDetail = 4000

// log is for the transaction that does the action, and refuses it to one whose role has changed since they asked.
// A register has no log, since it has no colleagues and no report.
func (d *Desk) log(tx *store.Tables, p *Poll, what string, counts actions.Counts, detail string) error {
	if d.config.Registrar != nil {
		return nil
	}
	if err := d.checkSession(tx); err != nil {
		return err
	}
	return tx.Actions.Append(d.record(p, what, counts), detail)
}

// sittingLasts is how long somebody's repeats of one action, such as the saving of a draft as they type, make one entry.
const sittingLasts = 10 * time.Minute

// LogAction must succeed before the action begins. The id is empty for what concerns no poll. Members may be named only in detail.
func (d *Desk) LogAction(id, what, detail string) error { return d.logOnce(id, what, detail, 0) }

// Attempt logs an action before it is begun, so that no crash can hide it. It may then be refused, so the entry says only that it was
// asked for, and another follows if it fails. What goes on from "asked to".
func (d *Desk) Attempt(id, what, detail string, action func() error) error {
	if err := d.LogAction(id, "asked to "+what, detail); err != nil {
		return err
	}
	err := action()
	if err != nil {
		d.LogAction(id, "got an error on asking to "+what, Explain(err)) // the first entry is true without this
	}
	return err
}

// LogSitting is [Desk.LogAction], unless the log ends in a run of edits that has this one. What must begin with "edited".
func (d *Desk) LogSitting(id, what string) error { return d.logOnce(id, what, "", sittingLasts) }

func (d *Desk) logOnce(id, what, detail string, within time.Duration) error {
	return d.db.Transact(func(tx *store.Tables) (err error) {
		var p *Poll
		if id != "" {
			if p, err = tx.Polls.Get(id); err != nil {
				return err
			}
		}
		const mostEditors = 10
		last, err := tx.Actions.Latest("", false, 0, mostEditors)
		if other := slices.IndexFunc(last, func(e actions.Entry) bool { return !strings.HasPrefix(e.What, "edited") }); other >= 0 {
			last = last[:other]
		}
		if err != nil || slices.ContainsFunc(last, func(e actions.Entry) bool {
			return e.Who == d.by.Name && e.What == what && e.Poll == id && time.Since(time.UnixMilli(e.TimeMs)).Abs() < within
		}) {
			return err
		}
		return d.log(tx, p, what, actions.Counts{}, detail)
	})
}

// rollOfID is [rollID] for a poll's id, and is empty for none.
func (d *Desk) rollOfID(id string) (string, error) {
	if id == "" {
		return "", nil
	}
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return "", err
	}
	return rollID(p), nil
}

// LogSummary checks the whole log, and counts what it has of the links that serve in a poll, or of all if the id is empty.
func (d *Desk) LogSummary(id string) (actions.Summary, error) {
	roll, err := d.rollOfID(id)
	if err != nil {
		return actions.Summary{}, err
	}
	all, err := d.db.Actions.All()
	return actions.Summarise(all, roll), err
}

// LogEntries returns some of the entries that concern a poll's links, or of all if the id is empty. The newest comes first.
func (d *Desk) LogEntries(id string, onlyCounted bool, skip, most int) ([]actions.Entry, error) {
	roll, err := d.rollOfID(id)
	if err != nil {
		return nil, err
	}
	return d.db.Actions.Latest(roll, onlyCounted, skip, most)
}

// WholeLog returns every entry, in the order of writing.
func (d *Desk) WholeLog() (iter.Seq[actions.Entry], error) { return d.db.Actions.All() }

const rollChanged = "changed who has a link"

// logChange is for the transaction that stores a plan, after which the console finishes it unasked.
func (d *Desk) logChange(tx *store.Tables, p *Poll, plan rollchange.Plan) error {
	if d.config.Registrar != nil {
		return nil
	}
	var counts actions.Counts
	var told []string
	note := func(old []Member, now Member) {
		switch {
		case now.Weight == 0:
			told = append(told, now.Label()+" is removed")
		case len(old) == 0 || old[0].Weight == 0:
			counts.Added++
			told = append(told, now.Label()+" is added")
		case now.Proxy.Given && now.Proxy != old[0].Proxy:
			counts.Replaced, counts.SentElsewhere = counts.Replaced+1, counts.SentElsewhere+1
			holder, _ := tx.Members.List(p, store.WithID(now.Proxy.Holder)) // if the disk fails, so does the entry
			for _, v := range holder {
				told = append(told, fmt.Sprintf("%s gives a proxy to %s", now.Label(), v.Label()))
			}
		case old[0].Proxy.Given && !now.Proxy.Given && now.Email == old[0].Email:
			counts.Replaced++
			told = append(told, fmt.Sprintf("the proxy of %s ends, and they get a new link", now.Label()))
		case now.Email != "" && now.Email != old[0].Email:
			holder, _ := tx.Voters.Get(p.ID, now.ID) // whose proxies go there too
			counts.Replaced, counts.SentElsewhere = counts.Replaced+1, counts.SentElsewhere+1+len(holder.Holds)
			told = append(told, fmt.Sprintf("%s gets a new link, at %s in place of %s", old[0].Label(), now.Email, cmp.Or(old[0].Email, "no address")))
		default:
			counts.Replaced++
			told = append(told, old[0].Label()+" gets a new link")
		}
		if p.Standing != nil && len(old) > 0 && old[0].Weight > 0 && now.Weight > 0 && now.Weight != old[0].Weight {
			decimals := p.Standing.Decimals
			told = append(told, fmt.Sprintf("%s weighs %s in place of %s", now.Label(), count.Format(now.Weight, decimals), count.Format(old[0].Weight, decimals)))
		}
	}
	switch u := plan.Issuing; {
	case plan.Amendment != nil:
		for _, v := range plan.Amendment.Members {
			old, err := tx.Members.List(p, store.WithID(v.ID))
			if err != nil {
				return err
			}
			note(old, v)
		}
		renamings, err := noteRenamings(tx, p, plan.Amendment)
		if told = append(renamings, told...); err != nil {
			return err
		}
	case u == nil:
	case u.Replaces != nil:
		old, err := replacedMember(tx, u, p)
		if err != nil {
			return err
		}
		now := old
		now.Email = u.Voters[0].Email
		note([]Member{old}, now)
	default:
		for v := range u.Members() {
			note(nil, v)
		}
	}
	return d.log(tx, p, rollChanged, counts, clip(strings.Join(told, "; "), mostDetail))
}

// noteRenamings returns them in words. None is counted until a [Door] gives out a link by the new name, since most are only corrections.
func noteRenamings(tx *store.Tables, p *Poll, a *rollchange.Amendment) (told []string, _ error) {
	isTold := map[uint32]bool{}
	for _, now := range slices.Concat(a.Named, a.Corrected, a.Members) {
		old, err := tx.Members.List(p, store.WithID(now.ID))
		if err != nil {
			return nil, err
		}
		if len(old) == 0 || old[0].Name == now.Name || isTold[now.ID] {
			continue
		}
		told, isTold[now.ID] = append(told, fmt.Sprintf("%s is now named “%s”", old[0].Label(), now.Name)), true
		if err := tx.Signins.NoteRenamed(p, now.ID); err != nil {
			return nil, err
		}
	}
	return told, nil
}

// logRefusal takes back the counts of a change of which nothing was made.
func (d *Desk) logRefusal(tx *store.Tables, p *Poll, refusal error) error {
	begun, err := tx.Actions.LastOf(rollID(p), rollChanged)
	if err != nil {
		return err
	}
	return d.As(staff.Nobody).log(tx, p, "gave up that change", actions.Counts{}.Plus(-1, begun.Counts), Explain(refusal))
}
