package blt

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/quorumglass/quorumglass/internal/count"
)

// Parse reads a BLT file. Its errors name the line.
func Parse(data []byte) (*File, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	p := parser{rest: lineEnds.Replace(string(data))}
	for _, part := range []func() error{p.header, p.ballots, p.names} {
		if err := part(); err != nil {
			return nil, fmt.Errorf("line %d: %w", max(p.line, 1), err)
		}
	}
	return &p.file, nil
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

type parser struct {
	rest   string
	line   int
	weight uint64
	file   File
}

// next returns the next line that is neither blank nor a comment, or "" at the end.
func (p *parser) next() (line string) {
	for p.rest != "" {
		line, p.rest, _ = strings.Cut(p.rest, "\n")
		p.line++
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			return line
		}
	}
	return ""
}

func (p *parser) nextWords() []string {
	line, _, _ := strings.Cut(p.next(), "#")
	return strings.Fields(line)
}

func (p *parser) header() error {
	if words := p.nextWords(); len(words) == 2 {
		options, err1 := strconv.Atoi(words[0])
		seats, err2 := strconv.Atoi(words[1])
		if err1 == nil && err2 == nil {
			p.file.Options, p.file.Seats = options, seats
			return p.file.Check()
		}
	}
	return errors.New(`a BLT file begins with the numbers of candidates and of seats, such as "5 2"`)
}

func (p *parser) ballots() (err error) {
	for err == nil {
		switch words := p.nextWords(); {
		case len(words) == 0:
			return errors.New("the file ends before the line with only a 0 that follows the ballots; it may have been cut short")
		case len(words) == 1 && words[0] == "0":
			return nil
		case words[0][0] == '-' && len(p.file.Ballots) == 0:
			err = p.withdrawn(words)
		default:
			err = p.ballot(words)
		}
	}
	return err
}

func (p *parser) withdrawn(words []string) error {
	for _, word := range words {
		number, err := strconv.ParseInt(word, 10, 32)
		if err != nil || number >= 0 {
			return fmt.Errorf("%.40q is not a withdrawn candidate, such as -2", word)
		}
		p.file.Withdrawn = append(p.file.Withdrawn, int(-number-1))
	}
	return count.CheckRanking(p.file.Options, p.file.Withdrawn)
}

func (p *parser) ballot(words []string) error {
	weight, err := strconv.ParseUint(words[0], 10, 64)
	switch {
	case errors.Is(err, strconv.ErrSyntax):
		return fmt.Errorf("want a ballot's weight, which is a whole number, or the 0 that follows the ballots; not %.40q", words[0])
	case weight > count.MaxTotal-p.weight:
		return count.ErrTooLarge
	case len(words) < 2 || words[len(words)-1] != "0":
		return errors.New("a ballot must end with 0")
	}
	ranking, err := p.ranking(words[1 : len(words)-1])
	if err == nil && weight > 0 {
		p.weight += weight
		p.file.Ballots = append(p.file.Ballots, count.Ballot{Weight: weight, Ranking: ranking})
	}
	return err
}

// ranking passes over a rank that was left empty, "-", and ends before one that is shared, as in "2=3".
func (p *parser) ranking(ranks []string) ([]int, error) {
	ranking, usable := make([]int, 0, len(ranks)), len(ranks)
	for _, rank := range ranks {
		if rank == "-" {
			continue
		}
		if strings.Contains(rank, "=") {
			usable = min(usable, len(ranking))
		}
		for word := range strings.SplitSeq(rank, "=") {
			number, err := strconv.Atoi(word)
			if err != nil || number < 1 {
				return nil, fmt.Errorf("%.40q is not a candidate's number; a line has one ballot", rank)
			}
			ranking = append(ranking, number-1)
		}
	}
	return ranking[:min(usable, len(ranking))], count.CheckRanking(p.file.Options, ranking)
}

// names reads the candidates, and the title, without which a missing name would not show.
// Several quoted texts on a line are
// several names if that gives the right number, and otherwise one, such as a name and a party.
func (p *parser) names() error {
	var byText, byLine []string
	for line := p.next(); line != ""; line = p.next() {
		if !utf8.ValidString(line) {
			return errors.New("this is not UTF-8; save the file in that encoding")
		}
		if likeBallot.MatchString(line) {
			return errors.New("this ballot comes after the line with only a 0, which ends the ballots")
		}
		texts := textsOf(line)
		byText, byLine = append(byText, texts...), append(byLine, strings.Join(texts, " "))
		if len(byLine) > p.file.Options+1 {
			return fmt.Errorf("there is more after the %d candidates and the title", p.file.Options)
		}
	}
	for _, texts := range [][]string{byText, byLine} {
		if n := p.file.Options; len(texts) == n+1 {
			p.file.Names, p.file.Title = texts[:n], texts[n]
			return nil
		}
	}
	return fmt.Errorf(`want the names of %d candidates and then a title, or "" for none, one to a line, and found %d lines`, p.file.Options, len(byLine))
}

var (
	likeBallot = regexp.MustCompile(`^\d[\d\s=-]*\s0\s*(#.*)?$`)
	quoted     = regexp.MustCompile(`"(?:[^"]|"")*"`)
	// Some programs do not double the quotes within a name, which the second group allows for.
	quotedLine = regexp.MustCompile(`^(?:((?:` + quoted.String() + `\s*)+)|"(.*)"\s*)(?:#.*)?$`)
)

// textsOf returns the quoted texts of a line, or else the whole line.
func textsOf(line string) (texts []string) {
	match := quotedLine.FindStringSubmatch(line)
	if match == nil {
		return []string{line}
	}
	if match[1] == "" {
		return []string{match[2]}
	}
	for _, text := range quoted.FindAllString(match[1], -1) {
		texts = append(texts, strings.ReplaceAll(text[1:len(text)-1], `""`, `"`))
	}
	return texts
}
