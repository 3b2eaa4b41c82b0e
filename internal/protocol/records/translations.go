package records

import (
	"cmp"
	"errors"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// MaxTranslations is how many languages a poll can have beside its own.
const MaxTranslations = 16

var languageTag = regexp.MustCompile(`^[a-z]{2,3}(-[A-Za-z0-9]{2,8}){0,3}$`)

// Translate returns copies of a poll's spec and checked details with their texts in one of its languages, or else as they are.
// The copies are only for showing: they no longer match any digest.
func Translate(spec *api.JobSpec, details *api.Details, language string) (*api.JobSpec, *api.Details) {
	spec, details = proto.CloneOf(spec), proto.CloneOf(details)
	for _, t := range details.GetTranslations() {
		if t.Language == language {
			translate(spec, details, t) // which checkTranslations has seen to fit
			details.Language = language
		}
	}
	return spec, details
}

// translate changes the spec and the details, and reports whether the translation has their shape.
func translate(spec *api.JobSpec, details *api.Details, t *api.Translation) bool {
	fits := true
	text := func(own *string, other string) { *own = cmp.Or(other, *own) }
	// each calls do for the entries of a list that is as long as the poll's own.
	each := func(own, other int, do func(i int)) {
		if fits = fits && (other == 0 || other == own); fits {
			for i := range other {
				do(i)
			}
		}
	}
	texts := func(own, other []string) { each(len(own), len(other), func(i int) { text(&own[i], other[i]) }) }

	text(&spec.Title, t.Title)
	text(&spec.Description, t.Description)
	text(&spec.Organiser, t.Organiser)
	each(len(spec.Questions), len(t.Questions), func(i int) {
		q, other := spec.Questions[i], t.Questions[i]
		text(&q.Text, other.GetText())
		text(&q.Description, other.GetDescription())
		texts(q.Options, other.GetOptions())
		texts(q.Labels, other.GetLabels())
		each(len(q.Categories), len(other.GetCategories()), func(j int) { text(&q.Categories[j].Name, other.Categories[j]) })
	})
	each(len(spec.Breakdowns), len(t.Breakdowns), func(i int) {
		text(&spec.Breakdowns[i].Name, t.Breakdowns[i].GetName())
		texts(spec.Breakdowns[i].Groups, t.Breakdowns[i].GetGroups())
	})
	for _, other := range t.Options {
		at, found := slices.BinarySearchFunc(details.Options, other, byOption)
		if !found || len(other.Picture) > 0 {
			return false
		}
		text(&details.Options[at].Description, other.Description)
		text(&details.Options[at].Link, other.Link)
	}
	if details.Election == nil {
		return fits && t.ElectionTitle+t.ElectionDescription == ""
	}
	text(&details.Election.Title, t.ElectionTitle)
	text(&details.Election.Description, t.ElectionDescription)
	return fits
}

// checkTranslations takes details whose options are sound.
func checkTranslations(spec *api.JobSpec, details *api.Details) error {
	switch {
	case len(details.Translations) > MaxTranslations:
		return invalid("a poll can have %d translations, not %d", MaxTranslations, len(details.Translations))
	case (details.Language != "" || len(details.Translations) > 0) && !languageTag.MatchString(details.Language):
		return invalid("the poll's own language needs a tag such as en or fr-CA")
	}
	last := ""
	for _, t := range details.Translations {
		if !languageTag.MatchString(t.GetLanguage()) || t.Language <= last || t.Language == details.Language {
			return invalid("each translation needs a language of its own, such as en or fr-CA, and they go in the order of those")
		}
		if err := checkTranslation(spec, details, t); err != nil {
			refusal, _ := errors.AsType[*api.Refusal](err)
			return invalid("in %s: %s", t.Language, refusal.GetMessage())
		}
		last = t.Language
	}
	return nil
}

// checkTranslation holds a poll in another language to the limits of any poll.
func checkTranslation(spec *api.JobSpec, details *api.Details, t *api.Translation) error {
	if err := checkOptions(spec, t.Options); err != nil {
		return err
	}
	spec, details = proto.CloneOf(spec), proto.CloneOf(&api.Details{Options: details.Options, Election: details.Election})
	if !translate(spec, details, t) {
		return invalid("the translation has texts that the poll does not, or a list of another length")
	}
	if err := cmp.Or(checkText(t.ElectionTitle, MaxTitle), checkLines(t.ElectionDescription)); err != nil {
		return invalid("the election's title or description %v", err)
	}
	return checkTexts(spec)
}
