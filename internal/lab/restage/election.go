// Package restage holds a real election, budget or survey again on a running network. It uses the
// command line as the organiser and each voter would, and compares the result with the file's own sums.
package restage

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/count/blt"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

// An Election is what was asked, and how each voter answered.
type Election struct {
	Questions []plan.Question
	Voters    []Voter
	// Breakdowns names each of a voter's Groups.
	Breakdowns []string
}

// A Voter has an answer for each question.
type Voter struct {
	Weight  float64
	Groups  []string
	Answers []Answer
}

// An Answer is the Text that "quorumglass vote" takes, and what it Adds to each option's total.
type Answer struct {
	Text string
	Adds map[int]int
}

// listed is the answer that lists some options, of which the first few get these points.
func listed(options []int, points ...int) Answer {
	a, places := Answer{"#none", map[int]int{}}, make([]string, len(options))
	for i, option := range options {
		if places[i] = fmt.Sprint("#", option+1); i < len(points) {
			a.Adds[option] = points[i]
		}
	}
	if len(options) > 0 {
		a.Text = strings.Join(places, ",")
	}
	return a
}

// Read goes by a file's extension. Only a survey has breakdowns, which are named by their columns.
func Read(path string, breakdowns []string) (*Election, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parse(filepath.Ext(path), data, breakdowns)
}

func parse(extension string, data []byte, breakdowns []string) (*Election, error) {
	parseRanked := blt.Parse
	switch extension {
	case ".pb":
		return parseBudget(data)
	case ".csv":
		return parseSurvey(data, breakdowns)
	case ".toi", ".toc", ".soi", ".soc":
		parseRanked = parsePrefLib
	case ".blt":
	default:
		return nil, fmt.Errorf("%q is none of .blt, PrefLib's .toi, Pabulib's .pb and a survey's .csv", extension)
	}
	file, err := parseRanked(data)
	if err != nil {
		return nil, err
	}
	return ranked(file)
}

// maxRanked is more voters than a transferable vote can have.
const maxRanked = 100_000

func ranked(file *blt.File) (*Election, error) {
	if len(file.Withdrawn) > 0 {
		return nil, fmt.Errorf("candidate %d is withdrawn, which a poll's cannot be", file.Withdrawn[0]+1)
	}
	e := &Election{Questions: []plan.Question{{
		Text: "Rank the candidates", Kind: "stv", Seats: uint32(file.Seats), Min: new(uint32), Options: plan.Options(file.Names...),
	}}}
	for _, ballot := range file.Ballots {
		if ballot.Weight > uint64(maxRanked-len(e.Voters)) {
			return nil, fmt.Errorf("it has over %d ballots", maxRanked)
		}
		voter := Voter{Weight: 1, Answers: []Answer{listed(ballot.Ranking, 1)}}
		for range ballot.Weight {
			e.Voters = append(e.Voters, voter)
		}
	}
	return e, nil
}

var (
	prefLibName   = regexp.MustCompile(`(?m)^# ALTERNATIVE NAME \d+: ([^\r\n]*)`)
	prefLibBallot = regexp.MustCompile(`(?m)^(\d{1,9}):([\d, ]*)`) // so a tie, in braces, ends it
	digits        = regexp.MustCompile(`\d+`)
)

// parsePrefLib reads an election for one seat.
func parsePrefLib(data []byte) (*blt.File, error) {
	file := &blt.File{Election: count.Election{Seats: 1}}
	for _, match := range prefLibName.FindAllSubmatch(data, -1) {
		file.Names = append(file.Names, string(match[1]))
	}
	for _, match := range prefLibBallot.FindAllStringSubmatch(string(data), -1) {
		var ballot count.Ballot
		ballot.Weight, _ = strconv.ParseUint(match[1], 10, 64) // it has nine digits at most
		for _, text := range digits.FindAllString(match[2], -1) {
			number, _ := strconv.Atoi(text) // one that is too large is refused below
			ballot.Ranking = append(ballot.Ranking, number-1)
		}
		file.Ballots = append(file.Ballots, ballot)
	}
	file.Options = len(file.Names)
	return file, file.Check()
}
