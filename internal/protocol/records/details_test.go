package records_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func twoOptions() *api.JobSpec {
	return &api.JobSpec{Questions: []*api.Question{{Options: []string{"a", "b"}}}}
}

func TestDetailsThatAPageCouldNotShowSafelyAreRefused(t *testing.T) {
	for want, options := range map[string][]*api.Details_Option{
		"does not have":  {{Option: 2, Description: "x"}},
		"not by rising":  {{Option: 1, Description: "x"}, {Option: 1, Description: "y"}},
		"are empty":      {{}},
		"limit is 4096":  {{Description: strings.Repeat("x", 4097)}},
		"no control":     {{Description: "\x1b[2J"}},
		"be a web addre": {{Link: "javascript://example.org/%0aalert(1)"}},
	} {
		if _, err := records.Describe(twoOptions(), &api.Details{Options: options}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzParseDetails(f *testing.F) {
	seed, _ := records.Describe(twoOptions(), &api.Details{Options: []*api.Details_Option{{Option: 1, Description: "two\nlines", Link: "https://example.org"}}})
	f.Add(seed)
	seed, _ = records.Describe(twoOptions(), &api.Details{Language: "en", Translations: []*api.Translation{{Language: "el", Questions: []*api.Translation_Texts{{Options: []string{"α", "β"}}}}}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		spec, hash := twoOptions(), sha256.Sum256(data)
		spec.DetailsHash, spec.DetailsSize = hash[:], uint32(len(data))
		if details, err := records.ParseDetails(spec, data); err == nil {
			if again, err := records.Describe(spec, details); err != nil || string(again) != string(data) {
				t.Fatalf("details have a second encoding: %v", err)
			}
		}
	})
}

func TestAVoterOfOneOfSixtyConstituenciesFindsTheirContests(t *testing.T) {
	regions, contests := []*api.Breakdown{{Name: "grade", Groups: []string{"junior", "senior"}}, {Name: "region"}}, []*api.JobSpec{{Title: "President"}}
	for i := range uint32(60) {
		regions[1].Groups = append(regions[1].Groups, fmt.Sprint("Region ", i))
		limits := []*api.Electorate_Limit{{Breakdown: 1, Groups: []uint32{i}}}
		contests = append(contests, &api.JobSpec{Title: fmt.Sprint("Seat for region ", i), Electorate: &api.Electorate{Limits: limits}})
	}
	contests = append(contests, &api.JobSpec{Title: "Seniors' seat", Electorate: &api.Electorate{Limits: []*api.Electorate_Limit{{Groups: []uint32{1}}}}})
	election, spec := records.NewElection("Elections", "", contests), contests[60]
	spec.Roll, spec.Breakdowns = 1, regions
	data, err := records.Describe(spec, &api.Details{Election: election, Contest: 60})
	if err != nil || len(data) > 2000 {
		t.Fatalf("the details have %d bytes, %v", len(data), err)
	}
	read, err := records.ParseDetails(spec, data)
	if err != nil || records.ElectionDigest(read.Election) != records.ElectionDigest(election) || records.ElectionDigest(election) == records.ElectionDigest(records.NewElection("Elections", "", contests)) {
		t.Fatalf("the digest does not name just this election: %v", err)
	}
	for cell, want := range map[uint32][]int{2 * 7: {0, 8}, 2*59 + 1: {0, 60, 61}} {
		if got := records.ContestsFor(read.Election, regions, cell); !slices.Equal(got, want) {
			t.Errorf("cell %d has contests %v, not %v", cell, got, want)
		}
	}
}

func TestATranslationReplacesOnlyWhatItHas(t *testing.T) {
	spec := twoOptions()
	spec.Title = "Letters"
	details := &api.Details{Language: "en", Translations: []*api.Translation{{Language: "el", Questions: []*api.Translation_Texts{{Options: []string{"", "β"}}}}}}
	for language, want := range map[string]string{"el": "Letters a β el", "en": "Letters a b en", "fr": "Letters a b en"} {
		shown, more := records.Translate(spec, details, language)
		if got := strings.Join(slices.Concat([]string{shown.Title}, shown.Questions[0].Options, []string{more.Language}), " "); got != want {
			t.Errorf("in %s it reads %q", language, got)
		}
	}
}

func TestOnlyAnOptionalQuestionIsSkipped(t *testing.T) {
	spec, pick := twoOptions(), &api.Question{Options: []string{"c", "d"}, Min: 1, Max: 1}
	spec.Questions = append(spec.Questions, pick)
	details := &api.Details{Conditions: []*api.Condition{{Question: 1, Options: []uint32{1}}}}
	if _, err := records.Describe(spec, details); err == nil || !strings.Contains(err.Error(), "must be optional") {
		t.Errorf("got %v", err)
	}
	pick.Optional = true
	if _, err := records.Describe(spec, details); err != nil {
		t.Error(err)
	}
	asked := []bool{records.IsAsked(details, 0, nil), records.IsAsked(details, 1, [][]int{{0, 1}}), records.IsAsked(details, 1, [][]int{{0}}), records.IsAsked(details, 1, [][]int{nil})}
	if !slices.Equal(asked, []bool{true, true, false, false}) {
		t.Errorf("the questions that are asked: %v", asked)
	}
}
