package resultview

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"
)

// The file is passed on without the warning that was printed beside it.
func TestTheCSVOfAnUnprovedResultSaysSo(t *testing.T) {
	for _, unproved := range []bool{false, true} {
		v := Result{Unproved: unproved, Questions: []QuestionResult{{Text: "Chair", Options: []optionResult{{Option: "Ada", Total: "2"}, {Option: "Bo", Total: "1"}}}}}
		var file strings.Builder
		if err := v.WriteCSV(&file); err != nil {
			t.Fatal(err)
		}
		rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(file.String(), "\ufeff"))).ReadAll()
		if err != nil || len(rows) != 3 {
			t.Fatalf("it has %d rows, and gives %v", len(rows), err)
		}
		column := slices.Index(rows[0], "proved")
		if saysSo := column >= 0 && rows[1][column] == "no" && rows[2][column] == "no"; saysSo != unproved {
			t.Errorf("with unproved=%v, it says:\n%s", unproved, &file)
		}
	}
}
