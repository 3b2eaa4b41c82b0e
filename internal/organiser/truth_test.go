package organiser

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestTheConsoleSaysWhatIsSo(t *testing.T) {
	inOffices(t, map[string]func(*office){
		"an organiser's own paragraph is sent": func(o *office) {
			o.open()
			i, err := o.issuer(o.id)
			o.must(err)
			i.Job.Spec().Contact = ""
			body := outbox.Fill(i.Poll, Text{Body: "Vote by {closes}, or ask {contact}.\n\n" + outbox.DefaultWording.Invitation.Body}, "", Voter{}, "link", "").Body
			if !strings.HasPrefix(body, "Vote by "+i.Closes().Format(outbox.DateFormat)) || strings.Contains(body, "Questions?") {
				o.Error(body)
			}
		},
		"a mail's button has the voter's name, and its text a plain link": func(o *office) {
			o.open()
			i, err := o.issuer(o.id)
			o.must(err)
			var v Voter
			v.Name = "Zoë #1 & Co."
			m := outbox.Fill(i.Poll, Text{Body: "{link}"}, "", v, "https://a.example/vote#one", "")
			if m.Body != "https://a.example/vote#one" || !strings.Contains(m.HTML, `"https://a.example/vote#one&amp;name=Zo%C3%AB%20%231%20%26%20Co."`) {
				o.Error(m.Body, m.HTML)
			}
		},
		"a draft is refused in the organiser's words": func(o *office) {
			c, err := o.connect()
			o.must(err)
			for _, option := range []plan.Option{{Text: "Ada", Link: "example.org/ada"}, {Text: "Ada", Description: strings.Repeat("a", 5000)}} {
				p := newPoll(plan.Poll{Closes: "1h", Questions: []plan.Question{{Text: "Who?", Options: []plan.Option{option, {Text: "Bo"}}}}})
				_, err := requestFor(p, c.Genesis(), &Import{roll: roll.Roll{{Name: "Cy", Weight: 1}}}, make([]byte, 32))
				if said := Explain(err); !strings.HasPrefix(said, "Option 1 of question 1: its") {
					o.Error(said)
				}
			}
		},
		"a replacement that was never begun": func(o *office) {
			o.open()
			o.cut.Store(true)
			ctx, cancel := context.WithTimeout(o.Context(), time.Second)
			defer cancel()
			o.refused(o.Replace(ctx, o.id, 1, "moved@example.org"), "will not try it again")
		},
		"the preview of an extended poll": func(o *office) {
			o.open()
			closes := o.poll().Closes().Add(time.Minute)
			o.must(o.Extend(o.Context(), o.id, closes))
			spec, err := o.Preview(o.id)
			if o.must(err); spec.ClosesMs != closes.UnixMilli() {
				o.Error("it has the old close")
			}
		},
		"an archive from before the release": func(o *office) {
			for archive, want := range map[Archive]bool{{}: true, {Released: true, Stale: true}: true, {Released: true}: false, {Trouble: "The disk is full."}: false} {
				p := o.poll()
				if p.Released, p.Archive = true, archive; summaryOf(p).Resaving != want {
					o.Errorf("%+v is withheld: %t", archive, !want)
				}
			}
		},
		"a sender that is no address": func(o *office) {
			o.refused(o.Outbox.SetMail(outbox.Mail{Server: post.Server{From: "not an address"}}), "must be an address")
		},
		"the link of one who may change their vote": func(o *office) {
			o.must(o.db.Set(o.id, func(p *Poll) { p.Plan.Changes = 1 }))
			o.open()
			o.mailbox(func(mailbox.Message) error { return nil })
			_, err := o.db.TestingOnlyDB().Exec("INSERT INTO turnout SELECT poll, serial FROM voters WHERE id = 1")
			o.must(err)
			o.must(o.Outbox.Resend(o.id, 1))
			o.await(func(s Status) bool { return s.Messages["sent"] == 1 })
		},
		"an agenda takes only what can be put": func(o *office) {
			front := o.makeRollCalmly()
			for _, motion := range []Motion{{Text: " "}, {Text: strings.Repeat("long ", 2000)}, {Text: "Adjourn", Quorum: "1000000"}} {
				if _, err := o.NewMotion(front, motion); err == nil {
					o.Errorf("it took %.30v", motion)
				}
			}
		},
	})
}
