package organiser

import (
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// readAsBefore is for a file that takes another's place in a draft. Each column that both have keeps its use, or its having none, and
// the others are left to the guess. What was decided of the earlier file's rows is asked again.
func readAsBefore(guess, before Reading, top, topBefore roll.Row) Reading {
	hasHeadings := before.Layout.Header
	places, placesBefore := placesByHeading(top), placesByHeading(topBefore)
	placeOf := func(column int) int {
		if column <= 0 || (!hasHeadings && len(top.Cells) != len(topBefore.Cells)) {
			return 0
		}
		heading := strings.ToLower(topBefore.Cell(column))
		if !hasHeadings || (heading == "" && column <= len(top.Cells) && top.Cell(column) == "") {
			return column
		}
		// Columns that share a heading keep their order.
		if nth, found := slices.BinarySearch(placesBefore[heading], column); heading != "" && found && nth < len(places[heading]) {
			return places[heading][nth]
		}
		return 0
	}
	isKnown := map[int]bool{}
	for column := range topBefore.Cells {
		isKnown[placeOf(column+1)] = true
	}
	delete(isKnown, 0)
	if !hasHeadings && guess.Layout.Header && !before.HeaderChosen { // a bare list has been given headings
		clear(isKnown)
	}
	r, was := guess, before.Layout
	r.RoundWeights, r.WeightDecimals = before.RoundWeights, before.WeightDecimals
	moved := func(column int) int {
		if place := placeOf(column); isKnown[place] {
			return place
		}
		return 0
	}
	keep := func(now *int, column int) {
		if moved(column) > 0 || isKnown[*now] {
			*now = moved(column)
		}
		if column > 0 && *now == 0 {
			r.Lacks = append(r.Lacks, topBefore.Cell(column))
		}
	}
	keepAll := func(columns []int) (kept []int) {
		for _, column := range columns {
			var place int
			if keep(&place, column); place > 0 {
				kept = append(kept, place)
			}
		}
		return kept
	}
	l := &r.Layout
	keep(&l.Email, was.Email)
	keep(&l.Name, was.Name)
	keep(&r.Surname, before.Surname)
	keep(&l.Member, was.Member)
	keep(&l.Language, was.Language)
	keep(&l.Weight, was.Weight)
	keep(&l.Group, was.Group)
	l.MoreGroups, l.Postal = keepAll(was.MoreGroups), keepAll(was.Postal)
	if len(isKnown) > 0 {
		l.Header, r.HeaderChosen = hasHeadings, before.HeaderChosen && hasHeadings
		r.WeightChosen = before.WeightChosen && len(isKnown) == len(top.Cells) && (was.Weight == 0) == (l.Weight == 0)
	}
	r.Merges = map[int]map[string]string{}
	for column, merges := range before.Merges {
		if place := moved(column); place > 0 {
			r.Merges[place] = merges
		}
	}
	return r
}

// placesByHeading has the headings in small letters.
func placesByHeading(top roll.Row) map[string][]int {
	places := map[string][]int{}
	for i := range top.Cells {
		heading := strings.ToLower(top.Cell(i + 1))
		places[heading] = append(places[heading], i+1)
	}
	return places
}
