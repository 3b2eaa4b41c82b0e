package line

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

func (b *bench) castWithTicket(serial uint32) *Ballot {
	b.Helper()
	place, err := b.admit(1, &Ballot{Serial: serial, Weight: 1, Digest: digest(serial, 0), Ticket: true})
	if err != nil {
		b.Fatal(err)
	}
	return place
}

func TestATicketIsHonouredAfterTheRelease(t *testing.T) {
	b := newBench(t, roomy)
	b.until(61 * time.Second)
	b.expect("release 1 turning away 0")
	b.cast(1) // late, until it comes again with its ticket
	b.expect()
	if !b.castWithTicket(1).InLine() {
		t.Fatal("it is not in line")
	}
	b.expect("tickets true", "prepare [1]")

	// A ticket says nothing of the proof, and is good only once.
	b.Prepared(b.now, b.last(), []error{api.Refuse(api.Reason_REASON_BAD_PROOF, "no")})
	b.expect("1 BadProof", "tickets false")
	if b.castWithTicket(1).InLine() {
		t.Error("a ballot whose proof fails can keep the poll waiting")
	}
}

// It was once told that it was late, if the seal was proved to the gateway before its revocation was.
func TestATicketForASpentPassIsNotCalledLate(t *testing.T) {
	b := newBench(t, roomy)
	b.until(61 * time.Second)
	b.lane(1).spent.add(1)
	b.castWithTicket(1)
	b.drain()
	b.LookedUp(b.now, 1, &evidence.Fates{Ended: true}, nil)
	b.expect("1 NotCounted")
}

func TestAnUploadIsWaitedForButNotForEver(t *testing.T) {
	b := newBench(t, roomy)
	b.Expect(b.now, 1, 1)
	b.until(67 * time.Second)
	b.expect("tickets true", "release 1 turning away 0")
	b.until(68 * time.Second)
	b.expect("tickets false")
}

func TestAVotersLateBallotsKeepNoTicketOut(t *testing.T) {
	b := newBench(t, roomy)
	b.until(61 * time.Second)
	for version := range byte(placesPerSerial) {
		b.admit(1, &Ballot{Serial: 1, Weight: 1, Digest: digest(1, 1+version)})
	}
	if !b.castWithTicket(1).InLine() {
		t.Error("it is not in line")
	}
}

// Each process lives for 0.9 s, and is heard by the replicas, so its hold never lapses. Nobody is in line.
func TestBugAGatewayThatKeepsRestartingHoldsTheSeal(t *testing.T) {
	const closes, life = time.Minute, 900 * time.Millisecond
	for started := closes - life; started < closes+4*time.Second; started += life {
		b := &bench{T: t, Lines: New(roomy), now: epoch.Add(started)}
		b.Open(b.now, Poll{ID: 1, Members: 3, Threshold: 2, Closes: epoch.Add(closes), SealsBy: epoch.Add(2 * closes), Restarted: true}, nil)
		b.until(started + life)
		if started >= closes && len(b.drain()) > 0 {
			return
		}
	}
	t.Error("the seal is due, and no process has released the poll")
}
