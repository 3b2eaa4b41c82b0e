package ledgerclient

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// SignedSettings returns settings that Q replicas have signed as being in force, in answer
// to a challenge, with their signatures.
// It lists only the dropped gateways that all the signers do.
func (c *Client) SignedSettings(ctx context.Context, network *evidence.Network, challenge []byte) (*api.GetSettingsResponse, error) {
	type signed struct {
		number uint64
		proof  *api.LogProof
	}
	var mu sync.Mutex
	heard := map[uint64]map[uint32]*api.Refusal_Signature{} // by the settings' number, and by signer
	dropped := map[uint64][]*api.GetSettingsResponse_Dropped{}
	ask := func(ctx context.Context) (signed, error) {
		response, err := c.GetSettings(ctx, &api.GetSettingsRequest{Challenge: challenge})
		if err != nil {
			return signed{}, err
		}
		settings, err := network.Settings(response.Proof)
		inForce := records.InForce{Era: c.roster.EraID(c.network), Number: settings.Number, Challenge: challenge}
		if err != nil || len(response.Signatures) != 1 || !inForce.SignedBy(c.roster, response.Signatures[0]) || !isOwn(ctx, response.Signatures[0]) {
			return signed{}, errUnsignedSettings
		}
		mu.Lock()
		defer mu.Unlock()
		if heard[settings.Number] == nil {
			heard[settings.Number] = map[uint32]*api.Refusal_Signature{}
			dropped[settings.Number] = response.Dropped
		}
		dropped[settings.Number] = slices.DeleteFunc(slices.Clone(dropped[settings.Number]), func(d *api.GetSettingsResponse_Dropped) bool {
			return !slices.ContainsFunc(response.Dropped, func(other *api.GetSettingsResponse_Dropped) bool {
				return d.TimeMs == other.TimeMs && slices.Equal(d.Gateway, other.Gateway)
			})
		})
		heard[settings.Number][response.Signatures[0].Replica] = response.Signatures[0]
		return signed{settings.Number, response.Proof}, nil
	}
	agreed, err := Agreed(ctx, c, ask, func(s signed) uint64 { return s.number })
	if err != nil {
		return nil, err
	}
	mu.Lock()
	defer mu.Unlock()
	response := &api.GetSettingsResponse{Proof: agreed.proof, Dropped: dropped[agreed.number]}
	for _, replica := range slices.Sorted(maps.Keys(heard[agreed.number])) {
		response.Signatures = append(response.Signatures, &api.Refusal_Signature{Replica: replica, Signature: heard[agreed.number][replica].Signature})
	}
	if len(response.Signatures) < c.quorum {
		return nil, errUnsignedSettings
	}
	return response, nil
}

var errUnsignedSettings = api.Refuse(api.Reason_REASON_UNAVAILABLE, "too few replicas have signed which settings are in force")

// isOwn reports whether a signature is that of the replica that was asked. A liar could
// otherwise pass on another's, and so be one of Q that agree, and have too few signatures between them.
func isOwn(ctx context.Context, signature *api.Refusal_Signature) bool {
	return hedge.PinnedTo(ctx, int(signature.GetReplica())-1)
}
