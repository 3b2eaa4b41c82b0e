package roll

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	xunicode "golang.org/x/text/encoding/unicode"
)

// The encodings that [Parse] reads.
const (
	UTF8  = "UTF-8"
	UTF16 = "UTF-16"
	// Windows1252 is assumed of a file that is not Unicode. Were it wrong, only
	// letters outside ASCII would change, and no address may then have one.
	Windows1252 = "Windows-1252"
)

const (
	separators = ",;\t"
	saveAsCSV  = `save it as "CSV UTF-8"`
)

// Limits on text. They admit the largest roll that a poll can have, and keep any other file to about its memory.
const (
	maxRows     = 1<<20 + 1000
	maxCells    = 16 << 20
	maxRowCells = 64 << 10
)

var errTooLarge = refuse(0, "leave out the rows and columns that are not needed", "this file is too large to be a roll")

// A Sheet is the rows of a file that are not empty.
type Sheet struct {
	Rows []Row
	// Encoding and Separator say how text was read. They are empty for a workbook.
	Encoding, Separator string

	// merged has a workbook's cells that span rows, and kept is what it has used of maxKept.
	merged []span
	kept   int
	// rival names another sheet of the workbook that may have voters.
	rival string
}

// A Row has cells without spaces at their ends, and with single spaces within.
type Row struct {
	// Number counts from 1, empty rows included.
	Number int
	Cells  []string

	hidden bool
	// numbers has the cells that a workbook holds as numbers, and not as text.
	numbers columnSet
	// stored has what a workbook holds in each cell that its format shows otherwise, and unshown those whose format is not understood.
	stored  []string
	unshown columnSet
}

// A columnSet can hold the first 64 columns.
type columnSet uint64

func only(column int) columnSet { return 1 << uint(column-1) }

func (s columnSet) has(column int) bool { return s&only(column) != 0 }

// Cell takes a column's number from 1, and gives nothing for one that is not there.
func (r Row) Cell(column int) string {
	if column < 1 || column > len(r.Cells) {
		return ""
	}
	return r.Cells[column-1]
}

// NewSheet takes cells from row 1 on.
func NewSheet(rows [][]string) *Sheet {
	s := new(Sheet)
	for i, cells := range rows {
		s.add(i+1, cells)
	}
	s.widenFirst()
	return s
}

// widenFirst makes the first row as long as any. In text, a longer row was split
// in the wrong place. In a workbook none can be.
func (s *Sheet) widenFirst() {
	for _, row := range s.Rows {
		first := &s.Rows[0]
		first.Cells = append(first.Cells, make([]string, max(0, len(row.Cells)-len(first.Cells)))...)
	}
}

func (s *Sheet) add(number int, cells []string) {
	row := Row{Number: number, Cells: make([]string, len(cells))}
	for i, cell := range cells {
		row.Cells[i] = tidy(cell)
	}
	if slices.ContainsFunc(row.Cells, isFilled) {
		s.Rows = append(s.Rows, row)
	}
}

// Set changes a cell, as a person who mends the row would.
func (r *Row) Set(column int, text string) {
	r.Cells = append(r.Cells, make([]string, max(0, column-len(r.Cells)))...)
	r.Cells[column-1] = tidy(text)
	r.numbers, r.unshown = r.numbers&^only(column), r.unshown&^only(column)
	if column <= len(r.stored) {
		r.stored[column-1] = ""
	}
}

// DropEmptyBeyond shortens a row to so many cells, unless that would lose some text.
func (r *Row) DropEmptyBeyond(width int) {
	if len(r.Cells) > width && !slices.ContainsFunc(r.Cells[width:], isFilled) {
		r.Cells = r.Cells[:width]
	}
}

// Take removes the rows with these numbers, and returns them.
func (s *Sheet) Take(numbers []int) (taken []Row) {
	numbers = slices.Sorted(slices.Values(numbers))
	s.Rows = slices.DeleteFunc(s.Rows, func(row Row) bool {
		_, found := slices.BinarySearch(numbers, row.Number)
		if found {
			taken = append(taken, row)
		}
		return found
	})
	if s.Separator == "" {
		s.widenFirst()
	}
	return taken
}

// DropTitles passes over up to three rows of one cell that stand above a row of headings. Chosen are any that the organiser has named.
func (s *Sheet) DropTitles(chosen ...string) {
	const mostTitles = 3
	for i, row := range s.Rows[:min(len(s.Rows), mostTitles+1)] {
		text := strings.ToLower(strings.Join(row.Cells, " "))
		if strings.Contains(text, "@") { // a voter
			return
		}
		// What stands above a lone column of names may be one of them. Above addresses it cannot be.
		if first := slices.IndexFunc(row.Cells, isFilled); !slices.ContainsFunc(row.Cells[first+1:], isFilled) && roleOf(row.Cells[first]) != "email" {
			continue
		}
		isChosen := func(cell string) bool {
			return slices.ContainsFunc(chosen, func(c string) bool { return isHeading(c, cell) })
		}
		if strings.Contains(text, "name") || strings.Contains(text, "mail") || slices.ContainsFunc(row.Cells, isChosen) {
			width := len(s.Rows[0].Cells)
			s.Rows = s.Rows[i:]
			s.Rows[0].Set(width, s.Rows[0].Cell(width)) // the first row says how wide the others may be
		}
		return
	}
}

func isFilled(cell string) bool { return cell != "" }

// tidy also trims the invisible characters that come with text pasted from the web.
func tidy(cell string) string {
	cell = strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
	return strings.Join(strings.Fields(cell), " ")
}

// IsWorkbook needs only the start of a file.
func IsWorkbook(data []byte) bool { return bytes.HasPrefix(data, []byte("PK\x03\x04")) }

// Parse reads an XLSX workbook, or text with commas, semicolons or tabs between its cells.
func Parse(data []byte) (*Sheet, error) {
	if IsWorkbook(data) {
		return parseWorkbook(data)
	}
	text, encoding, err := decode(data)
	if err != nil {
		return nil, err
	}
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	separator, text := cutDeclaration(text)
	if separator == 0 {
		separator, err = findSeparator(text)
		if err != nil {
			return nil, err
		}
	}
	s := &Sheet{Encoding: encoding, Separator: string(separator)}
	kept := 0
	fits := func() bool { return len(s.Rows) <= maxRows && kept <= maxCells }
	var swallowed error
	quotes := newQuoteCheck(s, text)
	err = split(text, separator, func(number int, cells []string) bool {
		if swallowed = quotes.check(number, cells); swallowed != nil {
			return false
		}
		before := len(s.Rows)
		s.add(number, cells)
		kept += (len(s.Rows) - before) * len(cells)
		return fits()
	})
	if err := cmp.Or(err, swallowed); err != nil {
		return nil, err
	}
	if !fits() {
		return nil, errTooLarge
	}
	return s, nil
}

func decode(data []byte) (text, encoding string, err error) {
	begins := func(prefix string) bool { return bytes.HasPrefix(data, []byte(prefix)) }
	switch {
	case begins("\xd0\xcf\x11\xe0"):
		return "", "", refuse(0, saveAsCSV, "this is a workbook of an old kind, or one with a password")
	case begins("\xff\xfe"), begins("\xfe\xff"):
		encoding = UTF16
		data, err = xunicode.UTF16(xunicode.LittleEndian, xunicode.ExpectBOM).NewDecoder().Bytes(data)
	case utf8.Valid(data), begins("\ufeff"):
		encoding = UTF8
	default:
		encoding = Windows1252
		data, err = charmap.Windows1252.NewDecoder().Bytes(data)
	}
	if err != nil || !utf8.Valid(data) || bytes.IndexByte(data, 0) >= 0 {
		return "", "", refuse(0, saveAsCSV, "this is not an Excel workbook, and not text that can be read")
	}
	return strings.TrimPrefix(string(data), "\ufeff"), encoding, nil
}

// cutDeclaration takes off a first line such as "sep=;". Excel obeys that line
// and does not show it, so it is not counted as a row.
func cutDeclaration(text string) (separator byte, rest string) {
	line, rest, _ := strings.Cut(text, "\n")
	declared, ok := strings.CutPrefix(strings.ToLower(strings.Trim(line, `"`)), "sep=")
	if !ok || len(declared) != 1 || !strings.Contains(separators+"|", declared) {
		return 0, text
	}
	return declared[0], rest
}

// findSeparator goes by the first row alone, since the others may hold the likes
// of "Smith, Ann" or "1,5" without quotes. If several separators split that row,
// it takes the one that gives headings or addresses, there or else in the next few.
func findSeparator(text string) (byte, error) {
	var splitting, telling []byte
	var first int
	for _, separator := range []byte(separators) {
		// A wrong separator may well upset the quotes. It then splits nothing.
		split(text, separator, func(number int, cells []string) bool {
			probe := new(Sheet)
			probe.add(number, cells)
			if len(probe.Rows) == 0 || strings.Trim(strings.Join(cells, ""), separators+" ") == "" {
				return true
			}
			if len(cells) > 1 {
				first, splitting = number, append(splitting, separator)
				if slices.ContainsFunc(probe.Rows[0].Cells, func(cell string) bool { return roleOf(cell) != "" || isAddress(cell) }) {
					telling = append(telling, separator)
				}
			}
			return false
		})
	}
	switch {
	case len(splitting) == 0:
		return separatorBelowTitle(text), nil
	case len(splitting) == 1:
		return splitting[0], nil
	case len(telling) == 1:
		return telling[0], nil
	}
	if len(telling) == 0 {
		splitsOffAddress := slices.DeleteFunc(slices.Clone(splitting), func(separator byte) bool { return !addressFollows(text, separator, first) })
		if len(splitsOffAddress) == 1 {
			return splitsOffAddress[0], nil
		}
	}
	return 0, refuse(first, "use one separator, or name it in a new first line such as sep=;",
		"both %q and %q could be what separates the cells", splitting[0], splitting[1])
}

// separatorBelowTitle is for text whose first row is one cell. It goes by the first row of headings.
func separatorBelowTitle(text string) byte {
	best, headings := separators[0], nearTop
	for _, separator := range []byte(separators) {
		split(text, separator, func(number int, cells []string) bool {
			if number < headings && slices.ContainsFunc(cells, namesVoters) {
				best, headings = separator, number
			}
			return number < headings
		})
	}
	return best
}

// addressFollows reports whether a row soon after this one, which may be a title, has a cell that is just an address.
func addressFollows(text string, separator byte, row int) (found bool) {
	split(text, separator, func(number int, cells []string) bool {
		found = number > row && slices.ContainsFunc(cells, func(cell string) bool { return isAddress(tidy(cell)) })
		return !found && number < row+nearTop
	})
	return found
}

// A rowMeter ends a row of too many cells before the CSV reader has made room for them all.
type rowMeter struct {
	text      io.Reader
	separator byte
	cells     int
}

func (m *rowMeter) Read(p []byte) (int, error) {
	if m.cells > maxRowCells {
		return 0, errTooLarge
	}
	n, err := m.text.Read(p)
	m.cells += bytes.Count(p[:n], []byte{m.separator})
	return n, err
}

// split calls found for each row until it returns false. A cell in quotes can
// hold several lines, so a row's number is not that of its line.
func split(text string, separator byte, found func(number int, cells []string) bool) error {
	meter := &rowMeter{text: strings.NewReader(text), separator: separator}
	reader := csv.NewReader(meter)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = rune(separator), -1, true
	reader.TrimLeadingSpace = separator != '\t' // or it would swallow empty cells
	extraLines := 0
	for {
		meter.cells = 0
		cells, err := reader.Read()
		if err == io.EOF {
			return nil
		}
		if meter.cells > maxRowCells {
			return errTooLarge
		}
		if err != nil {
			row := 0
			if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
				row = malformed.StartLine - extraLines
			}
			return refuse(row, `put the whole cell in quotes, and write a quote within it as ""`, "a quote is out of place")
		}
		line, _ := reader.FieldPos(0)
		if !found(line-extraLines, cells) {
			return nil
		}
		for _, cell := range cells {
			extraLines += strings.Count(cell, "\n")
		}
	}
}
