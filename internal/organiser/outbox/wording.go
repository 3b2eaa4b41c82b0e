package outbox

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"html"
	"net/mail"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

const howToVote = `

{link}

Voting opens on {opens}.

This link is yours alone. Whoever has it can vote in your place, so do not forward this message. Voting closes on {closes}.

If that link does not open, try this one:
{second_link}

Questions? {contact}
`

const onlyTotals = "only the totals are opened"

// Opened says what the close makes public. It takes the place of onlyTotals in what voters are sent, since a poll has its wording before its questions.
func Opened(p *store.Poll) string {
	isRanked := func(q *api.Question) bool { return q.GetKind() == api.Question_KIND_STV }
	switch {
	case p.IsRoll:
		return onlyTotals + ", except that a transferable vote publishes every ranking, without names"
	case slices.ContainsFunc(p.Job.Spec().GetQuestions(), isRanked):
		return "at the close every ranking is published, without names"
	}
	return onlyTotals
}

// DefaultWording is a new poll's.
var DefaultWording = store.Wording{
	Invitation: store.Text{Subject: "Your vote: {title}", Body: "Dear {name},\n\n{organiser} invites you to vote in “{title}”. Your answers are encrypted on your own device, and " + onlyTotals + ". Vote here:" + howToVote},
	Reminder:   store.Text{Subject: "Reminder: {title}", Body: "Dear {name},\n\nYou have not yet voted in “{title}”. There is still time:" + howToVote},
}

var (
	placeholder  = regexp.MustCompile(`\{+ *[\pL_][\pL_ -]*\}+`)
	placeholders = []string{"{name}", "{title}", "{organiser}", "{contact}", "{opens}", "{closes}", "{link}", "{second_link}"}
)

// RollInvitation takes the place of the default invitation on a standing roll.
var RollInvitation = store.Text{Subject: "Your voting link: {title}", Body: rollInvitation}

const rollInvitation = `Dear {name},

This is your link for every vote of “{title}”. Keep it: whenever a vote is open, it appears there. Your answers are encrypted on your own device, and ` + onlyTotals + `.

{link}

This link is yours alone. Whoever has it can vote in your place, so do not forward this message.

If that link does not open, try this one:
{second_link}

Questions? {contact}
`

// SetWording also changes the messages that are waiting.
func (o *Outbox) SetWording(id string, wording store.Wording) error {
	for _, text := range []store.Text{wording.Invitation, wording.Reminder} {
		if !strings.Contains(text.Body, "{link}") || strings.TrimSpace(text.Subject) == "" {
			return problem.Problem("A message needs a subject, and {link} where the voter's link is to go.")
		}
		for _, word := range placeholder.FindAllString(text.Subject+"\n"+text.Body, -1) {
			if !slices.Contains(placeholders, word) {
				return problem.Newf("Nothing is filled in for %s, so voters would see it as it is. These are: %s.", word, strings.Join(placeholders, ", "))
			}
		}
		if !utf8.ValidString(text.Subject) || !utf8.ValidString(text.Body) {
			return problem.Problem("The message is not in UTF-8, so its accents would be garbled.")
		}
	}
	return o.db.Change(id, func(_ *store.Tables, p *store.Poll) error {
		p.Wording = wording
		return nil
	})
}

// DateFormat gives the offset, since a zone's abbreviation can be another's too: CST is both Chicago's and Shanghai's.
const DateFormat = "Monday 2 January 2006 at 15:04 (UTC-07:00)"

// OpensLater says when, and is empty for a poll that has opened.
func OpensLater(p *store.Poll) string {
	if opens := time.UnixMilli(p.Job.Spec().GetOpensMs()); time.Now().Before(opens) {
		return opens.Format(DateFormat)
	}
	return ""
}

// Compose writes a waiting message.
func Compose(p *store.Poll, links Links, waiting store.Waiting, v store.Voter) post.Message {
	text := p.Wording.Invitation
	if waiting.Kind == store.KindReminder {
		text = p.Wording.Reminder
	}
	if v.Generation > 0 {
		text.Body = "This message has a new link in place of the one that you were first given. Any link that differs from it can no longer vote.\n\n" + text.Body
	}
	link, second := links(v)
	m := Fill(p, text, v.Voter, link, second)
	m.ID = fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, link, waiting.ID, waiting.Kind)))
	return m
}

// Fill puts a poll's and a voter's details into a text.
func Fill(p *store.Poll, text store.Text, v roll.Voter, link, second string) post.Message {
	spec := p.Job.Spec()
	var paragraphs []string
	for paragraph := range strings.SplitSeq(strings.ReplaceAll(text.Body, onlyTotals, Opened(p)), "\n\n") {
		lacks := func(field, value string) bool { return value == "" && strings.Contains(paragraph, field) }
		isOwn := !slices.Contains(strings.Split(strings.TrimSpace(howToVote), "\n\n"), strings.TrimSpace(paragraph))
		if isOwn || (!lacks("{second_link}", second) && !lacks("{contact}", spec.GetContact()) && !lacks("{opens}", OpensLater(p))) {
			paragraphs = append(paragraphs, paragraph)
		}
	}
	second, opens := cmp.Or(second, link), time.UnixMilli(max(spec.GetOpensMs(), p.Job.GetRequested().GetTimeMs()))
	values := []string{
		"{name}", cmp.Or(v.Name, "voter"), "{title}", spec.GetTitle(), "{organiser}", cmp.Or(spec.GetOrganiser(), "The organiser"),
		"{contact}", cmp.Or(spec.GetContact(), spec.GetOrganiser(), "the organiser"), "{opens}", opens.Format(DateFormat), "{closes}", p.Closes().Format(DateFormat),
	}
	holder := cmp.Or(v.Name, v.Email)
	plain := strings.NewReplacer(append(values, "{link}", link, "{second_link}", second)...)
	return post.Message{
		To:      mail.Address{Name: v.Name, Address: v.Email},
		Subject: plain.Replace(text.Subject),
		Body:    plain.Replace(strings.Join(paragraphs, "\n\n")),
		HTML:    asHTML(paragraphs, values, spec.GetTitle(), organising.NamedLink(link, holder), organising.NamedLink(second, holder)),
	}
}

// Mail programs drop style sheets, so each element has its own. Nothing is fetched, so nobody learns who has read it.
const (
	pageHTML   = `<!doctype html><meta charset="utf-8"><div style="max-width:560px;font:16px/1.5 system-ui,Helvetica,Arial,sans-serif"><p>%s</p></div>`
	buttonHTML = `<a ` + post.UntrackedLink + ` href="%s" target="_blank" style="display:inline-block;padding:12px 22px;border-radius:10px;background:#0b756b;color:#fff;font-weight:bold;text-decoration:none">%s &rarr;</a>`
	anchorHTML = `<a ` + post.UntrackedLink + ` href="%s" target="_blank">%s</a>`
)

// asHTML shows the first link as a button and the second by its site. It adds no words, since the organiser's may be in any language.
func asHTML(paragraphs, values []string, title, link, second string) string {
	var escaped []string
	for _, value := range values {
		escaped = append(escaped, html.EscapeString(value))
	}
	site, _, _ := strings.Cut(second, organising.VotePath)
	fields := strings.NewReplacer(append(escaped,
		"{link}", fmt.Sprintf(buttonHTML, html.EscapeString(link), html.EscapeString(title)),
		"{second_link}", fmt.Sprintf(anchorHTML, html.EscapeString(second), html.EscapeString(site)),
		"\n\n", "</p><p>", "\n", "<br>")...)
	return fmt.Sprintf(pageHTML, fields.Replace(html.EscapeString(strings.Join(paragraphs, "\n\n"))))
}
