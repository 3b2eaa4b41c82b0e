package operator

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A leaver sees to it that each job whose ballots it may hold has t keepers that
// stay and have a piece of every batch. They rebuild those pieces as they would
// after a lost disk, so the leaver needs none of its own, and goes on serving
// what it has. Then it tells the ledger, which lets it go.
type leaver struct {
	*node
	wake chan struct{}

	// Each time that patience runs out it asks one more keeper than it needs,
	// replaces an heir that has not finished, and waits twice as long.
	since    time.Time
	patience time.Duration
	spares   int
	// waiting is how many jobs the log last said were left.
	waiting int
}

func newLeaver(n *node) *leaver { return &leaver{node: n, wake: make(chan struct{}, 1)} }

func (l *leaver) run(ctx context.Context) error {
	for pause := minRecheck; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-l.wake:
		}
		again, err := l.round(ctx)
		if err != nil && ctx.Err() == nil {
			l.log.Warn("cannot yet hand this operator's ballots over", "error", err)
		}
		if again {
			sleep.For(ctx, pause)
			pause = max(minRecheck, min(pause+pause/4, l.config.RepairEvery))
			sleep.Wake(l.wake)
		}
	}
}

// round reports whether there is more to do. It ends the hand-over only on the
// word of k replicas, since one could hide a job or make up its keepers.
func (l *leaver) round(ctx context.Context) (again bool, err error) {
	response, err := l.ledger.GetOperator(ctx, &api.GetOperatorRequest{Identity: l.public})
	me := response.GetOperator()
	if !me.GetLeaving() || me.OpenJobs > 0 || me.KeepsUntilMs == 0 {
		return false, err // the next heartbeat asks again
	}
	impatient := l.losePatience()
	for try := range l.config.Genesis.Attesters() {
		waiting, err := l.survey(l.ledger.Elsewhere(ctx, try), me, impatient)
		l.metrics.handingOver.Set(float64(waiting))
		if waiting > 0 && (waiting != l.waiting || impatient) {
			l.log.Info("handing ballots over; keep running", "polls", waiting, "at the latest", time.UnixMilli(me.KeepsUntilMs))
			l.waiting = waiting
		}
		if waiting > 0 || err != nil {
			return true, err
		}
	}
	_, err = l.write(ctx, &api.Write{Action: &api.Write_HandedOver{HandedOver: &api.HandedOver{KeepsUntilMs: me.KeepsUntilMs}}}, nil)
	return err != nil, err
}

func (l *leaver) losePatience() bool {
	if l.since.IsZero() {
		// An heir hears of its task with its next heartbeat.
		l.since, l.patience = time.Now(), max(l.config.RepairEvery, time.Duration(l.config.Genesis.AwayAfterMs)*time.Millisecond)
	}
	if time.Since(l.since) < l.patience {
		return false
	}
	l.since, l.patience, l.spares = time.Now(), 2*l.patience, l.spares+1
	return true
}

// survey asks for the keepers that are lacking, and returns how many jobs lack some.
func (l *leaver) survey(ctx context.Context, me *api.Operator, impatient bool) (waiting int, err error) {
	staying, listed, err := l.staying(ctx)
	if err != nil {
		return 0, err
	}
	if listed.GetOpenJobs() > 0 || listed.GetKeepsUntilMs() != me.KeepsUntilMs {
		return 1, nil // this replica knows of a later job
	}
	var jobs []*api.Job
	for _, entrusted := range []bool{false, true} {
		some, err := l.retainedJobs(ctx, entrusted)
		if err != nil {
			return 0, err
		}
		jobs = append(jobs, some...)
	}
	seen := map[uint64]bool{}
	for _, job := range jobs {
		if seen[job.Id] || job.Final.GetTurnout().GetBatches() == 0 {
			continue
		}
		seen[job.Id] = true
		response, err := l.ledger.GetJob(ctx, &api.GetJobRequest{Id: job.Id, WithKeepers: true})
		if err != nil {
			return waiting, err
		}
		c := custody{job: job, keepers: response.Keepers, staying: staying}
		if c.count(true) < int(job.Spec().GetThreshold()) {
			waiting++
			l.entrust(ctx, job.Id, c.wanted(l.public, l.spares, impatient))
		}
	}
	return waiting, nil
}

// entrust ignores refusals, which come of other leavers having been sooner. The next round sees what is so.
func (l *leaver) entrust(ctx context.Context, job uint64, keepers [][]byte) {
	for _, keeper := range keepers {
		l.write(ctx, &api.Write{Action: &api.Write_Entrust{Entrust: &api.Entrust{Job: job, Keeper: keeper}}}, nil)
	}
}

// staying returns the stakes of the operators that are present and not leaving, and this one's record.
func (l *leaver) staying(ctx context.Context) (stakes map[string]uint64, me *api.Operator, err error) {
	stakes = map[string]uint64{}
	for request := new(api.ListOperatorsRequest); ; {
		page, err := l.ledger.ListOperators(ctx, request)
		if err != nil {
			return nil, nil, err
		}
		for _, op := range page.Operators {
			if string(op.Identity) == string(l.public) {
				me = op
			} else if !op.Away && op.AsideUntilMs == 0 && !op.Leaving && op.Stake > 0 {
				stakes[string(op.Identity)] = op.Stake
			}
		}
		if string(page.Next) <= string(request.Page) {
			return stakes, me, nil
		}
		request.Page = page.Next
	}
}

// A custody is the state of one job's hand-over.
type custody struct {
	job     *api.Job
	keepers records.Keepers
	staying map[string]uint64
}

// count returns the number of keepers that stay, and have all their pieces or have yet to.
func (c custody) count(whole bool) (n int) {
	for _, keeper := range c.keepers {
		if keeper.Whole == whole && c.staying[string(keeper.Operator)] > 0 {
			n++
		}
	}
	return n
}

// wanted returns whom a leaver should entrust now. Members that stay come first,
// since they have some of the pieces. Leavers of one job ask them in one order.
func (c custody) wanted(leaver []byte, spares int, replaceHeir bool) (operators [][]byte) {
	own := c.keepers.SeatToGive(c.job, leaver)
	if own == 0 {
		return nil
	}
	committee := c.job.Drawn.Committee
	lacking := int(c.job.Spec().GetThreshold()) + spares - c.count(true) - c.count(false)
	for i := range committee {
		seat := int((c.job.Id+uint64(i))%uint64(len(committee))) + 1
		member := committee[seat-1].GetOperator()
		if len(operators) < lacking && c.keepers.At(seat) == nil && c.staying[string(member)] > 0 {
			operators = append(operators, member)
		}
	}
	hasHeir := c.staying[string(c.keepers.Holder(c.job, own))] > 0
	if (hasHeir && replaceHeir) || (!hasHeir && len(operators) < lacking) {
		if heir := c.outsider(); heir != nil {
			operators = append(operators, heir)
		}
	}
	return operators
}

// outsider draws, by stake, an operator that holds no seat of the job.
func (c custody) outsider() (drawn []byte) {
	var total float64
	for operator, stake := range c.staying {
		if c.keepers.SeatOf(c.job, []byte(operator)) != 0 {
			continue
		}
		total += float64(stake)
		if rand.Float64()*total < float64(stake) {
			drawn = []byte(operator)
		}
	}
	return drawn
}
