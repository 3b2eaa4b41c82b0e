package gateway

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/siding"
)

const (
	// costlyCalls is how many of those one caller may have at the keepers at once, of calls and of downloads.
	costlyCalls = 64
	mib         = 1 << 20

	// One connection to a replica carries 2,000 calls at once. A call or a watch is charged
	// so much memory that their budgets are full before it is.
	perCall, callMemory   = 128 << 10, 256 * mib
	perWatch, watchMemory = 48 << 10, 96 * mib
	// perWaiting is what a request holds while it waits for a receipt: 26 KB by measurement.
	perWaiting = 32 << 10
	// perWatchedID is several times what an id costs a replica, which serves many gateways.
	perWatchedID = 1 << 10
	// perProvedLeaf is the same for a leaf that a watch says it has.
	perProvedLeaf = 64
	// mostUnread is how far a watch fetches ahead of its reader.
	mostUnread = 4 * mib
	// perResponse is what a watch's response holds besides its bytes, while it waits for its reader.
	perResponse = 512
)

// limits is what the public may use of a gateway. docs/limits.md explains the sizes.
type limits struct {
	// header is where a reverse proxy gives the client's address.
	header string
	input  *limit.Input

	// Ballots have no rate, and wait for no processor. One that is false costs about as
	// much to check as it did to receive.
	uploads, stubs, knocks, pages, calls, watches, agendas *limit.Allowance
	// Downloads are calls, and share their memory. They have a rate of their own, so
	// that whoever is over their share of it can still ask and write.
	downloads *limit.Allowance
	// A voter opens a poll with these two, which have no rate, and memory that no call which waits for the keepers can fill.
	// One that turns out to ask for anything else becomes a call or a download.
	polls, blobs *limit.Allowance
	// shares are downloads that wait, and so have memory of their own.
	shares *limit.Allowance
	// inLine holds the requests of voters whose passes have been checked.
	inLine *limit.Budget

	// These count connections. Only a gateway that speaks TLS has a lobby.
	lobby, public, voters *limit.Budget
}

func newLimits(config Config) *limits {
	whole := func(size int) *limit.Budget { return limit.NewBudget(size, size) }
	rate := func(part float64) *limit.Rate {
		if config.Rate <= 0 {
			return nil
		}
		return limit.NewRate(part*config.Rate*limit.PerRequest, part*config.Rate*limit.PerRequest)
	}
	queue, forCalls, forOpening := limit.NewQueue(), whole(callMemory), whole(callMemory)
	l := &limits{
		header:  config.ClientHeader,
		input:   limit.NewInput(queue),
		uploads: &limit.Allowance{Name: "ballots that are arriving", Memory: whole(256 * mib)},
		stubs:   &limit.Allowance{Name: "stubs that are arriving", Memory: whole(256 * mib)},
		// A knock that is turned away puts a warning in a result, so no other load may use up their room.
		knocks: &limit.Allowance{Name: "knocks at this gateway", Memory: whole(128 * mib)},
		// A page's files cost nothing to make, and a carrier's phones all ask from one address.
		pages:     &limit.Allowance{Name: "this gateway's pages", Memory: whole(128 * mib)},
		calls:     &limit.Allowance{Name: "calls to this gateway", Memory: forCalls, Rate: rate(1), Queue: queue, Lane: limit.NewSparingLane(costlyCalls)},
		downloads: &limit.Allowance{Name: "downloads from this gateway", Memory: forCalls, Rate: rate(1), Waste: rate(0.25), Queue: queue, Lane: limit.NewSparingLane(costlyCalls)},
		polls:     &limit.Allowance{Name: "calls to this gateway", Memory: forOpening, Queue: queue},
		watches:   &limit.Allowance{Name: "watches at this gateway", Memory: whole(watchMemory), Rate: rate(1), Queue: queue},
		// A whole meeting asks from one address, and costs no replica anything. The memory is full at half of the public's connections.
		agendas: &limit.Allowance{Name: "pages that wait for a poll", Memory: whole(128 * mib), Queue: queue},
		// A few more than the places, so that a short line has room for long headers and a ballot that is sent again.
		inLine: whole((config.Line + 1024) * perWaiting),

		lobby: whole(8192), public: whole(8192), voters: whole(16384),
	}
	l.blobs = &limit.Allowance{Name: l.downloads.Name, Memory: forOpening, Queue: queue, Lane: l.downloads.Lane}
	l.shares = &limit.Allowance{Name: "waits for polls' shares", Memory: whole(callMemory / 2), Rate: l.downloads.Rate, Waste: l.downloads.Waste, Queue: queue}
	l.input.Proxied = config.ClientHeader != ""
	return l
}

// listen must be called once, before anything is served.
func (l *limits) listen(inner net.Listener, isTLS bool, isMoot func(stub []byte) bool) net.Listener {
	l.input.Stubs = &siding.Rule{Path: rpc.StubPath, MaxBody: ballot.MaxStubSize, IsMoot: isMoot}
	switch {
	case isTLS:
		limit.FitDescriptors(l.lobby, l.public, l.voters)
		l.lobby.BorrowFrom(l.public, l.voters)
		return limit.ListenWithLobby(inner, l.lobby, l.public, l.input)
	case l.input.Proxied: // each stub that waits aside may have a connection, and has yet to show its pass
		limit.FitDescriptors(l.lobby, l.public, l.voters)
		l.public.BorrowFrom(l.lobby, l.voters)
	default:
		limit.FitDescriptors(l.public, l.voters)
	}
	return limit.ListenWith(inner, l.public, l.input)
}

// takeDelay is [limit.Input.TakeDelay], and also counts the second that a voter loses when there is no memory for their request.
// While the gateway is out of touch, calls fill theirs with voters who have tickets, and any look-up that fails is noted by itself.
func (l *limits) takeDelay(busy time.Duration, inTouch bool) (delay time.Duration, turnedAway bool) {
	delay, turnedAway = l.input.TakeDelay(busy)
	if l.pages.Memory.IsShort() || l.agendas.Memory.IsShort() || l.polls.Memory.IsShort() || (inTouch && l.calls.Memory.IsShort()) {
		delay = max(delay, time.Second)
	}
	return delay, turnedAway
}

func (l *limits) refused() float64 {
	return float64(l.uploads.Refused() + l.stubs.Refused() + l.knocks.Refused() + l.pages.Refused() + l.calls.Refused() + l.downloads.Refused() + l.blobs.Refused() + l.polls.Refused() + l.watches.Refused() + l.agendas.Refused() + l.shares.Refused())
}

// charge serves a route from an allowance.
func (l *limits) charge(allowance *limit.Allowance, route limit.Route) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { allowance.Serve(w, r, l.client(r), route) })
}

func (l *limits) client(r *http.Request) limit.Caller {
	return limit.Forwarded(r.Header.Values(l.header), r.RemoteAddr)
}

// promote is for a request that is shown to be a voter's. From then on no stranger can take its memory or connection.
func (l *limits) promote(ctx context.Context) {
	limit.Promote(ctx, l.inLine, perWaiting)
	limit.ConnOf(ctx).Keep(l.voters, limit.CallerOf(ctx))
}
