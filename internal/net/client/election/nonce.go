package election

import (
	"crypto/sha256"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// nonceOf is the same at every try, so the ledger makes one poll of a contest whatever its journal has forgotten.
// Only the number of a poll that got no key, which is otherwise zero, gives it another.
func nonceOf(r Request, keyless uint64) records.Nonce {
	name := sha256.Sum256(fmt.Appendf(nil, "quorumglass/v4/contest\n%x\n%d\n%d", r.Spec.DetailsHash, r.Spec.Roll, keyless))
	return records.NamingNonce(name[:], records.ContestNote(r.Details.Election, int(r.Details.Contest)))
}
