package audit

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/summing"
)

// A rowCount verifies the ballots of a poll's rows, in any order, and adds them up.
type rowCount struct {
	*examination
	// poll is nil if the key could not be had. Then no ballot can be verified.
	poll *ballot.Poll
	// parents has, for each change, the row that it replaced.
	parents map[*api.Row]*api.Row

	mu       sync.Mutex
	check    *check
	progress progress
	verified int
	adder    *summing.Adder // nil if the poll has no total
	// unconfirmed counts, for each keeper, the ballots that it signed for and that were not shown to be sound.
	unconfirmed []Keeper
}

// checkRows is checkBallots for a poll of version 3.
func (e *examination) checkRows(ctx context.Context, c *check, s source, report func(done, total int)) error {
	if !e.bound(c) {
		return nil
	}
	if e.roll == nil {
		c.cannot("it rests on the roll")
		return nil
	}
	rows, err := s.rows(ctx, e.network, e.record, c)
	if err != nil {
		return err
	}
	e.report.Counted = serialsOf(rows, e.frozen.serials)
	e.search.among(rows)
	if !e.replayRows(c, rows) {
		return nil
	}
	r := &rowCount{
		examination: e, check: c, parents: parentsOf(rows),
		progress: progress{report, len(e.frozen.serials), len(e.frozen.serials) + len(rows)},
	}
	if key, ok := e.files[keyFile]; ok {
		if r.poll, err = e.job.Poll(key); err != nil {
			c.find(WrongKey, "%v", err)
			return nil
		}
	}
	if e.record.GetClosed() != nil {
		if r.adder, err = summing.NewAdder(e.job.Crypto.Params(), e.record, bareRows(rows)); err != nil {
			c.find(WrongSeal, "%v", err)
			return nil
		}
	}
	err = eachLot(ctx, s, e.job.Crypto.Params(), rows, func(lot []evidence.TakenRow, files folder) error {
		return r.add(lot, r.verify(lot, files))
	})
	if err == nil {
		r.conclude(len(rows))
	}
	return err
}

// eachLot loads and handles some rows' ballots side by side, a few megabytes at a time.
func eachLot(ctx context.Context, s source, params *bfv.Params, rows []evidence.TakenRow, handle func([]evidence.TakenRow, folder) error) error {
	const lotBytes = 4 << 20
	group, running := errgroup.WithContext(ctx)
	// Lots are always full, so one for each core, and those on their way, keep both busy.
	group.SetLimit(min(atOnce, runtime.GOMAXPROCS(0)+maxInFlight/client.MaxBallotsAsked))
	for lot := range slices.Chunk(rows, max(1, min(client.MaxBallotsAsked, lotBytes/ballot.MaxSize(params)))) {
		if running.Err() != nil {
			break
		}
		group.Go(func() error {
			files, err := s.ballotsOf(running, lot)
			if err != nil {
				return err
			}
			return handle(lot, files)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// A lotCount is what was found in some rows' ballots.
type lotCount struct {
	check
	// verified has, for each row, the ciphertext of a ballot that holds, or nil.
	verified    []*bfv.Ciphertext
	unavailable []uint32
}

func (r *rowCount) verify(lot []evidence.TakenRow, files folder) *lotCount {
	count := &lotCount{verified: make([]*bfv.Ciphertext, len(lot))}
	var places []int
	var ballots [][]byte
	for place, row := range lot {
		name := rowBallotFile(row)
		data, present := files[name]
		switch _, lost := files[name+unavailableSuffix]; {
		case !present && !lost:
			count.find(BallotDropped, "%s was acknowledged in event %d, and is not in the archive", ballotOf(row.Row), row.Leaf)
		case present && r.poll != nil:
			places, ballots = append(places, place), append(ballots, data)
		case !present || !count.altered(row, data):
			count.unavailable = append(count.unavailable, row.Serial)
		}
	}
	if len(ballots) == 0 {
		return count
	}
	for i, verdict := range r.poll.VerifyEach(ballots) {
		row := lot[places[i]]
		if fault := r.faultOf(row.Row, verdict); fault == "" {
			count.verified[places[i]] = verdict.Ballot.Ciphertext
		} else if !count.altered(row, ballots[i]) {
			count.find(InvalidBallot, "%s, %s: %s", ballotOf(row.Row), heldBy(row), fault)
		}
	}
	return count
}

// altered is asked only of a ballot that does not hold, which saves hashing the others twice.
func (count *lotCount) altered(row evidence.TakenRow, data []byte) bool {
	altered := !equal(ballot.Digest(data), row.Digest)
	if altered {
		count.find(BallotAltered, "%s is not the one that was acknowledged", ballotOf(row.Row))
	}
	return altered
}

func (r *rowCount) faultOf(row *api.Row, verdict ballot.Verdict) string {
	if verdict.Err != nil {
		return verdict.Err.Error()
	}
	stub := verdict.Ballot.Stub
	if !sameRow(records.Row(stub.Row()), row) {
		return "it was counted with a number, generation, turn, group or weight that it does not have"
	}
	// Anybody who has the pass can invent a parent, and so a change key.
	if parent, isChange := stub.ParentRow(); isChange && !sameRow(records.Row(parent), r.parents[row]) {
		return "it does not follow the ballot that it replaced"
	}
	return ""
}

func (r *rowCount) add(lot []evidence.TakenRow, count *lotCount) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.check.join(&count.check)
	r.report.UnavailableSerials = append(r.report.UnavailableSerials, count.unavailable...)
	for place, row := range lot {
		if count.verified[place] == nil {
			r.unconfirmed = countHolders(r.unconfirmed, r.lineage.At(row.Leaf), row.Holders)
			continue
		}
		r.verified++
		if r.report.Ballots++; r.adder != nil {
			if err := r.adder.Add(row.Row, count.verified[place]); err != nil {
				return err
			}
		}
	}
	r.progress.add(len(lot))
	return nil
}

func (r *rowCount) conclude(rows int) {
	c, report := r.check, r.report
	r.noteUnavailable(c, len(r.frozen.serials)+rows)
	slices.Sort(report.UnavailableSerials)
	report.UnavailableSerials = slices.Compact(report.UnavailableSerials)
	report.Keepers = r.unconfirmed
	if r.adder != nil && r.verified == rows && (r.frozen.sum != nil || !isVersion2(r.record)) {
		if total, err := r.adder.Total(r.frozen.sum); err != nil || !equal(total.Digest(), r.record.Closed.TotalDigest) {
			c.find(WrongTotal, "the total that the boxes of shard %d signed is not the sum of the acknowledged ballots", r.record.Requested.Shard)
		}
	}
	c.show("%s", soundBallots(uint32(len(report.Counted)), r.adder != nil))
	if len(r.parents) > 0 {
		c.show("%s; earlier ones that their voters replaced: %d", c.shown, len(r.parents))
	}
}

// parentsOf takes rows whose turns are in order.
func parentsOf(rows []evidence.TakenRow) map[*api.Row]*api.Row {
	parents, orphans := map[*api.Row]*api.Row{}, map[uint32]*api.Row{}
	for _, row := range slices.Backward(rows) {
		if child := orphans[row.Serial]; child != nil {
			parents[child] = row.Row
		}
		if row.Turn > 0 {
			orphans[row.Serial] = row.Row
		}
	}
	return parents
}

func serialsOf(rows []evidence.TakenRow, earlier []uint32) []uint32 {
	serials := append(make([]uint32, 0, len(earlier)+len(rows)), earlier...)
	for _, row := range rows {
		serials = append(serials, row.Serial)
	}
	slices.Sort(serials)
	return slices.Compact(serials)
}

func bareRows(rows []evidence.TakenRow) []*api.Row {
	bare := make([]*api.Row, len(rows))
	for i, row := range rows {
		bare[i] = row.Row
	}
	return bare
}

func sameRow(a, b *api.Row) bool {
	var first, second [intake.RowSize]byte
	return slices.Equal(intake.AppendRow(first[:0], a), intake.AppendRow(second[:0], b))
}

// ballotOf names a row's ballot in a finding.
func ballotOf(row *api.Row) string {
	if row.Turn > 0 {
		return fmt.Sprintf("change %d of voter number %d", row.Turn, row.Serial)
	}
	return fmt.Sprintf("the ballot of voter number %d", row.Serial)
}
