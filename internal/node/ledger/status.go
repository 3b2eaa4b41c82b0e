package ledger

import (
	"context"
	"fmt"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func (n *node) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	status, summary, whyNot := n.replica.Status(), n.state.Summary(), n.whyNotServing()
	response := &api.GetStatusResponse{
		Network:       n.network.ID[:],
		Replica:       uint32(status.Self + 1),
		Leader:        uint32(status.Leader + 1),
		Term:          status.Term,
		Open:          whyNot == nil,
		TimeMs:        n.replica.Now().UnixMilli(),
		Revision:      summary.Revision,
		Head:          summary.Head,
		Jobs:          summary.Jobs,
		OpenJobs:      uint32(summary.OpenJobs),
		Operators:     uint32(summary.Operators),
		OperatorsAway: uint32(summary.OperatorsAway),
		Swamped:       n.load.Swamped(),
		Rush:          n.rush.Load(),
		Settings:      summary.Settings,
		Edition:       summary.Edition,
		LatestEdition: rules.LatestEdition,

		FifthEditionLeaf: summary.FifthEditionLeaf,
	}
	if horizon := summary.Horizon; horizon.Job != 0 {
		response.Horizon = &api.Horizon{Job: horizon.Job, Leaf: horizon.Leaf}
	}
	if whyNot == nil && status.TooFewSigners {
		whyNot = fmt.Errorf("no write is taken, since fewer than %d replicas are up and able to sign", n.genesis.Signers)
	}
	if whyNot != nil {
		response.WhyNotServing = strings.ToValidUTF8(whyNot.Error(), "?")
	}
	for _, member := range status.Members {
		response.Addresses = append(response.Addresses, member.Address)
	}
	return response, nil
}
