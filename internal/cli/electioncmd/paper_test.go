package electioncmd_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/command"
)

const withPaper = `title: Elections 2027
roll: members.csv
member-column: No
weight-column: shares
votes-may-show: true
closes: 48h
earliest-close: 0s
min-ballots: 2
locked: true
paper: true
contests:
  - {title: President, options: [Ada, Bram], seats: 1, quorum: 20, group-column: region, group-minimum: 2}
  - {title: Seat for the North, for: {region: North}, options: [Chen, Dara], seats: 1, weight-column: none}
  - {title: Seat for the South, for: {region: South}, options: [Eve, Finn], seats: 1, weight-column: none}
  - title: Rules
    weight-column: none
    questions:
      - {text: Colour, options: [Red, Blue], optional: true}
      - {text: Basket, funds: 5, max-cost: 5, options: [{text: Park, cost: 4}, {text: Bench, cost: 1}, {text: Lamp, cost: 4}]}
      - {text: Sell the hall, kind: motion, majority-of: roll}
`

// filled puts figures into a form's gaps, in order.
func filled(form string, figures ...any) string {
	return regexp.MustCompile(`(?m)(papers|weight|total|blank): ( #.*)?$`).ReplaceAllStringFunc(form, func(gap string) string {
		key, _, _ := strings.Cut(gap, ":")
		gap, figures = fmt.Sprint(key, ": ", figures[0]), figures[1:]
		return gap
	})
}

func TestPaperIsAddedAndNobodyCountsBothWays(t *testing.T) {
	u := newUnion(t, 0, "North", "South")
	members := "No,name,email,Region,shares\n"
	for i := range 12 { // member 104 weighs 4.5, and so on
		members += fmt.Sprintf("%d,Member %c,m%d@example.org,%s,%d.5\n", 100+i, 'A'+i, i, u.regionOf(i), i)
	}
	u.Write("members.csv", members)
	u.Write("election.yaml", strings.Replace(withPaper, "[Chen, Dara], seats: 1", "[Chen, Dara], kind: stv", 1))
	u.Refused(command.ExitRefused, "cannot take paper", create)
	u.Write("election.yaml", strings.Replace(withPaper, "[Chen, Dara]", "[Chen, Dara], paper: false", 1))
	u.Refused(command.ExitRefused, "all its contests take paper or none", create)
	u.Write("poll.yaml", "voters: 9\npaper: true\nquestions: [{text: Which, options: [a, b]}]")
	u.Refused(command.ExitUsage, "only an election", "poll create poll.yaml")
	u.Write("election.yaml", withPaper)
	made := u.ask(create)
	id, passes := made.Polls[0], u.passes("links.csv")

	u.Run("vote " + passes[0] + " Ada Chen Red Park for")
	u.Run("vote " + passes[2] + " Ada Chen Blue Park,Bench for")
	u.Run(fmt.Sprintf("vote %s --poll %d Eve", passes[1], made.Polls[2]))
	u.Run(fmt.Sprintf("roll proxy %d 103 100 --open-polls-too --credentials proxy.csv", made.Roll))
	u.Run("vote " + u.passes("proxy.csv")[0] + " Ada Eve Red Lamp against")
	u.Run(fmt.Sprintf("roll remove %d 111", made.Roll))
	u.Write("sent.csv", "Papers received\nname;No\nMember E;104\nMember B;101\n;0106\nMember D;103\nMember F;105\nMember L;111\nMember I;108\nMember K;110\n")
	strike := fmt.Sprintf("election strike %d sent.csv", id)
	u.Refused(command.ExitRefused, "has not ended", strike)
	for _, pass := range []string{passes[7], passes[9]} {
		u.Run(fmt.Sprintf("vote %s --poll %d Eve", pass, made.Polls[2]))
	}
	u.Run(fmt.Sprint("election close ", id))
	if online := u.Says(fmt.Sprintf("election results %d --wait", id), "only the online ballots"); regexp.MustCompile("Elected|arried|quorum of|Funded").MatchString(online) {
		t.Errorf("the online ballots decide:\n%s", online)
	}

	// What happens to the roll after the close changes nothing.
	u.Run(fmt.Sprintf("roll remove %d 104", made.Roll))
	sign := fmt.Sprintf("election paper %d count.yaml", id)
	u.Write("count.yaml", "[]")
	u.Refused(command.ExitUsage, "election strike", sign)
	u.Write("nobody.csv", "name")
	u.Says(fmt.Sprintf("election strike %d nobody.csv", id), "Struck off: 0 members")
	u.Run(fmt.Sprintf("election paper %d paper-%[1]d-count.yaml -o none.json", id))
	u.Says(fmt.Sprintf("election results %d --paper none.json", id), "Nobody wins: the quorum was not met", "Elected: Chen")
	os.Remove(filepath.Join(u.Dir, fmt.Sprintf("paper-%d-count.yaml", id)))
	u.Write("slip.csv", "name,No\nMember E,105\n")
	u.Refused(command.ExitUsage, "names another member", fmt.Sprintf("election strike %d slip.csv", id))
	u.Says(strike, "Struck off: 5 members", "Member B (101) voted online", "Member D (103) voted online", "Member L (111) was not a member")
	u.Says(fmt.Sprintf("poll voters %d --only all", made.Polls[1]), "on paper")

	form := u.Read(fmt.Sprintf("paper-%d-count.yaml", id))
	count := func(president, north string) {
		var figures []any
		for figure := range strings.FieldsSeq(president + " " + north + "  1 0 1  5  1 3 1  0 1 4  5 0 0") {
			figures = append(figures, figure)
		}
		u.Write("count.yaml", filled(form, figures...))
	}
	u.Write("count.yaml", form)
	u.Refused(command.ExitUsage, "write 0 for none", sign)
	count("4 25 4.5 20.5", "5 1 4")
	u.Refused(command.ExitUsage, "only 4 of its voters", sign)
	count("4 4 1 3", "4 0 4")
	u.Refused(command.ExitUsage, "cannot weigh 4", sign)
	count("4 25 4.5 21.5", "4 0 4")
	u.Refused(command.ExitUsage, "cannot give these totals", sign)
	count("4 25 4.5 20.5", "4 0 4")
	u.Run(fmt.Sprint("election release ", id))
	u.Run(fmt.Sprint("election export ", id))
	folder := fmt.Sprint("election-", id)
	u.Refused(command.ExitUsage, "return of paper ballots", "election certificate "+folder)
	u.Run(sign)
	u.Run(sign)

	results := fmt.Sprintf("election results %d --paper %s/paper.json", id, folder)
	var got []string
	for _, contest := range u.parse(u.Run(results + " --json")).Contests {
		got = append(got, fmt.Sprint(contest.Ballots, "/", contest.Voters, " ", contest.QuorumMet, contest.Questions))
	}
	want := "7/12 true [{[Bram] [{Ada 11} {Bram 20.5}]}]\n6/6 false [{[Dara] [{Chen 2} {Dara 4}]}]\n5/6 false [{[Eve] [{Eve 4} {Finn 1}]}]\n" +
		"8/12 false [{[] [{Red 3} {Blue 4}]} {[Lamp Bench] [{Park 2} {Bench 2} {Lamp 5}]} {[] [{For 7} {Against 1} {Abstain 0}]}]"
	if strings.Join(got, "\n") != want {
		t.Errorf("the results are:\n%s", strings.Join(got, "\n"))
	}
	u.Says(results, "Carried", "Online: 3 ballots, weighing 6.5. Proved", "Paper: 4 ballots, weighing 25. Of 5 members struck off", "(online only)")
	u.Says(results+" --csv", ",combined,no,", ",online,yes,", ",paper,no,")
	u.Says(results+" --html", "Online and paper, combined", "Elected: Bram", "The online figures are in")
	file := u.Read(folder + "/paper.json")
	u.Says("election audit "+folder, "nobody who was struck off voted online")
	u.Says(fmt.Sprintf("audit %s/poll-%d.zip --paper %[1]s/paper.json", folder, id), "none of the 5 who are struck off")
	u.Says("election certificate "+folder, "3 online, 4 on paper", "Elected: Bram", "Paper (Ada: 4.5, Bram: 20.5)", "Votes, by weight", "<td>20.5</td>", fmt.Sprintf("%x", sha256.Sum256([]byte(file))))

	u.Write(folder+"/paper.json", strings.Replace(file, `["0","4"]`, `["4","0"]`, 1))
	for _, line := range []string{results, "election audit " + folder, "election certificate " + folder} {
		u.Refused(command.ExitCheckFailed, "did not sign", line)
	}
}

func TestPaperDoesNotReviveAContestThatFailed(t *testing.T) {
	u := newUnion(t, 6, "North", "South")
	u.Write("election.yaml", twoSeats+"earliest-close: 0s\nmin-ballots: 1\npaper: true\n")
	made := u.ask(create)
	id := made.Polls[0]
	u.Run(fmt.Sprint("poll cancel ", made.Polls[2]))
	u.Run("vote " + u.passes("links.csv")[0] + " Ada Chen")
	u.Run(fmt.Sprint("election close ", id))
	u.Try(fmt.Sprintf("election results %d --wait", id)) // which fails for the South
	u.Write("sent.txt", "m1@example.org\nm3@example.org\n")
	u.Says(fmt.Sprintf("election strike %d sent.txt", id), "Struck off: 2", `"Seat for the South" has no online result`)
	u.Write("count.yaml", filled(u.Read(fmt.Sprintf("paper-%d-count.yaml", id)), 2, 0, 2, "", "", ""))
	u.Run(fmt.Sprintf("election paper %d count.yaml", id))
	u.Run(fmt.Sprint("election export ", id))
	u.Says(fmt.Sprint("election certificate election-", id), "1 online, 2 on paper", "1 online, 0 on paper", "No result: it was cancelled", "The audit passed")
}
