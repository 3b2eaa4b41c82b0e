package pollcmd

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"image"
	"image/png"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
)

const unionsExport = "\ufeffNo,Prénom,Nom,Courriel,Région,Langue,Adresse,Mobile\n" +
	"001,Marie,Roy,roy@example.org,Nord,FR,1 rue Haute,+16135550001\n002,Jean,Roy,roy@example.org,Nord,EN,1 rue Haute,+16135550002\n" +
	"003,Marie,Roy,,Sud,FR,9 rue Basse,+16135550003\n004,Marie,Roy,,Sud,EN,4 Low Street,+16135550004\n005,Luc,Li,li@example.org,Sud,FR,5 quai,+16135550005\n"

const bilingualElection = `title: Elections
roll: membres.csv
member-column: "No"
name-column: Prénom
surname-column: Nom
email-column: Courriel
language-column: Langue
postal-column: Adresse
min-ballots: 1
earliest-close: 0s
logo: dot.png
language: en
translations:
  fr: {Elections: Élections, President: Présidence, Nord: Le Nord}
contests:
  - {title: President, options: [{text: Ada, picture: dot.png}, Bram]}
  - {title: Seat, for: {Région: Nord}, options: [Chen, Dara], translations: {fr: {Seat: Siège}}}
`

// byMember has a file's rows, each by its headings.
func byMember(s *clitest.Shell, name string) map[string]map[string]string {
	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(s.Read(name), "\ufeff"))).ReadAll()
	if err != nil {
		s.Fatal(err)
	}
	all := map[string]map[string]string{}
	for _, row := range rows[1:] {
		cells := map[string]string{}
		for i, heading := range rows[0] {
			cells[heading] = row[i]
		}
		all[cells["member"]] = cells
	}
	return all
}

func TestAUnionsOwnExportFromImportToProxies(t *testing.T) {
	s := clitest.New(t)
	var dot bytes.Buffer
	png.Encode(&dot, image.NewGray(image.Rect(0, 0, 8, 8)))
	s.Write("dot.png", dot.String())
	s.Write("membres.csv", unionsExport)
	s.Write("slip.yaml", strings.Replace(bilingualElection, "President: Présidence", "Presdent: Présidence", 1))
	s.Refused(command.ExitUsage, `"Presdent"`, "election quote slip.yaml")
	s.Write("election.yaml", bilingualElection)
	s.Run("election create election.yaml --credentials links.csv")
	first := byMember(s, "links.csv")
	if row := first["003"]; len(first) != 5 || row["postal_1"] != "9 rue Basse" || row["language"] != "fr" || row["Mobile"] != "'+16135550003" {
		t.Fatalf("the links are %v", first)
	}
	box, err := mailbox.Start(func(mailbox.Message) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	defer box.Close()
	test := fmt.Sprintf("roll invite 1 --subject Vote --smtp-host 127.0.0.1 --smtp-port %d --sender polls@example.org --test me@example.org", box.Port)
	s.Says(test, "also goes to the voters whose language is fr")
	s.Run("poll draft copy.yaml --copy 2")
	s.Run("poll voters 3 --letters seat.html")
	s.Run("roll voters 1 --only no-address --letters letters.html")
	for file, words := range map[string][]string{
		"copy.yaml":    {"President: Présidence", "picture: data:image/png", "logo: data:image/png"},
		"seat.html":    {"<h2>Siège</h2>", "<h2>Seat</h2>"},
		"letters.html": {`lang="fr"`, "<h2>Élections</h2>", "9 rue Basse", "Dear <bdi>Marie Roy</bdi>", "4 Low Street"},
	} {
		for _, word := range words {
			if !strings.Contains(s.Read(file), word) {
				t.Errorf("%s lacks %s", file, word)
			}
		}
	}

	// The next export has been through a spreadsheet, which dropped the zeros. One has left, one has moved house, and one has an address of their own.
	later := strings.NewReplacer("\n00", "\n", "Jean,Roy,roy@", "Jean,Roy,jean@", "9 rue Basse", "2 rue Neuve")
	s.Write("later.csv", strings.ReplaceAll(later.Replace(strings.Replace(unionsExport, "005,Luc,Li,li@example.org,Sud,FR,5 quai,+16135550005\n", "", 1)), ",", ";"))
	s.Says("roll update 1 later.csv --many --credentials new.csv", "0 joined, 1 left, and 1 got a new link", "same link: 1 member")
	s.Says("roll voters 1 --csv", "003,fr,2 rue Neuve")
	s.Refused(command.ExitRefused, "Revoked", "vote --poll 2 "+first["002"]["link"]+" Ada")
	s.Run("vote --poll 2 " + byMember(s, "new.csv")["002"]["link"] + " Ada")

	s.Refused(command.ExitUsage, "--open-polls-too", "roll proxy 1 3 1")
	s.KilledOnceSent("roll proxy 1 3 1 --cap 1 --open-polls-too --credentials proxy.csv")
	s.Says("roll proxy 1 3 1 --cap 1 --open-polls-too --credentials proxy.csv", "Marie Roy (001) votes for Marie Roy (003)")
	s.Refused(command.ExitUsage, "--cap", "roll proxy 1 4 1 --open-polls-too")
	proxy := byMember(s, "proxy.csv")["003"]
	if proxy["email"] != "roy@example.org" || proxy["postal_1"] != "1 rue Haute" || !strings.HasPrefix(proxy["holders_link"], first["001"]["link"]+"&proxy="+proxy["credential"]) {
		t.Errorf("the proxy is %v", proxy)
	}
	s.Refused(command.ExitRefused, "Revoked", "vote --poll 2 "+first["003"]["link"]+" Ada")
	s.Refused(command.ExitUsage, "Marie Roy (003)", "vote --poll 2 --for 004 "+proxy["holders_link"]+" Bram")
	s.Run("vote --poll 2 --for 3 " + proxy["holders_link"] + " Bram")
	s.Refused(command.ExitRefused, "AlreadyVoted", "vote --save-in other --poll 2 "+proxy["link"]+" Ada")
	s.Run("vote --poll 2 " + proxy["holders_link"] + " Ada")
	s.Says("roll proxy 1 --end --credentials back.csv", "No proxy is held")
	s.Refused(command.ExitRefused, "AlreadyVoted", "vote --poll 2 "+byMember(s, "back.csv")["003"]["link"]+" Ada")
	s.Run("poll close 2")
	s.Says("results 2 --wait --json", `"option":"Ada","total":2}`, `"option":"Bram","total":1}`)
}

func TestAHolderVotesInAGiversOwnContests(t *testing.T) {
	s := clitest.New(t)
	s.Write("members.csv", "name,region\nAnn,North\nBo,South\nCy,North\nDi,South\n")
	s.Write("election.yaml", `title: Elections
roll: members.csv
min-ballots: 1
earliest-close: 0s
contests:
  - {title: Northern seat, for: {region: North}, options: [Ada, Bram]}
  - {title: Southern seat, for: {region: South}, options: [Chen, Dara]}
`)
	s.Run("election create election.yaml --credentials links.csv")
	s.Run("roll proxy 1 Di Ann --open-polls-too --credentials proxy.csv")
	cells := strings.Split(strings.TrimSpace(s.Read("proxy.csv")), ",")
	link := cells[len(cells)-1]
	s.Refused(command.ExitUsage, "Dara", "vote "+link)
	s.Run("vote " + link + " Bram")
	s.Says("vote "+link+" --for di Dara", "Southern seat")
	s.Says("vote "+link, "Northern seat", "Southern seat")
	s.Run("election close 2")
	s.Says("results 3 --wait --json", `"option":"Dara","total":1}`)
}

func TestAProxyEndsWithItsMeetingWithCommandsAlone(t *testing.T) {
	s := clitest.New(t)
	s.Write("units.csv", "unit,name\n1,Ann\n2,Bo\n3,Cy\n")
	s.Run("roll create units.csv --title Owners --member-column unit --credentials links.csv")
	s.Run("poll create --roll-id 1 --kind motion --title Later --closes 7d --earliest-close 0s --min-ballots 1")
	s.Run("roll proxy 1 1 2 --open-polls-too --credentials proxy.csv")
	s.Run("roll proxy 1 3 2 --open-polls-too --credentials used.csv")
	s.Run("vote --poll 2 " + byMember(s, "used.csv")["3"]["link"] + " for")
	s.Run("roll proxy 1 --until 2s")
	time.Sleep(2 * time.Second) // the meeting is then over
	s.Refused(command.ExitRefused, "this proxy has ended with its meeting", "vote --poll 2 "+byMember(s, "proxy.csv")["1"]["link"]+" for")
	s.Refused(command.ExitUsage, "have ended with the meeting", "roll proxy 1 --until 1h")
	s.Run("roll proxy 1 --end --credentials own.csv")
	s.Run("vote --poll 2 " + byMember(s, "own.csv")["1"]["link"] + " against")
	s.Run("poll close 2")
	s.Says("results 2 --wait --json", `"total":1}`)
	s.Run("audit 2")
}
