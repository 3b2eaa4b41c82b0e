package plan

import (
	"maps"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/picture"
)

// Details returns what the poll has that does not travel with its record. The spec is its request.
func (p *Poll) Details(spec *api.JobSpec) *api.Details { return p.detailsIn(spec, nil) }

// detailsIn is for a contest, whose translations have those of its election's title and description.
func (p *Poll) detailsIn(spec *api.JobSpec, election *api.Election) *api.Details {
	details := &api.Details{Language: p.Language, Logo: p.Logo.Bytes()}
	for i, q := range p.Questions {
		options, _ := q.options() // Questions gives these errors
		conditions, _ := organising.Conditions(spec.GetQuestions(), i, q.OnlyIf)
		details.Conditions = append(details.Conditions, conditions...)
		for j, o := range options {
			if q.kind() != "pick" { // whose record alone has categories
				o.Description = o.Category + "\n" + o.Description
			}
			if description := strings.TrimSpace(o.Description); description != "" || o.Link != "" || o.Picture != "" {
				details.Options = append(details.Options, &api.Details_Option{Question: uint32(i), Option: uint32(j), Description: description, Link: o.Link, Picture: o.Picture.Bytes()})
			}
		}
	}
	p.Translations.Translate(spec, details, election)
	return details
}

// describe is the last step in making a request, since its groups are translated too.
func (p *Poll) describe(spec *api.JobSpec) error {
	_, err := organising.Describe(spec, p.Details(spec))
	return err
}

// Pictures returns where the poll has each, its logo included.
func (p *Poll) Pictures() []*picture.URL {
	all := []*picture.URL{&p.Logo}
	for i := range p.Questions {
		q := &p.Questions[i]
		all = append(all, &q.For.Picture, &q.Against.Picture, &q.Abstain.Picture)
		for j := range q.Options {
			all = append(all, &q.Options[j].Picture)
		}
	}
	return slices.DeleteFunc(all, func(u *picture.URL) bool { return *u == "" })
}

// joined returns an election's phrases with a contest's own, which outrank them.
func joined(election, own organising.Phrasebook) (all organising.Phrasebook) {
	for _, book := range []organising.Phrasebook{election, own} {
		for language, phrases := range book {
			if all == nil {
				all = organising.Phrasebook{}
			}
			if all[language] == nil {
				all[language] = map[string]string{}
			}
			maps.Copy(all[language], phrases)
		}
	}
	return all
}
