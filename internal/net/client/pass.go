package client

import (
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

// A Pass is a voter's credential together with its secret: whoever holds it can
// vote. Its Text method gives the form for links and files. Its RollID is its poll's number, unless the roll is a standing one.
type Pass = ballot.Pass

// ParsePass decodes the text of a pass.
func ParsePass(text string) (Pass, error) { return ballot.ParsePass(text) }
