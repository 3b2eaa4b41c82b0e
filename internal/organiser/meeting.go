package organiser

import "github.com/quorumglass/quorumglass/internal/organiser/plan"

const rollInvitation = `Dear {name},

This is your link for every vote of “{title}”. Keep it: whenever a vote is open, it appears there. Your answers are encrypted on your own device, and only the totals are opened.

{link}

This link is yours alone. Whoever has it can vote in your place, so do not forward this message.

If that link does not open, try this one:
{second_link}

Questions? {contact}
`

func newRoll(id string, written plan.Poll) *Poll {
	p := newPoll(written)
	p.ID, p.IsRoll, p.Standing = id, true, &Standing{Front: id}
	p.Wording.Invitation = Text{"Your voting link: {title}", rollInvitation}
	return p
}
