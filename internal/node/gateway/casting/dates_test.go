package casting_test

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A socket is one connection to the first gateway, on which the test chooses when each byte goes.
type socket struct {
	net.Conn
	answers *bufio.Reader
}

func (r *rig) connect() socket {
	conn := must(r.Net.NewHost().Dial(r.Context(), strings.TrimPrefix(r.Genesis.Gateways[0].URL, "http://")))
	return socket{conn, bufio.NewReader(conn)}
}

func onTheWire(path string, body []byte) []byte {
	var wire bytes.Buffer
	must(0, must(http.NewRequest(http.MethodPost, "http://gateway"+path, bytes.NewReader(body))).Write(&wire))
	return wire.Bytes()
}

func (s socket) answer() (place rpc.Place, ticket string) {
	response := must(http.ReadResponse(s.answers, nil))
	defer response.Body.Close()
	io.Copy(io.Discard, response.Body)
	return rpc.Place(response.StatusCode), response.Header.Get("Quorumglass-Ticket")
}

func TestARequestThatBeginsInTimeIsDatedByItsLastByte(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open)
		r.cast(0, p.ballot(0)).receipt()
		requests := map[socket][]byte{r.connect(): onTheWire(rpc.StubPath, stubOf(p.ballot(1))), r.connect(): onTheWire(rpc.CastPath, p.ballot(2))}
		for s, request := range requests {
			s.Write(request[:len(request)-1])
		}
		p.at(-time.Second / 2)
		r.stub(0, p.ballot(3)).room() // keeps the poll unsealed
		p.at(roundTrip)
		for s, request := range requests {
			s.Write(request[len(request)-1:])
		}
		for s := range requests {
			if place, ticket := s.answer(); place != rpc.Late || ticket != "" {
				r.t.Errorf("it has status %d, and the ticket %q", place, ticket)
			}
			s.Close()
		}
		p.sealed(1, 0, intake.W+prompt)
	})
}

// The stub reaches the gateway in time, but is parsed only after the request before it has been answered.
func TestAStubThatLayUnreadOverTheCloseIsTimely(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p, s := r.poll(open), r.connect()
		defer s.Close()
		first, unread, slow := p.ballot(0), p.ballot(1), p.ballot(2)
		p.at(-time.Second / 2)
		ticket := r.stub(1, slow).room()
		p.at(-3 * roundTrip)
		<-r.cast(0, first).held
		s.Write(slices.Concat(onTheWire(rpc.StubPath, stubOf(first)), onTheWire(rpc.StubPath, stubOf(unread))))
		s.answer()
		if place, ticket := s.answer(); place != rpc.InLine || ticket != "" {
			r.t.Fatalf("it has status %d, and the ticket %q; want no ticket from a gateway that has cleared the poll", place, ticket)
		}
		r.cast(0, unread).receipt()
		r.cast(1, slow, ticket).receipt()
		p.sealedCleanly(3, 0, intake.W)
	})
}

// Such a stub has no ticket, so nothing else would make its voter leave the upload that overtook it.
func TestALateUploadIsNotHeldOnceItsStubProvesTimely(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p, s, uploading := r.poll(open), r.connect(), r.connect()
		defer s.Close()
		defer uploading.Close()
		first, unread, slow := p.ballot(0), p.ballot(1), p.ballot(2)
		upload := onTheWire(rpc.CastPath, unread)
		uploading.Write(upload[:len(upload)-1])
		p.at(-time.Second / 2)
		ticket := r.stub(1, slow).room()
		p.at(-3 * roundTrip)
		<-r.cast(0, first).held
		s.Write(slices.Concat(onTheWire(rpc.StubPath, stubOf(first)), onTheWire(rpc.StubPath, stubOf(unread))))
		p.at(0)
		uploading.Write(upload[len(upload)-1:])
		if place, _ := uploading.answer(); place != rpc.Late || time.Since(p.Closes) > time.Second {
			r.t.Fatalf("the upload has status %d, and was held until %v after the close", place, time.Since(p.Closes))
		}
		r.cast(0, unread).receipt()
		r.cast(1, slow, ticket).receipt()
		p.sealedCleanly(3, 0, intake.W)
	})
}

// The late stub is given a pause, just after the timely one has come again.
func TestAVoterWithALateStubTooHoldsTheSealOnlyForV(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open, func(spec *api.JobSpec) { spec.DecryptWindowMs = 600_000 })
		r.cast(0, p.ballot(0)).receipt()
		timely, late := p.ballot(1), p.ballot(1)
		p.at(-time.Second / 2)
		r.stub(0, timely).room()
		for p.at(0); time.Since(p.Closes) < intake.V+2*intake.W; {
			paused := r.stub(0, late)
			time.Sleep(200 * time.Millisecond)
			r.stub(0, timely).end()
			time.Sleep(300 * time.Millisecond)
			paused.hangUp()
		}
		p.sealed(1, intake.V, intake.V+time.Second)
	})
}
