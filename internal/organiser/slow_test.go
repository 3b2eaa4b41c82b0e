package organiser

import (
	"net/http"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// An ocean adds a round trip of 600 ms to each call.
type ocean struct{ http.RoundTripper }

func (o ocean) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(300 * time.Millisecond)
	defer time.Sleep(300 * time.Millisecond)
	return o.RoundTripper.RoundTrip(r)
}

func TestBugAFarChairWaitsOverFiveSecondsForTheResult(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `: it took \d`) {
		return
	}
	o, _ := newLoneOffice(t)
	front := o.makeRollCalmly()
	link := o.link(1)
	o.id = o.motion(front)
	o.must(o.launching(t.Context()))
	number := o.await(isOpen).Number
	o.must(o.voteIn(number, link))
	o.await(func(s Status) bool { return s.Voted == 1 })
	near, key, err := o.account()
	o.must(err)
	far, err := client.New(client.Config{Genesis: near.Genesis(), Gateways: o.poll().SiteURLs(), HTTPClient: &http.Client{Transport: ocean{o}}})
	o.must(err)
	defer far.Close()
	observer := observing.New(far).NewObserver()
	defer observer.Close()

	began := time.Now()
	_, err = organising.New(far).CloseNow(t.Context(), key, number)
	o.must(err)
	_, err = observer.Await(t.Context(), number)
	if o.must(err); time.Since(began) > 5*time.Second {
		t.Errorf("it took %v", time.Since(began))
	}
}
