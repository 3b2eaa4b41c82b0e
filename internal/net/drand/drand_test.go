package drand_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/drand"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// What the League of Entropy's quicknet has published.
const (
	quicknetInfo = `{"public_key":"83cf0f2896adee7eb8b5f01fcad3912212c437e0073e911fb90022d3e760183c8c4b450b6a0a6c3ac6a5776a2d106451` +
		`0d1fec758c921cc22b0e17e63aaf4bcb5ed66304de9cf809bd274ca73bab4af5a6e9c76a4bc09e76eae8991ef5ece45a",` +
		`"period":3,"genesis_time":1692803367,"schemeID":"bls-unchained-g1-rfc9380"}`
	round1000 = `{"round":1000,"signature":"b44679b9a59af2ec876b1a6b1ad52ea9b1615fc3982b19576350f93447cb1125e342b73a8dd2bacbe47e4b6b63ed5e39"}`
)

// requestTime is four seconds before round 1000, and so too late for round 999.
var requestTime = time.Unix(1692806364-4, 0)

// relays plays quicknet's relays, each behaving as its host is named.
type relays struct {
	start time.Time
	asked atomic.Int32
}

func (r *relays) RoundTrip(request *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	switch host, path := request.URL.Host, request.URL.Path; {
	case path == "/chain/info" && host == "other":
		fmt.Fprint(w, strings.Replace(quicknetInfo, `"period":3`, `"period":4`, 1))
	case path == "/chain/info":
		fmt.Fprint(w, quicknetInfo)
	case host == "hanging":
		<-request.Context().Done()
		return nil, request.Context().Err()
	case host == "lying":
		fmt.Fprint(w, strings.Replace(round1000, `"b4`, `"94`, 1)) // the point's negative
	case host == "flooding":
		fmt.Fprint(w, strings.Repeat(" ", 1<<20), round1000)
	case path != "/chain/public/1000" || host == "lagging" && time.Since(r.start) < 5*time.Second:
		w.WriteHeader(http.StatusNotFound)
	default:
		r.asked.Add(1)
		time.Sleep(50 * time.Millisecond)
		fmt.Fprint(w, round1000)
	}
	return w.Result(), nil
}

func newFetcher(t *testing.T, hosts ...string) (*drand.Fetcher, *relays) {
	var urls []string
	for _, host := range hosts {
		urls = append(urls, "https://"+host+"/chain")
	}
	r := &relays{start: time.Now()}
	client := &http.Client{Transport: r}
	g := genesis.New("test", "toy")
	var err error
	if g.Drand, err = drand.Describe(t.Context(), client, urls); err != nil {
		t.Fatal(err)
	}
	fetcher, err := drand.NewFetcher(g, client)
	if err != nil {
		t.Fatal(err)
	}
	return fetcher, r
}

func fetch(t *testing.T, fetcher *drand.Fetcher) (*api.Beacon, error) {
	return fetcher.Beacon(t.Context(), &api.Requested{TimeMs: requestTime.UnixMilli()}, requestTime)
}

func TestJobsShareOneFetchOnceTheRoundIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetcher, r := newFetcher(t, "hanging", "honest")
		var jobs sync.WaitGroup
		for range 300 {
			jobs.Go(func() {
				if got, err := fetch(t, fetcher); got.GetRound() != 1000 {
					t.Errorf("got %v, %v", got, err)
				}
			})
		}
		jobs.Wait()
		if asked, took := r.asked.Load(), time.Since(r.start); asked != 1 || took != 4050*time.Millisecond {
			t.Errorf("asked %d times in %v of simulated time", asked, took)
		}
	})
}

func TestOneGoodRelayIsEnough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetcher, _ := newFetcher(t, "lying", "hanging", "flooding", "lagging")
		got, err := fetch(t, fetcher)
		if err != nil || !strings.Contains(round1000, fmt.Sprintf(`"%x"`, got.Signature)) {
			t.Errorf("got %v, %v", got, err)
		}
	})
}

func TestBadRelaysGiveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetcher, _ := newFetcher(t, "lying", "hanging", "flooding")
		if got, err := fetch(t, fetcher); !errors.Is(err, beacon.ErrBadBeacon) {
			t.Errorf("got %v, %v", got, err)
		}
	})
}

func TestDescribeWantsAgreement(t *testing.T) {
	client := &http.Client{Transport: new(relays)}
	if chain, err := drand.Describe(t.Context(), client, []string{"https://honest/chain", "https://other/chain"}); err == nil {
		t.Errorf("got %+v", chain)
	}
}
