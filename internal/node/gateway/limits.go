package gateway

import (
	"net/http"
	"net/netip"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/gateway/members"
)

const (
	mib = 1 << 20

	// One connection to a replica carries 2,000 calls at once. A call or a watch is charged
	// so much memory that their budgets are full before it is.
	perCall, callMemory   = 128 << 10, 256 * mib
	perWatch, watchMemory = 48 << 10, 96 * mib
	// perWatchedID is several times what an id costs a replica, which serves many gateways.
	perWatchedID = 1 << 10

	// lookupsPerSecond bounds the polls that are asked of the ledger because a ballot names them.
	lookupsPerSecond = 200
)

// limits is what the public may use of a gateway. docs/limits.md explains the sizes.
type limits struct {
	// header is where a reverse proxy gives the client's address.
	header string

	// Ballots have no rate, and wait for no processor. One that is false costs about as
	// much to check as it did to receive.
	uploads, pages, calls, watches *limit.Allowance
	// inLine holds the requests of voters whose passes have been checked.
	inLine  *limit.Budget
	lookups *limit.Rate

	// These count connections. The first two are at the public port, the rest at that for members.
	public, voters, dialling, members *limit.Budget
}

func newLimits(config Config) *limits {
	whole := func(size int) *limit.Budget { return limit.NewBudget(size, size) }
	rate := func() *limit.Rate {
		if config.Rate <= 0 {
			return nil
		}
		return limit.NewRate(config.Rate*limit.PerRequest, config.Rate*limit.PerRequest)
	}
	queue := limit.NewQueue()
	l := &limits{
		header:  config.ClientHeader,
		uploads: &limit.Allowance{Name: "ballots that are arriving", Memory: whole(256 * mib)},
		// A page's files cost nothing to make, and a carrier's phones all ask from one address.
		pages:   &limit.Allowance{Name: "this gateway's pages", Memory: whole(128 * mib)},
		calls:   &limit.Allowance{Name: "calls to this gateway", Memory: whole(callMemory), Rate: rate(), Queue: queue},
		watches: &limit.Allowance{Name: "watches at this gateway", Memory: whole(watchMemory), Rate: rate(), Queue: queue},
		// A voter who has waited long sends the ballot again.
		inLine:  whole(2 * max(config.Line, 1) * limit.PerRequest),
		lookups: limit.NewRate(lookupsPerSecond, lookupsPerSecond),

		public: whole(8192), voters: whole(16384),
	}
	l.dialling, l.members = members.Connections()
	limit.FitDescriptors(l.public, l.voters, l.dialling, l.members)
	return l
}

func (l *limits) refused() float64 {
	return float64(l.uploads.Refused() + l.pages.Refused() + l.calls.Refused() + l.watches.Refused())
}

// charge serves a route from an allowance.
func (l *limits) charge(allowance *limit.Allowance, route limit.Route) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { allowance.Serve(w, r, l.client(r), route) })
}

func (l *limits) client(r *http.Request) limit.Caller {
	if values := r.Header.Values(l.header); len(values) > 0 {
		// Only the last is the proxy's word; the client may have written the rest.
		last := values[len(values)-1]
		if address, err := netip.ParseAddr(strings.TrimSpace(last[strings.LastIndex(last, ",")+1:])); err == nil {
			return limit.Address(address)
		}
	}
	return limit.Remote(r.RemoteAddr)
}
