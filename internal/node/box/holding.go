package box

// What package holder needs of a box, and the calls that it answers.

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/box/holder"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

func (o *opening) newHolder(life context.Context) *holder.Holder {
	return holder.New(life, holder.Config{
		Network: o.network.Network, Scope: o.scope, Shard: o.shard, Keeper: o.keeper, Identity: o.cfg.Identity, RetentionMs: o.cfg.Genesis.RetentionMs,
		Store: o.workStore(), Log: workLog{o}, Ledger: o.ledger,
		Processors: o.processors, ScratchDir: o.cfg.Dir, IsShortOfRoom: o.nearsReserve, Metrics: o.metrics.work, Logger: o.log,
	})
}

// nearsReserve keeps a scratch file, which only saves time, from taking the room for which ballots would be refused.
func (o *opening) nearsReserve() bool { return o.checkFree(partOfReserve(1.5)) != nil }

// StoreWork is reached only by the shard's boxes: see [limits.of].
func (s service) StoreWork(ctx context.Context, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
	return answer(s.box, func(o *opening) (*api.StoreWorkResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, intake.HeldLife+o.store.KeepTime())
		defer cancel()
		return o.holder.StoreWork(ctx, request)
	})
}

func (s service) ReadWork(ctx context.Context, request *api.ReadWorkRequest) (*api.ReadWorkResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, intake.HeldLife)
	defer cancel()
	return answer(s.box, func(o *opening) (*api.ReadWorkResponse, error) { return o.holder.ReadWork(ctx, request) })
}

// workLog is a [holder.Log].
type workLog struct{ o *opening }

func (l workLog) Record(ctx context.Context, job uint64) (*api.Job, error) {
	if l.o.follower.Known(job) == nil && !l.IsOpen(job) {
		limit.Work(ctx, lookupCost)
	}
	return l.o.follower.Record(ctx, job)
}

func (l workLog) IsOpen(job uint64) bool {
	if _, open := l.o.store.Poll(job); open {
		return true
	}
	record := l.o.follower.Known(job)
	return l.o.closedBeforeBoxes(record) && !record.Stage.Final()
}

// closedBeforeBoxes is true of a poll that had its total before edition 3. The store has never heard of it, yet its shares go to shard 0.
func (o *opening) closedBeforeBoxes(record *api.Job) bool {
	return o.shard == 0 && record.GetClosed() != nil && !record.Boxed()
}

func (l workLog) CatchUp(ctx context.Context) {
	for ctx.Err() == nil {
		asking, cancel := context.WithTimeout(ctx, intake.W)
		latest, err := l.o.follower.Latest(asking)
		if cancel(); err == nil && l.o.awaitLog(ctx, uint64(latest.N)) {
			return
		}
		sleep.For(ctx, l.o.tunables.Retry)
	}
}

func (l workLog) NowMs(ctx context.Context) (int64, error) {
	if !await(ctx, l.o.timed) {
		return 0, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ballot box has yet to learn the ledger's time")
	}
	return max(l.o.ledger.Now().UnixMilli(), l.o.store.Progress().TimeMs), nil
}
