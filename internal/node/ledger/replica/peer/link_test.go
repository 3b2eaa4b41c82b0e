package peer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOwnPauseIsNotThePeersSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = time.Minute
		s := new(session)
		s.ctx, s.end = context.WithCancelCause(t.Context())
		// A paused process's timers all fire when it resumes, before it has read anything.
		resumes := time.Now().Add(pause)
		after := func(d time.Duration) <-chan time.Time { return time.After(max(d, time.Until(resumes))) }
		receipt := make(chan struct{}, 1)
		receipt <- struct{}{}
		go s.endIfSilent(receipt, maxOpening, after)

		time.Sleep(pause + deadAfter/2)
		if s.ctx.Err() != nil {
			t.Fatal("the session did not outlast its own process's pause")
		}
		receipt <- struct{}{}
		heard := time.Now()
		<-s.ctx.Done()
		if took, cause := time.Since(heard), context.Cause(s.ctx); took != deadAfter || !errors.Is(cause, errSilent) {
			t.Errorf("a peer's own silence ended it after %v: %v", took, cause)
		}
	})
}

// A slowPeer takes its time over each new stream, sends one receipt, and falls silent.
type slowPeer struct {
	handshake time.Duration
	lives     chan<- time.Duration // how long each stream lasted
}

func (p slowPeer) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(r.URL.Path, "stream") {
		return nil, errors.ErrUnsupported
	}
	began := time.Now()
	body, receipts := io.Pipe()
	context.AfterFunc(r.Context(), func() {
		p.lives <- time.Since(began)
		receipts.Close()
	})
	select {
	case <-time.After(p.handshake):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	go receipts.Write([]byte{0})
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{bootHeader: {"a"}}, Body: body}, nil
}

// Replicas on a very slow machine once gave up every handshake just before its end.
func TestASlowHandshakeIsGivenLongerEachTime(t *testing.T) {
	const s = time.Second
	for handshake, want := range map[time.Duration][]time.Duration{
		4 * s:     {3 * s, 4*s + deadAfter, 3 * s, 4*s + deadAfter},
		time.Hour: {3 * s, 6 * s, 12 * s, 12 * s},
	} {
		synctest.Test(t, func(t *testing.T) {
			lives := make(chan time.Duration, len(want))
			n := New(t.Context(), Config{
				Identities: make([]ed25519.PublicKey, 2),
				Configured: []string{"here:1", "there:1"},
				NewClient:  func(ed25519.PublicKey) *http.Client { return &http.Client{Transport: slowPeer{handshake, lives}} },
				Logger:     slog.New(slog.DiscardHandler),
				Connected:  func(int, uint64) {},
			})
			go n.Run(func(error) {})
			var got []time.Duration
			for range want {
				got = append(got, <-lives)
			}
			if !slices.Equal(got, want) {
				t.Errorf("with handshakes of %v, sessions lasted %v, want %v", handshake, got, want)
			}
		})
	}
}

func TestAPeerIsRefusedOnlyBelowTheLeastProtocol(t *testing.T) {
	ours, ofVersion31 := http.Header{}, http.Header{}
	(&Network{book: newBook(Config{})}).introduce(ours)
	if err := errors.Join(checkProtocol(ours, protocol), checkProtocol(ofVersion31, leastProtocol)); err != nil {
		t.Error(err)
	}
	if checkProtocol(ours, protocol+1) == nil || checkProtocol(ofVersion31, protocol) == nil {
		t.Error("an earlier protocol is accepted")
	}
}
