package operator

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"runtime"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/bfv"
	"github.com/quorumglass/quorumglass/internal/operator/schedule"
)

// maxPrepared shares take under 2 MB each. Any more are made whole at the close.
const maxPrepared = 256

// prepareAhead does, before the close, the two thirds of a share's proof that do
// not depend on the total.
func (s *seat) prepareAhead(now stage) error {
	if _, err := s.epochKey(now); err != nil {
		return err
	}
	if err := sleep(now.ctx, preparingDelay(s.until(now.DeadlineMs))); err != nil {
		return err
	}
	if s.unhold == nil {
		select {
		case s.prepared <- struct{}{}:
			s.unhold = s.governor.Hold()
		case <-now.ctx.Done():
			return nil
		}
	}
	return s.prepare(now, schedule.Background)
}

func (s *seat) prepare(now stage, class schedule.Class) error {
	if s.prover != nil {
		return nil
	}
	key, err := s.epochKey(now)
	if err != nil {
		return err
	}
	if s.slice == nil {
		response, err := persist(now.ctx, func() (*api.GetSlicesResponse, error) {
			return s.ledger.GetSlices(now.ctx, &api.GetSlicesRequest{Job: now.Id, Members: []uint32{uint32(s.member)}})
		})
		if err != nil {
			return err
		}
		s.slice = slices.Concat(response.Slices...)
	}
	var keyDigest bfv.Digest
	copy(keyDigest[:], now.Keyed.GetKeyDigest())
	return s.compute(now, class, "prepare", func() (err error) {
		s.prover, err = s.job.PrepareShare(keyDigest, s.member, key.Secret, s.slice)
		if err == nil && class == schedule.Background {
			err = s.prover.Warm()
		}
		return err
	})
}

func (s *seat) dropPrepared() {
	if s.prover != nil {
		s.prover.Discard()
	}
	if s.unhold != nil {
		s.unhold()
		<-s.prepared
	}
	s.slice, s.prover, s.unhold = nil, nil, nil
}

func (s *seat) giveShare(now stage) error {
	if slices.ContainsFunc(now.Shares, func(share *api.Share) bool { return int(share.Member) == s.member }) {
		return nil
	}
	if err := s.awaitTurn(now); err != nil {
		return err
	}
	share, err := s.makeShare(now)
	if err != nil {
		return err
	}
	hash := sha256.Sum256(share.Proof)
	give := &api.GiveShare{Job: now.Id, Value: share.Value, ProofHash: hash[:]}
	_, err = s.write(now.ctx, &api.Write{Action: &api.Write_GiveShare{GiveShare: give}}, share.Proof)
	return err
}

// makeShare is the only place where an operator decrypts. It takes the total
// that the ledger committed and no other, and returns no share until the keys
// folder has recorded that total as the job's one answer.
func (s *seat) makeShare(now stage) (share bfv.Share, err error) {
	key, err := s.epochKey(now)
	if err != nil {
		return bfv.Share{}, err
	}
	digest := bfv.CiphertextDigest(now.total)
	if !bytes.Equal(digest[:], now.Closed.GetTotalDigest()) {
		return bfv.Share{}, errors.New("the total is not the one that the job committed")
	}
	total, err := bfv.ParseCiphertext(s.network.Profile, s.job.Params().Counters, now.total)
	if err != nil {
		return bfv.Share{}, err
	}

	recorded := make(chan error, 1)
	go func() { recorded <- key.Answer(s.job.Digest(), digest) }()
	runtime.Gosched() // on one processor, the disk must start before the proof does

	if err = s.prepare(now, schedule.Committee); err == nil {
		err = s.compute(now, schedule.Committee, "share", func() (err error) {
			share, err = s.prover.Finish(total)
			s.prover = nil
			return err
		})
	}
	if err = errors.Join(<-recorded, err); err != nil {
		return bfv.Share{}, err
	}
	return share, nil
}
