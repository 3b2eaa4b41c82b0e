package organiser

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// ByteOrderMark tells Excel that a CSV file is in UTF-8. Without it, Excel garbles all that is not ASCII.
const ByteOrderMark = "\ufeff"

// NeedsByteOrderMark reports whether some cell is not plain ASCII.
func NeedsByteOrderMark(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool {
		return strings.ContainsFunc(cell, func(r rune) bool { return r > unicode.MaxASCII })
	})
}

// WriteCSV writes rows that Excel reads rightly. Scripts read them too, and not all expect a byte-order mark, so plain ASCII gets none.
func WriteCSV(w io.Writer, rows [][]string) error {
	if slices.ContainsFunc(rows, NeedsByteOrderMark) {
		if _, err := io.WriteString(w, ByteOrderMark); err != nil {
			return err
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// WriteVoters writes CSV that says who has voted, and what became of their messages. It has no links.
func (d *Desk) WriteVoters(w io.Writer, id string, voters []Voter) error {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return err
	}
	rows := [][]string{{"number", "name", "email", "weight", "group", "voted", "message", "state", "detail"}}
	for _, v := range voters {
		hasVoted := v.HasVoted()
		if p.IsRoll { // in which nobody votes
			hasVoted = ""
		}
		rows = append(rows, append(cellsOf(v.Member, p.Form().Decimals), hasVoted, v.Message.Kind, v.Message.State, roll.EscapeFormula(v.Message.Detail)))
	}
	return WriteCSV(w, withProfiles(rows, func(i int) Member { return voters[i].Member }))
}

// withProfiles adds what the roll has of each voter to rows that are headings and then one for each. It comes last, so the other columns keep their places.
func withProfiles(rows [][]string, voter func(int) Member) [][]string {
	var columns roll.ProfileColumns
	for i := range rows[1:] {
		columns.Include(voter(i).Voter)
	}
	rows[0] = append(rows[0], columns.Headings(rows[0])...)
	for i := range rows[1:] {
		for _, cell := range columns.Cells(voter(i).Voter) {
			rows[i+1] = append(rows[i+1], roll.EscapeFormula(cell))
		}
	}
	return rows
}

func cellsOf(v Member, decimals count.Decimals) []string {
	return []string{fmt.Sprint(v.Serial), roll.EscapeFormula(v.Name), roll.EscapeFormula(v.Email), roll.FormatWeight(v.Weight, decimals), roll.EscapeFormula(v.Group)}
}

// WriteLinks writes CSV for a mail merge.
func (d *Desk) WriteLinks(w io.Writer, id string, voters []Voter) error {
	i, err := d.issuer(id)
	if err != nil {
		return err
	}
	linked, err := d.handOut(i, voters, inFile)
	if err != nil {
		return err
	}
	rows := [][]string{{"number", "name", "email", "weight", "group", "link", "second_link"}}
	for _, v := range linked {
		rows = append(rows, append(cellsOf(v.Member, i.Form().Decimals), v.Link, v.Second))
	}
	return WriteCSV(w, withProfiles(rows, func(i int) Member { return linked[i].Member }))
}
