package organiser

import (
	"cmp"
	_ "embed"
	"encoding/base64"
	"html/template"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/skip2/go-qrcode"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
)

//go:embed letters.html
var lettersHTML string

// A letterhead is what all the letters of one language have.
type letterhead struct {
	*outbox.Words
	Organiser, Title, Description, Contact string
	// When is the end of the paragraph on how to vote.
	When, Secret string
}

func letterheadOf(p *Poll, language string) *letterhead {
	spec, words, say := p.Job.Spec(), outbox.WordsFor(p, language), outbox.Translator(p, language)
	fill := strings.NewReplacer("{opens}", words.Date(time.UnixMilli(p.Dated().Spec().GetOpensMs())), "{closes}", words.Date(time.UnixMilli(p.Dated().ClosesMs())), "{opened}", words.Opened(p), "{contact}", spec.GetContact())
	h := &letterhead{Words: words, Organiser: say(spec.GetOrganiser()), Title: say(spec.GetTitle()), Description: say(spec.GetDescription()), Secret: fill.Replace(words.Secret)}
	var when []string
	if outbox.OpensLater(p) {
		when = append(when, words.Opens)
	}
	if p.Dated() != nil {
		when = append(when, words.Closes)
	}
	if p.IsRoll {
		when = append(when, words.KeepLetter)
	}
	h.When = fill.Replace(strings.Join(when, " "))
	if spec.GetContact() != "" {
		h.Contact = fill.Replace(words.Questions)
	}
	return h
}

type letter struct {
	Head *letterhead
	linkedVoter
	// More are the links of a holder's further proxies.
	More []string
}

// Dear returns what comes before the name and after it.
func (l letter) Dear() []string { return strings.SplitN(l.Head.Dear, "{name}", 2) }

// Addressee is never empty.
func (l letter) Addressee() string { return cmp.Or(l.Name, l.Email, l.Head.Voter) }

// proxiesInACode keeps one coarse enough for a phone to read from paper.
const proxiesInACode = 3

// split returns a holder's link with the first few proxies, and the same with each few of the others.
func split(link string) (first string, more []string) {
	parts := strings.Split(link, organising.ProxyMark)
	for some := range slices.Chunk(parts[1:], proxiesInACode) {
		more = append(more, parts[0]+organising.ProxyMark+strings.Join(some, organising.ProxyMark))
	}
	if len(more) == 0 {
		return link, nil
	}
	return more[0], more[1:]
}

// WriteLetters writes an HTML document to print, with a page for each voter, in their language.
func (d *Desk) WriteLetters(w io.Writer, id string, voters []Voter) error {
	i, err := d.issuer(id)
	if err != nil {
		return err
	}
	linked, err := d.handOut(i, voters, onLetters)
	if err != nil {
		return err
	}
	page, err := template.New("").Funcs(template.FuncMap{"code": codeImage}).Parse(lettersHTML)
	if err != nil {
		return err
	}
	heads, letters := map[string]*letterhead{}, make([]letter, len(linked))
	for n, v := range linked {
		if heads[v.Language] == nil {
			heads[v.Language] = letterheadOf(i.Poll, v.Language)
		}
		l := letter{Head: heads[v.Language], linkedVoter: v}
		if l.Link, l.More = split(v.Link); l.More != nil {
			l.Second = ""
		}
		letters[n] = l
	}
	return page.Execute(w, map[string]any{"Title": i.Job.Spec().GetTitle(), "Letters": letters})
}

// codeImage returns the QR code of a link, with its holder's name and language, as a data URL.
func codeImage(link, name, language string) (template.URL, error) {
	const onePixelPerSquare = -1
	image, err := qrcode.Encode(organising.NamedLink(organising.LinkIn(link, language), name), qrcode.Medium, onePixelPerSquare)
	return template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(image)), err
}
