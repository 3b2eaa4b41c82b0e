package electioncmd_test

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
)

func TestMain(m *testing.M) { clitest.Main(m) }

// A union has members m0, m1 and so on, who take the regions in turn. Every other one is in Health.
type union struct {
	*clitest.Shell
	regions []string
}

func newUnion(t *testing.T, members int, regions ...string) union {
	t.Parallel()
	u := union{clitest.New(t), regions}
	var text strings.Builder
	text.WriteString("name,email,Region,sector\n")
	for i := range members {
		text.WriteString(u.row(i, u.regionOf(i)))
	}
	u.Write("members.csv", text.String())
	return u
}

func (u union) regionOf(member int) string { return u.regions[member%len(u.regions)] }

func (u union) row(member int, region string) string {
	return fmt.Sprintf("Member %c%c,m%d@example.org,%s,%s\n", 'A'+member/26%26, 'a'+member%26, member, region, []string{"Health", "Rail"}[member%2])
}

// passes returns those of a file, in its order.
func (u union) passes(name string) (passes []string) {
	rows, err := csv.NewReader(strings.NewReader(u.Read(name))).ReadAll()
	if err != nil {
		u.Fatal(err)
	}
	for _, row := range rows[1:] {
		passes = append(passes, row[3])
	}
	return passes
}

// An answer has what these tests read of any command's JSON.
type answer struct {
	Roll, Total, Balance uint64
	Polls                []uint64
	Open, Established    bool
	Counted              int
	Warnings             []string
	Contests             []struct {
		Title, Stage, Outcome, Reason, Closes string
		Voters, Ballots                       int
		Total                                 uint64
		QuorumMet                             bool `json:"quorum_met"`
		Groups                                []any
		Questions                             []struct {
			Winners []string
			Options []struct {
				Option string
				Total  json.Number
			}
		}
	}
}

// parse reads the first line, which an error's may follow.
func (u union) parse(output string) (a answer) {
	u.Helper()
	if err := json.NewDecoder(strings.NewReader(output)).Decode(&a); err != nil {
		u.Fatalf("%v: %s", err, output)
	}
	return a
}

func (u union) ask(format string, args ...any) answer {
	u.Helper()
	return u.parse(u.Run(fmt.Sprintf(format, args...) + " --json"))
}

func (u union) wantVoters(poll uint64, want string) {
	u.Helper()
	var got []int
	for _, contest := range u.ask("election show %d", poll).Contests {
		got = append(got, contest.Voters)
	}
	if fmt.Sprint(got) != want {
		u.Fatalf("the contests have %v voters, want %s", got, want)
	}
}

const twoSeats = `title: Elections 2027
roll: members.csv
closes: 48h
contests:
  - {title: President, options: [Ada, Bram]}
  - {title: Seat for the North, for: {region: North}, options: [Chen, Dara]}
  - {title: Seat for the South, for: {region: South}, options: [Eve, Finn]}
`

const create = "election create election.yaml --credentials links.csv"
