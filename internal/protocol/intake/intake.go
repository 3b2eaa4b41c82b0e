// Package intake has the formats of a ballot's way into the log, from edition 3 on: rows,
// the turns that they take, and what gateways and boxes sign. docs/formats-3.md has them in
// prose, and docs/ballot-path.md says what they are for. It does no I/O.
//
// Its errors are refusals, ready to be sent.
package intake

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// These are part of the rules. Gateways, boxes and voters must go by the same.
const (
	// W is for how long a silent voter or gateway is awaited.
	W = 3 * time.Second
	// V is for how long a voter who stalls is awaited, and a dead run remembered.
	V = 30 * time.Second
	// Absence is for how long after its close a poll awaits its gateways, if all have just failed.
	Absence = 15 * time.Second
	// LongestPause is the most for which a gateway sends a voter away.
	LongestPause = 2 * time.Minute
	// Lead is how long before a close a gateway's trouble counts against the poll.
	Lead = time.Minute
	// HeldLife is for how long a box's word is good.
	HeldLife = 10 * time.Second
)

const (
	// MaxRows is the most in one store or bundle.
	MaxRows = 256
	// MaxBeats is the most in one command.
	MaxBeats = 64
	// MaxBeatPolls is the most that a beat may list. No more can be open.
	MaxBeatPolls = 50_000
	// MaxBreaks is the most that a beat may list.
	MaxBreaks = 256
	// MaxTurn is the last that any poll can allow.
	MaxTurn = 255
)

func malformed(format string, args ...any) error {
	return api.Refuse(api.Reason_REASON_MALFORMED, format, args...)
}

// MostKeepers takes the place of a gateway's key in a break during which its signer reached no majority of the keepers' machines.
var MostKeepers [32]byte
