package observing

// A gateway may send only the leaves that follow a poll's record, each under a checkpoint of its own.
// It can keep some back, but can add none: the order of milestones shows a gap, and a recheck shows a missing end.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// A tiding is a leaf that was proved in an era. After a reset, an earlier era's leaves may be of another log.
type tiding struct {
	evidence.Event
	era *era.Era
}

// hearNews proves each leaf of an awaited poll once, though every stream brings it.
func (o *Observer) hearNews(news *api.LogNews) {
	network := o.client.Evidence()
	for _, proof := range news.Proofs {
		for _, leaf := range proof.GetLeaves() {
			claimed := new(api.Event)
			if wire.Unmarshal(leaf.GetData(), claimed) != nil || !o.lacks(claimed.Job, leaf.GetIndex()) {
				continue
			}
			heard := tiding{evidence.Event{Event: claimed, Index: leaf.GetIndex()}, network.Era()}
			o.tell(heard, network.CheckLeaf(proof.Checkpoint, leaf) == nil)
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if news.From > o.covered { // as when the first stream begins, or all have moved to gateways that have just started
		for _, waiters := range o.waiters {
			for w := range waiters {
				w.said.missed = true
				w.wake()
			}
		}
	}
	o.covered = max(o.covered, news.Next)
}

func (w *waiter) has(index uint64) bool {
	return slices.ContainsFunc(w.said.news, func(t tiding) bool { return t.Index == index })
}

func (o *Observer) lacks(id, index uint64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for w := range o.waiters[id] {
		if !w.has(index) {
			return true
		}
	}
	return false
}

// tell takes a leaf that is not proved for a reason to look, since it may be of an era that has just begun.
func (o *Observer) tell(heard tiding, proved bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for w := range o.waiters[heard.Job] {
		switch {
		case !proved:
			w.said.missed = true
		case !w.has(heard.Index):
			w.said.news = append(w.said.news, heard)
			if heard.GetSealed() != nil || heard.GetFinal() != nil {
				continue // there is nothing to do until the next leaf
			}
		}
		w.wake()
	}
}

// takeNews adds what the streams have proved to the record, and looks up what they may have missed.
func (o *observation) takeNews(ctx context.Context, said said) error {
	present := o.observer.client.Evidence().Era()
	var events []evidence.Event
	for _, heard := range said.news {
		if heard.era == present {
			events = append(events, heard.Event)
		}
	}
	missed := said.missed || len(events) < len(said.news) || o.era != present
	if o.era == present && !o.extend(events) {
		missed = true
	}
	// A liar could otherwise have every poll looked up without a pause.
	if missed && !o.job.Record.GetStage().Final() && time.Since(o.lookedUp) >= recheckAfterClose {
		select {
		case o.observer.lookingUp <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		err := o.recheck(ctx, api.Stage_STAGE_UNSPECIFIED)
		<-o.observer.lookingUp
		o.lookedUp = time.Now()
		return err
	}
	return nil
}

// extend adds proved milestones and notes to the record, and reports whether they follow it.
func (o *observation) extend(events []evidence.Event) bool {
	job, notes, err := extended(o.job, events)
	if err != nil {
		return false
	}
	o.endedByNews = o.endedByNews || (job != o.job && job.Record.GetStage().Final())
	o.job, o.notes = job, longer(o.notes, notes)
	return true
}

func extended(job *evidence.Job, events []evidence.Event) (_ *evidence.Job, notes []*api.LeftInLine, err error) {
	var milestones []evidence.Event
	events = slices.SortedFunc(slices.Values(events), func(a, b evidence.Event) int { return cmp.Compare(a.Index, b.Index) })
	for _, event := range slices.CompactFunc(events, func(a, b evidence.Event) bool { return a.Index == b.Index }) {
		switch {
		case event.GetJob() != job.Record.GetId():
		case event.GetLeftInLine() != nil:
			notes = append(notes, event.GetLeftInLine())
		case evidence.IsMilestone(event.Event) && event.Index > lastLeaf(job.Record):
			milestones = append(milestones, event)
		}
	}
	if last := len(milestones) - 1; last >= 0 && milestones[last].GetFinal() != nil {
		milestones = milestones[:last] // its payment is in the next run
	}
	if len(milestones) > 0 {
		job, err = job.With(milestones)
	}
	return job, notes, err
}

func lastLeaf(record *api.Job) uint64 { return record.Leaves[len(record.Leaves)-1] }

// A finding is what one gateway proves of a poll whose record was known in part.
type finding struct {
	job   *evidence.Job
	notes []*api.LeftInLine
	// total is unchecked.
	total []byte
	era   *era.Era
	// byNews says that it is as far as the gateway had read the log.
	byNews bool
}

// findAt lets a gateway answer from the log that it follows, if a record is known that is of the present era.
func (c *Client) findAt(ctx context.Context, g *client.Gateway, known finding, request *api.GetJobRequest) (found finding, err error) {
	network := c.Evidence()
	if found.era, request.WithProof = network.Era(), true; known.job != nil && known.era == found.era {
		request.KnownLeaf = lastLeaf(known.job.Record)
	}
	response, err := g.Ledger.GetJob(ctx, request)
	if err == nil && response.News != nil && request.KnownLeaf > 0 {
		if found.job, found.notes, err = readNews(network, known.job, response.News); err == nil {
			found.total, found.byNews = response.Total, true
			return found, nil
		}
		request.KnownLeaf = 0 // an honest gateway may have read them before a handover
		response, err = g.Ledger.GetJob(ctx, request)
	}
	if err != nil {
		return found, err
	}
	proven, err := c.JobIn(g, request.Id, response)
	if err == nil {
		found.notes, err = network.Notes(request.Id, response.Notes)
		err = client.FalseAnswer(err)
	}
	found.job, found.total = proven.Job, response.Total
	return found, err
}

func readNews(network *evidence.Network, job *evidence.Job, news *api.LogNews) (*evidence.Job, []*api.LeftInLine, error) {
	var all []evidence.Event
	for _, proof := range news.Proofs {
		events, err := network.Events(proof)
		if err != nil {
			return nil, nil, err
		}
		all = append(all, events...)
	}
	return extended(job, all)
}

func (o *observation) known() finding { return finding{job: o.job, era: o.era} }

// lookUpNotes is [Client.ShutOut] for a poll whose end the gateways have only just read, so that their logs have all that there is.
func (o *observation) lookUpNotes(ctx context.Context, record *api.Job) []*api.LeftInLine {
	c, known := o.observer.client, o.known()
	if !client.LacksNote(record, o.notes) {
		return o.notes
	}
	if !o.endedByNews {
		known = finding{}
	}
	return longer(o.notes, c.awaitNotes(ctx, record, known))
}

// notesOf asks a second gateway if a note is missing, since no proof shows that there is none.
func (c *Client) notesOf(ctx context.Context, record *api.Job, known finding) ([]*api.LeftInLine, error) {
	return client.Ask(ctx, c.Client, client.Question[[]*api.LeftInLine]{
		First: rand.Uint64(),
		Put: func(ctx context.Context, g *client.Gateway) ([]*api.LeftInLine, error) {
			found, err := c.findAt(ctx, g, known, &api.GetJobRequest{Id: record.GetId()})
			return found.notes, err
		},
		Doubt: func(notes []*api.LeftInLine) bool { return client.LacksNote(record, notes) },
		Merge: longer,
	})
}

// awaitNotes does not wait long. They only say how many were left in line, and without them a result says that this is not known.
func (c *Client) awaitNotes(ctx context.Context, record *api.Job, known finding) []*api.LeftInLine {
	if !client.LacksNote(record, nil) {
		return nil
	}
	ctx, cancel := client.WithStallTimeout(ctx, client.GraveWait)
	defer cancel()
	notes, _ := c.notesOf(ctx, record, known)
	return notes
}

func longer(a, b []*api.LeftInLine) []*api.LeftInLine {
	if len(b) > len(a) {
		return b
	}
	return a
}
