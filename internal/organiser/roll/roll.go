// Package roll reads an organiser's list of voters, as spreadsheets write it.
//
// It takes three steps, so that a person can be shown each: [Parse] or [NewSheet]
// gives the cells, [Sheet.Layout] finds the columns, and [Sheet.Read] gives the
// voters. Whatever could change who votes, or with what weight, is never
// guessed: it is refused with [Problems], or is one of [Sheet.Doubts], which the
// organiser must settle. The package does no I/O.
package roll

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// MaxWeight is the most that one voter can weigh.
const MaxWeight = 1 << 50

// A Voter is one row of a roll. The network sees only their weight and group.
type Voter struct {
	// Row is numbered from 1, as a spreadsheet shows it.
	Row   int    `json:"row,omitempty"`
	Name  string `json:"name,omitempty"`
	Email string `json:"email,omitempty"`
	// Weight and Group are as the roll's [Form] says.
	Weight uint64 `json:"weight"`
	Group  string `json:"group,omitempty"`
	// MemberNo is the organisation's own number for them, as it was written. All of a roll's voters have one, or none has.
	MemberNo string `json:"member_no,omitempty"`
	Profile
}

// Key is the same for two voters that may be one person. It comes from the member number,
// or on a roll that has none, is their [Voter.Contact].
func (v Voter) Key() string {
	if v.MemberNo != "" {
		return numberKey(v.MemberNo)
	}
	return v.Contact()
}

// Contact is where their link goes: to their address or, failing that, their name. It is empty for a voter with neither.
func (v Voter) Contact() string { return fold(cmp.Or(v.Email, v.Name)) }

// Identity has both the key and the contact. A link must not outlast a change to either.
func (v Voter) Identity() string {
	if v.MemberNo != "" {
		return v.Key() + "\n" + v.Contact()
	}
	return v.Key()
}

// Who is how an organiser names them in a request.
func (v Voter) Who() string { return cmp.Or(v.MemberNo, v.Email, v.Name) }

// Label tells a person who they are.
func (v Voter) Label() string {
	if v.MemberNo != "" {
		return fmt.Sprintf("%s (%s)", cmp.Or(v.Name, v.Email, "member"), v.MemberNo)
	}
	return v.Who()
}

// Salutation is what their own page and letter call them.
func (v Voter) Salutation() string { return cmp.Or(v.Name, v.Email, v.MemberNo) }

// AsGiver is what the holder of their proxy sees, who may hold a namesake's too.
func (v Voter) AsGiver() string {
	if v.MemberNo != "" {
		return fmt.Sprintf("%.40s (%s)", v.Salutation(), v.MemberNo)
	}
	return v.Salutation()
}

// Likeness is the same for names that differ only in case, accents, punctuation or the order of their words.
func (v Voter) Likeness() string {
	bare := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Inherited, r) { // the accents that scripts share, and no script's own vowel signs
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(v.Name))
	words := strings.FieldsFunc(bare, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) })
	slices.Sort(words)
	return strings.Join(words, " ")
}

func fold(text string) string { return norm.NFC.String(strings.ToLower(text)) }

// A Roll is a list of voters, none of them twice.
type Roll []Voter

// Weight is that of all the voters together, or if that is vast, more than any poll holds.
func (r Roll) Weight() (total uint64) {
	for _, v := range r {
		total = min(total+v.Weight, math.MaxInt64)
	}
	return total
}

// A Group sums up the voters that have one value in the group column.
type Group struct {
	// Breakdown is empty unless there are several.
	Breakdown string `json:"breakdown,omitempty"`
	// Name is empty for the voters that are in no group.
	Name   string `json:"name"`
	Voters int    `json:"voters"`
	Weight uint64 `json:"weight"`
}

// Groups lists the groups in the order of their first voters, or nothing if no voter has one.
func (r Roll) Groups() []Group {
	if !slices.ContainsFunc(r, func(v Voter) bool { return v.Group != "" }) {
		return nil
	}
	var groups []Group
	places := map[string]int{}
	for _, v := range r {
		place, ok := places[v.Group]
		if !ok {
			place = len(groups)
			places[v.Group] = place
			groups = append(groups, Group{Name: v.Group})
		}
		groups[place].Voters++
		groups[place].Weight += v.Weight
	}
	return groups
}

// A Problem is a reason to refuse a roll, and its remedy.
type Problem struct {
	// Row is 0 for a problem of the whole file.
	Row  int    `json:"row,omitempty"`
	What string `json:"problem"`
	Fix  string `json:"fix"`
	// Repeat says that the row's voter is in an earlier row too.
	Repeat bool `json:"-"`
	// Doubt is set if the roll may be right as it stands.
	Doubt Doubt `json:"doubt,omitempty"`
}

func (p Problem) String() string {
	if p.Row == 0 {
		return p.What
	}
	return fmt.Sprintf("row %d: %s", p.Row, p.What)
}

// Problems is the type of every error of this package. It is in order of rows, but for doubts.
type Problems []Problem

func (p Problems) Error() string {
	if len(p) == 1 {
		return p[0].String()
	}
	return fmt.Sprintf("%s (and %d more)", p[0], len(p)-1)
}

// add quotes only the start of a long cell, which a workbook can repeat in every row at no cost.
func (p *Problems) add(row int, fix, format string, args ...any) {
	const mostQuoted = 100
	for i, arg := range args {
		if text, ok := arg.(string); ok && utf8.RuneCountInString(text) > mostQuoted {
			args[i] = fmt.Sprintf("%.*s…", mostQuoted, text)
		}
	}
	*p = append(*p, Problem{Row: row, What: fmt.Sprintf(format, args...), Fix: fix})
}

func refuse(row int, fix, format string, args ...any) error {
	var problems Problems
	problems.add(row, fix, format, args...)
	return problems
}
