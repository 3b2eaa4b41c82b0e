package organiser

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// archiveAwaitsRelease reports whether the saved archive is from before the release, and is about to be replaced.
func archiveAwaitsRelease(p *Poll) bool {
	a := p.Archive
	return p.Released && (!a.Released || a.Stale) && a.Trouble == "" && a.TriedMs <= a.UntilMs
}

// Release makes a locked result public, for good. An election's are released together.
func (d *Desk) Release(ctx context.Context, id string) error {
	switch p, err := d.db.Polls.Get(id); {
	case err != nil:
		return err
	case p.IsElection:
		return d.releaseElection(ctx, id)
	case p.PartOf != "":
		return Problem("This is one contest of an election. Release them all together, on the election's page.")
	}
	return d.release(ctx, id)
}

func (d *Desk) release(ctx context.Context, id string) error {
	return d.asRequester(ctx, id, func(_ context.Context, c *client.Client, key ed25519.PrivateKey, number uint64) error {
		ctx, cancel := client.WithStallTimeout(ctx, longPatience) // the dealings take megabytes
		defer cancel()
		if err := organising.New(c).Release(ctx, key, number); err != nil {
			return err
		}
		return d.noteRelease(id)
	})
}

func (d *Desk) noteRelease(id string) error { return d.db.Set(id, func(p *Poll) { p.Released = true }) }

// lookForRelease finds one whose reply was lost, or that another copy of the desk made. It looks ever more seldom.
func (d *Desk) lookForRelease(ctx context.Context, c *client.Client, p *Poll) {
	age := time.Since(time.UnixMilli(p.Job.GetFinal().GetTimeMs()))
	if !p.IsLocked() || p.Stage() != Complete || d.releaseSought.within(p.ID, min(age/10, deferral)) {
		return
	}
	d.releaseSought.note(p.ID)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if proof, err := c.ReleaseProof(ctx, p.Number); proof != nil && err == nil {
		d.noteRelease(p.ID) // or else the next look does
	}
}
