package roll_test

import (
	"archive/zip"
	"bytes"
	"io"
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

// FuzzWorkbook varies the parts, since a changed archive would only fail its checksum.
func FuzzWorkbook(f *testing.F) {
	f.Add(`<row r="2"><c r="B2" t="s"><v>0</v></c><c t="inlineStr"><is><t>a@b.c</t></is></c></row>`, `<si><t>Name</t></si>`)
	f.Fuzz(func(t *testing.T, rows, texts string) {
		var data bytes.Buffer
		archive := zip.NewWriter(&data)
		for _, part := range [][2]string{
			{"xl/workbook.xml", `<w><sheets><sheet id="1"/></sheets></w>`},
			{"xl/_rels/workbook.xml.rels", `<r><Relationship Id="1" Target="s.xml"/></r>`},
			{"xl/sharedStrings.xml", "<sst>" + texts + "</sst>"},
			{"xl/s.xml", "<w><sheetData>" + rows + "</sheetData></w>"},
		} {
			file, _ := archive.CreateHeader(&zip.FileHeader{Name: part[0]}) // a buffer cannot fail
			io.WriteString(file, part[1])
		}
		archive.Close()
		read(data.String(), roll.Choice{})
	})
}
