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

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// DefaultWording is a new poll's.
var DefaultWording = english.wording(false)

// RollInvitation takes the place of the default invitation on a standing roll.
var RollInvitation = english.wording(true).Invitation

var (
	// A heading may have any sign but a brace.
	placeholder = regexp.MustCompile(`\{+[^{}\n]*\}+`)
	// braced is a placeholder, or one that has lost a brace.
	braced       = regexp.MustCompile(placeholder.String() + `|\{[^{}\s]*|[^{}\s]*\}`)
	placeholders = []string{"{name}", "{title}", "{organiser}", "{contact}", "{opens}", "{closes}", "{link}", "{second_link}"}
)

// Placeholders returns what a poll's messages may have filled in.
func Placeholders(tx *store.Tables, p *store.Poll) ([]string, error) {
	all := slices.Clone(placeholders)
	if isNumbered, err := tx.Members.AreNumbered(p); err != nil || !isNumbered {
		return all, err
	}
	headings, err := tx.Members.Headings(p)
	for _, heading := range append([]string{"member"}, headings...) {
		if word := "{" + heading + "}"; placeholder.FindString(word) == word && !slices.Contains(all, word) {
			all = append(all, word)
		}
	}
	return all, err
}

// SetWording also changes the messages that are waiting.
func (o *Outbox) SetWording(id string, wording store.Wording) error {
	return o.db.Change(id, func(tx *store.Tables, p *store.Poll) error {
		known, err := Placeholders(tx, p)
		err = cmp.Or(err, tx.Polls.FindVote(p))
		for _, text := range textsIn(wording) {
			err = cmp.Or(err, checkText(text, known))
			if lacksDates(p, text.Subject+text.Body) && !slices.Contains(textsIn(p.Wording), text) {
				err = cmp.Or[error](err, errNoDates)
			}
		}
		p.Wording = wording
		return err
	})
}

func textsIn(wording store.Wording) []store.Text {
	texts := []store.Text{wording.Invitation, wording.Reminder}
	for _, other := range wording.In {
		texts = append(texts, slices.DeleteFunc([]store.Text{other.Invitation, other.Reminder}, func(t store.Text) bool { return t == store.Text{} })...)
	}
	return texts
}

const errNoDates = problem.Problem("A roll has no dates of its own, so {opens} and {closes} need an open election or poll, and no other that closes at another time. Launch it first, or write the dates out.")

// lacksDates reports whether a standing roll's text asks for dates that it has no vote to take from.
func lacksDates(p *store.Poll, text string) bool {
	return p.IsRoll && p.Vote == nil && (strings.Contains(text, "{opens}") || strings.Contains(text, "{closes}"))
}

func checkText(text store.Text, known []string) error {
	if !strings.Contains(text.Body, "{link}") || strings.TrimSpace(text.Subject) == "" {
		return problem.Problem("A message needs a subject, and {link} where the voter's link is to go.")
	}
	for _, word := range braced.FindAllString(text.Subject+"\n"+text.Body, -1) {
		if !slices.Contains(known, word) {
			return problem.Newf("Nothing is filled in for %s, so voters would see it as it is. These are: %s.", word, strings.Join(known, ", "))
		}
	}
	if !utf8.ValidString(text.Subject) || !utf8.ValidString(text.Body) {
		return problem.Problem("The message is not in UTF-8, so its accents would be garbled.")
	}
	return nil
}

// DateFormat gives the offset, since a zone's abbreviation can be another's too: CST is both Chicago's and Shanghai's.
const DateFormat = "Monday 2 January 2006 at 15:04 (UTC-07:00)"

// OpensLater is false for a poll that has opened.
func OpensLater(p *store.Poll) bool { return time.Now().UnixMilli() < p.Dated().Spec().GetOpensMs() }

func textOf(wording store.Wording, kind string) store.Text {
	if kind == store.KindReminder {
		return wording.Reminder
	}
	return wording.Invitation
}

// TextFor returns the message of one kind for voters of a language, and the language that it is in. Words that the
// organiser has written are never passed over for ours, even if the voter's language has only those.
func TextFor(p *store.Poll, kind, language string) (_ store.Text, in string) {
	language = cmp.Or(language, p.Plan.Language)
	if own := textOf(p.Wording.In[nearest(p.Wording.In, language)], kind); own != (store.Text{}) {
		return own, language
	}
	if own := textOf(p.Wording, kind); own != textOf(english.wording(p.IsRoll), kind) {
		return own, p.Plan.Language
	}
	return textOf(WordsFor(p, language).wording(p.IsRoll), kind), language
}

// textNow is [TextFor] with a standing roll's dates. The standard invitation has them while there are any.
// Words that were written for a vote which is over give way to the standard ones, since a new link must still go out.
func textNow(p *store.Poll, kind, language string) (_ store.Text, in string) {
	text, in := TextFor(p, kind, language)
	words := WordsFor(p, in)
	standard := words.wording(true).Invitation
	if lacksDates(p, text.Subject) {
		text.Subject = standard.Subject
	}
	if lacksDates(p, text.Body) {
		text.Body = standard.Body
	}
	if p.Vote != nil && text.Body == standard.Body {
		text.Body = strings.Replace(text.Body, words.Yours, words.Opens+"\n\n"+words.Yours+" "+words.Closes, 1)
	}
	return text, in
}

// Compose writes a waiting message.
func Compose(p *store.Poll, links Links, waiting store.Waiting, v store.Voter) post.Message {
	text, language := textNow(p, waiting.Kind, v.Language)
	words := WordsFor(p, language)
	if len(v.Holds) > 0 {
		// A mail program folds messages with one subject together, and shows the first.
		text.Subject = fmt.Sprintf("%s (%d) · %s", words.WithProxies, len(v.Holds), text.Subject)
		text.Body = words.Holds + "\n" + givers + "\n\n" + text.Body
	}
	if v.Voted {
		text.Body = strings.ReplaceAll(text.Body, words.NotVoted, words.NotFinished)
	}
	if v.Generation > 0 {
		text.Body = words.NewLink + "\n\n" + text.Body
	}
	link, second := links(v)
	m := Fill(p, text, language, v, organising.LinkIn(link, v.Language), organising.LinkIn(second, v.Language))
	m.ID = fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, link, waiting.ID, waiting.Kind)))
	return m
}

// givers stands for their names, which are then never searched for placeholders.
const givers = "{*givers}"

// Fill puts a poll's and a voter's details into a text of some language.
func Fill(p *store.Poll, text store.Text, language string, v store.Voter, link, second string) post.Message {
	spec, words, say := p.Job.Spec(), WordsFor(p, language), Translator(p, language)
	text.Subject, text.Body = setApart(text.Subject), setApart(text.Body)
	var paragraphs []string
	for paragraph := range strings.SplitSeq(strings.ReplaceAll(text.Body, words.OnlyTotals, words.Opened(p)), "\n\n") {
		lacks := func(field string, isThere bool) bool { return !isThere && strings.Contains(paragraph, field) }
		isOwn := !slices.Contains(append(words.optional(), english.optional()...), strings.TrimSpace(paragraph))
		if isOwn || (!lacks("{second_link}", second != "") && !lacks("{contact}", spec.GetContact() != "") && !lacks("{opens}", OpensLater(p))) {
			paragraphs = append(paragraphs, paragraph)
		}
	}
	var held []string
	for _, giver := range v.Holds {
		held = append(held, giver.AsGiver())
	}
	title, organiser := say(spec.GetTitle()), say(spec.GetOrganiser())
	second, opens := cmp.Or(second, link), time.UnixMilli(max(p.Dated().Spec().GetOpensMs(), p.Dated().GetRequested().GetTimeMs()))
	values := []string{
		"{name}", cmp.Or(v.Name, words.Voter), "{title}", title, "{organiser}", cmp.Or(organiser, words.Organiser), givers, strings.Join(held, ", "),
		"{contact}", cmp.Or(spec.GetContact(), organiser, words.TheOrganiser), "{opens}", words.Date(opens), "{closes}", words.Date(time.UnixMilli(p.Dated().ClosesMs())),
	}
	if v.MemberNo != "" {
		values = append(values, "{member}", v.MemberNo)
		for _, word := range placeholder.FindAllString(text.Subject+"\n"+text.Body, -1) {
			if !slices.Contains(placeholders, word) {
				values = append(values, word, v.Other.Get(strings.Trim(word, "{}")))
			}
		}
	}
	plain := strings.NewReplacer(append(values, "{link}", link, "{second_link}", second)...)
	return post.Message{
		To:      mail.Address{Name: v.Name, Address: v.Email},
		Subject: unenclose(plain.Replace(text.Subject), link, second),
		Body:    unenclose(plain.Replace(strings.Join(paragraphs, "\n\n")), link, second),
		HTML:    asHTML(paragraphs, values, title, organising.NamedLink(link, v.Salutation()), organising.NamedLink(second, v.Salutation())),
	}
}

// Mail programs drop style sheets, so each element has its own. Nothing is fetched, so nobody learns who has read it.
const (
	pageHTML   = `<!doctype html><meta charset="utf-8"><div dir="auto" style="max-width:560px;font:16px/1.5 system-ui,Helvetica,Arial,sans-serif"><p>%s</p></div>`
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
