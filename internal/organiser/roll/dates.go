package roll

import (
	"archive/zip"
	"io/fs"
	"regexp"
	"strconv"
	"sync"
	"time"
)

// A workbook keeps a date as a count of days, and only the cell's style says that it is one. A spreadsheet
// makes a date of a typed "1/2", and the count would pass for a weight of 46,000.

// styles knows which of a workbook's styles show a date or a time, and the formats of the others.
type styles struct {
	isDate  []bool
	formats []func() format
	dayZero time.Time
	// cut says that the workbook has more styles than could be read.
	cut bool
}

// These are far more formats, and bytes of one, than a spreadsheet allows.
const maxFormats, maxCode = 4096, 1024

// maxShownCode is the longest format that Excel takes.
const maxShownCode = 255

var (
	// formatsText is what a number's format shows as it is, and its colours and conditions.
	// A bracket's text has no other in it, or each that is not closed would be read to the end.
	formatsText = regexp.MustCompile(`"[^"]*"|\[[^\[\]]*\]|[\\_*].|(?i:general|standa+rd)`)
	dateField   = regexp.MustCompile(`(?i)[dmyhs]`)
	// digit is in no date, except for parts of a second.
	digit = regexp.MustCompile(`[#?]|(^|[^.,0])0`)
)

// readStyles takes a workbook whose styles cannot be read to have none.
func readStyles(archive *zip.Reader) styles {
	type named struct {
		ID   int    `xml:"numFmtId,attr"`
		Code string `xml:"formatCode,attr"`
	}
	var stored struct {
		Formats []named `xml:"numFmts>numFmt"`
		Cells   []named `xml:"cellXfs>xf"`
	}
	var book struct {
		Settings struct {
			From1904 bool `xml:"date1904,attr"`
		} `xml:"workbookPr"`
	}
	d := styles{dayZero: time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)}
	if readPart(archive, "xl/workbook.xml", &book) == nil && book.Settings.From1904 {
		d.dayZero = time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	readPart(archive, "xl/styles.xml", &stored) // what came before a fault, or before the limit, is right
	part, err := fs.Stat(archive, "xl/styles.xml")
	d.cut = err == nil && part.Size() > 4*maxItem
	own, formats := map[int]bool{}, map[int]func() format{}
	for id, code := range builtInFormats {
		formats[id] = sync.OnceValue(func() format { return parseFormat(code) })
	}
	for _, f := range stored.Formats[:min(len(stored.Formats), maxFormats)] {
		fields := formatsText.ReplaceAllString(f.Code[:min(len(f.Code), maxCode)], "")
		own[f.ID] = dateField.MatchString(fields) && !digit.MatchString(fields)
		if formats[f.ID] = nil; !own[f.ID] && len(f.Code) <= maxShownCode {
			formats[f.ID] = sync.OnceValue(func() format { return parseFormat(f.Code) })
		}
	}
	for _, f := range stored.Cells {
		isDate, isOwn := own[f.ID]
		d.isDate, d.formats = append(d.isDate, isDate || (!isOwn && isBuiltInDate(f.ID))), append(d.formats, formats[f.ID])
	}
	return d
}

// isBuiltInDate goes by ECMA-376, part 1, 18.8.30.
func isBuiltInDate(id int) bool {
	return (id >= 14 && id <= 22) || (id >= 27 && id <= 36) || (id >= 45 && id <= 47) || (id >= 50 && id <= 58)
}

// formatOf is nil for a style that shows what is stored, or a date.
func (d styles) formatOf(style int) format {
	if style < 0 || style >= len(d.formats) || d.formats[style] == nil {
		return nil
	}
	return d.formats[style]()
}

// showDate returns a number's text, or the date that it stands for in this style.
func (d styles) showDate(number string, style int) string {
	if style < 0 || style >= len(d.isDate) || !d.isDate[style] {
		return number
	}
	days, err := strconv.ParseFloat(number, 64)
	if err != nil || !(days >= 0 && days < 3e6) { // a spreadsheet's dates end with the year 9999
		return number
	}
	moment := time.Unix(d.dayZero.Unix()+int64(days*24*60*60+0.5), 0).UTC()
	if days == float64(int(days)) {
		return moment.Format(time.DateOnly)
	}
	return moment.Format(time.DateTime)
}
