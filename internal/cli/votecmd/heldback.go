package votecmd

import (
	"io"
	"sync"

	"github.com/quorumglass/quorumglass/internal/cli/command"
)

// A heldBack keeps what one of a holder's votes has to say once it is on its way, since the
// terminal is then asking for the next. It is safe for concurrent use.
type heldBack struct {
	// begun is closed by hold.
	begun chan struct{}

	mu     sync.Mutex
	isHeld bool
	writes []func() error
}

// holdingBack returns a session that writes as s does until [heldBack.hold].
func holdingBack(s command.Session) (*command.Session, *heldBack) {
	h := &heldBack{begun: make(chan struct{})}
	s.Out, s.Notes = heldWriter{h, s.Out}, heldWriter{h, s.Notes}
	return &s, h
}

// hold does nothing if h is nil.
func (h *heldBack) hold() {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.isHeld {
		h.isHeld = true
		close(h.begun)
	}
}

// release writes what was kept, in its order. The vote must have ended.
func (h *heldBack) release() error {
	for _, write := range h.writes {
		if err := write(); err != nil {
			return err
		}
	}
	return nil
}

type heldWriter struct {
	*heldBack
	to io.Writer
}

func (w heldWriter) Write(data []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.isHeld {
		return w.to.Write(data)
	}
	text := string(data)
	w.writes = append(w.writes, func() error {
		_, err := io.WriteString(w.to, text)
		return err
	})
	return len(data), nil
}
