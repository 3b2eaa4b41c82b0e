package seal

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	ticketLabel = "quorumglass/v2/ticket\n"
	ticketSize  = 8 + 2 + 32 + ed25519.SignatureSize

	// ticketWait covers the 3 s in which a voter takes a ticket to another gateway, over round trips of up
	// to a second, and that one's word to the replicas. It leaves the seal within 4 s of the close.
	ticketWait = 3400 * time.Millisecond
	// voterWait covers round trips of 4 s, or a page that is loaded again.
	voterWait = 15 * time.Second
	// TicketlessAfter is how long a voter whose ballot was late at a gateway takes to
	// come back with a ticket, if they have one. After that the seal need not wait for them.
	TicketlessAfter = 2 * time.Second
	// AfterLapse is how much longer a seal waits for a gateway that was at work until its silence began.
	AfterLapse = time.Second
)

// A Ticket is a gateway's signed word that a ballot reached it in time. Any gateway of the
// poll honours it until the seal, so the voter's place outlives the gateway that gave it.
type Ticket struct {
	Job uint64
	// Gateway is the signer's place in the job's list, from 0.
	Gateway   int
	Ballot    [32]byte
	Signature []byte
}

func (n Network) ticketMessage(job *api.Job, ballot [32]byte) []byte {
	return n.message(ticketLabel, slices.Concat(job.GetRequested().GetDigest(), ballot[:]))
}

// Ticket signs that the ballot with this digest came in time, with the key of one of the job's gateways.
func (n Network) Ticket(gateway ed25519.PrivateKey, job *api.Job, ballot [32]byte) Ticket {
	place := records.GatewayIndex(job.GetRequested().GetGateways(), gateway.Public().(ed25519.PublicKey))
	return Ticket{job.GetId(), place, ballot, ed25519.Sign(gateway, n.ticketMessage(job, ballot))}
}

// Honours reports whether one of the job's gateways signed a ticket, and for this job.
func (n Network) Honours(job *api.Job, t Ticket) bool {
	gateways := job.GetRequested().GetGateways()
	if t.Job != job.GetId() || t.Gateway >= len(gateways) {
		return false
	}
	return signature.Claim{Key: gateways[t.Gateway].Key, Message: n.ticketMessage(job, t.Ballot), Signature: t.Signature}.Holds()
}

// String returns the ticket as it goes in a header or a URL.
func (t Ticket) String() string {
	data := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, t.Job), uint16(t.Gateway))
	return base64.RawURLEncoding.EncodeToString(slices.Concat(data, t.Ballot[:], t.Signature))
}

// ParseTicket reads what String wrote. It checks no signature.
func ParseTicket(text string) (t Ticket, ok bool) {
	if len(text) != base64.RawURLEncoding.EncodedLen(ticketSize) {
		return t, false
	}
	data, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || len(data) != ticketSize {
		return t, false
	}
	return Ticket{binary.BigEndian.Uint64(data), int(binary.BigEndian.Uint16(data[8:])), [32]byte(data[10:42]), data[42:]}, true
}

// TicketWait returns how long after its close a poll waits for the voters of a gateway that
// has failed to show their tickets at another. Grace is its G.
func TicketWait(grace time.Duration) time.Duration { return min(ticketWait, grace*3/4) }

// VoterWait replaces [TicketWait] while a voter is missing whom a gateway has named as in line.
func VoterWait(grace time.Duration) time.Duration { return min(voterWait, grace/5) }

// NamesVoters reports whether a gateway should now tell the replicas who joins and leaves a
// poll's line. Earlier voters have time enough to reach another, and later ones are not waited for.
func NamesVoters(spec *api.JobSpec, now time.Time) bool {
	closes := time.UnixMilli(spec.GetClosesMs())
	grace := time.UnixMilli(records.SealsBy(spec)).Sub(closes)
	return VoterWait(grace) > TicketWait(grace) && now.Sub(closes).Abs() < VoterWait(grace)
}

// FreshFor returns for how long a gateway's "in line" can be believed, even if it stops as it
// says so. The poll is not sealed by then, if it has spoken to the replicas within the last [LapseAfter].
// Until the close, that also leaves the voter most of [TicketWait] to reach another gateway.
func FreshFor(spec *api.JobSpec, now time.Time) time.Duration {
	closes, sealsBy := time.UnixMilli(spec.GetClosesMs()), time.UnixMilli(records.SealsBy(spec))
	fresh := max(0, closes.Sub(now)) + AfterLapse
	return max(0, min(fresh, sealsBy.Sub(now)-sealsBy.Sub(closes)/4))
}
