package operator

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

const (
	// boxIdle is how long a job's box outlives its last batch.
	boxIdle     = 2 * time.Minute
	loadTimeout = 10 * time.Second
	// remembered is how many verified ballots a box remembers at least. A batch
	// that is certified again comes back within moments.
	remembered = 2048
)

// A ballotBox is what it takes to verify one job's ballots.
type ballotBox struct {
	// loaded is closed once err or the two fields after it are set.
	loaded chan struct{}
	err    error
	poll   *ballot.Poll
	member int

	idle *time.Timer

	mu            sync.Mutex
	recent, older map[uint32]ballot.Entry // verified ballots, by serial
}

// box returns the box of a job whose batches this member may sign now. It is asked
// only for jobs that are proved open, which bounds the boxes.
func (c *certifier) box(ctx context.Context, job uint64) (*ballotBox, error) {
	c.mu.Lock()
	box := c.boxes[job]
	if box == nil {
		box = c.addBox(job)
		go c.load(job, box)
	}
	c.mu.Unlock()
	select {
	case <-box.loaded:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if box.err != nil {
		return nil, box.err
	}
	if _, err := c.seats.mayCertify(job); err != nil {
		return nil, err
	}
	box.idle.Reset(boxIdle)
	return box, nil
}

// addBox needs c.mu held.
func (c *certifier) addBox(job uint64) *ballotBox {
	box := &ballotBox{loaded: make(chan struct{}), recent: make(map[uint32]ballot.Entry)}
	box.idle = time.AfterFunc(boxIdle, func() { c.drop(job, box) })
	c.boxes[job] = box
	return box
}

func errClosed(job uint64) error {
	return api.Refuse(api.Reason_REASON_TOO_LATE, "job %d takes no more ballots", job)
}

// load runs apart from the request that started it, since others may be waiting too.
func (c *certifier) load(job uint64, box *ballotBox) {
	ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
	defer cancel()
	box.err = c.fill(ctx, job, box)
	if box.err != nil {
		c.drop(job, box)
	}
	close(box.loaded)
}

// fill takes the job's key only with the log's proof. It does not wait for the
// watch, which may be behind the gateway's.
func (c *certifier) fill(ctx context.Context, id uint64, box *ballotBox) error {
	var record provedRecord
	err := c.askAround(ctx, func(ctx context.Context) (err error) {
		record, err = c.fetch(c.ledger.BeforeSeal(ctx), &api.GetJobRequest{Id: id, WithKey: true, AtLeast: api.Stage_STAGE_VOTING})
		switch stage := record.Proved.GetStage(); {
		case err != nil || stage > api.Stage_STAGE_VOTING:
			return err
		case stage < api.Stage_STAGE_VOTING:
			return api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no key yet", id)
		}
		box.poll, err = c.network.Poll(record.Proved, record.key)
		return err
	})
	job := record.Proved
	box.member = job.MemberNumber(c.public)
	switch {
	case err != nil:
		return err
	case box.member == 0:
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "this operator is not on the committee of job %d", id)
	case job.Stage > api.Stage_STAGE_VOTING:
		return errClosed(id)
	}
	c.seats.tell(id, record.News, nil)
	return nil
}

func (c *certifier) drop(job uint64, box *ballotBox) {
	c.mu.Lock()
	defer c.mu.Unlock()
	box.idle.Stop()
	if c.boxes[job] == box {
		delete(c.boxes, job)
	}
}

// close lets go of a sealed job's key and ballots.
func (c *certifier) close(job uint64) {
	c.mu.Lock()
	box := c.boxes[job]
	c.mu.Unlock()
	if box != nil {
		c.drop(job, box)
	}
}

// verify is [ballot.Poll.VerifyEach], but takes only a hash for a ballot that has passed before.
func (b *ballotBox) verify(verdicts []ballot.Verdict, serials []uint32, ballots [][]byte) {
	var unknown [][]byte
	var places []int
	for i, data := range ballots {
		if entry, ok := b.recall(serials[i]); ok && entry.Digest == ballot.Digest(data) {
			verdicts[i].Ballot, verdicts[i].Err = b.reread(entry, data)
		} else {
			unknown, places = append(unknown, data), append(places, i)
		}
	}
	for i, verdict := range b.poll.VerifyEach(unknown) {
		if verdicts[places[i]] = verdict; verdict.Err == nil {
			b.remember(verdict.Ballot.Entry)
		}
	}
}

func (b *ballotBox) reread(entry ballot.Entry, data []byte) (*ballot.Ballot, error) {
	params := b.poll.Job.Params()
	parts, err := ballot.Split(params, data)
	if err != nil {
		return nil, err
	}
	ciphertext, err := bfv.ParseCiphertext(params.Profile, params.Slots, parts.Ciphertext)
	return &ballot.Ballot{Entry: entry, Ciphertext: ciphertext}, err
}

func (b *ballotBox) recall(serial uint32) (ballot.Entry, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	entry, ok := b.recent[serial]
	if !ok {
		entry, ok = b.older[serial]
	}
	return entry, ok
}

func (b *ballotBox) remember(entry ballot.Entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.recent) == remembered {
		b.older, b.recent = b.recent, make(map[uint32]ballot.Entry)
	}
	b.recent[entry.Serial] = entry
}
