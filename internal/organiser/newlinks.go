package organiser

import (
	"cmp"

	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// deliverNewLinks comes after some members of a standing roll have been changed. Their links are mailed by the roll or else its open
// polls, and by each open election, if those are inviting, and in any case to whoever was mailed the last. The others are noted as
// awaiting theirs. A command writes them all to a file.
func deliverNewLinks(tx *store.Tables, front *Poll, changed []Member, areInFile bool) error {
	recipient := func(v Member) uint32 {
		if v.Proxy.Given {
			return v.Proxy.Holder
		}
		return v.ID
	}
	var replaced []uint32
	for _, v := range changed {
		if v.Generation > 0 && v.Weight > 0 {
			replaced = append(replaced, recipient(v))
		}
	}
	rows, err := tx.Polls.OnRoll(front)
	for _, p := range rows {
		sends := p.IsElection || (!p.IsRoll && !front.Inviting && !areInFile)
		if sends && p.Number != 0 && !p.HasClosed() {
			err = cmp.Or(err, tx.Messages.InviteNewLink(p, recipient(changed[0])))
		}
	}
	if err = cmp.Or(err, tx.Messages.InviteNewLink(front, recipient(changed[0]))); err != nil || areInFile {
		return err
	}
	return cmp.Or(tx.Messages.InviteThoseOnceMailed(front, replaced), tx.Messages.LeaveToTheRoll(front, replaced), tx.NewLinks.Made(front, replaced))
}
