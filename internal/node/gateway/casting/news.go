package casting

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/gateway/news"
)

// newsQuiet outlasts the move from a dead replica to another, so that a leader's death sends no observer to the rest.
const newsQuiet = 3 * time.Second

func (e *env) hearsLog() bool { return e.follower.HeardWithin(newsQuiet) }

// News returns what serves observers. It says nothing until the path follows the log.
func (p *Path) News() *news.Feed { return p.news }

// Known returns a poll's proved record if that takes no call, and otherwise nil.
func (p *Path) Known(id uint64) *api.Job { return p.env.follower.Known(id) }
