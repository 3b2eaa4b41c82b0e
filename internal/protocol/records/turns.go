package records

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// EagerSpares may give a share at once, so that a paused member costs no time.
const EagerSpares = 2

// WorkingRank returns a member's place, from 0, in the line to deal or to give a share. For a share the dealers
// go first, since they were quick; but in version 2, all who have set an anchor. It takes a job's milestones from proved, and the rest from heard.
func WorkingRank(proved, heard *api.Job, member int) int {
	claim := func(member int) (claim int) {
		if heard.HasLost(member) {
			return -1
		}
		if proved.Stage == api.Stage_STAGE_KEYGEN {
			return 0
		}
		if heard.AnchorOf(member) != nil {
			claim += 2
		}
		if slices.ContainsFunc(proved.Keyed.GetDealings(), func(d *api.Dealing) bool { return int(d.Member) == member }) {
			claim++
		}
		return claim
	}
	rank, own := 0, claim(member)
	for other := 1; other <= len(proved.Drawn.Committee); other++ {
		if cmp.Or(cmp.Compare(own, claim(other)), cmp.Compare(other, member)) < 0 {
			rank++
		}
	}
	return rank
}

// HintWithin is how soon after a total a replica speaks of it to a member that listens at a box.
const HintWithin = 1500 * time.Millisecond

// LongestSilence is how long a member bears with boxes that say nothing at all, however busy the network is said
// to be. It leaves time to go through a replica within the 5 s for which the member must be live.
const LongestSilence = 4 * time.Second

// ToldByBoxes reports whether a keyed job's members may hear of its total and its end from its shard's boxes in a rush.
// Its total must be bound to its key, as from version 3. It is a convention, and no rule depends on it.
func ToldByBoxes(job *api.Job) bool {
	return job.GetKeyed() != nil && job.Edition >= genesis.FifthEdition && job.Spec().GetVersion() != 0
}
