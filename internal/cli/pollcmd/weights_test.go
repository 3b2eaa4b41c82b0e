package pollcmd

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestSharesThatVotedInOneConstituencyDoNotVoteInAnother(t *testing.T) {
	s := clitest.New(t)
	s.Env = append(s.Env, "QUORUMGLASS_VOTES_MAY_SHOW=true")
	s.Write("members.csv", "name,region,weight\nAnn,North,60\nBo,South,10\nCy,North,10\nDi,South,10\n")
	s.Write("election.yaml", `title: Elections
roll: members.csv
min-ballots: 1
earliest-close: 0s
contests:
  - {title: Northern seat, for: {region: North}, options: [Ada, Bram]}
  - {title: Southern seat, for: {region: South}, options: [Chen, Dara]}
`)
	s.Run("election create election.yaml --credentials links.csv")
	s.Run("vote --poll 2 " + passesByName(s, "links.csv")["Ann"] + " Ada")
	s.Run("poll close 2")
	s.Run("results 2 --wait")
	s.Run("roll replace 1 Bo --weight 69")
	s.Refused(command.ExitUsage, "Ann has voted", "roll replace 1 Ann --weight 1")
	s.Refused(command.ExitUsage, "Ann has voted", "roll remove 1 Ann")
	s.Run("roll remove 1 Cy")
}
