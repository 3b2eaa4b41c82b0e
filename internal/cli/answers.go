package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/quorumglass/quorumglass/client"
)

// blankAnswer picks nothing, unless an option has that very name.
const blankAnswer = "none"

// parseAnswers reads one argument for each question.
func parseAnswers(questions []questionView, args []string) ([]client.Answer, error) {
	if len(args) != len(questions) {
		return nil, usagef("the poll has %s, and you gave %s", count(len(questions), "question"), count(len(args), "answer"))
	}
	answers := make([]client.Answer, len(questions))
	for i, q := range questions {
		var err error
		if answers[i], err = q.parseAnswer(args[i]); err != nil {
			return nil, usagef("question %d: %v", i+1, err)
		}
	}
	return answers, nil
}

func (q questionView) parseAnswer(text string) (client.Answer, error) {
	parse := q.parseOption
	switch {
	case q.Score > 0:
		parse = parseScore
	case q.optionNamed(text) >= 0: // the name may hold a comma
		option, err := q.parseOption(text)
		return client.Answer{option}, err
	case strings.EqualFold(text, blankAnswer):
		return client.Answer{}, nil
	}
	var answer client.Answer
	for part := range strings.SplitSeq(text, ",") {
		value, err := parse(strings.TrimSpace(part))
		if err != nil {
			return nil, err
		}
		answer = append(answer, value)
	}
	return answer, nil
}

func parseScore(text string) (int, error) {
	score, err := strconv.Atoi(text)
	if err != nil {
		return 0, fmt.Errorf("%q is not a score", text)
	}
	return score, nil
}

func (q questionView) optionNamed(text string) int {
	if exact := slices.Index(q.Options, text); exact >= 0 {
		return exact
	}
	return slices.IndexFunc(q.Options, func(option string) bool { return strings.EqualFold(option, text) })
}

// parseOption takes a name or a place. Where options are named with numbers it
// refuses to guess, since a vote cannot be taken back; "#2" is always a place.
func (q questionView) parseOption(text string) (int, error) {
	named := q.optionNamed(text)
	digits, onlyPlace := strings.CutPrefix(text, "#")
	place, err := strconv.Atoi(digits)
	isPlace := err == nil && place >= 1 && place <= len(q.Options)
	switch {
	case isPlace && (onlyPlace || named < 0 || named == place-1):
		return place - 1, nil
	case isPlace:
		return 0, fmt.Errorf(`%q is the name of option %d and the place of another: write "#%d" or "#%d"`, text, named+1, named+1, place)
	case named >= 0:
		return named, nil
	}
	return 0, fmt.Errorf("%q is neither an option's name nor a place from 1 to %d", text, len(q.Options))
}

// An answerView says in words what a ballot holds for one question.
type answerView struct {
	Question string   `json:"question"`
	Answer   []string `json:"answer"`
}

func newAnswerViews(questions []questionView, answers []client.Answer) []answerView {
	views := make([]answerView, len(questions))
	for i, q := range questions {
		views[i] = answerView{Question: q.Text, Answer: []string{}}
		for j, value := range answers[i] {
			if q.Score > 0 {
				views[i].Answer = append(views[i].Answer, fmt.Sprintf("%s: %d", q.Options[j], value))
			} else {
				views[i].Answer = append(views[i].Answer, q.Options[value])
			}
		}
	}
	return views
}

func writeAnswers(w io.Writer, answers []answerView) {
	for _, a := range answers {
		fmt.Fprintf(w, "  %s\n", a.Question)
		if len(a.Answer) == 0 {
			fmt.Fprintln(w, "    (blank)")
		}
		for _, line := range a.Answer {
			fmt.Fprintf(w, "    %s\n", line)
		}
	}
}
