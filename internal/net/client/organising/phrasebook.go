package organising

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Phrasebook has a poll's texts in other languages: by language, and then by the poll's own text. The details list them by
// position. An organiser never writes that form, since one who moved an option would have some voters choose another than they read.
type Phrasebook map[string]map[string]string

// AsSeen is the same for texts that a voter cannot tell apart by their spaces or their Unicode form.
func AsSeen(text string) string { return norm.NFC.String(strings.Join(strings.Fields(text), " ")) }

// In returns what puts a text into one of its languages. That gives nothing for a text which it lacks.
func (b Phrasebook) In(language string) func(own string) string {
	phrases := map[string]string{}
	for _, own := range slices.Sorted(maps.Keys(b[language])) {
		phrases[AsSeen(own)] = strings.TrimSpace(b[language][own])
	}
	delete(phrases, "")
	return func(own string) string { return phrases[AsSeen(own)] }
}

// Translate gives details their translations, once they have all else. Election has the title and description of one, or is nil.
func (b Phrasebook) Translate(spec *api.JobSpec, details *api.Details, election *api.Election) {
	details.Translations = nil
	for _, language := range slices.Sorted(maps.Keys(b)) {
		t := translation(spec, details, election, b.In(language))
		t.Language, details.Translations = language, append(details.Translations, t)
	}
}

// translation asks say for each text, in the order in which a voter meets them.
func translation(spec *api.JobSpec, details *api.Details, election *api.Election, say func(string) string) *api.Translation {
	sayAll := func(own []string) []string {
		other := make([]string, len(own))
		for i, text := range own {
			other[i] = say(text)
		}
		if cmp.Or(other...) == "" {
			return nil
		}
		return other
	}
	t := &api.Translation{ElectionTitle: say(election.GetTitle()), ElectionDescription: say(election.GetDescription())}
	t.Title, t.Description, t.Organiser = say(spec.GetTitle()), say(spec.GetDescription()), say(spec.GetOrganiser())
	for _, q := range spec.GetQuestions() {
		var categories []string
		for _, category := range q.Categories {
			categories = append(categories, category.Name)
		}
		t.Questions = append(t.Questions, &api.Translation_Texts{
			Text: say(q.Text), Description: say(q.Description), Options: sayAll(q.Options), Labels: sayAll(q.Labels), Categories: sayAll(categories),
		})
	}
	for _, o := range details.GetOptions() {
		if description, link := say(o.Description), say(o.Link); description+link != "" {
			t.Options = append(t.Options, &api.Details_Option{Question: o.Question, Option: o.Option, Description: description, Link: link})
		}
	}
	for _, breakdown := range withBreakdowns(spec).GetBreakdowns() {
		t.Breakdowns = append(t.Breakdowns, &api.Breakdown{Name: say(breakdown.Name), Groups: sayAll(breakdown.Groups)})
	}
	if !slices.ContainsFunc(t.Breakdowns, func(b *api.Breakdown) bool { return proto.Size(b) > 0 }) {
		t.Breakdowns = nil
	}
	return t
}

// withBreakdowns returns a spec whose groups are as its request will have them.
func withBreakdowns(spec *api.JobSpec) *api.JobSpec {
	if len(spec.GetGroups()) > 0 {
		spec = proto.CloneOf(spec)
		fillBreakdowns(spec)
	}
	return spec
}

// Texts returns all that can be translated, in order, and with any repeats.
func Texts(spec *api.JobSpec, details *api.Details, election *api.Election) (texts []string) {
	translation(spec, details, election, func(own string) string {
		if own != "" {
			texts = append(texts, own)
		}
		return ""
	})
	return texts
}

// PhrasebookOf undoes [Phrasebook.Translate].
func PhrasebookOf(spec *api.JobSpec, details *api.Details) (b Phrasebook) {
	every := func(spec *api.JobSpec, details *api.Details) (texts []string) {
		translation(spec, details, details.GetElection(), func(text string) string {
			texts = append(texts, text)
			return ""
		})
		return texts
	}
	own := every(spec, details)
	for _, t := range details.GetTranslations() {
		if b == nil {
			b = Phrasebook{}
		}
		b[t.Language] = map[string]string{}
		for i, other := range every(records.Translate(spec, details, t.Language)) {
			if other != own[i] && own[i] != "" {
				b[t.Language][own[i]] = other
			}
		}
	}
	return b
}

// CheckUsed refuses a phrase that is none of these texts, as after a slip, or a change to the poll's own wording.
func (b Phrasebook) CheckUsed(texts []string) error {
	isUsed := map[string]bool{}
	for _, text := range texts {
		isUsed[AsSeen(text)] = true
	}
	for _, language := range slices.Sorted(maps.Keys(b)) {
		for _, own := range slices.Sorted(maps.Keys(b[language])) {
			if !isUsed[AsSeen(own)] {
				return fmt.Errorf("%s has a translation of %.100q, and no text reads just so", language, own)
			}
		}
	}
	return nil
}

// checkOptionsDiffer refuses a translation in which two of a question's options have become one. It takes checked details.
func checkOptionsDiffer(spec *api.JobSpec, details *api.Details) error {
	for _, t := range details.GetTranslations() {
		for i, texts := range t.Questions {
			own, readAs := spec.Questions[i].Options, map[string]string{}
			for j, other := range texts.Options {
				shown := AsSeen(cmp.Or(other, own[j]))
				if first, isTaken := readAs[shown]; isTaken && first != own[j] {
					return api.Refuse(api.Reason_REASON_INVALID_JOB, "in %s, the options %q and %q would both read %q", t.Language, first, own[j], shown)
				}
				readAs[shown] = own[j]
			}
		}
	}
	return nil
}
