package check

import "github.com/quorumglass/quorumglass/internal/lab/history"

// A turn is one voter's first ballot, which is number 0, or one of their changes. One ballot may be acknowledged for each.
type turn struct{ serial, number int }

func turnOf(cast history.Cast) turn { return turn{cast.Serial, cast.Turn} }

// receiptFor returns the ballot that was acknowledged for a turn.
func (p *Poll) receiptFor(t turn) (history.Cast, bool) {
	if last, ok := p.Acknowledged[t.serial]; ok && last.Turn == t.number {
		return last, true
	}
	earlier, ok := p.replaced[t]
	return earlier, ok
}

// acknowledge takes a voter's ballots in any order.
func (p *Poll) acknowledge(cast history.Cast) {
	last, voted := p.Acknowledged[cast.Serial]
	if voted && cast.Turn < last.Turn {
		cast, last = last, cast
	}
	if p.Acknowledged[cast.Serial] = cast; voted && last.Turn < cast.Turn {
		p.replaced[turnOf(last)] = last
	}
}

// lacksParent reports whether cast changes a ballot that was never acknowledged.
func (p *Poll) lacksParent(cast history.Cast) bool {
	_, hasParent := p.receiptFor(turn{cast.Serial, cast.Turn - 1})
	return cast.Turn > 0 && !hasParent
}

// wrongChange describes why a change should have had no receipt.
func (p *Poll) wrongChange(cast history.Cast) string {
	if cast.Turn == 0 || cast.Receipt == "" {
		return ""
	}
	switch {
	case cast.Turn > p.Group.Changes.Allowed:
		return "more changes acknowledged than it allows"
	case p.lacksParent(cast):
		return "changes acknowledged to ballots that were not"
	case cast.Sent >= p.Closes+clockSpread:
		return "late changes that were acknowledged"
	}
	return ""
}
