package casting

// A voter needs a poll, its gateways and perhaps a roll's list before they can ask for a ticket.
// The gateway gives all of those from memory, and says if it may have missed some news.

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A head is the length that Q replicas gave the log, when they were asked at some time.
type head struct {
	asked  time.Time
	leaves uint64
}

// IsCurrent is false from when the gateway loses touch with the ledger until it has read what was logged meanwhile.
func (p *Path) IsCurrent() bool {
	h := p.head.Load()
	return h != nil && !p.desk.lastLostTouch().After(h.asked) && p.env.follower.Read() >= h.leaves
}

// trackHead asks for the log's head after each loss of touch.
func (p *Path) trackHead(ctx context.Context) {
	for sleep.For(ctx, p.env.Beat) == nil {
		if !p.desk.lastLostTouch().After(p.head.Load().asked) || p.desk.isOutOfTouch() {
			continue
		}
		asked := time.Now()
		asking, cancel := context.WithTimeout(ctx, intake.W)
		if tree, err := p.env.follower.Latest(asking); err == nil {
			p.head.Store(&head{asked, uint64(tree.N)})
		}
		cancel()
	}
}

// Agenda refuses until the polls from before this run are known, since a voter may take the only one there for the one that they mean.
func (p *Path) Agenda(ctx context.Context, request *api.GetAgendaRequest) (*api.GetAgendaResponse, error) {
	if !p.polls.discovery().Load() {
		return nil, errStarting
	}
	return p.env.agendas.Await(ctx, request.Roll, request.UnlessDigest), nil
}

// Settings returns the proof of the latest that the gateway has read.
func (p *Path) Settings() (*api.LogProof, error) { return p.polls.settingsProof(), p.Ready() }

// Keepers returns those of the present era, as the latest settings name them.
func (p *Path) Keepers() genesis.Keepers {
	return p.env.Network.Era().Network.KeepersUnder(p.polls.latest())
}

// HasCopy reports whether [Path.OpenPoll] can satisfy every voter without the ledger.
func (p *Path) HasCopy(id uint64) bool {
	record := p.env.follower.Known(id)
	if takesBallots(record) {
		return p.polls.isOfPresentEra(p.polls.latestCopy(record))
	}
	return p.env.agendas.IsStanding(id) || p.polls.closedCopy(id) != nil
}

// TakesBallots reports whether a poll is known to be open to voters.
func (p *Path) TakesBallots(id uint64) bool { return takesBallots(p.env.follower.Known(id)) }

// CheckEra fails if [Path.OpenPoll] gave a copy from before a handover. A voter who knows
// of the handover cannot use that, so the error must end their [Path.LookUp].
func (p *Path) CheckEra(given *api.GetJobResponse) error {
	if given != nil && !p.polls.isOfPresentEra(given) {
		return errPastCopy
	}
	return nil
}
