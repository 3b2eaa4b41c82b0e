package roll_test

import (
	"os"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/roll"
)

// members.xlsx was written by the excelize library. Its first sheet is hidden,
// and the second has empty rows and cells, a number, and a name in two styles.
func workbook(t testing.TB) []byte {
	data, err := os.ReadFile("testdata/members.xlsx")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestAWorkbookIsRead(t *testing.T) {
	got, err := read(string(workbook(t)), roll.Choice{})
	want := roll.Roll{
		{Row: 3, Name: "Zoë & Co", Email: "zoe@example.org", Weight: 1200, Group: "North"},
		{Row: 5, Name: "Bo Lind", Weight: 3, Group: "South"},
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func FuzzWorkbook(f *testing.F) {
	f.Add(workbook(f))
	f.Fuzz(func(t *testing.T, data []byte) { read(string(data), roll.Choice{}) })
}
