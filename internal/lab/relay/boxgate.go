package relay

import (
	"net/http"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

// envelope is what comes before the request of a call that streams its answer.
const envelope = 5

// boxHandler passes on a member's calls to a box, in that member's name. It refuses those
// that would get round a hold. Members then turn to the replicas, where their calls are held and noted.
func (g *Gate) boxHandler(box Replica) http.Handler {
	var proxies sync.Map // by member
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if g.evadesHold(r) {
			rpc.Refuse(w, r, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "the lab holds this back"))
			return
		}
		member := string(transport.Caller(r))
		proxy, known := proxies.Load(member)
		if !known {
			proxy, _ = proxies.LoadOrStore(member, proxyTo(box, g.members[member]))
		}
		proxy.(http.Handler).ServeHTTP(w, r)
	})
}

func (g *Gate) evadesHold(r *http.Request) bool {
	var call Call
	switch r.URL.Path {
	case apiconnect.WorkServiceCarryProcedure:
		start := peek(r)
		call, _ = callOf(start[min(envelope, len(start)):], 2)
	case apiconnect.WorkServiceCombineProcedure:
		call, _ = callOf(peek(r), 1)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.steered[call.Job] || g.isHeld(call.Hold)
}
