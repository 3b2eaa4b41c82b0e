package rendezvous

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/transport"
)

type result struct {
	text string
	err  error
}

func play(ctx context.Context, e Exchange, message string) <-chan result {
	done := make(chan result, 1)
	go func() {
		all, err := e.Round(ctx, []byte(message))
		done <- result{fmt.Sprintf("%s", all), err}
	}()
	return done
}

func TestGuestsComeGoAndGiveUp(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	invitation, came, ctx := Invite(listener.Addr().String()), make(chan struct{}, 9), t.Context()
	h := Host(listener, invitation, 3, func(_ [][]byte, message []byte) error {
		if string(message) == "bad" {
			return errors.New("not you")
		}
		came <- struct{}{}
		return nil
	}).(*host)
	defer h.End(errors.New("the test is over"))
	guest := func() Exchange { return Join(invitation, func(error) {}) }
	wantFault := func(r result, words string) {
		t.Helper()
		if r.err == nil || !strings.Contains(r.err.Error(), words) {
			t.Errorf("got %v, and want %q", r, words)
		}
	}
	hosted := play(ctx, h, "h")
	wantFault(<-play(ctx, guest(), "bad"), "not you")
	wantFault(<-play(ctx, Join(Invite(invitation.address), nil), "x"), "mistyped")
	stranger := transport.Dialer{}.Client(invitation.public("host"))
	if response, err := stranger.Post("https://"+invitation.address, "", strings.NewReader(`{"from":"x"}`)); err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusForbidden {
		t.Errorf("one with no invitation gets %v, %v", response, err)
	}

	brief, leave := context.WithCancel(ctx)
	play(brief, guest(), "gone")
	<-came
	leave()
	h.mu.Lock()
	h.await(ctx, func() bool { return len(h.seats) == 1 })
	h.mu.Unlock()

	a, b := guest(), guest()
	first := play(ctx, a, "a")
	<-came
	for _, r := range []result{<-play(ctx, b, "b"), <-first, <-hosted} {
		if r != (result{text: "[h a b]"}) {
			t.Errorf("the first round gives %v", r)
		}
	}
	wantFault(<-play(ctx, guest(), "late"), "every place is taken")
	second := play(ctx, a, "a2")
	b.End(errors.New("the id differs"))
	wantFault(<-second, "the id differs")
	wantFault(<-play(ctx, h, "h2"), "the id differs")
}
