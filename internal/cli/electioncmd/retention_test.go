package electioncmd_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestAnOpenElectionOutlastsCancelledPollsThatAreLikeItsOwn(t *testing.T) {
	t.Parallel()
	binary := devnettest.Binary(t)
	network := devnettest.Start(t, devnet.Config{Binary: binary, Gateways: 2, Stakes: devnet.EqualStakes(4), Retention: 2 * time.Second})
	u := union{clitest.On(t, binary, network), []string{"North", "South"}}
	u.Write("election.yaml", twoSeats)
	u.Write("members.csv", "name,email,Region,sector\n"+u.row(0, "North")+u.row(1, "South")+u.row(2, "North")+u.row(3, "South"))
	typo := u.ask(create + " --min-ballots 1")
	u.Run(fmt.Sprint("election cancel ", typo.Polls[0]))
	u.Write("election.yaml", strings.Replace(twoSeats, "members.csv", fmt.Sprint(typo.Roll), 1))
	polls := u.ask("election create election.yaml --min-ballots 1").Polls
	u.Run(fmt.Sprint("poll cancel ", polls[0]))
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		said, _ := u.Command(t.Context(), fmt.Sprint("election show ", polls[0])).CombinedOutput()
		if strings.Contains(string(said), "retention") {
			break
		} else if time.Since(began) > 3*time.Minute {
			t.Fatalf("the cancelled contest's details never go: %s", said)
		}
	}

	if shown := u.ask("election extend %d --closes 50h", polls[2]); !slices.Equal(shown.Polls, polls) || shown.Contests[0].Stage != "Failed" {
		t.Errorf("the election of %v is now %+v", polls, shown)
	}
	u.Says(fmt.Sprint("election show ", polls[2]), fmt.Sprintf("Election %d:", polls[1]))
	u.Write("late.csv", "name,email,Region,sector\n"+u.row(4, "North"))
	u.Run(fmt.Sprintf("roll add %d late.csv", typo.Roll))
	u.wantVoters(polls[1], "[4 3 2]")
}
