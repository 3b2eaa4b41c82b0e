package organising

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// DefaultLatestClose lets a poll be extended by as long again as it is open, up to a week.
// It stays within the network's limit even if this computer's clock is as fast as a write allows.
func DefaultLatestClose(spec *api.JobSpec, now time.Time) (ms int64) {
	const week = 7 * 24 * time.Hour
	closes := spec.GetClosesMs()
	again := min(closes-max(now.UnixMilli(), spec.GetOpensMs()), week.Milliseconds())
	return max(closes, min(closes+again, now.Add(records.MaxDuration-client.WriteLifetime).UnixMilli()))
}

// PriceOfExtension returns how much less a quoted poll would cost if it could not be extended.
func (c *Client) PriceOfExtension(ctx context.Context, quote *Quote) (uint64, error) {
	fixed := proto.CloneOf(quote.Spec)
	if fixed.LatestCloseMs <= fixed.ClosesMs {
		return 0, nil
	}
	fixed.LatestCloseMs, fixed.Fee, fixed.MaxCharge = 0, 0, 0
	without, err := c.Quote(ctx, fixed)
	if err != nil {
		return 0, err
	}
	with := price.Add(quote.leastFee, quote.Charge)
	return with - min(with, without.Total()), nil
}

// A Move says when a poll's close was changed, and how.
type Move struct {
	At   time.Time `json:"at"`
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Moves returns a poll's, in order.
func Moves(job *api.Job) (moves []Move) {
	from := time.UnixMilli(job.Spec().GetClosesMs()).UTC()
	for _, moved := range job.GetMoves() {
		to := time.UnixMilli(moved.GetClosesMs()).UTC()
		moves, from = append(moves, Move{time.UnixMilli(moved.GetTimeMs()).UTC(), from, to}), to
	}
	return moves
}

// Extend puts off a poll's close, and returns its record. If that is its close already it does nothing, so it is safe to repeat.
func (c *Client) Extend(ctx context.Context, key ed25519.PrivateKey, id uint64, closes time.Time) (*api.Job, error) {
	job, err := c.glanceAtJob(ctx, id)
	if err != nil {
		return nil, err
	}
	return c.moveClose(ctx, job, func(job *api.Job) ([]byte, error) {
		if job.ClosesMs() == closes.UnixMilli() {
			return nil, nil
		}
		return c.SignExtension(ctx, key, job, closes, records.NewNonce())
	})
}

// SignExtension is [client.Client.Sign] for the move that follows those in a record. It is refused as Stale if another comes first.
func (c *Client) SignExtension(ctx context.Context, key ed25519.PrivateKey, job *api.Job, closes time.Time, nonce client.Nonce) ([]byte, error) {
	if err := CheckExtension(job, closes); err != nil {
		return nil, err
	}
	if err := c.CheckProxiesLast(ctx, job.Spec().GetRoll(), closes); err != nil {
		return nil, err
	}
	return c.signMove(ctx, key, job, closes, nonce)
}

// CheckExtension says why a poll's close may not be put off to some time.
func CheckExtension(job *api.Job, closes time.Time) error {
	if closes.UnixMilli() <= job.ClosesMs() {
		return api.Refuse(api.Reason_REASON_INVALID_JOB, "that is no later than poll %d's close, %s", job.GetId(), zoned(job.ClosesMs()))
	}
	if _, latest := job.Spec().CloseRange(); closes.UnixMilli() > latest {
		return api.Refuse(api.Reason_REASON_INVALID_JOB, "poll %d was launched to close no later than %s", job.GetId(), zoned(latest))
	}
	return nil
}

// closingMargins are how long a move is given to reach the ledger at each try, beyond the round trip
// that asking the time has just taken. A room is waiting for the result, so the first are short.
var closingMargins = []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second, 15 * time.Second}

// CloseNow closes a poll as soon as the ledger allows, which is three seconds on, and returns its record.
// It leaves one that closes by then anyway, so it is safe to repeat.
func (c *Client) CloseNow(ctx context.Context, key ed25519.PrivateKey, id uint64) (*api.Job, error) {
	// A room is waiting, so the three reads go together. The clock is checked now, so that it takes nothing from the margin.
	timing, stop := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	var arrivals []time.Duration
	var wrongClock, untimed error
	asking.Go(func() { wrongClock = c.CheckClock(timing) })
	asking.Go(func() {
		arrivals, untimed = client.Ask(timing, c.Client, c.Arrivals(func(ahead time.Duration) bool { return ahead.Abs() <= closingMargins[1] }))
	})
	job, err := c.glanceAtJob(ctx, id)
	if err != nil || job.GetStage() > api.Stage_STAGE_VOTING {
		return job, cmp.Or(err, client.Failure(job))
	}
	asking.Wait()
	if err := cmp.Or(wrongClock, untimed); err != nil {
		return nil, err
	}
	var closed *api.Job
	for _, lead := range closingLeads(arrivals) {
		closed, err = c.moveClose(ctx, job, func(job *api.Job) ([]byte, error) { return c.signClosing(ctx, key, job, time.Now().Add(lead)) })
		if api.ReasonOf(err) != api.Reason_REASON_INVALID_JOB {
			break
		}
	}
	return closed, err
}

// closingLeads returns how far ahead of this computer's clock to put the close at each try. The ledger
// refuses one that is too near, so with the nearest first, a gateway that lies about the time only costs tries.
func closingLeads(arrivals []time.Duration) (leads []time.Duration) {
	earliest, latest := slices.Min(arrivals), slices.Max(arrivals)
	for _, margin := range closingMargins {
		leads = append(leads, earliest+intake.W+margin)
		if latest-earliest > closingMargins[1] {
			leads = append(leads, latest+intake.W+margin)
		}
	}
	slices.Sort(leads)
	return leads
}

func (c *Client) signClosing(ctx context.Context, key ed25519.PrivateKey, job *api.Job, closes time.Time) ([]byte, error) {
	if job.GetStage() > api.Stage_STAGE_VOTING || job.ClosesMs() <= closes.UnixMilli() {
		return nil, client.Failure(job)
	}
	if err := CheckEarlyClose(job, closes); err != nil {
		return nil, err
	}
	return c.signMove(ctx, key, job, closes, records.NewNonce())
}

// CheckOpened refuses a poll that opens later. A ballot that was sent before then could be kept by
// a gateway, and cast at the opening, though its voter had been told that it was refused.
func (c *Client) CheckOpened(ctx context.Context, job *api.Job) error {
	opens := job.Spec().GetOpensMs()
	if opens <= time.Now().UnixMilli() {
		return nil
	}
	isEarly := func(ahead time.Duration) bool { return opens > time.Now().Add(ahead).UnixMilli() }
	q := c.Arrivals(isEarly)
	q.Thorough = false
	ahead, err := client.Ask(ctx, c.Client, q) // a slow clock must keep nobody from voting
	if err == nil && slices.ContainsFunc(ahead, isEarly) {
		return api.Refuse(api.Reason_REASON_TOO_EARLY, "poll %d opens at %s, so nothing was sent", job.GetId(), zoned(opens))
	}
	return err
}

// CheckEarlyClose says why a poll's close may not be brought forward to some time, as far as its record shows.
func CheckEarlyClose(job *api.Job, closes time.Time) error {
	const invalid = api.Reason_REASON_INVALID_JOB
	spec, ballots, counted := job.Spec(), job.GetTurnout().GetBallots(), job.ElectorateNow()
	// Voters have been told of any extension. Before edition 5 only this check holds the organiser to it.
	earliest := cmp.Or(spec.GetEarliestCloseMs(), job.ClosesMs())
	switch isEarly := closes.UnixMilli() < earliest; {
	case isEarly && (spec.GetChanges() > 0 || spec.GetRollBeginsEmpty() || spec.GetVersion() == 0):
		return api.Refuse(invalid, "voters were promised that poll %d stays open until %s", job.GetId(), zoned(earliest))
	case isEarly && ballots < counted.Size && job.ElectorateLeft().Size < counted.Size:
		return api.Refuse(invalid, "members have been moved out of poll %d, so it stays open until %s, as its voters were promised", job.GetId(), zoned(earliest))
	case isEarly && ballots < cmp.Or(counted.Size, job.RollSize()):
		return api.Refuse(invalid, "voters were promised that poll %d stays open until %s, unless everybody has voted", job.GetId(), zoned(earliest))
	case isEarly && spec.GetElectorate() != nil && counted.RollRevision != job.GetRoll().GetRevision():
		return api.Refuse(invalid, "the roll of poll %d has changed since its voters were counted, so it cannot close early until they are counted again", job.GetId())
	case ballots < spec.GetMinBallots():
		return api.Refuse(invalid, "poll %d cannot close early with %d of the %d ballots that a result needs", job.GetId(), ballots, spec.GetMinBallots())
	}
	return nil
}

func (c *Client) signMove(ctx context.Context, key ed25519.PrivateKey, job *api.Job, closes time.Time, nonce client.Nonce) ([]byte, error) {
	move := &api.Move{Job: job.GetId(), Number: uint32(len(job.GetMoves()) + 1), ClosesMs: closes.UnixMilli()}
	return c.SignWith(ctx, key, nonce, &api.Write{Action: &api.Write_Move{Move: move}})
}

// jobToMove takes the turnout by which a poll could close, so that it is the ledger that refuses, and not one gateway.
func (c *Client) jobToMove(id uint64) client.Question[*api.Job] {
	return c.LatestJobQuestion(id, func(job, _ *api.Job) bool { return CheckEarlyClose(job, time.Now().Add(intake.W)) == nil })
}

// glanceAtJob waits for no slow gateway. That will do to try a move by, since the ledger refuses one that goes by an old record.
func (c *Client) glanceAtJob(ctx context.Context, id uint64) (*api.Job, error) {
	q := c.jobToMove(id)
	q.Thorough = false
	return client.Ask(ctx, c.Client, q)
}

// moveClose makes the move that sign returns for a poll's record, if any. If another move comes first, sign is asked again.
// So it is if it makes none, with a record that a second gateway has had its time to better.
func (c *Client) moveClose(ctx context.Context, job *api.Job, sign func(*api.Job) ([]byte, error)) (_ *api.Job, err error) {
	id := job.GetId()
	for err == nil {
		var write []byte
		if write, err = sign(job); write == nil && (err == nil || api.ReasonOf(err) == api.Reason_REASON_INVALID_JOB) {
			witnessed, unheard := client.Ask(ctx, c.Client, c.jobToMove(id))
			if unheard != nil {
				return nil, unheard
			}
			if !evidence.Later(job, witnessed) {
				job = witnessed
			}
			write, err = sign(job)
		}
		if write == nil || err != nil {
			return job, err
		}
		_, refusal := c.Settle(ctx, write)
		if refusal == nil {
			made, _, _ := c.ReadWrite(write) // it has just been settled
			return c.JobWithMove(ctx, job, made.GetMove()), nil
		}
		if api.ReasonOf(refusal) != api.Reason_REASON_STALE {
			return nil, refusal
		}
		job, err = c.jobAfterMove(ctx, id, uint32(len(job.GetMoves())+1))
	}
	return job, err
}

// JobWithMove returns a poll's record after a move that is proved to have been made, and so it cannot fail.
// If no gateway gives the record, the move is added to an earlier one, and dated by this computer's clock.
func (c *Client) JobWithMove(ctx context.Context, earlier *api.Job, move *api.Move) *api.Job {
	job, err := c.jobAfterMove(ctx, move.GetJob(), move.GetNumber())
	if err == nil {
		return job
	}
	job = proto.CloneOf(earlier)
	if len(job.Moves) < int(move.GetNumber()) {
		job.Moves = append(job.Moves, &api.Moved{TimeMs: time.Now().UnixMilli(), ClosesMs: move.GetClosesMs()})
	}
	return job
}

// jobAfterMove is [client.Client.Job] for a poll that is known to have a move of this number.
func (c *Client) jobAfterMove(ctx context.Context, id uint64, number uint32) (*api.Job, error) {
	return client.Read(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (*api.Job, error) {
		job, err := c.JobFrom(ctx, g, &api.GetJobRequest{Id: id})
		if err != nil {
			return nil, err
		}
		if len(job.Record.GetMoves()) < int(number) {
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "it does not yet prove move %d of poll %d", number, id)
		}
		return client.AddProgress(job.Record, job.Answer.GetJob()), nil
	})
}

func zoned(ms int64) string { return time.UnixMilli(ms).Format("2006-01-02 15:04:05 MST") }

// Cancel ends a poll that key requested and refunds its fee. It is refused once
// a ballot has been counted.
func (c *Client) Cancel(ctx context.Context, key ed25519.PrivateKey, id uint64) error {
	return c.Submit(ctx, key, &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: id}}})
}

// Move moves a poll's close, and returns once the log shows that. It is refused as
// Stale if the close has been moved since the record was read.
func (c *Client) Move(ctx context.Context, requester ed25519.PrivateKey, job *api.Job, closes time.Time) error {
	move := &api.Move{Job: job.GetId(), Number: uint32(len(job.GetMoves())) + 1, ClosesMs: closes.UnixMilli()}
	return c.Submit(ctx, requester, &api.Write{Action: &api.Write_Move{Move: move}})
}
