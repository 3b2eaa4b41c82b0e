package casting

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/gateway/news"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// newsQuiet outlasts the move from a dead replica to another, so that a leader's death sends no observer to the rest.
const newsQuiet = 3 * time.Second

func (e *env) hearsLog() bool { return e.follower.HeardWithin(newsQuiet) }

// News returns what serves observers, or nil until the path is ready.
// It is nil before edition 5 too, when an observer's only early word of shares is a replica's.
func (p *Path) News() *news.Feed {
	if p.Ready() != nil || !p.env.edition.isAtLeast(genesis.FifthEdition) {
		return nil
	}
	return p.news
}

// Known returns a poll's proved record if that takes no call, and otherwise nil.
func (p *Path) Known(id uint64) *api.Job { return p.env.follower.Known(id) }
