package history

import (
	"crypto/sha256"
	"encoding/hex"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// Record is a job's record in the history's terms. Its times are the ledger's,
// and are absent until reached.
type Record struct {
	Job     uint64 `json:"job"`
	Stage   string `json:"stage"`
	Failure string `json:"failure,omitempty"`
	Shard   int    `json:"shard,omitempty"`

	// DrawWindow is set if the request has one of its own.
	DrawWindow float64 `json:"draw_window,omitempty"`

	Requested float64  `json:"requested"`
	Drawn     *float64 `json:"drawn,omitempty"`
	Keyed     *float64 `json:"keyed,omitempty"`
	Sealed    *float64 `json:"sealed,omitempty"`
	Closed    *float64 `json:"closed,omitempty"`
	Ended     *float64 `json:"ended,omitempty"`

	Moves []workload.Move `json:"moves,omitempty"`

	Committee []string       `json:"committee,omitempty"`
	Dealings  []Contribution `json:"dealings,omitempty"`
	Shares    []Contribution `json:"shares,omitempty"`
	Ballots   int            `json:"ballots,omitempty"`
	CutShort  bool           `json:"cut_short,omitempty"`
	// Warnings name the gateways that, by the seal, may have shut voters out.
	Warnings []Warning `json:"warnings,omitempty"`

	Counts    []uint64 `json:"counts,omitempty"`
	Withheld  []uint32 `json:"withheld,omitempty"`
	Publisher string   `json:"publisher,omitempty"`
	Absent    []string `json:"absent,omitempty"`
	Payouts   []Payout `json:"payouts,omitempty"`
	Refund    uint64   `json:"refund,omitempty"`
	// Fingerprint covers every byte of a final record's milestones.
	Fingerprint string `json:"fingerprint,omitempty"`
}

// Warning is what a seal holds against one gateway.
type Warning struct {
	Gateway     string `json:"gateway"` // its URL, or none for the ledger's own count of ballots that found the poll full
	Absent      bool   `json:"absent,omitempty"`
	Unreachable bool   `json:"unreachable,omitempty"`
	GivenUp     uint32 `json:"given_up,omitempty"`
	Awaited     uint32 `json:"awaited,omitempty"`
}

// Contribution is a dealing or share that the ledger accepted.
type Contribution struct {
	Member string  `json:"member"`
	At     float64 `json:"at"`
}

// Payout is a member's part of a fee.
type Payout struct {
	Account string `json:"account"`
	Amount  uint64 `json:"amount"`
}

// The names of the final stages.
const (
	Complete = "Complete"
	Failed   = "Failed"
)

// Final reports whether the record claims that it will never change.
func (r *Record) Final() bool { return r.Stage == Complete || r.Stage == Failed }

// Warns reports whether the seal says that voters may have been shut out.
func (r *Record) Warns() bool { return r.CutShort || len(r.Warnings) > 0 }

// Names maps public keys, as strings of bytes, to the names of their owners.
type Names map[string]string

// Of returns the name of a key's owner, or the key in hex if it is a stranger's.
func (n Names) Of(key []byte) string {
	if name, ok := n[string(key)]; ok {
		return name
	}
	return hex.EncodeToString(key)
}

// Short abbreviates a digest. Nobody in a run is trying to make two collide.
func Short(digest []byte) string { return hex.EncodeToString(digest[:min(len(digest), 8)]) }

// Fingerprint is a short digest of a message.
func Fingerprint(message proto.Message) string {
	// What was decoded from the wire can be encoded again.
	data, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	digest := sha256.Sum256(data)
	return Short(digest[:])
}

// NewRecord translates the ledger's record of a job.
func NewRecord(job *api.Job, clock Clock, names Names) Record {
	r := Record{
		Job:       job.GetId(),
		Shard:     int(job.GetRequested().GetShard()),
		Stage:     job.GetStage().Name(),
		Requested: clock.FromMs(job.GetRequested().GetTimeMs()),
		Drawn:     clock.reached(job.GetDrawn().GetTimeMs()),
		Keyed:     clock.reached(job.GetKeyed().GetTimeMs()),
		Sealed:    clock.reached(job.GetSealed().GetTimeMs()),
		CutShort:  job.GetSealed().GetCutShort(),
		Closed:    clock.reached(job.GetClosed().GetTimeMs()),
		Ended:     clock.reached(job.GetFinal().GetTimeMs()),
		Ballots:   int(job.GetTurnout().GetBallots()),
		Counts:    job.GetFinal().GetCounts(),
		Withheld:  job.GetClosed().GetWithheld(),
		Publisher: names.Of(job.GetFinal().GetPublisher()),
		Refund:    job.GetPayment().GetRefund(),
	}
	r.DrawWindow = float64(job.Spec().GetDrawWindowMs()) / 1000
	for _, member := range job.GetDrawn().GetCommittee() {
		r.Committee = append(r.Committee, names.Of(member.GetOperator()))
	}
	for _, move := range job.GetMoves() {
		r.Moves = append(r.Moves, workload.Move{At: clock.FromMs(move.GetTimeMs()), To: clock.FromMs(move.GetClosesMs())})
	}
	for _, t := range job.GetSealed().GetTroubles() {
		r.Warnings = append(r.Warnings, Warning{t.GetUrl(), t.GetAbsent(), t.GetUnreachable(), t.GetGivenUp(), t.GetAwaited()})
	}
	for _, dealing := range job.GetDealings() {
		r.Dealings = append(r.Dealings, Contribution{r.member(dealing.GetMember()), clock.FromMs(dealing.GetTimeMs())})
	}
	for _, share := range job.GetShares() {
		r.Shares = append(r.Shares, Contribution{r.member(share.GetMember()), clock.FromMs(share.GetTimeMs())})
	}
	for _, number := range job.GetFinal().GetAbsent() {
		r.Absent = append(r.Absent, r.member(number))
	}
	for _, payout := range job.GetPayment().GetPayouts() {
		r.Payouts = append(r.Payouts, Payout{names.Of(payout.GetAccount()), payout.GetAmount()})
	}
	if failure := job.GetFinal().GetFailure(); failure != api.Failure_FAILURE_UNSPECIFIED {
		r.Failure = failure.Name()
	}
	if r.Final() {
		r.Fingerprint = Fingerprint(&api.Job{
			Id: job.Id, Requested: job.Requested, Drawn: job.Drawn, Keyed: job.Keyed, Moves: job.Moves,
			Sealed: job.Sealed, Closed: job.Closed, Final: job.Final, Payment: job.Payment,
		})
	}
	return r
}

func (r *Record) member(number uint32) string {
	if number < 1 || int(number) > len(r.Committee) {
		return "no such member"
	}
	return r.Committee[number-1]
}
