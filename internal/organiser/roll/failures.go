package roll

import (
	"fmt"
	"regexp"
	"strings"
)

// unsaved stands in a cell whose formula was saved without its value, as programs that write workbooks do.
const unsaved = "#NO_VALUE!"

// failure is what a spreadsheet shows for a formula that failed, or a column that is too narrow.
// A CSV file has it in the language of whoever saved it: #REF!, #BEZUG!, #¡REF!.
var failure = regexp.MustCompile(`(^| )(#(\p{Lu}/\p{Lu}|n/a|N\.D\.|NV|YOK|SAKNAS|PUUTTUU|NEDOSTUPNÝ|HIÁNYZIK|NENÍ_K_DISPOZICI|Error|GETTING_DATA|[¡¿]?[\p{Lu}_/0]{3,}[!?]|##+)|Err:\d{3})( |$)|^#[¡¿]?\p{Lu}[\p{Lu}_/.0]{2,}[!?]$`)

func isFailure(cell string) bool { return strings.ContainsAny(cell, "#:") && failure.MatchString(cell) }

// checkCells reports whether every cell that is read has a value.
func (r *reading) checkCells(row Row) bool {
	before := len(r.problems)
	for _, column := range r.layout.Columns() {
		switch cell := row.Cell(column); {
		case strings.Contains(cell, unsaved):
			r.problems.add(row.Number, "open the workbook in a spreadsheet and save it again, or type the value",
				"cell %s has a formula with no saved value", nameCell(column, row.Number))
		case row.unshown.has(column) && column != r.layout.Weight:
			r.problems.add(row.Number, "type it as text, or "+saveAsCSV, "cell %s holds %s, and its format may show another number", nameCell(column, row.Number), cell)
		case isFailure(cell):
			r.problems.add(row.Number, "mend its formula, or type the value", "cell %s has the error %q", nameCell(column, row.Number), cell)
		}
	}
	return len(r.problems) == before
}

// nameCell returns the likes of C4.
func nameCell(column, row int) string {
	letters := ""
	for ; column > 0; column = (column - 1) / 26 {
		letters = string(rune('A'+(column-1)%26)) + letters
	}
	return fmt.Sprint(letters, row)
}
