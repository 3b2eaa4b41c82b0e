package logbook

// A cut that is too short to be a break of a far link can still be one of a near gateway's URL.
// The fault is then this gateway's, and it must not name the other.

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A hitch explains a gap of up to hitchShare times the time that it lost, since a knock may meet only the end of a cut.
const hitchShare = 4

// A hitch is a wait for this gateway's link, of which lostMs were beyond its round trip.
type hitch struct {
	span
	lostMs int64
}

func (d *door) hitch(fromMs, untilMs int64) hitch {
	return hitch{span{fromMs, untilMs}, untilMs - fromMs - d.quickestMs}
}

func (h hitch) explains(g gap) bool {
	return !g.isLong() && h.fromMs <= g.untilMs && g.fromMs <= h.untilMs && hitchShare*h.lostMs >= g.untilMs-g.fromMs
}

// isLink is true of the door to most keepers only if there is no other, as with a lone replica.
func (b *Book) isLink(at Door) bool {
	toAny := Door{Gateway: string(b.cfg.Key)}
	return at == toAny || (at.URL == "" && b.doors[toAny] == nil)
}

// SuspectsLink returns this gateway's link if that may be the cause of new trouble at another's URL, and no knock at it is under way to show so.
func (b *Book) SuspectsLink(troubled Door) (link Door, suspect bool) {
	if d := b.doors[troubled]; d == nil || d.failingMs != 0 || troubled.URL == "" || b.isOwnURL(troubled) {
		return Door{}, false
	}
	for at, d := range b.doors {
		if b.isLink(at) {
			return at, len(d.unanswered) == 0
		}
	}
	return Door{}, false
}

// ownUp makes those gaps at other gateways this one's own that its link explains.
func (b *Book) ownUp(gaps []gap) {
	hitches := slices.Clone(b.hitches)
	for at, d := range b.doors {
		if b.isLink(at) && len(d.unanswered) > 0 && d.quickestMs != 0 {
			hitches = append(hitches, d.hitch(cmp.Or(d.failingMs, d.unanswered[0].sentMs), b.nowMs))
		}
	}
	for i, g := range gaps {
		if g.gateway != string(intake.MostKeepers[:]) && slices.ContainsFunc(hitches, func(h hitch) bool { return h.explains(g) }) {
			gaps[i].gateway = string(b.cfg.Key)
		}
	}
}
