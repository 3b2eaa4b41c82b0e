package organiser

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A lookout remembers which members of each poll's committee were last found away. It is not saved, since it soon goes stale.
type lookout struct {
	asked moments
	away  sync.Map // of []uint32, by poll
}

// look asks once in the network's away time, which is as soon as the ledger notices. If it gets no answer, presence is unknown.
func (l *lookout) look(ctx context.Context, c *client.Client, p *Poll) {
	if l.asked.within(p.ID, time.Duration(c.Genesis().AwayAfterMs)*time.Millisecond) {
		return
	}
	l.asked.note(p.ID)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if away, err := c.Away(ctx, p.Job); err == nil {
		l.away.Store(p.ID, away)
	} else {
		l.away.Delete(p.ID)
	}
}

// report returns a poll's presence, or nil if that is unknown or no longer matters, and any warning.
func (l *lookout) report(p *Poll) (*records.Presence, string) {
	found, isKnown := l.away.Load(p.ID)
	away, _ := found.([]uint32)
	presence := records.PresenceOf(p.Job, away)
	if !isKnown || !records.NeedsMembers(p.Job) {
		return nil, warningOf(presence)
	}
	return &presence, warningOf(presence)
}

func warningOf(p records.Presence) string {
	switch p.Danger {
	case records.AtRisk:
		return fmt.Sprintf("Some of the computers that guard this poll's key are switched off, or have lost their part. If fewer than %d are left, the votes cannot be counted. "+
			"Tell whoever runs the network now: the poll's technical record, on its public page, names those that are missing.", p.Threshold)
	case records.TooFewPresent:
		return "Too many of the computers that guard this poll's key are switched off. The votes cannot be counted unless they come back. " +
			"Tell whoever runs the network now. If they will not be back before the close, duplicate the poll, and launch the copy."
	case records.Doomed:
		return "Too many of the computers that guard this poll's key have lost their part, so the votes cannot be counted. Duplicate the poll, and launch the copy."
	}
	return ""
}

func (d *Desk) watchCommittee(ctx context.Context, p *Poll) {
	if !records.NeedsMembers(p.Job) {
		return
	}
	if c, err := d.connect(); err == nil { // tend reports it otherwise
		d.lookout.look(ctx, c, p)
	}
}
