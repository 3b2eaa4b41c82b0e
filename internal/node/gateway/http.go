package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/web"
)

const (
	// maxGatewayRequest is ample: ballots come another way.
	maxGatewayRequest = 4 << 10
	// readTimeout suits a phone on a poor connection.
	readTimeout = time.Minute
)

// handler returns all that the gateway serves. Streams end when serving does.
func (g *gateway) handler(serving context.Context, config Config) http.Handler {
	limiter := newLimiter(config.Rate, config.ClientHeader)
	atOnce := func(each int64, what string, next http.Handler) http.Handler {
		refusal := api.Refuse(api.Reason_REASON_OVERLOADED, "this gateway has too many %s under way", what)
		return crossOrigin(limit.New(each).Limit(next, limiter.client, refusal))
	}
	mux := http.NewServeMux()
	path, service := apiconnect.NewGatewayServiceHandler(g, rpc.HandlerOptions(), connect.WithReadMaxBytes(maxGatewayRequest))
	mux.Handle(path, crossOrigin(service))
	mux.Handle(rpc.CastPath, crossOrigin(receiveBallots(g.cast, g.metrics)))
	mux.Handle("/"+apiconnect.LedgerServiceName+"/", atOnce(maxRelaying, "calls", http.HandlerFunc(g.relay)))
	getJob := connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceGetJobProcedure, g.getJob, rpc.HandlerOptions(), connect.WithReadMaxBytes(maxGatewayRequest))
	mux.Handle(apiconnect.LedgerServiceGetJobProcedure, atOnce(maxRelaying, "calls", getJob))
	submit := connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceSubmitProcedure, g.relayWrite, rpc.HandlerOptions())
	mux.Handle(apiconnect.LedgerServiceSubmitProcedure, atOnce(maxRelaying, "calls", submit))
	watch := apiconnect.LedgerServiceWatchJobsProcedure
	mux.Handle(watch, atOnce(maxWatching, "watches", connect.NewServerStreamHandlerSimple(watch, g.watchJobs(serving), rpc.HandlerOptions())))
	mux.Handle("/", web.Handler(g.genesis.Brief(), g.key))

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A page's files cost nothing to make, and a carrier's phones all ask from one address.
		_, pattern := mux.Handler(r)
		if pattern != "/" && !limiter.allow(r) {
			g.metrics.limited.Inc()
			w.Header().Set("Access-Control-Allow-Origin", "*")
			w.Header().Set("Retry-After", "1")
			rpc.Refuse(w, r, api.Refuse(api.Reason_REASON_OVERLOADED, "too many requests from your address"))
			return
		}
		if r.URL.Path != watch { // on HTTP/1.1 the deadline would end the stream
			http.NewResponseController(w).SetReadDeadline(time.Now().Add(readTimeout))
		}
		mux.ServeHTTP(w, r)
	})
}

// crossOrigin opens the API to every site. It has no cookies or sessions to
// abuse: whatever needs authority carries a signature.
func crossOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if r.Method != http.MethodOptions {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Access-Control-Allow-Headers", "Content-Type, Connect-Protocol-Version, Connect-Timeout-Ms")
		w.Header().Set("Access-Control-Max-Age", "7200")
		w.WriteHeader(http.StatusNoContent)
	})
}

const reloadCertificateEvery = time.Minute

// publicTLS serves a certificate from files, and notices when they are renewed.
func publicTLS(certFile, keyFile string, log *slog.Logger) (*tls.Config, error) {
	first, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("loading tls-cert %q and tls-key %q: %w", certFile, keyFile, err)
	}
	var mu sync.Mutex
	current, loaded := &first, time.Now()
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(loaded) > reloadCertificateEvery {
			loaded = time.Now()
			if renewed, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
				current = &renewed
			} else {
				log.Warn("keeping the old TLS certificate", "err", err)
			}
		}
		return current, nil
	}}, nil
}
