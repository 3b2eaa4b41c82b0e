package bfv

import "github.com/quorumglass/quorumglass/internal/crypto/shortproof"

// A Version fixes the formats of a job's messages. Zero stands for [V2].
type Version uint8

// The versions that a job may have. audit/version-2.md describes the first, and
// docs/cryptography-3-*.md what the second changes.
const (
	V2 Version = 2
	V3 Version = 3
)

// label returns the version's label for the chain of that name.
func (v Version) label(name string) string {
	if v == V3 {
		return "quorumglass/v3/" + name
	}
	return "quorumglass/v2/" + name
}

// limits are the most that a ballot may have of slots, and of entries in its z.
type limits struct{ slots, checked int }

func (s Spec) limits() limits {
	if s.Version != V3 {
		return s.limitsV2()
	}
	return limits{s.Profile.Degree(), shortproof.MaxChecked}
}

var voteProofs = map[Profile]shortproof.Profile{Standard: shortproof.Standard, Toy: shortproof.Toy}

func (p *Params) voteProofs() shortproof.Profile {
	if p.Version != V3 {
		return voteProofsV2[p.Profile]
	}
	return voteProofs[p.Profile]
}
