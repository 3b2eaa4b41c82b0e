package operator

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"runtime"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

// maxPrepared shares take 300 KB each. Any more are made whole at the close.
const maxPrepared = 1024

// anchorAhead sets this member's anchor, if the job could use another. That
// leaves a twentieth of the work on its share for after the close.
func (s *seat) anchorAhead(now stage) error {
	key, err := s.epochKey(now)
	if err != nil {
		return err
	}
	s.dropPrepared()
	if wanted, err := s.awaitAnchoringTurn(now); !wanted {
		return err
	}
	select {
	case s.prepared <- struct{}{}:
		s.unhold = s.governor.Hold()
	case <-now.ctx.Done():
		return nil
	}
	slice, err := s.fetchSlice(now)
	if err != nil {
		return err
	}
	var anchor []byte
	err = s.compute(now, sched.Background, "anchor", func() (err error) {
		if s.prover, anchor, err = s.job.PrepareAnchoredShare(keyDigest(now), s.member, key.Secret, slice); err != nil {
			return err
		}
		s.anchor = sha256.Sum256(anchor)
		return s.prover.Warm()
	})
	if err != nil {
		return err
	}
	_, err = s.write(now.ctx, &api.Write{Action: &api.Write_SetAnchor{SetAnchor: &api.SetAnchor{Job: now.Id, Hash: s.anchor[:]}}}, anchor)
	return err
}

func keyDigest(now stage) (digest bfv.Digest) {
	copy(digest[:], now.Keyed.GetKeyDigest())
	return digest
}

func (s *seat) fetchSlice(now stage) ([]byte, error) {
	response, err := persist(now.ctx, func() (*api.GetSlicesResponse, error) {
		return s.ledger.GetSlices(now.ctx, &api.GetSlicesRequest{Job: now.Id, Members: []uint32{uint32(s.member)}})
	})
	return slices.Concat(response.GetSlices()...), err
}

func (s *seat) dropPrepared() {
	if s.prover != nil {
		s.prover.Discard()
	}
	if s.unhold != nil {
		s.unhold()
		<-s.prepared
	}
	s.prover, s.unhold = nil, nil
}

func (s *seat) giveShare(now stage) error {
	if slices.ContainsFunc(now.Shares, func(share *api.Share) bool { return int(share.Member) == s.member }) {
		return nil
	}
	if err := s.awaitTurn(now); err != nil {
		return err
	}
	give := &api.GiveShare{Job: now.Id}
	if s.prover != nil && bytes.Equal(s.anchor[:], now.AnchorOf(s.member)) {
		give.AnchorHash = s.anchor[:]
	} else {
		s.dropPrepared() // the anchor came too late
	}
	share, err := s.makeShare(now)
	if err != nil {
		return err
	}
	hash := sha256.Sum256(share.Proof)
	give.Value, give.ProofHash = share.Value, hash[:]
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
	total, err := bfv.ParseCiphertext(s.network.Profile, s.job.Params().Slots, now.total)
	if err != nil {
		return bfv.Share{}, err
	}

	recorded := make(chan error, 1)
	go func() { recorded <- key.Answer(s.job.Digest(), digest) }()
	runtime.Gosched() // on one processor, the disk must start before the proof does

	share, err = s.prove(now, key, total)
	if err = errors.Join(<-recorded, err); err != nil {
		return bfv.Share{}, err
	}
	return share, nil
}

// prove spends the anchored prover, or does without if there is none.
func (s *seat) prove(now stage, key *keyring.Key, total *bfv.Ciphertext) (share bfv.Share, err error) {
	var slice []byte
	if s.prover == nil {
		if slice, err = s.fetchSlice(now); err != nil {
			return bfv.Share{}, err
		}
	}
	err = s.compute(now, sched.Committee, "share", func() (err error) {
		prover := s.prover
		if s.prover = nil; prover == nil {
			if prover, err = s.job.PrepareShare(keyDigest(now), s.member, key.Secret, slice); err != nil {
				return err
			}
		}
		share, err = prover.Finish(total, now.Closed.GetWithheld())
		return err
	})
	return share, err
}
