package rendezvous

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/net/transport"
)

// Admit vets a guest's first message, given those of all who are waiting. It is never called twice at once.
type Admit func(earlier [][]byte, message []byte) error

// A seat is one participant's messages, by round.
type seat struct {
	from     string
	messages [][]byte
	// waiting counts its calls under way, and heard the rounds that it has been answered.
	waiting, heard int
}

type host struct {
	size  int
	admit Admit
	round int
	// start and stop are of the server.
	start, stop func()

	mu      sync.Mutex
	seats   []*seat
	fault   error
	changed chan struct{}
}

// Host returns the side of the one who listens, for so many participants in all.
func Host(listener net.Listener, invitation Invitation, size int, admit Admit) Exchange {
	h := &host{size: size, admit: admit, seats: []*seat{{}}, changed: make(chan struct{})}
	server := transport.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var p post
		if !invitation.public("guest").Equal(transport.Caller(r)) || json.NewDecoder(http.MaxBytesReader(w, r.Body, 2*maxMessage)).Decode(&p) != nil || p.From == "" {
			http.Error(w, "this is only for those who were invited", http.StatusForbidden)
			return
		}
		var a answer
		if messages, err := h.take(r.Context(), p); err != nil {
			a.Refusal = err.Error()
		} else {
			a.Messages = messages
		}
		_ = json.NewEncoder(w).Encode(a) // the guest asks again
	}), invitation.key("host"))

	var serving sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	h.start = sync.OnceFunc(func() {
		serving.Go(func() { h.fail(transport.Serve(ctx, server, listener)) })
	})
	h.stop = func() {
		cancel()
		serving.Wait()
		listener.Close()
	}
	return h
}

func (h *host) Round(ctx context.Context, message []byte) ([][]byte, error) {
	if h.round == 0 { // guests are vetted against it
		h.seats[0].messages = [][]byte{message}
		h.start()
	}
	h.round++
	return h.take(ctx, post{Round: h.round - 1, Message: message})
}

func (h *host) End(fault error) {
	defer h.stop()
	if fault != nil {
		h.fail(fault)
		return
	}
	// A guest whose connection has just broken still needs the last round.
	ctx, cancel := context.WithTimeout(context.Background(), farewell)
	defer cancel()
	h.mu.Lock()
	defer h.mu.Unlock()
	_ = h.await(ctx, func() bool { return !slices.ContainsFunc(h.seats, func(s *seat) bool { return s.heard < h.round }) })
}

func (h *host) fail(fault error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.fault == nil {
		h.fault = fault
	}
	h.announce()
}

func (h *host) announce() {
	close(h.changed)
	h.changed = make(chan struct{})
}

// await is called with the lock held.
func (h *host) await(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		if h.fault != nil {
			return h.fault
		}
		changed := h.changed
		h.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		h.mu.Lock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (h *host) messages(round int) (all [][]byte) {
	for _, s := range h.seats {
		if round < len(s.messages) {
			all = append(all, s.messages[round])
		}
	}
	return all
}

func (h *host) take(ctx context.Context, p post) ([][]byte, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, err := h.note(p)
	if err != nil {
		return nil, err
	}
	s.waiting++
	h.announce()
	err = h.await(ctx, func() bool { return len(h.messages(p.Round)) == h.size })
	defer h.announce()
	if s.waiting--; err == nil {
		s.heard = max(s.heard, p.Round+1)
		return h.messages(p.Round), nil
	}
	// Until all have come, a guest who goes may come again as another.
	if s.waiting == 0 && s.from != "" && len(h.seats) < h.size {
		h.seats = slices.DeleteFunc(h.seats, func(other *seat) bool { return other == s })
	}
	return nil, err
}

// note records a post, and returns its sender's seat.
func (h *host) note(p post) (*seat, error) {
	at := slices.IndexFunc(h.seats, func(s *seat) bool { return s.from == p.From })
	switch isFull := len(h.seats) == h.size; {
	case p.Fault != "":
		fault := fmt.Errorf("another party has given up: %.300q", p.Fault)
		if at >= 0 && isFull && h.fault == nil {
			h.fault = fault
			h.announce()
		}
		return nil, fault
	case p.Round < 0 || p.Round >= maxRounds || len(p.Message) > maxMessage:
		return nil, errors.New("the message is too long, or of no round")
	case at < 0 && (isFull || p.Round > 0):
		return nil, errors.New("every place is taken; if you were to have one, tell the others that somebody else has it")
	case at < 0:
		if err := h.admit(h.messages(0), p.Message); err != nil {
			return nil, err
		}
		at, h.seats = len(h.seats), append(h.seats, &seat{from: p.From})
	}
	s := h.seats[at]
	if p.Round > len(s.messages) {
		return nil, errors.New("a round was left out")
	} else if p.Round == len(s.messages) {
		s.messages = append(s.messages, p.Message)
	}
	return s, nil
}
