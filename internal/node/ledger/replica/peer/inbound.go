package peer

import (
	"bufio"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	receiptInterval  = 250 * time.Millisecond
	arrivingInterval = 100 * time.Millisecond
	// tenure is how long after its last message a process keeps its identity
	// from a newcomer, unless its stream ends first.
	tenure     = 1500 * time.Millisecond
	maxRetired = 64
)

// inbound admits one process at a time under a member's identity. A second one
// must wait while the first is heard from. Once it has taken over, the first is
// refused for good: it may only have been paused, and the two would vote twice.
type inbound struct {
	mu      sync.Mutex
	boot    string
	stream  io.Closer // nil once it has ended
	heard   time.Time
	retired []string

	requests atomic.Int64 // being served, of any of its processes
}

// refusal returns the HTTP status with which to turn a process away, or zero.
func (in *inbound) refusal(boot string) int {
	switch {
	case slices.Contains(in.retired, boot):
		return http.StatusConflict
	case boot != in.boot && in.stream != nil && time.Since(in.heard) < tenure:
		return http.StatusLocked
	}
	return 0
}

func (in *inbound) check(boot string) int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.refusal(boot)
}

// admit makes stream the member's only one, if it may be.
func (in *inbound) admit(boot string, stream io.Closer) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.refusal(boot) != 0 {
		return false
	}
	if in.stream != nil {
		in.stream.Close()
	}
	if in.boot != "" && in.boot != boot {
		in.retired = append(in.retired[max(0, len(in.retired)+1-maxRetired):], in.boot)
	}
	in.boot, in.stream, in.heard = boot, stream, time.Now()
	return true
}

// hear notes a message, and reports whether its stream is still the member's.
func (in *inbound) hear(stream io.Closer, now time.Time) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.stream == stream {
		in.heard = now
	}
	return in.stream == stream
}

// leave reports whether the stream that ended was still the member's.
func (in *inbound) leave(stream io.Closer) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.stream != stream {
		return false
	}
	in.stream = nil
	return true
}

func (n *Network) serveStream(w http.ResponseWriter, r *http.Request) {
	from, boot, addresses := n.Caller(r), r.Header.Get(bootHeader), r.Header.Values(addressesHeader)
	in := n.callers[from]
	process, err := bootOf(r.Header)
	if err != nil || len(addresses) != len(n.links) {
		http.Error(w, "a stream must name its process and the members' addresses", http.StatusBadRequest)
		return
	}
	if err := checkProtocol(r.Header, leastProtocol); err != nil {
		http.Error(w, err.Error(), http.StatusPreconditionFailed)
		return
	}
	if status := in.check(boot); status != 0 {
		http.Error(w, "another process is running with your identity", status)
		return
	}
	n.introduce(w.Header())
	control := http.NewResponseController(w)
	if control.Flush() != nil {
		return
	}

	// The caller sends nothing until it has our answer. Waiting for that keeps
	// a late request from a dead process from unseating its successor.
	body := bufio.NewReaderSize(r.Body, 32<<10)
	if _, err := body.Peek(1); err != nil || !in.admit(boot, r.Body) {
		return
	}
	defer func() {
		if in.leave(r.Body) {
			n.cfg.Disconnected(from)
		}
	}()
	n.book.learn(from, addresses)
	n.links[from].called(process, addresses[from])

	var receiptAt time.Time
	receipt := func(now time.Time) error {
		if now.Sub(receiptAt) < receiptInterval {
			return nil
		}
		receiptAt = now
		if _, err := w.Write([]byte{0}); err != nil {
			return err
		}
		return control.Flush()
	}
	// On a thin link a whole frame can take longer than either end would wait.
	var toldAt time.Time
	frames := frameReader{r: body, midway: func() error {
		now := time.Now()
		if now.Sub(toldAt) >= arrivingInterval {
			toldAt = now
			n.cfg.Arriving(from)
		}
		return receipt(now)
	}}
	for {
		m, err := frames.next()
		now := time.Now()
		if err != nil || !in.hear(r.Body, now) {
			return
		}
		m.From, m.To, toldAt = from, n.cfg.Self, now
		n.cfg.Receive(m)
		if receipt(now) != nil {
			return
		}
	}
}
