package line

// A ballot that weighs more than its poll has left is refused, unless it is itself among
// what the poll has counted. No leaf proves that it is not. So Q replicas are asked, after
// the weight was proved: an honest one among them has all the batches that make up that weight.

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// maxConfirmed is so few serials that no honest answer about them is cut off.
const maxConfirmed = 64

// Confirm is a LookUp of which Q replicas must agree on the answer: on whether it
// [Decides] any of the serials. Answer with Confirmed.
type Confirm struct {
	Poll    uint64
	Serials []uint32
}

func (Confirm) action() {}

// Decides reports whether some leaves show any of the serials to be spent.
func (c Confirm) Decides(fates *evidence.Fates) bool { return fates.Spent(c.Serials) != nil }

// confirmHeavy asks after the ballots that no longer fit, unless such a question is under way.
func (l *lane) confirmHeavy() {
	if l.confirming != nil {
		return
	}
	var serials []uint32
	for _, b := range l.ballots {
		if l.tooHeavy(b) && len(serials) < maxConfirmed {
			l.confirming, serials = append(l.confirming, b), append(serials, b.Serial)
		}
	}
	if serials != nil {
		l.question = Confirm{l.ID, serials}
		l.lines.act(l.question)
	}
}

func (l *lane) tooHeavy(b *Ballot) bool {
	return b.inLine && b.state != answered && b.Weight > l.room && !l.spent.has(b.Serial)
}

// Confirmed reports the answer to a Confirm, or that too few replicas agreed on one.
// It is then asked again after the next look-up.
func (ls *Lines) Confirmed(now time.Time, poll uint64, fates *evidence.Fates, err error) {
	l := ls.lane(poll)
	asked := l.confirming
	l.confirming = nil
	defer ls.advance(now, l)
	if err != nil {
		return
	}
	l.learn(fates)
	if l.question.Decides(fates) {
		return // what it leaves out is one replica's word
	}
	for _, b := range asked {
		if l.tooHeavy(b) {
			l.refuseHeavy(b)
		}
	}
	l.confirmHeavy()
}

func (l *lane) refuseHeavy(b *Ballot) {
	if b.offered {
		l.wasted[b.Serial]++
	}
	l.answer(b, nil, api.Refuse(api.Reason_REASON_OVER_WEIGHT, "poll %d has no room left for this ballot's weight", l.ID))
}
