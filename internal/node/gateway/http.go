package gateway

import (
	"cmp"
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/gateway/casting"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/web"
)

const (
	// maxHeaders has room for the cookies of an organisation's whole domain, which browsers send with a page though it uses none.
	maxHeaders = 64 << 10
	// maxQuestion bounds a request that is not a write or a ballot.
	maxQuestion = 64 << 10
	// maxWrite is ample for what the public writes, with details in base64. Operators send dealings to the replicas.
	maxWrite = 256<<10 + records.MaxDetails*4/3
)

// handler returns all that the gateway serves. Streams end when serving does.
func (g *gateway) handler(serving context.Context) http.Handler {
	l, mux := g.limits, http.NewServeMux()
	from := func(allowance *limit.Allowance) func(pattern string, route limit.Route) {
		return func(pattern string, route limit.Route) {
			route.MaxBody, route.Memory = cmp.Or(route.MaxBody, maxQuestion), perCall
			mux.Handle(pattern, l.crossOrigin(allowance, route))
		}
	}
	call, download := from(l.calls), from(l.downloads)
	options := connect.WithHandlerOptions(rpc.HandlerOptions(), connect.WithInterceptors(connect.UnaryInterceptorFunc(g.noteLookUps)))
	root, service := apiconnect.NewGatewayServiceHandler(relay{g, serving}, options)
	call(root, limit.Route{Serve: limit.Decoded(service)})
	download(apiconnect.GatewayServiceGetBallotsProcedure, limit.Route{Deposit: limit.Bulky, Serve: limit.Decoded(service)})
	mux.Handle(apiconnect.GatewayServiceGetAgendaProcedure, l.crossOrigin(l.agendas, limit.Route{MaxBody: maxQuestion, Memory: perWaiting - limit.PerRequest, Serve: limit.Decoded(service)}))
	root, service = apiconnect.NewLedgerServiceHandler(relay{g, serving}, options)
	ledger := limit.Decoded(service)
	call(root, limit.Route{Serve: ledger})
	for _, procedure := range rpc.BulkyProcedures {
		if procedure != apiconnect.LedgerServiceGetBlobsProcedure {
			download(procedure, limit.Route{Deposit: limit.Bulky, Serve: ledger})
		}
	}
	from(l.blobs)(apiconnect.LedgerServiceGetBlobsProcedure, limit.Route{Serve: ledger})
	from(l.polls)(apiconnect.LedgerServiceGetJobProcedure, limit.Route{Serve: ledger})
	call(apiconnect.LedgerServiceSubmitProcedure, limit.Route{MaxBody: maxWrite, Serve: ledger})
	mux.Handle(apiconnect.LedgerServiceWatchJobsProcedure, l.crossOrigin(l.watches, limit.Route{MaxBody: maxQuestion, Memory: perWatch, Serve: ledger}))
	root, service = apiconnect.NewShareServiceHandler(relay{g, serving}, options)
	mux.Handle(root, l.crossOrigin(l.shares, limit.Route{MaxBody: maxQuestion, Memory: perCall, Serve: limit.Decoded(service)}))

	g.routePath(serving, mux)
	call(rpc.StubPath, limit.Route{Serve: refuseMethod})
	mux.Handle("HEAD "+rpc.CastPath, l.crossOrigin(l.knocks, limit.Route{Serve: g.path.AnswerKnock}))
	call("POST "+casting.DroppedPath, limit.Route{MaxBody: maxWrite, Serve: g.path.HearOfDrop})
	call(rpc.CastPath, limit.Route{Serve: refuseMethod})
	mux.Handle("/", l.charge(l.pages, limit.Route{Serve: limit.Bodiless(web.Handler(g.genesis.Brief(), g.key, g.path.Keepers))}))

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Strict-Transport-Security", "max-age=31536000") // browsers heed it only over HTTPS
		handler, _ := mux.Handler(r)
		if _, ours := handler.(http.HandlerFunc); !ours { // the mux's own redirects are replies too
			handler = l.charge(l.pages, limit.Route{Serve: limit.Bodiless(handler)})
		}
		handler.ServeHTTP(w, r)
	})
}

// crossOrigin opens the API to every site. It has no cookies or sessions to
// abuse: whatever needs authority carries a signature.
func (l *limits) crossOrigin(allowance *limit.Allowance, route limit.Route) http.Handler {
	call, preflight := l.charge(allowance, route), l.charge(l.pages, limit.Route{Serve: answerPreflight})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", "Date") // by which a voter whose clock is slow knows a near close
		// An answer has text of a replica's choosing, which no browser may take for a page or a script.
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'")
		if r.Method == http.MethodGet {
			w.Header().Set("Cache-Control", "no-store") // a read is as fresh by GET as by POST
		}
		if r.Method == http.MethodOptions {
			preflight.ServeHTTP(w, r)
		} else {
			call.ServeHTTP(w, r)
		}
	})
}

func answerPreflight(w http.ResponseWriter, _ *http.Request, _ []byte) {
	w.Header().Set("Access-Control-Allow-Headers", "Content-Type, Connect-Protocol-Version, Connect-Timeout-Ms")
	w.Header().Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
}
