package bundler

import (
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// firstAllowance is how many ballots may set out over a link of which nothing is known.
	firstAllowance = 16
	// uplinkTime is how much of the link's time may be booked. A store's first word is then still good when its last comes.
	uplinkTime = intake.HeldLife / 5
)

// An uplink finds how many ballots the way to a shard has been shown to carry in uplinkTime. On a good link one round trip shows enough.
type uplink struct {
	mu               sync.Mutex
	allowed, carried int
	// slow counts the stores that crawled for longer than uplinkTime.
	slow int
}

// begin notes that a store sets out. Call signed if Q boxes sign for it, with whether its bytes were seen
// to crawl: a store that is slow for any other reason says nothing of the link. That returns the allowance.
func (u *uplink) begin(ballots int) (signed func(crawled bool) int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	began, before, slowBefore := time.Now(), u.carried, u.slow
	return func(crawled bool) int {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.carried += ballots
		took, meanwhile := max(time.Since(began), time.Millisecond), u.carried-before
		shown := int(time.Duration(meanwhile) * uplinkTime / took)
		switch {
		case crawled && took > uplinkTime:
			u.allowed = max(shown, 2)
			u.slow++
		case u.slow != slowBefore:
			// A slow store has ended meanwhile, and most of its ballots may have crossed before this one set out.
		case crawled:
			u.allowed = max(u.allowed, shown)
		default:
			u.allowed = max(u.allowed, shown, 2*meanwhile)
		}
		return u.allowed
	}
}
