package plan

import (
	"fmt"
	"strings"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// KeptBy says who keeps a network, and how few of them could read the ballots of a poll with some threshold.
func KeptBy(k genesis.Keepers, threshold uint32) string {
	const one = "who could read every ballot."
	names := "“" + strings.Join(k.Names, "”, “") + "”"
	switch readers := k.Readers(int(threshold)); {
	case k.Alone:
		return "This network was founded alone, by one party, " + one
	case len(k.Names) == 0:
		return "This network's keepers have not given their names. They may all be one party, " + one
	case k.Unnamed > 0:
		return "This network is kept by " + names + ", and by others who have not given their names."
	case readers == 1:
		return "This network is kept by " + names + ". One party by itself could read the ballots."
	default:
		return fmt.Sprintf("This network is kept by %s. Any %d of them together could read the ballots.", names, readers)
	}
}
