package organiser

import (
	"bytes"
	"html"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func TestARollsMessagesHaveTheDatesOfItsOpenElection(t *testing.T) {
	inElection(t, func(o *office, front string, _ []ContestStatus) {
		ann, err := o.db.Voters.Get(front, 0)
		o.must(err)
		invitation := func() string {
			i, err := o.issuer(front)
			o.must(err)
			m := outbox.Compose(i.Poll, i.links, store.Waiting{Kind: store.KindInvitation}, ann)
			return m.Subject + "\n" + m.Body
		}
		closes := o.poll().Closes().Format(outbox.DateFormat)
		var letter bytes.Buffer
		o.must(o.WriteLetters(&letter, front, []Voter{ann}))
		for _, text := range []string{invitation(), html.UnescapeString(letter.String())} {
			if !strings.Contains(text, "Voting closes on "+closes) || strings.Contains(text, "Voting opens") {
				t.Errorf("it closes on %s, and members are told: %.900s", closes, text)
			}
		}
		wording := Wording{Invitation: Text{Subject: "By {closes}", Body: "From {opens}: {link}"}, Reminder: outbox.DefaultWording.Reminder}
		o.must(o.Outbox.SetWording(front, wording))
		if text := invitation(); !strings.HasPrefix(text, "By "+closes) || strings.Contains(text, " 1970 ") {
			t.Errorf("it closes on %s, and members are told: %s", closes, text)
		}

		o.must(o.Cancel(o.Context(), o.id))
		o.readContests()
		if text := invitation(); !strings.HasPrefix(text, "Your voting link") || strings.Contains(text, "Voting closes") || strings.Contains(text, "From ") {
			t.Errorf("with no vote open, members are told: %s", text)
		}
		o.must(o.Outbox.SetWording(front, wording)) // as each command does
		wording.Invitation.Subject = "Vote by {closes}"
		o.refused(o.Outbox.SetWording(front, wording), "no dates of its own")
	})
}
