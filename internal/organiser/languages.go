package organiser

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// Texts returns all that a draft has to translate, each once. Its groups are among them once it has its voters.
func (d *Desk) Texts(id string) ([]string, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return nil, err
	}
	if p.IsElection {
		c, key, err := d.account()
		if err != nil {
			return nil, err
		}
		draft, err := d.draftElection(p, c.Genesis(), key, time.Now())
		return distinct(draft.Texts()), err
	}
	spec := &api.JobSpec{Title: p.Plan.Title, Description: p.Plan.Description, Organiser: p.Plan.Organiser}
	if spec.Questions, err = plan.Questions(p.Plan.Questions); err != nil {
		return nil, problemf("Finish the questions first. %s", sentence(err.Error()))
	}
	if p.Standing != nil && !p.IsRoll {
		front, err := d.db.Polls.Get(p.Standing.Front)
		if err != nil {
			return nil, err
		}
		spec.Breakdowns = front.Job.Spec().GetBreakdowns()
	} else if in, _ := readRoll(d.db.Tables, p); in != nil && !p.IsRoll { // the tab of voters says what is wrong with the file
		in.Form.Describe(spec, in.roll)
	}
	return distinct(organising.Texts(spec, p.Plan.Details(spec), nil)), nil
}

func distinct(texts []string) []string {
	isSeen := map[string]bool{}
	return slices.DeleteFunc(append([]string{}, texts...), func(text string) bool {
		was := isSeen[organising.AsSeen(text)]
		isSeen[organising.AsSeen(text)] = true
		return was
	})
}

// untranslated warns of texts that a language lacks, since one that is reworded loses its translations. Names need none, so it is no refusal.
func untranslated(written plan.Poll, texts []string) (warnings []string) {
	for _, language := range slices.Sorted(maps.Keys(written.Translations)) {
		say := written.Translations.In(language)
		if lacking := slices.DeleteFunc(distinct(texts), func(text string) bool { return say(text) != "" }); len(lacking) > 0 {
			warnings = append(warnings, fmt.Sprintf("In %s, voters will see %s untranslated, such as “%.100s”.", language, display.Count(len(lacking), "text"), lacking[0]))
		}
	}
	return warnings
}

// Messages is what an editor of a poll's wording needs to know.
type Messages struct {
	// Untranslated has, for each kind, the languages whose voters get the main message, since that was edited and theirs was not.
	Untranslated map[string][]string `json:"untranslated"`
	Placeholders []string            `json:"placeholders"`
	// In has what voters are now sent, for each language that some have.
	In map[string]Wording `json:"in"`
}

// Messages goes by the poll's present voters.
func (d *Desk) Messages(id string) (m Messages, err error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return m, err
	}
	languages, err := d.db.Members.Languages(p)
	m.In, m.Untranslated = map[string]Wording{}, map[string][]string{}
	for _, language := range slices.DeleteFunc(languages, func(language string) bool { return language == "" }) {
		var w Wording
		for kind, text := range map[string]*store.Text{store.KindInvitation: &w.Invitation, store.KindReminder: &w.Reminder} {
			var in string
			if *text, in = outbox.TextFor(p, kind, language); rootOf(cmp.Or(in, "en")) != rootOf(language) {
				m.Untranslated[kind] = append(m.Untranslated[kind], language)
			}
		}
		m.In[language] = w
	}
	var unread error
	m.Placeholders, unread = outbox.Placeholders(d.db.Tables, p)
	return m, cmp.Or(err, unread)
}

func rootOf(language string) string {
	root, _, _ := strings.Cut(language, "-")
	return root
}

// LearnTranslations gives a register those of its open poll, for mail and letters. A console has them from the draft.
func (r *Register) LearnTranslations(ctx context.Context) error {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil || p.Plan.Language != "" || p.Stage() != Voting || len(p.Job.Spec().GetDetailsHash()) == 0 {
		return err
	}
	details, err := r.config.Client.Details(ctx, p.Job)
	if err != nil {
		return err
	}
	return r.db.Set(r.ID, func(p *Poll) {
		p.Plan.Language, p.Plan.Translations = details.Language, organising.PhrasebookOf(p.Job.Spec(), details)
	})
}
