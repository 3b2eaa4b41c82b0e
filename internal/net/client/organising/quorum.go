package organising

import (
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
)

// QuorumWarning is empty unless a poll would miss its quorum though all its present voters voted.
func QuorumWarning(spec *api.JobSpec, voters Size) string {
	weight, decimals := voters.Weight, count.Decimals(spec.WeightDecimals)
	if spec.Unweighted {
		weight = uint64(voters.Voters)
	}
	if spec.Quorum <= weight {
		return ""
	}
	return fmt.Sprintf("%q cannot reach its quorum: it needs %s, and all its voters together have %s, so it will decide nothing unless more join. A share such as 50%% fits any number of voters",
		spec.Title, count.Format(spec.Quorum, decimals), count.Format(weight, decimals))
}
