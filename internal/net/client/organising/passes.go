package organising

import (
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Voter is what a pass says of its holder.
type Voter struct {
	// Only one ballot counts for each Serial. Its Generation rises when the pass is replaced, which version 2 cannot do.
	Serial, Generation uint32
	// Group is the voter's cell in the roll. With one breakdown, that is an index into its groups.
	Group  uint32
	Weight uint64
}

// terms are for a roll whose polls' specs have this version.
func (v Voter) terms(roll uint64, version uint32) ballot.Terms {
	if version == 0 {
		return ballot.Terms{Job: roll, Serial: v.Serial, Group: v.Group, Weight: v.Weight}
	}
	return ballot.Terms{Roll: roll, Serial: v.Serial, Generation: v.Generation, Group: v.Group, Weight: v.Weight}
}

// PassFor makes a pass of a poll's version, and needs only the poll's number and spec. It gives
// the same pass each time, so that a reminder can repeat a link that was never stored.
func (c *Client) PassFor(registrar ed25519.PrivateKey, job *api.Job, v Voter) client.Pass {
	return ballot.DerivePass(registrar, c.Evidence().ID, v.terms(job.RollID(), job.Spec().GetVersion()))
}

// Issue makes a pass for a poll that this client has requested with a roll of its own, and whose
// spec names the registrar's public key. The serial is below the poll's MaxVoters.
// It needs no network, and works as soon as the poll has a number.
func (c *Client) Issue(registrar ed25519.PrivateKey, id uint64, serial uint32, weight uint64) client.Pass {
	return c.IssueInGroup(registrar, id, serial, weight, 0)
}

// IssueInGroup is [Client.Issue] for a poll with groups.
func (c *Client) IssueInGroup(registrar ed25519.PrivateKey, id uint64, serial uint32, weight uint64, group uint32) client.Pass {
	return ballot.IssuePass(registrar, c.Evidence().ID, Voter{Serial: serial, Group: group, Weight: weight}.terms(id, records.Version))
}
