package check

import "math"

// moved checks that a poll's close was moved just as planned. Every other rule takes the
// last planned close for the real one, so no fault excuses a move that was not made.
func (j *judge) moved(p *Poll) {
	planned, logged := p.Group.Moves, p.Record.Moves
	if p.Record.Keyed == nil {
		planned = nil
	}
	for _, call := range p.moves {
		if call.Error != "" {
			j.violateIn(p, Timeliness, "could not have its close moved at %.2f s: %s", call.Sent, call.Error)
		}
	}
	if len(logged) != len(planned) || len(p.moves) != len(planned) {
		j.violateIn(p, Timeliness, "had its close moved %d times; %d moves were planned, and %d asked for", len(logged), len(planned), len(p.moves))
		return
	}
	for i, move := range logged {
		switch call := p.moves[i]; {
		case math.Abs(move.To-planned[i].To) > tolerance:
			j.violateIn(p, Timeliness, "had its close moved to %.3f s, and not to %.3f s", move.To, planned[i].To)
		case move.At > call.Answered+clockSpread:
			j.violateIn(p, Timeliness, "had a move confirmed at %.2f s that was made at %.2f s", call.Answered, move.At)
		}
	}
}
