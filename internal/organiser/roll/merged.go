package roll

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
)

// A span is a workbook's merged cell. It shows its text in all these rows, and only the top one has it.
type span struct{ column, top, bottom int }

type workbookMerge struct {
	Range string `xml:"ref,attr"`
}

var mergedRange = regexp.MustCompile(`^([A-Z]{1,3})(\d{1,7}):[A-Z]{1,3}(\d{1,7})$`)

func (w *workbook) addMerged(stored workbookMerge) error {
	found := mergedRange.FindStringSubmatch(stored.Range)
	if found == nil || found[2] == found[3] {
		return nil
	}
	top, _ := strconv.Atoi(found[2]) // these are digits
	bottom, _ := strconv.Atoi(found[3])
	w.sheet.merged = append(w.sheet.merged, span{columnOf(found[1]), top, bottom})
	return w.keep("", "") // the list is copied as it grows
}

// SpreadGroups gives each row the group that a workbook's merged cell shows in it.
// No other column is spread: a weight that stands beside two voters is not each one's.
func (s *Sheet) SpreadGroups(columns ...int) error {
	used := workbook{kept: s.kept}
	for _, column := range columns {
		if err := s.spread(column, &used); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sheet) spread(column int, used *workbook) error {
	slices.SortFunc(s.merged, func(a, b span) int { return cmp.Compare(a.top, b.top) })
	i := 0
	for _, merged := range s.merged {
		group := ""
		for ; merged.column == column && i < len(s.Rows) && s.Rows[i].Number <= merged.bottom; i++ {
			row := &s.Rows[i]
			if row.Number == merged.top {
				group = row.Cell(column)
			}
			if group == "" || row.Cell(column) != "" {
				continue
			}
			used.kept += perText * max(0, column-1-len(row.Cells))
			if used.keep(group) != nil {
				return errTooLarge
			}
			row.Set(column, group)
		}
	}
	return nil
}
