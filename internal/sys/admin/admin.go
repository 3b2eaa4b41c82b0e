// Package admin serves what those who run a node need to see: /healthz, /readyz,
// /metrics and /debug/pprof. Profiles show memory, so keep its address private.
package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/quorumglass/quorumglass/internal/net/transport"
)

// Endpoints are one node's.
type Endpoints struct {
	Metrics *prometheus.Registry
	ready   atomic.Pointer[func() error]
}

// New returns endpoints that report "starting" until SetReady is called.
func New() *Endpoints {
	e := &Endpoints{Metrics: prometheus.NewRegistry()}
	e.SetReady(func() error { return errors.New("starting") })
	return e
}

// SetReady sets the check behind /readyz. Its error says why the node cannot work.
func (e *Endpoints) SetReady(check func() error) { e.ready.Store(&check) }

// Complain logs why the node is not ready, until ctx ends. Nodes retry for ever,
// so one with a wrong address or genesis would otherwise look merely idle.
func (e *Endpoints) Complain(ctx context.Context, log *slog.Logger) {
	const checkEvery, repeatEvery = 10 * time.Second, time.Minute
	var complained time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(checkEvery):
		}
		switch err := (*e.ready.Load())(); {
		case err != nil && time.Since(complained) >= repeatEvery:
			log.Warn("not ready; run quorumglass doctor with this node's settings", "why", err)
			complained = time.Now()
		case err == nil && !complained.IsZero():
			log.Info("ready")
			complained = time.Time{}
		}
	}
}

// Serve serves the endpoints until ctx ends.
func (e *Endpoints) Serve(ctx context.Context, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	liveHeap := collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile("^/gc/heap/live:bytes$")}
	e.Metrics.MustRegister(collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(liveHeap)))
	e.Metrics.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := (*e.ready.Load())(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(e.Metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return transport.Serve(ctx, transport.NewServer(mux, nil), listener)
}
