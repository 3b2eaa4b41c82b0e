package cosign

import "fmt"

// A Rival is a head that Q replicas have signed, and that this replica's log does not
// extend though it should. While there is one, the replica signs nothing.
type Rival struct {
	Head Head
	From int // the peer that showed it
}

func (r *Rival) Error() string {
	return fmt.Sprintf("%v (size %d, root %s, shown by replica %d)", ErrForked, r.Head.N, r.Head.Hash, r.From+1)
}

func (r *Rival) Unwrap() error { return ErrForked }

// Rival returns nil unless the replica is off the network's log. That is judged afresh
// at every mark, so one failed read, or a leader that withheld entries, does not last.
func (c *Cosigner) Rival() *Rival { return c.rival }

// CaughtUp takes the log's head after a barrier, which must have begun after the last
// call. A checkpoint that came before that call is of entries that the barrier covers,
// so a log that is still shorter has gone astray, even if nothing in it conflicts.
func (c *Cosigner) CaughtUp(head Head) {
	c.reconsider(head)
	for from, offer := range c.offered {
		overdue := offer != nil && offer == c.offeredBefore[from] && offer.Head.N > head.N
		c.offeredBefore[from] = offer
		if !overdue || c.rival != nil {
			continue
		}
		c.offered[from] = nil
		if err := c.verify(offer); err != nil {
			c.fault(from, err, offer.Head)
		} else {
			c.meetRival(from, offer.Head)
		}
	}
}

func (c *Cosigner) meetRival(from int, head Head) {
	c.rival, c.waiting, c.signed = &Rival{Head: head, From: from}, nil, nil
	c.fault(from, ErrForked, head)
}

func (c *Cosigner) reconsider(head Head) {
	if c.rival != nil && c.extends(c.rival.Head, head) {
		c.rival = nil
	}
}

// CheckFloor says whether a log that has caught up extends a floor. Unlike the other
// methods it is safe for concurrent use, if Config.Extends is.
func (c *Cosigner) CheckFloor(floor, head Head) error {
	if c.extends(floor, head) {
		return nil
	}
	return fmt.Errorf("%w (it signed size %d, and has size %d)", ErrOffFloor, floor.N, head.N)
}
