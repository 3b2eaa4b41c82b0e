package rollchange

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A store that is behind the network is told what it has missed, on the organiser's word. Those members keep
// the links that they have. It makes none for them, since it cannot tell which number is whose.

// Recall notes in the roll's state who the voters are that it lacks.
func (c Census) Recall(voters roll.Roll) error {
	hasOtherList := c.Unlisted() == 0 && c.hasOtherList() // and nothing says by how many it differs
	if len(c.holders)+len(c.Recalled) == 0 && !hasOtherList {
		return Error{Obstacle: NoRoll}
	}
	if err := c.checkTold(); err != nil { // or a voter with a new address could be taken for one who was added
		return err
	}
	if unlisted := c.Unlisted(); len(voters) > unlisted && !hasOtherList {
		return Error{Obstacle: TooManyRecalled, Count: uint64(unlisted)}
	}
	d := c.draft(Request{Join: voters})
	for _, address := range c.Reached { // whose link may be that of one of these
		delete(d.elsewhere, keyOf(address))
	}
	for _, v := range c.Recalled {
		d.elsewhere[v.Key()] = true
	}
	recalled := Numbered(voters, c.next(), nil)
	if err := cmp.Or(d.checkNumbering(), d.checkNotListed(recalled)); err != nil {
		return err
	}
	d.admit(recalled) // their groups need not be stated, since they get no pass here
	if _, err := d.checkRoom(d.Open[0]); err != nil {
		return err
	}
	for _, change := range d.changes {
		c.Recalled = append(c.Recalled, change.after.Voter)
	}
	c.vouch()
	return nil
}

// CheckGroups refuses a voter who is in none of the poll's groups.
func (c Census) CheckGroups(v roll.Voter) error {
	_, err := placed(v, c.Job.Spec())
	return err
}

// Knows reports whether the store has missed nothing, and has all of these voters.
func (c Census) Knows(voters roll.Roll) bool {
	listed := map[string]bool{}
	for _, v := range c.WithRecalled(c.holders) {
		listed[v.Key()] = true
	}
	return c.CheckWhole() == nil && !slices.ContainsFunc(voters, func(v roll.Voter) bool { return !listed[v.Key()] })
}

// FindUntold returns the number of a voter who is named by number, address or name, and whose pass is said to have been replaced.
// IsNews is false if the store knows of that already.
func (c Census) FindUntold(who string) (serial uint32, isNews bool, err error) {
	if c.lacksFirstRoll() {
		return 0, false, Error{Obstacle: NoRoll}
	}
	if c.checkTold() == nil && c.hasReplaced(who) {
		return 0, false, nil
	}
	serial, err = c.find(who)
	return serial, err == nil, err
}

func (c Census) hasReplaced(who string) bool {
	if c.keepsNumbers() {
		serial, err := c.find(who)
		return err == nil && c.Ledger.Generations[serial] > 0
	}
	c.holders = nil
	for serial, v := range c.Former {
		c.holders = append(c.holders, Member{Serial: serial, Voter: v})
	}
	old, err := c.find(who)
	return err == nil && slices.Contains(c.Replaced, old)
}

// RecallReplacement notes in the roll's state where the new link of an [Untold] number went. The address is empty if it
// did not change, or if there was no new link. It returns the number's holder as they now are, if the store has them.
func (c Census) RecallReplacement(number uint32, email string) (*Member, error) {
	email, err := checkedAddress(email)
	if err != nil {
		return nil, err
	}
	if !c.isUntold(number) {
		return nil, Error{Obstacle: NothingToRecall, Number: number}
	}
	if l := &c.Ledger; c.keepsNumbers() {
		l.Told = withEntry(l.Told, number, l.Generations[number])
		c.vouch()
	} else {
		c.Told, c.Revoking = append(c.Told, number), without(c.Revoking, number)
	}
	if holder, isHeld := c.holder(number); isHeld {
		holder.Email = cmp.Or(email, holder.Email)
		return &holder, nil
	}
	if email != "" {
		c.Reached = append(c.Reached, email)
	}
	return nil, nil
}

// vouch takes the organiser's word for the ledger's list, once no question about it is left.
func (c Census) vouch() {
	if c.Unlisted() == 0 && c.checkTold() == nil {
		c.Ledger.Vouched = c.Ledger.Digest
	}
}
