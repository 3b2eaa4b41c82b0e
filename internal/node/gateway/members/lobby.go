package members

import (
	"net"
	"net/netip"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/limit"
)

// lobbySize has room for all the operators of a large network to dial at once.
const lobbySize = 4096

// A lobby holds the connections that are not known to be an operator's. It never
// turns a newcomer away, or whoever filled it would keep the members out. When it
// is full it closes the oldest connection of the address that has the most.
type lobby struct {
	room    int
	callers map[limit.Caller][]waiting // oldest first
	entered uint64
}

type waiting struct {
	conn  net.Conn
	order uint64
}

func newLobby(size int) lobby { return lobby{room: size, callers: map[limit.Caller][]waiting{}} }

func callerOf(conn net.Conn) limit.Caller {
	address, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	return limit.CallerAt(address.Addr())
}

func (l *lobby) enter(conn net.Conn) {
	if l.room == 0 {
		evicted := l.greediest()[0].conn
		l.leave(evicted)
		evicted.Close()
	}
	l.room--
	l.entered++
	caller := callerOf(conn)
	l.callers[caller] = append(l.callers[caller], waiting{conn, l.entered})
}

// greediest breaks a tie by who has waited longest.
func (l *lobby) greediest() (most []waiting) {
	for _, conns := range l.callers {
		if len(conns) > len(most) || (len(conns) == len(most) && conns[0].order < most[0].order) {
			most = conns
		}
	}
	return most
}

// leave reports whether the connection was in the lobby.
func (l *lobby) leave(conn net.Conn) bool {
	caller := callerOf(conn)
	conns := l.callers[caller]
	i := slices.IndexFunc(conns, func(w waiting) bool { return w.conn == conn })
	if i < 0 {
		return false
	}
	l.room++
	l.callers[caller] = slices.Delete(conns, i, i+1)
	if len(conns) == 1 {
		delete(l.callers, caller)
	}
	return true
}
