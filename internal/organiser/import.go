package organiser

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// defaultDecimals leaves more voters with the same weight, and so harder to tell apart.
const defaultDecimals = 2

// Import gives a draft its file of voters, and guesses the columns that an earlier file did not have. A file that cannot be read changes nothing.
func (d *Desk) Import(id, name string, content []byte) error {
	sheet, err := roll.Parse(content)
	if err != nil {
		return err
	}
	sheet.DropTitles()
	if len(sheet.Rows) == 0 {
		return Problem("This file is empty. It needs one voter in each row.")
	}
	return d.db.ChangeIn(Draft, id, func(tx *store.Tables, p *Poll) error {
		earlier, err := tx.Files.Get(id, store.RollFile)
		if err != nil {
			return err
		}
		reading := guessReading(name, sheet)
		if before, err := roll.Parse(earlier); earlier != nil && err == nil {
			before.DropTitles()
			reading = readAsBefore(reading, p.Reading, sheet.Rows[0], before.Rows[0])
		}
		p.Reading = reading
		p.Reading.Digest = fmt.Sprintf("%.16x", sha256.Sum256(content))
		return tx.Files.Put(id, store.RollFile, content)
	})
}

// SetReading changes how a draft's file is read.
func (d *Desk) SetReading(id string, reading Reading) error {
	return d.db.ChangeIn(Draft, id, func(_ *store.Tables, p *Poll) error {
		if reading.Digest = cmp.Or(reading.Digest, p.Reading.Digest); reading.Digest != p.Reading.Digest {
			return Problem("Another file has been imported since, so your change was not saved. Reload this page.")
		}
		reading.AsShown = p.Reading.AsShown
		p.Reading = reading
		return nil
	})
}

// An Import is a file as its reading makes it.
type Import struct {
	// Top has the file's first rows, to choose columns by.
	Top []roll.Row `json:"top"`
	// Voters counts the rows that have no fault.
	Voters    int          `json:"voters"`
	NoAddress int          `json:"no_address"`
	Weight    uint64       `json:"weight"`
	Groups    []roll.Group `json:"groups"`
	// Faults must all be mended or left out before the launch.
	Faults   []Fault    `json:"faults"`
	LeftOut  []roll.Row `json:"left_out"`
	Warnings []string   `json:"warnings"`
	// Doubts must all be settled before the launch.
	Doubts roll.Problems `json:"doubts"`
	// Distinctive counts the voters whose weights may give their votes away.
	Distinctive int `json:"distinctive"`
	roll.Form

	roll roll.Roll
}

// A Fault is a row that cannot be taken as it stands. Its row is numbered 0 if the fault is the whole file's.
type Fault struct {
	Row    roll.Row `json:"row"`
	What   string   `json:"what"`
	Repeat bool     `json:"repeat"`
}

// ReadRoll is for showing, and so cuts what is too long. It returns nil if the poll has no file yet.
func (d *Desk) ReadRoll(id string) (*Import, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return nil, err
	}
	in, err := readRoll(d.db.Tables, p)
	if in != nil {
		in.abridge()
	}
	return in, err
}

// abridge bounds what is sent to the page, since a small workbook can repeat a long text in every cell.
func (in *Import) abridge() {
	const mostGroups = 1000
	var top, repeats, others, leftOut excerpt
	for i := range in.Top {
		top.add(&in.Top[i])
	}
	for i, fault := range in.Faults {
		if fault.Repeat {
			repeats.addFault(&in.Faults[i])
		} else {
			others.addFault(&in.Faults[i])
		}
	}
	for i := range in.LeftOut {
		leftOut.add(&in.LeftOut[i])
	}
	in.Groups = in.Groups[:min(len(in.Groups), mostGroups)]
	for i, group := range in.Groups {
		in.Groups[i].Name = startOf(group.Name)
	}
}

// An excerpt counts the bytes of one list of rows. Those that come once it is full keep only their numbers.
type excerpt int

const fullExcerpt = 1 << 20

func (e *excerpt) addFault(fault *Fault) {
	if *e > fullExcerpt && fault.Row.Number != 0 {
		fault.What = ""
	}
	e.add(&fault.Row)
	*e += excerpt(len(fault.What))
}

func (e *excerpt) add(row *roll.Row) {
	if *e > fullExcerpt {
		row.Cells = []string{}
	}
	for i, cell := range row.Cells {
		row.Cells[i] = startOf(cell)
		*e += excerpt(len(row.Cells[i]) + 1)
	}
}

func startOf(text string) string {
	const mostLetters = 300
	if utf8.RuneCountInString(text) <= mostLetters {
		return text
	}
	return fmt.Sprintf("%.*s…", mostLetters, text)
}

func readRoll(tx *store.Tables, p *Poll) (*Import, error) {
	content, err := tx.Files.Get(p.ID, store.RollFile)
	if err != nil || content == nil {
		return nil, err
	}
	sheet, err := roll.Parse(content)
	if err != nil {
		return nil, err
	}
	return readSheet(sheet, p.Public, nil), nil
}

// readSheet is given the earlier roll if this is a later file of one.
func readSheet(sheet *roll.Sheet, p store.Public, earlier *roll.Earlier) *Import {
	const shown = 5
	layout := layoutOf(p.Reading)
	if layout.Header { // or else what looks like a title may be a voter
		sheet.DropTitles()
	}
	if !p.Reading.AsShown { // its draft must give the voters that it gave, or an earlier launch of it would not be found
		sheet.DropFormats(layout)
		layout.ByFirstRow = func(roll.Voter) bool { return true }
	}
	in := new(Import)
	for _, row := range sheet.Rows[:min(shown, len(sheet.Rows))] {
		in.Top = append(in.Top, roll.Row{Number: row.Number, Cells: slices.Clone(row.Cells)})
	}
	if lacks := p.Reading.Lacks; len(lacks) > 0 {
		in.Warnings = append(in.Warnings, fmt.Sprintf("You had chosen columns of the earlier file that this one lacks: “%.300s”. If it has them under other headings, choose them again.", strings.Join(lacks, "”, “")))
	}
	if what := faultOf(p.Reading.Layout); what != "" {
		in.Faults = []Fault{{What: what}}
		return in
	}
	if err := mend(p.Reading, layout, sheet); err != nil {
		in.Faults = []Fault{{What: Explain(err)}}
		return in
	}
	top := sheet.Rows[0].Number
	in.LeftOut = sheet.Take(p.Reading.LeftOut)
	if len(sheet.Rows) > 0 && sheet.Rows[0].Number != top && mayHaveAddress(sheet.Rows[0]) { // it is the headings that were left out
		layout.Header = false
	}
	if p.Reading.HiddenRows == roll.Skip {
		in.LeftOut = append(in.LeftOut, sheet.Take(sheet.Hidden(layout))...)
	}
	if sheet.HasUnclearTop() && !p.Reading.HeaderChosen {
		in.Doubts = append(in.Doubts, topDoubt(sheet.Rows[0], layout))
	}
	layout.Decimals, layout.Round, layout.Mark = defaultDecimals, true, p.Reading.DecimalMark
	if chosen := p.Reading.WeightDecimals; chosen != nil {
		layout.Decimals = min(*chosen, roll.MaxDecimals)
	}
	if layout.AddUp = p.Reading.AddUpWeights; earlier != nil {
		var err error
		if layout, err = earlier.Follow(sheet, layout); err != nil {
			in.Faults = []Fault{{What: Explain(err)}}
			return in
		}
	}
	if doubt := sheet.MarkDoubt(layout); doubt != nil { // no weight is known until that is settled
		in.Doubts = append(in.Doubts, doubt...)
		return in
	}
	written := sheet.Decimals(layout)
	if layout.Decimals = min(layout.Decimals, written); layout.Decimals < written {
		in.Warnings = append(in.Warnings, fmt.Sprintf("The weights have up to %d decimals, and are rounded to %d.", written, layout.Decimals))
	}
	in.Form = sheet.Form(layout)
	var err error
	in.roll, err = sheet.Read(layout)
	if problems, ok := errors.AsType[roll.Problems](err); ok {
		in.Faults = takeFaults(sheet, problems)
		in.roll, _ = sheet.Read(layout) // with none left, the faults say why
	}
	if added := sheet.Size(layout) - len(in.roll); in.roll != nil && added > 0 {
		in.Warnings = append(in.Warnings, fmt.Sprintf("Added to the weight of an earlier row with the same address or number: %s.", display.Count(added, "row")))
	}
	in.merge(p.Reading)
	in.Doubts = append(in.Doubts, sheet.Doubts(layout, in.roll, p.Reading.Decisions)...)
	if p.Reading.RoundWeights > 0 {
		in.roll = in.roll.Rounded(int(p.Reading.RoundWeights))
	}
	if p.ForElection != "" { // whose groups say who may vote, and get no results of their own unless asked
		in.sumUp(0)
	} else {
		in.sumUp(cmp.Or(int(p.Plan.GroupMinimum), defaultGroupMinimum))
	}
	return in
}

// layoutOf has the column of surnames too, unless there is no other of names.
func layoutOf(r Reading) roll.Layout {
	layout := r.Layout
	if layout.Surname = 0; layout.Name > 0 && r.Surname != layout.Name {
		layout.Surname = r.Surname
	}
	return layout
}

func mayHaveAddress(row roll.Row) bool { return strings.Contains(strings.Join(row.Cells, ""), "@") }

// unclearTop is a doubt of the console alone. The command line does not guess at a header.
const unclearTop roll.Doubt = "unclear_top"

func topDoubt(top roll.Row, layout roll.Layout) roll.Problem {
	taken := "a voter"
	if layout.Header {
		taken = "headings, and gets no link"
	}
	return roll.Problem{Doubt: unclearTop, Row: top.Number, What: fmt.Sprintf("“%.100s” is taken for %s", strings.Join(top.Cells, ", "), taken)}
}

func faultOf(layout roll.Layout) string {
	used := layout.Columns()
	switch {
	case layout.Email <= 0 && layout.Name <= 0 && layout.Member <= 0:
		return "Choose the column that has the addresses, or the one that has the names."
	case len(layout.Groups()) > disclosure.MaxBreakdowns:
		return fmt.Sprintf("Choose at most %d columns of groups.", disclosure.MaxBreakdowns)
	case len(slices.Compact(slices.Sorted(slices.Values(used)))) < len(used):
		return "One column is chosen twice. Choose each only once."
	}
	return ""
}

func mend(r Reading, layout roll.Layout, sheet *roll.Sheet) error {
	const mostAdded = 1 << 20 // cells, since a short row is filled out to the column that is changed
	if sheet.SpreadGroups(r.Layout.Groups()...) != nil {
		return Problem("This workbook is too large. Save it as CSV, with a group in every row.")
	}
	width, added := len(sheet.Rows[0].Cells), 0
	for i := range sheet.Rows {
		row := &sheet.Rows[i]
		had := len(row.Cells)
		if (i > 0 || !layout.Header) && layout.Name <= width {
			row.JoinName(layout)
		}
		for column, text := range r.Mended[row.Number] {
			if column >= 1 && column <= width {
				row.Set(column, text)
			}
		}
		if len(r.Mended[row.Number]) > 0 { // the organiser has said what the row holds
			row.DropEmptyBeyond(width)
		}
		added += max(0, len(row.Cells)-had)
		if added > mostAdded {
			return Problem("Too many rows end long before the columns that are chosen. Choose others, or delete the columns that are not needed.")
		}
	}
	return nil
}

// takeFaults removes the rows that have problems, and returns one fault for each.
func takeFaults(sheet *roll.Sheet, problems roll.Problems) (faults []Fault) {
	problems = slices.CompactFunc(problems, func(a, b roll.Problem) bool { return a.Row == b.Row })
	var numbers []int
	for _, problem := range problems {
		numbers = append(numbers, problem.Row)
		faults = append(faults, Fault{What: sentence(problem.What), Repeat: problem.Repeat})
		if problem.Row == 0 {
			faults[len(faults)-1].What = "This file cannot be used: " + problem.What + ". " + sentence(problem.Fix)
		}
		if problem.Repeat {
			faults[len(faults)-1].What = problem.What + "." // it may begin with an address
		}
	}
	for i, row := range sheet.Take(numbers) {
		faults[i].Row = row
	}
	return faults
}

// defaultGroupMinimum is organising.WithDefaults's.
const defaultGroupMinimum = 20

func (in *Import) sumUp(groupMinimum int) {
	in.Voters, in.Weight, in.Groups = len(in.roll), in.roll.Weight(), in.Form.Groups(in.roll)
	for _, v := range in.roll {
		if v.Email == "" {
			in.NoAddress++
		}
	}
	in.Distinctive = in.roll.Distinctive()
	var small []string
	for _, group := range in.Groups {
		if group.Voters < groupMinimum {
			small = append(small, cmp.Or(group.Name, roll.NoGroup))
		}
	}
	if len(small) > 0 {
		in.Warnings = append(in.Warnings, fmt.Sprintf("These groups have fewer than %d voters: %.300s. They will get no result of their own, though their votes count in everyone's. "+
			"The next smallest group may lose its result too. Merging small groups avoids that.", groupMinimum, strings.Join(small, ", ")))
	}
}
