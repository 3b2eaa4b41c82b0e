package genesis

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	day = 24 * time.Hour
	// maxCommittee is the most that the cryptography allows.
	maxCommittee = 32
)

// Settings are what a network's keepers can change. docs/settings.md explains each.
type Settings struct {
	// Gateways take the ballots of every poll that is requested from now on.
	Gateways []Gateway `json:"gateways"`

	MinCommittee uint64 `json:"min_committee"`
	// MinWindowMs is the least key or decryption window that a request may have.
	MinWindowMs int64  `json:"min_window_ms"`
	MinStake    uint64 `json:"min_stake"`
	// StakeDelayMs is the least time from an operator's leaving to the return of its stake.
	StakeDelayMs int64 `json:"stake_delay_ms"`
	// Capacity is the ballots a second that the network takes at a close. Zero is unlimited.
	// Both capacities are off by default: see --capacity in internal/cli/nodecmd.
	Capacity uint64 `json:"capacity"`
	// BatchCapacity is the batches a second that the ledger takes. Zero is unlimited, and
	// is left out, since the first edition of the rules does not know this setting.
	BatchCapacity uint64 `json:"batch_capacity,omitempty"`

	// The least fee is, for each member, SeatFee a day and VoterFee a thousand voters.
	SeatFee  uint64 `json:"seat_fee"`
	VoterFee uint64 `json:"voter_fee"`

	// The charges are burnt. DrawCharge is for every request, so that committees are
	// not free to shop for. LedgerCharge is for a MiB on each replica's disk, and
	// MemberCharge for a GiB on the members' disks, both for thirty days.
	DrawCharge   uint64 `json:"draw_charge"`
	LedgerCharge uint64 `json:"ledger_charge"`
	MemberCharge uint64 `json:"member_charge"`
	// WriteCharge is for a write that can be repeated at will.
	WriteCharge uint64 `json:"write_charge"`

	// A request's charge doubles with so many open polls, so many GiB booked on the
	// ledger, and so many for each operator booked on the members. Zero is never.
	DoublingPolls     uint64 `json:"doubling_polls"`
	DoublingLedgerGiB uint64 `json:"doubling_ledger_gib"`
	DoublingMemberGiB uint64 `json:"doubling_member_gib"`

	// The rest are from edition 3, and are left out unless they are set.
	// With no Shards there is one, inside the replicas.
	Shards []Shard `json:"shards,omitempty"`
	// AllowWidePolls lets a poll decrypt over 256 slots even if one replica could fork the log.
	// It gains wide ballots, cross-tabs and ranked counts on networks of one party. It is off since
	// a fork can then expose every ballot; turn it on if all replicas have one keeper (journal/edition-3.md).
	AllowWidePolls bool `json:"allow_wide_polls,omitempty"`
	// DropHistory has replicas drop the rows of polls that have outlived the retention, which are most of their disks.
	// Founding turns it on. An upgraded network has promised receipts for good, so there it is
	// off until the keepers have told their users (journal/dropping-history.md).
	DropHistory bool `json:"drop_history,omitempty"`

	// The rest are from edition 5, and are never in a genesis.
	// Parties name those who keep the replicas.
	Parties []Party `json:"parties,omitempty"`
	// PartiesOnly admits no operator but theirs, and makes the least committee the default. It gains that no party can buy
	// more seats. It is off since it shuts volunteers out; "party found" turns it on, for a few operators (journal/parties.md).
	PartiesOnly bool `json:"parties_only,omitempty"`
	// DormantAfterMs, if set, replaces the three days after which an absent operator leaves the draw whatever its stake. It gains
	// new polls after over half of the stake has died. It is off since censors could then pick committees sooner (journal/parties.md).
	DormantAfterMs int64 `json:"dormant_after_ms,omitempty"`
}

// Nominal returns settings for trials, where a poll costs one coin and the rest is free.
func Nominal() Settings {
	return Settings{MinWindowMs: (10 * time.Second).Milliseconds(), MinStake: 1, DrawCharge: 1}
}

// Recommended returns settings for a network that strangers use.
func Recommended() Settings {
	return Settings{
		MinCommittee: 11, MinWindowMs: Nominal().MinWindowMs, MinStake: 1000, StakeDelayMs: (7 * day).Milliseconds(),
		SeatFee: 10, VoterFee: 5,
		DrawCharge: 100, LedgerCharge: 10, MemberCharge: 10, WriteCharge: 1,
		DoublingPolls: 500, DoublingLedgerGiB: 1024, DoublingMemberGiB: 512,
	}
}

// Check reports the first thing that would keep a network from running.
func (s Settings) Check() error {
	numbers := []uint64{
		s.MinStake, s.Capacity, s.BatchCapacity, s.SeatFee, s.VoterFee, s.DrawCharge, s.LedgerCharge, s.MemberCharge, s.WriteCharge,
		s.DoublingPolls, s.DoublingLedgerGiB, s.DoublingMemberGiB,
	}
	switch {
	case s.MinStake == 0:
		return errors.New("the least stake must be positive")
	case s.MinCommittee > maxCommittee:
		return fmt.Errorf("no committee has more than %d members", maxCommittee)
	case s.MinWindowMs < 0 || s.MinWindowMs > day.Milliseconds():
		return errors.New("the least window must be no longer than a day")
	case s.StakeDelayMs < 0 || s.StakeDelayMs > (365*day).Milliseconds():
		return errors.New("the delay on a stake must be no longer than a year")
	case slices.Max(numbers) >= 1<<53:
		return errors.New("every number must be below 2^53")
	}
	return CheckGateways(s.Gateways)
}

// Text returns the settings as keepers sign them, and as the log has them.
func (s Settings) Text() string {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(s); err != nil {
		panic(err) // every field can be encoded
	}
	return string(bytes.TrimSpace(text.Bytes()))
}

// ParseSettings passes over a setting that it does not know, so that a node can
// follow a network that is ahead of it.
func ParseSettings(text string) (Settings, error) {
	var s Settings
	// The library's errors may differ from build to build, so none is passed on.
	if json.Unmarshal([]byte(text), &s) != nil {
		return Settings{}, errors.New("the settings cannot be read")
	}
	return s, s.Check()
}
