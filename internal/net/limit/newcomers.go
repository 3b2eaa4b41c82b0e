package limit

// Nothing says which poll a connection is for until its handshake is done. But a crowd comes all at once, and other polls' voters
// go on coming while it waits. So every other place goes to the latest caller who is not part of that backlog.

import "time"

// mostWhoGaveUp bounds each of the two sets of such callers.
const mostWhoGaveUp = 1 << 15

// newcomers are a lobby's connections whose callers had not been waiting there. The zero value has none.
type newcomers struct {
	stack  []guest
	isNext bool
	// gaveUp has callers who hung up as they waited. They dial again, and would pass for new. The second set is the older.
	gaveUp [2]map[Caller]bool
}

// add is for a caller who has no other connection waiting.
func (n *newcomers) add(g guest) {
	n.dropOld()
	if caller := g.conn.caller; !n.gaveUp[0][caller] && !n.gaveUp[1][caller] {
		n.stack = append(n.stack, g)
	}
}

func (n *newcomers) dropOld() {
	for len(n.stack) > 0 && time.Since(n.stack[0].came) > inOrderUpTo {
		n.stack[0], n.stack = guest{}, n.stack[1:]
	}
}

func (n *newcomers) noteGaveUp(caller Caller) {
	if n.gaveUp[0] == nil || len(n.gaveUp[0]) == mostWhoGaveUp {
		n.gaveUp = [2]map[Caller]bool{{}, n.gaveUp[0]}
	}
	n.gaveUp[0][caller] = true
}

// next returns the latest who still waits. It returns nil every other time, and if there is none.
func (n *newcomers) next(waits func(*Conn) bool) *Conn {
	if n.isNext = !n.isNext; n.isNext {
		return nil
	}
	for n.dropOld(); len(n.stack) > 0; {
		last := len(n.stack) - 1
		c := n.stack[last].conn
		if n.stack[last], n.stack = (guest{}), n.stack[:last]; waits(c) {
			return c
		}
	}
	return nil
}
