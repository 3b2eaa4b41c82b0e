package casting

import (
	"encoding/base64"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// ticket is this gateway's word of when it first saw a ballot.
func (p *Path) ticket(record *api.Job, seen awaited.Sighting) string {
	signed := signature.Sign(p.env.Dialer.Identity, p.env.scope.Ticket(record.Drawn.JobDigest, seen.Digest[:], seen.HereMs))
	data, _ := proto.Marshal(&api.Ticket{Gateway: p.env.key, TimeMs: seen.HereMs, Signature: signed}) // it has no field that can fail
	return base64.RawURLEncoding.EncodeToString(data)
}

func parseTicket(text string) (*api.Ticket, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	ticket := new(api.Ticket)
	return ticket, wire.Unmarshal(data, ticket)
}

// earliestTicket returns the earliest of firstMs and the times at which the poll's gateways say that they saw a ballot,
// or any of those that is before every close. A false ticket is passed over, since a lying gateway may have given it to an honest voter.
func (p *Path) earliestTicket(shown []string, record *api.Job, seen awaited.Sighting, firstMs int64) int64 {
	// Any close may have moved to the earliest, in a leaf that is yet to be read.
	earliestClose, _ := record.Spec().CloseRange()
	for _, text := range shown {
		if firstMs < min(earliestClose, record.ClosesMs()) {
			break
		}
		ticket, err := parseTicket(text)
		if err != nil || ticket.TimeMs >= firstMs || !p.polls.honours(ticket.Gateway, record) {
			continue
		}
		names := func(digest awaited.Digest) bool {
			message := p.env.scope.Ticket(record.Drawn.JobDigest, digest[:], ticket.TimeMs)
			return p.signatures.whichHold([]signature.Claim{{Key: ticket.Gateway, Message: message, Signature: ticket.Signature, Recurs: true}})[0]
		}
		if names(seen.Digest) || (seen.Notice != awaited.Digest{} && names(seen.Notice)) {
			firstMs = ticket.TimeMs
		}
	}
	return firstMs
}
