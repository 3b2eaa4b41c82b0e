package outbox

import (
	"cmp"
	"embed"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// The languages are the voting page's. A model wrote all but the English, and no native speaker has checked them.
//
//go:embed words/*.json
var wordFiles embed.FS

// Words are the sentences of the default messages and of the letters, in one language.
type Words struct {
	Tag string

	InvitationSubject, ReminderSubject, RollSubject         string
	Dear, Invites, Secret, VoteHere, NotVoted, EveryVote    string
	Opens, Closes, Yours, Second, Questions, NewLink, Holds string
	// NotFinished takes the place of NotVoted for one who has voted in part. WithProxies begins the subject for a holder.
	NotFinished, WithProxies string
	// One of these goes where Secret has {opened}.
	OnlyTotals, ExceptRankings, Rankings string
	// These stand in for a name, an organiser and a contact that are missing.
	Voter, Organiser, TheOrganiser string
	// The rest are only for letters.
	Scan, KeepLetter, CodeIsYours, CodeOpens, SecondCode, CodeOfLink, CodeOfSecond, MemberNo, MoreProxies string
}

var allWords = func() map[string]*Words {
	all := map[string]*Words{}
	files, _ := wordFiles.ReadDir("words") // they are embedded, and a test reads each
	for _, file := range files {
		w := &Words{Tag: strings.TrimSuffix(file.Name(), ".json")}
		text, _ := wordFiles.ReadFile("words/" + file.Name())
		json.Unmarshal(text, w)
		all[w.Tag] = w
	}
	return all
}()

var english = allWords["en"]

// nearest returns the tag for a language among those of a map: itself, or else the first of another region, or else nothing.
func nearest[V any](among map[string]V, language string) string {
	if _, isThere := among[language]; isThere {
		return language
	}
	for _, tag := range slices.Sorted(maps.Keys(among)) {
		if rootOf(tag) == rootOf(language) {
			return tag
		}
	}
	return ""
}

func rootOf(tag string) string {
	root, _, _ := strings.Cut(tag, "-")
	return root
}

// WordsFor returns those of a voter's language, or else of the poll's, or else the English.
func WordsFor(p *store.Poll, language string) *Words {
	return cmp.Or(allWords[rootOf(language)], allWords[rootOf(p.Plan.Language)], english)
}

// Translator puts a poll's own texts into a language, as far as its organiser has.
func Translator(p *store.Poll, language string) func(string) string {
	tag := nearest(p.Plan.Translations, language)
	if tag != language && rootOf(language) == rootOf(p.Plan.Language) {
		tag = ""
	}
	say := p.Plan.Translations.In(tag)
	return func(own string) string { return cmp.Or(say(own), own) }
}

// optional are the default paragraphs that are left out if there is nothing to fill in.
func (w *Words) optional() []string {
	return []string{w.Opens, w.Second + "\n{second_link}", w.Questions}
}

// wording is the default for a poll, or for a standing roll.
func (w *Words) wording(isRoll bool) store.Wording {
	body := func(paragraphs ...string) string {
		return strings.Join(append([]string{w.Dear}, paragraphs...), "\n\n") + "\n"
	}
	secret, second := strings.Replace(w.Secret, "{opened}", w.OnlyTotals, 1), w.Second+"\n{second_link}"
	ofPoll := func(first string) string {
		return body(first, "{link}", w.Opens, w.Yours+" "+w.Closes, second, w.Questions)
	}
	wording := store.Wording{
		Invitation: store.Text{Subject: w.InvitationSubject, Body: ofPoll(w.Invites + " " + secret + " " + w.VoteHere)},
		Reminder:   store.Text{Subject: w.ReminderSubject, Body: ofPoll(w.NotVoted)},
	}
	if isRoll {
		wording.Invitation = store.Text{Subject: w.RollSubject, Body: body(w.EveryVote+" "+secret, "{link}", w.Yours, second, w.Questions)}
	}
	return wording
}

// Opened says what the close makes public. It takes the place of OnlyTotals in what voters are sent, since a poll has its wording before its questions.
func (w *Words) Opened(p *store.Poll) string {
	isRanked := func(q *api.Question) bool { return q.GetKind() == api.Question_KIND_STV }
	switch {
	case p.IsRoll:
		return w.OnlyTotals + w.ExceptRankings
	case slices.ContainsFunc(p.Job.Spec().GetQuestions(), isRanked):
		return w.Rankings
	}
	return w.OnlyTotals
}

// Date has no word in it but in English.
func (w *Words) Date(t time.Time) string {
	if w == english {
		return t.Format(DateFormat)
	}
	return t.Format("2006-01-02 15:04 (UTC-07:00)")
}

// Direction is for HTML.
func (w *Words) Direction() string {
	if w.Tag == "ar" {
		return "rtl"
	}
	return "ltr"
}
