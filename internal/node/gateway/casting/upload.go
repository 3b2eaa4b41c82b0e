package casting

import (
	"cmp"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// frontSize is more than any ballot's header.
const frontSize = ballot.MaxStubSize / 2

// Upload returns the body to read in place of that of a request to [rpc.CastPath]. It fails with a refusal as soon
// as its first bytes show that there is no room. Until it has come or broken off, it keeps its voter awaited.
func (p *Path) Upload(r *http.Request, from limit.Caller) io.ReadCloser {
	return &upload{ReadCloser: r.Body, path: p, request: r, from: from}
}

type upload struct {
	io.ReadCloser
	path    *Path
	request *http.Request
	from    limit.Caller

	front []byte
	read  int64
	slow  *time.Timer
	ended atomic.Bool
}

func (u *upload) Read(buffer []byte) (n int, err error) {
	n, err = u.ReadCloser.Read(buffer)
	if lacking := frontSize - len(u.front); lacking > 0 {
		if u.front = append(u.front, buffer[:min(n, lacking)]...); n >= lacking {
			err = cmp.Or(u.admit(), err)
		}
	}
	// Over HTTP/2 the last bytes come with no error, and nobody reads on.
	if u.read += int64(n); err != nil || u.read == u.request.ContentLength {
		if u.ended.Store(true); u.slow != nil {
			u.slow.Stop()
		}
	}
	return n, err
}

func (u *upload) admit() error {
	// A header that cannot be read names no poll, and is refused with the whole.
	header, _ := ballot.PeekHeader(u.front)
	who := claimedBy(header)
	if err := u.path.desk.admits(who, u.path.env.follower.Known(who.Poll)); err != nil {
		return err
	}
	// Nearly all are whole long before, and so need no goroutine.
	u.slow = time.AfterFunc(u.path.env.Alive, func() {
		if notice := who; who.Turn > 0 { // only that may have come so far
			notice.Turn = awaited.AnyChange
			go u.keepAwaited(notice)
		}
		u.keepAwaited(who)
	})
	return nil
}

// keepAwaited does not go by the bytes that come. On a full link, one lost packet holds them all back for longer than W.
func (u *upload) keepAwaited(who awaited.Voter) {
	for isOwn := false; !u.ended.Load() && u.request.Context().Err() == nil; sleep.For(u.request.Context(), u.path.env.Alive) {
		if isOwn = isOwn || u.isFrom(who); isOwn {
			u.path.desk.heard(who)
		}
	}
}

// isFrom tells the voter from a stranger, who can copy their header. The voter shows a ticket for their ballot.
// An upload that left beside its stub has none yet, but comes from the same address.
func (u *upload) isFrom(who awaited.Voter) bool {
	record := u.path.env.follower.Known(who.Poll)
	return takesBallots(record) && slices.ContainsFunc(u.path.desk.sightings(who), func(s awaited.Sighting) bool {
		return s.From == u.from || u.path.earliestTicket(rpc.Tickets(u.request), record, s, awaited.Never) < awaited.Never
	})
}
