package organiser

import (
	_ "embed"
	"encoding/base64"
	"encoding/csv"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/skip2/go-qrcode"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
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
		rows = append(rows, append(cellsOf(v.Member, p.Form().Decimals), v.HasVoted(), v.Message.Kind, v.Message.State, roll.EscapeFormula(v.Message.Detail)))
	}
	return WriteCSV(w, rows)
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
	return WriteCSV(w, rows)
}

//go:embed letters.html
var lettersHTML string

// WriteLetters writes an HTML document to print, with a page for each voter.
func (d *Desk) WriteLetters(w io.Writer, id string, voters []Voter) error {
	i, err := d.issuer(id)
	if err != nil {
		return err
	}
	linked, err := d.handOut(i, voters, onLetters)
	if err != nil {
		return err
	}
	letters, err := template.New("").Funcs(template.FuncMap{"code": codeImage, "named": organising.NamedLink}).Parse(lettersHTML)
	if err != nil {
		return err
	}
	return letters.Execute(w, map[string]any{"Poll": i.Job.Spec(), "IsRoll": i.IsRoll, "Opened": outbox.Opened(i.Poll), "Opens": outbox.OpensLater(i.Poll), "Closes": i.Closes().Format(outbox.DateFormat), "Letters": linked})
}

// codeImage returns a link's QR code as a data URL.
func codeImage(link string) (template.URL, error) {
	const onePixelPerSquare = -1
	image, err := qrcode.Encode(link, qrcode.Medium, onePixelPerSquare)
	return template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(image)), err
}
