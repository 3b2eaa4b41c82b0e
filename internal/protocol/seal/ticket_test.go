package seal

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestATicketIsForOneBallotOfOnePoll(t *testing.T) {
	ballot := [32]byte{1}
	good, ok := ParseTicket(network.Ticket(key(9), job, ballot).String())
	if !ok || good.Ballot != ballot || !network.Honours(job, good) {
		t.Fatalf("a true ticket reads as %+v", good)
	}
	other := proto.CloneOf(job)
	other.Requested.Digest = []byte("another request")
	elsewhere := network
	elsewhere.id[0]++
	for name, forged := range map[string]Ticket{
		"another ballot's":  {good.Job, good.Gateway, [32]byte{2}, good.Signature},
		"another gateway's": {good.Job, 0, ballot, good.Signature},
		"no such gateway's": {good.Job, 2, ballot, good.Signature},
		"a stranger's":      {good.Job, 0, ballot, network.Ticket(key(1), job, ballot).Signature},
		"another poll's":    network.Ticket(key(9), other, ballot),
		"another network's": elsewhere.Ticket(key(9), job, ballot),
	} {
		if network.Honours(job, forged) {
			t.Errorf("%s ticket is honoured", name)
		}
	}
}

func FuzzParseTicket(f *testing.F) {
	f.Add(network.Ticket(key(9), job, [32]byte{1}).String())
	f.Fuzz(func(t *testing.T, text string) {
		ticket, ok := ParseTicket(text)
		if ok && ticket.String() != text {
			t.Errorf("%q is read as %q", text, ticket)
		}
		network.Honours(job, ticket)
	})
}
