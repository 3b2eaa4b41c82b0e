package client

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// Translations has a poll's texts in up to 16 other languages: by a tag such as fr or pt-BR, and then by the poll's own text.
// It serves for titles, descriptions, options, labels, categories, links and groups. What it lacks is shown as it is.
type Translations = organising.Phrasebook

// An OnlyIf has the voting page ask a question only of those who picked one of some Options in an earlier Pick or Motion, whose number counts from 1.
type OnlyIf = organising.OnlyIf

// details is for the poll's request. Election has the title and description of one, or is nil.
func (p Poll) details(spec *api.JobSpec, election *api.Election) *api.Details {
	details := &api.Details{Language: p.Language, Logo: p.Logo}
	for i, q := range p.Questions {
		conditions, _ := organising.Conditions(spec.GetQuestions(), i, q.OnlyIf) // Network.check gives the error
		details.Conditions = append(details.Conditions, conditions...)
		for j := range max(len(q.Details), len(q.Pictures)) {
			o := &api.Details_Option{Question: uint32(i), Option: uint32(j)}
			if j < len(q.Details) {
				o.Description, o.Link = q.Details[j].Description, q.Details[j].Link
			}
			if j < len(q.Pictures) {
				o.Picture = q.Pictures[j]
			}
			if o.Description != "" || o.Link != "" || len(o.Picture) > 0 {
				details.Options = append(details.Options, o)
			}
		}
	}
	p.Translations.Translate(spec, details, election)
	return details
}
