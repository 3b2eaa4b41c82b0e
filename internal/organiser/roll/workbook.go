package roll

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"io/fs"
	"math"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// This file reads the little of XLSX (ECMA-376) that a roll needs. The usual library
// would cost every node 1.7 MB at its start, since the nodes are this same binary.

// Limits on a workbook, against one that unpacks to a vast size.
const (
	maxPart    = 128 << 20
	maxColumns = 256
	maxTabs    = 10
	// maxItem bounds the bytes of one row, shared text or tag, with the tags around it. A part that is read whole may have four times as many.
	maxItem  = 512 << 10
	maxDepth = 32
	// maxKept bounds the memory of all cells and texts, and of the voters that are made of them.
	// Each counts as its text and perText more, and a row as perRow. What a text has beyond
	// longText counts three times, for the copies by which voters are compared.
	maxKept  = 92 << 20
	perText  = 24
	perRow   = 384
	longText = 64
	// maxIndex bounds the bytes of the archive's list of parts.
	maxIndex = 512 << 10
)

var errWorkbook = errors.New("malformed workbook")

// A richText is plain, or in runs of different styles.
type richText struct {
	Plain string   `xml:"t"`
	Runs  []string `xml:"r>t"`
}

func (t richText) String() string { return unescape(t.Plain + strings.Join(t.Runs, "")) }

// escape is how a workbook writes what XML cannot hold, such as the carriage return that ends a pasted address.
var escape = regexp.MustCompile(`_x[[:xdigit:]]{4}_`)

func unescape(text string) string {
	if !strings.Contains(text, "_x") {
		return text
	}
	return escape.ReplaceAllStringFunc(text, func(found string) string {
		code, _ := strconv.ParseUint(found[2:6], 16, 16) // it is four such digits
		return string(rune(code))
	})
}

type workbookCell struct {
	Place   string    `xml:"r,attr"`
	Type    string    `xml:"t,attr"`
	Style   string    `xml:"s,attr"`
	Value   *string   `xml:"v"`
	Inline  richText  `xml:"is"`
	Formula *struct{} `xml:"f"`
}

// value returns what was saved with the cell. Only a formula that gives text can have an empty one.
func (c workbookCell) value() string {
	switch {
	case c.Formula != nil && (c.Value == nil || (*c.Value == "" && c.Type != "str")):
		return unsaved
	case c.Value == nil:
		return ""
	}
	return unescape(*c.Value)
}

// parseWorkbook reads the first sheet that is not hidden. A formula gives the value that was saved with it.
func parseWorkbook(data []byte) (*Sheet, error) {
	sheet, err := readWorkbook(data)
	if err != nil {
		return nil, refuse(0, saveAsCSV, "this workbook is damaged, too large, or not of the kind XLSX")
	}
	return sheet, nil
}

func readWorkbook(data []byte) (*Sheet, error) {
	archive, err := openArchive(data)
	if err != nil {
		return nil, err
	}
	tabs, err := visibleTabs(archive)
	if err != nil {
		return nil, err
	}
	name := tabs[0].part
	book := workbook{sheet: new(Sheet), styles: readStyles(archive), uncalculated: isUncalculated(archive)}
	err = eachElement(archive, "xl/sharedStrings.xml", "si", book.addShared)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := eachElement(archive, name, "row", book.addRow); err != nil {
		return nil, err
	}
	if err := eachElement(archive, name, "mergeCell", book.addMerged); err != nil {
		return nil, err
	}
	book.sheet.kept, book.sheet.rival = book.kept, book.findRival(archive, tabs[1:])
	book.sheet.widenFirst()
	return book.sheet, nil
}

// openArchive limits what is read on opening, which is the list of parts. That takes a hundred times its size in memory.
func openArchive(data []byte) (*zip.Reader, error) {
	file := &rationedFile{bytes.NewReader(data), maxIndex}
	archive, err := zip.NewReader(file, int64(len(data)))
	file.left = math.MaxInt64
	return archive, err
}

type rationedFile struct {
	file io.ReaderAt
	left int64
}

func (f *rationedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.left -= int64(len(p))
	if f.left < 0 {
		return 0, errWorkbook
	}
	return f.file.ReadAt(p, offset)
}

// A workbook is what has been read of one so far.
type workbook struct {
	sheet         *Sheet
	shared        []string
	styles        styles
	uncalculated  bool
	lastRow, kept int
}

// isUncalculated reports whether a workbook leaves its formulas to the spreadsheet that opens it. Some programs then save 0 for each.
func isUncalculated(archive *zip.Reader) bool {
	var book struct {
		Calculation struct {
			OnLoad bool `xml:"fullCalcOnLoad,attr"`
		} `xml:"calcPr"`
	}
	return readPart(archive, "xl/workbook.xml", &book) == nil && book.Calculation.OnLoad
}

type workbookRow struct {
	Number int            `xml:"r,attr"`
	Hidden bool           `xml:"hidden,attr"`
	Height *float64       `xml:"ht,attr"`
	Cells  []workbookCell `xml:"c"`
}

func (w *workbook) keep(texts ...string) error {
	for _, text := range texts {
		w.kept += perText + len(text) + 2*max(0, len(text)-longText)
	}
	if w.kept > maxKept {
		return errWorkbook
	}
	return nil
}

func (w *workbook) addShared(stored richText) error {
	text := stored.String()
	w.shared = append(w.shared, text)
	return w.keep(text, "") // the list is copied as it grows
}

func (w *workbook) addRow(row workbookRow) error {
	for i, cell := range row.Cells {
		if w.uncalculated && cell.Formula != nil && cell.value() == "0" {
			row.Cells[i].Value = nil
		}
	}
	placed, err := placeCells(row.Cells, w.shared, w.styles)
	if err != nil {
		return err
	}
	w.lastRow = max(row.Number, w.lastRow+1)
	if !slices.ContainsFunc(placed.Cells, isFilled) {
		return nil
	}
	w.kept += perRow
	if err := w.keep(slices.Concat(placed.Cells, placed.stored)...); err != nil {
		return err
	}
	before := len(w.sheet.Rows)
	w.sheet.add(w.lastRow, placed.Cells)
	if len(w.sheet.Rows) > before {
		added := &w.sheet.Rows[before]
		added.numbers, added.stored, added.unshown = placed.numbers, placed.stored, placed.unshown
		added.hidden = row.Hidden || (row.Height != nil && *row.Height == 0)
	}
	return nil
}

// eachElement decodes the elements of a part that have one name, one at a time.
func eachElement[T any](archive *zip.Reader, name, element string, found func(T) error) error {
	part, err := archive.Open(name)
	if err != nil {
		return err
	}
	defer part.Close()
	item := &io.LimitedReader{R: part}
	decoder := xml.NewDecoder(item)
	// open has the bytes of the open tags, summed to each depth. The decoder keeps the name spaces that they declare.
	for open := []int64{0}; len(open) <= maxDepth+1 && decoder.InputOffset() <= maxPart; {
		before, held := decoder.InputOffset(), open[len(open)-1]
		item.N = maxItem - held
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		start, isStart := token.(xml.StartElement)
		_, isEnd := token.(xml.EndElement)
		switch {
		case isStart && start.Name.Local == element:
			var value T
			if err := decoder.DecodeElement(&value, &start); err != nil {
				return err
			}
			if err := found(value); err != nil {
				return err
			}
		case isStart:
			open = append(open, held+decoder.InputOffset()-before)
		case isEnd && len(open) == 2:
			return nil
		case isEnd:
			open = open[:len(open)-1]
		}
	}
	return errWorkbook
}

// A tab is a sheet's name, and that of the part which has its cells.
type tab struct{ name, part string }

// findRival names a sheet that begins like a roll, repeats a heading of the first, or is a table of the same width; or
// one beyond which none was looked into. If the first has addresses, a sheet with none is more likely notes or a summary.
// So it must then repeat the first heading, or two.
func (w *workbook) findRival(archive *zip.Reader, others []tab) string {
	const leastTable = 3 // rows
	errEnough := errors.New("no more rows are needed")
	headings := w.sheet.widestNearTop()
	hasAddresses := slices.ContainsFunc(w.sheet.top(), func(row Row) bool {
		return slices.ContainsFunc(row.Cells, func(cell string) bool { return len(cell) <= longText && isAddress(cell) })
	})
	suggestsVoters := func(cells []string) bool {
		repeated := 0
		return slices.ContainsFunc(cells, func(cell string) bool {
			if len(cell) > 4*longText {
				return false
			}
			cell = tidy(cell)
			column := slices.IndexFunc(headings, func(heading string) bool { return strings.EqualFold(heading, cell) })
			if column >= 0 {
				repeated++
			}
			return namesVoters(cell) || isAddress(cell) || column == 0 || repeated > 1 || (repeated > 0 && !hasAddresses)
		})
	}
	for i, other := range others {
		rows, asWide, found := 0, 0, i+2 == maxTabs
		var people peopleFinder
		eachElement(archive, other.part, "row", func(row workbookRow) error { // a chart has none, and a damaged sheet no voters
			placed, _ := placeCells(row.Cells, w.shared, w.styles)
			cells := placed.Cells
			if len(filled(cells)) == len(headings) && !hasAddresses {
				asWide++
			}
			found = found || asWide == leastTable || suggestsVoters(cells) || people.see(cells)
			if rows++; found || rows == nearTop {
				return errEnough
			}
			return nil
		})
		if found {
			return other.name
		}
	}
	return ""
}

var (
	personHeading  = regexp.MustCompile(`(?i)^((member|voter|owner|(share)?holder|first|last|given|family)(['’]?s)?[ _-]?names?|(sur|fore)names?|name of (member|voter|owner|(share)?holder))[.:*]?$`)
	nameHeading    = regexp.MustCompile(`(?i)^((\S+[ _-]){0,2}name|member|voter|owner|(share)?holder)s?[.:*]?$`)
	addressHeading = regexp.MustCompile(`(?i)^(\S+[ _-]){0,2}address(es|( line)? ?1)?[.:*]?$`)
	webHeading     = regexp.MustCompile(`(?i)^(web|website|internet|ip)[ _-]`)
	pluralHeading  = regexp.MustCompile(`(?i)^(member|voter|owner|(share)?holder)s[.:*]?$`)
	headCount      = regexp.MustCompile(`^(0|[1-9]\d*)$`)
)

// A peopleFinder is shown a sheet's rows in turn.
type peopleFinder struct {
	// plurals are the columns that are headed like "Members", beside one of addresses. They may have names, or only counts.
	plurals []int
}

// see reports whether the sheet has the heading of people's names, or those of any names and their addresses.
func (f *peopleFinder) see(cells []string) bool {
	isHeaded := func(cell string, heading *regexp.Regexp) bool {
		return len(cell) <= longText && heading.MatchString(tidy(cell))
	}
	hasAddresses := slices.ContainsFunc(cells, func(cell string) bool { return isHeaded(cell, addressHeading) && !isHeaded(cell, webHeading) })
	for column, cell := range cells {
		switch {
		case isHeaded(cell, personHeading), slices.Contains(f.plurals, column) && isFilled(cell) && !isHeaded(cell, headCount):
			return true
		case hasAddresses && isHeaded(cell, pluralHeading):
			f.plurals = append(f.plurals, column)
		case hasAddresses && isHeaded(cell, nameHeading):
			return true
		}
	}
	return false
}

// widestNearTop returns the filled cells of the first row that has the most, which are the headings if there are any.
func (s *Sheet) widestNearTop() (widest []string) {
	for _, row := range s.top() {
		if cells := filled(row.Cells); len(cells) > len(widest) {
			widest = cells
		}
	}
	return widest
}

func filled(cells []string) []string {
	return slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return !isFilled(cell) })
}

// visibleTabs returns at least one.
func visibleTabs(archive *zip.Reader) (tabs []tab, err error) {
	var book struct {
		Sheets []struct {
			Name  string `xml:"name,attr"`
			State string `xml:"state,attr"`
			Link  string `xml:"id,attr"`
		} `xml:"sheets>sheet"`
	}
	var links struct {
		All []struct {
			ID     string `xml:"Id,attr"`
			Target string `xml:"Target,attr"`
		} `xml:"Relationship"`
	}
	err = errors.Join(readPart(archive, "xl/workbook.xml", &book), readPart(archive, "xl/_rels/workbook.xml.rels", &links))
	if err != nil {
		return nil, err
	}
	targets := map[string]string{}
	for _, link := range links.All {
		targets[link.ID] = link.Target
	}
	for _, sheet := range book.Sheets {
		switch target := targets[sheet.Link]; {
		case len(tabs) == maxTabs, sheet.State != "" && sheet.State != "visible":
		case path.IsAbs(target):
			tabs = append(tabs, tab{sheet.Name, target[1:]})
		default:
			tabs = append(tabs, tab{sheet.Name, path.Join("xl", target)})
		}
	}
	if len(tabs) == 0 {
		return nil, errWorkbook
	}
	return tabs, nil
}

func readPart(archive *zip.Reader, name string, into any) error {
	part, err := archive.Open(name)
	if err != nil {
		return err
	}
	defer part.Close()
	return xml.NewDecoder(io.LimitReader(part, 4*maxItem)).Decode(into)
}

func columnOf(letters string) (column int) {
	for _, letter := range letters {
		column = min(26*column+int(letter-'A'+1), maxColumns+1)
	}
	return column
}

// placeCells puts each cell in its column, since a workbook leaves out empty ones.
func placeCells(stored []workbookCell, shared []string, styles styles) (row Row, err error) {
	for _, cell := range stored {
		column := columnOf(strings.TrimRight(cell.Place, "0123456789"))
		style, _ := strconv.Atoi(cell.Style) // with none it has the first
		text, isNumber := cell.value(), false
		switch cell.Type {
		case "", "n":
			if styles.cut && style >= len(styles.isDate) && text != "" { // it may be a date
				return Row{}, errWorkbook
			}
			text, isNumber = asTyped(styles.showDate(text, style)), true
		case "inlineStr":
			text = cell.Inline.String()
		case "s":
			index, err := strconv.Atoi(text)
			if err != nil || index < 0 || index >= len(shared) {
				return Row{}, errWorkbook
			}
			text = shared[index]
		}
		if column <= maxColumns && len(row.Cells) < maxColumns {
			row.Cells = append(row.Cells, make([]string, max(0, column-1-len(row.Cells)))...)
			row.addCell(text, isNumber, styles.formatOf(style))
		}
	}
	return row, nil
}

func (r *Row) addCell(text string, isNumber bool, f format) {
	column, shown, known := len(r.Cells)+1, text, true
	if isNumber {
		shown, known = f.showNumber(text)
		r.numbers |= only(column)
	} else {
		shown = f.showText(text)
	}
	if !known {
		r.unshown |= only(column)
	}
	if !isFilled(tidy(shown)) { // a format that hides a cell does not empty it
		shown = text
	}
	if r.Cells = append(r.Cells, shown); shown != text {
		r.stored = append(append(r.stored, make([]string, column-1-len(r.stored))...), tidy(text))
	}
}

var storedFraction = regexp.MustCompile(`^-?\d+(\.\d+|(\.\d+)?[eE]-\d\d?)$`)

// asTyped gives a stored number the 15 digits that a spreadsheet shows. A typed 0.07 is stored as 7.0000000000000007E-2.
func asTyped(stored string) string {
	if !storedFraction.MatchString(stored) {
		return stored
	}
	value, _ := strconv.ParseFloat(stored, 64) // one out of range is infinite, and so no weight
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', 15, 64), 64)
	return strconv.FormatFloat(value, 'f', -1, 64)
}
