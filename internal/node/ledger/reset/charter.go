package reset

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// under returns the network as the plan's charter has it.
func (p Plan) under(present *genesis.Genesis) (*genesis.Genesis, error) {
	charter := new(api.Charter)
	if err := wire.UnmarshalKnown(p.Charter, charter); err != nil {
		return nil, err
	}
	next, err := present.Under(charter)
	switch {
	case err != nil:
		return nil, err
	case charter.Cause != api.Charter_CAUSE_LOSS || charter.LogSize != uint64(p.Copy.Size) || !bytes.Equal(charter.LogRoot, p.Copy.Root[:]):
		return nil, errors.New("the plan's charter is not that of a loss from its copy")
	case charter.TimeMs <= present.Charter().GetTimeMs():
		return nil, errors.New("the plan's charter is no later than that of the present era")
	}
	_, err = beacon.NewSource(next)
	return next, err
}

// SignCharter adds a keeper's signature to a plan that has this verdict.
func (p *Plan) SignCharter(v Verdict, keeper ed25519.PrivateKey) error {
	if v.Loss == "" {
		return errors.New("this plan loses nothing, so it has no charter to sign")
	}
	signed := era.Sign(v.Next.Charter(), keeper)
	others := slices.DeleteFunc(slices.Clone(p.Keepers), func(s KeeperSignature) bool { return bytes.Equal(s.Key, signed.Keeper) })
	p.Keepers = append(others, KeeperSignature{signed.Keeper, signed.Signature})
	return nil
}

// Merge adds the keepers' signatures from another copy of the same plan.
func (p *Plan) Merge(other Plan) error {
	if !bytes.Equal(p.Signature, other.Signature) {
		return errors.New("these are different plans")
	}
	p.Keepers = slices.Concat(p.Keepers, other.Keepers)
	return nil
}

// SignedBy returns the numbers of the replicas in whose keepers' names the charter is signed.
func (p Plan) SignedBy(roster genesis.Roster) (numbers []int) {
	for seat, replica := range roster.Replicas {
		if slices.ContainsFunc(p.Keepers, func(s KeeperSignature) bool { return bytes.Equal(s.Key, replica.Keeper) }) {
			numbers = append(numbers, seat+1)
		}
	}
	return numbers
}

// Command returns the one that logs the charter of a loss with this verdict. It checks no signature.
func (p Plan) Command(v Verdict) *rulespb.Charter {
	var signatures []*api.Era_Signature
	for _, signed := range p.Keepers {
		signatures = append(signatures, &api.Era_Signature{Keeper: signed.Key, Signature: signed.Signature})
	}
	return &rulespb.Charter{Era: era.Signed(v.Next.Charter(), signatures...), Records: p.Records}
}

// LastNumber bounds the numbers that polls and rolls have had since the last loss. Each took a leaf, and they count on from
// that loss's time. If it was dated ahead, the clock has yet to pass them. The cap keeps a false floor from putting a reset off.
func LastNumber(known *era.Chain, reports []Report) (last int64) {
	lossMs, most := known.LossMs(known.Present()), rules.MaxCharterLead.Milliseconds()
	if !slices.ContainsFunc(reports, func(r Report) bool { return !r.Restored }) {
		return lossMs + most // no floor tells
	}
	for _, e := range known.All() {
		for _, report := range reports {
			if e.TimeMs() == lossMs {
				last = max(last, lossMs+min(report.Floor.Size-int64(e.FirstLeaf()), most))
			}
		}
	}
	return last
}
