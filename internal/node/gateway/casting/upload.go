package casting

import (
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
)

// frontSize is more than any ballot's header.
const frontSize = ballot.MaxStubSize / 2

// Upload returns the body to read in place of that of a request to [rpc.CastPath]. It fails with a refusal as soon
// as its first bytes show that there is no room. While it is slow in coming, it keeps its voter awaited.
func (p *Path) Upload(r *http.Request) io.ReadCloser {
	return &upload{ReadCloser: r.Body, path: p, request: r, told: time.Now()}
}

type upload struct {
	io.ReadCloser
	path    *Path
	request *http.Request

	front []byte
	who   awaited.Voter
	// told is when the desk last heard of it, and proved says that it is known to be the voter's.
	told   time.Time
	proved bool
}

func (u *upload) Read(buffer []byte) (int, error) {
	n, err := u.ReadCloser.Read(buffer)
	if lacking := frontSize - len(u.front); lacking > 0 {
		if u.front = append(u.front, buffer[:min(n, lacking)]...); n < lacking {
			return n, err
		}
		// A header that cannot be read names no poll, and is refused with the whole.
		header, _ := ballot.PeekHeader(u.front)
		u.who = claimedBy(header)
		if refusal := u.path.desk.admits(u.who, u.path.env.follower.Known(header.Poll)); refusal != nil {
			return n, refusal
		}
	}
	if n > 0 && time.Since(u.told) >= u.path.env.Alive {
		if u.told, u.proved = time.Now(), u.proved || u.showsTicket(); u.proved {
			u.path.desk.heard(u.who)
		}
	}
	return n, err
}

// showsTicket tells the voter from a stranger, who can copy their header but has no ticket for their ballot.
func (u *upload) showsTicket() bool {
	record := u.path.env.follower.Known(u.who.Poll)
	return takesBallots(record) && slices.ContainsFunc(u.path.desk.sightings(u.who), func(s awaited.Sighting) bool {
		return u.path.earliestTicket(rpc.Tickets(u.request), record, s, awaited.Never) < awaited.Never
	})
}
