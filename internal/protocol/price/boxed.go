package price

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A ballot takes at most a leaf of its own on the ledger, with its row and its place in the index.
const ledgerPerRow = 300

// BoxedRoomOf is [RoomOf] from edition 3 on. Any keeper's box may have to keep any ballot.
func BoxedRoomOf(spec *api.JobSpec, params *bfv.Params, keepers, operators int) Room {
	fixed := ledgerPerPoll + operators*ledgerPerOperator + params.Threshold*(params.MaxDealingSize()+params.MaxShareProofSize())
	fixed += int(spec.GetDetailsSize())
	if records.Wide(params) { // the shares' values, and a total that is as large as a few of them
		fixed += 2 * params.Threshold * params.ShareValueSize()
	}
	if params.Locked() { // the key, in the record and in its leaf, and the release, whose write is free
		fixed += 2*len(spec.GetLockKey()) + params.Profile.ReleaseSize() + params.PadSize()
	}
	ballots := records.MostBallots(spec)
	room := Room{Ledger: uint64(fixed) + ballots*ledgerPerRow, Members: ballots * uint64(keepers*ballot.MaxSize(params))}
	if spec.GetRoll() == 0 { // the changes that its own roll has prepaid
		room.Ledger += uint64(spec.GetMaxVoters()) * ledgerPerVoter
	}
	return room
}

// OfOwnRoll is the part of a poll's charge, rounded down and before any doubling, that it would not pay on a standing roll.
func OfOwnRoll(s genesis.Settings, spec *api.JobSpec, holdsMs int64) uint64 {
	return times(s.LedgerCharge, uint64(spec.GetMaxVoters())*ledgerPerVoter/mib*days(holdsMs)) / month
}

// Beats is the charge for the beats of a poll's own gateways: one write for each, for each hour in which the poll may close.
func Beats(s genesis.Settings, spec *api.JobSpec) uint64 {
	earliest, latest := spec.CloseRange()
	hours := 1 + uint64(latest-earliest)/uint64(time.Hour.Milliseconds())
	return times(s.WriteCharge, hours*uint64(len(spec.GetGateways())))
}

// NewRoll is the charge for a standing roll. Replicas keep each in memory for good, so it doubles with every 8,192.
func NewRoll(s genesis.Settings, rolls int) uint64 { return times(s.DrawCharge, 1<<min(rolls>>13, 63)) }

// Generations is the charge for replacing some passes. It doubles with every four million that replicas keep in memory.
func Generations(s genesis.Settings, raised uint32, kept int) uint64 {
	return times(times(s.WriteCharge, uint64(raised)), 1<<min(kept>>22, 63))
}
