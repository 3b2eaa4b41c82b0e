package seat

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// nextWork returns the task that should be running now, if any.
func (s *Seat) nextWork() Kind {
	switch stage := s.round.stage; {
	case s.proved == nil:
		return 0
	case stage.Final():
		return Forget
	case stage == api.Stage_STAGE_PUBLISHING:
		return s.whilePublishing()
	case !s.canDecrypt() && s.heard.HasLost(s.member):
		return 0
	case !s.canDecrypt():
		return s.once(ReportLoss)
	case stage == api.Stage_STAGE_KEYGEN:
		return contribute(s, Deal, s.heard.GetDealings())
	case stage == api.Stage_STAGE_VOTING && s.hasAnchors():
		return s.whileVotingV2()
	case stage == api.Stage_STAGE_VOTING:
		return s.whileVoting()
	case s.answered:
		return 0
	}
	return contribute(s, Share, s.heard.GetShares())
}

func (s *Seat) once(kind Kind) Kind {
	if s.round.done[kind] {
		return 0
	}
	return kind
}

// contribute deals or gives a share in this member's turn, unless it has done so.
func contribute[M interface{ GetMember() uint32 }](s *Seat, kind Kind, accepted []M) Kind {
	if s.round.done[kind] || slices.ContainsFunc(accepted, func(m M) bool { return int(m.GetMember()) == s.member }) {
		return 0
	}
	return s.inTurn(kind)
}

// hasAnchors is true of a poll of version 2, even one that was carried into edition 3.
func (s *Seat) hasAnchors() bool { return s.proved.Spec().Version == 0 }

// whileVotingV2 anchors at the end of the epoch, so that the poll's own secret can take the epoch key's place.
func (s *Seat) whileVotingV2() Kind {
	secrets := s.config.Secrets(s.proved)
	anchored := s.round.done[Anchor] || (s.heard.AnchorOf(s.member) != nil && !s.round.unanchored)
	switch {
	case !secrets.EpochOver:
		return 0
	case !secrets.Opening:
		return Keep
	case secrets.Key && s.keyLingers():
		return VerifyAnchor
	case !anchored:
		return Anchor
	}
	return 0
}

// keyLingers reports whether an epoch key has outlasted its epoch for long, on no more than
// one replica's word that the anchor is set. That replica could else keep it on the disk.
func (s *Seat) keyLingers() bool {
	r := &s.round
	if r.done[VerifyAnchor] || r.unanchored {
		return false
	}
	if r.verifyAt.IsZero() {
		r.verifyAt = s.now.Add(releasePatience)
	}
	return s.reached(r.verifyAt)
}

func (s *Seat) whilePublishing() Kind {
	delay := s.publishingDelay(publishingRank(s.heard.GetShares(), s.member))
	if !s.reached(s.round.began.Add(delay)) {
		return 0
	}
	return s.once(Publish)
}

// window returns when the present stage began and when it is due to end. Voting
// is due at the close, though it lasts until the total is committed.
func (s *Seat) window() (from, until time.Time) {
	job := s.proved
	switch s.round.stage {
	case api.Stage_STAGE_KEYGEN:
		return time.UnixMilli(job.Drawn.TimeMs), time.UnixMilli(records.KeyedBy(job))
	case api.Stage_STAGE_VOTING:
		return time.UnixMilli(job.Keyed.TimeMs), time.UnixMilli(job.ClosesMs())
	}
	return time.UnixMilli(job.GetClosed().GetTimeMs()), time.UnixMilli(job.EndsMs())
}

func (s *Seat) deadline() time.Time {
	_, until := s.window()
	return until
}
