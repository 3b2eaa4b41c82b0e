package organiser

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// A poll is on the floor if the room's screen shows it: a meeting's motion, or another poll of the roll that the chair has put there.

const (
	// floorPace is how often its turnout is read while a screen is watching, which one does for watchLasts after it asks.
	floorPace  = 200 * time.Millisecond
	watchLasts = 5 * time.Second
)

// Show puts a poll of a standing roll, such as one that took advance votes, in front on the room's screen, or takes it off.
func (d *Desk) Show(id string, isShown bool) error {
	return d.db.Change(id, func(tx *store.Tables, p *Poll) error {
		if p.Shown = (store.Shown{}); !isShown {
			return nil
		}
		if p.Standing == nil || p.IsRoll || p.IsElection || p.Stage() == Draft || p.MarkedAside {
			return Problem("Only a poll that was launched on a standing roll can go on the room's screen.")
		}
		others, err := tx.Polls.OnRoll(p)
		for _, other := range others {
			p.Shown.NewsMs = max(p.Shown.NewsMs, newsMs(other)+1)
		}
		p.Shown.AtMs = time.Now().UnixMilli()
		return err
	})
}

// noteWatched is for a roll whose polls a screen has asked for.
func (d *Desk) noteWatched(front string) {
	d.watched.note(front)
	select {
	case d.watching <- struct{}{}:
	default:
	}
}

// followFloor keeps the room's figures fresh. [Desk.tend] reads each poll only in its turn, behind all the others.
// It goes no faster than the screens ask, so a console with no meeting does nothing here.
func (d *Desk) followFloor(ctx context.Context) {
	var reads sync.WaitGroup
	defer reads.Wait()
	var underWay sync.Map
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.watching:
		}
		for _, p := range d.onTheFloor() {
			if _, isBusy := underWay.LoadOrStore(p.ID, nil); !isBusy {
				reads.Go(func() {
					defer underWay.Delete(p.ID)
					d.readTurnout(ctx, p)
				})
			}
		}
		rest(ctx, floorPace)
	}
}

func (d *Desk) onTheFloor() (open []*Poll) {
	for front := range d.watched.byPoll.Range {
		p, err := d.db.Polls.Get(front.(string))
		if err != nil || !d.watched.within(p.ID, watchLasts) {
			d.watched.forget(front.(string))
			continue
		}
		polls, _ := d.db.Polls.OnRoll(p) // if the disk fails, so does the screen
		for _, p := range polls {
			if (p.InMeeting || p.Shown.AtMs != 0) && p.Number != 0 && !p.Job.GetStage().Final() {
				open = append(open, p)
			}
		}
	}
	return open
}

// readTurnout leaves any trouble for [Desk.tend] to report.
func (d *Desk) readTurnout(ctx context.Context, p *Poll) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, err := d.connect()
	if err != nil {
		return
	}
	if job, err := c.Job(ctx, p.Number); err == nil && !proto.Equal(job, p.Job) {
		d.noteRecord(p.ID, job)
	}
}
