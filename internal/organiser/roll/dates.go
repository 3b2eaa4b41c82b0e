package roll

import (
	"archive/zip"
	"io/fs"
	"regexp"
	"strconv"
	"time"
)

// A workbook keeps a date as a count of days, and only the cell's style says that it is one. A spreadsheet
// makes a date of a typed "1/2", and the count would pass for a weight of 46,000.

// dates knows which of a workbook's styles show a date or a time.
type dates struct {
	styles  []bool
	dayZero time.Time
	// cut says that the workbook has more styles than could be read.
	cut bool
}

// These are far more formats, and bytes of one, than a spreadsheet allows.
const maxFormats, maxCode = 4096, 1024

var (
	// formatsText is what a number's format shows as it is, and its colours and conditions.
	// A bracket's text has no other in it, or each that is not closed would be read to the end.
	formatsText = regexp.MustCompile(`"[^"]*"|\[[^\[\]]*\]|[\\_*].|(?i:general|standa+rd)`)
	dateField   = regexp.MustCompile(`(?i)[dmyhs]`)
	// digit is in no date, except for parts of a second.
	digit = regexp.MustCompile(`[#?]|(^|[^.,0])0`)
)

// readDates takes a workbook whose styles cannot be read to have none.
func readDates(archive *zip.Reader) dates {
	type format struct {
		ID   int    `xml:"numFmtId,attr"`
		Code string `xml:"formatCode,attr"`
	}
	var styles struct {
		Formats []format `xml:"numFmts>numFmt"`
		Cells   []format `xml:"cellXfs>xf"`
	}
	var book struct {
		Settings struct {
			From1904 bool `xml:"date1904,attr"`
		} `xml:"workbookPr"`
	}
	d := dates{dayZero: time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)}
	if readPart(archive, "xl/workbook.xml", &book) == nil && book.Settings.From1904 {
		d.dayZero = time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	readPart(archive, "xl/styles.xml", &styles) // what came before a fault, or before the limit, is right
	part, err := fs.Stat(archive, "xl/styles.xml")
	d.cut = err == nil && part.Size() > 4*maxItem
	own := map[int]bool{}
	for _, f := range styles.Formats[:min(len(styles.Formats), maxFormats)] {
		fields := formatsText.ReplaceAllString(f.Code[:min(len(f.Code), maxCode)], "")
		own[f.ID] = dateField.MatchString(fields) && !digit.MatchString(fields)
	}
	for _, f := range styles.Cells {
		isDate, isOwn := own[f.ID]
		d.styles = append(d.styles, isDate || (!isOwn && isBuiltInDate(f.ID)))
	}
	return d
}

// isBuiltInDate goes by ECMA-376, part 1, 18.8.30.
func isBuiltInDate(id int) bool {
	return (id >= 14 && id <= 22) || (id >= 27 && id <= 36) || (id >= 45 && id <= 47) || (id >= 50 && id <= 58)
}

// show returns a number's text, or the date that it stands for in this style.
func (d dates) show(number string, style int) string {
	if style < 0 || style >= len(d.styles) || !d.styles[style] {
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
