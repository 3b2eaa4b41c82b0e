package backup

import (
	"cmp"

	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// A result also rests on two things that the network does not know: the count of paper, and a meeting's quorum.
// A restore must not certify it as if the store had never learnt them.

// keepVerdicts is given the store's record of a poll, and the backup's.
func keepVerdicts(was, now *store.Poll) {
	if now.Number != 0 && now.Number != was.Number { // a draft will find the same poll
		return
	}
	now.Inquorate.AtOpening = cmp.Or(was.Inquorate.AtOpening, now.Inquorate.AtOpening)
	now.Inquorate.AtClose = cmp.Or(was.Inquorate.AtClose, now.Inquorate.AtClose)
	now.Inquorate.MeetingEnded = was.Inquorate.MeetingEnded || now.Inquorate.MeetingEnded

	// Nothing in two returns says which is the later, so the organiser must.
	own, restored := was.Election, &now.Election
	if own.Paper != "" && restored.Paper != "" && (own.Paper != restored.Paper || own.HasOutdatedPaper()) {
		restored.PaperOutdated = new(true)
		now.Notice = "This console had another paper count, or list of senders, than the backup has. Under “Paper”, give the latest list, and sign the latest count again."
	}
}
