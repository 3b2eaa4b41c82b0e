package ledger

import (
	"cmp"
	"context"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/leap"
)

func (cfg Config) clockGuard() *leap.Guard {
	if cfg.Machine == nil {
		return leap.New(time.Now)
	}
	return leap.Resume(time.Now, cfg.Machine, cfg.DataDir)
}

// mindClock leaves a lone replica's next run the time that this one believes, and says so if it believes none.
func (n *node) mindClock(ctx context.Context) {
	if n.leaps == nil {
		return
	}
	look := func() {
		if err := cmp.Or(n.leaps.Check(), n.leaps.Note()); err != nil {
			n.log.Warn("this replica cannot vouch for its clock", "error", err)
		}
	}
	look()
	every(ctx, leap.Slack/4, look)
}
