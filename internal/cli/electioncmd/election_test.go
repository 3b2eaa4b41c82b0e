package electioncmd_test

import (
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/command"
)

const fiveContests = `title: Elections 2027
roll: members.csv
closes: 48h
earliest-close: 0s
locked: true
quorum: 75%
contests:
  - {title: President, options: [Ada, Bram], group-column: region, group-minimum: 2}
  - {title: Seat for the North, for: {region: north}, options: [Chen, Dara]}
  - title: Council of the South and East
    for: {region: [South, East]}
    kind: stv
    options: [Eve, Finn, Gus]
  - {title: Health in the North and South, for: {region: [North, South], sector: Health}, kind: stv, options: [Hal, Ida, Jo], quorum: 100%}
  - title: Rules
    questions:
      - {text: Sell the hall, for: Sell it, against: Keep it}
      - {text: Colour, options: [Red, Blue]}
`

func TestAWholeElectionEqualsASeparateCount(t *testing.T) {
	u := newUnion(t, 18, "North", "South", "East")
	u.Write("election.yaml", fiveContests)
	before, quoted := u.ask("balance").Balance, u.ask("election quote election.yaml")
	made := u.ask(create)
	if paid := before - u.ask("balance").Balance; paid != quoted.Total || !made.Open || !slices.IsSorted(made.Polls) || len(made.Polls) != 5 {
		t.Fatalf("it was quoted at %d and cost %d, and made %+v", quoted.Total, paid, made)
	}
	id, passes := made.Polls[0], u.passes("links.csv")
	u.wantVoters(made.Polls[3], "[18 6 12 6 18]")

	shown := u.Refused(command.ExitUsage, "your ballot has 4 contests", "vote "+passes[0])
	if !strings.Contains(shown, "Chen") || strings.Contains(shown, "Finn") {
		t.Errorf("a northerner is shown:\n%s", shown)
	}
	u.Refused(command.ExitRefused, "Ineligible", fmt.Sprintf("vote %s --poll %d Dara", passes[1], made.Polls[1]))
	u.Refused(command.ExitUsage, `"Rules"`, "vote "+passes[2]+" Ada Eve for Green")
	u.Refused(command.ExitRefused, "nothing was changed", fmt.Sprint("election close ", id))

	// The separate count has each option's first preferences. The last two members do not vote.
	want := map[string]int{}
	for i, pass := range passes[:16] {
		answers := []string{[]string{"Ada", "Ada", "Bram", "Ada"}[i%4]}
		if region := u.regionOf(i); region == "North" {
			answers = append(answers, []string{"Chen", "Dara", "Dara", "Dara", "Dara"}[i%5])
		} else {
			answers = append(answers, []string{"Eve,Gus", "Gus,Finn", "Gus", "Finn,Gus"}[i%4])
		}
		if i%2 == 0 && u.regionOf(i) != "East" {
			answers = append(answers, "Ida,Jo")
		}
		for _, answer := range append(answers, "Blue") {
			want[strings.Split(answer, ",")[0]]++
		}
		if cast := u.ask("vote %s %s for Blue", pass, strings.Join(answers, " ")); cast.Counted != len(answers)+1 {
			t.Fatalf("member %d is told %+v", i, cast)
		}
	}
	if listed := u.Says(fmt.Sprintf("poll voters %d --only all", made.Polls[1]), "6 of 6 have voted", "m3@"); strings.Contains(listed, "m1@") {
		t.Errorf("the North's voters are:\n%s", listed)
	}
	// Of the two who have not voted, one is in Health, and neither is in the North.
	u.Run(fmt.Sprintf("poll remind %d", made.Polls[3]))
	u.Says(fmt.Sprintf("poll voters %d", made.Polls[3]), "Messages: 1 sent")
	if messages := u.Box.Messages(); len(messages) != 1 {
		t.Errorf("there were %d reminders", len(messages))
	}

	first := u.ask("election show %d", id).Contests[0].Closes
	u.Refused(command.ExitRefused, "nothing was changed", fmt.Sprintf("election extend %d --closes 30d", id))
	extended := u.ask("election extend %d --closes 50h", id)
	for _, contest := range extended.Contests {
		if contest.Closes <= first || contest.Closes != extended.Contests[0].Closes {
			t.Errorf("%s closes at %s, and did at %s", contest.Title, contest.Closes, first)
		}
	}
	u.Refused(command.ExitRefused, "has not ended", fmt.Sprint("election release ", id))
	u.Run(fmt.Sprint("election close ", id))
	u.Run(fmt.Sprintf("election results %d --wait", id))
	u.Run(fmt.Sprint("election close ", id))
	u.Run("key new other.key")
	u.Refused(command.ExitRefused, "in 5 of 5 contests", fmt.Sprintf("election results %d --key other.key", id))
	u.Says(fmt.Sprintf("election export %d -o saved", id), "Saved 5 of")
	u.Says(fmt.Sprintf("election export %d -o saved", id), "Saved 0 of")
	u.Run(fmt.Sprint("election release ", id))

	var outcomes []string
	results := u.ask("election results %d --key other.key", id)
	for _, contest := range results.Contests {
		outcomes = append(outcomes, fmt.Sprint(contest.Ballots, "/", contest.Voters, " ", contest.QuorumMet, " ", len(contest.Groups), contest.Questions[0].Winners))
		for _, option := range contest.Questions[len(contest.Questions)-1].Options {
			if option.Total.String() != fmt.Sprint(want[option.Option]) {
				t.Errorf("%s has %s, and by the separate count %d", option.Option, option.Total, want[option.Option])
			}
		}
	}
	if got := strings.Join(outcomes, ", "); got != "16/18 true 3 [], 6/6 true 0 [], 10/12 true 0 [Gus], 5/6 false 0 [], 16/18 true 0 []" {
		t.Errorf("the turnouts, quorums, groups and winners are %s", got)
	}
	sheet, err := u.Command(t.Context(), fmt.Sprintf("election results %d --csv", id)).Output()
	rows, unread := csv.NewReader(strings.NewReader(string(sheet))).ReadAll()
	if err != nil || unread != nil || !slices.ContainsFunc(rows, func(row []string) bool {
		return row[1] == "Seat for the North" && row[4] == "Dara" && row[5] == fmt.Sprint(want["Dara"]) && row[len(row)-1] == "6"
	}) {
		t.Errorf("%v, %v:\n%s", err, unread, sheet)
	}
	u.Says(fmt.Sprintf("election results %d --html", id), "<h1>Elections 2027</h1>", "For Region: South or East. 10 of 12 voted", "was not met")

	u.Says(fmt.Sprintf("election export %d -o saved", id), "Saved 5 of") // each of which gets its release
	for _, target := range []any{id, "saved"} {
		if audited := u.ask("election audit %v", target); !audited.Established || !slices.Equal(audited.Polls, made.Polls) {
			t.Errorf("the audit of %v gives %+v", target, audited)
		}
	}
	digest := sha256.Sum256([]byte(u.Read(fmt.Sprintf("saved/poll-%d.zip", made.Polls[2]))))
	u.Says("election certificate saved", "The audit passed", "with 18 members", "10 of 12", "Elected: Gus", "was not met", "Stage 1: first preferences", fmt.Sprintf("%x", digest))
	u.Says(fmt.Sprintf("election certificate saved/poll-%d.zip", made.Polls[2]), "result: Council of the South and East", fmt.Sprintf("%x", digest))
	os.Remove(filepath.Join(u.Dir, "saved", fmt.Sprintf("poll-%d.zip", made.Polls[1])))
	u.Refused(command.ExitUnavailable, `"Seat for the North" is missing`, "election audit saved")
	u.Refused(command.ExitUnavailable, "The audit is incomplete", "election certificate saved")
	u.Says(fmt.Sprintf("election export %d -o saved", id), "Saved 1 of")
	u.Write(fmt.Sprintf("saved/poll-%d.zip", made.Polls[1]), u.Read(fmt.Sprintf("saved/poll-%d.zip", made.Polls[2])))
	u.Refused(command.ExitUsage, "is not an archive of poll", fmt.Sprintf("election export %d -o saved", id))
}

func TestAConfirmationIsTruthfulAndNoAnswerStrays(t *testing.T) {
	u := newUnion(t, 6, "North", "South")
	u.Write("election.yaml", twoSeats+"earliest-close: 0s\nmin-ballots: 1\n")
	made := u.ask(create)
	passes, president, north, south := u.passes("links.csv"), made.Polls[0], made.Polls[1], made.Polls[2]

	u.Run(fmt.Sprintf("vote %s --poll %d Chen --save-in phone", passes[0], north))
	partly := u.parse(u.Refused(command.ExitRefused, "", "vote "+passes[0]+" Ada Dara --json"))
	if partly.Counted != 1 || partly.Contests[0].Outcome != "counted" || partly.Contests[1].Reason != "AlreadyVoted" {
		t.Errorf("one who has voted in the North is told %+v", partly)
	}
	for range 2 {
		u.Says("vote "+passes[1]+" Bram Eve", "your whole ballot was counted, in 2 contests")
	}

	// With only the President's left open, the first option is still not taken for an answer there.
	for _, poll := range []uint64{north, south} {
		u.Run(fmt.Sprint("poll close ", poll))
		u.Run(fmt.Sprint("results --wait ", poll))
	}
	u.Refused(command.ExitUsage, "nothing was cast", "vote "+passes[2]+" 1")
	u.Refused(command.ExitRefused, "only 1 of your 2 contests", "vote "+passes[2]+" Ada Chen")
	u.Refused(command.ExitUsage, "which has closed", fmt.Sprintf("roll replace %d m4@example.org --group South", made.Roll))

	u.Run(fmt.Sprintf("poll create --roll-id %d --title Lunch --option Soup --option Salad --group-column none", made.Roll))
	u.Refused(command.ExitUsage, "--election", "vote "+passes[3]+" 1 1")
	u.Refused(command.ExitRefused, "only 1 of", fmt.Sprintf("vote %s --election %d 1 1", passes[3], south))
	if ballots := u.ask("election show %d", president).Contests[0].Ballots; ballots != 4 {
		t.Errorf("the President's contest has %d ballots", ballots)
	}
	u.Says("poll show "+fmt.Sprint(south+1), "0 of 6")
}

func TestChangesOfTheRollKeepEachContestRight(t *testing.T) {
	u := newUnion(t, 8, "North", "South")
	u.Write("election.yaml", twoSeats)
	made := u.ask(create)
	id, roll, passes := made.Polls[0], made.Roll, u.passes("links.csv")
	change := func(verb, rest string) string { return fmt.Sprintf("roll %s %d %s", verb, roll, rest) }
	const header, hasVoted = "name,email,Region,sector\n", "m0@example.org has voted"
	u.Run("vote " + passes[0] + " Ada Chen")

	u.Write("late.csv", header+u.row(8, "North"))
	u.Run(change("add", "late.csv --credentials late-links.csv"))
	u.wantVoters(id, "[9 5 4]")

	u.Refused(command.ExitUsage, hasVoted, change("replace", "m0@example.org --group South"))
	whole := u.Read("members.csv") + u.row(8, "North")
	u.Write("moved.csv", strings.Replace(whole, u.row(0, "North"), u.row(0, "South"), 1))
	u.Refused(command.ExitUsage, hasVoted, change("update", "moved.csv"))
	u.wantVoters(id, "[9 5 4]")

	// One who has not voted may move, even together with a leaver who has.
	u.Write("moved.csv", strings.NewReplacer(u.row(0, "North"), "", u.row(2, "North"), u.row(2, "South")).Replace(whole))
	u.Run(change("update", "moved.csv --many --credentials moved-links.csv"))
	u.wantVoters(id, "[9 4 5]") // the leaver still counts
	u.Refused(command.ExitRefused, "Revoked", "vote "+passes[2]+" Ada Chen")
	u.Write("back.csv", header+u.row(0, "South"))
	u.Refused(command.ExitUsage, hasVoted, change("add", "back.csv"))
	u.Run(change("replace", "m2@example.org --group North --credentials home-links.csv"))
	u.wantVoters(id, "[9 5 4]")

	// The North can still close early, once all five have voted.
	u.KilledOnceSent(change("replace", "m1@example.org"))
	u.Run(change("replace", "m1@example.org"))
	for _, pass := range []string{u.Pass("home-links.csv"), passes[4], passes[6]} {
		u.Run("vote " + pass + " Bram Dara")
	}
	u.Refused(command.ExitRefused, "unless everybody has voted", fmt.Sprint("poll close ", made.Polls[1]))
	u.Run("vote " + u.Pass("late-links.csv") + " Bram Dara")
	u.Run(fmt.Sprint("poll close ", made.Polls[1]))
	u.Says(fmt.Sprint("results --wait ", made.Polls[1]), "5 of 5 voted")
}

func TestOneChangeCodeServesAllAMembersContests(t *testing.T) {
	u := newUnion(t, 6, "North", "South")
	u.Write("election.yaml", "changes: 2\nearliest-close: 0s\nmin-ballots: 1\n"+twoSeats)
	polls, pass := u.ask(create).Polls, u.passes("links.csv")[0]
	_, told, _ := strings.Cut(u.Run("vote "+pass+" Ada Chen"), "Your change code is ")
	code, _, _ := strings.Cut(told, ".")
	change := fmt.Sprintf("vote %s --change %s ", pass, code)
	u.Refused(command.ExitUsage, "nothing was cast", change+"Bram")
	u.Says(change+fmt.Sprintf("--poll %d Bram", polls[0]), "It is change 1")
	for range 2 { // from another machine, and then as a repeat, which uses up no change
		u.Says(change+"Ada Dara --save-in elsewhere", "your whole ballot was counted", "It is change 2", "It is change 1")
	}
	// The President's has no change left.
	partly := u.parse(u.Refused(command.ExitRefused, "", change+"Bram Chen --save-in elsewhere --json"))
	if partly.Counted != 1 || partly.Contests[0].Outcome != "refused" {
		t.Errorf("it says %+v", partly)
	}
	u.Run("vote " + u.passes("links.csv")[1] + " Ada Eve")
	u.Run(fmt.Sprint("election close ", polls[0]))
	var totals []string
	for _, contest := range u.ask("election results %d --wait", polls[0]).Contests[:2] {
		totals = append(totals, contest.Questions[0].Options[0].Total.String())
	}
	if got := fmt.Sprint(totals); got != "[2 1]" {
		t.Errorf("Ada and Chen have %s", got)
	}
}

func TestTheQuoteNamesMembersWhoHaveNoConstituency(t *testing.T) {
	u := newUnion(t, 14, "North", "South", "North", "South", "Nrth", "", "")
	u.Write("election.yaml", twoSeats)
	u.Refused(command.ExitUsage, `may be a slip for "North"`, create)
	got := u.ask("election quote election.yaml --leave-groups-out").Warnings
	if all := strings.Join(got, "\n"); len(got) != 2 || !strings.Contains(all, `"Nrth", which has 2 members`) || !strings.Contains(all, "which has 4 members") {
		t.Errorf("it warns:\n%s", all)
	}
}
