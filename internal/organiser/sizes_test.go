package organiser

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A oneWriteLink ends a call's context at its second write, which it does not carry.
type oneWriteLink struct {
	http.RoundTripper
	cancel context.CancelFunc
	first  atomic.Pointer[[]byte]
}

func (l *oneWriteLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasSuffix(r.URL.Path, "/Submit") {
		write, _ := io.ReadAll(r.Body)
		if l.first.CompareAndSwap(nil, &write); !bytes.Equal(write, *l.first.Load()) {
			l.cancel()
			return nil, context.Canceled
		}
		r.Body = io.NopCloser(bytes.NewReader(write))
	}
	return l.RoundTripper.RoundTrip(r)
}

func TestAChangeIsToldAsMadeThoughItsContestsLackTheirSizes(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := wiredOfficeIn(t, n)
		front := o.draftElection()
		o.run()
		o.must(o.launching(o.Context()))
		o.await(isOpen)
		north := o.wantPolls(3)[1]
		o.stop()
		ctx, cancel := context.WithCancel(o.Context())
		defer cancel()
		sound := o.transport
		o.transport = &oneWriteLink{RoundTripper: sound, cancel: cancel}
		o.must(o.AddVoter(ctx, front, roll.Voter{Email: address(9), Group: "North", Weight: 1}))
		o.transport = sound
		o.restart()
		o.await(func(Status) bool {
			job, err := n.Client.Job(o.Context(), north)
			return err == nil && job.Voters() == 4
		})
	})
}
