// Package price works out what a poll costs. docs/settings.md gives the sums in prose.
//
// A poll pays two things. The fee is for its members' work, and comes back if it
// fails. The charge is for its draw and for the room that it may take on disks, and
// is burnt. Only the charge can deter a requester who means its polls to fail.
//
// Every sum stops at [Unpayable] instead of overflowing.
package price

import (
	"math"
	"math/bits"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Unpayable is more than any account holds.
const Unpayable = math.MaxUint64

// CopiesPerGateway is how often a member will store one voter's piece for one gateway.
const CopiesPerGateway = 12

const (
	// DayMs is a day of ledger time.
	DayMs = int64(24 * time.Hour / time.Millisecond)

	// A voter takes at most a batch of their own on the ledger, with its signatures,
	// and a revocation and an enlargement of the roll. So those two writes are paid for.
	ledgerPerVoter     = 700
	ledgerPerSignature = 70
	// A poll has its record, milestones, key and sum, and names a registry that may be new.
	ledgerPerPoll     = 256 << 10
	ledgerPerOperator = 48
	// A piece has its share of a ballot, and of what goes with it: the pass and its
	// signatures, the hashes that prove the piece, and the store's record.
	ballotOverhead, pieceOverhead = 512, 512
)

// Add returns a + b.
func Add(a, b uint64) uint64 { return a + min(b, Unpayable-a) }

func times(a, b uint64) uint64 {
	if high, _ := bits.Mul64(a, b); high != 0 {
		return Unpayable
	}
	return a * b
}

// over divides, and rounds up.
func over(a, b uint64) uint64 {
	if a == Unpayable {
		return Unpayable
	}
	return a/b + min(a%b, 1)
}

// days counts each day that has begun.
func days(ms int64) uint64 { return over(uint64(max(ms, 1)), uint64(DayMs)) }

// EndsBy returns when a poll is final at the latest.
func EndsBy(spec *api.JobSpec) int64 {
	_, latest := spec.CloseRange()
	return latest + spec.GetDecryptWindowMs()
}

// LeastFee never rises as time passes, so a quote for it stays good.
func LeastFee(s genesis.Settings, spec *api.JobSpec, nowMs int64) uint64 {
	seat := times(s.SeatFee, days(EndsBy(spec)-nowMs))
	voters := times(s.VoterFee, over(uint64(spec.GetMaxVoters()), 1000))
	return times(uint64(spec.GetCommittee()), Add(seat, voters))
}

// NewAccount is the charge for a transfer to an empty account. Replicas keep in memory
// every account that holds money, so it doubles with every quarter of a million of those.
func NewAccount(s genesis.Settings, accounts int) uint64 {
	return times(s.WriteCharge, 1<<min(accounts>>18, 63))
}

// Room is bytes on each replica's disk, and on those of all who keep its ballots: members, or from edition 3 boxes.
type Room struct{ Ledger, Members uint64 }

// Plus returns the two rooms together.
func (r Room) Plus(more Room) Room {
	return Room{Add(r.Ledger, more.Ledger), Add(r.Members, more.Members)}
}

// RoomOf returns the most that a poll can make the network store, whatever its
// requester, its voters and its gateways do.
func RoomOf(spec *api.JobSpec, params *bfv.Params, gateways, operators int) Room {
	n, t, voters := params.Members, params.Threshold, uint64(spec.GetMaxVoters())
	fixed := ledgerPerPoll + operators*ledgerPerOperator + t*params.MaxDealingSize() + n*params.MaxAnchorSize() + t*params.MaxShareProofSize()
	ballot := params.CiphertextSize() + params.MaxVoteProofSize() + ballotOverhead
	piece := ballot/max(1, t-3) + pieceOverhead
	return Room{
		Ledger:  uint64(fixed) + voters*uint64(ledgerPerVoter+n*ledgerPerSignature),
		Members: voters * uint64(piece) * uint64(n*gateways*CopiesPerGateway),
	}
}

// Load is how full the network is.
type Load struct {
	OpenPolls, Operators int
	// Booked is the room that has been paid for, and is not yet free again.
	Booked Room
}

const mib, month = 1 << 20, 30

// BallotCharge is the part of [Charge] that is for the ballots' room, before any doubling. From
// edition 3 it goes to the keepers. Doublings do not, or keepers would gain by filling the network.
func BallotCharge(s genesis.Settings, room Room, holdsMs int64) uint64 {
	return over(times(s.MemberCharge, over(room.Members, mib)*days(holdsMs)), 1024*month)
}

// Charge returns what is paid for a poll that holds some room for some time.
func Charge(s genesis.Settings, room Room, holdsMs int64, load Load) uint64 {
	ledger := over(times(s.LedgerCharge, over(room.Ledger, mib)*days(holdsMs)), month)
	charge := Add(s.DrawCharge, Add(ledger, BallotCharge(s, room, holdsMs)))

	load.Booked = load.Booked.Plus(room) // or one vast poll would pay an empty network's price
	return times(charge, 1<<min(load.doublings(s), 63))
}

// doublings goes by whatever the network is shortest of.
func (l Load) doublings(s genesis.Settings) uint64 {
	steps := func(used, step uint64) uint64 {
		if step == 0 {
			return 0
		}
		return used / step
	}
	return max(
		steps(uint64(l.OpenPolls), s.DoublingPolls),
		steps(l.Booked.Ledger>>30, s.DoublingLedgerGiB),
		steps(l.Booked.Members>>30, times(s.DoublingMemberGiB, uint64(max(l.Operators, 1)))),
	)
}
