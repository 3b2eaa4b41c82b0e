package box

// Who may call a box, and how much each may use of it. docs/limits.md explains the sizes.

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A role is what a box knows a key to be. From gateway on, they are the network's own nodes.
type role int

const (
	stranger   role = iota
	member          // of some open poll of this shard
	ownGateway      // of some open poll of this shard. Anybody can pay to be one.
	gateway         // of the network
	replica
	peer // a box of this shard, and so also the replica that it may be inside
	roles
)

// limits is what each kind of caller may use of a box.
type limits struct {
	byRole [roles]*limit.Allowance
	// Work has its own, so that it keeps no box from fetching ballots.
	carriers *limit.Allowance
	// What gateways read for the public takes nothing from their voters.
	observers *limit.Allowance
	// Members who wait for a total or an end take nothing from those who bring shares.
	listeners *limit.Allowance
	// undrawn counts the calls in [Box.awaitDraw].
	undrawn *semaphore.Weighted
}

func newLimits() *limits {
	const mib = 1 << 20
	// The public's costly reads leave most of the processors free.
	public, own := max(1, runtime.GOMAXPROCS(0)/4), max(4, runtime.GOMAXPROCS(0))
	return &limits{
		byRole: [roles]*limit.Allowance{
			stranger:   {Name: "strangers at this box", Memory: limit.NewBudget(32*mib, 20*mib), Rate: limit.NewRate(16*mib, 8*mib), Lane: limit.NewLane(public)},
			member:     {Name: "members at this box", Memory: limit.NewBudget(256*mib, 64*mib), Rate: limit.NewRate(1024*mib, 16*mib), Lane: limit.NewLane(own)},
			ownGateway: {Name: "polls' own gateways at this box", Memory: limit.NewBudget(64*mib, 32*mib), Rate: limit.NewRate(256*mib, 32*mib), Lane: limit.NewLane(public)},
			gateway:    {Name: "the network's gateways at this box", Memory: limit.NewBudget(192*mib, 128*mib), Lane: limit.NewLane(public)},
			replica:    {Name: "the replicas at this box", Memory: limit.NewBudget(128*mib, 96*mib), Lane: limit.NewLane(own)},
			peer:       {Name: "the shard's other boxes", Memory: limit.NewBudget(128*mib, 96*mib), Lane: limit.NewLane(own)},
		},
		carriers:  &limit.Allowance{Name: "work from the shard's other boxes", Memory: limit.NewBudget(192*mib, 96*mib)},
		observers: &limit.Allowance{Name: "work that gateways read for the public", Memory: limit.NewBudget(128*mib, 96*mib), Lane: limit.NewLane(own)},
		listeners: &limit.Allowance{Name: "members who follow a close at this box", Memory: limit.NewBudget(256*mib, 32*mib), Rate: limit.NewRate(1024*mib, 16*mib)},
		undrawn:   semaphore.NewWeighted(1024),
	}
}

// of returns the allowance for a call, or refuses before its body is read. Work is read only from those whose task it is.
func (l *limits) of(who role, path string) (*limit.Allowance, error) {
	switch {
	case path == apiconnect.WorkServiceStoreWorkProcedure && who == peer:
		return l.carriers, nil
	case path == apiconnect.WorkServiceStoreWorkProcedure:
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "only a box of this shard may store work")
	case path == apiconnect.MemberServiceFollowCloseProcedure && who == member:
		return l.listeners, nil
	case who == gateway && readsWork(path):
		return l.observers, nil
	case !bringsWork(path) || who == member || who == replica:
		return l.byRole[who], nil
	case who == peer:
		return l.byRole[replica], nil
	}
	// A member may read of its draw before the box does.
	return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "this ballot box knows no open poll that has you as a member")
}

func bringsWork(path string) bool {
	return path == apiconnect.WorkServiceCarryProcedure || path == apiconnect.WorkServiceCombineProcedure
}

func readsWork(path string) bool {
	return path == apiconnect.WorkServiceReadWorkProcedure || path == apiconnect.ShareServiceAwaitSharesProcedure
}

// connections is how many each kind of caller may have, at a box that has its own port.
type connections [roles]*limit.Budget

func newConnections() *connections {
	const perKey = 32
	c := &connections{
		stranger: limit.NewBudget(1024, 1024), member: limit.NewBudget(16384, perKey), ownGateway: limit.NewBudget(8192, perKey),
		gateway: limit.NewBudget(1024, perKey), replica: limit.NewBudget(256, perKey), peer: limit.NewBudget(256, perKey),
	}
	limit.FitDescriptors(c[stranger], c[member], c[ownGateway], c[gateway])
	return c
}

type (
	caller struct {
		key  ed25519.PublicKey // nil if it has shown none, or only relays
		role role
	}
	callerKey struct{}
)

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// ServeHTTP serves the box's services on a port whose owner limits the connections.
func (b *Box) ServeHTTP(w http.ResponseWriter, r *http.Request) { b.serve(w, r, nil) }

func (b *Box) serve(w http.ResponseWriter, r *http.Request, kept *connections) {
	who, charged, path := caller{key: transport.Caller(r)}, limit.Remote(r.RemoteAddr), r.URL.Path
	b.awaitStart(r.Context(), who.key)
	who.role = b.settings.now().roles[string(who.key)]
	if who.role == stranger && who.key != nil && path == apiconnect.WorkServiceReadWorkProcedure {
		b.awaitDraw(r, who.key)
	}
	allowance, err := answerEvenIfLeft(b, func(o *opening) (*limit.Allowance, error) {
		if o.hasLeft() && path != apiconnect.BoxServiceFetchProcedure {
			return nil, errLeft
		}
		if who.role == stranger && who.key != nil && !o.hasLeft() {
			who.role = o.roleInPolls(who.key, path)
		}
		return b.limits.of(who.role, path)
	})
	if who.role != stranger {
		if charged = limit.Key(who.key); kept != nil {
			limit.ConnOf(r.Context()).Keep(kept[who.role], charged)
		}
	}
	if who.role == member || who.role >= gateway {
		transport.Gather(r)
	}
	if err != nil {
		limit.Refuse(w, r, charged, err)
		return
	}
	route := limit.Route{MaxBody: 64 << 10, Serve: b.handle}
	switch path {
	case apiconnect.MemberServiceFollowCloseProcedure:
		w, r = rpc.Quietly(w, r)
	case apiconnect.WorkServiceCarryProcedure:
		w, r = rpc.Quietly(w, r)
		fallthrough
	case apiconnect.BoxServiceStoreProcedure, apiconnect.HandInServiceHandInProcedure, apiconnect.WorkServiceStoreWorkProcedure, apiconnect.WorkServiceCombineProcedure:
		route.MaxBody = rpc.MaxMessageSize
		rpc.ReportProgress(w, r)
	}
	allowance.Serve(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, who)), charged, route)
}

// roleInPolls goes by the call too. Anybody can name a member's key as a poll's own gateway, and that must take nothing from the member.
func (o *opening) roleInPolls(key ed25519.PublicKey, path string) role {
	switch isMember, isGateway := o.holder.IsMember(key), o.store.IsOwnGateway(key); {
	case path == apiconnect.MemberServiceFollowCloseProcedure && (isMember || o.closing.WasMember(key)):
		return member
	case isMember && (!isGateway || bringsWork(path) || readsWork(path)):
		return member
	case isGateway:
		return ownGateway
	}
	return stranger
}

// awaitDraw keeps a short question from a key that the box may be about to learn is a member's. Members hear of
// their draw when the box does, and in a burst of draws the strangers' allowance would not hold them all.
func (b *Box) awaitDraw(r *http.Request, key ed25519.PublicKey) {
	const longest, shortQuestion = 500 * time.Millisecond, 4 << 10
	if r.ContentLength <= 0 || r.ContentLength > shortQuestion || !b.limits.undrawn.TryAcquire(1) {
		return
	}
	defer b.limits.undrawn.Release(1)
	for pause := 4 * time.Millisecond; pause < longest; pause *= 2 {
		known, err := answer(b, func(o *opening) (bool, error) { return o.roleInPolls(key, r.URL.Path) != stranger, nil })
		if known || err != nil || sleep.For(r.Context(), pause) != nil {
			return
		}
	}
}

// awaitStart keeps a gateway's call while the box starts. Sent away, it would come back only after a pause.
func (b *Box) awaitStart(ctx context.Context, key ed25519.PublicKey) {
	if b.settings.now().roles[string(key)] == gateway && !b.idle() {
		ctx, cancel := context.WithTimeout(ctx, intake.W)
		defer cancel()
		await(ctx, b.started)
	}
}
