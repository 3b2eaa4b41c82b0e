package pollcmd

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

// cardsWorkbook has members with these numbers, which it shows as the likes of M-0040.
func cardsWorkbook(name string, numbers ...int) string {
	text := func(cell string) string { return `<c t="inlineStr"><is><t>` + cell + "</t></is></c>" }
	rows := "<row>" + text("no") + text("name") + "</row>"
	for _, number := range numbers {
		rows += fmt.Sprintf(`<row><c s="1"><v>%d</v></c>%s</row>`, number, text(fmt.Sprint(name, " ", number)))
	}
	var book strings.Builder
	archive := zip.NewWriter(&book)
	for path, content := range map[string]string{
		"xl/workbook.xml":            `<w><sheets><sheet name="Members" id="1"/></sheets></w>`,
		"xl/_rels/workbook.xml.rels": `<r><Relationship Id="1" Target="sheet.xml"/></r>`,
		"xl/styles.xml":              `<s><numFmts><numFmt numFmtId="164" formatCode="\M\-0000"/></numFmts><cellXfs><xf/><xf numFmtId="164"/></cellXfs></s>`,
		"xl/sheet.xml":               "<w>" + rows + "</w>",
	} {
		part, _ := archive.Create(path) // it is in memory
		fmt.Fprint(part, content)
	}
	archive.Close()
	return book.String()
}

// firstFiles has a file, and a CSV that gives the members which version 4.0 read from it.
var firstFiles = []struct{ name, file, asRead, flags string }{
	{"formats", cardsWorkbook("Owner", 40, 41, 42), "no,name\n40,Owner 40\n41,Owner 41\n42,Owner 42\n", " --member-column no"},
	{"holdings", "no,name,email,weight\n1,Ann,,1\n1,Ann,ann@example.org,1\n2,Bo,,2\n3,Cy,,2\n", "no,name,email,weight\n1,Ann,,2\n2,Bo,,2\n3,Cy,,2\n", " --member-column no --add-up-weights"},
}

func TestAPollsLostRegisterIsMadeAgainFromItsFileAsEitherVersionReadIt(t *testing.T) {
	s := clitest.New(t)
	poll := 0
	for _, first := range firstFiles {
		s.Write("file", first.file)
		s.Write("as-read", first.asRead)
		for _, began := range []string{"file", "as-read"} {
			poll++
			s.Run(fmt.Sprintf("poll create --title Poll%d --option a --option b --min-ballots 1 --roll %s --credentials %[1]d.csv%[3]s", poll, began, first.flags))
			s.LoseRegister(poll)
			s.Run(fmt.Sprintf("poll issue %d --first 0 --roll file --credentials %[1]d-again.csv%s", poll, first.flags))
			if was, is := s.Read(fmt.Sprint(poll, ".csv")), s.Read(fmt.Sprint(poll, "-again.csv")); was != is {
				t.Errorf("%s, from %s: the passes were %s and are %s", first.name, began, was, is)
			}
		}
	}
	s.Write("renamed.xlsx", cardsWorkbook("Heir", 40))
	s.Refused(command.ExitUsage, "(M-0040) has voter number", "poll issue 1 --roll renamed.xlsx --member-column no")
	s.Refused(command.ExitUsage, "(40) has voter number", "poll issue 2 --roll renamed.xlsx --member-column no")
}

func TestAPollThatBeganWithNoNamesReadsAWorkbookAsItIsShown(t *testing.T) {
	s := clitest.New(t)
	s.Write("late.xlsx", cardsWorkbook("Owner", 40))
	s.Run("poll create --title Poll --option a --option b --min-ballots 1 --voters 3 --credentials first.csv")
	s.Run("poll issue 1 --roll late.xlsx --member-column no --credentials late.csv")
	if passes := s.Read("late.csv"); !strings.Contains(passes, "M-0040") {
		t.Errorf("the passes are %s", passes)
	}
}

func TestAnOlderRollIsRestoredFromTheFileThatItBeganWith(t *testing.T) {
	s := clitest.New(t)
	for i, first := range firstFiles {
		s.Write("file", first.file)
		s.Write("as-read", first.asRead)
		s.Run(fmt.Sprintf("roll create as-read --title %s --reference %[1]s%s", first.name, first.flags))
		registers, _ := filepath.Glob(filepath.Join(s.Dir, "roll-*-register-*"))
		for _, path := range registers {
			os.Remove(path)
		}
		for range 2 { // the second finds the register there
			s.Run(fmt.Sprint("roll create file --restore ", i+1, first.flags))
			s.Says(fmt.Sprint("roll update ", i+1, " file", first.flags), "0 joined, 0 left, and 0 got a new link")
		}
	}
}
