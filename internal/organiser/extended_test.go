package organiser

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// A slowAgenda calls hold before it asks for a roll's polls.
type slowAgenda struct {
	http.RoundTripper
	hold func()
}

func (s slowAgenda) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasSuffix(r.URL.Path, "GetAgenda") {
		s.hold()
	}
	return s.RoundTripper.RoundTrip(r)
}

func TestAChangeIsPlannedAgainIfAPollIsExtendedAtItsClose(t *testing.T) {
	inFirm(t, func(f firm) {
		written := f.poll().Plan
		written.Closes, written.LatestClose = "15s", "2m"
		var err error
		f.id, err = f.NewDraftOn(f.front, written)
		f.must(err)
		f.must(f.launching(f.Context()))
		f.number = f.await(isOpen).Number
		f.votes(0)
		f.must(f.AmendMember(f.Context(), f.front, 0, nil))
		f.stop()
		c, key, err := f.account()
		f.must(err)
		closes := f.poll().Closes()
		var isExtended atomic.Bool
		f.transport = slowAgenda{f.transport, func() {
			if !isExtended.Swap(true) {
				if _, err := organising.New(c).Extend(f.Context(), key, f.number, closes.Add(time.Minute)); err != nil {
					t.Error(err)
				}
			}
			time.Sleep(time.Until(closes))
		}}
		f.refused(f.holds(0, 100, 100, 100, 100, 600), "v0@example.org has voted, and voting is still open")
	})
}
