package organising

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Limits returns those of a contest that is for some groups of a roll, which are given by the name of their breakdown.
func Limits(breakdowns []*api.Breakdown, admitted map[string][]string) (limits []*api.Electorate_Limit, err error) {
	for _, name := range slices.Sorted(maps.Keys(admitted)) {
		at := slices.IndexFunc(breakdowns, func(b *api.Breakdown) bool { return b.GetName() == name })
		if at < 0 {
			return nil, api.Refuse(api.Reason_REASON_INVALID_JOB, "the roll is not divided by %q", name)
		}
		limit := &api.Electorate_Limit{Breakdown: uint32(at)}
		for _, group := range admitted[name] {
			index := slices.Index(breakdowns[at].Groups, group)
			if index < 0 {
				return nil, api.Refuse(api.Reason_REASON_INVALID_JOB, "the roll has no %s called %q", name, group)
			}
			limit.Groups = append(limit.Groups, uint32(index))
		}
		slices.Sort(limit.Groups)
		limit.Groups, limits = slices.Compact(limit.Groups), append(limits, limit)
	}
	slices.SortFunc(limits, func(a, b *api.Electorate_Limit) int { return int(a.Breakdown) - int(b.Breakdown) })
	return limits, nil
}

// SetElectorate says how many have been in a contest at any time up to the present revision of its roll, and how many of them have not been
// moved out. It returns once the log shows that. It is refused as Stale if the roll has changed again, or a size has been given for this revision.
func (c *Client) SetElectorate(ctx context.Context, payer, registrar ed25519.PrivateKey, id, rollRevision uint64, size, left uint32) error {
	nonce := records.NewNonce()
	if left < size {
		nonce = records.NewNonceOfVotersLeft(left)
	}
	set := &api.SetElectorate{Job: id, Registrar: registrar.Public().(ed25519.PublicKey), RollRevision: rollRevision, Size: size}
	signed, err := c.Countersign(ctx, payer, registrar, nonce, &api.Write{Action: &api.Write_SetElectorate{SetElectorate: set}})
	if err != nil {
		return err
	}
	_, err = c.Settle(ctx, signed)
	return err
}
