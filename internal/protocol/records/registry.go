package records

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/sortition"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// A Registry is the operators as they stood at a request, ready to be drawn from.
type Registry struct {
	entries []*api.Registry_Entry
	pool    *sortition.Pool
}

// NewRegistry keeps entries, which must be in rising order of key.
func NewRegistry(entries []*api.Registry_Entry) (*Registry, error) {
	candidates := make([]sortition.Candidate, len(entries))
	var previous []byte
	for i, entry := range entries {
		if len(entry.GetOperator()) != ed25519.PublicKeySize || bytes.Compare(previous, entry.Operator) >= 0 {
			return nil, malformed("entry %d of the registry has no key, or is out of order", i)
		}
		previous = entry.Operator
		candidates[i] = sortition.Candidate{Stake: entry.Stake, Away: entry.Away}
	}
	pool, err := sortition.NewPool(candidates)
	if err != nil {
		return nil, Refusal(err)
	}
	return &Registry{entries: entries, pool: pool}, nil
}

// ParseRegistry decodes the api.Registry that a request names by hash.
func ParseRegistry(hash, data []byte) (*Registry, error) {
	if actual := sha256.Sum256(data); !bytes.Equal(actual[:], hash) {
		return nil, malformed("this is not the registry that the request names")
	}
	var registry api.Registry
	if err := wire.Unmarshal(data, &registry); err != nil {
		return nil, malformed("cannot decode the registry: %v", err)
	}
	return NewRegistry(registry.Entries)
}

// Draw returns the identities of a request's committee, in order. It reports
// false if too few operators are eligible. It does not verify the beacon.
func (r *Registry) Draw(requested *api.Requested, beacon *api.Beacon) ([][]byte, bool) {
	seats, err := r.pool.Draw(requested.GetDigest(), beacon.GetSignature(), int(requested.GetSpec().GetCommittee()))
	if err != nil {
		return nil, false
	}
	identities := make([][]byte, len(seats))
	for i, seat := range seats {
		identities[i] = r.entries[seat].Operator
	}
	return identities, true
}

// Eligible is the size of the largest committee that can be drawn.
func (r *Registry) Eligible() int { return r.pool.Len() }

// Has reports whether an operator is in the registry.
func (r *Registry) Has(identity []byte) bool {
	_, found := FindEntry(r.entries, identity)
	return found
}

// FindEntry returns where an operator is, or would go, among a registry's entries.
func FindEntry(entries []*api.Registry_Entry, identity []byte) (at int, found bool) {
	return slices.BinarySearchFunc(entries, identity, func(entry *api.Registry_Entry, identity []byte) int {
		return bytes.Compare(entry.Operator, identity)
	})
}
