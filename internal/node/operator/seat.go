package operator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// The replica being watched is checked between these two before a deadline,
	// which leaves time to move to another, and again if the news is overdue.
	checkFrom, checkUntil = 900 * time.Millisecond, 700 * time.Millisecond
	overdueAfter          = 200 * time.Millisecond
)

var errKeyLost = errors.New("the epoch key that this job pinned is lost, so this member is absent")

// A seat is this operator's place on one committee. Its goroutine does the work
// of one stage after another, and drops whatever the ledger has moved past.
type seat struct {
	*node
	log    *slog.Logger
	member int

	// The watcher's goroutine owns these, and hands over each stage through next.
	stage    api.Stage
	endStage context.CancelFunc
	next     chan stage

	// The seat's goroutine owns these.
	job      *bfv.Job
	prover   *bfv.ShareProver // of a share that rests on anchor
	anchor   [sha256.Size]byte
	prepared chan struct{}
	unhold   func() // set while the seat has a place in prepared
}

// A stage is a job's record as a stage began, and a context that ends with it.
type stage struct {
	ctx   context.Context
	began time.Time
	total []byte
	*api.Job
}

func newSeat(n *node, job *api.Job, prepared chan struct{}) *seat {
	member := job.MemberNumber(n.public)
	return &seat{
		node: n, log: n.log.With("job", job.Id, "member", member), member: member,
		endStage: func() {}, next: make(chan stage, 1), prepared: prepared,
	}
}

// advance never waits. A stage that the seat has not yet begun is passed over.
func (s *seat) advance(ctx context.Context, update *api.WatchJobsResponse_Update) {
	if update.Job.Stage <= s.stage {
		return
	}
	s.endStage()
	select {
	case <-s.next:
	default:
	}
	s.stage = update.Job.Stage
	if !s.stage.Final() {
		ctx, s.endStage = context.WithCancel(ctx)
	}
	s.next <- stage{ctx, time.Now(), update.Total, update.Job}
}

func (s *seat) run(ctx context.Context) {
	defer s.dropPrepared()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-s.next:
			if now.Stage.Final() {
				s.log.Debug("job ended", "stage", now.Stage.Name())
				return
			}
			s.serve(now)
			s.awaitEnd(now)
		}
	}
}

// serve does a stage's work, and tries again for as long as that may help.
func (s *seat) serve(now stage) {
	for pause := retryPause; ; pause = min(2*pause, time.Minute) {
		err := s.work(now)
		reason := api.ReasonOf(err)
		if err == nil || now.ctx.Err() != nil || reason == api.Reason_REASON_TOO_LATE || reason == api.Reason_REASON_DUPLICATE {
			return
		}
		s.metrics.failures.WithLabelValues(now.Stage.Name()).Inc()
		s.log.Error("cannot do this member's part", "stage", now.Stage.Name(), "error", err)
		if errors.Is(err, errKeyLost) || errors.Is(err, keyring.ErrOtherTotal) || sleep.For(now.ctx, pause) != nil {
			return
		}
	}
}

func (s *seat) work(now stage) (err error) {
	if s.job == nil {
		if s.job, err = s.network.Job(now.Job); err != nil {
			return err
		}
	}
	switch now.Stage {
	case api.Stage_STAGE_KEYGEN:
		return s.deal(now)
	case api.Stage_STAGE_VOTING:
		return s.anchorAhead(now)
	case api.Stage_STAGE_DECRYPTING:
		return s.giveShare(now)
	case api.Stage_STAGE_PUBLISHING:
		return s.publish(now)
	}
	return nil
}

// awaitEnd waits for the stage to end. The replica being watched may be paused
// or cut off, and a missed keepalive would show that only seconds after a close.
func (s *seat) awaitEnd(now stage) {
	if sleep.For(now.ctx, s.until(now.DeadlineMs)-between(checkUntil, checkFrom)) == nil {
		s.ledger.Check()
	}
	wait := s.until(now.DeadlineMs) + overdueAfter
	for again := overdueAfter; sleep.For(now.ctx, wait) == nil; wait = again {
		s.ledger.Check()
		again = min(2*again, watchKeepalive)
	}
}

// epochKey returns the key that the job pinned at its draw.
func (s *seat) epochKey(now stage) (*keyring.Key, error) {
	pinned := now.Drawn.Committee[s.member-1].GetKey()
	key := s.keys.Key(pinned.GetEpoch())
	if key == nil || !bytes.Equal(key.Digest[:], pinned.Digest) {
		return nil, errKeyLost
	}
	return key, nil
}

// compute runs work in its turn, by the stage's deadline, and times it.
func (s *seat) compute(now stage, class sched.Class, name string, work func() error) error {
	return s.cpu.Do(now.ctx, class, time.UnixMilli(now.DeadlineMs), s.metrics.timed(name, work))
}

func (s *seat) deal(now stage) error {
	if slices.ContainsFunc(now.Dealings, func(d *api.Dealing) bool { return int(d.Member) == s.member }) {
		return nil
	}
	if _, err := s.epochKey(now); err != nil {
		return err
	}
	if err := s.awaitTurn(now); err != nil {
		return err
	}
	keys, err := s.committeeKeys(now)
	if err != nil {
		return err
	}
	var dealing []byte
	var hash [sha256.Size]byte
	err = s.compute(now, sched.Committee, "deal", func() (err error) {
		dealing, err = s.job.Deal(s.member, keys)
		hash = sha256.Sum256(dealing)
		return err
	})
	if err != nil {
		return err
	}
	_, err = s.write(now.ctx, &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: now.Id, Hash: hash[:]}}}, dealing)
	return err
}

// committeeKeys fetches the members' epoch keys. Deal checks them against the job.
func (s *seat) committeeKeys(now stage) ([]*bfv.OperatorKey, error) {
	request := new(api.GetBlobsRequest)
	for _, member := range now.Drawn.Committee {
		request.Hashes = append(request.Hashes, member.GetKey().GetHash())
	}
	response, err := persist(now.ctx, func() (*api.GetBlobsResponse, error) { return s.ledger.GetBlobs(now.ctx, request) })
	if err != nil {
		return nil, err
	}
	keys := make([]*bfv.OperatorKey, len(response.Blobs))
	for i, blob := range response.Blobs {
		if keys[i], err = bfv.ParseOperatorKey(s.network.Profile, blob); err != nil {
			return nil, fmt.Errorf("the key of member %d: %w", i+1, err)
		}
	}
	return keys, nil
}

func (s *seat) publish(now stage) error {
	s.dropPrepared()
	delay := time.Duration(publishingRank(now.Job, s.member)) * s.config.BackupDelay
	if err := sleep.For(now.ctx, delay-time.Since(now.began)); err != nil {
		return err
	}
	counts, err := records.Tally(s.job.Params(), now.Closed, now.Shares)
	if err != nil {
		return err
	}
	s.metrics.publishes.Inc()
	_, err = s.write(now.ctx, &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: now.Id, Counts: counts}}}, nil)
	return err
}
