package organising

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// WithDefaults returns a spec as [Client.Request] sends it, with safe values for
// what was left at zero:
//
//   - MaxVoters is RollSize and its [Spare], and MaxWeight is then one for each.
//   - MinBallots is ten, or half of a roll under 20 but at least 3, or a twentieth of one over 200 up to 100.
//     For no minimum, give 1.
//   - GroupMinimum is 20, if results are given by groups.
//   - The key window is a minute.
//   - The decryption window is half the time until the close, from 10 minutes to 12 hours. In a long poll it is 24 hours.
//
// Neither window is below the network's least. The spec is of version 3, or 4 if it needs that:
// its Groups become its one breakdown, and CellMinimum is 5, or GroupMinimum if that is less.
// With a question by transferable vote it is Unweighted.
func WithDefaults(g *client.Genesis, spec *api.JobSpec) *api.JobSpec {
	filled := new(api.JobSpec)
	proto.Merge(filled, spec)
	filled.MaxVoters = cmp.Or(filled.MaxVoters, filled.RollSize+Spare(filled.RollSize))
	filled.MaxWeight = cmp.Or(filled.MaxWeight, uint64(filled.MaxVoters))

	// A gateway that drops all ballots but its target's and its accomplices' learns
	// the target's vote. The minimum is how many accomplices that takes.
	voters := uint64(cmp.Or(filled.RollSize, filled.MaxVoters))
	half, twentieth := (voters+1)/2, (voters+19)/20
	filled.MinBallots = cmp.Or(filled.MinBallots, uint32(max(3, min(half, 10), min(twentieth, 100))))

	if len(filled.Groups)+len(filled.UsedBreakdowns) > 0 {
		filled.GroupMinimum = cmp.Or(filled.GroupMinimum, 20)
	}

	// A long window costs nothing unless members are down, and then it saves a
	// poll that people spent days voting in.
	decrypting := min(max(time.Until(time.UnixMilli(filled.ClosesMs))/2, 10*time.Minute), 12*time.Hour).Round(time.Minute)
	if isLong(filled) {
		decrypting = records.MaxWindow
	}
	filled.DecryptWindowMs = cmp.Or(filled.DecryptWindowMs, max(decrypting.Milliseconds(), g.MinWindowMs))
	filled.KeygenWindowMs = cmp.Or(filled.KeygenWindowMs, max(time.Minute.Milliseconds(), g.MinWindowMs))
	filled.Version = max(filled.Version, records.VersionFor(filled))
	filled.Unweighted = filled.Unweighted || records.Policy(filled).Ranked
	fillBreakdowns(filled)
	sizeBlankLock(g, filled)
	return filled
}

// isLong reports whether a poll closes in over a week, or may be extended further than a week's poll may by default.
// Its committee is drawn now, whenever it opens, and no extension draws another.
func isLong(spec *api.JobSpec) bool {
	const week = 7 * 24 * time.Hour
	return time.Until(time.UnixMilli(spec.ClosesMs)) > week || time.Until(time.UnixMilli(spec.LatestCloseMs)) > 2*week
}

// fillBreakdowns makes a spec's groups its one breakdown, so that a pass's group is its cell.
func fillBreakdowns(spec *api.JobSpec) {
	if len(spec.Groups) > 0 && len(spec.Breakdowns) == 0 {
		spec.Breakdowns, spec.UsedBreakdowns = []*api.Breakdown{{Name: "Group", Groups: spec.Groups}}, []uint32{0}
		spec.Groups = nil
	}
	spec.CellMinimum = cmp.Or(spec.CellMinimum, disclosure.DefaultCellMinimum(spec.GroupMinimum))
}

// Spare is how many voter numbers a roll has for late arrivals by default: a
// tenth, rounded up, as far as a poll has room.
func Spare(rollSize uint32) uint32 {
	rollSize = min(rollSize, records.MaxVoters)
	return min((rollSize+9)/10, records.MaxVoters-rollSize)
}
