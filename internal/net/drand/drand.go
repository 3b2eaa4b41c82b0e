// Package drand fetches rounds from a drand chain's HTTP relays. It trusts none
// of them: package beacon says which round a request needs, and verifies it.
package drand

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// A round takes its chain a moment to make, so a relay is asked again and again.
	retryPause     = 200 * time.Millisecond
	requestTimeout = 3 * time.Second
	fetchTimeout   = 5 * time.Second
	maxResponse    = 16 << 10
)

// Describe asks each relay for its chain's public facts, on which all must
// agree. A relay's URL is the one under which it serves /info and /public.
// With no relay there is no chain, and the result is nil.
func Describe(ctx context.Context, client *http.Client, relays []string) (*genesis.Drand, error) {
	var chain *genesis.Drand
	for _, relay := range relays {
		var info struct {
			PublicKey   genesis.Hex `json:"public_key"`
			Scheme      string      `json:"schemeID"`
			GenesisTime int64       `json:"genesis_time"`
			Period      int64       `json:"period"`
		}
		if err := get(ctx, client, relay, "info", &info); err != nil {
			return nil, fmt.Errorf("drand: %w", err)
		}
		told := &genesis.Drand{PublicKey: info.PublicKey, Scheme: info.Scheme, GenesisTime: info.GenesisTime, Period: info.Period, URLs: relays}
		if chain != nil && !reflect.DeepEqual(chain, told) {
			return nil, fmt.Errorf("drand: %s and %s serve different chains", relays[0], relay)
		}
		chain = told
	}
	return chain, nil
}

// A Fetcher gets requests their beacons. It is safe for concurrent use.
type Fetcher struct {
	source *beacon.Source
	relays []string
	client *http.Client
	// rounds lets the jobs that need one round share one fetch.
	rounds singleflight.Group
}

// NewFetcher returns a fetcher for a genesis that names a drand chain.
func NewFetcher(g *genesis.Genesis, client *http.Client) (*Fetcher, error) {
	if g.Drand == nil || len(g.Drand.URLs) == 0 {
		return nil, errors.New("drand: the genesis names no chain to fetch from")
	}
	source, err := beacon.NewSource(g)
	if err != nil {
		return nil, err
	}
	return &Fetcher{source: source, relays: g.Drand.URLs, client: client}, nil
}

// Beacon waits until a request's round is due and returns it, verified. It gives
// up a few seconds later, and may then be called again. It is told the ledger's
// time so that this machine's clock does not matter.
func (f *Fetcher) Beacon(ctx context.Context, requested *api.Requested, now time.Time) (*api.Beacon, error) {
	round, due := f.source.Round(requested)
	if err := sleep.For(ctx, due.Sub(now)); err != nil {
		return nil, err
	}
	fetched, err, _ := f.rounds.Do(strconv.FormatUint(round, 10), func() (any, error) {
		return f.race(ctx, requested, round)
	})
	if err != nil {
		return nil, fmt.Errorf("drand: no relay has given round %d: %w", round, err)
	}
	return fetched.(*api.Beacon), nil
}

// race asks all relays at once, so that one which hangs or lies costs no time.
func (f *Fetcher) race(ctx context.Context, requested *api.Requested, round uint64) (*api.Beacon, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	type answer struct {
		beacon *api.Beacon
		err    error
	}
	answers := make(chan answer, len(f.relays))
	for _, relay := range f.relays {
		go func() {
			fetched, err := f.insist(ctx, relay, requested, round)
			answers <- answer{fetched, err}
		}()
	}
	var failures []error
	for range f.relays {
		a := <-answers
		if a.err == nil {
			return a.beacon, nil
		}
		failures = append(failures, a.err)
	}
	return nil, errors.Join(failures...)
}

// insist asks one relay until it gives the right round or ctx ends.
func (f *Fetcher) insist(ctx context.Context, relay string, requested *api.Requested, round uint64) (*api.Beacon, error) {
	var failure error
	for {
		fetched, err := f.ask(ctx, relay, requested, round)
		if err == nil {
			return fetched, nil
		}
		// An attempt that was cut short says less than the one before it.
		if failure == nil || ctx.Err() == nil {
			failure = err
		}
		if sleep.For(ctx, retryPause) != nil {
			return nil, failure
		}
	}
}

func (f *Fetcher) ask(ctx context.Context, relay string, requested *api.Requested, round uint64) (*api.Beacon, error) {
	var published struct {
		Signature genesis.Hex `json:"signature"`
	}
	if err := get(ctx, f.client, relay, fmt.Sprint("public/", round), &published); err != nil {
		return nil, err
	}
	fetched := &api.Beacon{Round: round, Signature: published.Signature}
	if err := f.source.Verify(requested, fetched); err != nil {
		return nil, fmt.Errorf("%s: %w", relay, err)
	}
	return fetched, nil
}

func get(ctx context.Context, client *http.Client, relay, path string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	address, err := url.JoinPath(relay, path)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: status %d", address, response.StatusCode)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxResponse)).Decode(into); err != nil {
		return fmt.Errorf("%s: %w", address, err)
	}
	return nil
}
