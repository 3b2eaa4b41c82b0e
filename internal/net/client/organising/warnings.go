package organising

import (
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
)

// Warnings are of what the network would run, and is seldom meant. The voters are the poll's at its launch.
func Warnings(spec *api.JobSpec, voters Size) (warnings []string) {
	warn := func(format string, args ...any) {
		warnings = append(warnings, fmt.Sprintf("%q ", spec.Title)+fmt.Sprintf(format, args...))
	}
	weight, decimals := voters.Weight, count.Decimals(spec.WeightDecimals)
	if spec.Unweighted {
		weight = uint64(voters.Voters) * decimals.One()
	}
	if spec.Quorum > weight && voters.Voters > 0 {
		warn("cannot reach its quorum: it needs %s, and all its voters together have %s, so it will decide nothing unless more join. A share such as 50%% fits any number of voters",
			count.Format(spec.Quorum, decimals), count.Format(weight, decimals))
	}
	if spec.Paper && spec.MinBallots <= voters.Voters && 2*spec.MinBallots >= voters.Voters {
		warn("has no result unless %d of its %d voters vote online, however many send a paper", spec.MinBallots, voters.Voters)
	}
	for i, q := range spec.Questions {
		if q.Kind == api.Question_KIND_UNSPECIFIED && q.Seats > 1 && q.Max == 1 {
			warn("fills %d seats in question %d, and lets each voter choose only one. If they may choose more, say how many at most", q.Seats, i+1)
		}
	}
	return warnings
}
