package roll_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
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

func TestATinyWorkbookTakesGigabytes(t *testing.T) {
	data := workbookOf("<s/>", "<w><sheetData><row>"+strings.Repeat("<c/>", 2<<20)+"</row></sheetData></w>")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := read(string(data), roll.Choice{})
	runtime.ReadMemStats(&after)
	if took := (after.TotalAlloc - before.TotalAlloc) >> 20; took > 200 {
		t.Errorf("a workbook of %d KB took %d MB, and the process grew by %d MB, before: %v", len(data)>>10, took, (after.Sys-before.Sys)>>20, err)
	}
}

func TestHostileWorkbooks(t *testing.T) {
	long := "<s><si><t>" + strings.Repeat("a ", 200_000) + "</t></si></s>"
	for name, parts := range map[string][2]string{
		"deep nesting":          {"<s/>", strings.Repeat("<w>", 1<<20)},
		"one vast tag":          {"<s/>", "<w" + strings.Repeat(` a=""`, 1<<20) + "/>"},
		"vast tags in tags":     {"<s/>", strings.Repeat("<w"+strings.Repeat(` xmlns=""`, 50_000)+">", 30) + strings.Repeat("</w>", 30)},
		"one text used often":   {long, "<w>" + strings.Repeat(`<row><c t="s"><v>0</v></c></row>`, 5000) + "</w>"},
		"wide and sparse rows":  {"<s/>", "<w>" + strings.Repeat(`<row><c r="IV1"><v>1</v></c></row>`, 100_000) + "</w>"},
		"countless empty texts": {"<s>" + strings.Repeat("<si/>", 2<<20) + "</s>", "<w/>"},
	} {
		if _, err := roll.Parse(workbookOf(parts[0], parts[1])); err == nil || !strings.Contains(err.Error(), "too large") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWorkbookWithAVastListOfPartsIsRefused(t *testing.T) {
	var names []string
	for i := range 20 {
		names = append(names, strconv.Itoa(i)+strings.Repeat("/a", 30_000))
	}
	if _, err := roll.Parse(workbookOf("<s/>", "<w/>", names...)); err == nil || !strings.Contains(err.Error(), "too large") {
		t.Errorf("got %v", err)
	}
}

func TestAWorkbooksProblemsTakeLittleRoom(t *testing.T) {
	const row = `<row><c t="s"><v>0</v></c></row>`
	for text, rows := range map[string]int{strings.Repeat("x", 100_000): 50, "x": 60_000} {
		data := workbookOf("<s><si><t>"+text+"</t></si></s>", "<w><row><c><v>Email</v></c></row>"+strings.Repeat(row, rows)+"</w>")
		_, err := read(string(data), roll.Choice{})
		problems, _ := errors.AsType[roll.Problems](err)
		if size := len(fmt.Sprint([]roll.Problem(problems))); size > 10_000 || !strings.Contains(fmt.Sprint(err), "row 2") {
			t.Errorf("%d rows have problems of %d bytes: %.200v", rows, size, err)
		}
	}
}

// That is how Excel writes a carriage return, and a text that only looks like one.
func TestAWorkbooksEscapesAreNoPartOfAnAddress(t *testing.T) {
	data := workbookOf("<s><si><t>ann@example.org_x000D_</t></si><si><t>b_x005F_x000D_@example.org</t></si></s>",
		`<w><row><c t="s"><v>0</v></c></row><row><c t="s"><v>1</v></c></row></w>`)
	voters, err := read(string(data), roll.Choice{})
	if got := describe(voters); got != "1||ann@example.org|1| / 2||b_x000D_@example.org|1|" {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestAMergedCellGivesItsGroupToAllItsRows(t *testing.T) {
	sheet := "<w><sheetData>"
	for _, row := range []string{"name,email,group", "Ann,a@x.org,North", "Bo", "Cy", "Di", "Ed,,South", "Fay"} {
		sheet += "<row><c><v>" + strings.ReplaceAll(row, ",", "</v></c><c><v>") + "</v></c></row>"
	}
	sheet += `</sheetData><mergeCells><mergeCell ref="C6:C7"/><mergeCell ref="B2:B3"/><mergeCell ref="C2:C4"/></mergeCells></w>`
	voters, err := read(string(workbookOf("<s/>", sheet)), roll.Choice{})
	if got := describe(voters); got != "2|Ann|a@x.org|1|North / 3|Bo||1|North / 4|Cy||1|North / 5|Di||1| / 6|Ed||1|South / 7|Fay||1|South" {
		t.Errorf("got %q and %v", got, err)
	}

	vast, err := roll.Parse(workbookOf("<s/>", `<w><row><c r="IV1"><v>g</v></c></row>`+strings.Repeat("<row><c><v>1</v></c></row>", 20_000)+`<mergeCell ref="IV1:IV99999"/></w>`))
	if err != nil || vast.SpreadGroups(256) == nil {
		t.Errorf("one merged cell may take any memory: %v", err)
	}
}

func TestAWorkbooksDateIsNoWeight(t *testing.T) {
	const styles = `<s><numFmts><numFmt numFmtId="164" formatCode="dd\.\ mmm"/><numFmt numFmtId="165" formatCode="[Red]0\ &quot;shares&quot;;General"/></numFmts>
		<cellStyleXfs><xf numFmtId="14"/></cellStyleXfs>
		<cellXfs><xf numFmtId="0"/><xf numFmtId="16"/><xf numFmtId="164"/><xf numFmtId="165"/><xf numFmtId="3"/></cellXfs></s>`
	for style, isDate := range []bool{false, true, true, false, false, false} {
		sheet := fmt.Sprintf(`<w><row><c><v>name</v></c><c><v>weight</v></c></row><row><c><v>Ann</v></c><c s="%d"><v>46389</v></c></row></w>`, style)
		voters, err := read(string(styledWorkbookOf(styles, "<s/>", sheet)), roll.Choice{})
		if refused := err != nil && strings.Contains(err.Error(), "2027-01-02"); refused != isDate || (!isDate && describe(voters) != "2|Ann||46389|") {
			t.Errorf("style %d: got %q and %v", style, describe(voters), err)
		}
	}
}

func TestANumberWhoseStyleIsBeyondTheLimitIsNotGuessedAt(t *testing.T) {
	styles := `<s><cellXfs>` + strings.Repeat(`<xf numFmtId="0"/>`, 120_000) + `<xf numFmtId="14"/></cellXfs></s>`
	for style, want := range map[int]string{0: "2|Ann||46389|", 120_000: ""} {
		sheet := fmt.Sprintf(`<w><row><c><v>name</v></c><c><v>weight</v></c></row><row><c><v>Ann</v></c><c s="%d"><v>46389</v></c></row></w>`, style)
		voters, err := read(string(styledWorkbookOf(styles, "<s/>", sheet)), roll.Choice{})
		if got := describe(voters); got != want || (err != nil) != (want == "") {
			t.Errorf("style %d: got %q and %v", style, got, err)
		}
	}
}

// The first took hours, so the test would end only at its timeout.
func TestOddFormatsOfNumbersAreNoDates(t *testing.T) {
	for _, code := range []string{strings.Repeat("[_a", 600_000), "#,##0 Stk", "0 m"} {
		styles := `<s><numFmts><numFmt numFmtId="164" formatCode="` + code + `"/></numFmts><cellXfs><xf numFmtId="164"/></cellXfs></s>`
		voters, err := read(string(styledWorkbookOf(styles, "<s/>", `<w><row><c><v>name</v></c><c><v>weight</v></c></row><row><c><v>Ann</v></c><c><v>7</v></c></row></w>`)), roll.Choice{})
		if got := describe(voters); got != "2|Ann||7|" {
			t.Errorf("%.12s: got %q and %v", code, got, err)
		}
	}
}

func workbookOf(shared, sheet string, otherParts ...string) []byte {
	return styledWorkbookOf("<s/>", shared, sheet, otherParts...)
}

func styledWorkbookOf(styles, shared, sheet string, otherParts ...string) []byte {
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	for _, name := range otherParts {
		archive.Create(name)
	}
	for name, content := range map[string]string{
		"xl/workbook.xml":            `<w><sheets><sheet id="1"/></sheets></w>`,
		"xl/_rels/workbook.xml.rels": `<r><Relationship Id="1" Target="s.xml"/></r>`,
		"xl/sharedStrings.xml":       shared,
		"xl/styles.xml":              styles,
		"xl/s.xml":                   sheet,
	} {
		file, _ := archive.Create(name)
		io.WriteString(file, content)
	}
	archive.Close()
	return data.Bytes()
}
