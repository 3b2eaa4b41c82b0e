package electioncmd_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/command"
)

const takesPaper = twoSeats + "earliest-close: 0s\nmin-ballots: 1\npaper: true\n"

func TestPaperGoesByEachContestsOwnClose(t *testing.T) {
	u := newUnion(t, 8, "North", "South")
	u.Write("election.yaml", takesPaper)
	made := u.ask(create)
	id, north, passes := made.Polls[0], made.Polls[1], u.passes("links.csv")
	u.Run("vote " + passes[0] + " Ada Chen")
	u.Run("vote " + passes[1] + " Ada Eve")
	u.Run(fmt.Sprint("poll close ", north))
	u.Run(fmt.Sprint("results --wait ", north))
	u.Write("late.csv", "name,email,Region,sector\n"+u.row(8, "North")+u.row(9, "South"))
	u.Run(fmt.Sprintf("roll add %d late.csv", made.Roll))
	u.Run(fmt.Sprintf("roll remove %d m2@example.org", made.Roll))
	u.Run(fmt.Sprintf("roll remove %d m3@example.org", made.Roll))
	u.Run(fmt.Sprint("election close ", id))
	u.Run(fmt.Sprintf("election results %d --wait", id))

	u.Write("sent.txt", "m2@example.org\nm3@example.org\nm4@example.org\nm8@example.org\nm9@example.org\n")
	u.Says(fmt.Sprintf("election strike %d sent.txt", id), "Struck off: 4", "Open 2 papers apart")
	fates := strings.Split(u.Read(fmt.Sprintf("paper-%d-senders.csv", id)), "\n")[1:]
	for i, want := range []string{",count only in “Seat for the North”", ",set aside: was not a member at the close", ",count", ",count only in “President”", ",count"} {
		if !strings.HasSuffix(strings.TrimSpace(fates[i]), want) {
			t.Errorf("the fate is %s, and not %s", fates[i], want)
		}
	}
	form, sign := u.Read(fmt.Sprintf("paper-%d-count.yaml", id)), fmt.Sprintf("election paper %d count.yaml", id)
	u.Write("count.yaml", filled(form, 4, 0, 4, 2, 0, 2, 1, 0, 1))
	u.Refused(command.ExitUsage, "only 3 of its voters", sign)
	u.Write("count.yaml", filled(form, 3, 0, 3, 2, 0, 2, 1, 0, 1))
	u.Run(sign)
	u.Run(fmt.Sprint("election export ", id))
	u.Says(fmt.Sprint("election certificate election-", id), "2 online, 3 on paper", "1 online, 2 on paper", "1 online, 1 on paper", "The audit passed")
	u.Run(fmt.Sprintf("audit election-%d/poll-%d.zip --paper election-%[1]d/paper.json", id, north))
}

func TestNoOutputUsesAnOutdatedReturn(t *testing.T) {
	u := newUnion(t, 8, "North")
	u.Write("election.yaml", "title: Elections\nroll: members.csv\nearliest-close: 0s\nmin-ballots: 1\npaper: true\ncontests: [{title: President, options: [Ada, Bram], seats: 1}]\n")
	id := u.ask(create).Polls[0]
	u.Run("vote " + u.passes("links.csv")[0] + " Ada")
	u.Run(fmt.Sprint("election close ", id))
	u.Run(fmt.Sprintf("election results %d --wait", id))
	u.Run(fmt.Sprint("election export ", id))
	folder, strike := fmt.Sprint("election-", id), fmt.Sprintf("election strike %d sent.txt", id)
	sign := func(flags string, figures ...any) string {
		u.Write("count.yaml", filled(u.Read(fmt.Sprintf("paper-%d-count.yaml", id)), figures...))
		return u.Run(fmt.Sprintf("election paper %d count.yaml %s", id, flags))
	}
	wantCopyRefused := func() {
		u.Refused(command.ExitUsage, "return of paper ballots", "election certificate "+folder)
		for _, line := range []string{fmt.Sprint("election results ", id), "election audit " + folder, "election certificate " + folder} {
			u.Refused(command.ExitUsage, "copy.json: it is out of date", line+" --paper copy.json")
		}
	}
	u.Write("sent.txt", "m1@example.org\n")
	u.Run(strike)
	sign("", 1, 1, 0)
	u.Write("copy.json", u.Read(folder+"/paper.json"))
	u.Run(strike) // the same list outdates nothing
	u.Says("election certificate "+folder, "Elected: Ada")

	u.Write("sent.txt", "m1@example.org\nm2@example.org\nm3@example.org\n")
	u.Says(strike, "is out of date")
	wantCopyRefused()
	sign("", 3, 3, 0)
	u.Write("copy.json", u.Read(folder+"/paper.json"))
	if said := sign("-o recount.json", 3, 0, 3); !strings.Contains(said, "is out of date") {
		t.Errorf("a recount says: %s", said)
	}
	wantCopyRefused()
	u.Says("election certificate "+folder+" --paper recount.json", "Elected: Bram")
}
