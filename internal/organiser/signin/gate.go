package signin

import (
	"context"
	"errors"
	"net/http"

	"github.com/quorumglass/quorumglass/internal/organiser"
)

// CallbackPath is where the provider sends a browser back to.
const CallbackPath = "/callback"

// mostAtOnce sign-ins may be with the provider or the store. Others wait their turn, within patience.
const mostAtOnce = 32

// A Gate sends a browser to the provider, and says who came back. The members' site and a shared console each have one.
type Gate struct {
	provider *provider
	turns    chan struct{}
}

// NewGate reads the provider's settings. It has no use for the config's Admit and Log.
func NewGate(ctx context.Context, config Config) (*Gate, error) {
	provider, err := discover(ctx, config)
	if err != nil {
		return nil, err
	}
	return &Gate{provider, make(chan struct{}, mostAtOnce)}, nil
}

// Begin redirects to the provider. With "anew" in the query, that lets them choose another account.
func (g *Gate) Begin(w http.ResponseWriter, r *http.Request) {
	http.Redirect(w, r, g.provider.pageFor(beginAttempt(w, r), r.URL.Query().Has("anew")), http.StatusSeeOther)
}

// Finish takes a request for [CallbackPath], and calls admit if the provider vouches for somebody.
func (g *Gate) Finish(r *http.Request, admit func(organiser.Visitor) error) error {
	attempt, ok := resumeAttempt(r)
	if !ok {
		return organiser.Problem("This sign-in was begun too long ago, or in another browser, or without cookies.")
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	select {
	case g.turns <- struct{}{}:
		defer func() { <-g.turns }()
	case <-ctx.Done():
		return errors.New("too many are signing in at once")
	}
	visitor, err := g.provider.identify(ctx, attempt, r.URL.Query())
	if err != nil {
		return err
	}
	return admit(visitor)
}
