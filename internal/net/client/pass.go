package client

import (
	"strings"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

// A Pass is a voter's credential together with its secret: whoever holds it can
// vote. Its Text method gives the form for links and files. Its RollID is its poll's number, unless the roll is a standing one.
type Pass = ballot.Pass

// ParsePass decodes the text of a pass. It ignores the holder's name, which follows that in some links.
func ParsePass(text string) (Pass, error) {
	text, _, _ = strings.Cut(text, "&")
	return ballot.ParsePass(text)
}
